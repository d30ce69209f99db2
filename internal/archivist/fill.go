package archivist

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/archivist/volume"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/bucket"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// This file gets from other archives the epochs that this one lacks: those from before it joined, those of an
// outage or a lost disk, those of a damaged volume, and those in which it lacks a shard.
// It pulls them as the follower does, with the same checks. A damaged volume of its own is one of the sources,
// with its objects. A volume with purged epochs is copied in the same way, without those.

const (
	// Once the sources have failed an epoch maxFailures times in a row, as a damaged one does, the filler
	// stores it without the shards that failed. If it cannot, it passes over some epochs, and then at once over each without a table.
	maxFailures = 20
	// It comes back to them after passEpochs.
	passEpochs = 300
)

type filler struct {
	*Archive
	puller *puller

	failures int
	passed   wire.EpochSet
	passedAt time.Time
	stride   uint64
	// untried are the epochs that were passed over behind the last one that failed.
	untried wire.EpochSet
	// beyondItself were passed over while no other archive had them. They are not tried again until one does, unless it is unsure.
	beyondItself wire.EpochSet
	// unsure says that a source has failed for a reason that may pass, since beyondItself was last emptied.
	unsure bool
	// replayFrom has, for a damaged volume whose copy has been begun at an expired epoch, the first from which it has yet to be.
	replayFrom map[*volume.Volume]uint64
	// up are the archives that were so at the last step, which began at stepAt with these sound volumes.
	up          []wire.Peer
	stepAt      time.Time
	soundAtStep []*volume.Volume

	// rescued has, for each damaged volume, epochs that it has no shard of that the sound ones lack.
	rescued sync.Map
	// refused has the epochs of which no source has given every shard.
	refused atomic.Pointer[wire.EpochSet]
}

func (f *filler) run(ctx context.Context) {
	defer f.leave()
	for warnings := newWarnings(); ctx.Err() == nil; {
		busy, err := f.step(ctx)
		if err != nil && ctx.Err() == nil {
			warnings.Do(func() { f.cfg.Log.Warn("cannot get an epoch from the other archives yet", "err", err) })
		}
		if err != nil || !busy {
			wait.For(ctx, f.cfg.Settings.EpochInterval)
		}
	}
}

func (f *filler) leave() {
	f.puller.close()
	f.puller, f.failures = nil, 0
}

// offers are the epochs that the other archives which are up have of this one's keys.
type offers struct {
	from          []wire.ArchiveInfo
	whole, stored wire.EpochSet // as in wire.Archives
	some          wire.EpochSet // of any of the keys
}

func (f *filler) offers() offers {
	d := f.withoutDown(f.directory.Load())
	keys := d.Find(f.cfg.Self).Keys
	return offers{d.All, d.Whole(keys, f.cfg.Self), d.Stored(keys, f.cfg.Self), f.keptElsewhere(d, keys)}
}

// keptElsewhere returns the epochs at which another archive has any of some keys.
func (a *Archive) keptElsewhere(d *wire.Archives, keys wire.KeyRange) wire.EpochSet {
	var all []wire.Epochs
	for i := range d.All {
		if other := &d.All[i]; other.ID != a.cfg.Self && other.Keys.Overlaps(keys.Lo, keys.Hi) {
			all = append(all, other.Kept...)
		}
	}
	return wire.SetOf(all...)
}

// wanted returns the epochs that other archives or damaged volumes have more of than the sound volumes do.
func (f *filler) wanted(o offers) wire.EpochSet {
	all := slices.Concat(o.whole.Without(f.library.Complete(isSound)), o.stored.Without(f.library.Epochs(isSound)))
	for _, v := range f.library.All() {
		if v.Damaged() {
			all = append(all, f.onlyIn(v).Without(f.beyondItself.Without(o.some))...)
		} else if v.Doomed() {
			all = append(all, f.onlyIn(v)...)
		}
	}
	return wire.SetOf(all...).Without(f.passed)
}

// doubtful returns, for each other archive that is up, the partial epochs at which it may have a shard that this one lacks.
// Reports do not say which shards those are.
func (f *filler) doubtful() map[wire.Peer]wire.EpochSet {
	d, all := f.directory.Load(), map[wire.Peer]wire.EpochSet{}
	partial := f.library.Epochs(isSound).Without(f.library.Complete(isSound))
	for i := range d.All {
		if other := &d.All[i]; other.ID != f.cfg.Self && d.Up(other) {
			all[other.ID] = partial.Among(other.Kept).Without(f.attemptsMade().drained[other.ID])
		}
	}
	return all
}

