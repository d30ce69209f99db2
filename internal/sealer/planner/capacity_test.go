package planner

import (
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/health"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

const paceNodes, paceShards = 16, 1024

func (w *world) leads(p wire.Peer) (n int) {
	for _, s := range w.used() {
		if s.Primary == p {
			n++
		}
	}
	return n
}

// pacedWorld has nodes that are busy for the given share of the time when the shards
// are even. Node 1 takes *slowness times as long as the others, and all are a little noisy.
func pacedWorld(t *testing.T, share float64, slowness *float64) *world {
	t.Parallel()
	w := newWorld(t, paceNodes, paceShards)
	w.pace = func(p wire.Peer) wire.Pace {
		work := float64(w.seats(p)) + health.LeadCost*float64(w.leads(p))
		busy := share * work / (paceShards * (3 + health.LeadCost) / paceNodes) * (0.92 + 0.04*float64((w.Epoch*7+uint64(p)*3)%5))
		if p == 1 {
			busy *= *slowness
		}
		return wire.Pace{BusyPercent: uint8(100 * min(1, busy)), LogWait: 20 * time.Millisecond}
	}
	w.run(2 * settleEpochs)
	return w
}

func (w *world) movesNothingIn(epochs int) {
	w.tb.Helper()
	before := len(w.plans)
	if w.run(epochs); len(w.plans) > before {
		w.tb.Errorf("%d changes in %d epochs, want none: %v", len(w.plans)-before, epochs, w.counts)
	}
}

func TestPrimariesLeaveASlowProcessorAndReturn(t *testing.T) {
	slowness := 1.0
	w := pacedWorld(t, 0.45, &slowness)
	w.movesNothingIn(20)
	slowness = 2
	if w.run(4); w.leads(1) > paceShards/paceNodes/4 {
		t.Errorf("after 4 epochs it leads %d shards", w.leads(1))
	}
	w.run(reactionEpochs)
	w.movesNothingIn(100)
	slowness = 1
	if w.run(90); w.leads(1) < paceShards/paceNodes*2/3 {
		t.Errorf("after its recovery it leads %d shards", w.leads(1))
	}
}

func TestSomewhatSlowProcessorKeepsSomePrimaries(t *testing.T) {
	slowness := 1.4
	w := pacedWorld(t, 0.5, &slowness)
	w.run(40)
	if got := w.leads(1); got < paceShards/paceNodes/8 || got > paceShards/paceNodes*2/3 {
		t.Errorf("it leads %d shards, and a mean node %d", got, paceShards/paceNodes)
	}
	w.movesNothingIn(100)
}

func TestSlownessThatTroublesNobodyMovesNothing(t *testing.T) {
	slowness := 2.0
	pacedWorld(t, 0.1, &slowness).movesNothingIn(50)
}

func TestOneBadEpochMovesNothing(t *testing.T) {
	slowness := 1.0
	w := pacedWorld(t, 0.45, &slowness)
	for range 5 {
		slowness = 3
		w.movesNothingIn(1)
		slowness = 1
		w.movesNothingIn(2)
	}
}

func TestReplicasFollowIfSlownessLasts(t *testing.T) {
	slowness := 4.0
	w := pacedWorld(t, 0.4, &slowness)
	if w.run(20); w.counts[ledger.AddLearner] > 0 {
		t.Errorf("%d replicas moved within a minute", w.counts[ledger.AddLearner])
	}
	if w.run(130); w.pace(1).BusyPercent > 60 || w.seats(1) == 0 {
		t.Errorf("after five minutes it holds %d shards and is %d%% busy", w.seats(1), w.pace(1).BusyPercent)
	}
	w.movesNothingIn(50)
}

func TestPrimariesLeaveASlowDiskUnlessAllAreSlow(t *testing.T) {
	t.Parallel()
	w := newWorld(t, paceNodes, paceShards)
	w.pace = func(wire.Peer) wire.Pace { return wire.Pace{LogWait: 600 * time.Millisecond} }
	w.movesNothingIn(10)
	w.pace = func(p wire.Peer) wire.Pace { // It looks well as soon as it leads nothing.
		if p == 1 && w.leads(p) > 0 {
			return wire.Pace{LogWait: 600 * time.Millisecond}
		}
		return wire.Pace{}
	}
	if w.run(4); w.leads(1) > 0 {
		t.Errorf("after 4 epochs it leads %d shards", w.leads(1))
	}
	w.movesNothingIn(40)
}

func TestHalvesOfAGrowingShardAreLedFromManyNodes(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 16)
	clear(w.loads)
	w.loads[0] = wire.Load{Records: fullRecords / 2, Writes: 200_000}
	w.run(settleEpochs+9, func() {
		for i := range w.loads {
			w.loads[i].Records += w.loads[i].Writes / 100
		}
	})
	if c := w.census(); c.mostLeads > 2 {
		t.Errorf("with %d shards a node leads %.1f times the mean", len(w.used()), c.mostLeads)
	}
}

