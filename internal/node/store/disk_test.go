package store_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/frame"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/node/store/storetest"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

// A crashingDisk keeps what a power cut just before some change would leave, and carries on.
type crashingDisk struct {
	vfs.FS
	left    int
	rng     *rand.Rand
	crashed *vfs.MemFS
}

func newCrashingDisk(fs *vfs.MemFS) *crashingDisk {
	d := new(crashingDisk)
	d.FS = errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && d.left > 0 {
			if d.left--; d.left == 0 {
				d.crashed = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * d.rng.IntN(3), RNG: d.rng})
			}
		}
		return nil
	}))
	return d
}

func (d *crashingDisk) crashIn(changes int, rng *rand.Rand) { d.left, d.rng = changes, rng }

// A story is a fixed run of writes, compactions, a pin and a split, and what each version edit should hold.
type story map[[2]uint64]map[string]string // by shard and seq

const storyPin = 3

// tell runs the story on s, and calls committed after each Commit.
func (want story) tell(t *testing.T, s *store.Store, committed func(heads []*store.Version)) {
	rng, records := rand.New(rand.NewPCG(1, 1)), map[string]string{}
	heads := []*store.Version{s.Empty(0, nil, nil)}
	for epoch := uint64(1); epoch <= 16; epoch++ {
		var edits []store.VersionEdit
		if epoch == 9 {
			left, right, err := s.Split(heads[0], epoch, numbered(60), 1)
			check(t, err)
			heads = []*store.Version{left, right}
		}
		for i, v := range heads {
			lo, hi := v.Range()
			outside := func(key string) bool { return key < string(lo) || hi != nil && key >= string(hi) }
			var writes []wire.Write
			for n := 0; n < 30 && epoch != 9; n++ {
				w := wire.Write{Key: numbered(rng.IntN(120)), Value: binaryValue(rng, 40), Delete: rng.IntN(5) == 0}
				if !outside(string(w.Key)) {
					applyToMap(records, w)
					writes = append(writes, w)
				}
			}
			if epoch != 9 {
				heads[i] = apply(t, s, v, writes)
			}
			held := maps.Clone(records)
			maps.DeleteFunc(held, func(key, _ string) bool { return outside(key) })
			want[[2]uint64{uint64(i), epoch}], edits = held, append(edits, store.VersionEdit{To: heads[i], Epoch: epoch})
		}
		check(t, s.Commit(edits))
		committed(heads)
		for shard := range heads {
			s.Prune(uint32(shard), epoch-min(epoch, 4), []uint64{storyPin})
		}
		tidy(t, s)
	}
}

// holds checks a shard's head, window and pin, and returns the seq of its head.
func (want story) holds(s *store.Store, shard uint32) (uint64, error) {
	head, _, err := s.Load(shard)
	if err != nil {
		return 0, err
	}
	for seq := uint64(1); seq <= head.Seq(); seq++ {
		records, exists := want[[2]uint64{uint64(shard), seq}]
		if !exists || seq != storyPin && seq+4 < head.Seq() {
			continue
		}
		v, err := s.At(shard, seq)
		if err != nil {
			return 0, fmt.Errorf("the page list: %w", err)
		}
		if got, err := contents(s, v); err != nil {
			return 0, err
		} else if !maps.Equal(got, records) {
			return 0, fmt.Errorf("shard %d has the wrong records at batch %d", shard, seq)
		}
	}
	return head.Seq(), nil
}

func TestAPowerCutAtEveryChangeLosesNothingCommitted(t *testing.T) {
	for n := 1; ; n++ {
		disk, want := newCrashingDisk(vfs.NewCrashableMem()), story{}
		s := openStore(t, disk, smallFiles())
		disk.crashIn(n, rand.New(rand.NewPCG(uint64(n), 0)))
		var committed uint64
		want.tell(t, s, func(heads []*store.Version) {
			if disk.crashed == nil {
				committed = heads[0].Seq()
			}
		})
		if disk.crashed == nil {
			if compactions := s.Stats().Compactions; compactions < 5 {
				t.Errorf("the story has only %d compactions in %d changes", compactions, n)
			}
			return
		}
		s = openStore(t, disk.crashed, smallFiles())
		parent, err := want.holds(s, 0)
		if committed == 0 && errors.Is(err, store.ErrNotFound) {
			continue
		}
		if err != nil || parent < committed {
			t.Fatalf("change %d: shard 0 came back at batch %d (%v), want at least %d", n, parent, err, committed)
		}
		if child, err := want.holds(s, 1); parent >= 9 && (err != nil || child < committed) {
			t.Fatalf("change %d: shard 1 came back at batch %d (%v), want at least %d", n, child, err, committed)
		}
	}
}

