package sim_test

import (
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// overfill leaves a page of the first shard due to be split.
func (c *cluster) overfill() {
	c.commit(func() *txn {
		var overfilling []wire.Op
		for i := range 2 * apart.pageRecords {
			overfilling = append(overfilling, wire.Op{Key: append(keyName(lowKey), byte('a'+i))})
		}
		return c.newTxn(overfilling...)
	})
	c.seals(2)
}

// An export can bring a shard back only while that has the same commitment.
func TestT3OnlyATransactionThatChangesARecordChangesTheCommitment(t *testing.T) {
	c := scenario(t, apart)
	c.overfill()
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

func TestT3NeitherAConflictNorAKeptKeysPresentValueChangesTheCommitment(t *testing.T) {
	c := scenario(t, apart)
	c.keepHistory("j", 0)
	c.awaitKept("j")
	same := func() {
		if got := c.attempt(1, c.newWrite([]byte("j1"), func(w *wire.Write) { w.Value = []byte("the same value each time") })); got.Outcome != wire.Sealed {
			t.Fatalf("got %+v", got)
		}
	}
	same()
	c.overfill()
	want := c.shard().Data
	same()
	if c.seals(2); c.shard().Data != want {
		t.Error("a put that left no version has changed the commitment")
	}
	c.nodes[3].stop()
	c.nodes[4].stop()
	c.seals(4)
	stranded := c.crossTxn()
	c.submitTxn(stranded)
	if c.seals(12); !slices.Contains(stranded.answers, wire.Result{Outcome: wire.Refused, Reason: wire.Conflict}) || c.shard().Data != want {
		t.Errorf("a transaction got %+v, and the commitment is the same: %v", stranded.answers, c.shard().Data == want)
	}
	c.finish()
}
