package store

import (
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestAPageLockKeepsReadersFromAWriter(t *testing.T) {
	var l pageLock
	var first, second int
	var all sync.WaitGroup
	for kind := range 6 {
		all.Go(func() {
			for range 2000 {
				switch {
				case kind < 2:
					l.Lock()
					first++
					runtime.Gosched()
					second++
					l.Unlock()
					continue
				case kind < 4:
					l.RLock()
				case !l.TryRLock():
					continue
				}
				seen := first
				if runtime.Gosched(); second != seen {
					t.Errorf("a reader saw %d, and then %d", seen, second)
				}
				l.RUnlock()
			}
		})
	}
	all.Wait()
}

// BenchmarkLooksBesideApply has three readers and a job with a thread of its own share one shard.
func BenchmarkLooksBesideApply(b *testing.B) {
	const records, batch = 200_000, 5000
	options := testOptions(128, 16, 16, 16)
	options.MemoryBytes = 1 << 30
	s, seq := openStore(b, vfs.NewMem(), options), uint64(0)
	apply := func(v *Version, count int, number func(int) int) *Version {
		writes := make([]wire.Write, count)
		for i := range writes {
			writes[i] = wire.Write{Key: numbered(number(i)), Value: []byte{byte(seq)}}
		}
		seq++
		v, _, err := s.Apply(v, seq, writes)
		check(b, err)
		return v
	}
	var newest atomic.Pointer[Version]
	newest.Store(apply(s.Empty(0, nil, nil), records, func(i int) int { return 2 * i }))
	var looks atomic.Int64
	var readers sync.WaitGroup
	for range 3 {
		readers.Go(func() {
			for v := newest.Load(); v != nil; v = newest.Load() {
				s.Look([]Lookup{{Version: v, Key: numbered(2*rand.N(records) + 1)}})()
				looks.Add(1)
			}
		})
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for b.Loop() {
		newest.Store(apply(newest.Load(), batch, func(i int) int { return 2 * (i*records/batch + int(seq)%(records/batch)) }))
	}
	newest.Store(nil)
	readers.Wait()
	b.ReportMetric(float64(looks.Load())/b.Elapsed().Seconds(), "looks/s")
}
