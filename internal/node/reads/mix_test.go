package reads_test

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/node/proving"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
)

// BenchmarkRegistryMix reads a node as the registry load does, without HTTP or a disk. In each
// epoch, which is one iteration, each shard takes its writes and a quarter as many reads.
func BenchmarkRegistryMix(b *testing.B) {
	b.Run("plain", func(b *testing.B) { benchmarkMix(b, 64, 12_000, 80, 100, []int{2, 16, 16}) })
	b.Run("dense", func(b *testing.B) { benchmarkMix(b, 4, 366_000, 128, 1000, []int{16, 16, 16}) })
}

func benchmarkMix(b *testing.B, shards, shardRecords, pageRecords, shardWrites int, lower []int) {
	const oldEpochs, together = 60, 9
	starts := make([]string, shards)
	for i := 1; i < shards; i++ {
		starts[i] = string(binary.BigEndian.AppendUint16(nil, uint16(i<<16/shards)))
	}
	c := readstest.New(b, readstest.Options{
		Shape: scheme.Shape{Top: []int{32, 2, 2}, Lower: lower}, Starts: starts, Nodes: 1, PageRecords: pageRecords, MemoryBytes: 1 << 30,
	})
	source := rand.NewChaCha8([32]byte{})
	r, service, records := rand.New(source), c.Nodes[0].Reads, shards*shardRecords
	for from := 0; from < records; from += records / 12 {
		c.Seal(numberedWrites(source, records/12, func(i int) int { return from + i })...)
	}
	popular, next := rand.NewZipf(r, 1.01, 1, uint64(records-1)), records
	type timing struct {
		spent time.Duration
		reads int
	}
	var latest, old, ranges timing
	var buf []byte
	keys := func(t *timing, count int, epoch func() uint64) {
		lookups := make([]proving.Lookup, count)
		for i := range lookups {
			number := -1 - r.Int()
			if r.IntN(98) < 58 {
				number = int(popular.Uint64())
			}
			lookups[i] = proving.Lookup{Epoch: epoch(), Key: numberedKey(number)}
		}
		start := time.Now()
		buf = service.Keys(buf[:0], lookups, nil)
		t.spent, t.reads = t.spent+time.Since(start), t.reads+count
		for _, l := range lookups {
			if l.Err != nil {
				b.Fatal(l.Err)
			}
		}
	}
	age := 0
	epoch := func() {
		newest := c.Seal(numberedWrites(source, shards*shardWrites, func(int) int {
			if next++; r.IntN(4) == 0 {
				return int(popular.Uint64())
			}
			return next
		})...)
		age = min(age+1, oldEpochs)
		for i := range shards * shardWrites / 4 / (together + 1) {
			keys(&latest, together, func() uint64 { return newest })
			keys(&old, 1, func() uint64 { return newest - 1 - uint64(r.IntN(age)) })
			if i%5 == 0 {
				start, err := time.Now(), error(nil)
				if buf, err = service.Range(buf[:0], newest, proof.Question{Start: numberedKey(r.Int()), Limit: 100}); err != nil {
					b.Fatal(err)
				}
				ranges.spent, ranges.reads = ranges.spent+time.Since(start), ranges.reads+1
			}
		}
	}
	for range oldEpochs {
		epoch()
	}
	latest, old, ranges = timing{}, timing{}, timing{}
	for b.Loop() {
		epoch()
	}
	b.ReportMetric(0, "ns/op")
	all := timing{latest.spent + old.spent + ranges.spent, latest.reads + old.reads + ranges.reads}
	for name, t := range map[string]timing{"latest": latest, "old": old, "range": ranges, "read": all} {
		b.ReportMetric(t.spent.Seconds()*1e6/float64(t.reads), "us/"+name)
	}
}
