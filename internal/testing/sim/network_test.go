package sim_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node"
	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/sealer/health"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/testing/known"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

func TestPausedPrimaryAcknowledgesNothing(t *testing.T) {
	c := scenario(t, oneShard)
	p, epoch := c.nodes[0], c.epoch()
	taken := c.newWrite(keyName(1))
	c.Blocked = func(from, _ wire.Peer, _ wire.Message) bool { return from == 1 }
	c.submit(1, taken)
	c.Run(c.interval / 2)
	p.Pause(10 * time.Second)
	c.awaitPrimary(2, 3)
	c.put(keyName(1))

	// It wakes without news, and then gets it.
	c.isolate(1)
	late := c.newWrite(keyName(1))
	c.submit(1, late)
	c.Run(10 * time.Second)
	newest := p.node().Reads().Newest().Epoch
	c.serves(p, c.keyAt(epoch, keyName(1)))
	if err := c.ask(p, c.keyAt(c.epoch(), keyName(1))); err == nil || newest >= c.epoch() {
		t.Errorf("it answers for epoch %d, having heard of epoch %d", c.epoch(), newest)
	}
	c.Blocked = nil
	c.await("its answers", func() bool { return taken.answers > 0 && late.answers > 0 })
	if taken.decided() || late.decided() {
		t.Errorf("it answered %v and %v, want no decision", taken.answer, late.answer)
	}
	c.finish()
}

// TestOldGenerationIsFenced holds back the attestations of a batch until the
// shard has another primary, which has refused that batch's write.
func TestOldGenerationIsFenced(t *testing.T) {
	c := scenario(t, oneShard)
	c.seals(1)
	held := map[wire.Peer]*wire.Report{}
	c.Blocked = func(from, _ wire.Peer, m wire.Message) bool {
		r, ok := m.(*wire.Report)
		if ok = ok && len(r.Attestations) > 0; ok {
			held[from] = &wire.Report{Boot: r.Boot, Epoch: r.Epoch, Attestations: slices.Clone(r.Attestations)}
		}
		return ok
	}
	w := c.newWrite(keyName(1))
	c.submit(1, w)
	generation := c.shard().Generation
	c.await("a new generation", func() bool { return c.shard().Generation > generation })
	c.await("the write's answer", func() bool { return w.answers > 0 })
	c.Blocked = nil
	// The first primary leads again, so only the generation tells its batch is dead.
	c.awaitPrimary(1)
	for _, p := range c.nodes {
		held[p.ID].Attestations[0].Judged = c.epoch() // or it would be dropped for its age (R17)
		c.Send(p.ID, c.sealers[0].ID, held[p.ID])
	}
	if c.seals(3); w.fate.Epoch != 0 {
		t.Errorf("the write was answered with %v, and then sealed", w.answer.Outcome)
	}
	c.finish()
}

func TestPartitionedPrimaryIsReplaced(t *testing.T) {
	t.Parallel()
	for name, blocked := range map[string]func(from, to wire.Peer) bool{
		"from everyone":   func(from, to wire.Peer) bool { return from == 1 || to == 1 },
		"from sealers":    func(from, to wire.Peer) bool { return from == 1 && to.IsSealer() || to == 1 && from.IsSealer() },
		"from backups":    func(from, to wire.Peer) bool { return from == 1 && !to.IsSealer() || to == 1 && !from.IsSealer() },
		"deaf":            func(_, to wire.Peer) bool { return to == 1 },
		"mute":            func(from, _ wire.Peer) bool { return from == 1 },
		"mute to sealers": func(from, to wire.Peer) bool { return from == 1 && to.IsSealer() },
		"deaf to backups": func(from, to wire.Peer) bool { return to == 1 && !from.IsSealer() },
		"mute to backups": func(from, to wire.Peer) bool { return from == 1 && !to.IsSealer() },
	} {
		t.Run(name, func(t *testing.T) {
			c := scenario(t, oneShard)
			c.startWriting(c.interval / 2)
			c.Blocked = func(from, to wire.Peer, _ wire.Message) bool { return blocked(from, to) }
			c.awaitPrimary(2, 3)
			c.keepsSealingWrites()
			c.finish()
		})
	}
}

