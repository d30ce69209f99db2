package bench

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/verify"
)

func opsOf(lanes []iter.Seq[Op]) (ops []Op) {
	for _, lane := range lanes {
		ops = slices.AppendSeq(ops, lane)
	}
	return ops
}

func TestLedgerCatchesWrongAnswers(t *testing.T) {
	key := []byte("k")
	segment := func(epoch uint64, records ...verify.Record) *client.Segment {
		return &client.Segment{Range: verify.Range{Records: records, Complete: true}, Basis: client.Basis{Epoch: epoch}}
	}
	for name, c := range map[string]struct {
		read func(*ledger)
		want uint64
	}{
		"the last write":       {func(l *ledger) { l.saw(key, []byte("new"), true, 7) }, 0},
		"an older epoch":       {func(l *ledger) { l.saw(key, []byte("old"), true, 6) }, 0},
		"an unknown write":     {func(l *ledger) { l.saw(key, []byte("unknown"), true, 9) }, 0},
		"a whole range":        {func(l *ledger) { l.sawSegment(segment(7, verify.Record{Key: key, Value: []byte("new")})) }, 0},
		"a stale value":        {func(l *ledger) { l.saw(key, []byte("old"), true, 7) }, 1},
		"a future value":       {func(l *ledger) { l.saw(key, []byte("new"), true, 6) }, 1},
		"a refused write":      {func(l *ledger) { l.saw(key, []byte("refused"), true, 9) }, 1},
		"a lost write":         {func(l *ledger) { l.saw(key, nil, false, 9) }, 1},
		"a range that omits":   {func(l *ledger) { l.sawSegment(segment(7)) }, 1},
		"two acks in an epoch": {func(l *ledger) { l.add(key, nil, false, 7, sealedWrite) }, 1},
	} {
		l := newLedger()
		for value, result := range map[string]client.Result{
			"old": {Outcome: client.Sealed, Epoch: 5}, "new": {Outcome: client.Sealed, Epoch: 7},
			"unknown": {Outcome: client.Unknown}, "refused": {Outcome: client.Refused},
		} {
			l.wrote(&client.Write{Key: key, Value: []byte(value)}, result)
		}
		c.read(l)
		if got, _ := l.wrongAnswers([]iter.Seq[Op]{slices.Values([]Op{{Kind: Put, Key: key}})}); got != c.want {
			t.Errorf("%s: got %d wrong answers, want %d", name, got, c.want)
		}
	}
}

func TestRegistryLoadHasItsMix(t *testing.T) {
	spec := Spec{Seed: 1, Records: 1000, Duration: 10 * time.Second, WriteRate: 4000, ReadRate: 1000, ValueBytes: 200, Keys: RandomKeys(nil, 32), Parts: 1, Lanes: 3}
	kinds, valueBytes := map[Kind]int{}, 0
	for _, lane := range spec.Registry().Run {
		for op := range lane {
			kinds[op.Kind]++
			valueBytes += len(op.appendValue(nil))
		}
	}
	for kind, want := range map[Kind]int{Put: 38000, Delete: 2000, Get: 5800, GetAbsent: 4000, Range: 200} {
		if got := kinds[kind]; got < want*85/100 || got > want*115/100 {
			t.Errorf("kind %d: got %d operations, want about %d", kind, got, want)
		}
	}
	if mean := valueBytes / kinds[Put]; mean < 195 || mean > 205 {
		t.Errorf("values average %d bytes, want 200", mean)
	}
}

func TestTransactionsAreWholeInTheirLanes(t *testing.T) {
	spec := Spec{Seed: 1, Records: 10, Duration: time.Second, WriteRate: 1001, Keys: RandomKeys(nil, 32), Parts: 1, Lanes: 3}
	txns := 0
	for _, lane := range spec.Transactions(5, true).Run {
		for ops := range slices.Chunk(slices.Collect(lane), 5) {
			var txn client.Txn
			for _, op := range ops {
				txn.Writes = append(txn.Writes, op.write())
			}
			if txns++; len(ops) != ops[0].TxnKeys || ops[len(ops)-1].At-ops[0].At > 4*time.Millisecond || txn.Validate() != nil {
				t.Fatalf("got %+v: %v", ops, txn.Validate())
			}
		}
	}
	if txns != 200 {
		t.Errorf("got %d transactions, want 200", txns)
	}
}