// hasAllThereIs asks about a doubtful epoch.
func (f *filler) hasAllThereIs(epoch uint64) bool {
	d, volumes := f.directory.Load(), slices.DeleteFunc(f.library.Having(epoch, epoch), (*volume.Volume).Damaged)
	for id, epochs := range f.doubtful() {
		if other := d.Find(id); other != nil && epochs.Has(epoch) {
			if !slices.ContainsFunc(volumes, func(v *volume.Volume) bool { return f.noneHasMore([]wire.ArchiveInfo{*other}, v, epoch) }) {
				return false
			}
			f.noteAttempt(func(made attempts) { made.drained[id] = withEpochs(made.drained[id], epoch, 1) })
		}
	}
	return true
}

// onlyIn returns the epochs of which v may have something that no other sound volume has. Any goroutine may call it.
func (f *filler) onlyIn(v *volume.Volume) wire.EpochSet {
	others := func(other *volume.Volume) bool { return other != v && !other.Doomed() }
	partial := f.library.Complete(others).Lacks(v.Epochs()).Without(f.rescuedFrom(v))
	return wire.SetOf(slices.Concat(partial, f.library.Epochs(others).Lacks(v.Epochs()))...)
}

func (f *filler) rescuedFrom(v *volume.Volume) wire.EpochSet {
	stored, _ := f.rescued.Load(v)
	epochs, _ := stored.(wire.EpochSet)
	return epochs
}

// noteRescued compares an epoch's damaged volumes with a sound one, shard by shard. It reports whether that has all they have.
func (f *filler) noteRescued(epoch uint64) bool {
	volumes := f.library.Having(epoch, epoch)
	all := slices.ContainsFunc(volumes, func(v *volume.Volume) bool { return !v.Doomed() })
	for _, v := range volumes {
		if !v.Doomed() {
			continue
		}
		if slices.ContainsFunc(volumes, func(other *volume.Volume) bool { return !other.Doomed() && hasAllOf(other, v, epoch) }) {
			f.rescued.Store(v, withEpochs(f.rescuedFrom(v), epoch, 1))
		} else {
			all = false
		}
	}
	return all
}

// hasAllOf reports whether other is known to lack each shard that v lacks at an epoch.
func hasAllOf(v, other *volume.Volume, epoch uint64) bool {
	if !v.Partial().Has(epoch) {
		return true
	}
	layout, err := v.Layout(epoch)
	return err == nil && !slices.ContainsFunc(layout, func(s wire.SealedShard) bool {
		if lacks, err := v.Lacks(epoch, s.Shard); err == nil && !lacks {
			return false
		}
		return !isKnownToLack(other, epoch, s.Shard)
	})
}

func isKnownToLack(v *volume.Volume, epoch uint64, shard uint32) (known bool) {
	for _, source := range v.Sources() {
		if lacks, err := source.Lacks(epoch, shard); err == nil {
			if known = lacks; !lacks {
				break
			}
		}
	}
	return known
}

func withEpochs(set wire.EpochSet, first, count uint64) wire.EpochSet {
	return wire.SetOf(append(slices.Clone(set), wire.Epochs{First: first, End: first + count})...)
}

// beginStep has the epochs that were passed over wanted again, if it is time or another archive has come up.
func (f *filler) beginStep(offered offers) {
	f.stepAt, f.soundAtStep = time.Now(), slices.DeleteFunc(slices.Clone(f.library.All()), (*volume.Volume).Damaged)
	again, before := f.puller == nil && time.Since(f.passedAt) > passEpochs*f.cfg.Settings.EpochInterval, f.up
	f.up = nil
	for _, other := range offered.from {
		f.up, again = append(f.up, other.ID), again || !slices.Contains(before, other.ID)
	}
	if again {
		f.passed, f.stride, f.replayFrom = nil, 0, nil
		if f.unsure {
			f.unsure, f.beyondItself = false, nil
		}
		f.noteAttempt(func(made attempts) { clear(made.failed) })
	}
}

