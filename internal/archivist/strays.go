package archivist

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/archivist/objects"
	"github.com/shardroot/shardroot/internal/archivist/volume"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/bucket"
)

// This file sees to the runs that archives which are down or removed have left in the home. One with epochs that no running
// archive offers is borrowed: it becomes a volume that is only read, until the filler has copied it. Those of removed archives expire.

// A stray is such a run. It is listed only when something depends on that.
type stray struct {
	*objects.Run
	removed bool
	// keys is nil until it is known what the run has.
	keys   *wire.KeyRange
	extent objects.Extent
}

func (a *Archive) isBorrowed(v *volume.Volume) bool { return v.Run().ID().Archive != a.cfg.Self }

func (s *sweeper) sweepStrays(ctx context.Context) error {
	if err := s.findStrays(ctx); err != nil {
		return err
	} else if err := s.borrow(ctx); err != nil {
		return err
	}
	var failure error
	for id, r := range s.strays {
		if !r.removed || r.First() >= s.expiredBefore.Load() || s.volumeOf(id) != nil {
			continue
		}
		err := s.list(ctx, r)
		if err == nil && (r.extent.End <= s.expiredBefore.Load() || s.startsPurged(r.First())) {
			err = s.discard(ctx, r.Run, s.keptOf(*r.keys))
		}
		failure = errors.Join(failure, err)
	}
	return failure
}

// keptOf returns the epochs that have not expired, and that some archive has, is copying, or has yet to follow, of some keys.
func (s *sweeper) keptOf(keys wire.KeyRange) wire.EpochSet {
	d := s.directory.Load()
	kept := wire.SetOf(append(s.library.Complete(isAny), wire.Epochs{First: s.heldFrom(), End: wire.NoEpoch})...)
	for _, other := range d.All {
		if other.ID != s.cfg.Self && other.Keys.Overlaps(keys.Lo, keys.Hi) {
			kept = wire.SetOf(slices.Concat(kept, other.Complete(), wire.EpochSet{{First: other.Next, End: wire.NoEpoch}})...)
		}
	}
	return kept.Among(d.From(s.expiredBefore.Load()))
}

func (s *sweeper) findStrays(ctx context.Context) error {
	shelves, err := objects.Shelves(ctx, s.shelf.Home(), objects.LastLog(s.key.Load()))
	if err != nil {
		return err
	}
	// An archive that has just joined is not in an old list, so one counts as removed only by a list that is newer than its folder.
	isUnknown := func(id wire.Peer) bool { return s.directory.Load().Find(id) == nil }
	asked := slices.ContainsFunc(slices.Collect(maps.Keys(shelves)), isUnknown) && s.askDirectory(&wire.ArchivesRequest{}) == nil
	if time.Since(s.listedAt) > scrubRest {
		s.strays, s.listedAt = nil, time.Now()
	}
	d, found := s.directory.Load(), map[objects.RunID]*stray{}
	for id, shelf := range shelves {
		other := d.Find(id)
		if id == s.cfg.Self || other != nil && d.Up(other) {
			continue
		}
		names, err := shelf.Runs(ctx)
		if err != nil {
			return err
		}
		for _, name := range names {
			r := &stray{Run: shelf.Run(name)}
			if known := s.strays[r.ID()]; known != nil {
				r = known
			}
			r.removed, found[r.ID()] = other == nil && asked, r
		}
	}
	s.strays = found
	return nil
}

// list finds out which epochs and keys a run has. A removed archive's keys are taken to be those of the shards that it began with.
func (s *sweeper) list(ctx context.Context, r *stray) error {
	if r.keys != nil {
		return nil
	} else if err := r.List(ctx); err != nil {
		return err
	}
	r.extent = r.Extent()
	defer r.Forget()
	keys := new(wire.KeyRange)
	if other := s.directory.Load().Find(r.ID().Archive); other != nil {
		keys = &other.Keys
	} else if len(r.extent.Stored) > 0 {
		epochs, err := r.Epochs(ctx, r.extent.Stored[0].First)
		if err == nil {
			if table, _ := epochs[0].Table(); len(table) > 0 { // Without one it may have any keys.
				keys.Lo, keys.Hi = slices.Clone(table[0].Lo), slices.Clone(table[len(table)-1].Hi)
			}
		} else if !bucket.IsLost(err) && !errors.Is(err, objects.ErrDamaged) {
			return err
		}
	}
	r.keys = keys
	return nil
}

// borrow gives a volume to each stray that has something which the filler wants, and takes it from the others.
func (s *sweeper) borrow(ctx context.Context) error {
	d := s.withoutDown(s.directory.Load())
	keys, before := d.Find(s.cfg.Self).Keys, wire.EpochSet{{End: s.heldFrom()}}.Among(s.due())
	lacked := before.Without(s.library.Epochs(isSound)).Without(d.Stored(keys, s.cfg.Self))
	partial := before.Without(s.library.Complete(isSound)).Without(d.Whole(keys, s.cfg.Self))
	var lenders []*stray
	for id, r := range s.strays {
		if s.isRetired(id) || len(partial.Within(wire.Epochs{First: r.First(), End: wire.NoEpoch})) == 0 {
			continue
		} else if err := s.list(ctx, r); err != nil {
			return err
		} else if r.keys.Overlaps(keys.Lo, keys.Hi) {
			lender := wire.ArchiveInfo{PeerInfo: wire.PeerInfo{ID: id.Archive}, Keys: *r.keys}
			lender.Kept, lender.Partial = r.extent.Stored, r.extent.Stored.Without(r.extent.Complete)
			lenders, d.All = append(lenders, r), append(d.All, lender)
		}
	}
	// An epoch can be begun only if all of them together have every key of this archive.
	possible, useful := d.Stored(keys, s.cfg.Self), map[objects.RunID]bool{}
	for _, r := range lenders {
		useful[r.ID()] = len(r.extent.Stored.Among(lacked).Among(possible))+len(r.extent.Complete.Among(partial).Among(possible)) > 0
		if useful[r.ID()] && s.volumeOf(r.ID()) == nil {
			s.cfg.Log.Info("copying past epochs from another archive's objects", "run", r.ID().String())
			s.library.Adopt(r.Run, r.ID().Archive.String())
			s.reportSoon()
		}
	}
	var failure error
	for _, v := range s.library.All() {
		if s.isBorrowed(v) && !useful[v.Run().ID()] {
			failure = errors.Join(failure, s.library.Delete(v))
		}
	}
	return failure
}