func editFile(tb testing.TB, fs vfs.FS, path string, edit func([]byte) []byte) {
	data, err := durable.ReadFile(fs, path)
	check(tb, err)
	check(tb, durable.WriteFile(fs, path, edit(data)))
}

// damagedPages counts the pages of v that cannot be read with their values.
func damagedPages(t *testing.T, s *store.Store, v *store.Version) (n int) {
	for i := range v.SlotsUsed() {
		p, err := s.PageAt(v, i)
		if err == nil {
			err = storetest.CheckValues(s, v, p.Records)
		}
		if errors.Is(err, store.ErrDamaged) {
			n++
		} else {
			check(t, err)
		}
	}
	return n
}

func TestAFlippedBitInAnyFileCostsNoRecord(t *testing.T) {
	fs, want := vfs.NewCrashableMem(), story{}
	want.tell(t, openStore(t, fs, smallFiles()), func([]*store.Version) {})
	rng, hurt, noticed := rand.New(rand.NewPCG(1, 1)), 0, 0
	for _, path := range filesOf(t, fs, "") {
		for range 40 {
			rotten := fs.CrashClone(vfs.CrashCloneCfg{})
			editFile(t, rotten, path, func(data []byte) []byte {
				data[rng.IntN(len(data))] ^= 1 << rng.IntN(8)
				return data
			})
			options, told := smallFiles(), false
			options.Noticed = func(error) { told = true }
			s := openStore(t, rotten, options)
			for shard := range uint32(2) {
				v, err := s.At(shard, 16)
				if err != nil {
					t.Fatalf("a bit of %s: shard %d has lost its page list: %v", path, shard, err)
				}
				hurt += damagedPages(t, s, v)
				if _, _, err := s.Load(shard); err != nil || damagedPages(t, s, v) > 0 {
					t.Fatalf("a bit of %s cost shard %d a record (%v)", path, shard, err)
				}
			}
			if tidy(t, s); told {
				if noticed++; slices.Contains(filesOf(t, rotten, ""), path) {
					t.Fatalf("a bit of %s was mended, and stays on the disk", path)
				}
			}
		}
	}
	if hurt == 0 || noticed == 0 {
		t.Errorf("%d bits hit a value and %d a block's rows, want some of each", hurt, noticed)
	}
}

func TestATornTableCostsOnlyItsPages(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s := openStore(t, fs, smallFiles())
	v := seal(t, s, s.Empty(0, nil, nil), puts(0, 600, []byte("value")))
	tidy(t, s)
	check(t, durable.SyncDir(fs, "store")) // or the copies would have the log again
	tables := filesOf(t, fs, rows.TableSuffix)
	for _, path := range tables {
		torn := fs.CrashClone(vfs.CrashCloneCfg{})
		editFile(t, torn, path, func(data []byte) []byte { return data[:len(data)/2] })
		if got, most := damagedPages(t, openStore(t, torn, smallFiles()), v), 2*v.SlotsUsed()/len(tables); got == 0 || got > most || len(tables) < 10 {
			t.Errorf("tearing one of %d tables damaged %d pages, want 1 to %d", len(tables), got, most)
		}
	}
}

// These rows pass every checksum, as they would if a bit had flipped in memory.
func TestWrongRowsAreFound(t *testing.T) {
	right := apply(t, openStore(t, vfs.NewMem(), smallFiles()), fromEmpty(t), puts(30, 31, []byte("x"))).Top().Delta().Changes[0]
	for name, tc := range map[string]struct {
		spoil func(*rows.Change)
		loads bool
	}{
		"lost record":  {spoil: func(c *rows.Change) { c.Value, c.Deleted = nil, true }},
		"extra record": {spoil: func(c *rows.Change) { c.Key = []byte("stray") }},
		"wrong hash":   {spoil: func(c *rows.Change) { c.ValueHash[0]++ }},
		"wrong value":  {spoil: func(c *rows.Change) { c.Value = []byte("y") }, loads: true},
	} {
		for _, options := range []store.Options{smallFiles(), {Params: smallFiles().Params, PageRecords: 8, MemoryBytes: 1}} {
			s, wrong := openStore(t, vfs.NewMem(), options), right
			v := seal(t, s, s.Empty(0, nil, nil), puts(0, 50, []byte("x")))
			tc.spoil(&wrong)
			check(t, s.PutRows(0, []rows.Change{wrong}))
			if _, _, err := s.Load(0); errors.Is(err, store.ErrDamaged) == tc.loads {
				t.Errorf("%s: Load gave %v", name, err)
			}
			next, err := s.Scrub(v, nil, 100)
			for next != nil && err == nil {
				next, err = s.Scrub(v, next, 100)
			}
			if !errors.Is(err, store.ErrDamaged) {
				t.Errorf("%s: Scrub gave %v, want ErrDamaged", name, err)
			}
			if got, err := contents(s, v); !errors.Is(err, store.ErrDamaged) && (len(got) != 50 || got[string(numbered(30))] != "x") {
				t.Errorf("%s: reading gave %d records (%v)", name, len(got), err)
			}
		}
	}
}

