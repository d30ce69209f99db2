package store_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/node/store/storetest"
)

func TestHeldPagesSpareATrialTheDiskUnlessTheyHaveChanged(t *testing.T) {
	const records, parts = 20_000, 20
	options := storetest.Options(64, 32, 32)
	options.MemoryBytes = 1
	s := storetest.Open(t, vfs.NewMem(), options)
	v := storetest.Seal(t, s, s.Empty(0, nil, nil), storetest.Puts(0, records, []byte("old")))
	var txns []wire.Txn
	var writes []wire.Write
	for i := range parts {
		key := storetest.Numbered(i * records / parts)
		txns, writes = append(txns, wire.Txn{Ops: []wire.Op{{Key: key, Value: []byte("new")}}}), append(writes, wire.Write{Key: key, Value: []byte("new")})
	}
	// guess returns how many pages it reads after Hold, if some plain writes come between.
	guess := func(plain []wire.Write) uint64 {
		held := &store.Held{Of: v, Parts: txns}
		s.Hold([]*store.Held{held})
		from := storetest.Apply(t, s, v, plain)
		before := s.Stats().PageReads
		trial, err := s.TryHeld(from, txns, held)
		storetest.Check(t, err)
		storetest.Check(t, trial.Arrange(txns, 0))
		for i := range txns {
			key, _ := trial.Key(txns[i].Ops[0].Key)
			trial.Offer(i, &txns[i].Ops[0], key)
		}
		all, _, err := trial.Guess()
		storetest.Check(t, err)
		reads, want := s.Stats().PageReads-before, storetest.Apply(t, s, from, writes)
		for i := range want.SlotsUsed() {
			if all.PageInfo(i).Digest != want.PageInfo(i).Digest {
				t.Fatalf("after %d plain writes, page %d is not what the parts make", len(plain), i)
			}
		}
		return reads
	}
	if reads := guess(nil); reads > 0 {
		t.Errorf("it read %d pages that were held", reads)
	}
	if reads := guess(storetest.Puts(1, 2, []byte("between"))); reads == 0 || reads > 2 {
		t.Errorf("it read %d pages, want the one that has changed", reads)
	}
}
