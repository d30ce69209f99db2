package store_test

import (
	"errors"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"weak"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
)

func TestBadCallsAreRefused(t *testing.T) {
	fs := vfs.NewMem()
	s := openStore(t, fs, testOptions(8, 4))
	first := seal(t, s, s.Empty(0, []byte("b"), []byte("m")), puts(0, 3, []byte("x")))
	v := seal(t, s, first, nil)
	applying := func(seq uint64, key string) error {
		_, _, err := s.Apply(v, seq, []wire.Write{{Key: []byte(key)}})
		return err
	}
	splitting := func(at string, child uint32) error {
		_, _, err := s.Split(v, 3, []byte(at), child)
		return err
	}
	for name, err := range map[string]error{
		"old seq": applying(2, "c"), "key below": applying(3, "a"), "key above": applying(3, "m"),
		"long key":    applying(3, "c"+string(make([]byte, wire.MaxKeyBytes))),
		"split at lo": splitting("b", 1), "split at hi": splitting("m", 1),
		"split to itself": splitting("c", 0), "split to no shard": splitting("c", 8),
		"commit backwards": s.Commit([]store.VersionEdit{{To: first}}),
	} {
		if err == nil {
			t.Errorf("%s: got no error", name)
		}
	}
	if _, _, err := s.Load(1); !errors.Is(err, store.ErrNotFound) {
		t.Errorf("Load of another shard gave %v, want ErrNotFound", err)
	}
	check(t, s.Close())
	other := testOptions(8, 4)
	other.Params.ID[0]++
	if _, err := store.Open(fs, "store", other); err == nil || errors.Is(err, store.ErrDamaged) {
		t.Errorf("opening another registry's store gave %v, want a refusal", err)
	}
}

func TestCommittedChangesAreFreed(t *testing.T) {
	s := openStore(t, vfs.NewMem(), testOptions(8, 16))
	value := new([1000]byte)
	alive := weak.Make(value)
	first := apply(t, s, s.Empty(0, nil, nil), puts(0, 1, value[:]))
	second := apply(t, s, first, puts(1, 2, []byte("x")))
	third := apply(t, s, second, puts(2, 3, []byte("x")))
	check(t, s.Commit([]store.VersionEdit{{To: second}}))
	runtime.GC()
	if alive.Value() != nil {
		t.Error("a committed value is still referenced")
	}
	for _, v := range []*store.Version{first, second, third} {
		got, err := contents(s, v)
		if err != nil || len(got) != int(v.Seq()) {
			t.Errorf("version %d has %d records (%v)", v.Seq(), len(got), err)
		}
	}
}

func TestReadsAndAppliesDuringCommits(t *testing.T) {
	options := testOptions(4, 16)
	options.MemoryBytes = 64 << 10
	s := openStore(t, vfs.NewMem(), options)
	const records, batches = 40, 400
	var newest atomic.Pointer[store.Version]
	newest.Store(apply(t, s, s.Empty(0, nil, nil), puts(0, records, numbered(1))))
	sealed := make(chan *store.Version, 8)
	var wg sync.WaitGroup
	wg.Go(func() {
		for v := range sealed {
			if err := s.Commit([]store.VersionEdit{{To: v, Epoch: v.Seq()}}); err != nil {
				t.Error(err)
			}
			s.Prune(0, v.Seq()-min(v.Seq(), 9), nil)
		}
	})
	for range 2 {
		wg.Go(func() {
			for newest.Load().Seq() < batches {
				if _, err := s.Tidy(); err != nil {
					t.Error(err)
				}
				runtime.Gosched()
			}
		})
		wg.Go(func() {
			for v := newest.Load(); v.Seq() < batches; v = newest.Load() {
				got, err := contents(s, v)
				values := slices.Compact(slices.Collect(maps.Values(got)))
				if !errors.Is(err, store.ErrNotKept) && (len(got) != records || !slices.Equal(values, []string{string(numbered(int(v.Seq())))})) {
					t.Errorf("version %d has %d records with the values %q (%v)", v.Seq(), len(got), values, err)
					return
				}
			}
		})
	}
	for seq := 2; seq <= batches; seq++ {
		v := apply(t, s, newest.Load(), puts(0, records, numbered(seq)))
		if newest.Store(v); seq%3 == 0 {
			sealed <- v
		}
	}
	close(sealed)
	wg.Wait()
}
