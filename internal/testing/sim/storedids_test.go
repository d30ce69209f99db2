package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/sealer/health"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

// In these scenarios one disk is left with a cut's ids, and it did not store that cut itself.

func (c *cluster) withholdIDs() {
	c.Blocked = func(_, _ wire.Peer, m wire.Message) bool {
		_, ids := m.(*wire.IDs)
		return ids
	}
}

// recalls requires that a retry of each write gets its first outcome.
func (c *cluster) recalls(writes ...*write) {
	c.t.Helper()
	for _, w := range writes {
		got := wire.Result{}
		for ; got.Epoch == 0 && !c.expired(w); c.seals(1) {
			got = c.attempt(shardOf(c.current, w.Key).Primary, w)
		}
		if got.Epoch == 0 || got != w.fate {
			c.t.Errorf("%v got %+v, want %+v", w, got, w.fate)
		}
	}
}

// Nodes 1 and 3 attest a cut. Node 3 starts again without its store, and is repaired from node 1,
// which gives no ids and then loses its disk.
func TestIDsOutliveARestartBeforeARepair(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ mixed, checkpoints bool }{
		"one write": {}, "all outcomes": {mixed: true}, "across a checkpoint": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			l := oneShard
			l.window = 150
			c := scenario(t, l)
			c.seals(62) // The WAL lets go of the batches.
			p := c.nodes[2]
			c.nodes[1].stop()
			writes, cut := []*write{c.newWrite(keyName(0))}, c.shard().Cut
			if test.mixed {
				writes = append(writes, c.newWrite(keyName(0)), c.newWrite(keyName(1), func(w *wire.Write) { w.Condition = wire.IfValueHash }))
			}
			for _, w := range writes {
				c.submit(1, w)
			}
			c.await("the seal", func() bool { return c.shard().Cut != cut })
			p.stop()
			for _, path := range p.storeFiles("") {
				c.must(p.Disk.Files.FS().Remove(path))
			}
			if p.resume(); test.checkpoints {
				c.blockRepairsTo(c.shard().Cut.Seq)
				c.Run(65 * time.Second)
				p.CutPower()
			}
			c.withholdIDs()
			c.await("the repair", func() bool { return c.caughtUp(p) })
			c.seals(2)
			c.replaceDisk(c.nodes[0], sim.NewFiles())
			c.Blocked = nil
			c.nodes[1].resume()
			c.everyReplicaServes()
			c.recalls(writes...)
		})
	}
}

func TestIDsThatARepairDidNotGetAreFetchedLater(t *testing.T) {
	c := scenario(t, oneShard)
	sealed := c.put(keyName(1))[0]
	for range c.genesis.JudgedLag() + 4 {
		c.put(keyName(2))
	}
	c.withholdIDs()
	for _, p := range c.nodes[:2] {
		c.replaceDisk(p, sim.NewFiles())
		c.everyReplicaServes()
	}
	c.Blocked = nil
	c.seals(12)
	c.replaceDisk(c.nodes[2], sim.NewFiles())
	for _, p := range c.nodes[:2] {
		p.CutPower()
	}
	c.everyReplicaServes()
	c.recalls(sealed)
}

// Shard 0 goes from nodes 1 to 3 to nodes 4 to 6, and its upper half stays.
func TestAHalfKeepsTheIDsOfAParentThatHasLeft(t *testing.T) {
	l, splits := oneShard, false
	l.nodes, l.window = 6, 3
	l.planner = func(*cluster) sealer.Planner {
		return plannerFunc(func(s *ledger.State, h *health.Tracker) []ledger.Change {
			parent := s.Shard(0)
			old := wire.Peer(0) // Node 1 goes last, once it no longer leads.
			for _, id := range parent.Members {
				if id <= 3 {
					old = max(old, id)
				}
			}
			change := ledger.Change{Kind: ledger.AddLearner, Generation: parent.Generation, Node: old + 3}
			if !splits || old == 0 || parent.SplitTo != 0 {
				return nil
			} else if len(shardsOf(s)) == 1 {
				change.Kind, change.Node = ledger.ReserveSplit, 0
			} else if old == 1 && parent.Members[0] == 1 {
				change.Kind, change.Node = ledger.Prefer, 5
			} else if boot, holds := h.Holds(s, 0, old+3); holds && parent.Follows(old+3) {
				change.Kind, change.Node, change.Holders, change.HoldsSeq = ledger.Swap, old, []ledger.NodeBoot{boot}, parent.Cut.Seq
			}
			return []ledger.Change{change}
		})
	}
	c := scenario(t, l)
	sealed := c.put(keyName(keyCount - 1))[0]
	splits = true
	for slices.ContainsFunc(c.nodes[:3], func(p *process) bool { return slices.Contains(c.shard().Holders(), p.ID) }) {
		if c.seals(1); c.expired(sealed) {
			t.Fatalf("the parent has not left\n%s", c.describe())
		}
	}
	c.seals(3)
	for _, p := range c.nodes[:3] {
		p.CutPower()
	}
	c.everyReplicaServes()
	c.recalls(sealed)
}
