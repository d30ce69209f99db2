package planner

import (
	"fmt"
	"math"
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
func TestAFullNodeLosesLargeShardsAtItsSecondPlan(t *testing.T) {
	slowness := map[wire.Peer]float64{}
	w := delayedWorld(t, 0.35, slowness)
	slowness[1] = 6
	w.run(1)
	clear(slowness)
	if w.run(10); w.counts[ledger.Prefer] > 0 {
		t.Errorf("%d primaries moved for one stall", w.counts[ledger.Prefer])
	}
	slowness[1] = 4
	if w.run(3); w.delay(1) > 0.5 {
		t.Errorf("after two plans and their hand-backs it leads %d shards", w.leads(1))
	}
	w.run(100)
	if w.movesNothingIn(50); w.delay(1) > 0.65 || w.leads(1) == 0 {
		t.Errorf("it ends with %d shards, and a delay of %.2f", w.leads(1), w.delay(1))
	}
}

func TestANodeThatIsSlowWithSendingLargeCopiesIsRelieved(t *testing.T) {
	slowness := map[wire.Peer]float64{}
	w := delayedWorld(t, 0.45, slowness)
	members := w.Shard(w.Node(1).Holds[0]).Members
	peer := max(members[0], members[1])
	slowness[1] = 2.1
	if w.run(12, func() { w.copying[peer] = w.Node(peer).Holds[:30] }); w.delay(1) > 0.65 {
		t.Errorf("it leads %d shards, and has a delay of %.2f", w.leads(1), w.delay(1))
	}
}

// A preload or a start leaves some nodes behind for a moment.
func TestPrimariesSoonReturnToANodeThatWasOnlyBrieflyBehind(t *testing.T) {
	slowness := map[wire.Peer]float64{}
	w := delayedWorld(t, 0.2, slowness)
	slowness[1] = 10
	w.run(3)
	clear(slowness)
	if w.run(30); w.leads(1) < 32*2/3 {
		t.Errorf("after a minute it leads %d shards, and a mean node 32", w.leads(1))
	}
}

// On dense machines with transactions, the delays of like nodes were from half the median to twice it.
func TestTheScatterOfDelaysMovesNextToNothing(t *testing.T) {
	for _, usual := range []float64{0.45, 0.65, 0.9} {
		t.Run(fmt.Sprint(usual), func(t *testing.T) {
			w := delayedWorld(t, usual, nil)
			steady, random, scatter := w.delay, rand.New(rand.NewPCG(1, 2)), map[wire.Peer]float64{}
			w.delay = func(p wire.Peer) float64 {
				scatter[p] = scatter[p]/2 + random.NormFloat64()/4
				return steady(p) * math.Exp(scatter[p])
			}
			alarms := 0
			w.run(100, func() {
				alarms += oneIf(slices.ContainsFunc(w.tracker.Nodes(&w.State), func(n wire.NodeStatus) bool { return n.Trouble() != "" }))
			})
			if alarms > 25 {
				t.Errorf("the status names a slow node in %d epochs of 100", alarms)
			}
			if w.counts[ledger.Prefer] > 768/6 {
				t.Errorf("%d of 768 primaries moved in 200 s", w.counts[ledger.Prefer])
			}
		})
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
	if w.run(8); slices.Contains(w.Shard(0).Members, lost) || w.seats(lost) == 0 {
		t.Errorf("the shard has the members %v, and the lost %v has %d seats left", w.Shard(0).Members, lost, w.seats(lost))
	}
}
