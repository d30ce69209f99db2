package archivist

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/archivist/volume"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// This file keeps up with the registry. It decides when to begin another volume, when to go on without a shard,
// and when to leave a gap.

const (
	// minVolumeEpochs keeps a very short retention from copying the state all the time.
	minVolumeEpochs = 8
	// lostEpochs is how long the follower waits for a cut before it goes on without the shard.
	lostEpochs = 3
	// untoldEpochs is how long every sealer has to say that it lacks a table before it is believed. By then another archive has reported the epoch, if it has it.
	untoldEpochs = lostEpochs + wire.ReportEpochs
	// retryAfterTimes keeps a holder that offers a late shard, and does not give it, from taking much of the follower's time.
	retryAfterTimes = 4
	// restAfterWeighing keeps a budget that is too small from having the records read all the time.
	restAfterWeighing = 20
	// A growing volume is weighed again after it has grown by one part in weighEvery.
	weighEvery = 4
)

type follower struct {
	*Archive
	puller *puller // nil until it has a volume's writer, or needs none

	// The successor copies an epoch of the present volume to the next, while the follower goes on.
	successor     chan *puller
	stopSuccessor context.CancelFunc
	// weighAt is when the live records may next be weighed. It belongs to the successor, while there is one.
	weighAt time.Time

	arrears arrears
	probing sync.WaitGroup

	untoldAt uint64 // unless zero, the newest epoch when the sealers began to give no tables
	// No shard is copied while resting, which lasts until the follower has caught up.
	resting bool
	paced   bool   // the puller has its copyUntil for this epoch
	slack   uint64 // how far into the window a volume is to start, since the window may move on
}

func (a *Archive) newFollower() *follower {
	f := &follower{Archive: a}
	f.resume()
	return f
}

// resume has the follower go on after the last epoch. It first takes again those
// that only a damaged volume has, and that are still in the window: there may be no other copy later.
func (f *follower) resume() {
	next := f.directory.Load().WindowStart
	if last := f.library.Last(); last != nil {
		has := last.Epochs()
		again := f.library.Epochs(isSound).Lacks(wire.Epochs{First: max(next, has.First), End: has.End})
		if next = has.End; again.Has(has.End - 1) {
			next = again[len(again)-1].First
		}
	}
	f.next.Store(next)
	f.recallArrears()
}

func (f *follower) run(ctx context.Context) {
	defer f.probing.Wait()
	defer func() { f.leave() }()
	for warnings := newWarnings(); ctx.Err() == nil; {
		err := f.step(ctx)
		if err == nil {
			continue
		}
		// A node or a sealer is often a moment late with an epoch.
		if !someSaid(err, wire.TooNew) && ctx.Err() == nil {
			warnings.Do(func() { f.cfg.Log.Warn("cannot store the next epoch yet", "epoch", f.next.Load(), "err", err) })
		}
		wait.For(ctx, f.pause())
	}
}

// step stores one epoch, or returns why it must be tried again after a pause.
func (f *follower) step(ctx context.Context) (err error) {
	if f.puller == nil {
		if f.puller, err = f.pullerAt(f.next.Load()); err != nil {
			return err
		}
	}
	p := f.puller
	if p.writer != nil && p.writer.Damaged() {
		f.leave()
		f.resume()
		f.reportSoon()
		return volume.ErrDamaged
	}
	if p.writer != nil && f.library.Room() != nil && f.isSpent(p.writer.Volume) {
		f.leave() // No successor can begin until it has been deleted.
		f.reportSoon()
		return volume.ErrFull
	}
	if p.writer != nil && p.last != nil {
		f.catchUp(ctx)
	}
	switch err = f.pull(ctx); {
	case err == nil:
		f.rollOver(ctx)
	case errors.Is(err, errGone) && p.epoch < f.next.Load():
		f.leave() // It was a successor, and the volume that it was catching up from has failed.
	case errors.Is(err, errGone):
		// The list of archives is a few epochs old, and may not say yet that another has the epoch.
		if f.askDirectory(&wire.ArchivesRequest{}) == nil && errors.Is(f.pull(ctx), errGone) {
			d := f.directory.Load()
			f.skipTo(max(p.epoch+1, min(d.WindowStart+f.slack, d.Epoch)), err)
			f.slack = 2*f.slack + 1
		}
	case errors.Is(err, errUntold):
		f.endureUntold(ctx, err)
	}
	return err
}