func TestRecoveryIsNotSlowness(t *testing.T) {
	slowness := 1.0
	w := pacedWorld(t, 0.3, &slowness)
	slowness = 3
	before := len(w.plans)
	if w.run(10, func() { w.copying[1] = w.Node(1).Holds[:paceShards/paceNodes] }); len(w.plans) > before {
		t.Errorf("the plans have %v", w.counts)
	}
}

// A node that is mostly paused misses batches, and so always has shards to repair.
func TestRecoveryHidesNoStall(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 8)
	w.pace = func(wire.Peer) wire.Pace { return wire.Pace{} }
	w.run(settleEpochs)
	w.pace = func(wire.Peer) wire.Pace { return wire.Pace{StalledPercent: 90} }
	w.run(3, func() { w.copying[1] = w.Node(1).Holds })
	if nodes := w.tracker.Nodes(&w.State); nodes[0].Node != 1 || nodes[0].Trouble() != "stalled" {
		t.Errorf("got %+v, want node 1 stalled", nodes[0])
	}
}

func TestInterimSealsDoNotRestartTheWaitForADeadNode(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 8, 16)
	w.run(2 * settleEpochs)
	w.down[1] = true
	for range 4 {
		w.run(replaceEpochs / 3)
		for range settleEpochs + 1 {
			w.Apply(&ledger.Entry{Seal: &ledger.Seal{Epoch: w.Epoch + 1}})
			w.report()
		}
	}
	if got := w.seats(1); got > 0 {
		t.Errorf("the dead node still has %d seats", got)
	}
}

// On three machines whatever one sheds falls on two, and leading may be little of the work.
func TestFewNodesAreNotPiledWithPrimaries(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		busy [3]uint8
		most int
	}{
		"all keep up":          {[3]uint8{60, 40, 40}, 33},
		"the others are busy":  {[3]uint8{95, 70, 70}, 33},
		"the others have room": {[3]uint8{95, 40, 40}, 40},
	} {
		w := newWorld(t, 3, 96)
		w.pace = func(p wire.Peer) wire.Pace { return wire.Pace{BusyPercent: test.busy[p-1]} }
		if w.run(60); max(w.leads(2), w.leads(3)) > test.most || test.most > 33 && w.leads(1) > 20 {
			t.Errorf("%s: they lead %d, %d and %d shards", name, w.leads(1), w.leads(2), w.leads(3))
		}
	}
}

func TestHelpingAPeerToRecoverIsNotSlowness(t *testing.T) {
	t.Parallel()
	w, busy := newWorld(t, 3, 96), [3]uint8{40, 40, 40}
	w.pace = func(p wire.Peer) wire.Pace { return wire.Pace{BusyPercent: busy[p-1]} }
	w.run(2 * settleEpochs)
	busy[0] = 90
	before := len(w.plans)
	if w.run(20, func() { w.copying[3] = w.Node(3).Holds[:48] }); len(w.plans) > before {
		t.Errorf("the plans have %v", w.counts)
	}
	delete(w.copying, 3)
	if w.run(20); w.leads(1) > 20 {
		t.Errorf("it stayed slow afterwards, and leads %d shards", w.leads(1))
	}
}

// That is how all nodes are for a minute after a power cut.
func TestPeersThatOnlyHaveChecksLeftHideNoSlowNode(t *testing.T) {
	t.Parallel()
	w := newWorld(t, paceNodes, paceShards)
	w.pace = func(wire.Peer) wire.Pace { return wire.Pace{BusyPercent: 40} }
	w.run(2 * settleEpochs)
	w.unchecked = map[wire.Peer][]uint32{}
	for _, s := range w.used() {
		w.unchecked[s.Members[2]] = append(w.unchecked[s.Members[2]], s.Shard)
	}
	w.pace = func(p wire.Peer) wire.Pace { return wire.Pace{BusyPercent: 40, Behind: p == 1} }
	if w.run(6); w.leads(1) > paceShards/paceNodes/2 {
		t.Errorf("after 6 epochs it leads %d shards", w.leads(1))
	}
}

