package valuelog

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"flag"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"
)

var (
	records    = flag.Int("records", 2_000_000, "records preloaded, and writes measured after that")
	valueBytes = flag.Int("value-bytes", 200, "length of a value")
	inserts    = flag.Int("inserts", 70, "percent of the writes that insert; the rest overwrite")
)

const window = 10 // epochs that a superseded row is kept

func cpuTime() time.Duration {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

func must(tb testing.TB, err error) {
	if err != nil {
		tb.Helper()
		tb.Fatal(err)
	}
}

// A load knows each record's newest version, and which rows die when.
type load struct {
	source   *rand.ChaCha8
	versions []uint64
	dead     [][][]byte // by epoch
}

func (l *load) key(record int) []byte {
	key := sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(record)))
	return binary.BigEndian.AppendUint64(key[:], ^l.versions[record])
}

func (l *load) epoch(writes, insertPercent int) (rows []Row, expired [][]byte) {
	rng, epoch := rand.New(l.source), uint64(len(l.dead))
	var dead [][]byte
	for range writes {
		record := len(l.versions)
		if rng.IntN(100) < insertPercent {
			l.versions = append(l.versions, epoch)
		} else if record = rng.IntN(record); l.versions[record] < epoch {
			dead = append(dead, l.key(record))
			l.versions[record] = epoch
		} else {
			continue
		}
		r := Row{Key: l.key(record), Value: make([]byte, *valueBytes)}
		_, _ = l.source.Read(r.Value)
		copy(r.Value, r.Key)
		rows = append(rows, r)
	}
	slices.SortFunc(rows, func(a, b Row) int { return bytes.Compare(a.Key, b.Key) })
	slices.SortFunc(dead, bytes.Compare)
	if l.dead = append(l.dead, dead); epoch >= window {
		expired, l.dead[epoch-window] = l.dead[epoch-window], nil
	}
	return rows, expired
}

// run returns CPU microseconds for a write, a read and a scanned row, and bytes
// on disk for a record.
func run(tb testing.TB, open func(string) (Layout, error), records int) map[string]float64 {
	const epochs, reads = 100, 20_000
	layout, err := open(tb.TempDir())
	must(tb, err)
	defer func() { must(tb, layout.Close()) }()
	l, figures := load{source: rand.NewChaCha8([32]byte{})}, map[string]float64{}
	var start time.Duration
	report := func(unit string, count int) {
		figures[unit], start = float64(cpuTime()-start)/1e3/float64(count), cpuTime()
	}
	for _, insertPercent := range []int{100, *inserts} {
		start = cpuTime()
		for range epochs {
			began := time.Now()
			rows, dead := l.epoch(records/epochs, insertPercent)
			start += time.Since(began)
			must(tb, layout.Commit(rows, dead))
		}
		must(tb, layout.Index().Flush())
		for layout.Index().Metrics().Compact.NumInProgress > 0 {
			time.Sleep(50 * time.Millisecond)
		}
		report("us/write", records)
	}
	for i := range reads {
		key := l.key(i * len(l.versions) / reads)
		value, err := layout.Value(key)
		if must(tb, err); !bytes.HasPrefix(value, key) {
			tb.Fatalf("the row %x has another's value", key)
		}
	}
	report("us/read", reads)
	it, err := layout.Index().NewIter(nil)
	must(tb, err)
	hashes := 0
	for it.First(); it.Valid(); it.Next() {
		if len(it.Value()) >= sha256.Size {
			hashes++
		}
	}
	if must(tb, it.Close()); hashes < len(l.versions) {
		tb.Fatalf("%d rows have a hash, want at least %d", hashes, len(l.versions))
	}
	report("us/scanned", hashes)
	figures["disk-B/record"] = float64(layout.DiskBytes()) / float64(len(l.versions))
	return figures
}

var layouts = []struct {
	name string
	open func(string) (Layout, error)
}{{"rows", OpenRows}, {"blobs", OpenBlobs}, {"log", OpenLog}}

func TestValuesReadBack(t *testing.T) {
	for _, layout := range layouts {
		t.Run(layout.name, func(t *testing.T) { run(t, layout.open, 5000) })
	}
}

func BenchmarkLayouts(b *testing.B) {
	for _, layout := range layouts {
		b.Run(layout.name, func(b *testing.B) {
			for unit, figure := range run(b, layout.open, *records) {
				b.ReportMetric(figure, unit)
			}
		})
	}
}
