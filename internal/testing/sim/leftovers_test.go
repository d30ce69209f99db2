package sim_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/sealer/health"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// These scenarios move the only shard from node 3 to node 4. Node 3 then keeps it for pins, the window and the hold.

func moving(t *testing.T, nodes int) *archived {
	l := oneShard
	l.nodes, l.window = nodes, 3
	l.planner = func(c *cluster) sealer.Planner { return plannerFunc(c.move) }
	return &archived{cluster: scenario(t, l)}
}

func (c *archived) moveOffNodeThree() {
	c.mover = 3
	c.await("the move", func() bool { return len(c.shard().Leaving) > 0 })
	c.mover = 0
}

// makeNodeThreeShort leaves it short of half of what writeAll(large) takes.
func (c *archived) makeNodeThreeShort() {
	const roomyBytes = 128 << 20
	for _, spareBytes := range []uint64{48 << 20, roomyBytes - keyCount*largeBytes/2} {
		c.nodes[2].Disk.FreeBytes = func() uint64 { return spareBytes }
		c.seals(4)
	}
}

func (c *archived) checkReleased(want bool) {
	c.t.Helper()
	if leaving := c.shard().Leaving; len(leaving) == 0 != want {
		c.t.Errorf("the former holders are %v, want them released: %v", leaving, want)
	}
}

// checkProven requires that two members prove each epoch from first until the window's usual start.
func (c *archived) checkProven(first uint64) {
	c.t.Helper()
	for epoch, end := first, c.epoch()-c.window; epoch < end; epoch++ {
		provers := slices.DeleteFunc(slices.Clone(c.shard().Members), func(id wire.Peer) bool {
			return c.ask(c.process(id), c.keyAt(epoch, keyName(1))) != nil
		})
		if len(provers) < 2 {
			c.t.Fatalf("epoch %d is held, and of the members only %v prove it", epoch, provers)
		}
	}
}

func TestAFormerHolderGoesOnceTheMembersHaveItsPin(t *testing.T) {
	c := moving(t, 4)
	c.put(keys(0, keyCount)...)
	pinned := c.pin(c.epoch())
	c.blockRepairsTo(c.shard().Cut.Seq)
	c.put(keys(0, keyCount)...)
	c.moveOffNodeThree()
	c.seals(10 * c.window)
	c.checkReleased(false)
	c.heal()
	c.awaitPins()
	c.seals(10 * c.window)
	c.checkReleased(true)
	c.membersProve(pinned)
}

// The lower half moves off all three nodes that had the pinned cut, which also has the upper half's keys. They keep only that half.
func TestAPinFromBeforeASplitOutlivesAllItsFirstHolders(t *testing.T) {
	l := oneShard
	l.nodes, l.window = 6, 3
	var split bool
	var from, to wire.Peer
	l.planner = func(*cluster) sealer.Planner {
		return plannerFunc(func(s *ledger.State, h *health.Tracker) []ledger.Change {
			shard := s.Shard(0)
			change := ledger.Change{Kind: ledger.AddLearner, Generation: shard.Generation, Node: to}
			switch nodeBoot, holds := h.Holds(s, 0, to); {
			case split && len(shardsOf(s)) == 1 && shard.SplitTo == 0:
				change.Kind = ledger.ReserveSplit
			case !slices.Contains(shard.Members, from):
				return nil
			case shard.Members[0] == from:
				change.Kind, change.Node = ledger.Prefer, shard.Members[1]
			case holds && len(shard.Learners) > 0:
				change.Kind, change.Node, change.Holders, change.HoldsSeq = ledger.Swap, from, []ledger.NodeBoot{nodeBoot}, shard.Cut.Seq
			}
			return []ledger.Change{change}
		})
	}
	c := scenario(t, l)
	c.put(keys(0, keyCount)...)
	pin := c.pin(c.epoch())
	split = true
	c.put(keys(0, keyCount)...)
	c.await("the split", func() bool { return len(c.current) == 2 })
	c.put(keys(0, keyCount)...)
	for first := wire.Node(1); first <= 3; first++ {
		from, to = first, first+3
		c.await("the move, and the release", func() bool { return !slices.Contains(c.shard().Holders(), from) })
	}
	c.seals(l.window + 18)
	c.membersProve(pin)
	for _, p := range c.nodes[:3] {
		named := refusalOf(c.ask(p, c.keyAt(pin, keyName(keyCount-1)))).Nodes
		if !slices.ContainsFunc(named, func(n httpwire.Node) bool { return n.ID > 3 }) {
			t.Errorf("%v has only the upper half, and sends a reader of the pin to %v", p.ID, named)
		}
	}
}

