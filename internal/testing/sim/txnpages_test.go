package sim_test

import (
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// An export can bring a shard back only while that has the same commitment.
func TestT3OnlyATransactionThatChangesARecordChangesTheCommitment(t *testing.T) {
	c := scenario(t, apart)
	c.commit(func() *txn {
		var overfilling []wire.Op
		for i := range 2 * apart.pageRecords {
			overfilling = append(overfilling, wire.Op{Key: append(keyName(lowKey), byte('a'+i))})
		}
		return c.newTxn(overfilling...)
	})
	c.seals(2)
	want := c.shard().Data

	refused := c.newTxn(putOp(lowKey), wire.Op{Kind: wire.OpCheck, Key: keyName(highKey), Condition: wire.IfValueHash, ValueHash: wire.Hash{1}})
	c.submitTxn(refused)
	if c.awaitAnswers(refused, 2); refused.epoch != 0 || c.shard().Data != want {
		t.Errorf("a transaction that got %+v has changed the commitment", refused.answers)
	}
	c.commit(func() *txn { return c.newTxn(wire.Op{Kind: wire.OpDelete, Key: append(keyName(lowKey), 'z')}) })
	if c.seals(2); c.shard().Data != want {
		t.Error("the deletion of an absent key has changed the commitment")
	}
	c.commit(c.crossTxn)
	c.finish()
}
