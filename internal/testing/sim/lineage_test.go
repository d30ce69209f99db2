package sim_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
)

// The shard moves from node 2 to node 4, and then splits. The record of the upper half never lists node 2.
func TestWithoutSealersAKeysHoldersNameItsFormerOnes(t *testing.T) {
	for name, restart := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			c, split := splittingWithWindow(t, 400)
			key := keyName(keyCount - 1)
			c.put(key)
			before := c.epoch()
			c.put(key)
			c.mover = 2
			c.await("the move", func() bool { return slices.Contains(c.shard().Leaving, 2) })
			c.mover = 0
			split()
			c.seals(3)
			if c.stopSealers(); restart {
				c.process(4).CutPower()
			}
			c.Run(time.Minute)
			refusal, ok := errors.AsType[*httpwire.Error](c.ask(c.process(4), c.keyAt(before, key)))
			if !ok || !slices.ContainsFunc(refusal.Nodes, func(n httpwire.Node) bool { return n.ID == 2 }) {
				t.Fatalf("got %#v, want a refusal that names node 2", refusal)
			}
			c.serves(c.process(2), c.keyAt(before, key))
			c.finish()
		})
	}
}