// step stores one epoch, and reports whether there was one to try.
func (f *filler) step(ctx context.Context) (busy bool, err error) {
	oldest, next, offered := f.oldest.Load(), f.heldFrom(), f.offers()
	f.beginStep(offered)
	wanted := f.dueBefore(f.wanted(offered), next)
	onlyDoubts := len(wanted) == 0
	if onlyDoubts {
		wanted = f.dueBefore(wire.SetOf(slices.Concat(slices.Collect(maps.Values(f.doubtful()))...)...).Without(f.passed), next)
	}
	// The start of a gap may expire while it is being copied, and that is no reason to start again.
	if p := f.puller; p != nil && (!wanted.Has(max(p.epoch, oldest)) || p.writer != nil && p.writer.Damaged()) {
		f.leave()
	}
	if len(wanted) == 0 {
		// A source has yet to answer. To ask again for an epoch that could not be begun costs no copy.
		if len(f.sources(f.withoutDown(f.directory.Load()))) > 0 {
			f.passed = f.passed.Among(f.library.Epochs(isAny))
			return false, nil
		}
		return f.purgeDamaged(ctx)
	}
	first := wanted[len(wanted)-1].First
	if f.puller != nil {
		first = max(f.puller.epoch, oldest)
	}
	if onlyDoubts && f.hasAllThereIs(first) {
		return true, nil
	}
	if f.puller == nil {
		if !onlyDoubts && !offered.whole.Has(first) && f.noteRescued(first) {
			return true, nil
		}
		if f.puller, err = f.pullerAt(f.startFor(first)); err != nil {
			return true, err
		}
	}
	pull := func(p *puller) error {
		p.mends = true
		p.spares = func(c *change) bool { return f.spares(p, c, offered) }
		return p.pull(ctx)
	}
	p := f.puller
	err = pull(p)
	if f.unsure = f.unsure || mayPass(err); err == nil {
		f.unsure = f.unsure || slices.ContainsFunc(p.lacked, func(c *change) bool { return mayPass(c.err) })
		if len(p.lacked) > 0 && !slices.ContainsFunc(p.lacked, func(c *change) bool { return !isLasting(c.err) }) {
			f.noteRefused(p.epoch - 1)
		}
		f.noteStored(p.epoch-1, offered, slices.ContainsFunc(p.lacked, func(c *change) bool { return !isNowhere(p.epoch-1, c, offered) }))
	}
	switch {
	case err == nil && wanted.Has(p.epoch) && !f.passed.Has(p.epoch-1) && f.outgrown(p.writer):
		f.leave()
		f.puller = f.newPuller(p.epoch - 1)
		if err = pull(f.puller); err != nil {
			f.leave()
		}
	case mayBeDamage(err) && !awaitsBucket(err):
		if f.failures++; f.failures >= maxFailures || (p.epoch < oldest || f.stride > 0) && p.sealed == nil {
			if isLasting(err) {
				f.noteRefused(p.epoch)
			}
			f.passOver(ctx, p.epoch, wanted, offered)
		}
	case err != nil && p.epoch < oldest && !awaitsBucket(err): // Its sources may have gone with the expired epochs.
		if f.failures++; f.failures >= maxFailures {
			f.leave()
		}
	}
	return true, err
}

// startFor returns the epoch from which to pull, to get a wanted one. Objects have all the records only at their volume's first.
func (f *filler) startFor(wanted uint64) uint64 {
	if wanted == 0 || f.due().Has(wanted-1) || f.sound(wanted-1) != nil || f.sound(wanted) != nil {
		return wanted
	}
	for _, v := range f.library.Having(wanted-1, wanted) {
		if first := max(v.Epochs().First, f.replayFrom[v]); first < min(wanted, v.Run().Extent().End) {
			f.noteReplay(v, wanted)
			return first
		}
	}
	return wanted
}

func (f *filler) noteReplay(v *volume.Volume, from uint64) {
	if f.replayFrom == nil {
		f.replayFrom = map[*volume.Volume]uint64{}
	}
	f.replayFrom[v] = from
}

// awaitsBucket reports whether this archive's own objects were among the sources that failed, and only for now.
func awaitsBucket(err error) bool {
	failures, _ := errors.AsType[unsupplied](err)
	return bucket.MayPass(errors.Join(failures...))
}

// mayPass reports whether some source may yet give what it has failed to. An object that the server cannot read may come back.
func mayPass(err error) bool {
	failures, _ := errors.AsType[unsupplied](err)
	return someSaid(err, wire.Waiting) || errors.Is(errors.Join(err, errors.Join(failures...)), bucket.ErrUnreadable)
}

func mayBeDamage(err error) bool {
	return someAreDamaged(err) || someSaid(err, wire.NotHeld)
}

// isLasting reports whether every source has answered, and for no reason that may pass.
func isLasting(err error) bool {
	failures, _ := errors.AsType[unsupplied](err)
	return len(failures) > 0 && !slices.ContainsFunc(failures, func(err error) bool {
		failure, refused := errors.AsType[*wire.Failure](err)
		return !errors.Is(err, errBadReply) && (!refused || failure.Code == wire.Waiting)
	})
}

// noteRefused has the reports call an epoch a gap, though a damaged volume has it by name, until a sound one has all of it.
func (f *filler) noteRefused(epoch uint64) {
	f.refused.Store(new(withEpochs(*cmp.Or(f.refused.Load(), new(wire.EpochSet)), epoch, 1).Among(f.due())))
}