func TestTextKeysOfOneTransactionBeginAlike(t *testing.T) {
	spec := Spec{Seed: 1, Records: 100, Parts: 1, Lanes: 1, WriteRate: 400, Duration: time.Second, Keys: TextKeys([]byte("k/"), 32), TxnShared: 6}
	ops, seen := slices.Collect(spec.Transactions(4, true).Run[0]), map[string]bool{}
	for i, op := range ops {
		if slices.Contains(op.Key, 0) || !slices.Equal(op.Key[:6], ops[i/4*4].Key[:6]) || i%4 > 0 && seen[string(op.Key)] {
			t.Fatalf("write %d has the key %q, in a transaction that begins with %q", i, op.Key, ops[i/4*4].Key)
		}
		seen[string(op.Key)] = true
	}
	if len(seen) < 320 {
		t.Errorf("got %d keys, want 300 inserts and the records that are replaced", len(seen))
	}
}

func TestRefusalsAreInfinitelySlow(t *testing.T) {
	var h histogram
	for range 98 {
		h.add(10 * time.Millisecond)
	}
	h.fail()
	h.fail()
	s := h.snapshot()
	if p50, p99 := s.quantileMS(0.5), s.quantileMS(0.99); p50 < 10 || p50 > 10.2 || p99 != Never {
		t.Errorf("got p50 %v and p99 %v, want 10 and Never", p50, p99)
	}
}

func TestABacklogIsNoThroughput(t *testing.T) {
	var m meter
	m.sealed.Add(100)
	inTime := m.reading()
	m.sealed.Add(400)
	m.latency[acks].fail()
	if f := m.reading().total(inTime, 10*time.Second); f.SealedPerS != 10 || f.Refused != 1 {
		t.Errorf("got %v sealed a second and %d refused, want 10 and 1", f.SealedPerS, f.Refused)
	}
}

const sampleTrace = "\ufeff" + `{"at_ms":0,"phase":"preload","op":"put","key":"a/1","value_size":200}` + "\r\n\n" +
	`{"at_ms":12,"phase":"run","op":"delete","key_hex":"00ff"}
{"at_ms":15,"phase":"run","op":"get","key":"a/1","epochs_behind":3}
{"at_ms":20,"phase":"run","op":"range","key":"a/","end":"a0","limit":100}
`

func TestPartsShareATrace(t *testing.T) {
	ops := 0
	for part := range 3 {
		load, err := ReadTrace(strings.NewReader(sampleTrace), part, 3, 2)
		if err != nil || load.Duration != 20*time.Millisecond {
			t.Fatalf("got a duration of %v (%v), want 20ms", load.Duration, err)
		}
		for _, lane := range slices.Concat(load.Preload, load.Run) {
			ops += len(slices.Collect(lane))
		}
	}
	if ops != 4 {
		t.Errorf("the parts hold %d operations, want 4", ops)
	}
	if _, err := ReadTrace(strings.NewReader(sampleTrace+`{"op":"frob"}`), 0, 1, 1); err == nil || !strings.Contains(err.Error(), "line 6") {
		t.Errorf("got %v, want an error for line 6", err)
	}
}

func FuzzReadTrace(f *testing.F) {
	f.Add(sampleTrace)
	f.Fuzz(func(t *testing.T, text string) {
		if load, err := ReadTrace(strings.NewReader(text), 0, 1, 1); err == nil && load.PreloadCount > len(text) {
			t.Errorf("%d bytes held %d writes", len(text), load.PreloadCount)
		}
	})
}

func TestARoundThatWasRunIsToldFromANewOne(t *testing.T) {
	s := Spec{Seed: 1, Records: 50, Duration: time.Second, WriteRate: 100, ReadRate: 25, ValueBytes: 200, Keys: AscendingKeys(nil), Parts: 1, Round: 1, Lanes: 2}
	first, stored := s.Registry(), map[string][]byte{}
	valueOf := func(key []byte) []byte { return stored[string(key)] }
	store := func(lanes []iter.Seq[Op]) {
		for _, lane := range lanes {
			for op := range lane {
				if op.Kind == Put {
					stored[string(op.Key)] = op.appendValue(nil)
				}
			}
		}
	}
	if store(first.Preload); first.wasRun(valueOf) {
		t.Error("the preload was taken for round 1")
	}
	store(first.Run)
	next := s
	next.Round = 2
	if second := next.Registry(); !first.wasRun(valueOf) || second.wasRun(valueOf) {
		t.Errorf("after round 1: got %v for it and %v for round 2, want true and false", first.wasRun(valueOf), second.wasRun(valueOf))
	}
}

