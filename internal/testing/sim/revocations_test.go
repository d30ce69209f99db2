package sim_test

import (
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

func TestNoMessageGrowsWithTheRevocations(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, ofSize(3, 4, 0))
	const count, perEntry = 2*wire.RevokedPerMessage + 1<<14, 1 << 14
	c.seals(1)
	for first := 0; first < count; first += perEntry {
		var some []wire.Hash
		for i := first; i < first+perEntry; i++ {
			some = append(some, wire.Hash{1, byte(i), byte(i >> 8), byte(i >> 16)})
		}
		c.sealers[0].sealer().Amend(wire.Amendment{Revoke: some})
		c.seals(1)
	}
	c.Blocked = func(_, _ wire.Peer, m wire.Message) bool { return len(wire.Append(nil, m)) > 40*wire.RevokedPerMessage }
	node, emptied := c.nodes[0], c.sealers[2]
	c.replaceDisk(emptied, sim.NewFiles())
	c.replaceDisk(node, node.Disk.Files.Clone())
	c.await("both to catch up", func() bool { return c.caughtUp(node) && c.caughtUp(emptied) })
	want := c.sealers[0].sealer().State().Revoked
	if got := node.node().Revocations().Len(); got != count || !slices.Equal(emptied.sealer().State().Revoked, want) {
		t.Errorf("the node has %d revocations and the sealer %d, want %d", got, len(emptied.sealer().State().Revoked), count)
	}
	c.put(keyName(0))
}
