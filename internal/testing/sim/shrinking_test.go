package sim_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

// This file shows that a committee which has dropped its silent keepers bears as much as it did whole (R14).

// dwindleTo stops the last nodes one by one, slowly enough for each to be dropped as a keeper.
func (c *cluster) dwindleTo(left int) {
	for _, p := range slices.Backward(c.nodes[left:]) {
		p.stop()
		c.Run(4 * c.interval)
	}
}

// runAsCopies cuts some processes off and lets them run on. Then copies from before the cut take their places, and
// everything else returns. Nothing passes between the two sides, so that is as if they had run at once.
func (c *cluster) runAsCopies(copied []*process) {
	var ids []wire.Peer
	var copies []*sim.Files
	for _, p := range copied {
		ids, copies = append(ids, p.ID), append(copies, p.Disk.Files.Clone())
	}
	c.isolate(ids...)
	c.Run(4 * c.interval)
	c.fullStop()
	c.Run(c.interval) // Their last messages would tell of the originals.
	for i, p := range copied {
		c.replaceDisk(p, copies[i])
	}
	c.finish()
}

func TestCopiesOfMostSealersMachinesGiveNoEpochTwoRoots(t *testing.T) {
	for _, size := range []struct{ sealers, nodes, up int }{
		{3, 4, 4}, {3, 5, 5}, {3, 6, 6}, {3, 9, 9}, {5, 6, 6}, {5, 9, 9},
		{3, 5, 3}, {3, 6, 3}, {3, 9, 3}, {5, 6, 4}, {5, 9, 4},
	} {
		t.Run(fmt.Sprintf("%d sealers, %d of %d nodes", size.sealers, size.up, size.nodes), func(t *testing.T) {
			c := scenario(t, ofSize(size.sealers, size.nodes, 0))
			c.dwindleTo(size.up)
			c.seals(2)
			c.Run(c.interval / 2)
			most := size.sealers/2 + 1
			c.runAsCopies(slices.Concat(c.sealers[:most], c.nodes[:most]))
		})
	}
}

func TestTheLastKeepersMayGoBackWithAllTheSealers(t *testing.T) {
	for _, size := range []struct{ nodes, back int }{{5, 1}, {6, 1}, {9, 1}, {12, 2}} {
		t.Run(fmt.Sprint(size.nodes), func(t *testing.T) {
			c := scenario(t, ofSize(3, size.nodes, 0))
			c.dwindleTo(size.back)
			c.Run(c.interval / 2)
			c.runAsCopies(slices.Concat(c.sealers, c.nodes[:size.back]))
		})
	}
}

// The nodes go down one by one, as when their batteries run out. Those that last longest are then all the keepers.
func TestATenthOfTheNodesNeverReturnsFromASlowFullStop(t *testing.T) {
	for _, nodes := range []int{5, 9, 20} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			c := scenario(t, ofSize(3, nodes, 0))
			c.dwindleTo(3)
			c.fullStop()
			c.startAllBut(c.nodes[:(nodes+9)/10]...)
			c.resumesInTime(c.Now())
			c.finish()
		})
	}
}

func TestRootsGoOnWhileNodesDieInPairs(t *testing.T) {
	for _, size := range []struct{ nodes, left int }{{9, 3}, {12, 6}, {13, 5}, {24, 8}} {
		t.Run(fmt.Sprint(size.nodes), func(t *testing.T) {
			c := scenario(t, ofSize(3, size.nodes, 0))
			for up := size.nodes; up > size.left; up -= 2 {
				c.nodes[up-1].stop()
				c.nodes[up-2].stop()
				c.seals(6)
			}
			c.finish()
		})
	}
}