func fromEmpty(tb testing.TB) *store.Version {
	return openStore(tb, vfs.NewMem(), smallFiles()).Empty(0, nil, nil)
}

func TestAFileOfALaterReleaseStopsTheStartUntouched(t *testing.T) {
	fs := vfs.NewCrashableMem()
	story{}.tell(t, openStore(t, fs, smallFiles()), func([]*store.Version) {})
	check(t, durable.WriteFile(fs, "store/0"+rows.TableSuffix, []byte("a damaged one")))
	for _, suffix := range []string{rows.TableSuffix, rows.LogSuffix, store.EditsSuffix} {
		later := fs.CrashClone(vfs.CrashCloneCfg{})
		id := smallFiles().Params.ID
		check(t, durable.WriteFile(later, "store/new"+suffix, frame.Append(nil, codec.Func(func(c *codec.C) {
			c.Fixed(append([]byte(store.Label[:len(store.Label)-1]+"\x03"), id[:]...))
		}))))
		before := later.String()
		if _, err := store.Open(later, "store", smallFiles()); !errors.Is(err, codec.ErrVersion) || later.String() != before {
			t.Errorf("a later %s gave %v, or the folder changed", suffix, err)
		}
	}
}

// A smallDisk of vastBytes does not count its files.
const vastBytes = 1 << 40

// A smallDisk has a fixed size.
type smallDisk struct {
	vfs.FS
	mem       *vfs.MemFS
	sizeBytes atomic.Int64
}

func newSmallDisk(sizeBytes int64) *smallDisk {
	d := &smallDisk{mem: vfs.NewMem()}
	d.sizeBytes.Store(sizeBytes)
	d.FS = errorfs.Wrap(d.mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt) && d.freeBytes() == 0 {
			return syscall.ENOSPC
		}
		return nil
	}))
	return d
}

func (d *smallDisk) freeBytes() int64 {
	free := d.sizeBytes.Load()
	if free >= vastBytes {
		return free
	}
	names, _ := d.mem.List("store")
	for _, name := range names {
		if info, err := d.mem.Stat("store/" + name); err == nil {
			free -= info.Size()
		}
	}
	for _, path := range spillFiles(d.mem) {
		if info, err := d.mem.Stat(path); err == nil {
			free -= info.Size()
		}
	}
	return max(free, 0)
}

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(d.freeBytes())}, nil
}

func TestCallsOnAFullDiskCanBeRepeated(t *testing.T) {
	disk := newSmallDisk(1 << 30)
	s := openStore(t, disk, testOptions(8, 16))
	v := seal(t, s, s.Empty(0, nil, nil), puts(0, 20, []byte("old")))
	edits := []store.VersionEdit{{To: apply(t, s, v, puts(10, 30, []byte("x"))), Epoch: 2}, {To: s.Empty(1, nil, nil)}}
	disk.sizeBytes.Store(0)
	for _, edit := range edits {
		if err := s.Commit([]store.VersionEdit{edit}); !errors.Is(err, store.ErrDiskFull) {
			t.Errorf("got %v, want ErrDiskFull", err)
		}
	}
	for _, s := range []*store.Store{s, openStore(t, disk, testOptions(8, 16))} {
		if got, _, err := s.Load(0); err != nil || !got.Values().Equal(v.Values()) || len(s.Shards()) != 1 {
			t.Errorf("a refused call changed the store, or it does not open on a full disk (%v)", err)
		}
	}
	disk.sizeBytes.Store(1 << 30)
	check(t, s.Commit(edits))
	if got, _, err := s.Load(0); err != nil || !got.Values().Equal(edits[0].To.Values()) || len(s.Shards()) != 2 {
		t.Errorf("the repeated call did not take effect (%v)", err)
	}
	disk.sizeBytes.Store(0)
	check(t, s.Drop(0))
}

