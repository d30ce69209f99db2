package sim_test

import (
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

// Node 3 is replaced and released while it is away. Then all three members lose their disks.
func TestAShardComesBackFromANodeThatWasReleasedWhileAway(t *testing.T) {
	for name, away := range map[string]func(*cluster) (back func()){
		"switched off": func(c *cluster) func() { c.nodes[2].stop(); return c.nodes[2].resume },
		"cut off":      func(c *cluster) func() { c.isolate(3); return func() { c.Blocked = nil } },
	} {
		t.Run(name, func(t *testing.T) {
			l := oneShard
			l.nodes, l.window = 4, 4
			l.planner = func(c *cluster) sealer.Planner { return plannerFunc(c.move) }
			c := scenario(t, l)
			c.seals(2)
			back := away(c)
			c.mover = 3
			c.await("the release", func() bool { return !slices.Contains(c.shard().Holders(), 3) })
			c.mover = 0
			for _, id := range c.shard().Members {
				c.replaceDisk(c.process(id), sim.NewFiles())
			}
			c.seals(3)
			back()
			for _, id := range c.shard().Members {
				c.await("a repair", func() bool { return c.caughtUp(c.process(id)) })
				c.serves(c.process(id), c.recount(c.epoch(), c.shard()))
			}
			c.await("node 3 to be released again", func() bool { return len(c.shard().Leaving) == 0 })
			c.seals(2)
			if _, err := c.nodes[2].node().Answer(4, &wire.RepairRequest{Seq: c.shard().Cut.Seq}); err == nil {
				t.Error("node 3 has kept the shard")
			}
			c.finish()
		})
	}
}

// The shard stands still from node 3's last batch until a pin. Its members then lose that epoch, and keep the newest.
func TestAFormerHolderStaysUntilItsPinHasBeenCopied(t *testing.T) {
	for name, found := range map[string]bool{"found again": true, "still leaving": false} {
		t.Run(name, func(t *testing.T) {
			l := shortWindow()
			l.nodes = 4
			l.planner = func(c *cluster) sealer.Planner { return plannerFunc(c.move) }
			c := scenario(t, l)
			c.seals(2)
			c.nodes[2].stop()
			c.mover = 3
			c.await("the move", func() bool { return len(c.shard().Leaving) > 0 })
			c.mover = 0
			if c.seals(1); found {
				c.await("the release", func() bool { return len(c.shard().Leaving) == 0 })
			}
			pin := c.pin(c.epoch())
			c.blockRepairsTo(c.shard().Cut.Seq)
			c.put(keyName(1))
			for _, id := range c.shard().Members {
				c.wipe(c.process(id))
				c.await("a repair", func() bool { return c.caughtUp(c.process(id)) })
			}
			// The copy takes a while, as a large one would.
			c.nodes[2].resume()
			c.seals(2 * l.window)
			c.Blocked = nil
			c.await("node 3 to be released", func() bool { return len(c.shard().Leaving) == 0 })
			c.awaitPins()
			c.membersProve(pin)
		})
	}
}