// keepsSealingWrites requires that shard 0 gets a cut in most of the next epochs.
func (c *cluster) keepsSealingWrites() {
	c.t.Helper()
	const epochs = 30
	cuts := 0
	for range epochs {
		if c.rootsKeepTime(1); c.shard().CutEpoch == c.epoch() {
			cuts++
		}
	}
	if cuts < epochs*2/3 {
		c.t.Errorf("the shard had a cut in %d of %d epochs", cuts, epochs)
	}
}

// TestLateNoticeStrandsNoNodeAtADeadHome kills the leading sealer just before a
// seal. A node that tires of waiting may then turn to the dead one, and get the
// notice from the home that it has left.
func TestLateNoticeStrandsNoNodeAtADeadHome(t *testing.T) {
	l := oneShard
	l.interval = 2 * time.Second
	c := scenario(t, l)
	c.startWriting(c.interval / 8)
	for round := range 8 {
		c.everyReplicaServes()
		c.seals(1)
		c.Run(c.interval - 50*time.Millisecond)
		leader := c.sealers[slices.IndexFunc(c.sealers, func(p *process) bool { return p.sealer().Leading() })]
		leader.stop()
		c.seals(2)
		if c.seals(1); c.shard().CutEpoch != c.epoch() {
			t.Errorf("round %d: the shard's last cut is of epoch %d, at epoch %d", round, c.shard().CutEpoch, c.epoch())
		}
		leader.resume()
	}
}

func TestLeaderThatOneSealerHearsAndAnotherReachesResigns(t *testing.T) {
	c := scenario(t, oneShard)
	i := slices.IndexFunc(c.sealers, func(p *process) bool { return p.sealer().Leading() })
	leader, mute, deaf := c.sealers[i].ID, c.sealers[(i+1)%3].ID, c.sealers[(i+2)%3].ID
	c.Blocked = func(from, to wire.Peer, _ wire.Message) bool {
		return from == mute && to == leader || from == leader && to == deaf
	}
	c.seals(5)
	c.put(keyName(1))
}

func TestNodesLeaveAHomeThatTheLeaderCannotHear(t *testing.T) {
	c := scenario(t, oneShard)
	c.startWriting(c.interval / 4)
	for _, home := range c.sealers {
		leader := c.sealers[slices.IndexFunc(c.sealers, func(p *process) bool { return p.sealer().Leading() })]
		c.Blocked = func(from, to wire.Peer, _ wire.Message) bool { return from == home.ID && to == leader.ID }
		generation := c.shard().Generation
		if c.keepsSealingWrites(); c.shard().Generation != generation {
			t.Errorf("with %v unheard, the members gave up on their primary", home.ID)
		}
	}
}

func TestIsolatedBackupSeizesNothing(t *testing.T) {
	c := scenario(t, oneShard)
	c.startWriting(c.interval / 2)
	generation := c.shard().Generation
	c.cutFrom(3, false)
	if c.keepsSealingWrites(); c.shard().Generation != generation {
		t.Errorf("the generation went from %d to %d", generation, c.shard().Generation)
	}
	c.finish()
}

func TestLastReplicaRefusesWritesAndServesProofs(t *testing.T) {
	c := scenario(t, oneShard)
	w := c.put(keyName(1))[0]
	c.nodes[1].stop()
	c.nodes[2].stop()
	c.startWriting(c.interval / 2)
	c.standsStill()
	c.refuses(1, wire.NoQuorum)
	c.nodes[0].CutPower()
	c.proves(c.nodes[0], w)
	c.serves(c.nodes[0], c.recount(c.epoch(), c.shard()))
	c.finish()
}

func TestTwinOfAPrimaryEndsTheFirst(t *testing.T) {
	c := scenario(t, oneShard)
	c.startWriting(c.interval / 4)
	c.startTwin(c.nodes[0])
	c.await("the first to stop", c.nodes[0].Down)
	if err := c.nodes[0].exit; !errors.Is(err, node.ErrReplaced) {
		t.Errorf("it ended with %v, want ErrReplaced", err)
	}
	c.keepsSealingWrites()
	c.finish()
}

