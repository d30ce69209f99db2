package planner

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// delayedWorld has 24 nodes with 32 full-size shards each. A node's delay is usual with those, times its slowness.
func delayedWorld(t *testing.T, usual float64, slowness map[wire.Peer]float64) *world {
	t.Parallel()
	w := newWorld(t, 24, 768)
	for i := range w.loads {
		w.loads[i].Bytes = 85e6
	}
	w.delay = func(p wire.Peer) float64 { return usual * max(1, slowness[p]) * (0.2 + 0.8*float64(w.leads(p))/32) }
	w.run(2 * settleEpochs)
	return w
}

// Its rounds take as long as it needs, so it has no queue and nothing but the delay shows it.
func TestAFullNodeLosesLargeShardsAtOnce(t *testing.T) {
	slowness := map[wire.Peer]float64{}
	w := delayedWorld(t, 0.35, slowness)
	slowness[1] = 3.2
	if w.run(2); w.delay(1) > 0.5 {
		t.Errorf("after one plan and its hand-backs it leads %d shards", w.leads(1))
	}
	w.run(100)
	if w.movesNothingIn(50); w.delay(1) > 0.65 || w.leads(1) == 0 {
		t.Errorf("it ends with %d shards, and a delay of %.2f", w.leads(1), w.delay(1))
	}
}

// A preload or a start leaves some nodes behind for a moment.
func TestPrimariesSoonReturnToANodeThatWasOnlyBrieflyBehind(t *testing.T) {
	slowness := map[wire.Peer]float64{}
	w := delayedWorld(t, 0.2, slowness)
	slowness[1] = 10
	w.run(2)
	clear(slowness)
	if w.run(25); w.leads(1) < 32*2/3 {
		t.Errorf("after 50 s it leads %d shards, and a mean node 32", w.leads(1))
	}
}

func TestTheScatterOfBusyNodesLeavesNoneIdle(t *testing.T) {
	w := delayedWorld(t, 0.8, nil)
	steady, random := w.delay, rand.New(rand.NewPCG(1, 2))
	w.delay = func(p wire.Peer) float64 { return steady(p) * (0.6 + 0.8*random.Float64()) }
	for range 100 {
		w.run(1)
		for _, n := range w.Nodes[1:] {
			if got := w.leads(n.ID); got < 32/2 || got > 32*3/2 {
				t.Fatalf("at epoch %d %v leads %d shards, and a mean node 32", w.Epoch, n.ID, got)
			}
		}
	}
}

func TestALearnerIsSeatedIfItsShardWouldWaitForASlowMember(t *testing.T) {
	w := delayedWorld(t, 0.3, nil)
	s := w.Shard(0)
	lost, slow := s.Members[1], s.Members[2]
	w.down[lost] = true
	if w.run(2 * graceEpochs); len(w.Shard(0).Learners) == 0 || w.counts[ledger.Swap] > 0 {
		t.Fatalf("the shard has the learners %v, and %d were seated", w.Shard(0).Learners, w.counts[ledger.Swap])
	}
	w.delay = func(p wire.Peer) float64 { return 0.3 + float64(oneIf(p == slow)) }
	if w.run(4); slices.Contains(w.Shard(0).Members, lost) || w.seats(lost) == 0 {
		t.Errorf("the shard has the members %v, and the lost %v has %d seats left", w.Shard(0).Members, lost, w.seats(lost))
	}
}