func TestPartsWithOwnRangesTileTheKeysEvenly(t *testing.T) {
	const parts, records = 7, 70_000
	var (
		sixteenths [16]int
		lastEnd    = make([]byte, 8)
	)
	for part := range parts {
		spec := Spec{
			Seed: 1, Records: records, PreloadRate: 7000, Duration: time.Second, WriteRate: 700, ReadRate: 700,
			Keys: RandomKeys(nil, 32), Part: part, Parts: parts, OwnRange: true, Lanes: 1,
		}
		load := spec.Registry()
		if !bytes.Equal(load.Start, lastEnd) {
			t.Errorf("part %d starts at %x, want %x", part, load.Start, lastEnd)
		}
		lastEnd = load.End
		for _, lane := range slices.Concat(load.Preload, load.Run) {
			for op := range lane {
				if bytes.Compare(op.Key, load.Start) < 0 || bytes.Compare(op.Key, load.End) >= 0 {
					t.Fatalf("part %d has key %x, outside [%x, %x)", part, op.Key, load.Start, load.End)
				}
			}
		}
		var last time.Duration
		for _, op := range opsOf(load.Preload) {
			sixteenths[op.Key[0]>>4]++
			last = max(last, op.At)
		}
		if last.Round(time.Second) != 10*time.Second {
			t.Errorf("part %d: the preload ends at %v, want 10 s", part, last)
		}
	}
	for i, got := range sixteenths {
		if want := records / 16; got < want*9/10 || got > want*11/10 {
			t.Errorf("sixteenth %d has %d keys, want about %d", i, got, want)
		}
	}
}

func TestThePreloadIsJudgedWithoutBeingKept(t *testing.T) {
	spec := Spec{Seed: 1, Records: 20_000, ValueBytes: 20, Keys: RandomKeys(nil, 32), Parts: 1, Lanes: 1}
	preload := spec.Registry().Preload
	ops := opsOf(preload)
	right, changed, lost, omitted := ops[0], ops[1], ops[2], ops[3]
	l := newLedger()
	l.saw(right.Key, right.appendValue(nil), true, 5)
	l.saw(changed.Key, []byte("other"), true, 5)
	l.saw(lost.Key, nil, false, 6)
	l.sawSegment(&client.Segment{
		Question: verify.Question{Start: omitted.Key, End: append(omitted.Key, 0)},
		Range:    verify.Range{Complete: true}, Basis: client.Basis{Epoch: 6},
	})
	l.addPreload(preload, 5)
	if got, _ := l.wrongAnswers(nil); got != 3 {
		t.Errorf("got %d wrong answers, want 3", got)
	}
	var kept atomic.Int64
	if l.eachPart(func(_ int, events []event) { kept.Add(int64(len(events))) }); kept.Load() < 8 || kept.Load() > 12 { // A few may share a bit with those.
		t.Errorf("the ledger has %d events, want a write and a read for each of 4 keys", kept.Load())
	}
}

func TestASortedPreloadSweepsAllKeysEvenly(t *testing.T) {
	// Each sweep has two turns.
	const parts, records = 2, 2 * sweeps * (maxStretch + 2)
	var sixteenths [16]int
	for part := range parts {
		spec := Spec{Seed: 1, Records: records, Keys: RandomKeys(nil, 32), Sorted: true, Part: part, Parts: parts, Lanes: 1}
		var lowest [sweeps * parts][]byte
		for _, lane := range spec.Registry().Preload {
			for op := range lane {
				sweep := binary.BigEndian.Uint64(op.Key) / (math.MaxUint64 / records * (maxStretch + 2))
				if sixteenths[op.Key[0]>>4]++; int(sweep)%parts != part || lowest[sweep] != nil && bytes.Compare(op.Key, lowest[sweep]) >= 0 {
					t.Fatalf("part %d: key %x is not below the one before it in a sweep of its own", part, op.Key)
				}
				lowest[sweep] = op.Key
			}
		}
	}
	for i, got := range sixteenths {
		if want := records / 16; got < want*98/100 || got > want*102/100 {
			t.Errorf("sixteenth %d has %d keys, want about %d", i, got, want)
		}
	}
}

func TestTheSteadyLoadKeepsItsSize(t *testing.T) {
	spec := Spec{Seed: 1, Records: 1000, Duration: time.Second, WriteRate: 1600, Keys: RandomKeys(nil, 32), Sorted: true, Parts: 1, Lanes: 1}
	load, live := spec.Steady(), map[string]bool{}
	for _, lane := range slices.Concat(load.Preload, load.Run) {
		for op := range lane {
			if op.Kind == Put {
				live[string(op.Key)] = true
			} else if !live[string(op.Key)] {
				t.Fatalf("%x is deleted, and is not there", op.Key)
			} else {
				delete(live, string(op.Key))
			}
		}
	}
	// Updates bring a few deleted records back.
	if got := len(live); got < 1000 || got > 1050 {
		t.Errorf("%d records are left, want about 1000", got)
	}
}