func TestKnownAnEmptyCopyDoesNotEndAHealthyNode(t *testing.T) {
	c := scenario(t, oneShard)
	p := c.nodes[0]
	c.twinned[p.ID], p.heldDown = true, true
	c.twin = c.supervise(p.ID, p.open)
	c.twin.heldDown = true
	c.twin.Start()
	var shown error
	if c.Run(10 * time.Second); errors.Is(p.exit, node.ErrReplaced) {
		shown = p.exit
	}
	known.Bug(t, "empty-copy-evicts-a-node", shown)
}

func TestSkewedClocksAndABadNetwork(t *testing.T) {
	c := scenario(t, oneShard)
	for i, p := range c.all() {
		p.Skew, p.DriftPercent = time.Duration(i-3)*time.Hour, 4*(i-3)
		p.CutPower()
	}
	c.MaxDelay, c.LossPercent, c.DoublePercent, c.ReorderPercent = 10*time.Millisecond, 10, 30, 30
	c.startWriting(c.interval / 2)
	c.startReading(c.interval / 2)
	for range 15 {
		c.put(keyName(1))
	}
	c.finish()
}

func TestOverloadIsRefusedAtOnceAndPasses(t *testing.T) {
	c := scenario(t, oneShard)
	const valueBytes, offered = 256 << 10, 40
	c.Blocked = func(_, _ wire.Peer, m wire.Message) bool {
		r, ok := m.(*wire.Report)
		return ok && len(r.Attestations) > 0
	}
	var writes []*write
	for range offered {
		w := c.newWrite(keyName(1), func(w *wire.Write) { w.Value = append(w.Value, make([]byte, valueBytes)...) })
		c.submit(1, w)
		writes = append(writes, w)
	}
	c.Run(time.Millisecond)
	taken := len(slices.DeleteFunc(writes, func(w *write) bool { return w.last.Reason == wire.Overloaded }))
	if taken == 0 || taken*valueBytes > 5<<20 {
		t.Errorf("it took %d writes of %d bytes, want 4 MiB's worth", taken, valueBytes)
	}
	c.finish()
}

type plannerFunc func(*ledger.State, *health.Tracker) []ledger.Change

func (f plannerFunc) Plan(s *ledger.State, h *health.Tracker) []ledger.Change { return f(s, h) }

// move plans that node 4 take the place of the cluster's mover in shard 0.
func (c *cluster) move(s *ledger.State, h *health.Tracker) []ledger.Change {
	if c.mover == 0 {
		return nil
	}
	shard := s.Shard(0)
	change := ledger.Change{Kind: ledger.AddLearner, Generation: shard.Generation, Node: 4}
	if nodeBoot, holds := h.Holds(s, 0, 4); holds && len(shard.Learners) > 0 {
		change.Kind, change.Node, change.Holders, change.HoldsSeq = ledger.Swap, c.mover, []ledger.NodeBoot{nodeBoot}, shard.Cut.Seq
	}
	return []ledger.Change{change}
}

// TestRemovedReplicaKeepsItsDataUntilTwoMembersHaveIt moves the shard from node 3
// to node 4, and then leaves node 3 with the only copy that can be reached.
func TestRemovedReplicaKeepsItsDataUntilTwoMembersHaveIt(t *testing.T) {
	l := oneShard
	l.nodes, l.window = 4, 4
	l.planner = func(c *cluster) sealer.Planner { return plannerFunc(c.move) }
	c := scenario(t, l)
	c.mover = 3
	c.await("the move", func() bool { return len(c.shard().Leaving) > 0 })
	c.nodes[0].stop()
	c.nodes[1].stop()
	c.replaceDisk(c.nodes[3], sim.NewFiles())
	c.standsStill()
	c.serves(c.nodes[3], c.recount(c.epoch(), c.shard()))
	if len(c.shard().Leaving) == 0 {
		t.Fatal("node 3 was released with one member up")
	}
	c.heal()
	c.await("node 3 to be released", func() bool { return len(c.shard().Leaving) == 0 })
	c.seals(2)
	if _, err := c.nodes[2].node().Answer(4, &wire.RepairRequest{Seq: c.shard().Cut.Seq}); err == nil {
		t.Error("node 3 still has the shard")
	}
	c.settle()
}
