package reads_test

import (
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/proving"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
)

func numberedKey(i int) []byte {
	key := sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(i)))
	return key[:]
}

func numberedWrites(r *rand.ChaCha8, n int, number func(i int) int) []wire.Write {
	writes := make([]wire.Write, n)
	for i := range writes {
		writes[i] = wire.Write{Key: numberedKey(number(i)), Value: make([]byte, 200)}
		_, _ = r.Read(writes[i].Value)
	}
	return writes
}

// BenchmarkFullShard reads one shard of 366,000 records in 4,096 slots, of which
// 2,000 change in each epoch. Half of the keys asked for are absent.
func BenchmarkFullShard(b *testing.B) {
	const records, writesPerEpoch = 366_000, 2000
	c := readstest.New(b, readstest.Options{
		Shape: scheme.Shape{Top: []int{2}, Lower: []int{16, 16, 16}}, Starts: []string{""},
		Nodes: 1, PageRecords: 128, MemoryBytes: 256 << 20,
	})
	source := rand.NewChaCha8([32]byte{})
	r, service := rand.New(source), c.Nodes[0].Reads
	for from := 0; from < records; from += records / 12 {
		c.Seal(numberedWrites(source, records/12, func(i int) int { return from + i })...)
	}
	var epoch uint64
	seal := func() {
		epoch = c.Seal(numberedWrites(source, writesPerEpoch, func(int) int { return r.IntN(records) })...)
	}
	for range 40 {
		seal()
	}
	var buf []byte
	read := func(b *testing.B, epoch uint64) {
		found, err := service.Key(buf[:0], epoch, numberedKey(r.IntN(2*records)))
		if buf = found.Proof; err != nil {
			b.Fatal(err)
		}
	}
	// Each case seals an epoch, off the clock, after so many reads.
	each := func(name string, readsPerEpoch int, f func(*testing.B)) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				if i%readsPerEpoch == 0 {
					b.StopTimer()
					seal()
					b.StartTimer()
				}
				f(b)
			}
		})
	}
	each("cold", 25, func(b *testing.B) { read(b, epoch) })
	each("old epoch", 25, func(b *testing.B) { read(b, epoch-1-uint64(r.IntN(40))) })
	each("range of 100", 10, func(b *testing.B) {
		if _, err := service.Range(buf[:0], epoch, proof.Question{Start: numberedKey(r.Int()), Limit: 100}); err != nil {
			b.Fatal(err)
		}
	})
	each("cold, 16 together", 2, func(*testing.B) {
		lookups := make([]proving.Lookup, 16)
		for i := range lookups {
			lookups[i] = proving.Lookup{Epoch: epoch, Key: numberedKey(r.IntN(2 * records))}
		}
		buf = service.Keys(buf[:0], lookups, nil)
	})
	service.TakeReadCounts(time.Nanosecond) // From here on the shard is hot.
	each("hot", 100_000, func(b *testing.B) { read(b, epoch) })
	// These are the reads that meet a new epoch, each slot's first and its second.
	each("after a seal", 8192, func(b *testing.B) { read(b, epoch) })
	each("hot, over ten epochs", 100_000, func(b *testing.B) { read(b, epoch-uint64(r.IntN(10))) })
}

// BenchmarkPublish publishes epochs to a node with 1,536 replicas, and reports
// what each epoch of the window takes in memory.
func BenchmarkPublish(b *testing.B) {
	starts := make([]string, 1536)
	for i := 1; i < len(starts); i++ {
		starts[i] = string(binary.BigEndian.AppendUint16(nil, uint16(i)))
	}
	c := readstest.New(b, readstest.Options{
		Shape: scheme.Shape{Top: []int{16, 16, 8}, Lower: []int{2}}, Starts: starts, Nodes: 1, MemoryBytes: 256 << 20,
	})
	n := c.Nodes[0]
	n.Deaf = true
	var grown int64
	for b.Loop() {
		b.StopTimer()
		c.Seal(readstest.Put("key", "value"))
		notice, versions := c.Notice(n)
		before := n.Reads.Counts().CacheBytes
		b.StartTimer()
		if err := n.Reads.Publish(notice, versions); err != nil {
			b.Fatal(err)
		}
		grown = max(grown, n.Reads.Counts().CacheBytes-before)
	}
	b.ReportMetric(float64(grown), "B/epoch")
}
