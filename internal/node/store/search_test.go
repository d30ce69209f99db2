package store

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestDirectoriesFindKeysOfEveryKind(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	kinds := []func() []byte{
		func() []byte { return binary.BigEndian.AppendUint64(nil, rng.Uint64())[:2+rng.IntN(7)] },
		func() []byte { return binary.BigEndian.AppendUint64(nil, rng.Uint64()>>rng.IntN(4)) },
		func() []byte { return fmt.Appendf(nil, "%d/a-long-name@%d", rng.IntN(9), rng.IntN(1e4)) },
		func() []byte { return append([]byte{byte(rng.IntN(256))}, make([]byte, rng.IntN(12))...) },
	}
	for kind, anyKey := range kinds {
		for _, pages := range []int{1, 2, 50, 3000} {
			fences := [][]byte{nil}
			for range pages - 1 {
				fences = append(fences, anyKey())
			}
			slices.SortFunc(fences, bytes.Compare)
			var d directory
			for slot, fence := range slices.CompactFunc(fences, bytes.Equal) {
				d.add(uint32(slot), fence)
			}
			d.addFence(nil)
			for range 2000 {
				key := [][]byte{anyKey(), d.fence(rng.IntN(d.len()))}[rng.IntN(2)]
				i := d.find(key)
				if !page.Within(key, d.fence(i), d.fence(i+1)) || d.findFrom(rng.IntN(i+1), key) != i {
					t.Fatalf("kind %d, %d pages: %x is not in page %d, or findFrom differs", kind, pages, key, i)
				}
			}
		}
	}
}

func TestAnOldPageThatHasOnlyGainedIsNotRead(t *testing.T) {
	s := openStore(t, vfs.NewMem(), testOptions(4, 8, 16, 16))
	old := seal(t, s, s.Empty(0, nil, nil), puts(0, 2000, []byte("x")))
	seal(t, s, old, append(puts(900, 901, []byte("y")), wire.Write{Key: append(numbered(30), 0), Value: []byte("y")}))
	for number, wantRead := range map[int]bool{30: false, 500: false, 900: true} {
		part, err := s.Around(0, old.Seq(), numbered(number))
		check(t, err)
		if !part.Bare() {
			t.Fatal("the version is not bare")
		}
		if l := look(s, part, numbered(number)); l.Err != nil || string(l.Value) != "x" || l.PageRead != wantRead {
			t.Errorf("key %d is %q (%v), and its page was read: %v, want %v", number, l.Value, l.Err, l.PageRead, wantRead)
		}
	}
}

func TestWrongValuesAreDropped(t *testing.T) {
	var records []page.Record
	var values [][]byte
	for i := range 3 * checkedAtOnce {
		records = append(records, page.Record{ValueHash: sha256.Sum256(numbered(i))})
		values = append(values, [][]byte{numbered(i), numbered(i + 1), nil}[i%3])
	}
	dropWrong(values, records)
	for i, value := range values {
		if (value != nil) != (i%3 == 0) {
			t.Fatalf("value %d is %q, want only every third to stay", i, value)
		}
	}
}
