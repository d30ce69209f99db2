package objects

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/assert"
	"github.com/shardroot/shardroot/internal/sys/bucket"
)

// This file deletes a run, but only in favour of later ones that have been seen just now. All runs
// are in one order, so two archives, or two copies of one, can never justify each other's deletions.

var (
	// ErrNeeded means that a run has been kept, since nothing replaces it yet.
	ErrNeeded = errors.New("the backup still needs it")
	// ErrRootsNeeded is ErrNeeded for a run that may go once the blocks have its roots.
	ErrRootsNeeded = fmt.Errorf("%w for its roots", ErrNeeded)
)

// Discard deletes a run of this archive or of another from the home, and this archive's outbox of it. That takes a whole epoch at or after
// the run's last, at which later runs have its keys. Those must also have its epochs that are due. Otherwise the error wraps ErrNeeded.
func (s *Shelf) Discard(ctx context.Context, q Query, id RunID, due wire.EpochSet) error {
	assert.That(q.Epoch == nil && id.Log == q.Key.Log(), "a deletion goes by the newest epochs of its own root log")
	err := s.discardAtHome(ctx, q, id, due)
	if id.Archive != s.archive || !s.HasBucket() || s.stores[local] == nil {
		return err
	}
	return errors.Join(err, s.discardOutbox(ctx, q, id, due, err == nil))
}

func (s *Shelf) discardAtHome(ctx context.Context, q Query, id RunID, due wire.EpochSet) error {
	// A run may be needed for long, so the cheap survey comes first.
	s.surveying.Lock()
	err := s.lastSurveyor().mayDiscard(ctx, q, id, due, s.HasBucket())
	s.surveying.Unlock()
	if errors.Is(err, errShrunk) {
		s.Doubt()
	} else if err != nil && !errors.Is(err, errUnlisted) {
		return err
	}
	return discardFrom(ctx, s.Home(), q, id, func(t *tally) error {
		v := newSurveyor(s.Home(), s)
		v.runs, v.readsHeirs = []*tally{t}, true
		return v.mayDiscard(ctx, q, id, due, s.HasBucket())
	})
}

// discardOutbox deletes what has expired even while the bucket is down, unless the folder was the home and has the only backup.
func (s *Shelf) discardOutbox(ctx context.Context, q Query, id RunID, due wire.EpochSet, replaced bool) error {
	return discardFrom(ctx, s.stores[local], q, id, func(t *tally) error {
		if replaced {
			return nil
		} else if len(t.stored.Among(due)) > 0 {
			return fmt.Errorf("the outbox of %v has epochs that are due: %w", id, ErrNeeded)
		}
		// The folder has no say about other keys or the root log.
		q.Keys, q.Ranges, q.RootsGone = []wire.KeyRange{{}}, map[wire.Peer]wire.KeyRange{id.Archive: {}}, t.stored
		v := newSurveyor(s.stores[local], nil)
		v.runs = []*tally{t}
		return v.mayDiscardRecords(ctx, q, id)
	})
}

// mayDiscardRecords is mayDiscard for a folder whose charter is no longer renewed.
func (v *surveyor) mayDiscardRecords(ctx context.Context, q Query, id RunID) error {
	if _, err := v.begin(ctx, q); err != nil {
		return err
	}
	return v.replaces(ctx, id, nil, wire.NoEpoch, false)
}

// mayDiscard returns nil if the place can do without a run. If it is shared, the run may be another process's, and still growing.
func (v *surveyor) mayDiscard(ctx context.Context, q Query, id RunID, due wire.EpochSet, shared bool) error {
	f, err := v.begin(ctx, q)
	if err != nil {
		return err
	} else if f.Charter == nil || len(f.LackedKeyFiles) > 0 {
		f.CharterEnd = wire.NoEpoch // No epoch is whole, so the records alone decide, and a full disk can be freed.
	}
	return v.replaces(ctx, id, due, f.CharterEnd, shared)
}

