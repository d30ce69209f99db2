package versions_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/node/store/versions"
)

// largeShard seals batches of all sizes that split and merge the pages of a large shard.
func largeShard(t *testing.T, s *store.Store, rng *rand.Rand, keys int) (all []*store.Version) {
	v := seal(t, s, s.Empty(0, nil, nil), puts(0, keys/2, []byte("x")))
	for range 90 {
		var writes []wire.Write
		for range rng.IntN(1 << rng.IntN(9)) {
			first, value := rng.IntN(keys), [][]byte{nil, binaryValue(rng, 3)}[rng.IntN(2)]
			writes = append(writes, puts(first, first+1+rng.IntN(6), value)...)
		}
		v = seal(t, s, v, writes)
		all = append(all, v)
	}
	return all
}

func TestAPartialVersionAgreesWithTheWhole(t *testing.T) {
	t.Run("as written", func(t *testing.T) { testPartialVersions(t, false, 0) })
	t.Run("after a restart", func(t *testing.T) { testPartialVersions(t, true, 0) })
	t.Run("after a restart and more batches", func(t *testing.T) { testPartialVersions(t, true, 3) })
}

func testPartialVersions(t *testing.T, restart bool, moreBatches int) {
	const keys = 6000
	fs := vfs.NewMem()
	s, rng := openStore(t, fs, testOptions(4, 8, 16, 16)), rand.New(rand.NewPCG(1, 1))
	all := largeShard(t, s, rng, keys)
	if restart {
		check(t, s.Close())
		s = openStore(t, fs, testOptions(4, 8, 16, 16))
		v, _, err := s.Load(0)
		check(t, err)
		for i := range moreBatches {
			v = seal(t, s, v, puts(100*i, 100*i+50, nil))
			all = append(all, v)
		}
	}
	s.Prune(0, all[30].Seq(), nil)
	tidy(t, s)
	if _, err := s.Around(0, all[29].Seq(), numbered(0)); !errors.Is(err, store.ErrNotKept) {
		t.Errorf("a pruned version gave %v, want ErrNotKept", err)
	}
	for _, whole := range all[30 : len(all)-1] {
		for range 100 {
			key := numbered(rng.IntN(keys + 10))
			part, err := s.Around(0, whole.Seq(), key)
			check(t, err)
			found := look(s, part, key)
			for slot := range part.Values().All() {
				if slot/versions.RunSlots != whole.Slot(key)/versions.RunSlots {
					t.Fatalf("batch %d: the whole page list was read", whole.Seq())
				}
			}
			i := whole.PageOf(key)
			if lo, hi := part.Range(); part.Slot(key) != whole.Slot(key) || !bytes.Equal(lo, whole.Dir().Fence(i)) || !bytes.Equal(hi, whole.Dir().Fence(i+1)) {
				t.Fatalf("batch %d: %s is in slot %d from %s to %s, want %+v", whole.Seq(), key, part.Slot(key), lo, hi, whole.PageInfo(i))
			}
			for slot := whole.Slot(key) / versions.RunSlots * versions.RunSlots; slot/versions.RunSlots == whole.Slot(key)/versions.RunSlots; slot++ {
				if part.Values().Get(slot) != whole.Values().Get(slot) {
					t.Fatalf("batch %d: slot %d has the wrong digest", whole.Seq(), slot)
				}
			}
			if got, want := found, look(s, whole, key); got.Err != nil || !bytes.Equal(got.Value, want.Value) {
				t.Fatalf("batch %d: %s is %q (%v), want %q", whole.Seq(), key, got.Value, got.Err, want.Value)
			}
		}
	}
	if check(t, s.Drop(0)); s.Budget().History.Load() != 0 {
		t.Errorf("a dropped shard has %d bytes of history", s.Budget().History.Load())
	}
}

func TestAPartialVersionSurvivesAFlippedBit(t *testing.T) {
	fs := vfs.NewMem()
	s := openStore(t, fs, testOptions(4, 8, 16, 16))
	old := seal(t, s, s.Empty(0, nil, nil), puts(0, 2000, []byte("x")))
	seal(t, s, old, puts(0, 1, []byte("y")))
	part, err := s.Around(0, old.Seq(), numbered(0))
	check(t, err)
	piece := s.Pieces(0, old.Seq(), 0)[0]
	f, err := fs.OpenReadWrite(filesOf(t, fs, store.EditsSuffix)[0], vfs.WriteCategoryUnspecified)
	check(t, err)
	_, err = f.WriteAt([]byte{byte(old.Values().Get(0)[0]) ^ 1}, piece.At.Offset()+4)
	check(t, errors.Join(err, f.Close()))
	if err := look(s, part, numbered(0)).Err; err != nil || part.Values().Get(0) != old.Values().Get(0) {
		t.Errorf("got a wrong digest (%v)", err)
	}
}
