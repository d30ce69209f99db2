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
// outage or a lost disk, and those of a damaged volume. It pulls them as the follower does, with the same checks.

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

// wanted returns the epochs of some that no sound volume has, and that other archives which are up do.
func (f *filler) wanted(among wire.Epochs) (wanted wire.EpochSet) {
	d := *f.directory.Load()
	d.All = slices.DeleteFunc(slices.Clone(d.All), func(other wire.ArchiveInfo) bool { return other.ID != f.cfg.Self && !d.Up(&other) })
	offered := d.Whole(d.Find(f.cfg.Self).Keys, f.cfg.Self)
	have := wire.SetOf(slices.Concat(f.passed, f.shelf.Epochs(func(v *volume.Volume) bool { return !v.Damaged() }))...)
	for _, lacked := range have.Lacks(among) {
		wanted = append(wanted, offered.Within(lacked)...)
	}
	return wanted
}

// step stores one epoch, and reports whether there was one to try.
func (f *filler) step(ctx context.Context) (busy bool, err error) {
	if time.Since(f.passedAt) > passEpochs*f.cfg.Settings.EpochInterval {
		f.passed, f.stride = nil, 0
	}
	oldest := f.oldest.Load()
	wanted := f.wanted(wire.Epochs{First: oldest, End: f.next.Load()})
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
	p := f.puller
	switch err = p.pull(ctx); {
	case err == nil && wanted.Has(p.epoch) && f.outgrown(p.writer):
		f.leave()
		f.puller = f.newPuller(p.epoch - 1)
		if err = f.puller.pull(ctx); err != nil {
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
