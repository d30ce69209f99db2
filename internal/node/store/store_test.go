package store

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"weak"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/wire"
)

func check(tb testing.TB, err error) {
	if err != nil {
		tb.Helper()
		tb.Fatal(err)
	}
}

func testOptions(pageRecords int, lower ...int) Options {
	return Options{
		Params:      scheme.Params{ID: [32]byte{1}, Shape: scheme.Shape{Top: []int{8}, Lower: lower}},
		PageRecords: pageRecords, MemoryBytes: 16 << 20,
	}
}

func openStore(tb testing.TB, fs vfs.FS, options Options) *Store {
	s, err := Open(fs, "store", options)
	check(tb, err)
	closeAtEnd(tb, s)
	return s
}

func closeAtEnd(tb testing.TB, s *Store) {
	tb.Cleanup(func() {
		check(tb, s.Close())
		s = nil // Package testing keeps this function until every parallel sibling has ended.
	})
}

func numbered(i int) []byte { return fmt.Appendf(nil, "key%06d", i) }

// puts writes value to the keys numbered from first up to last; nil deletes.
func puts(first, last int, value []byte) (writes []wire.Write) {
	for i := first; i < last; i++ {
		writes = append(writes, wire.Write{Key: numbered(i), Value: value, Delete: value == nil})
	}
	return writes
}

func apply(tb testing.TB, s *Store, v *Version, writes []wire.Write) *Version {
	next, _, err := s.Apply(v, v.Seq()+1, writes)
	check(tb, err)
	return next
}

// seal applies and commits a batch, in the epoch that is its seq.
func seal(tb testing.TB, s *Store, v *Version, writes []wire.Write) *Version {
	v = apply(tb, s, v, writes)
	check(tb, s.Commit([]Step{{To: v, Epoch: v.Seq(), Note: []byte{byte(v.Seq())}}}))
	return v
}

func pageSizes(tb testing.TB, s *Store, v *Version) (sizes []int) {
	for i := range v.SlotsUsed() {
		p, err := s.PageAt(v, i)
		check(tb, err)
		sizes = append(sizes, len(p.Records))
	}
	return sizes
}

// tidy does all the background work that there is.
func tidy(tb testing.TB, s *Store) {
	for more := true; more; {
		var err error
		more, err = s.Tidy()
		check(tb, err)
	}
}

