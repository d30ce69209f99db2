package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// These stories are of sealed cuts for which a store has no room.

// fillBeforeStoring fills the disks of some nodes between the seal of the shard's newest cut and its commit.
func (c *cluster) fillBeforeStoring(nodes ...*process) {
	c.t.Helper()
	for _, p := range nodes {
		p.Disk.Full, p.Disk.FreeBytes = true, func() uint64 { return 0 }
	}
	cutSeq := c.shard().Cut.Seq
	c.seals(2)
	for _, p := range nodes {
		s := c.openStore(p.Disk.Files.Clone())
		if seq, _ := s.StoredSeq(0); seq >= cutSeq {
			c.t.Fatalf("%v stored batch %d before its disk filled", p.ID, seq)
		}
		c.must(s.Close())
	}
}

// awaitRoom waits until p has deleted most of what writeAll(large) wrote, and then gives it room.
func (c *cluster) awaitRoom(p *process) {
	c.t.Helper()
	c.await("the full node to delete its copy", func() bool { return p.storeBytes() < keyCount*largeBytes/4 })
	p.Disk.Full, p.Disk.FreeBytes = false, nil
	c.await("it to recover", func() bool { return !p.node().Status().Stuck })
}

func TestAFullNodeDeletesAMovedReplicaWhoseCutItCannotStore(t *testing.T) {
	l := roomLayout()
	l.nodes, l.planner, l.scaling = 4, newPlanner, wire.Scaling{MaxShards: 1}
	c := scenario(t, l)
	p := c.nodes[2]
	c.writeAll(large)
	c.put(keyName(0))
	c.fillBeforeStoring(p)
	c.leadingSealer().sealer().Amend(wire.Amendment{Drain: p.ID})
	c.await("the move", func() bool { return !slices.Contains(c.shard().Members, p.ID) })
	c.put(keyName(0))
	c.awaitRoom(p)
	c.writeAll(deleted) // finish reads only the first megabyte.
	c.finish()
}

func TestAFullNodeDeletesAStaleCopyWhoseCutItCannotStore(t *testing.T) {
	c := scenario(t, roomLayout())
	p := c.nodes[2]
	c.writeAll(large)
	c.put(keyName(0))
	c.fillBeforeStoring(p)
	c.writeAll(deleted)
	c.awaitRoom(p)
	c.finish()
}

func TestAFullNodeKeepsAParentOnlyWhileItsUnstoredHalfIsNeeded(t *testing.T) {
	c, split := splitting(t)
	p := c.nodes[2]
	c.writeAll(large)
	c.seals(2)
	split()
	c.fillBeforeStoring(p)
	upper := keyName(keyCount - 1)
	for i := range keyCount {
		if key := keyName(i); shardOf(c.current, key).Shard == 0 {
			c.submit(c.shard().Primary, c.newWrite(key, deleted))
		}
	}
	c.seals(20)
	if c.serves(p, c.keyAt(c.epoch(), upper)); p.storeBytes() < keyCount*largeBytes {
		t.Fatal("the rows of the upper half are gone")
	}
	c.writeAll(deleted)
	c.awaitRoom(p)
	c.finish()
}

func TestACutIsCopiedFromMembersThatCannotStoreIt(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"running", "restarted"} {
		t.Run(name, func(t *testing.T) {
			l := oneShard
			l.nodes, l.planner, l.scaling = 16, newPlanner, wire.Scaling{MaxShards: 1, ReplaceAfter: 5 * time.Second}
			c := scenario(t, l)
			c.nodes[2].stop()
			w := c.put(keyName(0))[0]
			if c.fillBeforeStoring(c.nodes[:2]...); name == "restarted" {
				for _, p := range c.nodes[:2] {
					p.stop()
					p.resume()
				}
			}
			c.await("two members with room", func() bool {
				return len(slices.DeleteFunc(slices.Clone(c.shard().Members), func(id wire.Peer) bool { return id <= 3 })) >= 2
			})
			c.nodes[0].stop()
			c.nodes[1].stop()
			c.put(keyName(1))
			c.serves(c.process(c.shard().Primary), c.keyAt(c.epoch(), w.Key))
			if got := c.attempt(c.shard().Primary, w); got.Outcome != wire.Sealed {
				t.Errorf("the write, sent again, got %+v", got)
			}
		})
	}
}

func TestEpochsStayProvableWhileEveryStoreLags(t *testing.T) {
	c := scenario(t, oneShard)
	for _, p := range c.nodes {
		p.slowStore(12 * c.interval)
	}
	var writes []*write
	for i := range 6 {
		writes = append(writes, c.put(keyName(i))...)
	}
	for _, p := range c.nodes {
		// A backup's notice may come a moment after the primary's answer.
		c.RunUntil(c.interval/10, func() bool { return p.node().Reads().Newest().Epoch >= c.epoch() })
		for _, w := range writes {
			if _, err := p.node().Reads().Key(nil, w.answer.Epoch, w.Key); err != nil {
				t.Errorf("%v, %d epochs later: %v", p.ID, c.epoch()-w.answer.Epoch, err)
			}
		}
	}
	for _, p := range c.nodes {
		c.proves(p, writes[0])
		p.slowStore(0)
	}
	c.finish()
}
