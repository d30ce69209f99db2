package objects

import (
	"errors"
	"path"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/bucket"
)

func (s *site) count(r *Run) int {
	entries, err := s.Store.List(s.t.Context(), r.path(segmentsFolder))
	s.must(err)
	return len(entries)
}

// discards checks that a run goes if want is nil, and otherwise stays as it is.
func (s *site) discards(r *Run, due wire.EpochSet, want error) {
	s.t.Helper()
	before := s.count(r)
	err := s.shelf(1).Discard(s.t.Context(), s.query(), r.ID(), due)
	if after := s.count(r); !errors.Is(err, want) || want == nil && after > 0 || want != nil && after < before {
		s.t.Fatalf("got %v, and %d objects of %d, want %v", err, after, before, want)
	}
}

func TestARunStaysWhileAnotherRangeIsStuckInIt(t *testing.T) {
	s := newSite(t, left, right)
	old, stuck := s.run(1, 0, 40), s.run(2, 0, 15)
	s.run(1, 40, 50)
	s.discards(old, nil, ErrNeeded)
	s.extend(stuck, 16, 40)
	s.discards(old, nil, nil)
	s.finds(41, 41)
}

func TestTwoRunsNeverJustifyEachOthersDeletion(t *testing.T) {
	s := newSite(t, wire.KeyRange{}, wire.KeyRange{})
	earlier, later := s.run(1, 5, 30), s.run(2, 5, 20)
	s.discards(later, nil, ErrNeeded)
	s.discards(earlier, nil, ErrNeeded)
	s.extend(later, 21, 30)
	s.discards(later, nil, ErrNeeded)
	s.discards(earlier, nil, nil)
}

func TestADeletionBelievesNoEarlierListing(t *testing.T) {
	s := newSite(t, wire.KeyRange{})
	old, next, shelf := s.run(1, 0, 10), s.run(1, 10, 20), s.shelf(1)
	_, err := shelf.Survey(t.Context(), s.query())
	s.must(err)
	s.loseEpoch(next, 10)
	if err := shelf.Discard(t.Context(), s.query(), old.ID(), nil); !errors.Is(err, ErrNeeded) || s.count(old) != 11 {
		t.Errorf("got %v, and %d objects", err, s.count(old))
	}
}

func TestARunStaysForItsDueEpochsItsRootsAndItsCharter(t *testing.T) {
	s := newSite(t, wire.KeyRange{})
	old, due := s.run(1, 0, 20), wire.EpochSet{{First: 10, End: wire.NoEpoch}}
	s.run(1, 200, 210)
	s.discards(old, due, ErrNeeded)
	s.run(1, 10, 19)
	s.discards(old, due, ErrNeeded)
	s.run(1, 20, 20)

	s.lose(RootsPrefix(s.key.ID()), "")
	s.discards(old, due, ErrRootsNeeded)
	s.put(RootsPrefix(s.key.ID()), BlockLabel(wire.Epochs{End: 200}))
	s.discards(old, due, nil)

	s.lose(s.shelf(1).prefix+"/"+registryFolder, "")
	s.charter(1, 20, 0)
	last := s.shelf(1).Run(RunName(20, 1))
	s.discards(last, nil, ErrNeeded)
	s.charter(1, 150, 0)
	s.discards(last, nil, nil)
}

func TestARunWhoseFirstEpochLacksAPartReplacesNone(t *testing.T) {
	s := newSite(t, wire.KeyRange{})
	old, next := s.run(1, 0, 10), s.shelf(1).Run(RunName(10, 1))
	store := func() {
		b := next.BuildAtHome(t.Context(), nil)
		s.must(errors.Join(b.Begin(10, []byte("root"), Table{{}}), b.AddChange(0, true, new(wire.PageEdits)),
			b.AddRows([]wire.Written{{Key: []byte("a"), Value: make([]byte, fullBytes)}}), b.Flush()))
	}
	store()
	s.lose(next.path(partsFolder), "")
	s.discards(old, nil, ErrNeeded)
	store()
	s.discards(old, nil, nil)
}

func TestWithoutACharterOrAKeyTheRecordsDecide(t *testing.T) {
	s := newSite(t, wire.KeyRange{})
	s.lose(KeyPrefix(s.key.ID()), "")
	old := s.run(1, 0, 10)
	s.discards(old, nil, ErrNeeded)
	s.run(1, 10, 12)
	s.discards(old, nil, nil)
}

