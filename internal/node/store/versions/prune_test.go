package versions_test

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/node/store/versions"
)

func TestDiskUseLevelsOff(t *testing.T) {
	for _, pins := range [][]uint64{nil, {3}} {
		options := testOptions(16, 16)
		options.MemoryBytes = 1 << 20
		s := openStore(t, vfs.NewMem(), options)
		v, rng := s.Empty(0, nil, nil), rand.New(rand.NewPCG(1, 1))
		const records, perEpoch, window, epochs, valueBytes = 200, 50, 10, 1000, 1000
		v = seal(t, s, v, puts(0, records, []byte("x")))
		var peak int64
		for range epochs {
			first := rng.IntN(records - perEpoch)
			v = seal(t, s, v, puts(first, first+perEpoch, binaryValue(rng, valueBytes)))
			peak = max(peak, s.Stats().DiskBytes)
			s.Prune(0, v.Seq()-min(v.Seq(), window), pins)
			tidy(t, s)
		}
		if got, most := s.EditCount(0), window+2*versions.MaxChainEdits; got > most {
			t.Errorf("pins %v: %d edits remain, want at most %d", pins, got, most)
		}
		if most := int64(2 * (2*records + window*perEpoch) * valueBytes); peak > most {
			t.Errorf("pins %v: the files grew to %d bytes, want at most %d", pins, peak, most)
		}
	}
}

func TestAnIdleStoreGivesRoomBack(t *testing.T) {
	for name, remove := range map[string]func(*store.Store, *store.Version) error{
		"drop": func(s *store.Store, _ *store.Version) error { return s.Drop(0) },
		"delete": func(s *store.Store, v *store.Version) error {
			s.Prune(0, seal(t, s, v, puts(0, 4000, nil)).Seq(), nil)
			return nil
		},
	} {
		s := openStore(t, vfs.NewMem(), testOptions(16, 16))
		v := seal(t, s, s.Empty(0, nil, nil), puts(0, 4000, make([]byte, 1000)))
		tidy(t, s)
		check(t, remove(s, v))
		tidy(t, s)
		if got := s.Stats().DiskBytes; got > 100<<10 {
			t.Errorf("%s: the files still take %d bytes", name, got)
		}
	}
}

func TestPrunedVersionIsNotDamage(t *testing.T) {
	options := testOptions(8, 16)
	options.MemoryBytes = 1
	s := openStore(t, vfs.NewMem(), options)
	old := seal(t, s, s.Empty(0, nil, nil), puts(0, 20, []byte("old")))
	v := seal(t, s, old, puts(0, 20, []byte("new")))
	if _, err := s.Retain(old.Shard(), old.Seq()); err != nil {
		t.Fatal(err)
	}
	s.Prune(0, 2, nil)
	tidy(t, s)
	if _, err := contents(s, old); err != nil {
		t.Errorf("a held version gave %v", err)
	}
	s.Prune(0, 3+versions.RetainEpochs, nil)
	tidy(t, s)
	_, atErr := s.At(0, 1)
	_, readErr := contents(s, old)
	check(t, s.Drop(0))
	_, dropErr := contents(s, v)
	for _, err := range []error{atErr, readErr, dropErr, s.Commit([]store.VersionEdit{{To: apply(t, s, v, nil)}})} {
		if !errors.Is(err, store.ErrNotKept) {
			t.Errorf("got %v, want ErrNotKept", err)
		}
	}
}