// replaces returns nil if the other runs have all that one has, at an epoch before a limit.
func (v *surveyor) replaces(ctx context.Context, id RunID, due wire.EpochSet, limit uint64, shared bool) error {
	t, later := v.tallyOf(id), func(other RunID) bool { return compareRuns(other, id) > 0 }
	if t == nil {
		return errUnlisted
	} else if err := t.update(ctx, v.own); err != nil {
		return err
	}
	x := v.reachOf(t)
	keys, err := v.wantedOf(ctx, t, x)
	if err != nil {
		return err
	}
	// What lies past a hole counts too, since the lost object may yet be put back.
	if within := (wire.Epochs{First: max(x.end, t.run.first+1) - 1, End: limit}); shared || len(t.complete) > 0 && t.stored.Has(t.run.first) {
		if !shared {
			within.First = endOf(t.complete) - 1
		}
		end, sources, err := v.heirs(ctx, within, []demand{{keys, later}, {v.wanted(), func(other RunID) bool { return other != id }}})
		if err != nil {
			return err
		} else if end == 0 {
			return fmt.Errorf("%v: %w, since no later runs make a whole backup of epoch %d or after", id, ErrNeeded, within.First)
		}
		assert.That(end >= endOf(x.whole) && !slices.ContainsFunc(sources, func(s Source) bool { return s.Run.ID() == id }),
			"no deletion lowers the surveyed epoch")
	}
	if lacked, err := v.lackedDue(ctx, t, x, keys, due); err != nil {
		return err
	} else if len(lacked) > 0 {
		return fmt.Errorf("%v: %w, since no later run has epochs %d to %d", id, ErrNeeded, lacked[0].First, lacked[0].End-1)
	}
	if lacked, err := v.lackedRoots(ctx, t.stored, later); err != nil {
		return err
	} else if len(lacked) > 0 {
		return fmt.Errorf("%v: %w of epochs %d to %d", id, ErrRootsNeeded, lacked[0].First, lacked[0].End-1)
	}
	return nil
}

// heirs is some, for runs that are to replace one. Names do not show a lost part, and most parts are of a run's
// first epoch. So if v.readsHeirs is set, it reads that segment of each run that meets the first demand.
func (v *surveyor) heirs(ctx context.Context, within wire.Epochs, demands []demand) (uint64, []Source, error) {
	end, sources, err := v.some(ctx, within, demands)
	for _, s := range sources {
		t := v.tallyOf(s.Run.ID())
		if !v.readsHeirs || t.firstRead || !slices.ContainsFunc(demands[0].keys, func(keys wire.KeyRange) bool { return keys.Overlaps(s.Keys.Lo, s.Keys.Hi) }) {
			continue
		} else if err := s.Run.List(ctx); err != nil {
			return 0, nil, err
		}
		var fault error
		for _, e := range s.Run.covering(s.Run.first) {
			if err := s.Run.check(ctx, e, func(lost error) { fault = lost }); err != nil {
				return 0, nil, err
			}
		}
		if t.firstRead = true; s.Run.Extent().HomeEnd == s.Run.first {
			t.fault, t.faultAt = cmp.Or(fault, fs.ErrNotExist), s.Run.first
			return v.heirs(ctx, within, demands)
		}
	}
	return end, sources, err
}

// tallyOf returns nil for a run that is not listed.
func (v *surveyor) tallyOf(id RunID) *tally {
	if at := slices.IndexFunc(v.runs, func(t *tally) bool { return t.run.ID() == id }); at >= 0 {
		return v.runs[at]
	}
	return nil
}

// wantedOf returns the wanted keys that a run may have.
func (v *surveyor) wantedOf(ctx context.Context, t *tally, x reach) (some []wire.KeyRange, err error) {
	has, known := v.rangeOf(t.run.ID())
	if !known && len(x.whole) > 0 {
		if has, err = v.keysOf(ctx, t, endOf(x.whole)-1); err != nil && !errors.Is(err, errRetally) {
			return nil, err
		}
	} else if !known {
		has = wire.KeyRange{}
	}
	for _, keys := range v.wanted() {
		if keys.Overlaps(has.Lo, has.Hi) {
			some = append(some, wire.KeyRange{Lo: slices.MaxFunc([][]byte{keys.Lo, has.Lo}, bytes.Compare), Hi: page.MinBound(keys.Hi, has.Hi)})
		}
	}
	return some, nil
}