func TestARemovedArchivesRunNeedsOnlyTheWantedKeysReplaced(t *testing.T) {
	s := newSite(t, left, wire.KeyRange{})
	removed := s.run(2, 0, 10)
	s.run(1, 8, 12)
	q := Query{Key: s.key, Keys: []wire.KeyRange{left}, Ranges: map[wire.Peer]wire.KeyRange{wire.Archive(1): left}}
	if err := s.shelf(1).Discard(t.Context(), q, removed.ID(), nil); err != nil || s.count(removed) > 0 {
		t.Errorf("got %v, and %d objects", err, s.count(removed))
	}
}

func TestARemovedArchivesShareOfANeighboursKeysNeedsNoCopyByThatNeighbour(t *testing.T) {
	shard := wire.KeyRange{Lo: []byte("h")}
	s := newSite(t, left, shard, shard)
	removed, due := s.run(2, 0, 20), wire.EpochSet{{First: 10, End: wire.NoEpoch}}
	s.run(1, 20, 30)
	s.run(3, 10, 30)
	q := Query{Key: s.key, Ranges: map[wire.Peer]wire.KeyRange{wire.Archive(1): left, wire.Archive(3): right}}
	if err := s.shelf(1).Discard(t.Context(), q, removed.ID(), due); err != nil || s.count(removed) > 0 {
		t.Errorf("got %v, and %d objects", err, s.count(removed))
	}
	s.ranges[wire.Archive(2)] = wire.KeyRange{Lo: []byte("c")}
	if err := s.shelf(1).Discard(t.Context(), q, s.run(2, 1, 20).ID(), due); !errors.Is(err, ErrNeeded) {
		t.Errorf("with keys that no later run has: got %v", err)
	}
}

func TestNoListingThatIsShortHasARunDeleted(t *testing.T) {
	for short := 1; short <= 4; short++ {
		s, n := newSite(t, wire.KeyRange{}), 0
		only := s.run(1, 0, 10)
		s.run(1, 2, 4)
		s.onList = func(folder string, entries []bucket.Entry) ([]bucket.Entry, error) {
			if path.Dir(folder) != path.Clean(only.path("")) || path.Base(folder) != segmentsFolder {
				return entries, nil
			} else if n++; n <= short {
				return nil, nil
			}
			return entries, nil
		}
		if err := s.shelf(1).Discard(t.Context(), s.query(), only.ID(), nil); s.count(only) != 11 {
			t.Errorf("after %d empty listings: got %v, and %d objects", short, err, s.count(only))
		}
	}
}

func TestARunThatIsStillGrowingStays(t *testing.T) {
	s, n := newSite(t, wire.KeyRange{}), 0
	growing := s.run(1, 0, 10)
	s.run(1, 5, 10)
	s.onList = func(folder string, entries []bucket.Entry) ([]bucket.Entry, error) {
		if folder == growing.path(partsFolder) {
			if n++; n == 1 {
				s.extend(growing, 11, 11)
			}
		}
		return entries, nil
	}
	s.discards(growing, nil, ErrNeeded)
}

func TestAnOutboxGoesWhileTheBucketIsDownUnlessItIsTheOnlyBackup(t *testing.T) {
	s, folder := newSite(t, wire.KeyRange{}), newSite(t, wire.KeyRange{})
	folder.Store = bucket.NewFolder(vfs.NewMem(), "objects")
	s.onList = func(string, []bucket.Entry) ([]bucket.Entry, error) { return nil, bucket.ErrSilent }
	shelf, backup, rest := NewShelf(folder, s, LastLog(s.key), wire.Archive(1)), folder.run(1, 3, 10), folder.shelf(1).Run(RunName(0, 1))
	folder.extend(rest, 1, 2)
	left := func(r *Run, due wire.EpochSet, want int) {
		t.Helper()
		if err := shelf.Discard(t.Context(), s.query(), r.ID(), due); !errors.Is(err, bucket.ErrSilent) || folder.count(r) != want {
			t.Errorf("got %v and %d objects, want %d", err, folder.count(r), want)
		}
	}
	left(rest, wire.EpochSet{{First: 2, End: 3}}, 2)
	left(rest, nil, 0)
	left(backup, nil, 8)
	folder.run(1, 10, 11)
	left(backup, nil, 0)
}
