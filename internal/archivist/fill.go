package archivist

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/archivist/volume"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// This file gets from other archives the epochs that this one lacks: those from before it joined, those of an
// outage or a lost disk, those of a damaged volume, and those in which it lacks a shard.
// It pulls them as the follower does, with the same checks. A damaged volume of its own is one of the sources.

const (
	// Once the sources have failed an epoch maxFailures times in a row, as a damaged one does, the filler
	// stores it without the shards that failed. If it cannot, it passes over some epochs.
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
	// beyondItself were passed over while no other archive had them. They are not tried again until one does.
	beyondItself wire.EpochSet
	// drained has, for each other archive, partial epochs at which that lacks all the shards that this one does.
	drained map[wire.Peer]wire.EpochSet

	// rescued has, for each damaged volume, epochs that it has no shard of that the sound ones lack.
	rescued sync.Map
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
	whole, stored wire.EpochSet // as in wire.Archives
	some          wire.EpochSet // of any of the keys
}

func (f *filler) offers() offers {
	d := *f.directory.Load()
	keys := d.Find(f.cfg.Self).Keys
	d.All = slices.DeleteFunc(slices.Clone(d.All), func(other wire.ArchiveInfo) bool { return !d.Up(&other) })
	return offers{d.Whole(keys, f.cfg.Self), d.Stored(keys, f.cfg.Self), f.keptElsewhere(&d, keys)}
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
	all := slices.Concat(o.whole.Without(f.shelf.Complete(isSound)), o.stored.Without(f.shelf.Epochs(isSound)))
	for _, v := range f.shelf.All() {
		if v.Damaged() {
			all = append(all, f.onlyIn(v).Without(f.beyondItself.Without(o.some))...)
		}
	}
	return wire.SetOf(all...).Without(f.passed)
}

// doubtful returns, for each other archive that is up, the partial epochs at which it may have a shard that this one lacks.
// Reports do not say which shards those are.
func (f *filler) doubtful() map[wire.Peer]wire.EpochSet {
	d, all := f.directory.Load(), map[wire.Peer]wire.EpochSet{}
	partial := f.shelf.Epochs(isSound).Without(f.shelf.Complete(isSound))
	for i := range d.All {
		if other := &d.All[i]; other.ID != f.cfg.Self && d.Up(other) {
			all[other.ID] = partial.Without(partial.Without(other.Kept)).Without(f.drained[other.ID])
		}
	}
	return all
}

// hasAllThereIs asks about a doubtful epoch.
func (f *filler) hasAllThereIs(epoch uint64) bool {
	if f.drained == nil {
		f.drained = map[wire.Peer]wire.EpochSet{}
	}
	d, volumes := f.directory.Load(), slices.DeleteFunc(f.shelf.Having(epoch, epoch), (*volume.Volume).Damaged)
	for id, epochs := range f.doubtful() {
		if other := d.Find(id); other != nil && epochs.Has(epoch) {
			if !slices.ContainsFunc(volumes, func(v *volume.Volume) bool { return f.noneHasMore([]wire.ArchiveInfo{*other}, v, epoch) }) {
				return false
			}
			f.drained[id] = withEpochs(f.drained[id], epoch, 1)
		}
	}
	return true
}

// onlyIn returns the epochs of which v may have something that no other sound volume has. Any goroutine may call it.
func (f *filler) onlyIn(v *volume.Volume) wire.EpochSet {
	others := func(other *volume.Volume) bool { return other != v && !other.Damaged() }
	partial := f.shelf.Complete(others).Lacks(v.Epochs()).Without(f.rescuedFrom(v))
	return wire.SetOf(slices.Concat(partial, f.shelf.Epochs(others).Lacks(v.Epochs()))...)
}

func (f *filler) rescuedFrom(v *volume.Volume) wire.EpochSet {
	stored, _ := f.rescued.Load(v)
	epochs, _ := stored.(wire.EpochSet)
	return epochs
}

// noteRescued compares an epoch's damaged volumes with a sound one, shard by shard. It reports whether that has all they have.
func (f *filler) noteRescued(epoch uint64) bool {
	volumes := f.shelf.Having(epoch, epoch)
	all := slices.ContainsFunc(volumes, isSound)
	for _, v := range volumes {
		if !v.Damaged() {
			continue
		}
		if slices.ContainsFunc(volumes, func(other *volume.Volume) bool { return isSound(other) && hasAllOf(other, v, epoch) }) {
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
		lacks, err := other.Lacks(epoch, s.Shard)
		return err != nil || !lacks
	})
}

func withEpochs(set wire.EpochSet, first, count uint64) wire.EpochSet {
	return wire.SetOf(append(slices.Clone(set), wire.Epochs{First: first, End: first + count})...)
}