func TestNearThePeakANodeThatIsBehindIsRelieved(t *testing.T) {
	t.Parallel()
	w, behind := newWorld(t, paceNodes, paceShards), wire.Peer(paceNodes/2)
	w.pace = func(p wire.Peer) wire.Pace {
		if p <= behind {
			return wire.Pace{BusyPercent: 100, Behind: true}
		}
		return wire.Pace{BusyPercent: 85}
	}
	w.movesNothingIn(20) // There are too many to relieve.
	behind = 1
	if w.run(4); w.leads(1) > 0 {
		t.Errorf("after 4 epochs it leads %d shards", w.leads(1))
	}
	if w.run(10); w.counts[ledger.AddLearner] == 0 {
		t.Error("it is still behind, and keeps all its replicas")
	}
}

// laggingWorld has so many nodes that can each keep only half their first replicas current.
func laggingWorld(t *testing.T, laggards wire.Peer) (w *world, lag func()) {
	t.Parallel()
	w = newWorld(t, 8, 64)
	w.run(2 * settleEpochs)
	lags := func(p wire.Peer) bool { return p <= laggards && w.seats(p) > 12 }
	w.pace = func(p wire.Peer) wire.Pace { return wire.Pace{Lagging: lags(p)} }
	return w, func() {
		for p := range laggards + 1 {
			if lags(p) {
				w.copying[p] = w.Node(p).Holds
			}
		}
	}
}

func TestALaggingNodeKeepsWhatItCanCarry(t *testing.T) {
	w, lag := laggingWorld(t, 1)
	if w.run(30, lag); w.seats(1) > 12 || w.seats(1) < 6 {
		t.Errorf("it holds %d replicas, and can carry 12", w.seats(1))
	}
	copies := w.counts[ledger.AddLearner]
	if w.run(300, lag); w.counts[ledger.AddLearner] > copies {
		t.Errorf("within ten minutes %d more copies began", w.counts[ledger.AddLearner]-copies)
	}
}

func TestManyLaggingNodesCopyNothing(t *testing.T) {
	w, lag := laggingWorld(t, 3)
	if w.run(10, lag); w.counts[ledger.AddLearner] > 0 {
		t.Errorf("%d copies began", w.counts[ledger.AddLearner])
	}
}

func TestTheSlowestQuarterIsRelievedWhileTheMedianHasRoom(t *testing.T) {
	t.Parallel()
	w := newWorld(t, paceNodes, paceShards)
	w.run(2 * settleEpochs)
	w.pace = func(p wire.Peer) wire.Pace {
		busy := 0.6 * (float64(w.seats(p)) + health.LeadCost*float64(w.leads(p))) / (paceShards * (3 + health.LeadCost) / paceNodes)
		if p <= paceNodes/4 {
			busy *= 2
		}
		return wire.Pace{BusyPercent: uint8(100 * min(1, busy)), Behind: busy > 0.95}
	}
	w.run(10)
	for range 200 {
		w.run(1)
		for p := wire.Peer(1); p <= paceNodes; p++ {
			if w.pace(p).Behind {
				t.Fatalf("at epoch %d %v is behind, and leads %d shards", w.Epoch, p, w.leads(p))
			}
		}
	}
	if moved, most := w.counts[ledger.Prefer], paceShards/2; moved > most {
		t.Errorf("%d primaries started cold, want at most %d", moved, most)
	}
}

// In a backfill some node is always the slowest, and each that is relieved makes another so.
func TestNodesThatFallBehindInTurnPileNobodyWithPrimaries(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 8, 272)
	w.run(2 * settleEpochs)
	w.pace = func(p wire.Peer) wire.Pace { return wire.Pace{BusyPercent: 85, Behind: uint64(p) == w.Epoch/8%8+1} }
	for range 100 {
		if w.run(1); w.census().mostLeads > 1.5 {
			t.Fatalf("at epoch %d a node leads %.2f times the mean", w.Epoch, w.census().mostLeads)
		}
	}
}

// Their own shards take half of the members' cores, so far fewer reads than the policy's make them late.
func TestBusyMembersGetCachesBeforeTheyAreOverrun(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		reads  uint32
		busy   uint8
		epochs int
		cached bool
	}{{1700, 80, 8, true}, {1700, 80, 2, false}, {1700, 50, 20, false}, {200, 80, 20, false}} {
		w := newWorld(t, 24, 96)
		w.run(2 * settleEpochs)
		w.heat = func(p wire.Peer) []wire.Heat {
			if !slices.Contains(w.Shard(0).Members, p) {
				return nil
			}
			return []wire.Heat{{ReadsPerSecond: c.reads, BusyPercent: c.busy}}
		}
		if w.run(c.epochs); len(w.Shard(0).Caches) > 0 != c.cached {
			t.Errorf("%+v: got the caches %v", c, w.Shard(0).Caches)
		}
	}
}

