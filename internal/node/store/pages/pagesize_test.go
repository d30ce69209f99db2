package pages_test

import (
	"runtime"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/node/store/gather"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/sys/spare"
)

func TestTheLargestPageIsKnownAsItGrowsAndShrinks(t *testing.T) {
	fs, options := vfs.NewMem(), testOptions(8, 2, 2)
	s, err := store.Open(fs, "store", options)
	check(t, err)
	v := s.Empty(0, nil, nil)
	known := func(when string, large bool) {
		t.Helper()
		want := int64(slices.Max(pageSizes(t, s, v)) * (rows.EntryBytes + len(numbered(0))))
		if want < gather.LargeBytes {
			want = 0
		}
		if got := s.LargestPageBytes(0); got != want || large != (got > 0) {
			t.Errorf("%s: got %d bytes, want %d", when, got, want)
		}
	}
	v = seal(t, s, v, puts(0, 8000, []byte("v")))
	known("once cut", true)
	v = seal(t, s, v, puts(8000, 9000, []byte("v")))
	known("once grown", true)
	check(t, s.Close())
	s = openStore(t, fs, options)
	v, _, err = s.Load(0)
	check(t, err)
	known("once loaded", true)
	v = seal(t, s, v, puts(7000, 9000, nil))
	known("after deletes from it", true)
	v = seal(t, s, v, puts(0, 7000, nil))
	known("once empty", false)
}

func TestABatchReadsFewLargePagesAtOnce(t *testing.T) {
	const pages, pageRecords = 64, 6000
	t.Chdir(t.TempDir())
	options := testOptions(8, 8, 8)
	options.MemoryBytes = 4 << 20
	s := openStore(t, vfs.Default, options)
	v := seal(t, s, s.Empty(0, nil, nil), puts(0, pages*pageRecords, []byte("v")))
	tidy(t, s)
	var writes []wire.Write
	for i := range pages {
		writes = append(writes, puts(i*pageRecords, i*pageRecords+1, []byte("w"))...)
	}
	if got, all := bytesToApply(t, s, v, writes), uint64(pages*s.LargestPageBytes(0)); got > all {
		t.Errorf("a batch took %d bytes to change pages of %d bytes in all", got, all)
	}
}

// A node counts three copies of the page. Each has some room to grow, and each record has its leaf and its item.
func TestABatchTakesThreeCopiesOfALargePage(t *testing.T) {
	t.Chdir(t.TempDir())
	options := testOptions(8, 2, 2)
	options.MemoryBytes = 4 << 20
	s := openStore(t, vfs.Default, options)
	writes := puts(0, 24_000, []byte("v"))
	for i := range writes {
		writes[i].Key = append(writes[i].Key, make([]byte, 1000)...)
	}
	v := seal(t, s, s.Empty(0, nil, nil), writes)
	tidy(t, s)
	// It is changed by a batch that is not stored yet, and then by another.
	v = apply(t, s, v, []wire.Write{{Key: writes[1].Key, Value: []byte("w")}})
	got := bytesToApply(t, s, v, []wire.Write{{Key: writes[0].Key, Value: []byte("w")}})
	if pageBytes := uint64(s.LargestPageBytes(0)); got > 3*pageBytes {
		t.Errorf("a batch took %d bytes to change a page of %d, and three copies are counted", got, pageBytes)
	}
}

func bytesToApply(t *testing.T, s *store.Store, v *store.Version, writes []wire.Write) uint64 {
	spare.Shed()
	runtime.GC()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	apply(t, s, v, writes)
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestNoCopyOfALargePageOutlastsItsUse(t *testing.T) {
	t.Chdir(t.TempDir())
	options := testOptions(8, 2, 2)
	options.MemoryBytes = 4 << 20
	s := openStore(t, vfs.Default, options)
	writes := puts(0, 24_000, []byte("v"))
	for i := range writes {
		writes[i].Key = append(writes[i].Key, make([]byte, 1000)...)
	}
	v := seal(t, s, s.Empty(0, nil, nil), writes)
	tidy(t, s)
	liveBytes := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	spare.Shed()
	before := liveBytes()
	for range 2 { // A list of scratch starts afresh with its first item.
		apply(t, s, v, []wire.Write{{Key: writes[0].Key, Value: []byte("w")}})
		if _, err := s.Scrub(v, nil, 1); err != nil {
			t.Fatal(err)
		}
	}
	const scratchBytes = 11 << 20 // The readers keep 2 MiB each, and the hashers their trees.
	if got, pageBytes := liveBytes()-before, s.LargestPageBytes(0); got > scratchBytes {
		t.Errorf("%d bytes stay after work on a page of %d", got, pageBytes)
	}
	runtime.KeepAlive(writes)
}
