package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/consensys/gnark-crypto/ecc/bn254"

	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/health"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/placement"
	"github.com/shardroot/shardroot/internal/sealer/planner"
)

const (
	interval                  = 2 * time.Second
	slots, pageRecords        = 4096, 160
	records, bytesPerRecord   = 366_000, 232
	recordBytesOnWire         = bytesPerRecord + 16
	shardBytes                = records*recordBytesOnWire + 512*slots // with its slice of the opening key
	leastAbsence, mostAbsence = 20 * time.Second, 120 * time.Second
	// checkEpochs pass between a copy's last byte and the report that it is held.
	checkEpochs = 1
)

// A node is down until the epoch backAt.
type node struct {
	down, dead bool
	backAt     uint64
	in, out    int // copies under way
}

// A replica is one node's copy of one shard. Every shard is written in every epoch in which it has a
// quorum, so a copy that misses an epoch no longer has all the confirmed data.
type replica struct {
	node    wire.Peer
	lacks   float64 // bytes
	wait    int     // epochs
	current bool
}

// A tally sums what happened after the warm-up.
type tally struct {
	lost, lastCopies                   int
	oneCopyEpochs, noQuorumEpochs, all float64 // of shards
	copiedBytes                        float64
}

// A model is the real ledger, tracker and planner, with nodes that only keep count of bytes.
type model struct {
	options
	*ledger.Ledger
	tally
	settings wire.Settings
	shape    scheme.Shape
	planner  *planner.Planner
	tracker  *health.Tracker
	random   *rand.Rand
	late     time.Duration // into the epoch
	nodes    []node        // by number
	replicas [][]replica   // by shard
	left     []int         // by shard, the copies of its newest state on nodes that are not dead
}

func newModel(o options) (*model, error) {
	shape, err := scheme.ShapeFor(o.shards, slots)
	if err != nil {
		return nil, err
	}
	m := &model{options: o, shape: shape, random: rand.New(rand.NewPCG(o.seed, 0)), nodes: make([]node, 1+o.nodeCount)}
	m.settings = wire.Settings{PageRecords: pageRecords, EpochInterval: interval, WindowEpochs: 150, Scaling: wire.Scaling{MaxShards: o.shards}}
	g := &wire.Genesis{Settings: m.settings}
	for n := 1; n <= o.nodeCount; n++ {
		g.Nodes = append(g.Nodes, wire.PeerInfo{ID: wire.Node(n), Domain: fmt.Sprint(n)})
	}
	members, err := placement.Members(g.Nodes, o.shards)
	if err != nil {
		return nil, err
	}
	bounds := placement.EvenBounds(o.shards)
	for i := range o.shards {
		g.Shards = append(g.Shards, wire.ShardState{Shard: uint32(i), Lo: bounds[i], Hi: bounds[i+1], Members: members[i]})
		g.Terms = append(g.Terms, make([]bn254.G1Affine, 1+len(shape.Top)))
		m.replicas, m.left = append(m.replicas, nil), append(m.left, placement.Replicas)
		for _, p := range members[i] {
			m.replicas[i] = append(m.replicas[i], replica{node: p, current: true})
		}
	}
	if m.Ledger, err = ledger.Found(scheme.Params{Shape: shape}, g); err != nil {
		return nil, err
	}
	e := new(ledger.Entry)
	for _, n := range g.Nodes {
		e.Registrations = append(e.Registrations, ledger.Registration{Node: n.ID, Hello: wire.Hello{Boot: 1}})
	}
	m.Apply(e)
	m.changeLeader()
	return m, nil
}

func (m *model) changeLeader() {
	m.planner = planner.New(m.settings, m.shape)
	m.tracker = health.NewTracker(func() time.Duration { return time.Duration(m.Epoch)*interval + m.late }, interval)
}

// churn has nodes die, each with a newcomer in its place, and others leave and return.
func (m *model) churn() {
	e := new(ledger.Entry)
	perEpoch := interval.Minutes() / 100
	for i := 1; i < len(m.nodes); i++ {
		n, p := &m.nodes[i], wire.Node(i)
		if n.dead || m.Node(p) == nil {
			continue
		}
		switch chance := m.random.Float64(); {
		case chance < m.dying*perEpoch:
			n.down, n.dead = true, true
			next := wire.PeerInfo{ID: wire.Node(len(m.nodes)), Domain: fmt.Sprint(len(m.nodes))}
			m.nodes, e.Nodes = append(m.nodes, node{}), append(e.Nodes, next)
			e.Registrations = append(e.Registrations, ledger.Registration{Node: next.ID, Hello: wire.Hello{Boot: 1}})
		case n.down && m.Epoch >= n.backAt:
			boot := m.Node(p).Boot
			n.down, e.Registrations = false, append(e.Registrations, ledger.Registration{Node: p, Hello: wire.Hello{Boot: boot + 1, Replaces: boot}})
		case !n.down && chance < (m.dying+m.leaving)*perEpoch:
			n.down, n.backAt = true, m.Epoch+uint64(leastAbsence/interval)+m.random.Uint64N(uint64((mostAbsence-leastAbsence)/interval))
		}
	}
	m.Apply(e)
}

func (m *model) serves(r replica) bool { return r.current && !m.nodes[r.node].down }

