package archivist

import (
	"context"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/archivist/volume"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// This file gets from other archives the epochs that this one lacks: those from before it joined, those of an
// outage or a lost disk, those of a damaged volume, and those in which it lacks a shard.
// It pulls them as the follower does, with the same checks.

const (
	// Once the others have refused an epoch maxFailures times in a row, as a damaged one does, the filler
	// passes over some, and twice as many each time.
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

// wanted returns the epochs of some that other archives which are up have more of than the sound volumes do.
// whole are those in which they lack no shard.
func (f *filler) wanted(among wire.Epochs) (wanted, whole wire.EpochSet) {
	d := *f.directory.Load()
	d.All = slices.DeleteFunc(slices.Clone(d.All), func(other wire.ArchiveInfo) bool { return other.ID != f.cfg.Self && !d.Up(&other) })
	keys, sound := d.Find(f.cfg.Self).Keys, func(v *volume.Volume) bool { return !v.Damaged() }
	whole = d.Whole(keys, f.cfg.Self)
	all := slices.Concat(whole.Without(f.shelf.Complete(sound)), d.Stored(keys, f.cfg.Self).Without(f.shelf.Epochs(sound)))
	return wire.SetOf(all...).Without(f.passed).Within(among), whole
}

// step stores one epoch, and reports whether there was one to try.
func (f *filler) step(ctx context.Context) (busy bool, err error) {
	if time.Since(f.passedAt) > passEpochs*f.cfg.Settings.EpochInterval {
		f.passed, f.stride = nil, 0
	}
	oldest := f.oldest.Load()
	wanted, whole := f.wanted(wire.Epochs{First: oldest, End: f.next.Load()})
	// The start of a gap may expire while it is being copied, and that is no reason to start again.
	if p := f.puller; p != nil && (!wanted.Has(max(p.epoch, oldest)) || p.writer != nil && p.writer.Damaged()) {
		f.leave()
	}
	if len(wanted) == 0 {
		return false, nil
	}
	if f.puller == nil {
		if f.puller, err = f.pullerAt(wanted[len(wanted)-1].First); err != nil {
			return true, err
		}
	}
	pull := func(p *puller) error {
		p.mends = whole.Has(p.epoch)
		p.spares = func(c *change) bool { return !p.mends && noneHolds(c.err) }
		return p.pull(ctx)
	}
	p := f.puller
	switch err = pull(p); {
	case err == nil && wanted.Has(p.epoch) && f.outgrown(p.writer):
		f.leave()
		f.puller = f.newPuller(p.epoch - 1)
		if err = pull(f.puller); err != nil {
			f.leave()
		}
	case err == nil:
		f.failures, f.stride = 0, 0
	case someSaid(err, wire.Unavailable), someSaid(err, wire.NotHeld):
		if f.failures++; f.failures >= maxFailures || p.epoch < oldest {
			f.leave()
			f.stride = 2*f.stride + 1
			f.passed, f.passedAt = wire.SetOf(append(f.passed, wire.Epochs{First: p.epoch, End: p.epoch + f.stride})...), time.Now()
		}
	}
	return true, err
}
