package api

import (
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestAMachineFailsItsProbeOnlyBesideOthersThatPass(t *testing.T) {
	peers := []wire.PeerInfo{{ID: 1, Addr: "a:7402"}, {ID: 2, Addr: "b:7402"}, {ID: wire.Sealer(1), Addr: "a:7404"}, {ID: wire.Sealer(2), Addr: "b:7404"}}
	peers = append(peers, wire.PeerInfo{ID: wire.Sealer(3), Addr: "A.:7406"})
	for name, c := range map[string]struct {
		stuck   bool
		healthy uint8
		down    []wire.Peer
		fails   bool
	}{
		"whole":                              {false, 3, nil, false},
		"its sealer is down":                 {false, 3, []wire.Peer{wire.Sealer(1)}, true},
		"one that spells the host otherwise": {false, 3, []wire.Peer{wire.Sealer(3)}, true},
		"another machine is down":            {false, 2, []wire.Peer{2, wire.Sealer(2)}, false},
		"its disk is full":                   {true, 2, nil, true},
		"every disk is full":                 {true, 0, nil, false},
	} {
		status := &wire.Status{Down: c.down, Shards: []wire.ShardStatus{{Healthy: c.healthy}}}
		if fault := machineFault(1, c.stuck, status, peers); (fault != "") != c.fails {
			t.Errorf("%s: the fault is %q", name, fault)
		}
	}
}
