package wire

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/format/codec"
)

func sampleTxn() *Txn {
	return &Txn{ID: RequestID{Epoch: 7}, Ops: []Op{
		{Kind: OpDelete, Key: []byte("a")},
		{Kind: OpPut, Key: []byte("f"), Value: []byte("one"), Condition: IfAbsent},
		{Kind: OpCheck, Key: []byte("m"), Condition: IfValueHash, ValueHash: Hash{1}},
		{Kind: OpPut, Key: []byte("t"), Value: []byte("two")},
	}}
}

func TestTheDigestCoversEveryFieldOfATransaction(t *testing.T) {
	for name, change := range map[string]func(*Txn){
		"epoch":     func(x *Txn) { x.ID.Epoch++ },
		"nonce":     func(x *Txn) { x.ID.Nonce[15]++ },
		"kind":      func(x *Txn) { x.Ops[0].Kind = OpPut },
		"condition": func(x *Txn) { x.Ops[1].Condition = Always },
		"hash":      func(x *Txn) { x.Ops[2].ValueHash[31]++ },
		"key":       func(x *Txn) { x.Ops[3].Key = []byte("u") },
		"value":     func(x *Txn) { x.Ops[3].Value = []byte("twp") },
		"count":     func(x *Txn) { x.Ops = x.Ops[:3] },
	} {
		x := sampleTxn()
		x.Hash()
		change(x)
		if x.Hash(); x.Digest() == sampleTxn().Digest() {
			t.Errorf("a changed %s went unnoticed", name)
		}
	}
}

func TestAPartServesOnlyARangeWithExactlyItsOperations(t *testing.T) {
	whole := sampleTxn()
	var part Txn
	if err := codec.Decode(codec.Append(nil, new(whole.Part([]byte("b"), []byte("t")))), &part); err != nil {
		t.Fatal(err)
	}
	if err := part.Validate(); err != nil || part.Digest() != whole.Digest() || !whole.Serves(nil, nil) {
		t.Fatalf("the part %+v (%v) is not of the whole %+v", part, err, whole)
	}
	for _, c := range []struct {
		lo, hi string
		ops    int
		serves bool
	}{
		{"b", "t", 2, true}, {"f", "n", 2, true}, {"", "g", 2, false}, {"b", "g", 1, false}, {"b", "", 3, false},
		{"g", "m", 0, false},
	} {
		lo, hi := []byte(c.lo), []byte(c.hi)
		if ops, serves := len(part.In(lo, hi)), part.Serves(lo, hi); ops != c.ops || serves != c.serves {
			t.Errorf("%+v: got %d operations, and %v", c, ops, serves)
		}
	}
}

func TestValidateNamesWhatIsWrongWithATransaction(t *testing.T) {
	puts := func(n, valueBytes int) (ops []Op) {
		for i := range n {
			ops = append(ops, Op{Key: fmt.Appendf(nil, "%04d", i), Value: make([]byte, valueBytes)})
		}
		return ops
	}
	if err := (&Txn{Ops: puts(MaxTxnKeys, MaxTxnBytes/MaxTxnKeys-4)}).Validate(); err != nil {
		t.Errorf("the largest transaction: %v", err)
	}
	for want, change := range map[string]func(*Txn){
		"writes nothing":    func(x *Txn) { x.Ops = x.Ops[2:3] },
		"twice":             func(x *Txn) { x.Ops[1].Key = x.Ops[0].Key },
		"ascending":         func(x *Txn) { x.Ops[1].Key = []byte("z") },
		"at most 128":       func(x *Txn) { x.Ops = puts(MaxTxnKeys+1, 0) },
		"at most 2097152":   func(x *Txn) { x.Ops = puts(MaxTxnKeys, MaxTxnBytes/MaxTxnKeys-3) },
		"keys have 1":       func(x *Txn) { x.Ops[0].Key = nil },
		"only a put":        func(x *Txn) { x.Ops[0].Withheld = new(Hash) },
		"needs a condition": func(x *Txn) { x.Ops[2].Condition = Always },
		"no operation":      func(x *Txn) { x.Ops, x.Before = x.Ops[:1], 1 },
		"and no others":     func(x *Txn) { x.After = 1 },
		"values of its own": func(x *Txn) { x.Ops[1].Value, x.Ops[1].Withheld = nil, new(Hash) },
		"unknown operation": func(x *Txn) { x.Ops[2].Kind++ },
		"unknown condition": func(x *Txn) { x.Ops[2].Condition++ },
	} {
		x := sampleTxn()
		change(x)
		if err := x.Validate(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func FuzzTxn(f *testing.F) {
	f.Add(codec.Append(nil, sampleTxn()))
	f.Add(codec.Append(nil, new(sampleTxn().Part(nil, []byte("g")))))
	f.Fuzz(func(t *testing.T, data []byte) {
		var x Txn
		if codec.Decode(data, &x) != nil {
			return
		}
		if !bytes.Equal(codec.Append(nil, &x), data) {
			t.Errorf("%x is a second encoding of %+v", data, x)
		}
		if part := x.Part([]byte("b"), []byte("n")); x.Validate() == nil && part.Digest() != x.Digest() {
			t.Errorf("a part of %+v has another digest", x)
		}
	})
}
