package planner

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// lastCopyEpochs is how long a last copy may wait for its learner: the silence, and the plan.
const lastCopyEpochs = 4

func (w *world) stop(nodes ...wire.Peer) {
	for _, p := range nodes {
		w.down[p] = true
	}
}

func (w *world) start(nodes ...wire.Peer) {
	for _, p := range nodes {
		boot := w.Node(p).Boot
		w.down[p] = false
		w.Apply(&ledger.Entry{Registrations: []ledger.Registration{{Node: p, Hello: wire.Hello{Boot: boot + 1, Replaces: boot}}}})
		// The sealers give a restarted primary's shards a new generation.
		for _, s := range w.used() {
			if up := w.nodeBoots(s.Members); s.Primary == p && len(up) >= 2 {
				w.Apply(&ledger.Entry{Grants: []ledger.Grant{{Shard: s.Shard, Generation: s.Generation, To: up[0], Supporter: up[1], Holds: s.Cut}}})
			}
		}
	}
}

// short counts the shards that have under n members and learners up.
func (w *world) short(n int) (shards int) {
	for _, s := range w.used() {
		shards += oneIf(len(w.nodeBoots(slices.Concat(s.Members, s.Learners))) < n)
	}
	return shards
}

func (w *world) wantShort(copies, want int) {
	w.tb.Helper()
	if got := w.short(copies); got != want {
		w.tb.Fatalf("epoch %d: %d shards have under %d copies, want %d; the changes were %v", w.Epoch, got, copies, want, w.counts)
	}
}

func (w *world) wantNoCopies() {
	w.tb.Helper()
	if w.counts[ledger.AddLearner] > 0 {
		w.tb.Fatalf("epoch %d: got the changes %v, want no copies", w.Epoch, w.counts)
	}
}

// wantRepair requires that some shards lack a member, and that the status gives one reason for all.
func (w *world) wantRepair(want wire.Repair) {
	w.tb.Helper()
	got := map[wire.Repair]int{}
	for _, s := range w.tracker.Shards(&w.State) {
		if s.Healthy < 3 {
			got[s.Repair]++
		}
	}
	if len(got) != 1 || got[want] == 0 {
		w.tb.Fatalf("epoch %d: the repairs are %v, want all %v", w.Epoch, got, want)
	}
}

// circumstances are what must make no difference to a wait. Each is called ahead of every epoch.
var circumstances = map[string]func(*world){
	"plain": func(*world) {},
	"pinned": func(w *world) {
		if len(w.Pins) == 0 {
			w.Apply(&ledger.Entry{Amendment: wire.Amendment{Pin: []uint64{w.Epoch}}})
		}
	},
	"long window": func(w *world) { w.WindowEpochs = 1 << 20 },
	"new leaders": func(w *world) {
		if w.Epoch%7 == 0 {
			w.changeLeader()
		}
	},
}

func TestALearnerStandsByUntilTheMemberReturnsOrIsGivenUp(t *testing.T) {
	for name, circumstance := range circumstances {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 12, 256)
			run := func(epochs int) { w.run(epochs, func() { circumstance(w) }) }
			run(5)
			held := w.seats(1)
			w.stop(1)
			run(graceEpochs - 4)
			w.wantNoCopies()
			w.wantRepair(wire.RepairGrace)
			run(4)
			w.wantShort(3, 0)
			run(replaceEpochs - 2*graceEpochs)
			w.wantRepair(wire.RepairStandby)
			w.start(1)
			if run(40); w.counts[ledger.AddLearner] != held || w.counts[ledger.Dismiss] != held || w.counts[ledger.Swap] > 0 {
				t.Fatalf("got %v for a node that returned to %d shards", w.counts, held)
			}
			w.stop(1)
			if run(replaceEpochs); w.seats(1) != held {
				t.Fatalf("the node has %d of its %d seats before the wait is over", w.seats(1), held)
			}
			if run(10); w.seats(1) != 0 || w.counts[ledger.AddLearner] != 2*held {
				t.Errorf("the dead node has %d of its %d shards after %v", w.seats(1), held, w.counts)
			}
		})
	}
}

func TestReplacedNodesAreNoOutage(t *testing.T) {
	for name, circumstance := range circumstances {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 12, 64)
			for n := 1; n <= 12; n++ {
				w.run(graceEpochs, func() { circumstance(w) })
				w.stop(wire.Node(n))
				w.join(nodeInfo(12 + n))
				w.run(graceEpochs+1, func() { circumstance(w) })
				w.wantShort(3, 0)
			}
		})
	}
}

