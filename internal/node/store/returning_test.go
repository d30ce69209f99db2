package store_test

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/node/store/rows"
)

// In these tests a store is repaired after it has given up some files, whose bytes then come back.

// The store has batch 2 and is repaired to batch 3, which undoes a part of that.
func TestWhatARepairCouldNotReadStaysOutOfItsVersion(t *testing.T) {
	first, second := []byte("first"), []byte("second")
	for name, c := range map[string]struct {
		hidden        string
		atStart       bool
		stored, later []wire.Write
	}{
		"a table with deleted records":                {rows.TableSuffix, false, nil, puts(10, 12, nil)},
		"a table with emptied pages":                  {rows.TableSuffix, false, nil, puts(0, 600, nil)},
		"a table with deleted records, at a start":    {rows.TableSuffix, true, nil, puts(10, 12, nil)},
		"a log with a deleted record, at a start":     {rows.LogSuffix, true, puts(600, 601, second), puts(600, 601, nil)},
		"a log with a value that went back, at start": {rows.LogSuffix, true, puts(10, 11, second), puts(10, 11, first)},
		"a log with a record that came back":          {rows.LogSuffix, true, puts(10, 11, nil), puts(10, 11, first)},
	} {
		t.Run(name, func(t *testing.T) {
			d, source := newAilingDisk(vfs.NewMem()), openStore(t, vfs.NewMem(), smallFiles())
			s := d.open(t)
			old, v := seal(t, s, s.Empty(0, nil, nil), puts(0, 600, first)), seal(t, source, source.Empty(0, nil, nil), puts(0, 600, first))
			tidy(t, s)
			seal(t, s, old, c.stored)
			v = seal(t, source, seal(t, source, v, c.stored), c.later)
			if d.fail(syscall.EIO, filesOf(t, d, c.hidden)...); c.atStart {
				s = d.open(t)
			} else if err := copyVersion(s, s.Rebuild, source, v); errors.Is(err, syscall.EIO) {
				s = d.giveUp(t, s)
			} else {
				t.Fatalf("the repair gave %v, want the disk's error", err)
			}
			repairTo(t, s, source, v)
			d.pass(t, s, time.Minute)
			d.bad = nil
			whole := func(when string) {
				t.Helper()
				for seq := uint64(1); seq <= 3; seq++ {
					if err := s.Check(0, seq); err != nil {
						t.Fatalf("%s: %v", when, err)
					}
				}
			}
			s = d.open(t)
			check(t, s.Check(0, 3))
			recall(t, s, 0, 1, 2, 3)
			tidy(t, s)
			logs := filesOf(t, d, rows.LogSuffix)
			whole("after compactions")
			s = d.open(t)
			whole("after compactions and a start")
			for other, i := s.Empty(1, nil, nil), 0; i < 40; i++ {
				other = seal(t, s, other, puts(0, 50, []byte{byte(i)}))
				s.Prune(1, other.Seq(), nil)
				tidy(t, s)
			}
			if left := filesOf(t, d, rows.LogSuffix); slices.ContainsFunc(logs, func(path string) bool { return slices.Contains(left, path) }) {
				t.Errorf("the log keeps %v", left)
			}
			s = d.open(t)
			whole("without the log")
		})
	}
}

// The store skips batch 2, which deletes some records, and is given it later.
func TestAPastVersionIsNotCopiedBesideRowsThatMayComeBack(t *testing.T) {
	for _, passes := range []bool{true, false} {
		d, source := newAilingDisk(vfs.NewMem()), openStore(t, vfs.NewMem(), smallFiles())
		s := d.open(t)
		seal(t, s, s.Empty(0, nil, nil), puts(0, 600, []byte("first")))
		tidy(t, s)
		pinned := seal(t, source, seal(t, source, source.Empty(0, nil, nil), puts(0, 600, []byte("first"))), puts(10, 12, nil))
		repairTo(t, s, source, seal(t, source, pinned, puts(20, 22, nil)))
		d.fail(syscall.EIO, filesOf(t, d, rows.TableSuffix)...)
		s.Pin(0, []uint64{2})
		s.Prune(0, 3, nil)
		if err := copyVersion(s, s.Backfill, source, pinned); !errors.Is(err, syscall.EIO) {
			t.Fatalf("the copy gave %v, want the disk's error", err)
		}
		if passes {
			d.bad = nil
		} else {
			s = d.giveUp(t, s)
			s.Pin(0, []uint64{2})
			repairTo(t, s, source, source.Newest(0))
		}
		d.pass(t, s, time.Minute)
		check(t, copyVersion(s, s.Backfill, source, pinned))
		d.bad = nil
		s = d.open(t)
		check(t, errors.Join(s.Check(0, 2), s.Check(0, 3)))
	}
}

