package httpwire

import (
	"bytes"
	"errors"
	"io"
	"reflect"
	"slices"
	"strings"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/verify"
)

func TestQueryRoundTrip(t *testing.T) {
	want := Query{
		Registry: "0123456789abcdef", Key: []byte("a&b=\xff"), Start: []byte("s"), End: []byte("t"), Limit: 5, KeysOnly: true, Descending: true, Shared: true, Attempt: 2,
		Epoch: Some(9), MinEpoch: 2, Have: Some(0), Signed: true, Local: true, Tried: []wire.Peer{3, 1}, Binary: true,
		OldSize: 1, NewSize: 2, Since: 3, Shard: Some(0), Detail: true,
		IfAbsent: true, IfValueHash: make([]byte, 32), ID: FormatID(wire.RequestID{Epoch: 7, Nonce: [16]byte{1}}), Wait: MaxWait,
	}
	var got Query
	if err := got.Parse(want.Encode()); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v; want %+v", got, err, want)
	}
	if id, ok := got.RequestID(); !ok || id.Epoch != 7 || id.Nonce[0] != 1 {
		t.Errorf("got the id %v", id)
	}
}

func TestBadQueries(t *testing.T) {
	for _, raw := range []string{
		"key=%zz", "key_hex=6", "key=a&key=b", "epoch=", "epoch=-1", "epoch=18446744073709551615", "limit=10001",
		"registry=abc", "registry=0123456789abcde-", "epoch=1&min_epoch=2", "format=xml", "signed=maybe", "id=00", "wait_ms=30001", "Key=a",
		strings.Repeat("tried=1&", MaxTried+1),
	} {
		if err := new(Query).Parse(raw); err == nil {
			t.Errorf("%s was accepted", raw)
		}
	}
}

func TestPrefix(t *testing.T) {
	for raw, want := range map[string]string{"prefix=a/": "a0", "prefix_hex=61ff": "b", "prefix_hex=ffff": "", "prefix=a/&end=a/5": "a/5", "prefix=a/&end=b": "a0"} {
		var q Query
		if err := q.Parse(raw); err != nil || string(q.End) != want {
			t.Errorf("%s: got the end %q, %v; want %q", raw, q.End, err, want)
		}
	}
}

func TestCutFrameIsNotTheEnd(t *testing.T) {
	frame := (&Results{Decided: []Decided{{Index: 1}}}).AppendFrame(nil)
	for n := 1; n < len(frame); n++ {
		if _, err := ReadResults(bytes.NewReader(frame[:n])); err == nil || errors.Is(err, io.EOF) {
			t.Errorf("%d of %d bytes: got %v", n, len(frame), err)
		}
	}
}

// A query that parses keeps its meaning through a redirect, which encodes it again.
func FuzzQuery(f *testing.F) {
	f.Add("key=a%2F1&epoch=3&have=1&format=bin")
	f.Add("prefix_hex=61ff&limit=7&keys_only=true&tried=4")
	f.Fuzz(func(t *testing.T, raw string) {
		var first, second Query
		if first.Parse(raw) != nil {
			return
		}
		if err := second.Parse(first.Encode()); err != nil || second.Encode() != first.Encode() {
			t.Errorf("%q became %q, then %q, %v", raw, first.Encode(), second.Encode(), err)
		}
	})
}

