package planner

import (
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// fullWorld has 24 nodes that are busy for two thirds of the time. Those up to *full are behind while they lead anything.
func fullWorld(t *testing.T, full *wire.Peer) *world {
	t.Parallel()
	w := newWorld(t, 24, 768)
	w.pace = func(p wire.Peer) wire.Pace {
		if p <= *full && w.leads(p) > 0 {
			return wire.Pace{BusyPercent: 100, Behind: true}
		}
		return wire.Pace{BusyPercent: 67}
	}
	w.run(2 * settleEpochs)
	return w
}

func (w *world) isRelieved(full wire.Peer, within int, each ...func()) {
	w.tb.Helper()
	w.run(within, each...)
	for p := wire.Peer(1); p <= full; p++ {
		if got := w.leads(p); got > 32/2 {
			w.tb.Errorf("after %d epochs %v leads %d shards, and a mean node 32", within, p, got)
		}
	}
}

func TestAQuarterOfTheNodesAreRelievedIfTheOthersHaveTheTime(t *testing.T) {
	var full wire.Peer
	w := fullWorld(t, &full)
	full = 6
	w.isRelieved(full, 6)
}

func TestANodeThatIsBehindIsRelievedWhileItsPeersCopy(t *testing.T) {
	var full wire.Peer
	w := fullWorld(t, &full)
	full = 1
	peer := w.Shard(w.Node(1).Holds[0]).Members
	w.isRelieved(full, 6, func() {
		p := max(peer[0], peer[1])
		w.copying[p] = w.Node(p).Holds[:30]
	})
}

func TestANodeThatIsBehindIsRelievedWhileLostShardsAreCopied(t *testing.T) {
	var full wire.Peer
	w := fullWorld(t, &full)
	members := w.Shard(w.Node(1).Holds[0]).Members
	w.down[max(members[0], members[1])] = true
	w.slow = map[wire.Peer]bool{}
	for _, n := range w.Nodes[1:] {
		w.slow[n.ID] = true
	}
	for w.counts[ledger.AddLearner] == 0 {
		w.run(1)
	}
	full = 1
	w.run(8)
	if got := w.leads(1); got > 32/8 {
		t.Errorf("it leads %d shards, and a mean node 32", got)
	}
}
