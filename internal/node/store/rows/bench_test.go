package rows

import (
	"bytes"
	"context"
	"encoding/binary"
	"flag"
	"log/slog"
	"math"
	"math/rand/v2"
	"runtime/pprof"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/node/store/disk"
)

var (
	benchRecords     = flag.Int("records", 1_500_000, "records preloaded")
	benchSets        = flag.Int("sets", 4, "shards on the node")
	benchWrites      = flag.Int("writes", 2000, "writes to each shard in an epoch")
	benchValueBytes  = flag.Int("value-bytes", 200, "length of a value")
	benchWindow      = flag.Uint64("window", 20, "epochs kept")
	benchPendingEach = flag.Int64("pending-bytes", 6, "memory for pending rows, for each preloaded record")
	benchInserts     = flag.Int("inserts", 70, "percent of the writes")
	benchDeletes     = flag.Int("deletes", 5, "percent of the writes")
	benchAscending   = flag.Bool("ascending", false, "new keys follow all others")
)

func cpuTime() time.Duration {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

func benchKey(n uint64) []byte {
	if !*benchAscending {
		n = rand.NewPCG(n, 1).Uint64()
	}
	return append(binary.BigEndian.AppendUint64(make([]byte, 0, 32), n), "................ the rest"[:24]...)
}

// A benchSet has the records from oldest up to next.
type benchSet struct {
	*Set
	oldest, next uint64
}

func (s *benchSet) run(rng *rand.Rand, seq uint64, writes, insertPercent int, value []byte) Run {
	run := Run{Set: s.Set}
	for range writes {
		c := Change{Value: value, Seq: seq, Replaces: true}
		switch roll := rng.IntN(100); {
		case roll < insertPercent:
			c.Key, c.Replaces, s.next = benchKey(s.next), false, s.next+1
		case roll < 100-*benchDeletes: // A log-uniform rank is close to Zipf 0.99.
			c.Key = benchKey(s.oldest + uint64(math.Pow(float64(s.next-s.oldest), rng.Float64())) - 1)
		default:
			c.Key, c.Value, c.Deleted, s.oldest = benchKey(s.oldest), nil, true, s.oldest+1
		}
		binary.LittleEndian.PutUint64(c.ValueHash[:], rng.Uint64())
		run.Changes = append(run.Changes, c)
	}
	slices.Reverse(run.Changes)
	slices.SortStableFunc(run.Changes, func(a, b Change) int { return bytes.Compare(a.Key, b.Key) })
	run.Changes = slices.CompactFunc(run.Changes, func(a, b Change) bool { return bytes.Equal(a.Key, b.Key) })
	for i := range run.Changes {
		if run.Changes[i].Replaces {
			run.GarbageBytes += int64(EntryBytes + 32 + len(value))
		}
	}
	return run
}

// BenchmarkCompactions measures the log and the compactions of one replica on a real disk, once every table has
// been compacted, over as many writes as there were records. Run it with -benchtime 1x.
func BenchmarkCompactions(b *testing.B) {
	must := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	seq, each, path := uint64(1), *benchRecords / *benchSets, b.TempDir()
	pageKeys := math.MaxUint64 / uint64(each/90+1)
	if *benchAscending {
		pageKeys = 128
	}
	options := Options{
		MemoryBytes: min(96<<20, int64(*benchRecords**benchValueBytes/8)), Log: slog.Default(),
		Dropped: func(SetID) bool { return false }, Now: func() time.Duration { return 0 },
		Needs: func(SetID) Needs {
			floor := seq - min(seq, *benchWindow)
			return Needs{Ranges: []Need{{First: floor, Last: MaxSeq}}, Floor: floor, FenceAfter: func(key []byte) []byte {
				if next := (PrefixOf(key)/pageKeys + 1) * pageKeys; next > PrefixOf(key) && (!*benchAscending || next < 3*uint64(each)) {
					return binary.BigEndian.AppendUint64(nil, next)
				}
				return nil
			}}
		},
	}
	open := func() (*disk.Dir, *DB) {
		dir, err := disk.Open(vfs.Default, path, disk.Options{
			Label: []byte("bench"), Suffixes: []string{LogSuffix, TableSuffix, OverflowSuffix}, MaxOpen: 900, BufferBytes: 32 << 20, Failed: must,
		})
		must(err)
		db, err := Open(dir, dir.Scratch(vfs.Default, b.TempDir(), 900), options)
		must(err)
		return dir, db
	}
	dir, db := open()
	db.Limit(1<<40, max(*benchPendingEach*int64(*benchRecords), 4<<20))
	rng, value, sets := rand.New(rand.NewPCG(1, 2)), make([]byte, *benchValueBytes), make([]benchSet, *benchSets)
	for i := range sets {
		sets[i].Set = db.NewSet(SetID(i))
	}
	var putting, compacting time.Duration
	var peak float64
	epoch := func(writes, insertPercent int) {
		var runs []Run
		for i := range sets {
			runs = append(runs, sets[i].run(rng, seq, writes, insertPercent, value))
		}
		pprof.Do(b.Context(), pprof.Labels("phase", "store"), func(context.Context) {
			start := cpuTime()
			must(db.Put(runs))
			put := cpuTime()
			db.Age(seq, seq-min(seq, *benchWindow))
			for i := range sets {
				sets[i].Review(options.Needs(0))
			}
			for more, err := true, error(nil); more; more, err = db.Tidy() {
				must(err)
				peak = max(peak, float64(dir.Bytes.Load())/float64(len(sets))/float64(sets[0].next-sets[0].oldest))
			}
			seq, putting, compacting = seq+1, putting+put-start, compacting+cpuTime()-put
		})
	}
	for range 10 {
		epoch(each/10, 100)
	}
	for range each / 2 / *benchWrites {
		epoch(*benchWrites, *benchInserts)
	}
	putting, compacting, peak = 0, 0, 0
	written, read, reads := dir.WrittenBytes.Load(), dir.ReadBytes.Load(), dir.Reads.Load()
	for range each / *benchWrites {
		epoch(*benchWrites, *benchInserts)
	}
	writes := float64(each / *benchWrites * *benchWrites * len(sets))
	b.ReportMetric(float64(putting)/1e3/writes, "put-us")
	b.ReportMetric(float64(compacting)/1e3/writes, "compaction-us")
	b.ReportMetric(float64(dir.WrittenBytes.Load()-written)/writes, "written-B")
	b.ReportMetric(float64(dir.ReadBytes.Load()-read)/writes, "read-B")
	b.ReportMetric(float64(dir.Reads.Load()-reads)/writes, "reads")
	b.ReportMetric(peak, "peak-B/record")
	db.Close()
	must(dir.Close())
	start := time.Now()
	dir, _ = open()
	b.ReportMetric(time.Since(start).Seconds(), "open-s")
	must(dir.Close())
}
