package sim_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/sealer/health"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

// In these scenarios the last copy of something is in files that a node cannot read for a while, and it writes meanwhile.

// Nodes 2 and 3 have new disks, and have yet to copy the window. Node 1 starts into failing reads, and is repaired from them.
func TestTheLastCopyOfTheWindowOutlastsARepairBesideUnreadFiles(t *testing.T) {
	t.Parallel()
	for _, part := range []string{"", ".steps", ".rows"} {
		for _, freeBytes := range []uint64{1 << 30, 150 << 20} {
			t.Run(fmt.Sprint(freeBytes>>20, " MiB free, without ", part), func(t *testing.T) {
				l := oneShard
				l.window = 600 // It outlasts the wait for the disk.
				c := scenario(t, l)
				p, past, then := c.nodes[0], c.epoch(), c.shard()
				c.put(keys(0, keyCount)...)
				c.seals(62) // The WAL lets go of the batches.
				c.blockScarceCopies()
				for _, other := range c.nodes[1:] {
					c.wipe(other)
					c.everyReplicaServes()
				}
				p.stop()
				c.spoilSectors(p, p.storeFiles(part)...)
				p.Disk.FreeBytes = func() uint64 { return freeBytes }
				p.resume()
				c.Run(store.Lasting)
				c.awaitAside(p)
				c.put(keyName(1))
				c.everyReplicaServes()
				c.seals(10)
				c.heal()
				c.serves(p, c.recount(past, then))
			})
		}
	}
}

// Nodes 2 and 3 have the pin too, but its values have gone bad there, and nothing has read them since.
func TestTheLastSoundCopyOfAPinOutlastsARepairBesideUnreadFiles(t *testing.T) {
	t.Parallel()
	for _, freeBytes := range []uint64{1 << 30, 150 << 20} {
		t.Run(fmt.Sprint(freeBytes>>20, " MiB free"), func(t *testing.T) {
			c := scenario(t, shortWindow())
			const value = "a value that only the pin has"
			c.attempt(c.shard().Primary, c.newWrite(keyName(0), func(w *wire.Write) { w.Value = []byte(value) }))
			p, pin := c.nodes[0], c.pin(c.epoch())
			c.put(keys(0, keyCount)...)
			c.seals(62) // The WAL lets go of the batches.
			p.stop()
			c.spoilSectors(p, p.storeFiles("")...)
			p.Disk.FreeBytes = func() uint64 { return freeBytes }
			p.resume()
			c.Run(store.Lasting - 10*c.interval)
			for _, other := range c.nodes[1:] {
				other.stop()
				c.rotten[other.ID] = true
				if other.Disk.Files.Spoil("", []byte(value), func(found []byte, _ func(error)) { found[0]++ }) == 0 {
					t.Fatalf("%v does not have the value", other.ID)
				}
				other.resume()
			}
			c.awaitAside(p)
			c.everyReplicaServes()
			c.seals(5 * c.window)
			c.heal()
			c.awaitPins()
			c.membersProve(pin)
		})
	}
}

// The shard leaves node 3 and returns, all within one WAL. The node then starts without the files that tell of the second
// copy, and the others have lost their disks. So its WAL is replayed onto whatever is left of the first copy.
func TestAReplayOntoTheRemainsOfAnEarlierCopyDoesNotOutrankTheWholeOne(t *testing.T) {
	t.Parallel()
	for _, part := range []string{"", ".steps"} {
		t.Run("without "+part, func(t *testing.T) {
			var from, to wire.Peer
			l := oneShard
			l.nodes, l.window = 4, 2
			l.planner = func(*cluster) sealer.Planner {
				return plannerFunc(func(s *ledger.State, h *health.Tracker) []ledger.Change {
					shard := s.Shard(0)
					change := ledger.Change{Kind: ledger.AddLearner, Generation: shard.Generation, Node: to}
					if nodeBoot, holds := h.Holds(s, 0, to); !slices.Contains(shard.Members, from) {
						return nil
					} else if holds && len(shard.Learners) > 0 {
						change.Kind, change.Node, change.Holders, change.HoldsSeq = ledger.Swap, from, []ledger.NodeBoot{nodeBoot}, shard.Cut.Seq
					}
					return []ledger.Change{change}
				})
			}
			c := scenario(t, l)
			p := c.nodes[2]
			p.stop()
			old := p.storeFiles("")
			p.resume()
			c.everyReplicaServes()
			for _, move := range [][2]wire.Peer{{3, 4}, {4, 3}} {
				c.put(keyName(0))
				from, to = move[0], move[1]
				c.await("the move, and the release", func() bool { return !slices.Contains(c.shard().Holders(), from) })
				c.seals(3)
			}
			w := c.put(keys(0, keyCount)...)[0]
			p.stop()
			for _, other := range c.nodes[:2] {
				c.replaceDisk(other, sim.NewFiles())
			}
			c.spoilSectors(p, slices.DeleteFunc(p.storeFiles(part), func(path string) bool { return slices.Contains(old, path) })...)
			p.resume()
			c.Run(store.Lasting + patience)
			c.awaitAside(p)
			own := c.openStore(p.Disk.Files.Clone())
			seq, stored := own.StoredSeq(0)
			if c.must(own.Close()); !stored || seq >= c.shard().Cut.Seq {
				t.Fatalf("the store has the shard: %v, at batch %d of %d, which is not its first copy", stored, seq, c.shard().Cut.Seq)
			}
			p.CutPower()
			c.seals(30)
			c.heal()
			c.everyReplicaServes()
			c.serves(c.nodes[0], c.keyAt(c.epoch(), w.Key))
			c.finish()
		})
	}
}
