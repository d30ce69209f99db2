package store_test

import (
	"crypto/sha256"
	"encoding/binary"
	"flag"
	"math"
	"math/rand/v2"
	"runtime"
	"runtime/pprof"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
)

var (
	benchRecords     = flag.Int("records", 4_000_000, "records preloaded")
	benchShards      = flag.Int("shards", 1536, "shards on the node")
	benchPageRecords = flag.Int("page-records", 18, "records at which a page splits")
	benchValueBytes  = flag.Int("value-bytes", 200, "length of a value")
	benchMemoryMiB   = flag.Int64("memory-mib", 2048, "the store's memory budget")
	benchEpochs      = flag.Uint64("epochs", 100, "epochs measured")
	benchWarmEpochs  = flag.Uint64("warm-epochs", 10, "epochs before those")
	benchWrites      = flag.Int("writes", 24, "writes to each shard in an epoch")
	benchWindow      = flag.Uint64("window", 30, "epochs kept")
)

// readShare is the part of its shards that a node leads, and so is asked about.
const readShare = 3

func cpuTime() time.Duration {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// registryLoad makes the writes of the registry load for one node.
type registryLoad struct {
	source   *rand.ChaCha8
	rng      *rand.Rand
	inserted []uint64
	versions []*store.Version
}

func shardFence(shard int) []byte {
	if shard == *benchShards {
		return nil
	}
	return binary.BigEndian.AppendUint16(nil, uint16(shard*40))
}

func benchKey(shard int, n uint64) []byte {
	key := sha256.Sum256(binary.BigEndian.AppendUint64(nil, n<<16|uint64(shard)))
	binary.BigEndian.PutUint16(key[:], uint16(shard*40)+binary.BigEndian.Uint16(key[:])%40)
	return key[:]
}

// popularKey draws a log-uniform rank, which is close to Zipf 0.99.
func (l *registryLoad) popularKey(shard int) []byte {
	return benchKey(shard, uint64(math.Pow(float64(l.inserted[shard]), l.rng.Float64()))-1)
}

func (l *registryLoad) writes(shard, n, insertPercent int) []wire.Write {
	writes, values := make([]wire.Write, n), make([]byte, n**benchValueBytes)
	_, _ = l.source.Read(values)
	for i := range writes {
		w := &writes[i]
		w.Value = values[i**benchValueBytes:][:*benchValueBytes]
		switch roll := l.rng.IntN(100); {
		case roll < insertPercent:
			w.Key = benchKey(shard, l.inserted[shard])
			l.inserted[shard]++
		case roll < 95:
			w.Key = l.popularKey(shard)
		default:
			*w = wire.Write{Key: benchKey(shard, l.rng.Uint64N(l.inserted[shard])), Delete: true}
		}
	}
	return writes
}

// epoch runs one epoch, and returns the time that making its writes took.
func (l *registryLoad) epoch(b *testing.B, s *store.Store, epoch uint64, n, insertPercent int) (making time.Duration) {
	var edits []store.VersionEdit
	for shard, v := range l.versions {
		start := time.Now()
		writes := l.writes(shard, n, insertPercent)
		making += time.Since(start)
		v, _, err := s.Apply(v, epoch, writes)
		check(b, err)
		if l.versions[shard] = v; shard%readShare == 0 && insertPercent < 100 {
			_, err = s.PageAt(v, 0)
			check(b, err)
		}
		edits = append(edits, store.VersionEdit{To: v, Epoch: epoch, Meta: make([]byte, 40), Note: make([]byte, 17*n)})
	}
	check(b, s.Commit(edits))
	const pruneEpochs = 16
	for shard := int(epoch % pruneEpochs); shard < len(l.versions); shard += pruneEpochs {
		s.Prune(uint32(shard), epoch-min(epoch, *benchWindow), nil)
	}
	tidy(b, s)
	return making
}

// BenchmarkRegistryLoad measures the CPU time of the whole process, so that
// compactions and garbage collection count. Run it with -benchtime 1x.
func BenchmarkRegistryLoad(b *testing.B) {
	dir := b.TempDir()
	options := store.Options{
		Params:      scheme.Params{Shape: scheme.Shape{Top: []int{32, 16, 16}, Lower: []int{16, 16, 16}}},
		PageRecords: *benchPageRecords, MemoryBytes: *benchMemoryMiB << 20,
	}
	// The preload has ample memory, which saves a minute where the run has little.
	ample := options
	ample.MemoryBytes = max(options.MemoryBytes, 2<<30)
	s, err := store.Open(vfs.Default, dir, ample)
	check(b, err)
	l := registryLoad{source: rand.NewChaCha8([32]byte{}), inserted: make([]uint64, *benchShards)}
	l.rng = rand.New(l.source)
	for shard := range *benchShards {
		l.versions = append(l.versions, s.Empty(uint32(shard), shardFence(shard), shardFence(shard+1)))
	}
	const preloadEpochs = 20
	epoch, start := uint64(1), cpuTime()
	report := func(count int, unit string) {
		b.ReportMetric(float64(cpuTime()-start)/1e3/float64(count), unit)
		start = cpuTime()
	}
	for ; epoch <= preloadEpochs; epoch++ {
		start += l.epoch(b, s, epoch, *benchRecords / *benchShards / preloadEpochs, 100)
	}
	report(*benchRecords, "us/preloaded")

	check(b, s.Close())
	s, err = store.Open(vfs.Default, dir, options)
	check(b, err)
	for shard := range l.versions {
		l.versions[shard], _, err = s.Load(uint32(shard))
		check(b, err)
	}
	report(*benchRecords, "us/loaded")
	for end := epoch + *benchWarmEpochs; epoch < end; epoch++ {
		l.epoch(b, s, epoch, *benchWrites, 70)
	}

	start = cpuTime()
	before := s.Stats()
	pprof.SetGoroutineLabels(pprof.WithLabels(b.Context(), pprof.Labels("phase", "writes")))
	for end := epoch + *benchEpochs; epoch < end; epoch++ {
		start += l.epoch(b, s, epoch, *benchWrites, 70)
	}
	report(int(*benchEpochs)**benchShards**benchWrites, "us/write")
	pprof.SetGoroutineLabels(b.Context())
	after, records, writes := s.Stats(), 0, float64(int(*benchEpochs)**benchShards**benchWrites)
	for _, v := range l.versions {
		records += int(v.Records())
	}
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(after.WrittenBytes-before.WrittenBytes)/writes, "written-B/write")
	b.ReportMetric(float64(after.ReadBytes-before.ReadBytes)/writes, "read-B/write")
	b.ReportMetric(float64(after.DiskReads-before.DiskReads)/writes, "disk-reads/write")
	b.ReportMetric(float64(s.Stats().DiskBytes)/float64(records), "disk-B/record")
	b.ReportMetric(float64(memory.HeapAlloc>>20), "heap-MiB")
	b.ReportMetric(float64(records / *benchShards)/float64(l.versions[0].SlotsUsed()), "records/page")

	read := func(v *store.Version) {
		one := []store.Lookup{{Version: v, Key: l.popularKey(int(v.Shard()))}}
		s.Look(one)()
		check(b, one[0].Err)
	}
	anyShard := func() uint32 { return l.rng.Uint32N(uint32(*benchShards/readShare)) * readShare }
	const reads = 10_000
	pprof.SetGoroutineLabels(pprof.WithLabels(b.Context(), pprof.Labels("phase", "reads")))
	start = cpuTime()
	for range reads {
		read(l.versions[anyShard()])
	}
	report(reads, "us/read")
	for range reads {
		v, err := s.At(anyShard(), epoch-1-l.rng.Uint64N(*benchWindow))
		check(b, err)
		read(v)
	}
	report(reads, "us/old-read")
	const ranges, rangeRecords = 2000, 100
	for range ranges {
		v := l.versions[anyShard()]
		var records []page.Record
		for i := l.rng.IntN(v.SlotsUsed() / 2); len(records) < rangeRecords; i++ {
			p, err := s.PageAt(v, i)
			check(b, err)
			records = append(records, p.Records...)
		}
		check(b, s.EachValue(v, records[:rangeRecords], func([]byte) bool { return true }))
	}
	report(ranges, "us/range")
	b.ReportMetric(float64(s.Stats().PageReads), "pages-from-disk")
	b.ReportMetric(float64(s.Stats().ValueReads), "values-from-disk")
	check(b, s.Close())
}
