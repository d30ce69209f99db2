package store_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/node/store/rows"
)

// manyEpochs returns a store with a large first version, and twenty more that each change one record.
func manyEpochs(t *testing.T, options store.Options) (s *store.Store, versions []*store.Version) {
	s = openStore(t, vfs.NewMem(), options)
	versions = []*store.Version{seal(t, s, s.Empty(0, nil, nil), puts(0, 2000, bytes.Repeat([]byte("shared"), 100)))}
	for i := range 20 {
		versions = append(versions, seal(t, s, versions[i], puts(90*i, 90*i+1, []byte("changed"))))
	}
	return s, versions
}

func TestPastVersionsInOrderCostWhatTheyChanged(t *testing.T) {
	options := testOptions(16, 16, 16)
	options.MemoryBytes = 256 << 10
	peer, versions := manyEpochs(t, options)
	s := openStore(t, vfs.NewMem(), options)
	repairTo(t, s, peer, versions[20])
	for _, step := range []struct {
		name string
		do   func(*store.Version) error
	}{
		{"copying", func(v *store.Version) error { return copyVersion(s, s.Backfill, peer, v) }},
		{"checking", func(v *store.Version) error { return s.CheckNext(0, v.Seq()) }},
	} {
		check(t, step.do(versions[0]))
		tidy(t, s)
		before := s.Stats().ReadBytes
		for _, v := range versions[1:20] {
			check(t, step.do(v))
		}
		if read, all := s.Stats().ReadBytes-before, uint64(versions[0].Bytes()); read > 2*all {
			t.Errorf("%s 19 changed records read %d bytes, of a shard of %d", step.name, read, all)
		}
	}
	for _, want := range versions {
		check(t, s.Check(0, want.Seq()))
		v, err := s.At(0, want.Seq())
		if check(t, err); v.Totals() != want.Totals() {
			t.Errorf("batch %d counts %v, want %v", v.Seq(), v.Totals(), want.Totals())
		}
	}
}

// Batch 3 undoes batch 2, so its pages are those of batch 1. But the disk has a row of batch 2.
func TestACopyInOrderSeesRowsThatNoDigestShows(t *testing.T) {
	options := testOptions(4, 32)
	peer, s := openStore(t, vfs.NewMem(), options), openStore(t, vfs.NewMem(), options)
	first := seal(t, peer, peer.Empty(0, nil, nil), puts(0, 16, []byte("usual")))
	second := seal(t, peer, first, puts(0, 1, []byte("changed")))
	third := seal(t, peer, second, puts(0, 1, []byte("usual")))
	repairTo(t, s, peer, seal(t, peer, third, puts(15, 16, []byte("newest"))))
	check(t, copyVersion(s, s.Backfill, peer, second))
	check(t, copyVersion(s, s.Backfill, peer, first))
	check(t, copyVersion(s, s.Backfill, peer, third))
	check(t, s.Check(0, 3))
}

func TestACheckInOrderFindsDamageThatNoDigestShows(t *testing.T) {
	fs := vfs.NewMem()
	s := openStore(t, fs, smallFiles())
	v := seal(t, s, s.Empty(0, nil, nil), puts(0, 16, []byte("usual")))
	for _, value := range []string{"changed", "usual", "newest"} {
		v = seal(t, s, v, puts(0, 1, []byte(value)))
	}
	for _, path := range filesOf(t, fs, rows.LogSuffix) {
		editFile(t, fs, path, func(data []byte) []byte {
			copy(data[bytes.LastIndex(data, []byte("usual")):], "wrong")
			return data
		})
	}
	s = openStore(t, fs, smallFiles())
	check(t, s.CheckNext(0, 1))
	if err := s.CheckNext(0, 3); !errors.Is(err, store.ErrDamaged) {
		t.Errorf("a version with a bad value gives %v", err)
	}
}
