package planner

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// reachedPeers is the most peers that a node may have in these tests. It is a
// number of its own, so that raising the planner's limit does not loosen them.
const reachedPeers = 26

func TestTheRegistryLoadMovesNothing(t *testing.T) {
	for _, nodes := range []int{16, 200, 3000} {
		const shards, keys, writes = 8192, 20e6, 200_000 * 2
		w, random := newWorld(t, nodes, shards), rand.New(rand.NewPCG(1, 2))
		for i := range shards {
			w.loads[i] = wire.Load{Records: fullRecords/2 + random.Uint64N(fullRecords/4), Writes: writes * 3 / 4 / shards, Reads: writes / 10 / shards}
		}
		for rank := 1.0; rank < shards; rank++ {
			load, share := &w.loads[random.IntN(shards)], 1/rank/math.Log(keys)
			load.Writes += uint64(writes / 4 * share)
			load.Reads += uint64(writes / 4 * 0.58 * share)
		}
		w.run(20, func() {
			for i := range shards {
				w.loads[i].Records += 20
			}
		})
		// With many nodes, the hottest key's primary may hand a few other shards on.
		if len(w.plans) != w.counts[ledger.Prefer] || len(w.plans) > shards/100 {
			t.Errorf("%d nodes: got the changes %v, want none", nodes, w.counts)
		}
	}
}

func TestSmallNodesLeadTheirShardsTogetherUntilTheLoadIsHeavy(t *testing.T) {
	const nodes, shards = 300, 800
	w := newWorld(t, nodes, shards)
	for _, c := range []struct {
		writes    uint64
		mostLeads float64
	}{{50, 3}, {1000, 1.5}} {
		for i := range shards {
			w.loads[i] = wire.Load{Records: fullRecords / 2, Writes: c.writes}
		}
		w.run(60)
		if got := w.census().mostLeads; got > c.mostLeads+0.01 || got < c.mostLeads-0.5 || len(w.plans) != w.counts[ledger.Prefer] {
			t.Errorf("at %d writes a beat a node leads %.2f times the mean after %v, want %v", c.writes, got, w.counts, c.mostLeads)
		}
	}
}

func TestKeysInOneShardSpreadOverAllNodes(t *testing.T) {
	for _, size := range [][2]int{{12, 16}, {200, 2048}} {
		nodes, shards := size[0], size[1]
		w := newWorld(t, nodes, shards)
		clear(w.loads)
		w.loads[0].Records = uint64(fullRecords * shards / 2)
		epochs := w.settle(400)
		c := w.census()
		t.Logf("%d nodes: %d epochs, %v, %+v", nodes, epochs, w.counts, c)
		if c.mostRecords > 2 || c.leastRecords == 0 || c.mostPeers > reachedPeers {
			t.Errorf("%d nodes: got %+v, want every node used and none over twice the mean", nodes, c)
		}
	}
}

func TestGrowingAndDraining(t *testing.T) {
	for _, nodes := range []int{8, 100} {
		const shards = 2048
		w := newWorld(t, nodes, shards)
		for n := nodes + 1; n <= 2*nodes; n++ {
			w.join(nodeInfo(n))
		}
		w.run(10)
		w.changeLeader() // The next one finishes moves that it did not begin.
		epochs := 10 + w.settle(200)
		c := w.census()
		t.Logf("%d to %d nodes: %d epochs, %v, %+v", nodes, 2*nodes, epochs, w.counts, c)
		if c.mostRecords > 1.4 || c.leastRecords < 0.6 || c.mostLeads > 1.5 || c.mostPeers > reachedPeers || w.counts[ledger.AddLearner] > 3*shards*6/10 {
			t.Errorf("%d nodes: got %+v after %v, want them even after about half the replicas moved", nodes, c, w.counts)
		}

		for n := nodes + 1; n <= 2*nodes; n++ {
			w.Apply(&ledger.Entry{Amendment: wire.Amendment{Drain: wire.Node(n)}})
		}
		epochs = w.settle(200)
		c = w.census()
		t.Logf("and back: %d epochs, %v, %+v", epochs, w.counts, c)
		for n := nodes + 1; n <= 2*nodes; n++ {
			if holds := w.Node(wire.Node(n)).Holds; len(holds) > 0 {
				t.Fatalf("node %d is drained and holds %v", n, holds)
			}
		}
		if c.mostRecords > 1.4 || c.mostPeers > reachedPeers {
			t.Errorf("%d nodes after the drain: got %+v", nodes, c)
		}
	}
}