// A node that is short of disk gets the room of the shard that has left it, and the archive loses no epoch for that.
// It keeps a shard that cannot go without such a loss.
func TestAShardIsReleasedDuringAHoldOnlyIfNoEpochIsLost(t *testing.T) {
	t.Parallel()
	for name, want := range map[string]struct{ released bool }{
		"no fault":                            {released: true},
		"the node has room":                   {},
		"an earlier pin":                      {released: true},
		"an earlier pin that it missed":       {released: true},
		"an earlier pin, and a restart":       {released: true},
		"an earlier pin that is ended":        {released: true},
		"an earlier pin that is never copied": {},
		"a later pin":                         {released: true},
		"a later pin, and a restart":          {released: true},
		"two members are down":                {},
		"it has the last copy of held epochs": {},
	} {
		t.Run(name, func(t *testing.T) {
			c := moving(t, 5)
			if c.writeAll(large); strings.HasSuffix(name, "missed") {
				c.seals(2)
				c.nodes[2].stop()
				c.put(keyName(0))
			}
			pinned, pinnedSeq := c.epoch(), c.shard().Cut.Seq
			if strings.HasPrefix(name, "an earlier") {
				c.pin(pinned)
			}
			first := c.beginHold()
			blocks := strings.HasSuffix(name, "never copied") || strings.HasSuffix(name, "held epochs")
			if blocks {
				c.blockRepairsTo(pinnedSeq)
				c.put(keyName(0))
			}
			if c.moveOffNodeThree(); !blocks {
				c.heal()
			}
			if c.seals(3); strings.HasPrefix(name, "a later") {
				c.pin(c.epoch())
			}
			switch name {
			case "a later pin, and a restart", "an earlier pin, and a restart":
				c.seals(2)
				c.nodes[2].stop()
				c.heal()
				c.seals(3)
			case "an earlier pin that is ended":
				c.leader().Amend(wire.Amendment{Unpin: []uint64{pinned}})
			case "two members are down":
				c.nodes[0].stop()
				c.nodes[1].stop()
			case "it has the last copy of held epochs":
				for _, p := range c.nodes[:2] {
					c.wipe(p)
					c.seals(10)
				}
			}
			if name != "the node has room" {
				c.makeNodeThreeShort()
			}
			c.seals(4 * c.window)
			c.checkReleased(want.released)
			if c.checkHold(first, false); want.released {
				c.checkProven(first)
			}
		})
	}
}

func TestAnOutgrownNodeGetsItsMemoryBackDuringAHold(t *testing.T) {
	t.Parallel()
	for name, pinned := range map[string]bool{"only the hold keeps the shard": false, "it is pinned too": true} {
		t.Run(name, func(t *testing.T) {
			c := moving(t, 4)
			if c.put(keys(0, keyCount)...); pinned {
				c.pin(c.epoch())
			}
			first := c.beginHold()
			c.moveOffNodeThree()
			c.maxShardBytes = tightBytes / 2
			c.nodes[2].Kill()
			c.await("the node to be outgrown", func() bool { return c.outgrown != nil })
			c.seals(4 * c.window)
			c.checkReleased(true)
			c.checkHold(first, false)
			c.checkProven(first)
		})
	}
}

// Node 3 keeps one of two shards. The end of the hold would give it enough room, and so does deleting the other shard.
func TestAnEarlyReleaseThatGivesRoomSparesTheHold(t *testing.T) {
	t.Parallel()
	for name, syncTime := range map[string]time.Duration{"a quick disk": 0, "a slow deletion": 3 * time.Second} {
		t.Run(name, func(t *testing.T) {
			l := roomLayout()
			l.nodes, l.shards, l.window = 4, 2, 3
			l.planner = func(c *cluster) sealer.Planner { return plannerFunc(c.move) }
			c := &archived{cluster: scenario(t, l)}
			c.writeAll(large)
			first := c.beginHold()
			c.writeAll(large)
			c.seals(2 * l.window)
			c.moveOffNodeThree()
			c.seals(4 * l.window)

			disk := &c.nodes[2].Disk
			leave := func(spareBytes int) {
				usedBytes := disk.Files.Bytes() // A shortage brings on compactions, which free some room by themselves.
				disk.FreeBytes = func() uint64 { return uint64(spareBytes + usedBytes - disk.Files.Bytes()) }
			}
			leave(48 << 20)
			c.seals(4)
			leave(128<<20 - keyCount*largeBytes/8)
			c.await("the early release", func() bool { return len(c.shard().Leaving) == 0 })
			disk.SyncTime = max(disk.SyncTime, syncTime)
			c.seals(10 * l.window)
			c.checkHold(first, false)
		})
	}
}
