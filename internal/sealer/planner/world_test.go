package planner

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/consensys/gnark-crypto/ecc/bn254"

	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/health"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/placement"
)

const (
	testInterval    = 2 * time.Second
	testSlots       = 512
	testPage        = 16
	testRecordBytes = 232
	// fullRecords fill a shard whose pages are 70% full.
	fullRecords = testSlots * testPage * 7 / 10
	// replaceEpochs is the default wait for a node that is down.
	replaceEpochs = 150
	// The same for a restart, and for an outage. An epoch more may pass before a plan is sealed.
	graceEpochs, outageEpochs = 15, 450
)

// A world is a real ledger and tracker, with nodes that do as they are told: a
// copy takes an epoch, and a split halves a shard.
type world struct {
	// unchecked has the shards that each node attests, and has yet to check.
	unchecked map[wire.Peer][]uint32

	tb testing.TB
	*ledger.Ledger
	settings wire.Settings
	shape    scheme.Shape
	planner  *Planner
	tracker  *health.Tracker
	loads    []wire.Load                 // by shard; the traffic is for one epoch
	heat     func(wire.Peer) []wire.Heat // may be nil
	pace     func(wire.Peer) wire.Pace   // may be nil
	delay    func(wire.Peer) float64     // in seconds; nil for nodes of release 17d23150
	log      bool                        // a split leaves the records behind, and the writes go on above
	down     map[wire.Peer]bool
	room     map[wire.Peer]int64 // as reported
	memory   map[wire.Peer]int64 // the same
	copying  map[wire.Peer][]uint32
	slow     map[wire.Peer]bool     // its copies as a learner do not end
	stalled  map[wire.Peer][]uint32 // the shards that it cannot copy the pin of
	counts   map[ledger.ChangeKind]int
	copied   uint64          // records, by learners
	plans    []ledger.Change // all so far that name a shard
	late     time.Duration   // into the epoch
}

func nodeInfo(n int) wire.PeerInfo { return wire.PeerInfo{ID: wire.Node(n), Domain: fmt.Sprint(n)} }

// newWorld founds a registry whose shards are half full. place may change a node.
func newWorld(tb testing.TB, nodes, shards int, place ...func(*wire.PeerInfo)) *world {
	shape, err := scheme.ShapeFor(shards, testSlots)
	if err != nil {
		tb.Fatal(err)
	}
	w := &world{
		tb: tb, shape: shape, settings: wire.Settings{PageRecords: testPage, EpochInterval: testInterval, WindowEpochs: 2},
		loads: make([]wire.Load, shape.Shards()), down: map[wire.Peer]bool{}, counts: map[ledger.ChangeKind]int{},
	}
	g := &wire.Genesis{Settings: w.settings}
	for n := 1; n <= nodes; n++ {
		g.Nodes = append(g.Nodes, nodeInfo(n))
		for _, f := range place {
			f(&g.Nodes[n-1])
		}
	}
	members, err := placement.Members(g.Nodes, shards)
	if err != nil {
		tb.Fatal(err)
	}
	bounds := placement.EvenBounds(shards)
	for i := range shards {
		g.Shards = append(g.Shards, wire.ShardState{Shard: uint32(i), Lo: bounds[i], Hi: bounds[i+1], Members: members[i]})
		g.Terms = append(g.Terms, make([]bn254.G1Affine, 1+len(shape.Top)))
		w.loads[i].Records = fullRecords / 2
	}
	if w.Ledger, err = ledger.Found(scheme.Params{Shape: shape}, g); err != nil {
		tb.Fatal(err)
	}
	w.join(g.Nodes...)
	w.changeLeader()
	return w
}

func (w *world) changeLeader() {
	w.planner = New(w.settings, w.shape)
	w.tracker = health.NewTracker(func() time.Duration { return time.Duration(w.Epoch)*testInterval + w.late }, testInterval)
}

func (w *world) join(nodes ...wire.PeerInfo) {
	e := &ledger.Entry{Amendment: wire.Amendment{Nodes: nodes}}
	for _, n := range nodes {
		e.Registrations = append(e.Registrations, ledger.Registration{Node: n.ID, Hello: wire.Hello{Boot: 1}})
	}
	w.Apply(e)
}

func (w *world) used() []*ledger.Shard {
	return slices.DeleteFunc(slices.Clone(w.Shards), func(s *ledger.Shard) bool { return s == nil })
}

