package store

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// largeShard seals batches of all sizes that split and merge the pages of a large shard.
func largeShard(t *testing.T, s *Store, rng *rand.Rand, keys int) (versions []*Version) {
	v := seal(t, s, s.Empty(0, nil, nil), puts(0, keys/2, []byte("x")))
	for range 90 {
		var writes []wire.Write
		for range rng.IntN(1 << rng.IntN(9)) {
			first, value := rng.IntN(keys), [][]byte{nil, binaryValue(rng, 3)}[rng.IntN(2)]
			writes = append(writes, puts(first, first+1+rng.IntN(6), value)...)
		}
		v = seal(t, s, v, writes)
		versions = append(versions, v)
	}
	return versions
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
	versions := largeShard(t, s, rng, keys)
	if restart {
		check(t, s.Close())
		s = openStore(t, fs, testOptions(4, 8, 16, 16))
		v, _, err := s.Load(0)
		check(t, err)
		for i := range moreBatches {
			v = seal(t, s, v, puts(100*i, 100*i+50, nil))
			versions = append(versions, v)
		}
	}
	s.Prune(0, versions[30].Seq(), nil)
	tidy(t, s)
	if _, err := s.Around(0, versions[29].Seq(), numbered(0)); !errors.Is(err, ErrNotKept) {
		t.Errorf("a pruned version gave %v, want ErrNotKept", err)
	}
	for _, whole := range versions[30 : len(versions)-1] {
		for range 100 {
			key := numbered(rng.IntN(keys + 10))
			part, err := s.Around(0, whole.Seq(), key)
			check(t, err)
			found := look(s, part, key)
			for slot := range part.values.All() {
				if slot/runSlots != whole.Slot(key)/runSlots {
					t.Fatalf("batch %d: the whole page list was read", whole.Seq())
				}
			}
			i := whole.PageOf(key)
			if lo, hi := part.Range(); part.Slot(key) != whole.Slot(key) || !bytes.Equal(lo, whole.dir.fence(i)) || !bytes.Equal(hi, whole.dir.fence(i+1)) {
				t.Fatalf("batch %d: %s is in slot %d from %s to %s, want %+v", whole.Seq(), key, part.Slot(key), lo, hi, whole.PageInfo(i))
			}
			for slot := whole.Slot(key) / runSlots * runSlots; slot/runSlots == whole.Slot(key)/runSlots; slot++ {
				if part.values.Get(slot) != whole.values.Get(slot) {
					t.Fatalf("batch %d: slot %d has the wrong digest", whole.Seq(), slot)
				}
			}
			if got, want := found, look(s, whole, key); got.Err != nil || !bytes.Equal(got.Value, want.Value) {
				t.Fatalf("batch %d: %s is %q (%v), want %q", whole.Seq(), key, got.Value, got.Err, want.Value)
			}
		}
	}
	if check(t, s.Drop(0)); s.cache.history.Load() != 0 {
		t.Errorf("a dropped shard has %d bytes of history", s.cache.history.Load())
	}
}

func TestAPartialVersionSurvivesAFlippedBit(t *testing.T) {
	fs := vfs.NewMem()
	s := openStore(t, fs, testOptions(4, 8, 16, 16))
	old := seal(t, s, s.Empty(0, nil, nil), puts(0, 2000, []byte("x")))
	seal(t, s, old, puts(0, 1, []byte("y")))
	part, err := s.Around(0, old.Seq(), numbered(0))
	check(t, err)
	piece := s.shards[0].piecesOf(old.Seq(), 0)[0]
	f, err := fs.OpenReadWrite(filesOf(t, fs, stepsSuffix)[0], vfs.WriteCategoryUnspecified)
	check(t, err)
	_, err = f.WriteAt([]byte{byte(old.values.Get(0)[0]) ^ 1}, piece.at.Offset()+4)
	check(t, errors.Join(err, f.Close()))
	if err := look(s, part, numbered(0)).Err; err != nil || part.values.Get(0) != old.values.Get(0) {
		t.Errorf("got a wrong digest (%v)", err)
	}
}
