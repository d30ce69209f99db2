package archivist

import (
	"cmp"
	"context"
	"errors"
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
	// lostEpochs is how long every holder has to say that it lacks a cut before it is believed.
	lostEpochs = 3
	// untoldEpochs is the same for the sealers and a table. By then another archive has reported the epoch, if it has it.
	untoldEpochs = lostEpochs + wire.ReportEpochs
	// retryAfterTimes keeps the silent holders of a lacked shard from taking much of the follower's time.
	retryAfterTimes = 4
)

type follower struct {
	*Archive
	puller *puller // nil until it has a volume's writer, or needs none

	// The successor copies an epoch of the present volume to the next, while the follower goes on.
	successor     chan *puller
	stopSuccessor context.CancelFunc

	failedAt time.Time // unless zero, when a shard of this epoch first failed
	untoldAt uint64    // unless zero, the newest epoch when the sealers began to give no tables
	// No shard is copied before retryAt, nor while resting, which lasts until the follower has caught up.
	retryAt time.Time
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
}

func (f *follower) run(ctx context.Context) {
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
	switch err = f.pull(ctx, nil); {
	case err == nil:
		f.rollOver(ctx)
	case errors.Is(err, errGone) && p.epoch < f.next.Load():
		f.leave() // It was a successor, and the volume that it was catching up from has failed.
	case errors.Is(err, errGone):
		// The list of archives is a few epochs old, and may not say yet that another has the epoch.
		if f.askDirectory(&wire.ArchivesRequest{}) == nil && errors.Is(f.pull(ctx, nil), errGone) {
			d := f.directory.Load()
			f.skipTo(max(p.epoch+1, min(d.WindowStart+f.slack, d.Epoch)), err)
			f.slack = 2*f.slack + 1
		}
	case errors.Is(err, errUntold):
		f.endureUntold(ctx, err)
	default:
		f.endure(ctx, err)
	}
	return err
}

// pull adds the next epoch, without the shards that were lacked and fail again, and those for which givenUp holds.
//
// Copies may take half of what is left of the hold. The follower then catches up without the shards that remain,
// and goes on with those at the newest epoch. So a copy of any size ends, and the window is never lost to it.
func (f *follower) pull(ctx context.Context, givenUp func(err error) bool) error {
	p, d := f.puller, f.directory.Load()
	if !f.paced {
		f.paced, f.resting = true, f.resting && p.epoch < d.Epoch
		switch p.copyUntil = f.byHold(d, max(p.epoch, d.Epoch)) + max(1, f.epochsLeft(d)/2); {
		case f.sound(p.epoch) != nil:
			p.copyUntil = wire.NoEpoch
		case f.resting || time.Now().Before(f.retryAt):
			p.copyUntil = 0
		}
	}
	p.spares = func(c *change) bool {
		late := someSaid(c.err, wire.TooNew) && p.epoch >= d.Epoch
		return c.wasLacked && !late || givenUp != nil && givenUp(c.err)
	}
	if err := p.pull(ctx); err != nil {
		return err
	}
	for _, c := range p.lacked {
		if errors.Is(c.err, errLater) {
			f.resting = f.resting || p.copyUntil > 0 && p.copyUntil < wire.NoEpoch
		} else if at := time.Now().Add(retryAfterTimes * c.took); c.took >= callPatience && at.After(f.retryAt) {
			f.retryAt = at
		}
	}
	f.next.Store(max(f.next.Load(), p.epoch))
	f.failedAt, f.untoldAt, f.paced, f.slack = time.Time{}, 0, false, 0
	return nil
}

// epochsLeft returns how many more regular seals may come before the follower's leaves the window.
func (f *follower) epochsLeft(d *wire.Archives) uint64 {
	last := max(f.puller.epoch, d.Find(f.cfg.Self).Reached) + uint64(d.Retention.Hold/f.cfg.Settings.EpochInterval) + f.cfg.Settings.WindowEpochs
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
	f.failedAt, f.retryAt, f.resting, f.paced = time.Time{}, time.Time{}, false, false
}

func (f *follower) skipTo(epoch uint64, why error) {
	f.cfg.Log.Error("leaving a gap, which only other archives can fill", "first", f.next.Load(), "last", epoch-1, "err", why)
	f.leave()
	f.next.Store(epoch)
	f.reportSoon()
}

