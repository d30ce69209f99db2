package sim_test

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

// These are the scenarios of split_test.go for a node 2 whose store lags. A prompt
// store has a split just after its seal, and the WAL is then not needed for it.

// stopBeforeItsStoreHas does work while the store of node 2 finishes no commit, and then cuts that node's power.
func (c *cluster) stopBeforeItsStoreHas(work func()) {
	p := c.nodes[1]
	c.seals(2)
	p.slowStore(time.Hour)
	work()
	p.stop()
	p.slowStore(0)
}

func TestAHalfWaitsForItsWholeLineOfParents(t *testing.T) {
	c, split := splitting(t)
	c.nodes[2].stop()
	c.stopBeforeItsStoreHas(func() {
		split()
		split()
		c.put(keyName(keyCount - 1))
	})
	c.replaceDisk(c.nodes[0], sim.NewFiles())
	// A repair that node 2 began by mistake would outlast its replay.
	c.nodes[1].JobTime = c.interval / 2
	c.nodes[1].resume()
	c.cutFrom(2, false)
	c.seals(12)
	c.nodes[1].JobTime = time.Millisecond
	c.finish()
}

// parentLeaves has node 2 miss the move of a parent whose split is only in its WAL.
func parentLeaves(t *testing.T, window uint64) *cluster {
	c, split := splittingWithWindow(t, window)
	c.nodes[2].stop()
	c.stopBeforeItsStoreHas(func() {
		split()
		c.seals(1)
	})
	c.blockRepairsOfTheUpperHalf()
	c.nodes[2].resume()
	c.mover = 2
	c.await("the parent to move", func() bool { return slices.Contains(c.shard().Leaving, 2) })
	c.mover = 0
	return c
}

func (c *cluster) awaitRelease() {
	c.await("the parent to leave node 2", func() bool { return !slices.Contains(c.shard().Holders(), 2) })
}

func TestAParentThatLeftWhileItsNodeWasDownReplaysItsSplit(t *testing.T) {
	c := parentLeaves(t, 3)
	c.awaitRelease()
	// The sealers would list the parent again, and the upper half must not have to wait for that.
	c.onSend = func(_, _ wire.Peer, m wire.Message) {
		if r, ok := m.(*wire.Report); ok {
			r.Found = nil
		}
	}
	c.nodes[1].resume()
	c.await("node 2 to serve the upper half", func() bool { return slices.Contains(c.nodes[1].ready(), 1) })
	c.leaveNode2Behind()
	c.finish()
}

func TestAParentIsNotDroppedBeforeItHasReplayedItsSplit(t *testing.T) {
	c := parentLeaves(t, 8)
	p := c.nodes[1]
	p.resume()
	c.await("node 2 to start", func() bool { return p.node() != nil })
	p.Disk.Fault = func(call sim.Call, path string) error {
		if call == sim.Read && strings.Contains(path, node.StoreDir) {
			return syscall.ENOMEM
		}
		return nil
	}
	c.awaitRelease()
	if c.seals(3); len(p.ready()) > 0 {
		t.Fatal("node 2 replayed the split before the parent's release")
	}
	p.Disk.Fault = nil
	c.leaveNode2Behind()
	c.finish()
}