// lackedDue returns the due epochs that a run can bring back of some keys, and later runs cannot.
func (v *surveyor) lackedDue(ctx context.Context, t *tally, x reach, keys []wire.KeyRange, due wire.EpochSet) (wire.EpochSet, error) {
	id := t.run.ID()
	if due = due.Within(wire.Epochs{First: t.run.first, End: x.unbrokenEnd}); len(due) == 0 {
		return nil, nil
	}
	later := slices.DeleteFunc(slices.Clone(v.runs), func(other *tally) bool {
		return compareRuns(other.run.ID(), id) <= 0 || other.run.first >= endOf(due)
	})
	if err := v.update(ctx, later); err != nil {
		return nil, err
	}
	var bounds wire.Archives
	for _, keys := range v.q.Ranges {
		bounds.All = append(bounds.All, wire.ArchiveInfo{Keys: keys})
	}
	var lacked []wire.Epochs
	for _, some := range keys {
		for _, piece := range bounds.Pieces(some) {
			var unbroken, whole []wire.Epochs
			for _, other := range later {
				y := v.reachOf(other)
				if has, err := v.standsIn(ctx, other, id, piece, due.Among(y.whole)); err != nil {
					return nil, err
				} else if has {
					unbroken, whole = append(unbroken, wire.Epochs{First: other.run.first, End: y.unbrokenEnd}), append(whole, y.whole...)
				}
			}
			lacked = slices.Concat(lacked, due.Without(wire.SetOf(unbroken...)), due.Among(x.whole).Without(wire.SetOf(whole...)))
		}
	}
	return wire.SetOf(lacked...), nil
}

// standsIn reports whether a run has a piece of another's keys at some epochs. A removed archive's keys are known only as whole
// shards, which reach into its neighbours' ranges. Its successor's do so too, as far as the first and the last of those epochs show.
func (v *surveyor) standsIn(ctx context.Context, t *tally, other RunID, piece wire.KeyRange, epochs wire.EpochSet) (bool, error) {
	keys, known := v.rangeOf(t.run.ID())
	if t.run.ID().Archive == other.Archive || known && keys.Has(piece.Lo) {
		return true, nil
	} else if _, listed := v.rangeOf(other); listed || !known || len(epochs) == 0 {
		return false, nil
	}
	for _, epoch := range []uint64{epochs[0].First, endOf(epochs) - 1} {
		if keys, err := t.readKeys(ctx, epoch); err != nil && !isLoss(err, local) {
			return false, err
		} else if err != nil || !keys.Has(piece.Lo) || !bytes.Equal(page.MinBound(keys.Hi, piece.Hi), piece.Hi) {
			return false, nil
		}
	}
	return true, nil
}

// errUnlisted means that a place does not list a run's folder.
var errUnlisted = errors.New("the run is not listed")

// discardFrom lists a run, has that listing judged, and deletes the names in it if a second listing has the same.
func discardFrom(ctx context.Context, store bucket.Store, q Query, id RunID, judge func(*tally) error) error {
	shelf := NewShelf(nil, store, LastLog(q.Key), id.Archive)
	run, again := shelf.Run(id.Name), shelf.Run(id.Name)
	if err := run.List(ctx); err != nil {
		return err
	}
	segments, t := run.segmentNames(), &tally{run: shelf.Run(id.Name), listed: true, pinned: true}
	t.add(segments, nil)
	if len(segments)+len(run.parts[remote]) > 0 {
		if err := judge(t); err != nil {
			return err
		} else if err := again.List(ctx); err != nil {
			return err
		} else if !slices.Equal(segments, again.segmentNames()) || !maps.Equal(run.parts[remote], again.parts[remote]) {
			return fmt.Errorf("%v: %w, since it is still changing", id, ErrNeeded)
		}
	}
	if own, ok := store.(*bucket.Folder); ok {
		own.Tidy(run.path(segmentsFolder))
		own.Tidy(run.path(partsFolder))
	}
	// The first epoch goes first, and the parts last, so that what a crash leaves passes for no backup.
	firsts, _ := slices.BinarySearchFunc(segments, run.first+1, func(n name, epoch uint64) int { return cmp.Compare(n.first, epoch) })
	for _, names := range [][]name{segments[:firsts], segments[firsts:], run.partsOn(remote)} {
		if err := inParallel(ctx, names, func(ctx context.Context, n name) error { return store.Delete(ctx, run.path(n.String())) }); err != nil {
			return err
		}
	}
	for _, folder := range []string{run.path(segmentsFolder), run.path(partsFolder), shelf.prefix + "/" + id.Name} {
		if err := store.Delete(ctx, folder); err != nil {
			return err
		}
	}
	return nil
}

func (r *Run) segmentNames() (names []name) {
	for _, e := range r.entries(func(entry) bool { return true }) {
		names = append(names, e.name)
	}
	return names
}
