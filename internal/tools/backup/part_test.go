package backup

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
	"github.com/shardroot/shardroot/verify"
)

const sampleRecords = 12

// sample returns the items of a part in which pages span segments.
func sample(tb testing.TB) (*verify.Verifier, [][]byte) {
	tb.Helper()
	c := readstest.New(tb, readstest.Options{PageRecords: 4})
	var writes []wire.Write
	for i := range sampleRecords {
		writes = append(writes, readstest.Put(fmt.Sprint("a", i), strings.Repeat("v", i)))
	}
	epoch, reads := c.Seal(writes...), c.Nodes[0].Reads
	root, err := reads.Root(epoch)
	if err != nil {
		tb.Fatal(err)
	}
	items := [][]byte{codec.Append(nil, &partHeader{root.Signed, verify.Shard{Hi: []byte("g")}})}
	for q, more := (verify.Question{End: []byte("g")}), true; more; {
		segment, err := reads.Range(nil, epoch, proof.Question{Start: q.Start, End: q.End, Limit: 5})
		if err != nil {
			tb.Fatal(err)
		}
		proven, err := c.Verifier.CheckSegment(root.Root, q, segment)
		if err != nil {
			tb.Fatal(err)
		}
		items = append(items, segment)
		q, more = q.After(proven)
	}
	return c.Verifier, items
}

func join(items ...[]byte) []byte {
	var file bytes.Buffer
	for _, item := range items {
		_ = writeItem(&file, item) // A buffer takes everything.
	}
	return file.Bytes()
}

func checkBytes(v *verify.Verifier, data []byte) (Part, error) {
	p, err := parsePart(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		return Part{}, err
	}
	return p.check(v)
}

func TestEveryDamageToAPartIsNoticed(t *testing.T) {
	v, items := sample(t)
	good := join(items...)
	if p, err := checkBytes(v, good); err != nil || p.Records != sampleRecords {
		t.Fatalf("got %+v and %v, want %d records", p, err, sampleRecords)
	}
	bad := map[string][]byte{
		"a segment dropped":  join(items[0], items[1], items[3]),
		"the last dropped":   join(items[:3]...),
		"a segment repeated": join(append(items, items[3])...),
		"no segment":         join(items[0]),
	}
	for i := range good {
		bad[fmt.Sprint("cut at ", i)] = good[:i]
		flipped := bytes.Clone(good)
		flipped[i] ^= 1
		bad[fmt.Sprint("a bit of byte ", i)] = flipped
	}
	for name, data := range bad {
		if _, err := checkBytes(v, data); !errors.Is(err, verify.ErrInvalid) {
			t.Errorf("%s: got %v, want ErrInvalid", name, err)
		}
	}
}

func FuzzPart(f *testing.F) {
	v, items := sample(f)
	f.Add(join(items...))
	f.Fuzz(func(t *testing.T, data []byte) {
		if p, err := checkBytes(v, data); err == nil && p.Records != sampleRecords {
			t.Errorf("got %d records, want %d", p.Records, sampleRecords)
		}
		// A node reads a part without checking it, and must survive whatever repair asks.
		p, err := parsePart(bytes.NewReader(data), int64(len(data)))
		if err != nil {
			return
		}
		peer, err := newStandIn(p, v.Key().Params())
		if err != nil {
			return
		}
		for i := range peer.pages {
			if records, err := peer.pageRecords(i); err == nil {
				_, _ = peer.values(records)
			}
		}
	})
}

func FuzzManifest(f *testing.F) {
	f.Add(codec.Append(nil, &manifest{[]byte("root"), []verify.Shard{{Hi: []byte("g")}, {Number: 1, Lo: []byte("g")}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var m manifest
		if codec.Decode(data, &m) == nil && !bytes.Equal(codec.Append(nil, &m), data) {
			t.Errorf("%x has a second encoding", data)
		}
	})
}