func FuzzBodies(f *testing.F) {
	head := Head{Epoch: 3, SignedRoot: []byte("root"), Consistency: make([]tlog.Hash, 1)}
	samples := []codec.Walker{
		&Answer{Head: head, Proof: []byte("proof")},
		&Questions{Items: []Question{{Key: []byte("k"), Epoch: Some(2)}}},
		&Answers{Head: head, Items: []Item{{Code: NotHeld}}},
		&Spans{Spans: []verify.Span{{End: []byte("k")}}},
		&Watched{Spans: []HeldSpan{{Span: verify.Span{End: []byte("k")}, HeldEnd: 3, Sum: SumOf(nil)}}},
		&Survey{Parts: Parts{Head: head, Parts: make([]verify.Part, 1)}, Newest: 4},
		&Keys{Keys: [][]byte{{1}}},
		&Parts{Head: head, Parts: []verify.Part{{Indexes: []int{1}, Proof: []byte("proof")}}},
		&Consistency{Proof: head.Consistency},
		&Map{wire.Map{Routes: []wire.Route{{Members: []wire.Peer{1}}}}},
		&Commitments{Head: head, Shards: make([]ShardCommitment, 1)},
		&Pages{Head: head, Pages: []Page{{Records: []Record{{Key: []byte("k")}}}}},
		&Writes{Writes: []wire.Write{{Key: []byte("k")}}},
		&Writes{Parts: []wire.Txn{{
			Ops:   []wire.Op{{Key: []byte("k")}, {Key: []byte("l"), Withheld: new(wire.Hash)}},
			Proof: wire.WriteProof{Group: &wire.Group{Signer: new(wire.Signer)}},
		}}},
		&Writes{Writes: []wire.Write{{
			ID: wire.RequestID{Bound: true}, Key: []byte("k"), Proof: wire.WriteProof{Group: &wire.Group{Signer: new(wire.Signer), Deadline: 300}},
		}}},
		&Results{Decided: make([]Decided, 2)},
		&Inquiry{Items: []Inquired{{Key: []byte("k"), IDEpoch: 3}}},
		&ProvenResults{Results{Decided: make([]Decided, 1)}, Proven{[]byte("statement"), []byte("proof")}},
		&ProvenProgress{Progress{Runs: make([]Run, 1)}, Proven{[]byte("statement"), []byte("proof")}},
		&CosignedRequest{MinSize: 3, Need: 1, KeyHashes: make([][4]byte, 2)},
	}
	for _, sample := range samples {
		f.Add(codec.Append(nil, sample))
	}
	f.Add(new(Results).AppendFrame(nil))
	f.Add(codec.Append(nil, &unsignedBody{{Write: wire.Write{Key: []byte("k")}, sum: 1}}))
	f.Add([]byte{signedWrites, 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, sample := range samples {
			body := reflect.New(reflect.TypeOf(sample).Elem()).Interface().(codec.Walker)
			if codec.Decode(data, body) == nil && !bytes.Equal(encodeAgain(t, body, data), data) {
				t.Errorf("a %T has two encodings", body)
			}
		}
		if r, err := ReadResults(bytes.NewReader(data)); err == nil && !bytes.HasPrefix(data, r.AppendFrame(nil)) {
			t.Error("a frame has two encodings")
		}
	})
}

// An unsignedBody is a batch of unsigned writes as it was sent, whether or not its checksums are right.
type unsignedBody []summedWrite

type summedWrite struct {
	wire.Write
	sum uint32
}

func (b *unsignedBody) Walk(c *codec.C) {
	c.Versions(new(uint8(unsignedWrites)), unsignedWrites)
	walkAtMost(c, (*[]summedWrite)(b), MaxBatchWrites, func(w *summedWrite, c *codec.C) {
		w.Walk(c)
		codec.Uint(c, &w.sum)
	})
}

// encodeAgain encodes a body that was decoded from data. It takes from data only what Writes drops
// on purpose: the version of an empty batch, and the key and checksum of a damaged write.
func encodeAgain(t *testing.T, body codec.Walker, data []byte) []byte {
	m, ok := body.(*Writes)
	if ok && m.Len() == 0 && data[0] == signedWrites {
		return append([]byte{signedWrites}, codec.Append(nil, m)[1:]...)
	}
	var sent unsignedBody
	if !ok || codec.Decode(data, &sent) != nil || len(sent) != len(m.Writes) ||
		!slices.ContainsFunc(sent, func(w summedWrite) bool { return w.sum != checksum(&w.Write) }) {
		return codec.Append(nil, body)
	}
	for i, w := range m.Writes {
		if sent[i].sum != checksum(&sent[i].Write) {
			if w.Key != nil {
				t.Errorf("write %d is damaged, and has kept its key", i)
			}
			w.Key = sent[i].Key
		}
		sent[i].Write = w
	}
	return codec.Append(nil, &sent)
}
