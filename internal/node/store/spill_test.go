package store_test

import (
	"crypto/sha256"
	"maps"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/node/store/state"
)

func spillFiles(fs vfs.FS) (paths []string) {
	folders, _ := fs.List("store/" + store.SpillDir)
	for _, folder := range folders {
		names, _ := fs.List("store/" + store.SpillDir + "/" + folder)
		for _, name := range names {
			paths = append(paths, "store/"+store.SpillDir+"/"+folder+"/"+name)
		}
	}
	return paths
}

// A spiller is a store whose pending rows do not fit its memory, on a disk with room to spare.
// Like a backup, it reads no pages: another store applies its batches.
type spiller struct {
	*store.Store
	t       *testing.T
	options store.Options
	disk    *smallDisk
	fs      vfs.FS
	primary *store.Store
	rng     *rand.Rand
	led, v  *store.Version
	want    map[string]string
	now     time.Duration
	damages int
	// failing, unless nil, says which operations fail.
	failing atomic.Pointer[func(errorfs.Op) bool]
}

const spillerKeys = 20_000

func newSpiller(t *testing.T) *spiller {
	s := &spiller{t: t, options: testOptions(64, 16, 16, 4), disk: newSmallDisk(vastBytes), rng: rand.New(rand.NewPCG(1, 2)), want: map[string]string{}}
	s.fs = errorfs.Wrap(s.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing := s.failing.Load(); failing != nil && (*failing)(op) {
			return syscall.EIO
		}
		return nil
	}))
	s.primary = openStore(t, vfs.NewMem(), s.options)
	s.options.MemoryBytes, s.options.Now, s.options.Damaged = 512<<10, func() time.Duration { return s.now }, func(uint32, error) { s.damages++ }
	s.Store = openStore(t, s.fs, s.options)
	s.led, s.v = s.primary.Empty(0, nil, nil), s.Empty(0, nil, nil)
	if s.write(80); len(spillFiles(s.disk)) == 0 {
		t.Fatalf("nothing is spilled: %+v", s.Stats())
	}
	return s
}

func (s *spiller) write(batches int) {
	for range batches {
		var writes []wire.Write
		for range 500 {
			w := wire.Write{Key: numbered(s.rng.IntN(spillerKeys)), Delete: s.rng.IntN(10) == 0}
			if !w.Delete {
				w.Value = binaryValue(s.rng, 1+s.rng.IntN(100))
			}
			applyToMap(s.want, w)
			writes = append(writes, w)
		}
		s.led = apply(s.t, s.primary, s.led, writes)
		d := *s.led.Top().Delta()
		d.Below = s.v.Top()
		v := state.New(state.NewLayer(0, &d), s.led.Dir(), s.led.Values(), s.led.Totals())
		s.v = v
		check(s.t, s.primary.Commit([]store.VersionEdit{{To: s.led, Epoch: v.Seq()}}))
		check(s.t, s.Commit([]store.VersionEdit{{To: s.v, Epoch: v.Seq()}}))
		s.Set(0).KeepOffsets(true)
		tidy(s.t, s.Store)
	}
}

// holds compares a version, as the disk has it, with want.
func (s *spiller) holds(v *store.Version, want map[string]string) {
	s.t.Helper()
	s.Cache(0).Empty()
	if _, err := s.Scrub(v, nil, 1<<30); err != nil {
		s.t.Fatal(err)
	}
	got := map[string]string{}
	check(s.t, s.Dump(v, 0, v.SlotsUsed(), func(key, value []byte) { got[string(key)] = string(value) }, func() bool { return true }))
	if !maps.Equal(got, want) {
		s.t.Fatalf("batch %d has %d records, want %d others", v.Seq(), len(got), len(want))
	}
}

func (s *spiller) fail(kind errorfs.OpReadWrite, suffixes ...string) {
	s.failing.Store(new(func(op errorfs.Op) (fails bool) {
		for _, suffix := range suffixes {
			fails = fails || op.Kind.ReadOrWrite() == kind && strings.HasSuffix(op.Path, suffix)
		}
		return fails && op.Kind != errorfs.OpRemove
	}))
}

