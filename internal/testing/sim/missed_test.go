package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

// In these scenarios a cut is sealed on the word of nodes 1 and 2, and node 2 does not hear of that.
// The shard moves on, and node 1 loses its disk. Only node 2's WAL then has that epoch (R9, R16).

// missSeal has node 2 go away once it has attested a write, and returns that write when it has been overwritten.
func (c *cluster) missSeal(away func()) *write {
	c.nodes[2].stop()
	c.seals(2)
	c.onSend = func(from, _ wire.Peer, m wire.Message) {
		if r, ok := m.(*wire.Report); ok && from == 2 && len(r.Attestations) > 0 {
			c.onSend = nil
			c.After(c.MaxDelay, away)
		}
	}
	w := c.put(keyName(1))[0]
	c.moveOnWithoutNode2()
	return w
}

// moveOnWithoutNode2 makes more cuts of each shard than a notice lists, of which node 3 gets only the later ones.
func (c *cluster) moveOnWithoutNode2() {
	c.seals(3)
	c.nodes[2].resume()
	for range wire.MaxEarlier + 2 {
		c.put(keyName(1), keyName(keyCount-1))
	}
}

func TestACutIsReplayedByANodeThatMissedItsSeal(t *testing.T) {
	t.Parallel()
	stop := func(c *cluster) { c.nodes[1].stop() }
	for name, test := range map[string]struct{ away, meanwhile func(*cluster) }{
		"switched off": {stop, func(*cluster) {}},
		"cut off":      {func(c *cluster) { c.isolate(2) }, func(*cluster) {}},
		"replaced": {stop, func(c *cluster) {
			c.mover = 2
			c.await("the move", func() bool { return slices.Contains(c.shard().Leaving, 2) })
			c.mover = 0
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c, _ := splittingWithWindow(t, 150)
			w := c.missSeal(func() { test.away(c) })
			test.meanwhile(c)
			c.wipeNodes(1, 3)
			c.heal()
			c.everyReplicaServes()
			c.proves(c.nodes[1], w)
		})
	}
}

// wipeNodes takes one disk after the other, each once the last has been refilled.
func (c *cluster) wipeNodes(ids ...wire.Peer) {
	for _, id := range ids {
		c.replaceDisk(c.process(id), sim.NewFiles())
		c.await("a repair", func() bool { return c.caughtUp(c.process(id)) })
	}
}

func TestAPinnedCutIsReplayedAfterItHasLeftTheWindow(t *testing.T) {
	c, _ := splittingWithWindow(t, 20)
	w := c.missSeal(c.nodes[1].stop)
	pin := c.pin(w.answer.Epoch + 1)
	c.blockRepairsTo(c.epochs[pin].shards[0].Cut.Seq)
	c.wipeNodes(1, 3)
	c.seals(c.window)
	c.heal()
	c.awaitPins()
	c.membersProve(pin)
}

func TestASplitIsReplayedAfterBothHalvesHaveMovedOn(t *testing.T) {
	c, split := splittingWithWindow(t, 150)
	c.nodes[2].stop()
	c.stopAfter(func(a wire.Attestation) bool { return a.Split != nil })
	split()
	epoch := c.epoch()
	c.onSend = nil
	c.moveOnWithoutNode2()
	c.wipeNodes(1, 3)
	c.heal()
	c.everyReplicaServes()
	for _, half := range c.epochs[epoch].shards {
		c.serves(c.nodes[1], c.recount(epoch, half))
	}
}

func TestARepairWaitsOnlyAWhileForSealersThatNameNoPastCut(t *testing.T) {
	c, _ := splittingWithWindow(t, 150)
	w := c.missSeal(c.nodes[1].stop)
	refuse := func(from, _ wire.Peer, m wire.Message) bool {
		_, asks := m.(*wire.EpochRequest)
		return asks && from == 2
	}
	c.Blocked = refuse
	c.nodes[1].resume()
	c.await("node 2 to be repaired", func() bool { return c.caughtUp(c.nodes[1]) })
	c.proves(c.nodes[0], w)
}

func TestACutIsReplayedThoughTheSealersNameItLate(t *testing.T) {
	c, _ := splittingWithWindow(t, 150)
	w := c.missSeal(c.nodes[1].stop)
	c.Blocked = func(_, _ wire.Peer, m wire.Message) bool { _, asks := m.(*wire.EpochRequest); return asks }
	c.nodes[1].resume()
	c.seals(4)
	c.heal()
	c.everyReplicaServes()
	c.proves(c.nodes[1], w)
}

// Node 2 is away for longer than the window, whose start has moved on whenever it gets an answer.
func TestARepairDoesNotWaitForEverForAnswersThatComeLate(t *testing.T) {
	c, _ := splittingWithWindow(t, 8)
	c.missSeal(c.nodes[1].stop)
	c.seals(c.window)
	c.put(keyName(1))
	c.startWriting(c.interval / 2)
	c.SlowCalls = func(from wire.Peer, m wire.Message) time.Duration {
		if _, asks := m.(*wire.EpochRequest); asks && from == 2 {
			return 2 * c.interval
		}
		return 0
	}
	c.nodes[1].resume()
	c.await("node 2 to be repaired", func() bool { return c.nodes[1].node() != nil && c.nodes[1].node().Status().Repairs > 0 })
	c.finish()
}

func TestACutThatLeftTheWindowIsAskedForOnlyOnce(t *testing.T) {
	c, _ := splittingWithWindow(t, 12)
	c.missSeal(c.nodes[1].stop)
	c.startWriting(c.interval / 2)
	c.seals(c.window)
	asked := 0
	c.Blocked = func(from, _ wire.Peer, m wire.Message) bool {
		if _, asks := m.(*wire.EpochRequest); asks && from == 2 {
			asked++
		}
		return false
	}
	c.nodes[1].Disk.FreeBytes = func() uint64 { return 0 } // So its repair has to wait.
	c.nodes[1].resume()
	if c.seals(12); asked != 1 {
		t.Errorf("the sealers were asked %d times", asked)
	}
}