// The same, where the start could not read a record that batch 2 deletes.
func TestAPastVersionIsNotCopiedBesideRowsThatAStartMissed(t *testing.T) {
	for _, hidden := range [][]string{{rows.TableSuffix}, {rows.LogSuffix}, {rows.LogSuffix, store.EditsSuffix}} {
		d, source := newAilingDisk(vfs.NewMem()), openStore(t, vfs.NewMem(), smallFiles())
		s := d.open(t)
		seal(t, s, s.Empty(0, nil, nil), puts(0, 600, []byte("first")))
		if hidden[0] == rows.TableSuffix {
			tidy(t, s)
		}
		pinned := seal(t, source, seal(t, source, source.Empty(0, nil, nil), puts(0, 600, []byte("first"))), puts(10, 12, nil))
		paths := filesOf(t, d, hidden[0])
		if len(hidden) > 1 {
			s = d.open(t)
			seal(t, s, s.Empty(1, nil, nil), nil)
			paths = append(paths, slices.Max(filesOf(t, d, hidden[1]))) // It has only the other shard's version edit.
		}
		d.fail(syscall.EIO, paths...)
		s = d.open(t)
		repairTo(t, s, source, seal(t, source, pinned, puts(20, 22, nil)))
		s.Pin(0, []uint64{2})
		s.Prune(0, 3, nil)
		check(t, copyVersion(s, s.Backfill, source, pinned))
		d.bad = nil
		s = d.open(t)
		if err := errors.Join(s.Check(0, 2), s.Check(0, 3)); err != nil {
			t.Errorf("%s: %v", hidden, err)
		}
	}
}

// The overflow file has a record that the skipped batch 4 deletes.
func TestAPastVersionBesideAnUnreadOverflowStaysWhole(t *testing.T) {
	d, source := newAilingDisk(vfs.NewMem()), openStore(t, vfs.NewMem(), smallFiles())
	s := d.open(t)
	own, v := s.Empty(0, nil, nil), source.Empty(0, nil, nil)
	for i := range 3 {
		writes := puts(0, 1, make([]byte, 10000+i))
		own, v = seal(t, s, own, writes), seal(t, source, v, writes)
	}
	pinned := seal(t, source, v, puts(0, 1, nil))
	v = seal(t, source, pinned, puts(0, 1, make([]byte, 10000)))
	repairTo(t, s, source, v)
	tidy(t, s)
	d.fail(syscall.EIO, filesOf(t, d, rows.OverflowSuffix)...)
	s = d.open(t)
	s.Pin(0, []uint64{4})
	s.Prune(0, 5, nil)
	check(t, copyVersion(s, s.Backfill, source, pinned))
	d.bad = nil
	check(t, d.open(t).Check(0, 4))
}

