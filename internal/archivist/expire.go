package archivist

import (
	"cmp"
	"errors"
	"slices"
	"sort"
	"time"

	"github.com/shardroot/shardroot/internal/archivist/volume"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/frame"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/verify"
)

// This file decides which epochs are given up, for the retention or the disk budget, and deletes their volumes.

// limitsFile lies beside the volumes, from format 5 on. It is one frame.
const limitsFile = "limits"

// limits say which epochs an archive has given up.
type limits struct {
	// The epochs before expired have done so for good. Those before floor were deleted for a disk budget.
	expired, floor uint64
	// cutForBytes is that budget, or zero once it has been raised. Until then they are not fetched again.
	cutForBytes int64
	// purged is what had expired when the retention last changed, to the one in retention.
	purged    uint64
	retention time.Duration
}

func (l *limits) Walk(c *codec.C) {
	version := uint8(2)
	c.Versions(&version, 2)
	codec.Uint(c, &l.expired)
	codec.Uint(c, &l.floor)
	if codec.Int(c, &l.cutForBytes); version >= 2 {
		codec.Uint(c, &l.purged)
		codec.Int(c, &l.retention)
	}
}

// load reads a file beside the volumes, and reports whether it could.
func (a *Archive) load(name string, into codec.Walker) bool {
	data, err := durable.ReadFile(a.cfg.FS, a.cfg.FS.PathJoin(a.cfg.Dir, name))
	if err == nil {
		_, err = frame.Next(data, into)
	}
	return err == nil
}

// save writes one, and reports whether it has.
func (a *Archive) save(name string, from codec.Walker) bool {
	err := durable.WriteFile(a.cfg.FS, a.cfg.FS.PathJoin(a.cfg.Dir, name), frame.Append(nil, from))
	if durable.IsFailedSync(err) {
		a.cfg.Fail(err) // R13
	}
	return err == nil
}

// savedLimits reports false if there are none that can be read. The last report then has to do.
func (a *Archive) savedLimits() (l limits, ok bool) {
	if !a.load(limitsFile, &l) {
		return limits{}, false
	}
	return l, true
}

func (a *Archive) enforce(l limits) {
	a.expiredBefore.Store(l.expired)
	a.purgedBefore.Store(l.purged)
	a.oldest.Store(max(l.expired, l.floor))
}

// due returns the epochs that the archive is to keep and serve, if it has them.
func (a *Archive) due() wire.EpochSet {
	return cmp.Or(a.directory.Load(), new(wire.Archives)).From(a.oldest.Load())
}

// serves is due for one epoch, and needs a lease. It is enough here that another archive or the statement has let that expire.
func (a *Archive) serves(epoch uint64) bool {
	d := a.directory.Load()
	// The lease is looked at first, since it vouches only for the statements that came before it.
	if a.leaseRefusal() != nil || !a.due().Has(epoch) || d != nil && d.HasExpired(epoch) {
		return false
	}
	expired, _ := a.statedExpiry(epoch)
	return !expired
}

// retained returns the first epoch that a retention leaves, or zero if all before that have expired already.
// An epoch expires once it is older than the retention both
// by the roots' times and by the count of epochs. So neither misdated roots nor interim seals shorten the retention.
func (u *upkeep) retained(r wire.PastRetention) (first uint64, err error) {
	if first = r.First(u.cfg.Settings.EpochInterval); first <= u.expired {
		return 0, nil
	}
	now, err := u.Root(r.Until)
	if err != nil {
		return 0, err
	}
	expired := func(epoch uint64) bool {
		root, failed := u.Root(epoch)
		err = errors.Join(err, failed)
		return err != nil || now.Time.Sub(root.Time) > r.For
	}
	back, inLog := uint64(1), first-verify.LogStart(first)
	for back <= inLog && !expired(first-back) {
		back *= 2
	}
	from, to := first-min(inLog, back-1), first-back/2
	return from + uint64(sort.Search(int(to-from), func(i int) bool { return !expired(from + uint64(i)) })), err
}