// step stores one epoch, and reports whether there was one to try.
func (f *filler) step(ctx context.Context) (busy bool, err error) {
	if f.puller == nil && time.Since(f.passedAt) > passEpochs*f.cfg.Settings.EpochInterval {
		f.passed, f.stride = nil, 0
	}
	oldest, offered := f.oldest.Load(), f.offers()
	past := wire.Epochs{First: oldest, End: f.next.Load()}
	wanted := f.wanted(offered).Within(past)
	onlyDoubts := len(wanted) == 0
	if f.filled.Store(slices.Equal(wanted, wanted.Without(offered.some))); onlyDoubts {
		wanted = wire.SetOf(slices.Concat(slices.Collect(maps.Values(f.doubtful()))...)...).Without(f.passed).Within(past)
	}
	// The start of a gap may expire while it is being copied, and that is no reason to start again.
	if p := f.puller; p != nil && (!wanted.Has(max(p.epoch, oldest)) || p.writer != nil && p.writer.Damaged()) {
		f.leave()
	}
	if len(wanted) == 0 {
		return false, nil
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
		if f.puller, err = f.pullerAt(first); err != nil {
			return true, err
		}
	}
	pull := func(p *puller) error {
		p.mends = true
		p.spares = func(c *change) bool { return f.spares(p, c, offered) }
		return p.pull(ctx)
	}
	p := f.puller
	if err = pull(p); err == nil {
		f.noteStored(p.epoch-1, slices.ContainsFunc(p.lacked, func(c *change) bool { return !isNowhere(p.epoch-1, c, offered) }))
	}
	switch {
	case err == nil && wanted.Has(p.epoch) && !f.passed.Has(p.epoch-1) && f.outgrown(p.writer):
		f.leave()
		f.puller = f.newPuller(p.epoch - 1)
		if err = pull(f.puller); err != nil {
			f.leave()
		}
	case mayBeDamage(err):
		if f.failures++; f.failures >= maxFailures || p.epoch < oldest {
			f.passOver(p.epoch, wanted, offered)
		}
	}
	return true, err
}

func mayBeDamage(err error) bool {
	return someSaid(err, wire.Unavailable) || someSaid(err, wire.NotHeld) || someLied(err)
}

// isNowhere reports whether a shard has failed because no archive ever stored it at an epoch.
func isNowhere(epoch uint64, c *change, offered offers) bool {
	return !offered.whole.Has(epoch) && noneHolds(c.err)
}

// spares reports whether p is to store its epoch without a shard that the sources fail to give.
// Within the window that would keep the nodes from being asked again.
func (f *filler) spares(p *puller, c *change, offered offers) bool {
	return isNowhere(p.epoch, c, offered) ||
		mayBeDamage(c.err) && (c.wasLacked || f.failures+1 >= maxFailures) && p.epoch < f.directory.Load().WindowStart && f.gains(p)
}

// gains reports whether p has got a shard of its epoch that no volume has.
func (f *filler) gains(p *puller) bool {
	volumes := f.shelf.Having(p.epoch, p.epoch)
	return len(volumes) == 0 || slices.ContainsFunc(p.sealed.shards, func(s wire.SealedShard) bool {
		c := p.changes[s.Shard]
		return (c == nil || c.err == nil) && !slices.ContainsFunc(volumes, func(v *volume.Volume) bool {
			lacks, err := v.Lacks(p.epoch, s.Shard)
			return err != nil || !lacks
		})
	})
}

// noteStored leaves the shards that were given up for the next round. The damage may have ended anywhere
// in the last leap, so those epochs are wanted again.
func (f *filler) noteStored(epoch uint64, gaveUp bool) {
	f.noteRescued(epoch)
	f.passed, f.beyondItself = f.passed.Without(f.untried), f.beyondItself.Without(f.untried)
	f.failures, f.stride, f.untried = 0, 0, nil
	if gaveUp {
		f.passed, f.passedAt = withEpochs(f.passed, epoch, 1), time.Now()
	}
}

// passOver leaps from an epoch that failed, since each try may cost a copy of all shards. The leaps grow, but never pass
// a gap's last epoch. They are random, so that each round tries other epochs.
func (f *filler) passOver(epoch uint64, wanted wire.EpochSet, offered offers) {
	f.leave()
	var left uint64
	if i := slices.IndexFunc(wanted, func(gap wire.Epochs) bool { return gap.Has(epoch) }); i >= 0 {
		left = wanted[i].End - epoch
	}
	f.stride, f.passedAt = min(2*f.stride+1, max(1, left/2)), time.Now()
	leap := 1 + rand.Uint64N(f.stride)
	if f.untried = withEpochs(nil, epoch+1, leap-1); offered.some.Has(epoch) {
		f.passed = withEpochs(f.passed, epoch, leap)
	} else {
		f.beyondItself = withEpochs(f.beyondItself, epoch, leap)
	}
}