func TestALastCopyIsCopiedAtOnceAndGetsItsQuorumBack(t *testing.T) {
	for name, before := range map[string]func(*world){
		"alone": func(*world) {},
		"in an outage": func(w *world) {
			for n := wire.Peer(1); n <= 20; n += 3 {
				w.down[n] = !slices.Contains(w.Shard(0).Members, n)
			}
			w.run(2 * graceEpochs)
		},
		"while all nodes are busy copying": func(w *world) {
			w.slow = map[wire.Peer]bool{}
			for n := 21; n <= 40; n++ {
				w.join(nodeInfo(n))
				w.slow[wire.Node(n)] = true
			}
			w.run(20)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 20, 1024)
			w.run(5)
			before(w)
			i := slices.IndexFunc(w.used(), func(s *ledger.Shard) bool { return len(s.Learners) == 0 && len(w.nodeBoots(s.Members)) == 3 })
			members := w.Shards[i].Members
			w.stop(members[:2]...)
			if w.run(lastCopyEpochs); len(w.Shards[i].Learners) != 1 {
				t.Fatalf("got the learners %v, want one", w.Shards[i].Learners)
			}
			w.slow = nil
			if w.run(3); len(w.nodeBoots(w.Shards[i].Members)) != 2 || w.down[w.Shards[i].Primary] {
				t.Errorf("got the members %v under %v, want a quorum without %v", w.Shards[i].Members, w.Shards[i].Primary, members[:2])
			}
			if name != "alone" {
				return
			}
			if w.run(replaceEpochs + 30); len(w.nodeBoots(w.Shards[i].Members)) != 3 {
				t.Errorf("got the members %v, want none of %v", w.Shards[i].Members, members[:2])
			}
		})
	}
}

func TestALearnerThatStandsByIsSeatedWhenTheQuorumIsLost(t *testing.T) {
	for number := range uint32(8) {
		w := newWorld(t, 12, 64)
		w.run(5)
		members := w.Shard(number).Members
		w.stop(members[1])
		w.run(2 * graceEpochs)
		w.stop(members[0])
		w.run(quorumLostEpochs + 1)
		if s := w.Shard(number); len(w.nodeBoots(s.Members)) != 2 || w.down[s.Primary] {
			t.Errorf("got the members %v under %v", s.Members, s.Primary)
		}
	}
}

func TestALearnerThatEndsLateReplacesTheMemberThatWentFirst(t *testing.T) {
	for number := range uint32(8) {
		w := newWorld(t, 12, 64)
		w.run(5)
		members := w.Shard(number).Members
		w.stop(members[1])
		w.slow = map[wire.Peer]bool{}
		for n := range wire.Peer(12) {
			w.slow[n+1] = true
		}
		w.run(2 * graceEpochs)
		w.stop(members[2])
		w.run(2 * lastCopyEpochs)
		w.slow = nil
		if w.run(2); slices.Contains(w.Shard(number).Members, members[1]) {
			t.Errorf("shard %d: got the members %v, want %v replaced", number, w.Shard(number).Members, members[1])
		}
	}
}

func TestALastCopyPassesOverALearnerThatDies(t *testing.T) {
	w := newWorld(t, 40, 8)
	w.run(5)
	w.stop(w.Shard(0).Members[:2]...)
	w.run(lastCopyEpochs)
	w.stop(w.Shard(0).Learners[0])
	if w.run(lastCopyEpochs + 3); len(w.nodeBoots(w.Shard(0).Members)) < 2 {
		t.Errorf("got the members %v and the learners %v", w.Shard(0).Members, w.Shard(0).Learners)
	}
}

func TestADeadPrimaryIsReplacedWhereNoOtherSeatCanBe(t *testing.T) {
	w := newWorld(t, 6, 6, func(n *wire.PeerInfo) { n.Domain = fmt.Sprint(n.ID.Number() % 3) })
	w.run(5)
	s := w.Shard(0)
	w.stop(s.Primary, s.Members[1], (s.Members[1]+2)%6+1)
	if w.run(lastCopyEpochs + 4); len(w.nodeBoots(w.Shard(0).Members)) != 2 || w.down[w.Shard(0).Primary] {
		t.Errorf("got the members %v under %v", w.Shard(0).Members, w.Shard(0).Primary)
	}
}

