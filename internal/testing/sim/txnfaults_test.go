package sim_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

// A backup's memory flips a bit of a part after every check, and the third member is away.
func TestAFlippedPartIsNeverSealed(t *testing.T) {
	t.Parallel()
	for _, field := range []string{"key", "value"} {
		t.Run(field, func(t *testing.T) {
			c := scenario(t, apart)
			c.nodes[2].stop()
			c.seals(6)
			p, x := c.nodes[1], c.crossTxn()
			c.miscomputes[p.ID], p.harmedAt = true, c.Now()
			flipped, target := false, map[string][]byte{"key": x.Ops[0].Key, "value": x.Ops[0].Value}[field]
			c.afterCheck(p, func(raw []byte) {
				if i := bytes.LastIndex(raw, target); i >= 0 && !flipped {
					raw[i+len(target)-1] ^= 1
					flipped = true
				}
			})
			c.submitTxn(x)
			c.await("the flip", func() bool { return flipped })
			c.seals(3)
			c.nodes[2].resume()
			c.commit(func() *txn { return x })
			c.finish()
		})
	}
}

// Only nodes 1 and 2 have the parts of the first shard. Before either hears of the seal, one
// loses its disk and the other its power. What is left is one WAL, and the sealers' commit batch.
func TestT7ATransactionOutlastsTheDiskOfOneAttester(t *testing.T) {
	t.Parallel()
	for _, lost := range []wire.Peer{1, 2} {
		for _, sealersToo := range []bool{false, true} {
			t.Run(fmt.Sprint(lost, sealersToo), func(t *testing.T) {
				c := scenario(t, apart)
				c.nodes[2].stop()
				c.seals(6)
				x := c.crossTxn()
				c.submitTxn(x)
				c.await("the seal", func() bool { return x.epoch != 0 })
				c.replaceDisk(c.process(lost), sim.NewFiles())
				c.process(3 - lost).CutPower()
				if sealersToo {
					for _, p := range c.sealers {
						p.CutPower()
					}
				}
				c.nodes[2].resume()
				c.commit(func() *txn { return x })
				c.serves(c.process(3-lost), c.keyAt(x.epoch, keyName(lowKey)))
				c.finish()
			})
		}
	}
}

// A node reports as soon as it hears of an epoch, when it has yet to compute that epoch's commit batches.
func TestAMoveEndsThoughEveryEpochHasACommitBatch(t *testing.T) {
	c, _ := splittingWithWindow(t, 10)
	busy := true
	var transact func()
	transact = func() {
		if busy {
			c.submitTxn(c.newTxn(putOp(c.Rand.IntN(keyCount))))
			c.After(c.interval/8, transact)
		}
	}
	transact()
	c.mover = 2
	c.await("the move", func() bool { return slices.Contains(c.shard().Leaving, 2) })
	c.mover = 0
	c.node2IsReleased()
	c.nodes[2].stop()
	c.seals(8)
	if awaited := c.health().Awaited; len(awaited) > 0 {
		t.Errorf("with one node of three down, %+v are awaited in epoch %d", awaited, c.epoch())
	}
	busy = false
	c.finish()
}

// A key is put and deleted in one epoch, and the batch between those has missed its seal.
func TestT3NoConditionFailsOnAValueThatNoRootHas(t *testing.T) {
	c := scenario(t, apart)
	c.justAfterASeal()
	lock := append(keyName(lowKey), '!')
	x := c.newTxn(c.unchanged(lock), putOp(highKey))
	c.Blocked = func(_, _ wire.Peer, m wire.Message) bool {
		r, ok := m.(*wire.Report)
		return ok && len(r.Attestations) > 0
	}
	c.submit(1, c.newWrite(lock))
	c.submitTxn(x)
	c.seals(1)
	c.Blocked = nil
	c.submit(1, c.newWrite(lock, func(w *wire.Write) { w.Delete, w.Value = true, nil }))
	if c.await("the outcome", x.decided); x.answer.Outcome != wire.Sealed {
		t.Errorf("got %+v", x.answers)
	}
}