func TestAFullDiskHealsItself(t *testing.T) {
	options := testOptions(16, 16, 16)
	options.MemoryBytes = 1 << 20
	disk, rng := newSmallDisk(3<<20), rand.New(rand.NewPCG(1, 1))
	s := openStore(t, disk, options)
	const records = 500
	v := seal(t, s, s.Empty(0, nil, nil), puts(0, records, binaryValue(rng, 1000)))
	for round := range 4 {
		// History fills the disk, since the window does not move.
		written := 0
		for ; disk.freeBytes() > s.ReserveBytes()+100<<10; written++ {
			first := rng.IntN(records - 50)
			v = seal(t, s, v, puts(first, first+50, binaryValue(rng, 1000)))
			tidy(t, s)
		}
		if written < 20 {
			t.Fatalf("round %d: the disk was full after %d batches", round, written)
		}
		s = openStore(t, disk, options)
		_, _, err := s.Load(0)
		check(t, err)
		s.Prune(0, v.Seq(), nil)
		tidy(t, s)
	}
}

func TestAFailedSyncEndsAllWriting(t *testing.T) {
	for n := int32(1); ; n++ {
		var left, failures atomic.Int32
		options := smallFiles()
		options.Failed = func(error) { failures.Add(1) }
		s := openStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && left.Add(-1) == 0 {
				return syscall.ENOSPC // which a sync must not pass off as a full disk
			}
			return nil
		})), options)
		left.Store(n)
		v := apply(t, s, s.Empty(0, nil, nil), puts(0, 50, []byte("value")))
		err := s.Commit([]store.VersionEdit{{To: v}})
		_, tidyErr := s.Tidy()
		if left.Load() > 0 {
			return
		}
		again := s.Commit([]store.VersionEdit{{To: s.Empty(1, nil, nil)}})
		if err == nil && tidyErr == nil || again == nil || errors.Is(again, store.ErrDiskFull) || failures.Load() != 1 {
			t.Errorf("sync %d: got %v, %v and then %v, with %d failures told", n, err, tidyErr, again, failures.Load())
		}
	}
}

// On Linux this takes the direct and batched path, which files in memory do not.
func TestARealDisk(t *testing.T) {
	dir, want := t.TempDir(), story{}
	s, err := store.Open(vfs.Default, dir, smallFiles())
	check(t, err)
	want.tell(t, s, func([]*store.Version) {})
	check(t, s.Close())
	s, err = store.Open(vfs.Default, dir, smallFiles())
	check(t, err)
	defer s.Close()
	for shard := range uint32(2) {
		if seq, err := want.holds(s, shard); seq != 16 {
			t.Errorf("shard %d is at batch %d (%v), want 16", shard, seq, err)
		}
	}
}

// Whatever is written over a file, the store opens, and gives the right records or an error.
func FuzzFiles(f *testing.F) {
	for file := range uint8(8) {
		f.Add(3*file, uint16(100)*uint16(file), []byte{0xa5, 1, 0xff, 0xff}, file%2 == 0)
	}
	var fs *vfs.MemFS
	want := story{}
	f.Fuzz(func(t *testing.T, file uint8, at uint16, patch []byte, cut bool) {
		if fs == nil {
			fs = vfs.NewCrashableMem()
			want.tell(t, openStore(t, fs, smallFiles()), func([]*store.Version) {})
		}
		rotten, paths := fs.CrashClone(vfs.CrashCloneCfg{}), filesOf(t, fs, "")
		editFile(t, rotten, paths[int(file)%len(paths)], func(data []byte) []byte {
			start := int(at) % len(data)
			if end := start + copy(data[start:], patch); cut {
				return data[:end]
			}
			return data
		})
		s := openStore(t, rotten, smallFiles())
		for _, shard := range s.Shards() {
			if _, err := want.holds(s, shard); err != nil && !errors.Is(err, store.ErrDamaged) && !errors.Is(err, store.ErrNotKept) {
				t.Error(err)
			}
			s.Prune(shard, 16, nil)
		}
		tidy(t, s)
	})
}