// endure follows a failure. The window is held for as long as the hold allows, and then all of it would be lost at
// once. So half way there, or sooner if no holder has the cut, the follower goes on without the shards that fail.
func (f *follower) endure(ctx context.Context, err error) {
	failed, ok := errors.AsType[shardError](err)
	if !ok {
		return
	} else if f.failedAt.IsZero() {
		f.failedAt = time.Now()
	}
	p, d := f.puller, f.directory.Load()
	var givenUp func(error) bool
	switch waited := uint64(time.Since(f.failedAt) / f.cfg.Settings.EpochInterval); {
	case waited < lostEpochs || d.Epoch <= p.epoch:
	case p.epoch < d.WindowStart, waited >= f.epochsLeft(d) && f.reachesNodes(d.Epoch):
		givenUp = func(error) bool { return true }
	case noneHolds(err) && f.isSupplied(d.Epoch, failed.shard):
		givenUp = noneHolds
	}
	// The list of archives may not say yet that another has the cut.
	if givenUp != nil && f.askDirectory(&wire.ArchivesRequest{}) == nil && f.pull(ctx, givenUp) == nil {
		f.reportSoon()
	}
}

// endureUntold is endure for an epoch whose table of shards nobody gives. It can only be left out whole.
// Time is counted in the epochs that this archive hears of, so one that is cut off gives up nothing.
func (f *follower) endureUntold(ctx context.Context, err error) {
	p, d := f.puller, f.directory.Load()
	if !someSaid(err, wire.NotHeld) {
		return
	}
	f.untoldAt = cmp.Or(f.untoldAt, d.Epoch)
	waited := d.Epoch - max(f.untoldAt, p.epoch)
	if waited < untoldEpochs || !noneHolds(err) && waited < f.epochsLeft(d) {
		return
	}
	if f.askDirectory(&wire.ArchivesRequest{}) == nil && errors.Is(f.pull(ctx, nil), errUntold) {
		f.skipTo(max(p.epoch+1, f.next.Load()), err)
	}
}

// reachesNodes reports whether some shard can be had at an epoch. If not, it may be this archive that is cut off.
func (f *follower) reachesNodes(epoch uint64) bool {
	const samples = 8
	shards := f.puller.sealed.shards
	for i := 0; i < len(shards); i += 1 + len(shards)/samples {
		if f.isSupplied(epoch, &shards[i]) {
			return true
		}
	}
	return false
}

// isSupplied reports whether somebody gives a page list for a shard's keys at an epoch.
func (f *follower) isSupplied(epoch uint64, shard *wire.SealedShard) bool {
	s, err := f.sealedAt(epoch, wire.KeyRange{Lo: shard.Lo, Hi: shard.Hi})
	for i := 0; err == nil && i < len(s.shards); i++ {
		then := &s.shards[i]
		request := &wire.PagesRequest{Pull: wire.Pull{Shard: then.Shard, Cut: wire.Mark{Seq: then.Cut.Seq, Epoch: epoch}}}
		err = f.firstOf(f.sourcesOf(then, epoch, f.puller.keys), func(peer wire.Peer) error {
			_, err := ask[*wire.PageEdits](f.Archive, peer, request)
			return err
		})
	}
	return err == nil
}

// outgrown reports whether a volume has had its share of the retention, of the disk budget, or of bytes.
func (a *Archive) outgrown(v *volume.Writer) bool {
	r, leastBytes := a.directory.Load().Retention, a.cfg.VolumeBytes
	if r.DiskBytes > 0 {
		leastBytes = min(leastBytes, r.DiskBytes/4)
	}
	return v.Outgrown(leastBytes, max(minVolumeEpochs, uint64(r.For/a.cfg.Settings.EpochInterval/2)))
}

// rollOver starts a successor when it is time, and goes on with one that has made its copy.
// That then catches up from the old volume, which so ends with epochs that both have.
func (f *follower) rollOver(ctx context.Context) {
	select {
	case next := <-f.successor:
		if f.stopSuccessor(); next != nil {
			f.puller.close()
			f.puller = next
		}
		f.successor = nil
		return
	default:
	}
	if f.successor != nil || f.puller.epoch < f.next.Load() || !f.outgrown(f.puller.writer) {
		return
	}
	next, done := f.newPuller(f.puller.epoch-1), make(chan *puller, 1)
	ctx, f.stopSuccessor = context.WithCancel(ctx)
	f.successor = done
	go func() {
		if err := next.pull(ctx); err != nil {
			next.close()
			if next = nil; ctx.Err() == nil {
				f.cfg.Log.Warn("cannot begin the next volume yet", "err", err)
				wait.For(ctx, avoidFor)
			}
		}
		done <- next
	}()
}
