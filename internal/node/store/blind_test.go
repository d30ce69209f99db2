package store

import (
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/testing/known"
)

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
			whole("once the disk is well")
			tidy(t, s)
			logs := filesOf(t, d, rows.LogSuffix)
			whole("after folds")
			s = d.open(t)
			whole("after folds and a start")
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
		d.fail(syscall.EIO, filesOf(t, d, rows.TableSuffix)...)
		repairTo(t, s, source, seal(t, source, pinned, puts(20, 22, nil)))
		s.Pin(0, []uint64{2})
		s.Prune(0, 3, nil)
		if err := copyVersion(s, s.Backfill, source, pinned); !errors.Is(err, syscall.EIO) {
			t.Fatalf("the copy gave %v, want the disk's error", err)
		}
		if passes {
			d.bad = nil
		}
		d.pass(t, s, time.Minute)
		check(t, copyVersion(s, s.Backfill, source, pinned))
		d.bad = nil
		s = d.open(t)
		check(t, errors.Join(s.Check(0, 2), s.Check(0, 3)))
	}
}

func TestRowsOfARepairThatWasCutShortStayOutOfALaterVersion(t *testing.T) {
	d, source := newAilingDisk(vfs.NewMem()), openStore(t, vfs.NewMem(), smallFiles())
	s := d.open(t)
	seal(t, s, s.Empty(0, nil, nil), puts(0, 600, []byte("first")))
	tidy(t, s)
	v := seal(t, source, seal(t, source, source.Empty(0, nil, nil), puts(0, 600, []byte("first"))), puts(600, 601, []byte("second")))
	to, err := s.Describe(0, v.Seq(), nil, nil, v.pageList())
	check(t, err)
	r, err := s.Rebuild(to)
	check(t, err)
	if differing, err := r.PutChanges(v.SlotsUsed()-1, [][]Change{{{Key: numbered(600), Value: []byte("second")}}}); err != nil || len(differing) > 0 {
		t.Fatalf("the pages %v differ (%v)", differing, err)
	}
	d.fail(syscall.EIO, filesOf(t, d, rows.LogSuffix)...)
	repairTo(t, d.open(t), source, seal(t, source, v, puts(600, 601, nil)))
	d.bad = nil
	known.Bug(t, "unread-rows-beyond-the-last-step", d.open(t).Check(0, 3))
}
