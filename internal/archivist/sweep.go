package archivist

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/archivist/objects"
	"github.com/shardroot/shardroot/internal/archivist/volume"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file sees to the runs that have no volume. One that has epochs to keep has lost its index, and is
// given a volume again. Any other is deleted, but only once the home can do without it.

// sweepEpochs is the longest rest between two sweeps.
const sweepEpochs = 30

func (a *Archive) keepSweeping(ctx context.Context) {
	a.persist(ctx, "expiry", func() error { return errors.Join(a.sweep(ctx), a.sweepRemoved(ctx)) }, func() {
		select {
		case <-ctx.Done():
		case <-a.backups.sweep:
		case <-time.After(sweepEpochs * a.cfg.Settings.EpochInterval):
		}
	})
}

func (a *Archive) sweep(ctx context.Context) error {
	names, failure := a.shelf.Runs(ctx)
	for _, name := range names {
		_, tended := a.backups.tended.Load(name)
		if !tended && !slices.ContainsFunc(a.library.All(), func(v *volume.Volume) bool { return v.Run().Name() == name }) {
			failure = errors.Join(failure, a.sweepRun(ctx, a.shelf.Run(name)))
		}
	}
	return failure
}

func (a *Archive) sweepRun(ctx context.Context, run *objects.Run) error {
	unlisted, x := run.List(ctx), run.Extent()
	due := x.Stored.Among(a.due())
	_, retired := a.backups.retired.Load(run.Name())
	switch {
	case !retired && len(due.Without(a.library.Epochs(isSound)))+len(due.Among(x.Complete).Without(a.library.Complete(isSound))) > 0:
		a.library.Adopt(run)
		a.reportSoon()
	case len(due) == 0 && x.Unsent:
		// What has expired is not sent any more, and a bucket that is down must not keep it on this disk.
		return errors.Join(unlisted, run.DeleteOutbox(ctx))
	case unlisted == nil && a.canDoWithout(x, due):
		err := run.Delete(ctx)
		if err == nil {
			a.backups.retired.Delete(run.Name())
		}
		return err
	}
	return unlisted
}

// canDoWithout reports whether the volumes' objects at home have a run's due epochs, and a whole backup that is as new as its own.
func (a *Archive) canDoWithout(x objects.Extent, due wire.EpochSet) bool {
	var atHome, backedUp []wire.Epochs
	for _, v := range a.library.All() {
		if other := v.Run().Extent(); !v.Doomed() {
			atHome, backedUp = append(atHome, wire.Epochs{First: v.Epochs().First, End: other.HomeEnd}), append(backedUp, other.BackedUp...)
		}
	}
	if len(x.BackedUp) > 0 && len(wire.SetOf(backedUp...).Within(wire.Epochs{First: x.BackedUp[len(x.BackedUp)-1].End - 1, End: wire.NoEpoch})) == 0 {
		return false
	}
	return len(due.Within(wire.Epochs{End: x.HomeEnd}).Without(wire.SetOf(atHome...))) == 0
}

// sweepRemoved lets the retention reach what removed archives have left in the same bucket.
func (a *Archive) sweepRemoved(ctx context.Context) error {
	if !a.shelf.HasBucket() || a.expiredBefore.Load() == 0 {
		return nil
	}
	others, failure := objects.Shelves(ctx, a.shelf.Home(), objects.LastLog(a.key.Load()))
	for id, shelf := range others {
		// An archive that has just joined is not in an old list.
		if a.directory.Load().Find(id) != nil || a.askDirectory(&wire.ArchivesRequest{}) != nil || a.directory.Load().Find(id) != nil {
			continue
		}
		names, err := shelf.Runs(ctx)
		failure = errors.Join(failure, err)
		for _, name := range names {
			run := shelf.Run(name)
			if run.First() >= a.expiredBefore.Load() {
				continue
			}
			err, x := run.List(ctx), run.Extent()
			if err == nil && (x.End <= a.expiredBefore.Load() || run.First() < a.purgedBefore.Load()) && a.othersHaveBackedUp(x.End) {
				err = run.Delete(ctx)
			}
			failure = errors.Join(failure, err)
		}
	}
	return failure
}

// othersHaveBackedUp reports whether each key is in a bucket, up to an end or further.
func (a *Archive) othersHaveBackedUp(end uint64) bool {
	d := a.directory.Load()
	return !slices.ContainsFunc(d.Pieces(wire.KeyRange{}), func(keys wire.KeyRange) bool {
		return !slices.ContainsFunc(d.All, func(other wire.ArchiveInfo) bool {
			return other.Keys.Has(keys.Lo) && other.Backup.InBucket && other.Backup.End >= end
		})
	})
}

// holdsPurged reports whether v has epochs that a change of the retention has let expire, and that no export needs.
// Those go at once, where others wait until their whole volume has expired.
func (a *Archive) holdsPurged(v *volume.Volume) bool {
	purged := wire.Epochs{First: v.Epochs().First, End: a.purgedBefore.Load()}
	return purged.First < purged.End && len(a.due().Within(purged)) == 0
}