// Replicas of different builds must agree on these, so they are pinned.
func TestPageLayout(t *testing.T) {
	x := []byte("x")
	for _, tc := range []struct {
		name      string
		batches   [][]wire.Write
		wantSizes []int
		wantSlots []uint32
	}{
		{"full page", [][]wire.Write{puts(0, 8, x)}, []int{8}, []uint32{0}},
		{"even split", [][]wire.Write{puts(1, 9, x), puts(0, 1, x)}, []int{4, 5}, []uint32{0, 1}},
		{"bulk load leaves room", [][]wire.Write{puts(0, 18, x)}, []int{6, 6, 6}, []uint32{0, 1, 2}},
		{"appending leaves full pages", [][]wire.Write{puts(0, 5, x), puts(5, 9, x), puts(9, 26, x)}, []int{8, 8, 8, 2}, []uint32{0, 1, 2, 3}},
		{"out of slots", [][]wire.Write{puts(0, 100, x), puts(100, 110, x)}, []int{25, 25, 25, 35}, []uint32{0, 1, 2, 3}},
		{"empty page merges", [][]wire.Write{puts(0, 18, x), puts(6, 12, nil)}, []int{6, 6}, []uint32{0, 2}},
		{"sparse pages merge", [][]wire.Write{puts(0, 18, x), puts(8, 16, nil)}, []int{6, 4}, []uint32{0, 1}},
		{"lowest slot is reused", [][]wire.Write{puts(0, 18, x), puts(6, 12, nil), puts(18, 21, x)}, []int{6, 8, 1}, []uint32{0, 2, 1}},
		{"all deleted", [][]wire.Write{puts(0, 24, x), puts(0, 24, nil)}, []int{0}, []uint32{0}},
	} {
		t.Run(tc.name, func(t *testing.T) {
			s := openStore(t, vfs.NewMem(), testOptions(8, 4))
			v := s.Empty(0, nil, nil)
			for _, writes := range tc.batches {
				v = apply(t, s, v, writes)
			}
			if got := pageSizes(t, s, v); !slices.Equal(got, tc.wantSizes) || !slices.Equal(v.dir.slots, tc.wantSlots) {
				t.Errorf("got pages of %v in slots %v, want %v in %v", got, v.dir.slots, tc.wantSizes, tc.wantSlots)
			}
		})
	}
}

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
		"commit backwards": s.Commit([]Step{{To: first}}),
	} {
		if err == nil {
			t.Errorf("%s: got no error", name)
		}
	}
	if _, _, err := s.Load(1); !errors.Is(err, ErrNotFound) {
		t.Errorf("Load of another shard gave %v, want ErrNotFound", err)
	}
	check(t, s.Close())
	other := testOptions(8, 4)
	other.Params.ID[0]++
	if _, err := Open(fs, "store", other); err == nil || errors.Is(err, ErrDamaged) {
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
	check(t, s.Commit([]Step{{To: second}}))
	runtime.GC()
	if alive.Value() != nil {
		t.Error("a committed value is still referenced")
	}
	for _, v := range []*Version{first, second, third} {
		got, err := contents(s, v)
		if err != nil || len(got) != int(v.Seq()) {
			t.Errorf("version %d has %d records (%v)", v.Seq(), len(got), err)
		}
	}
}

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
		if got, most := len(s.shards[0].steps), window+2*maxChainSteps; got > most {
			t.Errorf("pins %v: %d steps remain, want at most %d", pins, got, most)
		}
		if most := int64(2 * (2*records + window*perEpoch) * valueBytes); peak > most {
			t.Errorf("pins %v: the files grew to %d bytes, want at most %d", pins, peak, most)
		}
	}
}

func binaryValue(rng *rand.Rand, n int) []byte {
	value := make([]byte, n)
	for i := range value {
		value[i] = byte(rng.Uint32())
	}
	return value
}

func TestAnIdleStoreGivesRoomBack(t *testing.T) {
	for name, remove := range map[string]func(*Store, *Version) error{
		"drop": func(s *Store, _ *Version) error { return s.Drop(0) },
		"delete": func(s *Store, v *Version) error {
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
	if _, err := s.Hold(old.Shard(), old.Seq()); err != nil {
		t.Fatal(err)
	}
	s.Prune(0, 2, nil)
	tidy(t, s)
	if _, err := contents(s, old); err != nil {
		t.Errorf("a held version gave %v", err)
	}
	s.Prune(0, 3+holdEpochs, nil)
	tidy(t, s)
	_, atErr := s.At(0, 1)
	_, readErr := contents(s, old)
	check(t, s.Drop(0))
	_, dropErr := contents(s, v)
	for _, err := range []error{atErr, readErr, dropErr, s.Commit([]Step{{To: apply(t, s, v, nil)}})} {
		if !errors.Is(err, ErrNotKept) {
			t.Errorf("got %v, want ErrNotKept", err)
		}
	}
}

func TestReadsAndAppliesDuringCommits(t *testing.T) {
	options := testOptions(4, 16)
	options.MemoryBytes = 64 << 10
	s := openStore(t, vfs.NewMem(), options)
	const records, batches = 40, 400
	var newest atomic.Pointer[Version]
	newest.Store(apply(t, s, s.Empty(0, nil, nil), puts(0, records, numbered(1))))
	sealed := make(chan *Version, 8)
	var wg sync.WaitGroup
	wg.Go(func() {
		for v := range sealed {
			if err := s.Commit([]Step{{To: v, Epoch: v.Seq()}}); err != nil {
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
				if !errors.Is(err, ErrNotKept) && (len(got) != records || !slices.Equal(values, []string{string(numbered(int(v.Seq())))})) {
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