// pull adds the next epoch, without the shards that are in arrears, that were lacked and fail again, or that have failed for too long.
//
// Copies may take half of what is left of the hold. The follower then catches up without the shards that remain,
// and goes on with those at the newest epoch. So a copy of any size ends, and the window is never lost to it.
func (f *follower) pull(ctx context.Context) error {
	p, d := f.puller, f.directory.Load()
	if !f.paced {
		f.paced, f.resting = true, f.resting && p.epoch < d.Epoch
		switch p.copyUntil = f.byHold(d, max(p.epoch, d.Epoch)) + max(1, f.epochsLeft(d, min(p.epoch, f.awaited.Load()))/2); {
		case f.sound(p.epoch) != nil:
			p.copyUntil = wire.NoEpoch
		case f.resting:
			p.copyUntil = 0
		}
	}
	// While no later epoch is sealed, there is nothing to delay.
	delays := sync.OnceValue(func() bool {
		return time.Since(p.firstTry) >= lostEpochs*f.cfg.Settings.EpochInterval &&
			(d.Epoch > p.epoch || f.askDirectory(&wire.ArchivesRequest{}) == nil && f.directory.Load().Epoch > p.epoch)
	})
	p.inArrears, p.spares = overlapping(f.arrears.all), func(c *change) bool {
		late := someSaid(c.err, wire.TooNew) && p.epoch >= d.Epoch
		return c.wasLacked && !late || delays()
	}
	if err := p.pull(ctx); err != nil {
		return err
	}
	for _, c := range p.lacked {
		if errors.Is(c.err, errLater) {
			f.resting = f.resting || p.copyUntil > 0 && p.copyUntil < wire.NoEpoch
		} else {
			f.arrears.add(arrear{keys: wire.KeyRange{Lo: c.Lo, Hi: c.Hi}, epoch: p.epoch - 1, since: time.Now(), givenUp: c.wasLacked})
		}
	}
	f.publishArrears()
	f.next.Store(max(f.next.Load(), p.epoch))
	f.untoldAt, f.paced, f.slack = 0, false, 0
	return nil
}

// epochsLeft returns how many more regular seals may come before an epoch that is held for the follower leaves the window.
func (f *follower) epochsLeft(d *wire.Archives, epoch uint64) uint64 {
	last := max(epoch, d.Find(f.cfg.Self).Reached) + uint64(d.Retention.Hold/f.cfg.Settings.EpochInterval) + f.cfg.Settings.WindowEpochs
	return last - min(last, f.byHold(d, d.Epoch))
}

// byHold returns an epoch as this archive's hold counts it, which is without interim seals.
func (a *Archive) byHold(d *wire.Archives, epoch uint64) uint64 {
	return epoch - min(epoch, d.Find(a.cfg.Self).HoldInterims)
}

// leave closes the follower's volume, and gives up its successor.
func (f *follower) leave() {
	if f.successor != nil {
		f.stopSuccessor()
		(<-f.successor).close()
	}
	f.puller.close()
	f.puller, f.successor = nil, nil
	f.arrears, f.resting, f.paced = arrears{}, false, false
}

func (f *follower) skipTo(epoch uint64, why error) {
	f.cfg.Log.Error("leaving a gap, which only other archives can fill", "first", f.next.Load(), "last", epoch-1, "err", why)
	f.leave()
	f.next.Store(epoch)
	f.publishArrears()
	f.reportSoon()
}

// endureUntold follows the failure of an epoch whose table of shards nobody gives. It can only be left out whole.
// Time is counted in the epochs that this archive hears of, so one that is cut off gives up nothing.
func (f *follower) endureUntold(ctx context.Context, err error) {
	p, d := f.puller, f.directory.Load()
	if !someSaid(err, wire.NotHeld) {
		return
	}
	f.untoldAt = cmp.Or(f.untoldAt, d.Epoch)
	waited := d.Epoch - max(f.untoldAt, p.epoch)
	if waited < untoldEpochs || !noneHolds(err) && waited < f.epochsLeft(d, p.epoch) {
		return
	}
	if f.askDirectory(&wire.ArchivesRequest{}) == nil && errors.Is(f.pull(ctx), errUntold) {
		f.skipTo(max(p.epoch+1, f.next.Load()), err)
	}
}