func TestWhatSplits(t *testing.T) {
	hot := uint64(3 * Defaults().SplitWrites)
	for name, test := range map[string]struct {
		load   wire.Load
		growth uint64
		splits int
	}{
		"a full shard that grows":   {wire.Load{Records: fullRecords}, 1, 1},
		"a full shard that rests":   {wire.Load{Records: fullRecords, Writes: 100}, 0, 0},
		"an overfull shard":         {wire.Load{Records: 3 * testSlots * testPage}, 0, 1},
		"a busy shard":              {wire.Load{Records: 100, Writes: hot}, 0, 1},
		"a shard with heavy writes": {wire.Load{Records: 100, Writes: hot / 20, ExtraWeight: hot - hot/20}, 0, 1},
		"a shard with a busy page":  {wire.Load{Records: 100, Writes: hot, Narrow: true}, 0, 0},
	} {
		w := newWorld(t, 3, 4)
		w.loads[0] = test.load
		if w.run(20, func() { w.loads[0].Records += test.growth }); w.counts[ledger.ReserveSplit] != test.splits {
			t.Errorf("%s: got %d splits, want %d", name, w.counts[ledger.ReserveSplit], test.splits)
		}
	}
}

func TestTheEndOfALogStaysPutWhileItsPastMovesAway(t *testing.T) {
	w := newWorld(t, 12, 256)
	tail, members := uint32(0), w.Shard(0).Members
	var child uint32
	w.run(60, func() {
		load := wire.Load{Records: w.loads[tail].Records + 4*fullRecords, Writes: uint64(10 * Defaults().SplitWrites), Narrow: true}
		if child != 0 && w.Shard(child) != nil {
			// The new end has had no time to be written when it first reports.
			w.loads[tail], tail, load = wire.Load{Records: 2 * w.loads[tail].Records}, child, wire.Load{Records: 1}
		}
		w.loads[tail], child = load, w.Shard(tail).SplitTo
	})
	if s := w.Shard(tail); tail == 0 || !slices.Equal(s.Holders(), members) || w.counts[ledger.Swap] == 0 {
		t.Errorf("the log ends in shard %d on %v after %v, want a new shard on %v and some moves", tail, s.Holders(), w.counts, members)
	}
}

func TestASplitThatNeverComesIsCalledOff(t *testing.T) {
	w := newWorld(t, 3, 4)
	w.loads[0].Records = 10 * fullRecords
	spare := len(w.Spare)
	w.run(1)
	w.down[2], w.down[3] = true, true
	if w.run(2 * splitPatience); w.counts[ledger.ReserveSplit] != 1 || len(w.Spare) != spare {
		t.Errorf("got %d spare numbers after %v, want %d", len(w.Spare), w.counts, spare)
	}
}

func TestAShardThatFilledUpWhenItCouldNotSplitSplitsLater(t *testing.T) {
	w := newWorld(t, 3, 4)
	w.run(2)
	w.loads[0].Records = fullRecords // Its last growth.
	w.planner.trends[0].splitAfter = w.Epoch + splitRest
	if w.run(2 * splitRest); len(w.used()) != 5 {
		t.Errorf("got %d shards after %v, want 5", len(w.used()), w.counts)
	}
}

func TestCachesFollowTheHotSpot(t *testing.T) {
	w := newWorld(t, 40, 64)
	w.run(5)
	overrun := uint64(2 * 4 * Defaults().MirrorReads) // four nodes' worth
	w.loads[0].Reads = overrun
	if w.run(1); len(w.Shard(0).Caches) != 4*surge-3 {
		t.Fatalf("got the caches %v, want room for %d times the reads at once", w.Shard(0).Caches, surge)
	}
	first := w.Shard(0).Caches
	if w.run(3 * calmEpochs); !slices.Equal(w.Shard(0).Caches, first) {
		t.Fatalf("under a steady load the caches changed from %v to %v", first, w.Shard(0).Caches)
	}
	w.loads[0].Reads, w.loads[1].Reads = 0, overrun
	if w.run(calmEpochs + 2); len(w.Shard(0).Caches) != 0 || len(w.Shard(1).Caches) == 0 {
		t.Errorf("the old spot has the caches %v and the new one %v", w.Shard(0).Caches, w.Shard(1).Caches)
	}
}