func (w *world) nodeBoots(peers []wire.Peer) (up []ledger.NodeBoot) {
	for _, p := range peers {
		if !w.down[p] {
			up = append(up, w.Node(p).CurrentBoot())
		}
	}
	return up
}

// report fails over, and then has each node that is up tell its health.
func (w *world) report() {
	var grants []ledger.Grant
	for _, s := range w.used() {
		if up := w.nodeBoots(s.Members); len(up) >= 2 && (s.Primary == 0 || w.down[s.Primary]) {
			grants = append(grants, ledger.Grant{Shard: s.Shard, Generation: s.Generation, To: up[0], Supporter: up[1], Holds: s.Cut})
		}
	}
	w.Apply(&ledger.Entry{Grants: grants})
	w.late = 0
	for _, n := range w.Nodes {
		if n == nil || w.down[n.ID] {
			continue
		}
		r := &wire.Report{Epoch: w.Epoch, HasHealth: true, Cores: 1, Room: w.room[n.ID], MemoryRoom: w.memory[n.ID], Unready: w.copying[n.ID]}
		for _, number := range w.stalled[n.ID] {
			if s := w.Shard(number); s.Follows(n.ID) && !slices.Contains(s.Learners, n.ID) {
				r.Stalled = append(r.Stalled, number)
			}
		}
		for _, number := range n.Holds {
			if w.slow[n.ID] && slices.Contains(w.Shard(number).Learners, n.ID) {
				r.Unready = append(slices.Clone(r.Unready), number)
			}
		}
		for _, number := range w.unchecked[n.ID] {
			r.Unready, r.Lags = append(slices.Clone(r.Unready), number), append(r.Lags, wire.Lag{Shard: number, Attests: true, Unchecked: true})
		}
		if w.delay != nil {
			r.Lags = append(r.Lags, wire.Lag{Shard: wire.WholeNode, For: time.Duration(w.delay(n.ID) * float64(time.Second))})
		}
		if w.pace != nil {
			r.Pace = new(w.pace(n.ID))
		}
		for _, number := range n.Holds {
			if load := w.loads[number]; w.Shard(number).Primary == n.ID {
				load.Shard, load.SlotsUsed = number, max(load.SlotsUsed, uint32(min(testSlots, 1+load.Records*testSlots/fullRecords)))
				load.Bytes = max(load.Bytes, load.Records*testRecordBytes)
				r.Loads = append(r.Loads, load)
			}
		}
		w.tracker.Hear(n.CurrentBoot(), r)
	}
	w.late = testInterval - 1
	for _, n := range w.Nodes {
		if n != nil && w.heat != nil {
			w.tracker.Hear(n.CurrentBoot(), &wire.Report{Heat: w.heat(n.ID)})
		}
	}
}

// run seals some epochs. before, if given, is called ahead of each.
func (w *world) run(epochs int, before ...func()) {
	w.tb.Helper()
	for range epochs {
		for _, f := range before {
			f()
		}
		w.report()
		plan := w.planner.Plan(w.Freeze(), w.tracker)
		if len(plan) > MaxChanges {
			w.tb.Fatalf("epoch %d: a plan of %d changes", w.Epoch, len(plan))
		}
		w.copying = map[wire.Peer][]uint32{}
		for _, c := range plan {
			if c.Kind < ledger.NoteDown {
				w.plans = append(w.plans, c)
			}
			if c.Kind == ledger.AddLearner {
				w.copied += w.loads[c.Shard].Records
			}
			if w.counts[c.Kind]++; c.Kind == ledger.AddLearner || c.Kind == ledger.AddCache {
				w.copying[c.Node] = append(w.copying[c.Node], c.Shard)
			}
		}
		seal := &ledger.Seal{Epoch: w.Epoch + 1, Changes: plan}
		for _, s := range w.used() {
			w.serve(s, seal)
		}
		w.Apply(&ledger.Entry{Seal: seal})
	}
}