// expire brings the limits up to date, and deletes what lies outside them.
func (u *upkeep) expire() error {
	d := u.directory.Load()
	present := wire.PastRetention{For: d.Retention.For, Until: max(d.Epoch, max(u.end(), 1)-1)}
	for i, r := range append([]wire.PastRetention{present}, d.Shorter...) {
		first, err := u.retained(r)
		if err != nil {
			return err
		}
		if u.expired = max(u.expired, first); i > 0 {
			u.purged = max(u.purged, first)
		}
	}
	if u.retention != present.For {
		u.purged, u.retention = u.expired, present.For
	}
	if budget := d.Retention.DiskBytes; budget == 0 || budget > u.cutForBytes {
		// The floor goes down only as far as there is something to fetch. The rest is no gap.
		if back := u.keptElsewhere(d, d.Find(u.cfg.Self).Keys).Within(wire.Epochs{First: u.expired, End: u.floor}); len(back) > 0 {
			u.floor = back[0].First
		}
		u.cutForBytes = 0
	}
	err := u.deleteVolumes(d.Retention.DiskBytes)
	u.enforce(u.limits)
	u.overBudget.Store(u.cutForBytes > 0 && u.floor > u.expired || u.exceeds(d.Retention.DiskBytes))
	// A failure, as on a full disk, is tried again in the next round.
	if u.limits != u.saved && u.save(limitsFile, &u.limits) {
		u.saved = u.limits
	}
	return err
}

// deleteVolumes deletes those that nothing needs, and then the oldest until the disk budget is met.
func (u *upkeep) deleteVolumes(budgetBytes int64) error {
	mayCut := true // Only the oldest epochs are given up.
	for _, v := range u.library.All() {
		u.enforce(u.limits)
		isLast := v == u.library.Last() && (u.library.Room() == nil || !u.isSpent(v))
		if v.SetPurged(!isLast && !v.BeingWritten() && u.holdsPurged(v)); v.BeingWritten() || isLast && (!v.Damaged() || u.needs(v)) {
			mayCut = false
			continue
		} else if has := v.Epochs(); u.needs(v) {
			if mayCut = mayCut && len(u.directory.Load().Leased.Within(has)) == 0; !mayCut || v.Doomed() || !u.exceeds(budgetBytes) {
				continue
			}
			u.floor, u.cutForBytes = max(u.floor, has.End), budgetBytes
			u.cfg.Log.Warn("deleting epochs within the retention, to meet the disk budget", "first", has.First, "last", has.End-1)
		}
		if err := u.filler.retire(v); err != nil {
			return err
		}
	}
	return nil
}

// isSpent reports whether all of v has expired, or it alone passes the disk budget. On a full disk it
// then goes even if it is the last, since the next could never begin. Its objects stay until that is backed up.
func (a *Archive) isSpent(v *volume.Volume) bool {
	d, has := a.directory.Load(), v.Epochs()
	return has.First < has.End && len(d.Leased.Within(has)) == 0 &&
		(has.End <= a.oldest.Load() || d.Retention.DiskBytes > 0 && v.BudgetBytes() > d.Retention.DiskBytes)
}

// retire deletes a volume, and leaves its objects to the sweep. Any goroutine may call it.
func (f *filler) retire(v *volume.Volume) error {
	f.backups.retired.Store(v.Run().ID(), true)
	defer f.rescued.Delete(v)
	return f.library.Delete(v)
}

// needs reports whether v may have something that is to be kept, and that no other sound volume has.
// Its last epoch counts as that while the copy of a damaged volume may have to go on from there, even if it has expired.
// One that is due needs no such help, and v may have purged epochs, which must go once the others have been copied.
func (u *upkeep) needs(v *volume.Volume) bool {
	end := v.Epochs().End
	return u.hasLastCopy(v) || slices.ContainsFunc(u.library.Having(end, end), func(next *volume.Volume) bool {
		return u.isBase(v, next) && u.hasLastCopy(next)
	})
}

// isBase reports whether the copy of next may have to go on from the last epoch of v, which has expired.
func (a *Archive) isBase(v, next *volume.Volume) bool {
	end := v.Epochs().End
	return !v.Damaged() && !a.due().Has(end-1) && next.Damaged() && !next.IsRemnant() && next.Epochs().Has(end) && a.sound(end) == nil
}

func (u *upkeep) hasLastCopy(v *volume.Volume) bool {
	lost := v.Lost()
	if has := v.Epochs(); has.First == has.End {
		lost.End = u.startedAt + 1
	}
	only := wire.SetOf(slices.Concat(u.filler.onlyIn(v), u.library.Epochs(isSound).Lacks(lost))...)
	return slices.ContainsFunc(u.due(), func(due wire.Epochs) bool { return len(only.Within(due)) > 0 })
}

// exceeds leaves out the doomed volumes. Otherwise the copy that replaces one would cost the epochs that it is to save.
func (u *upkeep) exceeds(budgetBytes int64) bool {
	var bytes int64
	for _, v := range u.library.All() {
		if !v.Doomed() {
			bytes += v.BudgetBytes()
		}
	}
	return budgetBytes > 0 && bytes > budgetBytes
}