// A repair to batch 2 is cut short, the next start cannot read what it stored, and batch 3 undoes that.
func TestRowsOfARepairThatWasCutShortStayOutOfALaterVersion(t *testing.T) {
	first, second := []byte("first"), []byte("second")
	for name, c := range map[string]struct {
		records       int
		hidden        string
		stored, later []wire.Write
	}{
		"a new record in the log": {600, rows.LogSuffix, puts(600, 601, second), puts(600, 601, nil)},
		"a new value in the log":  {600, rows.LogSuffix, puts(10, 11, second), puts(10, 11, first)},
		"a deletion in the log":   {600, rows.LogSuffix, puts(10, 11, nil), puts(10, 11, first)},
		"new records in a table":  {0, rows.TableSuffix, puts(0, 600, second), puts(0, 600, nil)},
	} {
		t.Run(name, func(t *testing.T) {
			d, source := newAilingDisk(vfs.NewMem()), openStore(t, vfs.NewMem(), smallFiles())
			s := d.open(t)
			seal(t, s, s.Empty(0, nil, nil), puts(0, c.records, first))
			tidy(t, s)
			v := seal(t, source, seal(t, source, source.Empty(0, nil, nil), puts(0, c.records, first)), c.stored)
			s = d.open(t)
			old := filesOf(t, d, c.hidden)
			_, err := copyRows(s, s.Rebuild, source, v)
			if check(t, err); c.hidden == rows.TableSuffix {
				tidy(t, s)
			}
			hidden := slices.DeleteFunc(filesOf(t, d, c.hidden), func(path string) bool { return slices.Contains(old, path) })
			d.fail(syscall.EIO, hidden...)
			if s = d.open(t); len(s.Asides()) == 0 {
				t.Fatal("the start read everything")
			}
			repairTo(t, s, source, seal(t, source, v, c.later))
			writeElsewhere := func() {
				for other, i := s.Empty(uint32(len(s.Shards())), nil, nil), 0; i < 40; i++ {
					other = seal(t, s, other, puts(0, 50, []byte{byte(i)}))
					s.Prune(other.Shard(), other.Seq(), nil)
					tidy(t, s)
				}
			}
			d.bad = nil
			for range 2 {
				writeElsewhere()
				s = d.open(t)
				check(t, s.Check(0, 3))
				recall(t, s, 0, 1, 3)
			}
			check(t, s.ForgetClues(nil))
			if left := filesOf(t, d, c.hidden); slices.Contains(left, hidden[0]) {
				t.Errorf("the store keeps %s", hidden[0])
			}
		})
	}
}

// One bad sector must not have every shard that is behind copied whole.
func TestARepairBesideAnotherShardsUnreadFilesStoresOnlyWhatChanged(t *testing.T) {
	d, source := newAilingDisk(vfs.NewMem()), openStore(t, vfs.NewMem(), smallFiles())
	s := d.open(t)
	seal(t, s, s.Empty(0, nil, nil), puts(0, 600, []byte("first")))
	tidy(t, s)
	s = d.open(t)
	old := filesOf(t, d, "")
	other := seal(t, s, s.Empty(1, nil, nil), puts(0, 600, []byte("first")))
	tidy(t, s)
	seal(t, s, other, puts(0, 1, nil))
	d.fail(syscall.EIO, slices.DeleteFunc(filesOf(t, d, ""), func(path string) bool {
		return slices.Contains(old, path) || strings.HasSuffix(path, store.EditsSuffix)
	})...)
	s = d.open(t)
	before := s.Stats().PendingBytes
	repairTo(t, s, source, seal(t, source, seal(t, source, source.Empty(0, nil, nil), puts(0, 600, []byte("first"))), puts(10, 11, nil)))
	if got := s.Stats().PendingBytes - before; got > 2*rows.KeyAt || len(s.Asides()) == 0 {
		t.Errorf("the repair stored %d bytes beside %d folders, want one row and one folder", got, len(s.Asides()))
	}
}

// Batch 2 adds two records and replaces one. Batch 3 deletes one of the two, and puts the old value back.
var (
	done   = puts(599, 602, []byte("second"))
	undone = slices.Concat(puts(599, 600, []byte("first")), puts(600, 601, nil))
)