// outgrown reports whether a volume has had its share of the retention, of the disk budget, or of bytes, or has purged epochs.
func (a *Archive) outgrown(v *volume.Writer) bool { return a.outgrownAt(v, a.cfg.VolumeBytes) }

func (a *Archive) outgrownAt(v *volume.Writer, leastBytes int64) bool {
	r := a.directory.Load().Retention
	if r.DiskBytes > 0 {
		leastBytes = min(a.cfg.VolumeBytes, r.DiskBytes/4)
	}
	return a.holdsPurged(v.Volume) && v.Next() > a.purgedBefore.Load() || v.Outgrown(leastBytes, max(minVolumeEpochs, uint64(r.For/a.cfg.Settings.EpochInterval/2)))
}

// mayHaveShrunk reports whether it is time to see if a volume that strains the disk budget has far fewer records than it began with.
func (f *follower) mayHaveShrunk(v *volume.Volume) bool {
	budget, has := f.directory.Load().Retention.DiskBytes, v.Epochs()
	return budget > 0 && v.BudgetBytes() > budget/2 && has.End-has.First >= minVolumeEpochs && time.Now().After(f.weighAt)
}

func (f *follower) hasShrunk(ctx context.Context, v *volume.Volume, epoch uint64) bool {
	began := time.Now()
	shrunk, _ := v.HasShrunk(ctx, epoch) // The volume has noted any damage.
	f.weighAt = time.Now().Add(max(restAfterWeighing*time.Since(began), minVolumeEpochs*f.cfg.Settings.EpochInterval))
	return shrunk
}

// rollOver starts a successor when it is time, and goes on with one that has made its copy.
// That then catches up from the old volume, which so ends with epochs that both have.
func (f *follower) rollOver(ctx context.Context) {
	// Late shards go into the volume that is being written. Even one that was given up may be had at the epochs that are still to be caught up with.
	if f.awaited.Load() != wire.NoEpoch || slices.ContainsFunc(f.arrears.all, func(r *arrear) bool {
		return r.answered || f.puller.epoch <= f.directory.Load().Epoch
	}) {
		return
	}
	select {
	case next := <-f.successor:
		if f.stopSuccessor(); next != nil {
			f.puller.close()
			f.puller, f.arrears = next, arrears{}
		}
		f.successor = nil
		return
	default:
	}
	if f.successor != nil || f.puller.epoch < f.next.Load() {
		return
	}
	// A volume that has only grown large is weighed first. While most of its rows are live, a copy would just double them.
	v, outgrown := f.puller.writer.Volume, f.outgrown(f.puller.writer)
	if v.WrittenBytes() >= f.cfg.WeighedBytes {
		outgrown = f.outgrownAt(f.puller.writer, math.MaxInt64)
	}
	if !outgrown && !f.mayHaveShrunk(v) && !f.outgrownAt(f.puller.writer, max(f.cfg.VolumeBytes, f.puller.weighAtBytes)) {
		return
	}
	f.puller.weighAtBytes = v.WrittenBytes() + v.WrittenBytes()/weighEvery
	next, done := f.newPuller(f.puller.epoch-1), make(chan *puller, 1)
	ctx, f.stopSuccessor = context.WithCancel(ctx)
	f.successor = done
	go func() {
		if !outgrown && !f.hasShrunk(ctx, v, next.epoch) {
			next = nil
		} else if err := next.pull(ctx); err != nil {
			next.close()
			if next = nil; ctx.Err() == nil {
				f.cfg.Log.Warn("cannot begin the next volume yet", "err", err)
				wait.For(ctx, avoidFor)
			}
		} else {
			f.awaitBackup(ctx, next.writer.Volume) // Until then only the old volume's epochs are of use in a bucket.
		}
		done <- next
	}()
}