func TestSlowHoldersGetCachesOnOtherMachinesAndKeepThem(t *testing.T) {
	w := newWorld(t, 480, 64, func(n *wire.PeerInfo) { n.Domain = fmt.Sprint(n.ID.Number() / 3) })
	w.settle(100) // A split would divide the caches.
	// Each holder manages a quarter of the threshold, and twelve would be enough.
	each := uint32(Defaults().MirrorReads / 4)
	w.heat = func(p wire.Peer) []wire.Heat {
		s := w.Shard(0)
		serving := serversOf(s)
		if !slices.Contains(serving, p) {
			return nil
		}
		return []wire.Heat{{ReadsPerSecond: min(each, 12*each/uint32(len(serving))), Overrun: len(serving) < 12}}
	}
	w.run(1)
	machines := map[string]bool{}
	for _, p := range serversOf(w.Shard(0)) {
		machines[w.Node(p).Domain] = true
	}
	if len(machines) != 3+ledger.MaxCaches || len(serversOf(w.Shard(0))) != len(machines) {
		t.Fatalf("got the holders %v, want %d on as many machines", serversOf(w.Shard(0)), 3+ledger.MaxCaches)
	}
	if w.run(5 * calmEpochs); len(serversOf(w.Shard(0))) != max(12*headroom, 3+fewCaches) || w.counts[ledger.AddCache] != ledger.MaxCaches {
		t.Errorf("got the holders %v after %v, want %v and no second copying", serversOf(w.Shard(0)), w.counts, 3+fewCaches)
	}
	w.heat = nil
	if w.run(calmEpochs + 2); len(w.Shard(0).Caches) > 0 {
		t.Errorf("the shard is cold and has the caches %v", w.Shard(0).Caches)
	}
}

// busyWorld has machines that are otherwise busy for the given share, and on which
// 4,000 reads a second take a core. Shard 0 gets *reads.
func busyWorld(t *testing.T, otherwise float64, reads *float64) *world {
	w := newWorld(t, 200, 64)
	w.settle(100) // A split would divide the caches.
	w.heat = func(p wire.Peer) []wire.Heat {
		serving := serversOf(w.Shard(0))
		if !slices.Contains(serving, p) {
			return nil
		}
		each := *reads / float64(len(serving))
		busy := otherwise + each/4000
		return []wire.Heat{{ReadsPerSecond: uint32(min(each, (1-otherwise)*4000)), Overrun: busy > 1, BusyPercent: uint8(100 * min(busy, 1))}}
	}
	return w
}

func TestCachesAreTrimmedOnlyAsFarAsTheirMachinesStayAtEase(t *testing.T) {
	// 50,000 reads take 12.5 cores, and get what the other load leaves of easyBusy. No cache goes unless most can.
	for otherwise, want := range map[float64]int{0: 32, 0.2: 3 + ledger.MaxCaches, 0.5: 3 + ledger.MaxCaches} {
		w := busyWorld(t, otherwise, new(50_000.0))
		w.run(20 * calmEpochs)
		if got := len(serversOf(w.Shard(0))); got < want-3 || got > want+3 || w.counts[ledger.AddCache] != ledger.MaxCaches {
			t.Errorf("machines %v busy: got %d holders after %v, want about %d, all from the first grant", otherwise, got, w.counts, want)
		}
	}
}

func TestTheCachesThatStayAreSpreadOverTheList(t *testing.T) {
	w := busyWorld(t, 0, new(50_000.0))
	w.run(2)
	all := w.Shard(0).Caches
	w.run(3 * calmEpochs)
	for i, p := range w.Shard(0).Caches {
		share := len(all)/len(w.Shard(0).Caches) + 1 // Its former keys are to be among its new ones.
		if at, want := slices.Index(all, p), i*len(all)/len(w.Shard(0).Caches); len(w.Shard(0).Caches) == len(all) || at < want-2 || at > want+share+2 {
			t.Fatalf("cache %d of %d was number %d of %d", i, len(w.Shard(0).Caches), at, len(all))
		}
	}
}

func TestCachesFollowTheirMachinesLoadButNotAnothers(t *testing.T) {
	reads := 50_000.0
	w := busyWorld(t, 0, &reads)
	w.run(3 * calmEpochs)
	reads *= 1.8
	if w.run(2); len(serversOf(w.Shard(0))) < 54 {
		t.Errorf("got %d holders for 22.5 cores' work", len(serversOf(w.Shard(0))))
	}
	reads = 50_000
	w = busyWorld(t, 0.9, &reads)
	w.run(calmEpochs)
	reads = 100
	if w.run(2 * calmEpochs); len(w.Shard(0).Caches) > 0 {
		t.Errorf("busy machines keep %d caches for 100 reads a second", len(w.Shard(0).Caches))
	}
}