// holding returns those of some followers that are up and have the shard's newest state.
func (m *model) holding(s *ledger.Shard, peers []wire.Peer) (boots []ledger.NodeBoot) {
	for _, p := range peers {
		if slices.ContainsFunc(m.replicas[s.Shard], func(r replica) bool { return r.node == p && m.serves(r) }) {
			boots = append(boots, m.Node(p).CurrentBoot())
		}
	}
	return boots
}

// copy moves an epoch's bytes. The copies to or from one node share its link evenly.
func (m *model) copy() {
	type transfer struct {
		to   *replica
		from wire.Peer
	}
	var transfers []transfer
	for i, s := range m.Shards[:m.shards] {
		holders := s.Holders()
		all := slices.DeleteFunc(m.replicas[i], func(r replica) bool { return !slices.Contains(holders, r.node) })
		for _, p := range s.Learners {
			if !slices.ContainsFunc(all, func(r replica) bool { return r.node == p }) {
				all = append(all, replica{node: p, lacks: shardBytes, wait: checkEpochs})
			}
		}
		m.replicas[i] = all
		for k := range all {
			if from := slices.IndexFunc(all, m.serves); !all[k].current && from >= 0 && s.Follows(all[k].node) && !m.nodes[all[k].node].down {
				transfers = append(transfers, transfer{&all[k], all[from].node})
				m.nodes[all[k].node].in++
				m.nodes[all[from].node].out++
			}
		}
	}
	for _, t := range transfers {
		moved := min(t.to.lacks, m.megabits*1e6/8*interval.Seconds()/float64(max(m.nodes[t.to.node].in, m.nodes[t.from].out)))
		if t.to.lacks, m.copiedBytes = t.to.lacks-moved, m.copiedBytes+moved; moved == 0 {
			t.to.wait--
			t.to.current = t.to.wait <= 0
		}
	}
	for _, t := range transfers {
		m.nodes[t.to.node].in, m.nodes[t.from].out = 0, 0
	}
}

// serve does what a shard's members and the sealers would in one epoch, and counts its copies.
func (m *model) serve(s *ledger.Shard, grants *ledger.Entry, seal *ledger.Seal) {
	up, left := m.holding(s, s.Members), 0
	for k := range m.replicas[s.Shard] {
		r := &m.replicas[s.Shard][k]
		if len(up) >= 2 && (m.nodes[r.node].down || !s.Follows(r.node)) {
			r.current, r.wait = false, checkEpochs
		}
		if r.current && !m.nodes[r.node].dead {
			left++
		}
	}
	switch was := m.left[s.Shard]; {
	case left == 0 && was > 0:
		m.lost++
	case left == 1:
		if m.oneCopyEpochs++; was > 1 {
			m.lastCopies++
		}
	}
	m.left[s.Shard], m.all = left, m.all+1
	change := ledger.Change{Shard: s.Shard, Generation: s.Generation}
	if len(up) >= 2 && (s.Primary == 0 || m.nodes[s.Primary].down) {
		grants.Grants = append(grants.Grants, ledger.Grant{Shard: s.Shard, Generation: s.Generation, To: up[0], Supporter: up[1]})
	} else if len(up) > 0 && s.Primary != s.Members[0] && up[0].Node == s.Members[0] {
		change.Kind, change.Holders = ledger.HandBack, up[:1]
		seal.Changes = append(seal.Changes, change)
	}
	if len(up) < 2 {
		m.noQuorumEpochs++
		return
	}
	if len(s.Leaving) > 0 && s.Left[0].Epoch < m.WindowStart() {
		change.Kind, change.Node, change.Holders = ledger.Release, s.Leaving[0], up[:2]
		seal.Changes = append(seal.Changes, change)
	}
}

func (m *model) report() {
	for _, n := range m.Nodes {
		if n == nil || m.nodes[n.ID].down {
			continue
		}
		r := wire.Report{Epoch: m.Epoch, HasHealth: true, Cores: 1}
		for _, number := range n.Holds {
			if !m.Shard(number).Follows(n.ID) {
				continue
			}
			if slices.ContainsFunc(m.replicas[number], func(r replica) bool { return r.node == n.ID && r.current }) {
				r.Loads = append(r.Loads, wire.Load{Shard: number, SlotsUsed: slots * 3 / 4, Records: records, Bytes: records * bytesPerRecord})
			} else {
				r.Unready = append(r.Unready, number)
			}
		}
		m.tracker.Hear(n.CurrentBoot(), &r)
	}
}

// seal runs one epoch.
func (m *model) seal() {
	if m.leaderEvery > 0 && m.Epoch%uint64(m.leaderEvery/interval) == 0 {
		m.changeLeader()
	}
	m.churn()
	m.copy()
	grants, seal := new(ledger.Entry), &ledger.Seal{Epoch: m.Epoch + 1, UnixMilli: int64(m.Epoch+1) * interval.Milliseconds()}
	for _, s := range m.Shards[:m.shards] {
		m.serve(s, grants, seal)
	}
	m.Apply(grants)
	m.late = 0
	m.report()
	m.late = interval * 3 / 4
	seal.Changes = append(m.planner.Plan(m.Freeze(), m.tracker), seal.Changes...)
	m.Apply(&ledger.Entry{Seal: seal})
}