// surgeWorld has 240 small machines with large shards. Shard 0 turns hot, and a holder serves 2,000 of its reads.
func surgeWorld(t *testing.T, reads float64) (w *world, busy func(wire.Peer) float64) {
	w = newWorld(t, 240, 4096)
	for i := range w.loads {
		w.loads[i].Bytes = 85e6
	}
	w.run(2 * settleEpochs)
	served := func(p wire.Peer) float64 {
		serving := serversOf(w.Shard(0))
		return float64(oneIf(slices.Contains(serving, p))) * min(reads/float64(len(serving)), 2000)
	}
	busy = func(p wire.Peer) float64 { return 0.25 + 0.75*served(p)/2000 }
	w.pace = func(p wire.Peer) wire.Pace { return wire.Pace{BusyPercent: uint8(100 * busy(p))} }
	w.heat = func(p wire.Peer) []wire.Heat {
		if served(p) == 0 {
			return nil
		}
		return []wire.Heat{{ReadsPerSecond: uint32(served(p)), BusyPercent: uint8(100 * busy(p)), Overrun: busy(p) == 1}}
	}
	return w, busy
}

func TestNewCachesKeepTheirPrimariesUnlessTheyStaySlow(t *testing.T) {
	t.Parallel()
	w, busy := surgeWorld(t, 100_000)
	if w.run(2 * surgePlans); w.counts[ledger.Prefer] > 20 {
		t.Errorf("%d primaries moved while the caches came, want at most 20", w.counts[ledger.Prefer])
	}
	slow := w.Shard(0).Caches[0]
	w.pace = func(p wire.Peer) wire.Pace {
		return wire.Pace{BusyPercent: uint8(100 * max(busy(p), float64(oneIf(p == slow))))}
	}
	before := w.leads(slow)
	if w.run(2 * surgePlans); w.leads(slow) > before/2 {
		t.Errorf("a slow cache leads %d of its %d shards, want half at most", w.leads(slow), before)
	}
}

func TestCachesKeepTheirPrimariesWhileTheirShardSplits(t *testing.T) {
	t.Parallel()
	w, _ := surgeWorld(t, 7000)
	w.run(4 * surgePlans)
	shards, prefers := len(w.used()), w.counts[ledger.Prefer]
	for w.loads[0].Records = fullRecords; len(w.used()) == shards && w.Epoch < 100; {
		w.run(1)
	}
	w.pace = func(p wire.Peer) wire.Pace {
		return wire.Pace{BusyPercent: uint8(25 + 70*oneIf(slices.Contains(serversOf(w.Shard(0)), p)))}
	}
	if w.run(6); len(w.used()) == shards || w.counts[ledger.Prefer] > prefers {
		t.Errorf("got %d splits and %d moves of primaries, want 1 and 0", len(w.used())-shards, w.counts[ledger.Prefer]-prefers)
	}
}

func TestLargeShardsLeaveOnlyANodeThatStaysSlow(t *testing.T) {
	t.Parallel()
	const justBehind = 1.1
	for _, c := range []struct {
		slowEpochs, everyEpochs uint64
		leave                   bool
	}{{4, 20, false}, {20, 20, true}, {3, 5, true}} {
		w, _ := surgeWorld(t, 0)
		w.delay = func(p wire.Peer) float64 {
			if p == 1 && w.Epoch%c.everyEpochs < c.slowEpochs {
				return justBehind
			}
			return 0.25
		}
		for i := range w.loads {
			w.loads[i].Bytes *= 2
		}
		if w.run(30); w.leads(1) == 0 != c.leave || w.counts[ledger.Prefer] > 0 != c.leave {
			t.Errorf("%+v: %d primaries moved, and the node has %d left", c, w.counts[ledger.Prefer], w.leads(1))
		}
	}
}

// A preload leaves some nodes spared, and so the others over their share.
func TestIdleNodesRelieveASlowOneThoughTheyLeadMuch(t *testing.T) {
	slowness := 1.0
	w := pacedWorld(t, 0.25, &slowness)
	usual := w.pace
	w.pace = func(p wire.Peer) wire.Pace {
		pace := usual(p)
		pace.Behind = p > paceNodes-4 && slowness == 1
		return pace
	}
	w.run(15)
	before := w.leads(1)
	slowness = 3.3
	if w.run(6); w.leads(1) > before*2/3 || w.census().mostLeads > 1.5 {
		t.Errorf("it leads %d of its %d shards, and another %.2f times the mean", w.leads(1), before, w.census().mostLeads)
	}
}
