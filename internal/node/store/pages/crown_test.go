package pages_test

import (
	"maps"
	"math/rand/v2"
	"testing"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
)

// Pages as large as these have crowns, which must outlast splits, merges and abandoned batches.
func TestLargePagesStayRightThroughSmallBatches(t *testing.T) {
	s, random := openStore(t, vfs.NewMem(), testOptions(80, 16, 4)), rand.New(rand.NewPCG(1, 2))
	v, want := s.Empty(0, nil, nil), map[string]string{}
	for batch := range 1500 {
		writes := make([]wire.Write, 1+random.IntN(4))
		for i := range writes {
			n := random.IntN(600)
			writes[i] = wire.Write{Key: append(numbered(n), make([]byte, n%7/6)...), Delete: random.IntN(10) < 1+batch/1100*8}
			if !writes[i].Delete {
				writes[i].Value = numbered(batch)
			}
		}
		if random.IntN(10) == 0 {
			apply(t, s, v, writes)
			continue
		}
		v = seal(t, s, v, writes)
		for _, w := range writes {
			applyToMap(want, w)
		}
		if batch%10 != 0 {
			continue
		}
		got, err := contents(s, v)
		if check(t, err); !maps.Equal(got, want) {
			t.Fatalf("batch %d: got %d records that differ from the %d written", batch, len(got), len(want))
		}
	}
	crowns := 0
	for _, c := range s.Cache(0).Crowns() {
		if c != (page.Crown{}) {
			crowns++
		}
	}
	if crowns == 0 {
		t.Error("no page has a crown")
	}
}

func TestAReaderUsesACrownUnlessItIsDamaged(t *testing.T) {
	s := openStore(t, vfs.NewMem(), testOptions(128, 4, 4))
	v := seal(t, s, s.Empty(0, nil, nil), puts(0, 100, []byte("x")))
	v = seal(t, s, v, puts(0, 1, []byte("y")))
	for _, damaged := range []bool{false, true} {
		if damaged {
			(*[unsafe.Sizeof(page.Crown{})]byte)(unsafe.Pointer(&s.Cache(0).Crowns()[0]))[100] ^= 1
		}
		for i := range 100 {
			want, got := look(s, v, numbered(i)), []store.Lookup{{Version: v, Key: numbered(i), UpperNodes: new(page.UpperNodes)}}
			done, l := s.Look(got), &got[0]
			if l.Err != nil || l.PageRead || (l.UpperNodes == nil) != damaged {
				t.Fatalf("damaged=%v, key %d: error %v, read %v, upper nodes %v", damaged, i, l.Err, l.PageRead, l.UpperNodes != nil)
			}
			for from, to := 0, 100; to-from > 1; {
				middle := page.Middle(from, to)
				if l.Tree.Subtree(from, middle) != want.Tree.Subtree(from, middle) && i >= middle ||
					l.Tree.Subtree(middle, to) != want.Tree.Subtree(middle, to) && i < middle {
					t.Fatalf("damaged=%v: key %d has a wrong path", damaged, i)
				} else if i < middle {
					to = middle
				} else {
					from = middle
				}
			}
			done()
		}
	}
}
