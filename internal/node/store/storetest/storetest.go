// Package storetest has what the tests of the store and of its parts share.
package storetest

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/node/store/pages"
	"github.com/shardroot/shardroot/internal/node/store/valuecache"
)

// FilesOf returns the paths of the store's files with a suffix.
func FilesOf(tb testing.TB, fs vfs.FS, suffix string) (paths []string) {
	names, err := fs.List("store")
	Check(tb, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.HasSuffix(name, suffix) && name != store.AsideDir && name != store.SpillDir {
			paths = append(paths, "store/"+name)
		}
	}
	return paths
}

// Churn seals batches of inserts, overwrites and a few deletions on a shard that
// is read, and returns each version with what it should hold.
func Churn(t *testing.T, s *store.Store, batches int) (versions []*store.Version, wants []map[string]string) {
	rng, want := rand.New(rand.NewPCG(1, 1)), map[string]string{}
	v := s.Empty(0, nil, nil)
	for range batches {
		_, err := s.PageAt(v, 0)
		Check(t, err)
		var writes []wire.Write
		for range 20 {
			w := wire.Write{Key: Numbered(rng.IntN(600)), Delete: rng.IntN(20) == 0}
			if !w.Delete {
				w.Value = BinaryValue(rng, 1+rng.IntN(900))
			}
			ApplyToMap(want, w)
			writes = append(writes, w)
		}
		v = Seal(t, s, v, writes)
		Tidy(t, s)
		versions, wants = append(versions, v), append(wants, maps.Clone(want))
	}
	return versions, wants
}

// Freed pages are overwritten, so that whatever used one would give a wrong digest. And with about one
// factor in two hundred, two of a test's values would share a tag, and the cache lose one.
func init() { pages.SpoilFreed, valuecache.TagFactor = true, 0x9e3779b97f4a7c15 }

// Check ends a test at an error.
func Check(tb testing.TB, err error) {
	if err != nil {
		tb.Helper()
		tb.Fatal(err)
	}
}

// Options are those of a store with eight shards, whose slots have the given radices.
func Options(pageRecords int, lower ...int) store.Options {
	return store.Options{
		Params:      scheme.Params{ID: [32]byte{1}, Shape: scheme.Shape{Top: []int{8}, Lower: lower}},
		PageRecords: pageRecords, MemoryBytes: 16 << 20,
	}
}

// Open opens the store in the folder "store" for the rest of a test.
func Open(tb testing.TB, fs vfs.FS, options store.Options) *store.Store {
	s, err := store.Open(fs, "store", options)
	Check(tb, err)
	CloseAtEnd(tb, s)
	return s
}

// CloseAtEnd closes a store when the test ends.
func CloseAtEnd(tb testing.TB, s *store.Store) {
	tb.Cleanup(func() {
		Check(tb, s.Close())
		s = nil // Package testing keeps this function until every parallel sibling has ended.
	})
}

// Numbered returns keys that ascend with i.
func Numbered(i int) []byte { return fmt.Appendf(nil, "key%06d", i) }

// Puts writes value to the keys numbered from first up to last; nil deletes.
func Puts(first, last int, value []byte) (writes []wire.Write) {
	for i := first; i < last; i++ {
		writes = append(writes, wire.Write{Key: Numbered(i), Value: value, Delete: value == nil})
	}
	return writes
}

// Apply returns the version after the next batch.
func Apply(tb testing.TB, s *store.Store, v *store.Version, writes []wire.Write) *store.Version {
	next, _, err := s.Apply(v, v.Seq()+1, writes)
	Check(tb, err)
	return next
}

// Seal applies and commits a batch, in the epoch that is its seq.
func Seal(tb testing.TB, s *store.Store, v *store.Version, writes []wire.Write) *store.Version {
	v = Apply(tb, s, v, writes)
	Check(tb, s.Commit([]store.VersionEdit{{To: v, Epoch: v.Seq(), Note: []byte{byte(v.Seq())}}}))
	return v
}

// PageSizes returns how many records each page has.
func PageSizes(tb testing.TB, s *store.Store, v *store.Version) (sizes []int) {
	for i := range v.SlotsUsed() {
		p, err := s.PageAt(v, i)
		Check(tb, err)
		sizes = append(sizes, len(p.Records))
	}
	return sizes
}

// Tidy does all the background work that there is.
func Tidy(tb testing.TB, s *store.Store) {
	for more := true; more; {
		var err error
		more, err = s.Tidy()
		Check(tb, err)
	}
}

// BinaryValue returns n random bytes.
func BinaryValue(rng *rand.Rand, n int) []byte {
	value := make([]byte, n)
	for i := range value {
		value[i] = byte(rng.Uint32())
	}
	return value
}

// SmallFiles makes tables and segments of a few kilobytes.
func SmallFiles() store.Options {
	options := Options(8, 16, 16)
	options.MemoryBytes = 64 << 10
	return options
}
