package bench

import (
	"encoding/binary"
	"iter"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/verify"
)

func TestEachWrongAnswerHasItsEvidence(t *testing.T) {
	older := Op{At: time.Second, Kind: Put, Key: []byte("k"), ValueSeed: 1, ValueSize: 10}
	newer := Op{At: 2 * time.Second, Kind: Put, Key: []byte("k"), ValueSeed: 2, ValueSize: 20}
	lanes, l := []iter.Seq[Op]{slices.Values([]Op{older, newer})}, newLedger()
	l.wrote(new(older.write()), client.Result{Outcome: client.Sealed, Epoch: 5})
	l.wrote(new(newer.write()), client.Result{Outcome: client.Sealed, Epoch: 7})
	l.saw(older.Key, older.write().Value, true, 7)
	l.saw(older.Key, []byte("another writer's"), true, 8)
	l.sawSegment(&client.Segment{Range: verify.Range{Complete: true}, Basis: client.Basis{Epoch: 9}})
	_, mismatches := l.wrongAnswers(lanes)
	got, want := l.explain(mismatches, lanes), []string{"a read showed the 10 bytes", "a read showed a value that this load never writes", "a range showed no record"}
	if len(got) != len(want) {
		t.Fatalf("got %+v, want %d wrong answers", got, len(want))
	}
	for i, e := range got {
		if e.KeyHex != "6b" || e.Epoch != uint64(7+i) || !strings.HasPrefix(e.What, want[i]) || !strings.Contains(e.What, "by epoch 7, left the 20 bytes") {
			t.Errorf("got %+v, want key 6b at epoch %d, and %q", e, 7+i, want[i])
		}
	}
}

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestALongRunIsJudgedWholeFromLittleMemory(t *testing.T) {
	const keys, limitBytes = 1_000_000, 24 << 20
	keyOf := func(i int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(i)) }
	before, l := liveBytes(), newLedger()
	for i := range keys {
		l.add(keyOf(i), keyOf(i), true, 5, sealedWrite)
		s := client.Segment{Question: verify.Question{Start: keyOf(i), End: keyOf(i + 1)}, Range: verify.Range{Complete: true}, Basis: client.Basis{Epoch: 6}}
		// One in a thousand is left out, and one has its neighbour's value.
		if i%1000 != 0 {
			s.Records = []verify.Record{{Key: keyOf(i), Value: keyOf(i - 1/(i%1000))}}
		}
		l.sawSegment(&s)
	}
	if held := liveBytes() - before; held > limitBytes {
		t.Errorf("the ledger holds %d bytes, want at most %d", held, limitBytes)
	}
	wrong, _ := l.wrongAnswers([]iter.Seq[Op]{func(yield func(Op) bool) {
		for i := range keys {
			if !yield(Op{Kind: Put, Key: keyOf(i)}) {
				return
			}
		}
	}})
	if err := l.spool.close(); wrong != 2*keys/1000 || err != nil {
		t.Errorf("got %d wrong answers and %v, want %d", wrong, err, 2*keys/1000)
	}
}

func TestATracePreloadsOnlyAKeysLastLine(t *testing.T) {
	load, err := ReadTrace(strings.NewReader(`{"phase":"preload","op":"put","key":"a","value_size":20}
{"phase":"preload","op":"put","key":"a","value_size":30}`), 0, 1, 2)
	if ops := opsOf(load.Preload); err != nil || load.PreloadCount != 1 || len(ops) != 1 || ops[0].ValueSize != 30 {
		t.Errorf("got %+v, %v; want only the second line", ops, err)
	}
}
