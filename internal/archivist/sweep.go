package archivist

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/shardroot/shardroot/internal/archivist/objects"
	"github.com/shardroot/shardroot/internal/archivist/volume"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file sees to the runs that have no volume. One that has epochs to keep has lost its index, and is
// given a volume again. Any other is discarded, which happens only once later runs have replaced it.

// sweepEpochs is the longest rest between two sweeps.
const sweepEpochs = 30

var errUnswept = errors.New("this archive has yet to list its objects")

// A sweeper belongs to the routine that sweeps.
type sweeper struct {
	*Archive
	// strays has the runs of archives that are down or removed, as they were listed at about listedAt.
	strays   map[objects.RunID]*stray
	listedAt time.Time
	// needed says that the last sweep had to keep a run.
	needed bool
	// leftPurged is the epoch before which the buckets that the archive has left are known to have nothing.
	leftPurged uint64
	notes      *rate.Sometimes
}

func (a *Archive) newSweeper() *sweeper { return &sweeper{Archive: a, notes: newWarnings()} }

func (s *sweeper) run(ctx context.Context) {
	epochs := time.Duration(1)
	s.persist(ctx, "expiry", func() error { return s.sweep(ctx) }, func() {
		// What replaces a run is mostly on its way.
		if epochs = min(2*epochs, sweepEpochs); !s.needed {
			epochs = sweepEpochs
		}
		select {
		case <-ctx.Done():
		case <-s.backups.sweep:
			epochs = 1
		case <-time.After(epochs * s.cfg.Settings.EpochInterval):
		}
	})
}

func (s *sweeper) sweep(ctx context.Context) error {
	s.needed = false
	spare, unlisted := s.adoptOwn(ctx)
	if s.backups.unswept.Load() != nil {
		if unlisted != nil {
			s.backups.unswept.Store(&unlisted)
		} else {
			s.backups.unswept.Store(nil)
			s.reportSoon()
		}
	}
	failure := unlisted
	for _, run := range spare {
		failure = errors.Join(failure, s.discardOwn(ctx, run))
	}
	failure = errors.Join(failure, s.sweepStrays(ctx))
	s.sweepLeft(ctx)
	return failure
}

// adoptOwn gives a volume to each of this archive's runs that needs one, and returns the others that have none.
// Without an error, the volumes then show all that the objects have.
func (s *sweeper) adoptOwn(ctx context.Context) (spare []*objects.Run, _ error) {
	names, failure := s.shelf.Runs(ctx)
	for _, name := range names {
		run := s.shelf.Run(name)
		if v := s.volumeOf(run.ID()); v != nil {
			if s.backups.unswept.Load() != nil && v.Damaged() {
				failure = errors.Join(failure, v.Run().List(ctx))
				v.Reconcile()
			}
			continue
		} else if _, tended := s.backups.tended.Load(name); tended {
			continue
		}
		failure = errors.Join(failure, run.List(ctx))
		x := run.Extent()
		due := x.Stored.Among(s.due())
		if !s.isRetired(run.ID()) && len(due.Without(s.library.Epochs(isSound)))+len(due.Among(x.Complete).Without(s.library.Complete(isSound))) > 0 {
			s.library.Adopt(run, "")
			s.reportSoon()
		} else {
			spare = append(spare, run)
		}
	}
	return spare, failure
}

func (a *Archive) volumeOf(id objects.RunID) *volume.Volume {
	all := a.library.All()
	if i := slices.IndexFunc(all, func(v *volume.Volume) bool { return v.Run().ID() == id }); i >= 0 {
		return all[i]
	}
	return nil
}

func (a *Archive) isRetired(id objects.RunID) bool {
	_, retired := a.backups.retired.Load(id)
	return retired
}

// discardOwn deletes a run that no volume needs, once the home has what the volumes have of it.
func (s *sweeper) discardOwn(ctx context.Context, run *objects.Run) error {
	due := s.due()
	if s.isRetired(run.ID()) { // Its names promise more than a damaged one has given.
		if len(run.Extent().Stored.Among(s.unsent())) > 0 {
			s.needed = true
			return nil
		}
		due = due.Among(s.library.Complete(isSound))
	}
	return s.discard(ctx, run, due)
}

// discard returns nil for a run that must stay, too.
func (s *sweeper) discard(ctx context.Context, run *objects.Run, due wire.EpochSet) error {
	err := s.shelf.Discard(ctx, s.query(), run.ID(), due)
	if errors.Is(err, objects.ErrRootsNeeded) {
		nudge(s.backups.roots)
	}
	if errors.Is(err, objects.ErrNeeded) {
		if s.needed = true; run.First() < s.purgedBefore.Load() {
			s.notes.Do(func() { s.cfg.Log.Warn("keeping the objects of purged epochs for now", "why", err) })
		}
		return nil
	} else if err == nil {
		s.backups.retired.Delete(run.ID())
	}
	return err
}

// holdsPurged reports whether v has epochs that a change of the retention has let expire, and that no export needs.
// Those go at once, where others wait until their whole volume has expired.
func (a *Archive) holdsPurged(v *volume.Volume) bool { return a.startsPurged(v.Epochs().First) }

func (a *Archive) startsPurged(first uint64) bool {
	purged := wire.Epochs{First: first, End: a.purgedBefore.Load()}
	return purged.First < purged.End && len(a.due().Within(purged)) == 0
}