// The store has batch 3, and is repaired to it without the files of batches 2 and 3.
func TestARepairInPlaceStaysWholeIfOnlySomeFilesComeBack(t *testing.T) {
	for name, c := range map[string]struct{ compacted, retried bool }{
		"two logs":                    {},
		"a table and a log":           {compacted: true},
		"two logs, at the second try": {retried: true},
	} {
		t.Run(name, func(t *testing.T) {
			d, source := newAilingDisk(vfs.NewMem()), openStore(t, vfs.NewMem(), smallFiles())
			s := d.open(t)
			seal(t, s, s.Empty(0, nil, nil), puts(0, 600, []byte("first")))
			v := seal(t, source, source.Empty(0, nil, nil), puts(0, 600, []byte("first")))
			var files [2][]string
			for i, writes := range [][]wire.Write{done, undone} {
				s = d.open(t)
				own, _, err := s.Head(0)
				check(t, err)
				seal(t, s, own, writes)
				v, files[i] = seal(t, source, v, writes), []string{slices.Max(filesOf(t, d, rows.LogSuffix))}
				if c.compacted && i == 0 {
					tidy(t, s)
					files[i] = filesOf(t, d, rows.TableSuffix)
				}
			}
			d.fail(syscall.EIO, slices.Concat(files[:]...)...)
			if s = d.open(t); c.retried {
				_, err := copyRows(s, s.Rebuild, source, v)
				check(t, err)
			}
			repairTo(t, s, source, v)
			copies := maps.Clone(d.copies)
			for _, still := range [][]string{files[1], files[0], nil} {
				d.fail(syscall.EIO, still...)
				maps.Copy(d.copies, copies)
				s = d.open(t)
				check(t, s.Check(0, 3))
			}
			recall(t, s, 0, 1, 2, 3)
			for range 2 {
				check(t, errors.Join(s.Check(0, 1), s.Check(0, 2), s.Check(0, 3)))
				tidy(t, s)
				s = d.open(t)
			}
		})
	}
}

// The same, where one log has both batches.
func TestARepairInPlaceStaysWholeIfAPartOfALogComesBack(t *testing.T) {
	d, source := newAilingDisk(vfs.NewMem()), openStore(t, vfs.NewMem(), smallFiles())
	s := d.open(t)
	seal(t, s, s.Empty(0, nil, nil), puts(0, 600, []byte("first")))
	v := seal(t, source, source.Empty(0, nil, nil), puts(0, 600, []byte("first")))
	s = openStore(t, d, testOptions(8, 16, 16))
	own, _, err := s.Head(0)
	check(t, err)
	seal(t, s, s.Empty(2, nil, nil), puts(0, 100, make([]byte, 4<<10)))
	own = seal(t, s, own, done)
	seal(t, s, s.Empty(1, nil, nil), puts(0, 100, make([]byte, 4<<10)))
	seal(t, s, own, undone)
	d.fail(syscall.EIO, slices.Max(filesOf(t, d, rows.LogSuffix)))
	repairTo(t, d.open(t), source, seal(t, source, seal(t, source, v, done), undone))
	d.spared = func(offset int64) bool { return 200<<10 < offset && offset < 600<<10 }
	check(t, d.open(t).Check(0, 3))
	d.bad = nil
	check(t, d.open(t).Check(0, 3))
}

// The version edit of batch 2 stays only for the page list of batch 3.
func TestAPrunedVersionThatIsCopiedBesideUnreadRowsStaysWhole(t *testing.T) {
	d, source := newAilingDisk(vfs.NewMem()), openStore(t, vfs.NewMem(), smallFiles())
	s := d.open(t)
	seal(t, s, seal(t, s, seal(t, s, s.Empty(0, nil, nil), puts(0, 600, []byte("first"))), done), undone)
	pinned := seal(t, source, seal(t, source, source.Empty(0, nil, nil), puts(0, 600, []byte("first"))), done)
	s = d.open(t)
	seal(t, s, s.Empty(1, nil, nil), done)
	d.fail(syscall.EIO, slices.Max(filesOf(t, d, rows.LogSuffix)), slices.Max(filesOf(t, d, store.EditsSuffix)))
	s = d.open(t)
	s.Prune(0, 3, nil)
	s.Pin(0, []uint64{2})
	check(t, copyVersion(s, s.Backfill, source, pinned))
	d.bad = nil
	s = d.open(t)
	check(t, errors.Join(s.Check(0, 2), s.Check(0, 3)))
}
