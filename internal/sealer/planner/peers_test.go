package planner

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// Rescues ignore the limit on peers, so in time every node can come to be at it.
func TestNodesAtTheirLimitOfPeersStillShedToNewOnes(t *testing.T) {
	const old = maxPeers + 1
	w := newWorld(t, old, 1024)
	w.run(1)
	random := rand.New(rand.NewPCG(1, 1))
	for range 2 {
		add, swap := &ledger.Seal{Epoch: w.Epoch + 1}, &ledger.Seal{Epoch: w.Epoch + 2}
		for _, s := range w.used() {
			if to := wire.Node(1 + random.IntN(old)); !slices.Contains(s.Members, to) {
				add.Changes = append(add.Changes, ledger.Change{Kind: ledger.AddLearner, Shard: s.Shard, Generation: s.Generation, Node: to})
				swap.Changes = append(swap.Changes, ledger.Change{
					Kind: ledger.Swap, Shard: s.Shard, Generation: s.Generation, Node: s.Members[1+random.IntN(2)], Holders: w.nodeBoots([]wire.Peer{to}),
				})
			}
		}
		w.Apply(&ledger.Entry{Seal: add})
		w.Apply(&ledger.Entry{Seal: swap})
	}
	for n := old + 1; n <= 4*old; n++ {
		w.join(nodeInfo(n))
	}
	w.run(200)
	c := w.census()
	if t.Logf("%v, %+v", w.counts, c); c.mostRecords > 2 || c.mostPeers > 2*maxPeers {
		t.Errorf("got %+v, want no node over twice the mean", c)
	}
}