func TestARegistryWithNoSpareDomainSaysSo(t *testing.T) {
	w := newWorld(t, 3, 2*maxSearches)
	w.run(5)
	w.stop(3)
	w.run(graceEpochs + 1)
	w.wantRepair(wire.RepairNoNode)
	w.join(nodeInfo(4))
	w.run(40)
	w.wantShort(3, 0)
}

func TestRestartsCopyNothing(t *testing.T) {
	const nodes = 24
	t.Run("rolling", func(t *testing.T) {
		w := newWorld(t, nodes, 256)
		for n := range wire.Peer(2 * nodes) {
			w.run(1)
			w.stop(n%nodes + 1)
			w.run(graceEpochs - 4)
			w.start(n%nodes + 1)
		}
		w.run(graceEpochs)
		w.wantNoCopies()
	})
	// All nodes are down for a pause, and then some start after each gap.
	for _, test := range []struct{ pause, gap int }{{0, 1}, {5, 1}, {100, 1}, {2 * outageEpochs, 1}, {0, 8}, {100, 8}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			w := newWorld(t, nodes, 256)
			// The shards of the last node have a former learner, which may be the first to start.
			w.WindowEpochs = 1 << 20
			w.stop(nodes)
			w.run(2 * graceEpochs)
			w.start(nodes)
			w.run(3 * graceEpochs)
			clear(w.counts)
			for n := range wire.Peer(nodes) {
				w.stop(n + 1)
			}
			if w.run(test.pause); test.pause == 0 {
				w.changeLeader()
			}
			for n := wire.Peer(1); n <= nodes; n += 3 {
				w.start(n, n+1, n+2)
				w.run(test.gap)
			}
			w.run(3 * graceEpochs)
			w.wantNoCopies()
		})
	}
}

func TestALastCopyIsCopiedWhenARestartEndsWithoutTheOthers(t *testing.T) {
	w := newWorld(t, 24, 256)
	w.run(5)
	for n := range wire.Peer(24) {
		w.stop(n + 1)
	}
	w.run(100)
	for n := range wire.Peer(12) {
		w.start(n + 1)
	}
	w.run(graceEpochs + lastCopyEpochs)
	w.wantShort(2, w.short(1))
}

func TestANodeThatIsMostlyDownIsGivenUp(t *testing.T) {
	for _, test := range []struct {
		down, up int
		kept     bool
	}{{10, 4, false}, {40, 10, false}, {8, 12, true}, {20, 40, true}} {
		w := newWorld(t, 12, 64)
		w.WindowEpochs = 150
		w.run(5)
		held, copies := w.seats(1), map[[2]uint32]bool{}
		for w.Epoch < 6*replaceEpochs && w.seats(1) > 0 {
			w.stop(1)
			w.run(test.down)
			w.start(1)
			w.run(test.up)
		}
		for _, c := range w.plans {
			if c.Kind == ledger.AddLearner && c.Node != 1 {
				copies[[2]uint32{c.Shard, uint32(c.Node)}] = true
			}
		}
		if kept := w.counts[ledger.Swap] == 0; kept != test.kept || len(copies) > held {
			t.Errorf("%+v: got %v, and %d whole copies of %d shards", test, w.counts, len(copies), held)
		}
	}
}

func TestASiteIsAwaited(t *testing.T) {
	for _, sites := range []int{3, 8} {
		const nodes = 48
		w := newWorld(t, nodes, 192, func(n *wire.PeerInfo) {
			n.Site, n.Domain = fmt.Sprint(n.ID.Number()%sites), fmt.Sprint(n.ID.Number()%(2*sites))
		})
		var site []wire.Peer
		for n := sites; n <= nodes; n += sites {
			site = append(site, wire.Node(n))
		}
		w.run(5)
		w.stop(site...)
		w.run(int(10*time.Minute/testInterval), func() { circumstances["new leaders"](w) })
		w.run(2)
		if w.wantRepair(wire.RepairOutage); len(w.plans) > 0 {
			t.Fatalf("got the changes %v in an outage", w.counts)
		}
		for _, p := range site {
			w.start(p)
			w.run(2)
		}
		w.run(60)
		w.wantNoCopies()

		w.stop(site...)
		w.run(outageEpochs + 40)
		w.wantEmpty(site...)
		w.start(site...)
		w.run(int(lapseMemory / testInterval))
		w.settle(100)
		for _, s := range w.used() {
			if a, b, c := w.Node(s.Members[0]).Site, w.Node(s.Members[1]).Site, w.Node(s.Members[2]).Site; a == b || a == c || b == c {
				t.Fatalf("shard %d is on %v, want one node in each of three sites", s.Shard, s.Members)
			}
		}
	}
}

