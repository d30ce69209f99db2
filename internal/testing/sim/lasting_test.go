package sim_test

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

// In these scenarios reads fail for longer than a node takes that to be passing, and then work again.

// Node 3 was released while it was away, and has the last copy.
func TestAReleasedNodeKeepsWhatItCannotReadWhileAShardLacksCopies(t *testing.T) {
	t.Parallel()
	for _, part := range []string{".steps", node.StoreDir} {
		t.Run(part, func(t *testing.T) {
			l := oneShard
			l.nodes, l.window = 4, 4
			l.planner = func(c *cluster) sealer.Planner { return plannerFunc(c.move) }
			c := scenario(t, l)
			c.seals(62) // The WAL lets go of the batches.
			p := c.nodes[2]
			p.stop()
			c.mover = p.ID
			c.await("the release", func() bool { return !slices.Contains(c.shard().Holders(), p.ID) })
			c.mover = 0
			for _, id := range c.shard().Members {
				c.replaceDisk(c.process(id), sim.NewFiles())
			}
			c.failCalls([]*process{p}, lapses[0], part, 100)
			p.resume()
			c.Run(store.Lasting + patience)
			c.finish()
		})
	}
}

// failOldFiles has p fail to read the files of its store that it has now.
func (c *cluster) failOldFiles(p *process, part string) {
	old := p.Disk.Files.Paths()
	p.harmedAt = c.Now()
	c.failCalls([]*process{p}, lapses[0], part, 100)
	fault := p.Disk.Fault
	p.Disk.Fault = func(call sim.Call, path string) error {
		if !slices.ContainsFunc(old, func(name string) bool { return filepath.Base(name) == filepath.Base(path) }) {
			return nil
		}
		return fault(call, path)
	}
}

// The node gets the newest cuts from its peers, who do not give it the pin.
func TestAPinOutlastsReadsThatFailForLong(t *testing.T) {
	t.Parallel()
	for when, atStart := range map[string]bool{"at the start": true, "later": false} {
		t.Run(when, func(t *testing.T) {
			t.Parallel()
			f := newFragile(t, *firstSeed)
			p, then := f.nodes[0], f.epochs[f.pinned].shards[0]
			f.Blocked = func(_, _ wire.Peer, m wire.Message) bool {
				r, ok := m.(*wire.RepairRequest)
				return ok && r.Shard == then.Shard && r.Seq == then.Cut.Seq
			}
			if f.failOldFiles(p, ".table"); atStart {
				p.Kill()
			}
			for end := f.Now() + store.Lasting + patience; f.Now() < end; f.Run(8 * f.interval) {
				f.putSome()
			}
			p.Disk.Fault = nil
			p.CutPower()
			f.everyReplicaServes()
			f.serves(p, f.recount(f.pinned, then))
		})
	}
}

func TestAPinIsCopiedAroundBadSectors(t *testing.T) {
	t.Parallel()
	for when, atStart := range map[string]bool{"at the start": true, "later": false} {
		t.Run(when, func(t *testing.T) {
			t.Parallel()
			f := newFragile(t, *firstSeed)
			p := f.nodes[0]
			bad := slices.DeleteFunc(p.Disk.Files.Paths(), func(path string) bool { return filepath.Ext(path) != ".table" })
			if f.failOldFiles(p, ".table"); atStart {
				p.Kill()
			}
			left := func(path string) bool { return slices.Contains(bad, ownPath(path)) }
			for end := f.Now() + store.Lasting + patience; slices.ContainsFunc(p.Disk.Files.Paths(), left); f.Run(4 * f.interval) {
				if f.putSome(); f.Now() > end {
					t.Fatalf("some of the tables are still there\n%s", f.describe())
				}
			}
			f.awaitPins()
			f.membersProve(f.pinned)
		})
	}
}

// The node cannot read any of its store, so the shard looks absent. Its peers have the newest cut, and not the pin.
func TestARepairDoesNotOutrankTheLastCopyOfAPin(t *testing.T) {
	t.Parallel()
	for name, unpinned := range map[string]bool{"the reads come back": false, "the pin ends": true} {
		t.Run(name, func(t *testing.T) {
			c := scenario(t, shortWindow())
			p, pin, then := c.nodes[0], c.pin(c.epoch()), c.shard()
			c.put(keys(0, keyCount)...)
			c.seals(62) // The WAL lets go of the batches.
			c.blockRepairsTo(then.Cut.Seq)
			for _, other := range c.nodes[1:] {
				c.wipe(other)
				c.everyReplicaServes()
			}
			p.stop()
			c.Blocked = nil
			c.failOldFiles(p, node.StoreDir)
			p.resume()
			c.put(keyName(1))
			if c.seals(10); unpinned {
				c.leadingSealer().sealer().Amend(wire.Amendment{Unpin: []uint64{pin}})
				c.Run(store.Lasting)
				c.everyReplicaServes()
				return
			}
			c.heal()
			c.seals(5)
			c.awaitPins()
			c.membersProve(pin)
		})
	}
}