// refusedEpochs returns those that still hold. Any goroutine may call it.
func (f *filler) refusedEpochs() wire.EpochSet {
	return cmp.Or(f.refused.Load(), new(wire.EpochSet)).Without(f.library.Complete(isSound))
}

// isNowhere reports whether a shard has failed because no archive ever stored it at an epoch.
func isNowhere(epoch uint64, c *change, offered offers) bool {
	return !offered.whole.Has(epoch) && noneHolds(c.err)
}

// spares reports whether p is to store its epoch without a shard that the sources fail to give.
// Within the window that would keep the nodes from being asked again.
func (f *filler) spares(p *puller, c *change, offered offers) bool {
	return isNowhere(p.epoch, c, offered) ||
		mayBeDamage(c.err) && !awaitsBucket(c.err) && (c.wasLacked || f.failures+1 >= maxFailures) && p.epoch < f.directory.Load().WindowStart && f.gains(p)
}

// gains reports whether p has got a shard of its epoch that no volume has, but for damaged ones with objects.
// Those may no longer give it to readers. Nor does a sound one count that is to go for a purge.
func (f *filler) gains(p *puller) bool {
	volumes := slices.DeleteFunc(slices.Clone(f.library.Having(p.epoch, p.epoch)), func(v *volume.Volume) bool {
		return v.Damaged() && v.Run().Extent().End > p.epoch || v.Doomed() && !v.Damaged()
	})
	return len(volumes) == 0 || slices.ContainsFunc(p.sealed.shards, func(s wire.SealedShard) bool {
		c := p.changes[s.Shard]
		return (c == nil || c.err == nil) && !slices.ContainsFunc(volumes, func(v *volume.Volume) bool {
			lacks, err := v.Lacks(p.epoch, s.Shard)
			return err == nil && !lacks || err != nil && !v.Damaged()
		})
	})
}

// noteStored leaves the shards that were given up for the next round. The damage may have ended anywhere
// in the last leap, so those epochs are wanted again.
func (f *filler) noteStored(epoch uint64, offered offers, gaveUp bool) {
	f.noteRescued(epoch)
	if len(f.untried) > 0 {
		f.noteAttempt(func(made attempts) {
			for id, epochs := range made.failed {
				made.failed[id] = epochs.Without(f.untried)
			}
		})
	}
	f.passed, f.beyondItself = f.passed.Without(f.untried), f.beyondItself.Without(f.untried)
	f.failures, f.stride, f.untried = 0, 0, nil
	if gaveUp {
		f.passed, f.passedAt = withEpochs(f.passed, epoch, 1), time.Now()
		f.noteFailed(wire.Epochs{First: epoch, End: epoch + 1}, offered)
	}
}

// passOver leaps from an epoch that failed, since each try may cost a copy of all shards. The leaps grow, but never pass
// a gap's last epoch, nor one that can be begun. They are random, so that each round tries other epochs.
func (f *filler) passOver(ctx context.Context, epoch uint64, wanted wire.EpochSet, offered offers) {
	keys := f.puller.keys
	f.leave()
	for _, v := range f.library.Having(epoch, epoch) {
		if end := f.replayFrom[v]; epoch < end {
			next := epoch + 1
			for next < end && ctx.Err() == nil && !v.HasTable(next) {
				next++
			}
			f.noteReplay(v, next)
		}
	}
	var left uint64
	if i := slices.IndexFunc(wanted, func(gap wire.Epochs) bool { return gap.Has(epoch) }); i >= 0 {
		left = wanted[i].End - epoch
	}
	f.stride, f.passedAt = min(2*f.stride+1, max(1, left/2)), time.Now()
	leap := uint64(1)
	for most := 1 + rand.Uint64N(f.stride); leap < most && ctx.Err() == nil && !f.canBegin(epoch+leap, keys); {
		leap++
	}
	f.noteFailed(wire.Epochs{First: epoch, End: epoch + leap}, offered)
	if f.untried = withEpochs(nil, epoch+1, leap-1); offered.some.Has(epoch) {
		f.passed = withEpochs(f.passed, epoch, leap)
	} else {
		f.beyondItself = withEpochs(f.beyondItself, epoch, leap)
	}
}

// canBegin reports whether no volume has an epoch, and its table of shards is to be had.
func (f *filler) canBegin(epoch uint64, keys wire.KeyRange) bool {
	if f.library.Find(epoch) != nil {
		return false
	}
	_, err := f.sealedAt(epoch, keys)
	return err == nil
}