func TestSpillsSaveCompactionsAndAStartNeedsNone(t *testing.T) {
	s := newSpiller(t)
	old, oldWant, before := s.v, maps.Clone(s.want), s.Stats()
	s.write(30)
	with := s.Stats().WrittenBytes - before.WrittenBytes
	missed := 0
	for key, value := range s.want {
		g := s.Gather(s.v)
		ticket, ok := g.WantValue(g.Set, []byte(key), new(sha256.Sum256([]byte(value))))
		if check(t, g.Run()); !ok || string(g.Group().Bytes(ticket)) != value {
			missed++
		}
		g.Release()
	}
	if missed > len(s.want)/200 {
		t.Errorf("one read missed %d of %d values", missed, len(s.want))
	}
	s.holds(s.v, s.want)
	s.holds(old, oldWant)

	if s.Store = openStore(t, s.fs, s.options); s.Stats().PendingMemoryBytes > s.options.MemoryBytes/2 {
		t.Errorf("after a start from hint files, its pending rows take %d bytes", s.Stats().PendingMemoryBytes)
	}
	s.holds(s.v, s.want)
	s.holds(old, oldWant)

	for _, path := range filesOf(t, s.disk, rows.HintSuffix) {
		check(t, s.disk.Remove(path))
	}
	s.Store = openStore(t, s.fs, s.options)
	if got := s.Stats(); got.Spills == 0 || got.PendingMemoryBytes > s.options.MemoryBytes/2 {
		t.Errorf("a start made %d spills, and its pending rows take %d bytes", got.Spills, got.PendingMemoryBytes)
	}
	s.holds(s.v, s.want)
	s.holds(old, oldWant)

	s.fail(errorfs.OpIsWrite, ".spill")
	s.write(10)
	before = s.Stats()
	s.write(30)
	if without := s.Stats().WrittenBytes - before.WrittenBytes; with > without*2/3 {
		t.Errorf("it wrote %d bytes with spills, and %d when they failed", with, without)
	}
	s.holds(s.v, s.want)
	check(t, s.Drop(0))
	if tidy(t, s.Store); len(spillFiles(s.disk)) > 0 {
		t.Errorf("a dropped shard has left %v", spillFiles(s.disk))
	}
	if pending, indexes := s.DB().MemoryBytes(); pending != 0 || indexes != 0 {
		t.Errorf("a dropped shard takes %d and %d bytes", pending, indexes)
	}
}

func TestALostSpillCostsNoRow(t *testing.T) {
	for name, harm := range map[string]func(s *spiller, path string){
		"damaged": func(s *spiller, path string) {
			editFile(t, s.disk, path, func(data []byte) []byte { data[len(data)/2] ^= 0x55; return data })
		},
		"cut short": func(s *spiller, path string) {
			editFile(t, s.disk, path, func(data []byte) []byte { return data[:len(data)/2] })
		},
		"deleted": func(s *spiller, path string) { check(t, s.disk.Remove(path)) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSpiller(t)
			for _, path := range spillFiles(s.disk) {
				harm(s, path)
			}
			s.Reopen()
			s.write(60) // Only compactions meet it, until each table has had one.
			if s.holds(s.v, s.want); s.damages > 0 || s.HasFailed() {
				t.Errorf("the store reported damage %d times, and a failed read: %v", s.damages, s.HasFailed())
			}
		})
	}
}

func TestNoCompactionGoesOnWhileNeitherASpillNorTheLogCanBeRead(t *testing.T) {
	s := newSpiller(t)
	s.fail(errorfs.OpIsRead, ".spill", rows.LogSuffix)
	s.write(30)
	s.failing.Store(nil)
	s.now += time.Minute
	tidy(t, s.Store)
	s.holds(s.v, s.want)
}

func TestPendingRowsGiveWayAsTheDiskFills(t *testing.T) {
	s := newSpiller(t)
	roomy := s.Stats()
	s.disk.sizeBytes.Store(roomy.DiskBytes + roomy.PendingBytes/4)
	if tidy(t, s.Store); s.Stats().PendingBytes > roomy.PendingBytes/2 || s.disk.freeBytes() < s.ReserveBytes() {
		t.Errorf("the store went from %+v to %+v, with %d bytes free", roomy.Stats, s.Stats().Stats, s.disk.freeBytes())
	}
	s.holds(s.v, s.want)
}

func TestRowsAreSpilledBesideCommitsCompactionsAndReads(t *testing.T) {
	s := newSpiller(t)
	old := s.v
	var done atomic.Bool
	var others sync.WaitGroup
	defer others.Wait()
	defer done.Store(true)
	others.Go(func() {
		for !done.Load() {
			s.DB().SpillDownTo(s.options.MemoryBytes / 8)
			runtime.Gosched()
		}
	})
	others.Go(func() {
		for !done.Load() {
			if _, err := s.Scrub(old, nil, 1<<30); err != nil {
				t.Error(err)
				return
			}
		}
	})
	s.write(30)
	s.holds(s.v, s.want)
}
