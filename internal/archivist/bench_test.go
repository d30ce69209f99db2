package archivist

import (
	"encoding/binary"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
)

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Only bad arguments fail it.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// sealUnrecorded is seal for a history that is too large to keep a model of.
func (w *world) sealUnrecorded(writes ...wire.Write) uint64 {
	w.RootTime = w.RootTime.Add(interval)
	epoch := w.Seal(writes...)
	w.edit(func(d *wire.Archives) { d.Epoch = epoch })
	return epoch
}

func (m *member) onRealDisk(b *testing.B) *member {
	m.fs, m.dir, m.memoryBytes = vfs.Default, b.TempDir(), 1<<30
	return m
}

// catchUp runs m until it has an epoch, and returns the bytes of its files.
func (m *member) catchUp(epoch uint64) (bytes int64) {
	for m.start(); m.end() <= epoch; {
		time.Sleep(10 * time.Millisecond)
	}
	m.halt()
	m.world.must(filepath.WalkDir(m.dir, func(_ string, entry fs.DirEntry, err error) error {
		if info, _ := entry.Info(); err == nil && !entry.IsDir() {
			bytes += info.Size()
		}
		return err
	}))
	return bytes
}

// coldProofs returns the CPU time of proofs that each come first after a start, in ascending order.
func (m *member) coldProofs(count int, first, last uint64, key func() []byte) (spent []time.Duration) {
	w := m.world
	for range count {
		epoch, key := first+w.random.Uint64N(last-first+1), key()
		m.open()
		runtime.GC()
		began := cpuTime()
		found, err := m.Key(nil, epoch, key)
		spent = append(spent, cpuTime()-began)
		w.must(err)
		w.must(w.Verifier.CheckRecord(w.Root(epoch), key, found.Value, found.Proof))
		m.halt()
	}
	slices.Sort(spent)
	return spent
}

// BenchmarkFullShard fills a shard's 4,096 slots with records of 232 bytes, and overwrites four times as many, as
// in the life of a volume. Run it with -benchtime 1x. The CPU of following includes the node's part.
func BenchmarkFullShard(b *testing.B) {
	for _, c := range []struct {
		name     string
		perEpoch int
		skewed   bool
	}{{"sparse", 49, false}, {"dense", 2000, false}, {"skewed", 2000, true}} {
		b.Run(c.name, func(b *testing.B) {
			const records = 360_000
			shape := scheme.Shape{Top: []int{2, 2, 2}, Lower: []int{16, 16, 16}}
			w := newWorld(b, readstest.Options{Shape: shape, Starts: []string{""}, Nodes: 1, PageRecords: 128, MemoryBytes: 1 << 30, Window: 3})
			source := rand.NewChaCha8([32]byte{})
			random := func(bytes int) []byte {
				data := make([]byte, bytes)
				_, _ = source.Read(data) // It never fails.
				return data
			}
			keys, zipf := make([][]byte, records), rand.NewZipf(w.random, 1.1, 1, records-1)
			var writes []wire.Write
			for i := range keys {
				keys[i] = random(32)
				if writes = append(writes, wire.Write{Key: keys[i], Value: random(200)}); len(writes) == 2000 {
					w.sealUnrecorded(writes...)
					writes = nil
				}
			}
			w.closeWindow()
			m, first, last, written := w.join(wire.KeyRange{}).onRealDisk(b), w.listed().Epoch, uint64(0), 0
			for written < 4*records {
				chosen := map[uint64]bool{}
				for writes = nil; len(writes) < c.perEpoch; {
					i := w.random.Uint64N(records)
					if c.skewed {
						i = zipf.Uint64()
					}
					if !chosen[i] {
						chosen[i], writes = true, append(writes, wire.Write{Key: keys[i], Value: random(200)})
					}
				}
				last, written = w.sealUnrecorded(writes...), written+len(writes)
			}
			began := cpuTime()
			bytes := m.catchUp(last)
			b.ReportMetric(float64((cpuTime()-began).Microseconds())/float64(written), "follow-µs/write")
			b.ReportMetric(float64(bytes)/float64(written), "B/write")
			spent := m.coldProofs(60, first, last, func() []byte { return keys[w.random.IntN(records)] })
			b.ReportMetric(spent[len(spent)/2].Seconds()*1e3, "median-proof-ms")
			b.ReportMetric(spent[len(spent)-1].Seconds()*1e3, "worst-proof-ms")
		})
	}
}

// BenchmarkAging starts an archive that has kept ever more epochs, in small volumes. Run it with -benchtime 1x.
func BenchmarkAging(b *testing.B) {
	const records = 1000
	w := newWorld(b, readstest.Options{Nodes: 1, PageRecords: 128, MemoryBytes: 256 << 20, Window: 3})
	key := func(n int) []byte { return binary.BigEndian.AppendUint32([]byte{"ahou"[n%4]}, uint32(n)) }
	value := func() []byte { return fmt.Appendf(nil, "%0200d", w.random.Uint64()) }
	var writes []wire.Write
	for n := range records {
		writes = append(writes, wire.Write{Key: key(n), Value: value()})
	}
	epoch := w.sealUnrecorded(writes...)
	m := w.join(wire.KeyRange{}).onRealDisk(b)
	m.volumeBytes, m.memoryBytes = 2<<20, 64<<20
	heap := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc)
	}
	for _, age := range []uint64{1_000, 10_000, 100_000} {
		for epoch < age {
			epoch = w.sealUnrecorded(wire.Write{Key: key(w.random.IntN(records)), Value: value()})
		}
		bytes := m.catchUp(epoch)
		epoch = w.sealUnrecorded()
		before, began := heap(), time.Now()
		for m.start(); m.end() <= epoch; {
			time.Sleep(100 * time.Microsecond)
		}
		restart, started := time.Since(began), heap()-before
		for range 2000 {
			_, err := m.Key(nil, w.random.Uint64N(epoch), key(w.random.IntN(records)))
			w.must(err)
		}
		b.Logf("%d epochs in %d volumes of %d MB: a start to the next stored epoch takes %v and %.1f MB of heap, and 2,000 proofs bring that to %.1f MB",
			age, m.Stats().Volumes, bytes/1e6, restart.Round(100*time.Microsecond), started/1e6, (heap()-before)/1e6)
		m.halt()
	}
}