func TestAStallOfReadersCostsNoSecondCopying(t *testing.T) {
	// The stall comes at each point of the time between two trims.
	for offset := range calmEpochs + 1 {
		reads := 50_000.0
		w := busyWorld(t, 0.2, &reads)
		w.run(calmEpochs + offset)
		reads = 1000
		w.run(2)
		reads = 150_000
		w.run(1)
		reads = 50_000
		if w.run(calmEpochs); w.counts[ledger.AddCache] != ledger.MaxCaches {
			t.Errorf("a stall after %d more epochs: got %v", offset, w.counts)
		}
	}
}

func TestAnOverrunShardIsRelievedOnceBetweenSeals(t *testing.T) {
	reads := 1.0
	w := busyWorld(t, 0, &reads)
	if w.run(1); len(w.planner.Relieve(w.Freeze(), w.tracker)) > 0 {
		t.Error("a calm shard got caches")
	}
	reads = 50_000
	w.report()
	reliefs := w.planner.Relieve(w.Freeze(), w.tracker)
	addsCache := func(c ledger.Change) bool { return c.Kind == ledger.AddCache }
	if len(w.planner.Relieve(w.Freeze(), w.tracker)) > 0 || slices.ContainsFunc(w.planner.Plan(w.Freeze(), w.tracker), addsCache) {
		t.Error("more caches were proposed while the first were on their way")
	}
	epoch := w.Epoch
	if w.Apply(&ledger.Entry{Reliefs: reliefs}); len(w.Shard(0).Caches) != ledger.MaxCaches || w.Epoch != epoch {
		t.Errorf("got %d caches in epoch %d, want %d in epoch %d", len(w.Shard(0).Caches), w.Epoch, ledger.MaxCaches, epoch)
	}
	if effects := w.Apply(&ledger.Entry{Reliefs: []ledger.FirstCaches{{Caches: []wire.Peer{200}}}}); len(effects.Granted) > 0 {
		t.Error("a shard with caches was relieved again")
	}
}

func TestAHotSpotThatMovesGetsAllItsCachesAtOnce(t *testing.T) {
	w := newWorld(t, 12, 64)
	w.run(5)
	flood := uint64(2 * 12 * Defaults().MirrorReads)
	w.loads[0].Reads = flood
	w.run(3)
	w.loads[1].Reads = flood // The old spot's last report is still that of a flood.
	if w.run(1); len(w.Shard(0).Caches) != 9 || len(w.Shard(1).Caches) != 9 {
		t.Errorf("the old spot has the caches %v and the new one %v, want 9 each", w.Shard(0).Caches, w.Shard(1).Caches)
	}
}

func TestTheSameHistoryGivesTheSamePlans(t *testing.T) {
	history := func() []ledger.Change {
		w := newWorld(t, 60, 256)
		w.loads[0].Records, w.loads[1].Reads = 300*fullRecords, 100_000
		w.Apply(&ledger.Entry{Amendment: wire.Amendment{Drain: 7}})
		w.run(60)
		return w.plans
	}
	if a, b := history(), history(); len(a) < MaxChanges || !reflect.DeepEqual(a, b) {
		t.Errorf("got plans of %d and %d changes, want many and the same", len(a), len(b))
	}
}

// BenchmarkPlan times one plan for 8,192 shards, at rest and with a twentieth of
// the nodes draining.
func BenchmarkPlan(b *testing.B) {
	for _, nodes := range []int{16, 1000, 30_000} {
		w := newWorld(b, nodes, 8192)
		w.run(2 * settleEpochs)
		plan := func(b *testing.B) {
			w.report()
			for state := w.Freeze(); b.Loop(); {
				w.planner.Plan(state, w.tracker)
			}
		}
		b.Run(fmt.Sprint(nodes, "-nodes/rest"), plan)
		for n := 1; n <= nodes; n += 20 {
			w.Apply(&ledger.Entry{Amendment: wire.Amendment{Drain: wire.Node(n)}})
		}
		b.Run(fmt.Sprint(nodes, "-nodes/draining"), plan)
	}
}
