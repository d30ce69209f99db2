package backup

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
	"github.com/shardroot/shardroot/internal/node/repair"
	"github.com/shardroot/shardroot/internal/node/replica"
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
	return c.Verifier, partOf(tb, c, c.Seal(writes...), verify.Shard{Hi: []byte("g")})
}

func partOf(tb testing.TB, c *readstest.Cluster, epoch uint64, shard verify.Shard) [][]byte {
	tb.Helper()
	reads := c.Nodes[0].Reads
	root, err := reads.Root(epoch)
	if err != nil {
		tb.Fatal(err)
	}
	items := [][]byte{codec.Append(nil, &partHeader{root.Signed, shard})}
	for q, more := (verify.Question{Start: shard.Lo, End: shard.Hi}), true; more; {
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
	return items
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
		spares := &Spares{Dir: t.TempDir(), Params: v.Key().Params(), PageRecords: 4}
		if err := os.WriteFile(partPath(spares.Dir, 0), data, 0o600); err != nil {
			t.Fatal(err)
		}
		_ = spares.try(&wire.ShardState{Hi: []byte("g")}, func(call repair.Call) error {
			list, _ := wire.As[*wire.RepairPages](call(&wire.RepairRequest{Part: wire.PagesPart}))
			for i := range list.Pages {
				if got, err := wire.As[*wire.RepairRecords](call(&wire.RepairRequest{Part: wire.RecordsPart, Pages: []uint32{uint32(i)}})); err == nil {
					_, _ = call(&wire.RepairRequest{Part: wire.ValuesPart, Records: got.Pages[0]})
				}
			}
			return replica.ErrDiverged
		})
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
