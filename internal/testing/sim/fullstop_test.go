package sim_test

import (
	"fmt"
	"testing"
	"time"
)

func TestAfterAFullStopAShardGoesStraightToItsPreferredMember(t *testing.T) {
	for late := time.Second; late < 1250*time.Millisecond; late += 60 * time.Millisecond {
		t.Run(fmt.Sprint(late), func(t *testing.T) {
			c := scenario(t, oneShard)
			c.put(keyName(1))
			c.seals(2)
			before := c.shard()
			for _, p := range c.nodes {
				p.stop()
			}
			generation, first, second := before.Generation, before.Members[0], before.Members[1]
			c.process(first).resume()
			c.Run(late)
			c.process(second).resume()
			c.await("a grant", func() bool { return c.shard().Generation > generation })
			if c.seals(8); c.shard().Primary != first || c.shard().Generation != generation+1 {
				t.Errorf("%v leads after %d generations, want %v after one", c.shard().Primary, c.shard().Generation-generation, first)
			}
		})
	}
}