// serve adds to seal what the shard's nodes and the sealer would.
func (w *world) serve(s *ledger.Shard, seal *ledger.Seal) {
	up := w.nodeBoots(s.Members)
	change := ledger.Change{Shard: s.Shard, Generation: s.Generation, HoldsSeq: s.Cut.Seq}
	if s.Primary != 0 && s.Primary != s.Members[0] && !w.down[s.Members[0]] {
		change.Kind, change.Holders = ledger.HandBack, up[:1]
		seal.Changes = append(seal.Changes, change)
	}
	if len(up) < 2 {
		return
	}
	if len(s.Leaving) > 0 {
		change.Kind, change.Node, change.Holders = ledger.Release, s.Leaving[0], up[:2]
		seal.Changes = append(seal.Changes, change)
	}
	if s.SplitTo == 0 && s.Absorbs == nil {
		return
	}
	lo, hi := point(s.Lo, 0), point(s.Hi, math.MaxUint64)
	sums := ledger.Sums{Top: s.Top}
	seal.Cuts = append(seal.Cuts, ledger.Cut{
		Shard: s.Shard, Generation: s.Generation, BaseSeq: s.Cut.Seq, Head: wire.Position{Seq: s.Cut.Seq + 1}, Sums: sums,
		Primary: w.Node(s.Primary).CurrentBoot(), Backup: up[slices.IndexFunc(up, func(v ledger.NodeBoot) bool { return v.Node != s.Primary })],
		Split: &ledger.Split{Child: s.SplitTo, At: binary.BigEndian.AppendUint64(nil, lo+(hi-lo)/2), Sums: sums},
	})
	load := &w.loads[s.Shard]
	if cut := &seal.Cuts[len(seal.Cuts)-1]; s.Absorbs != nil {
		cut.Split, cut.Merges, cut.IDs = nil, true, sha256.Sum256(nil)
		load.Records += w.loads[s.Absorbs.Shard].Records
		return
	}
	if w.log && load.Narrow {
		w.loads[s.SplitTo] = wire.Load{Records: 1, Narrow: true}
		return
	}
	load.Records, load.Writes, load.Reads = load.Records/2, load.Writes/2, load.Reads/2
	load.ExtraWeight /= 2
	load.Bytes /= 2
	w.loads[s.SplitTo] = *load
}

func point(bound []byte, ifEmpty uint64) uint64 {
	if len(bound) == 0 {
		return ifEmpty
	}
	return binary.BigEndian.Uint64(append(slices.Clone(bound), make([]byte, 8)...))
}

// A census holds the worst of each node's figures. Records and leads are in
// multiples of the mean of the nodes that are up and active.
type census struct {
	mostRecords, leastRecords, mostLeads float64
	mostPeers                            int
}

func (w *world) census() (c census) {
	records, leads, peers := map[wire.Peer]float64{}, map[wire.Peer]float64{}, map[wire.Peer]map[wire.Peer]bool{}
	var total float64
	for _, s := range w.used() {
		size := float64(w.loads[s.Shard].Records)
		total, leads[s.Primary] = total+size, leads[s.Primary]+size
		for _, p := range s.Members {
			if records[p] += size; peers[p] == nil {
				peers[p] = map[wire.Peer]bool{}
			}
			for _, q := range s.Members {
				peers[p][q] = true
			}
		}
	}
	active := slices.DeleteFunc(slices.Clone(w.Nodes), func(n *ledger.Node) bool { return n == nil || w.down[n.ID] || n.Standing != ledger.Active })
	mean := total / float64(len(active))
	c.leastRecords = math.Inf(1)
	for _, n := range active {
		held := records[n.ID] / mean / placement.Replicas
		c.mostRecords, c.leastRecords = max(c.mostRecords, held), min(c.leastRecords, held)
		c.mostLeads, c.mostPeers = max(c.mostLeads, leads[n.ID]/mean), max(c.mostPeers, len(peers[n.ID])-1)
	}
	return c
}

// settle runs until nothing has been planned for a while, and returns how many
// epochs that took.
func (w *world) settle(limit int) (epochs int) {
	w.tb.Helper()
	const quietEpochs = 2 * settleEpochs
	for quiet := 0; quiet < quietEpochs; epochs++ {
		before := len(w.plans)
		w.run(1)
		if quiet++; len(w.plans) > before {
			quiet = 0
		}
		if epochs > limit+quietEpochs {
			w.tb.Fatalf("still planning after %d epochs: %v, %+v", limit, w.counts, w.census())
		}
	}
	return epochs - quietEpochs
}

func (w *world) seats(p wire.Peer) (n int) {
	for _, s := range w.used() {
		if slices.Contains(s.Members, p) {
			n++
		}
	}
	return n
}
