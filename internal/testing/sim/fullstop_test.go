package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/node"
	"github.com/shardroot/shardroot/internal/node/store"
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
	c := scenario(t, oneShard)
	p := c.nodes[2]
	p.Disk.FreeBytes = func() uint64 { return 1 << 40 }
	for range 3 {
		c.put(keys(0, keyCount)...)
	}
	c.seals(4) // A light node's store gets them by then.
	epoch := c.restEpoch()
	c.harm(p).stop()
	c.memoryBytes /= 64 // So the start has to spill.
	p.resume()
	c.await("the start", func() bool { return p.node() != nil })
	fs := p.Disk.Files.FS()
	dir := fs.PathJoin(dataDir, node.StoreDir, store.SpillDir, "1")
	names, _ := fs.List(dir)
	if len(names) == 0 {
		t.Fatal("nothing is spilled")
	}
	for _, name := range names {
		c.must(fs.Remove(fs.PathJoin(dir, name)))
	}
	c.servesSoon(p, c.latest(keyName(0), epoch))
}
