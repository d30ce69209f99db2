package sim_test

import (
	"fmt"
	"slices"
	"strings"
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

func TestALostSpillIsMadeUpForWithoutSealers(t *testing.T) {
	l := oneShard
	l.memoryBytes = 128 << 10
	c := scenario(t, l)
	p := c.nodes[2]
	p.Disk.FreeBytes = func() uint64 { return 1 << 40 }
	spills := func() []string {
		return slices.DeleteFunc(p.Disk.Files.Paths(), func(path string) bool { return !strings.HasSuffix(path, ".spill") })
	}
	for range 8 {
		c.put(keys(0, keyCount)...)
	}
	epoch := c.restEpoch()
	c.harm(p).stop()
	c.memoryBytes /= 8 // So the start has to spill.
	p.resume()
	c.await("the start", func() bool { return p.node() != nil })
	if len(spills()) == 0 {
		t.Fatal("nothing is spilled")
	}
	for _, path := range spills() {
		c.must(p.Disk.Files.FS().Remove(path))
	}
	c.servesSoon(p, c.latest(keyName(0), epoch))
}
