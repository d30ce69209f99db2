package sim_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func (p *process) walSegments() []string {
	return slices.DeleteFunc(p.Disk.Files.Paths(), func(path string) bool { return !strings.HasSuffix(path, ".wal") })
}

func (p *process) walNumbers() (numbers []uint64) {
	for _, path := range p.walSegments() {
		var n uint64
		if _, err := fmt.Sscanf(path, "data/wal/%16x", &n); err != nil {
			panic(err)
		}
		numbers = append(numbers, n)
	}
	return numbers
}

func TestAStoreThatIsNeverIdleHoldsNoSegmentBack(t *testing.T) {
	c := scenario(t, oneShard)
	p := c.nodes[2]
	p.slowStore(c.interval)
	for range 2 {
		old := p.walSegments()
		for range 30 {
			c.put(keys(0, keyCount)...)
		}
		if now := p.walSegments(); slices.Contains(now, slices.Max(old)) {
			t.Errorf("30 cuts after it had %v, the WAL has %v", old, now)
		}
	}
	p.slowStore(0)
	c.finish()
}

// With every store cuts behind, the WALs have the only copies of what was acknowledged (R9).
func TestASealedBatchStaysInTheWALUntilTheStoreHasIt(t *testing.T) {
	t.Parallel()
	for cuts := 1; cuts <= 12; cuts++ {
		t.Run(fmt.Sprint(cuts, " cuts"), func(t *testing.T) {
			c := scenario(t, checkpointing())
			for _, p := range c.nodes {
				p.slowStore(c.interval)
			}
			for range cuts {
				c.put(keys(0, keyCount)...)
			}
			c.Run(c.interval / 2)
			for _, p := range c.nodes {
				p.CutPower()
				p.slowStore(0)
			}
			c.everyReplicaServes()
			for _, p := range c.nodes {
				c.serves(p, c.recount(c.epoch(), c.shard()))
			}
			c.finish()
		})
	}
}
