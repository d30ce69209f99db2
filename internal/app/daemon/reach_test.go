package daemon

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

func nodeIn(number int, site string) *ledger.Node {
	return &ledger.Node{PeerInfo: wire.PeerInfo{ID: wire.Node(number), Domain: fmt.Sprint("d", number), Site: site}}
}

func TestWhichClosedPortsCount(t *testing.T) {
	const clients, all = wire.ReadPort | wire.WritePort, wire.ReadPort | wire.WritePort | wire.PeerPort
	for name, c := range map[string]struct {
		well         int
		site         string
		closed, slow wire.Ports
		want         bool
	}{
		"most are behind routers":                  {3, "", all, 0, true},
		"those are a site of their own":            {3, "homes", all, 0, true},
		"most forward only the peer port":          {3, "", clients, 0, true},
		"a firewall keeps a site from the sealers": {3, "far", clients, 0, false},
		"the leader reaches only its own machine":  {1, "", all, 0, false},
		"most are overloaded":                      {3, "", wire.WritePort, wire.WritePort, false},
		"a few take connections and stay silent":   {30, "", wire.WritePort, wire.WritePort, true},
	} {
		trials := map[wire.Peer]*trial{}
		for i := 1; i <= c.well+10; i++ {
			if trials[wire.Node(i)] = (&trial{Node: nodeIn(i, c.site), closed: c.closed, slow: c.slow}); i <= c.well {
				trials[wire.Node(i)] = &trial{Node: nodeIn(i, "")}
			}
		}
		if counts := judge(trials); counts(trials[wire.Node(1)]) || counts(trials[wire.Node(c.well+1)]) != c.want {
			t.Errorf("%s: want that to count: %v", name, c.want)
		}
	}
}

func TestThousandsOfUnreachableNodesKeepNoNewcomerWaiting(t *testing.T) {
	const crowd, most = 20_000, 200
	trials, nodes := map[wire.Peer]*trial{}, []*ledger.Node{nil}
	for i := 1; i <= crowd; i++ {
		nodes = append(nodes, nodeIn(i, ""))
		trials[wire.Node(i)] = &trial{Node: nodes[i], closed: wire.PeerPort, failures: 1 + i%2}
	}
	nodes = append(nodes, nodeIn(crowd+1, ""), nodeIn(crowd+2, ""))
	due := dueTrials(trials, nodes, func(p wire.Peer) bool { return p != wire.Node(crowd+1) }, time.Now(), most)
	if len(due) != most || due[0].ID != wire.Node(crowd+2) || due[1].failures != 1 {
		t.Errorf("got %d trials, first of %v; want %d, first of the newcomer that is up", len(due), due[0].ID, most)
	}
}
