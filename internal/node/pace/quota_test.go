package pace

import (
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestATransactionFitsAnyRateAndPaysOnceForEachKey(t *testing.T) {
	var q Quota
	start := time.Now()
	parts := func(nonce byte, after time.Duration) (taken int) {
		txn := wire.Txn{ID: wire.RequestID{Nonce: [16]byte{nonce}}}
		for key := range byte(100) {
			txn.Ops = append(txn.Ops, wire.Op{Key: []byte{key}})
		}
		for lo := byte(0); lo < 100; lo += 25 {
			if q.TakePart(start.Add(after), 1, new(txn.Part([]byte{lo}, []byte{lo + 25}))) {
				taken++
			}
		}
		return taken
	}
	for send := range passSends {
		if got := parts(1, time.Duration(send)*time.Second); got != 4 {
			t.Fatalf("send %d: %d of 4 parts were taken", send, got)
		}
	}
	if again, other := parts(1, 20*time.Second), parts(2, 98*time.Second); again+other > 0 {
		t.Errorf("in debt, %d parts were taken again and %d of another transaction", again, other)
	}
	if got := parts(2, 99*time.Second); got != 4 {
		t.Errorf("once 100 keys were paid for, %d of 4 parts were taken", got)
	}
	if got := parts(2, 99*time.Second+3*passTime); got > 0 {
		t.Errorf("%d parts were taken on an old pass", got)
	}
}

// Each transaction buys its pass with a part of one key. The rest comes in pieces, at once or after passes were saved up.
func TestPassesTogetherOverdrawByOneTransaction(t *testing.T) {
	const rate, count = 20, 40
	for _, gap := range []time.Duration{0, time.Second / 2} {
		for _, piece := range []byte{1, 16, 127} {
			var q Quota
			now, txns := time.Now(), make([]wire.Txn, count)
			for i := range txns {
				txns[i].ID.Nonce[0] = byte(i)
				for key := range byte(wire.MaxTxnKeys) {
					txns[i].Ops = append(txns[i].Ops, wire.Op{Key: []byte{key}})
				}
				if now = now.Add(gap); !q.TakePart(now, rate, new(txns[i].Part(nil, []byte{1}))) {
					t.Fatalf("the first part of transaction %d was refused", i)
				}
			}
			keys, refused := 0, map[int]bool{}
			for lo := byte(1); lo < wire.MaxTxnKeys; lo += piece {
				for i := range txns {
					if part := txns[i].Part([]byte{lo}, []byte{lo + piece}); q.TakePart(now, rate, &part) {
						keys += len(part.Own())
					} else {
						refused[i] = true
					}
				}
			}
			if most := 2*rate + wire.MaxTxnKeys; keys > most || len(refused) == count {
				t.Errorf("passes %v apart, pieces of %d: %d keys and %d whole transactions were taken at once, want at most %d keys and some transaction",
					gap, piece, keys, count-len(refused), most)
			}
		}
	}
}

func TestOneSmallPartIsNotSentAgainOnThePassOfAllTheOthers(t *testing.T) {
	var q Quota
	var txn wire.Txn
	for key := range byte(wire.MaxTxnKeys) {
		txn.Ops = append(txn.Ops, wire.Op{Key: []byte{key}})
	}
	sends, now, part := 0, time.Now(), txn.Part(nil, []byte{1})
	for q.TakePart(now, 1, &part) {
		sends++
	}
	if want := int(burstTime/time.Second) * passSends; sends != want {
		t.Errorf("it was taken %d times at once, want %d", sends, want)
	}
}
