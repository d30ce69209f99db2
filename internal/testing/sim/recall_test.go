package sim_test

import (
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
