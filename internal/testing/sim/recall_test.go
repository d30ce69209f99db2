package sim_test

import (
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// A restart forgets whose half a shard is, and only the parent's notes have the ids from before the split.
func TestAHalfRecallsItsParentsIDsAfterEveryNodeRestarted(t *testing.T) {
	c, split := splitting(t)
	late := c.newWrite(keyName(keyCount - 1))
	sealed := c.put(keys(0, keyCount)...)[keyCount-2]
	split()
	c.put(keyName(keyCount - 1))
	for _, p := range c.nodes {
		p.CutPower()
	}
	c.put(keyName(0), keyName(keyCount-1))
	for _, w := range []*write{sealed, late} {
		if got := c.attempt(shardOf(c.current, w.Key).Primary, w); got.Outcome != wire.Sealed {
			t.Errorf("%v got %v/%v", w, got.Outcome, got.Reason)
		}
	}
	c.finish()
}

// With the first pin, a lower half that is copied anew has a step from before the split, and so passes for
// the parent. It no longer does once a later pin is copied in between, or the first has gone.
func TestARepairedHalfKeepsItsOwnIDs(t *testing.T) {
	for name, unpin := range map[string]bool{"with a later pin": false, "without the first": true} {
		t.Run(name, func(t *testing.T) {
			c, split := splittingWithWindow(t, 8)
			first := c.pin(c.epoch())
			c.seals(130) // Its step does not stay for its note.
			sealed := c.put(keys(0, keyCount)...)[keyCount-2]
			split()
			var later []uint64
			for _, p := range c.nodes[:3] {
				c.put(keyName(0))
				before := c.epoch()
				later = append(later, c.shard().Cut.Seq)
				c.put(keyName(0))
				upperWaits := true
				c.Blocked = func(_, _ wire.Peer, m wire.Message) bool {
					r, ok := m.(*wire.RepairRequest)
					return ok && (r.Shard == 1 && upperWaits || r.Shard == 0 && slices.Contains(later, r.Seq))
				}
				c.wipe(p)
				c.await("the lower half", func() bool { return slices.Equal(p.ready(), []uint32{0}) })
				upperWaits = false
				c.await("both halves", func() bool { return len(p.ready()) == 2 })
				if c.Blocked = nil; !unpin {
					c.pin(before)
				}
				c.awaitPins()
			}
			if unpin {
				c.leadingSealer().sealer().Amend(wire.Amendment{Unpin: []uint64{first}})
				c.seals(c.window + 48) // A version that a peer has copied is held for a while.
			}
			if got := c.attempt(shardOf(c.current, sealed.Key).Primary, sealed); got.Outcome != wire.Sealed {
				t.Errorf("%v got %v/%v", sealed, got.Outcome, got.Reason)
			}
		})
	}
}

// Only the step before a split tells that the split's note is the upper half's too.
func TestAHalfOfAQuietShardRecallsTheIDsOfItsSplit(t *testing.T) {
	c, split := splitting(t)
	c.put(keys(0, keyCount)...)
	c.seals(140) // Its step does not stay for its note.
	late := c.newWrite(keyName(keyCount - 1))
	split()
	c.seals(30)
	for _, p := range c.nodes {
		p.CutPower()
	}
	c.put(keyName(0), keyName(keyCount-1))
	c.seals(30)
	if got := c.attempt(shardOf(c.current, late.Key).Primary, late); got.Outcome != wire.Sealed {
		t.Errorf("%v got %v/%v", late, got.Outcome, got.Reason)
	}
	c.finish()
}
