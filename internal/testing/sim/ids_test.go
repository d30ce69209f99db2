package sim_test

import (
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

// TestOldIDsAreRecalled sends writes whose ids have left every replica's memory. The
// model fails the test if one is applied twice, or gets another answer than its first.
func TestOldIDsAreRecalled(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*cluster){
		"from the store": func(*cluster) {},
		"from a peer": func(c *cluster) {
			// The primary has lost its notes, and one backup's word is all that it can get.
			c.nodes[0].CutPower()
			c.replaceDisk(c.harm(c.nodes[0]), sim.NewFiles())
			c.awaitPrimary(2, 3)
			c.awaitPrimary(1)
			c.nodes[2].Pause(patience)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := scenario(t, oneShard)
			late := c.newWrite(keyName(0))
			sealed := c.put(keyName(1))[0]
			for range c.genesis.JudgedLag() + 4 {
				c.put(keyName(2))
			}
			meanwhile(c)
			for _, w := range []*write{sealed, late} {
				if got := c.attempt(1, w); got.Outcome != wire.Sealed {
					t.Errorf("%v got %v/%v", w, got.Outcome, got.Reason)
				}
			}
			c.finish()
		})
	}
}