func TestANodeThatDiesDuringAnOutageIsNoPartOfIt(t *testing.T) {
	w := newWorld(t, 60, 256)
	w.run(5)
	for n := range wire.Peer(15) {
		w.stop(n + 1)
	}
	w.run(4 * graceEpochs)
	w.stop(60)
	w.run(graceEpochs + 1)
	w.wantShort(2, w.short(1))
	for _, s := range w.used() {
		if slices.Contains(s.Members, 60) && len(s.Learners) == 0 {
			t.Errorf("shard %d has no learner", s.Shard)
		}
	}
	if w.short(3) == 0 {
		t.Error("the nodes of the outage were not awaited")
	}
}

// Whatever comes and goes, no shard that can be copied stays short for long, and all ends at rest.
func TestRandomChurn(t *testing.T) {
	for seed := range uint64(24) {
		random := rand.New(rand.NewPCG(seed, 0))
		nodes, sites := 8+random.IntN(40), 1+2*random.IntN(2)
		place := func(n *wire.PeerInfo) { n.Site = fmt.Sprint(n.ID.Number() % sites) }
		w := newWorld(t, nodes, 32<<random.IntN(3), place)
		w.WindowEpochs = 1 << random.IntN(10)
		backAt, shortFor := map[wire.Peer]uint64{}, map[uint32]int{}
		w.run(400, func() {
			switch p := wire.Node(1 + random.IntN(len(w.Nodes)-1)); {
			case random.IntN(30) == 0:
				w.changeLeader()
			case w.down[p] || random.IntN(8) > 0 || len(backAt) >= nodes/4:
			case random.IntN(2) == 0:
				w.stop(p)
				backAt[p] = w.Epoch + 1 + random.Uint64N(60)
			default:
				w.stop(p)
				next := nodeInfo(len(w.Nodes))
				place(&next)
				w.join(next)
			}
			for n := range wire.Peer(len(w.Nodes)) {
				if at, away := backAt[n]; away && at == w.Epoch {
					delete(backAt, n)
					w.start(n)
				}
			}
			for _, s := range w.used() {
				if shortFor[s.Shard]++; len(w.nodeBoots(s.Members)) != 1 {
					shortFor[s.Shard] = 0
				} else if shortFor[s.Shard] > graceEpochs+lastCopyEpochs {
					t.Fatalf("seed %d, epoch %d: shard %d has long had one member up: %+v", seed, w.Epoch, s.Shard, s.ShardState)
				}
			}
		})
		for n := range wire.Peer(len(w.Nodes)) {
			if backAt[n] > 0 {
				w.start(n)
			}
		}
		w.run(replaceEpochs + 10)
		w.settle(400)
		for _, s := range w.used() {
			if up := len(w.nodeBoots(s.Members)); up > 0 && (up < 3 || len(s.Learners) > 0) {
				t.Fatalf("seed %d: shard %d ends with %d of %v up, and the learners %v", seed, s.Shard, up, s.Members, s.Learners)
			}
		}
	}
}

// Large nodes take many seconds to open their stores, and each its own number.
func TestLearnersThatStandByOutlastAFullStop(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 8, 64)
	w.run(2 * settleEpochs)
	w.down[8] = true
	w.run(4 * graceEpochs)
	learners := map[uint32][]wire.Peer{}
	for _, s := range w.used() {
		learners[s.Shard] = s.Learners
	}
	for p := wire.Peer(1); p < 8; p++ {
		w.down[p] = true
	}
	w.changeLeader()
	before := len(w.plans)
	w.run(5)
	started := map[wire.Peer]uint64{}
	load := func() { // one shard an epoch
		for p, epoch := range started {
			holds := w.Node(p).Holds
			if w.copying[p] = holds[min(int(w.Epoch-epoch), len(holds)):]; len(w.copying[p]) > 0 {
				w.tracker.Unsettle(p) // Shards that it has yet to load fail over.
			}
		}
	}
	for p := wire.Peer(1); p < 8; p++ {
		w.start(p)
		started[p] = w.Epoch
		w.run(1, load)
	}
	w.run(4*graceEpochs, load)
	for _, c := range w.plans[before:] {
		if c.Kind == ledger.Dismiss && slices.Contains(learners[c.Shard], c.Node) {
			t.Fatalf("%v lost its copy of shard %d", c.Node, c.Shard)
		}
	}
}
