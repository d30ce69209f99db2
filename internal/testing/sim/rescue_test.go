package sim_test

import (
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// withSpares returns a cluster with one shard, whose third member has died, and with three empty nodes.
func withSpares(t *testing.T) *cluster {
	l := oneShard
	l.nodes, l.planner, l.scaling = 6, newPlanner, wire.Scaling{MaxShards: 1}
	c := scenario(t, l)
	c.seals(4)
	c.nodes[2].stop()
	return c
}

func TestRescuePassesOverANodeThatCannotCopy(t *testing.T) {
	c := withSpares(t)
	c.Blocked = func(from, to wire.Peer, _ wire.Message) bool {
		return !from.IsSealer() && !to.IsSealer() && (from == 4 || to == 4)
	}
	c.leadingSealer().sealer().Amend(wire.Amendment{Drain: 3})
	c.await("the first choice", func() bool { return slices.Contains(c.shard().Learners, 4) })
	if c.seals(20); slices.Contains(c.shard().Members, 3) {
		t.Errorf("the members are %v, and the learners %v", c.shard().Members, c.shard().Learners)
	}
}

func TestShardIsCopiedFromMembersWhoseDisksAreFull(t *testing.T) {
	c := withSpares(t)
	c.nodes[0].Disk.Full, c.nodes[1].Disk.Full = true, true
	c.await("both to be stuck", func() bool { return c.nodes[0].node().Status().Stuck && c.nodes[1].node().Status().Stuck })
	c.seals(4)
	c.leadingSealer().sealer().Amend(wire.Amendment{Drain: 3})
	c.await("a learner", func() bool { return len(c.shard().Learners) > 0 })
	learner := c.process(c.shard().Learners[0])
	// A long copy outlasts the moment for which a new peer is taken to be well.
	c.Blocked = func(_, _ wire.Peer, m wire.Message) bool { _, ok := m.(*wire.RepairRequest); return ok }
	c.seals(4)
	if c.Blocked = nil; learner.node().Status().Repairs > 0 {
		t.Fatal("it was copied too early")
	}
	c.await("its copy", func() bool { return learner.node().Status().Repairs > 0 })
}
