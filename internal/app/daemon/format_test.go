package daemon

import (
	"testing"

	"github.com/shardroot/shardroot/internal/format/release"
	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestASealerConvertsOnlyAfterAFullStop(t *testing.T) {
	type peers = map[wire.Peer]release.Greeting
	a, b := release.Greeting{Domain: "a"}, release.Greeting{Domain: "b"}
	s2, s3 := wire.Sealer(2), wire.Sealer(3)
	for name, c := range map[string]struct {
		others             []wire.Peer
		connected, refused peers
		want               bool
	}{
		"all are upgraded":             {[]wire.Peer{s2, s3}, peers{s2: a, s3: b, 1: a, 2: b}, nil, true},
		"a sealer is down":             {[]wire.Peer{s2, s3}, peers{s2: a, 1: a, 2: b}, nil, true},
		"a sealer is not upgraded":     {[]wire.Peer{s2, s3}, peers{s2: a, 1: a, 2: b}, peers{s3: b}, false},
		"the other sealers are silent": {[]wire.Peer{s2, s3}, peers{1: a, 2: b}, nil, false},
		"an only sealer's machine":     {nil, peers{1: a, 2: a, 3: a, wire.Archive(1): b}, nil, false},
		"half of the nodes":            {nil, peers{1: a, 2: b}, peers{3: a, 4: b}, false},
		"two archives are left out":    {nil, peers{1: a, 2: b, 3: a}, peers{wire.Archive(1): a, wire.Archive(2): b}, true},
		"one straggler":                {nil, peers{1: a, 2: b, 3: a}, peers{4: b}, true},
	} {
		if err := stoppedForUpgrade(c.others, c.connected, c.refused); (err == nil) != c.want {
			t.Errorf("%s: got %v, want to convert: %v", name, err, c.want)
		}
	}
}
