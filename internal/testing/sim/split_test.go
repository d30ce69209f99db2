package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/sealer/health"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

// In these scenarios an upper half exists only on node 1, which loses its disk,
// and in node 2's WAL, as the batches of its parent.

// splitting returns a cluster, and a function that splits its last shard.
func splitting(t *testing.T) (c *cluster, split func()) { return splittingWithWindow(t, 3) }

func splittingWithWindow(t *testing.T, window uint64) (c *cluster, split func()) {
	return splittingOf(t, oneShard, window)
}

func splittingOf(t *testing.T, l layout, window uint64) (c *cluster, split func()) {
	shards := 1
	l.nodes, l.window = 4, window
	l.planner = func(c *cluster) sealer.Planner {
		return plannerFunc(func(s *ledger.State, h *health.Tracker) []ledger.Change {
			all := shardsOf(s)
			if last := all[len(all)-1]; len(all) < shards && last.SplitTo == 0 {
				return []ledger.Change{{Kind: ledger.ReserveSplit, Shard: last.Shard, Generation: last.Generation}}
			}
			return c.move(s, h)
		})
	}
	c = scenario(t, l)
	return c, func() {
		shards++
		c.await("a split", func() bool { return len(c.current) == shards })
	}
}

// stopAfter stops node 2 once it has sent an attestation for which last is true.
func (c *cluster) stopAfter(last func(wire.Attestation) bool) {
	c.onSend = func(from, _ wire.Peer, m wire.Message) {
		if r, ok := m.(*wire.Report); ok && from == 2 && slices.ContainsFunc(r.Attestations, last) {
			c.After(0, c.nodes[1].stop)
		}
	}
}

func (c *cluster) blockRepairsOfTheUpperHalf() {
	c.Blocked = func(_, _ wire.Peer, m wire.Message) bool {
		r, ok := m.(*wire.RepairRequest)
		return ok && r.Shard == 1
	}
}

// leaveNode2Behind has nodes 1 and 3 move the parent on, while node 3 gets nothing
// of the upper half. Then node 1 loses its disk.
func (c *cluster) leaveNode2Behind() {
	c.blockRepairsOfTheUpperHalf()
	c.nodes[2].resume()
	c.put(keyName(0))
	c.replaceDisk(c.nodes[0], sim.NewFiles())
}

// withAndWithoutHelp runs a story twice, and lets it settle. The second time node 2 is sent neither
// a past cut nor a batch that it missed, and has only its log and its notices to go by.
func withAndWithoutHelp(t *testing.T, story func(c *cluster, split func())) {
	for name, withheld := range map[string]bool{"with help": false, "without": true} {
		t.Run(name, func(t *testing.T) {
			c, split := splitting(t)
			story(c, split)
			c.heal()
			c.Blocked = func(from, to wire.Peer, m wire.Message) bool {
				_, asks := m.(*wire.EpochRequest)
				r, replicates := m.(*wire.Replicate)
				return withheld && (asks && from == 2 || replicates && to == 2 && len(r.Batches) > 0)
			}
			if withheld { // Otherwise the writes of finish meet the recovery.
				c.everyReplicaServes()
			}
			c.finish()
		})
	}
}

func TestTwoSplitsInARowAreReplayed(t *testing.T) {
	c, split := splitting(t)
	c.nodes[2].stop()
	split()
	split()
	c.put(keyName(keyCount - 1))
	c.nodes[1].CutPower()
	c.replaceDisk(c.nodes[0], sim.NewFiles())
	// A repair that node 2 began by mistake would outlast its replay.
	c.nodes[1].JobTime = c.interval / 2
	c.cutFrom(2, false)
	c.seals(12)
	c.nodes[1].JobTime = time.Millisecond
	c.finish()
}

func TestSplitIsReplayedByANodeThatMissedItsSeal(t *testing.T) {
	withAndWithoutHelp(t, func(c *cluster, split func()) {
		c.nodes[2].stop()
		c.stopAfter(func(a wire.Attestation) bool { return a.Split != nil })
		split()
		c.leaveNode2Behind()
	})
}

func TestSplitIsReplayedByANodeThatRetiredItLate(t *testing.T) {
	withAndWithoutHelp(t, func(c *cluster, split func()) {
		var late []wire.Message
		c.Blocked = func(_, to wire.Peer, m wire.Message) bool {
			r, ok := m.(*wire.Replicate)
			if ok = ok && to == 2 && len(r.Batches) > 0; ok {
				late = append(late, m)
			}
			return ok
		}
		split()
		c.nodes[2].stop()
		c.await("node 2 to hear of it", func() bool { return c.nodes[1].node().Reads().Newest().Epoch == c.epoch() })
		c.Blocked = nil
		for _, m := range late {
			c.Send(1, 2, m)
		}
		c.stopAfter(func(a wire.Attestation) bool { return a.Shard == 1 })
		c.put(keyName(keyCount - 1))
		c.leaveNode2Behind()
	})
}

func TestSplitIsReplayedByANodeThatItsParentHasLeft(t *testing.T) {
	c, split := splitting(t)
	c.nodes[2].stop()
	split()
	c.seals(1)
	c.nodes[1].stop()
	c.blockRepairsOfTheUpperHalf()
	c.nodes[2].resume()
	c.mover = 2
	c.await("the parent to leave node 2", func() bool { return !slices.Contains(c.shard().Holders(), 2) })
	c.leaveNode2Behind()
	c.finish()
}

func TestASlowSplitHoldsUpNoOtherShard(t *testing.T) {
	c, split := splittingOf(t, usualEpochs(oneShard), 3)
	split()
	c.seals(4)
	for _, p := range c.nodes {
		p.CoreCount = 1
	}
	var w *write
	c.fetchesSlice = func(machine.Env) {
		// That was the primary, which fetches ahead. The backups do so while they compute the split.
		c.fetchesSlice = func(env machine.Env) {
			if w == nil {
				w = c.newWrite(keyName(0))
				c.After(0, func() { c.submit(c.shard().Primary, w) })
			}
			env.Sleep(3 * c.interval)
		}
	}
	split()
	c.await("the answer", w.decided)
	if took := w.answeredAt - w.bornAt; took > c.interval*3/2 {
		t.Errorf("a write to the other shard took %v, in epochs of %v", took, c.interval)
	}
}
