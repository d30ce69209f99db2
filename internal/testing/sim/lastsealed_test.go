package sim_test

import (
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestBackupGetsLastBatchesFromOneThatHearsOfTheSealLater(t *testing.T) {
	c := scenario(t, fiveByFive)
	cut, asked := c.shard().Cut, false
	release := func() {}
	c.Blocked = func(from, to wire.Peer, m wire.Message) bool {
		switch m := m.(type) {
		case *wire.Notice:
			if to == 2 && !asked && m.Shards[0].Cut != cut {
				release = func() { c.Send(from, to, m) }
				return true
			}
		case *wire.Replicate:
			if from == 3 && to == 2 && len(m.Resends) > 0 && !asked {
				asked = true
				c.After(c.interval/100, release)
			}
			return from == 1 && to == 3 && len(m.Batches) > 0
		}
		return false
	}
	c.submit(1, c.newWrite(keyName(1)))
	c.await("the write's seal", func() bool { return c.shard().Cut != cut })
	c.nodes[0].heldDown = true
	c.nodes[0].Kill()
	c.put(keyName(2))
	if repairs := c.nodes[2].node().Status().Repairs; !asked || repairs > 0 {
		t.Errorf("asked = %v, and the backup made %d repairs", asked, repairs)
	}
}
