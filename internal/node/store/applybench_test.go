package store_test

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
)

var (
	benchKeys = flag.String("keys", "random", "random, ascending, or a file of names, one a line")
	benchWays = flag.String("ways", "cached,making,disk,multiproof,diff", "the ways to apply; the last two need making")
)

// keyMaker returns the function that gives a shard's n'th key.
func keyMaker(b *testing.B) func(shard int, n uint64) []byte {
	switch *benchKeys {
	case "random":
		return benchKey
	case "ascending":
		return func(_ int, n uint64) []byte { return binary.BigEndian.AppendUint64(make([]byte, 24), n) }
	}
	text, err := os.ReadFile(*benchKeys)
	check(b, err)
	names := strings.Fields(string(text))
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(names), func(i, k int) { names[i], names[k] = names[k], names[i] })
	return func(_ int, n uint64) []byte {
		return fmt.Appendf(nil, "%s@1.%d", names[n%uint64(len(names))], n/uint64(len(names)))
	}
}

// timeOf also marks the timed calls in a profile.
//
//go:noinline
func timeOf(f func()) time.Duration {
	start := time.Now()
	f()
	return time.Since(start)
}

// BenchmarkApply has one store for each way to apply a batch, and gives them the same batches in turns. It
// times the applying, and the last way's commits.
// Run it with -benchtime 1x, and for full shards with -records 1500000 -shards 4 -page-records 128.
func BenchmarkApply(b *testing.B) {
	type way struct {
		name     string
		cached   bool
		store    *store.Store
		versions []*store.Version
		// spent is in applying, and stored in the commits.
		spent, stored time.Duration
	}
	ways := []way{{name: "cached", cached: true}, {name: "making", cached: true}, {name: "disk"}, {name: "multiproof"}, {name: "diff"}}
	ways = slices.DeleteFunc(ways, func(w way) bool { return !strings.Contains(*benchWays, w.name) })
	for i := range ways {
		w := &ways[i]
		options := store.Options{
			Params:      scheme.Params{Shape: scheme.Shape{Top: []int{32, 16, 16}, Lower: []int{16, 16, 16}}},
			PageRecords: *benchPageRecords, MemoryBytes: int64(*benchRecords) * 16,
		}
		if w.cached {
			options.MemoryBytes = *benchMemoryMiB << 20
		}
		var err error
		w.store, err = store.Open(vfs.Default, b.TempDir(), options)
		check(b, err)
		b.Cleanup(func() { check(b, w.store.Close()) })
		for shard := range *benchShards {
			w.versions = append(w.versions, w.store.Empty(uint32(shard), nil, nil))
		}
	}
	const preloadEpochs = 10
	random, keyOf, inserted := rand.New(rand.NewPCG(3, 4)), keyMaker(b), make([]uint64, *benchShards)
	batches, aids := make([][]wire.Write, *benchShards), make([]store.Aids, *benchShards)
	var writes, multiproofBytes, stateDiffBytes int
	for epoch := uint64(1); epoch <= preloadEpochs+*benchWarmEpochs+*benchEpochs; epoch++ {
		count, rolls, timed := *benchWrites, 100, epoch > preloadEpochs+*benchWarmEpochs
		if epoch <= preloadEpochs {
			count, rolls = *benchRecords / *benchShards / preloadEpochs, 70
		}
		for shard := range batches {
			batches[shard] = make([]wire.Write, count)
			for i := range count {
				w := &batches[shard][i]
				switch w.Value = binary.BigEndian.AppendUint64(nil, random.Uint64()); {
				case random.IntN(rolls) < 70:
					w.Key, inserted[shard] = keyOf(shard, inserted[shard]), inserted[shard]+1
				case random.IntN(6) > 0:
					w.Key = keyOf(shard, uint64(math.Pow(float64(inserted[shard]), random.Float64()))-1)
				default:
					*w = wire.Write{Key: keyOf(shard, random.Uint64N(inserted[shard])), Delete: true}
				}
				w.Hash()
			}
		}
		for i := range ways {
			w, edits := &ways[i], make([]store.VersionEdit, *benchShards)
			applyAll := func() {
				for shard, v := range w.versions {
					var err error
					switch made := &aids[shard]; {
					case epoch <= preloadEpochs || w.name == "cached" || w.name == "disk":
						v, _, err = w.store.Apply(v, epoch, batches[shard])
					case w.name == "making":
						*made = store.Aids{WantsMultiproof: true, WantsStateDiff: true}
						v, _, err = w.store.ApplyWith(made, v, epoch, batches[shard], nil)
					case w.name == "multiproof":
						v, _, err = w.store.ApplyWith(&store.Aids{Given: made.Multiproof, WantsStateDiff: true}, v, epoch, batches[shard], nil)
					default:
						v, _, err = w.store.ApplyStateDiff(v, epoch, batches[shard], made.StateDiff)
					}
					if err != nil {
						b.Fatal(err)
					}
					w.versions[shard], edits[shard] = v, store.VersionEdit{To: v, Epoch: epoch, Served: w.cached}
				}
			}
			spent, stored := timeOf(applyAll), timeOf(func() { check(b, w.store.Commit(edits)) })
			if timed {
				w.spent, w.stored = w.spent+spent, w.stored+stored
			}
			tidy(b, w.store)
			w.store.Lead(func(uint32) bool { return w.cached })
			if !w.versions[0].Values().Equal(ways[0].versions[0].Values()) {
				b.Fatalf("%s gave other digests", w.name)
			}
		}
		for shard := 0; timed && shard < len(aids); shard++ {
			writes, multiproofBytes, stateDiffBytes = writes+count, multiproofBytes+len(aids[shard].Multiproof), stateDiffBytes+len(aids[shard].StateDiff)
		}
	}
	for _, w := range ways {
		b.ReportMetric(float64(w.spent.Microseconds())/float64(writes), "us/"+w.name)
	}
	b.ReportMetric(float64(ways[len(ways)-1].stored.Microseconds())/float64(writes), "us/commit")
	b.ReportMetric(float64(multiproofBytes/writes), "multiproof-B")
	b.ReportMetric(float64(stateDiffBytes/writes), "diff-B")
}
