package archivist

import (
	"context"
	"errors"
	"sort"
	"time"

	"github.com/shardroot/shardroot/internal/archivist/volume"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// This file keeps up with the registry. It decides when to begin another volume, and when to leave a gap.

const (
	// minVolumeEpochs keeps a very short retention from copying the state all the time.
	minVolumeEpochs = 8
	// lostEpochs is how long every holder has to say that it lacks a cut before it is believed.
	lostEpochs = 3
)

type follower struct {
	*Archive
	puller *puller // nil until it has a volume's writer, or needs none

	// The successor copies an epoch of the present volume to the next, while the follower goes on.
	successor     chan *puller
	stopSuccessor context.CancelFunc

	giveUpAt time.Time // unless zero, when the follower looks past the epoch that nobody supplies
	slack    uint64    // how far into the window a volume is to start, since the window may move on
}

func (a *Archive) newFollower() *follower {
	a.next.Store(a.end())
	if a.end() == 0 {
		a.next.Store(a.directory.Load().WindowStart)
	}
	return &follower{Archive: a}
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
		return volume.ErrDamaged
	}
	switch err = p.pull(ctx); {
	case err == nil:
		f.next.Store(max(f.next.Load(), p.epoch))
		f.giveUpAt, f.slack = time.Time{}, 0
		f.rollOver(ctx)
	case errors.Is(err, errGone) && p.epoch < f.next.Load():
		f.leave() // It was a successor, and the volume that it was catching up from has failed.
	case errors.Is(err, errGone):
		// The list of archives is a few epochs old, and may not say yet that another has the epoch.
		if f.askDirectory(&wire.ArchivesRequest{}) == nil && errors.Is(p.pull(ctx), errGone) {
			d := f.directory.Load()
			if p.writer != nil && p.last == nil {
				f.cfg.Log.Error("the first copy of the records took longer than the hold, and starts over: raise 'retain --hold', or divide the range")
			}
			f.skipTo(max(p.epoch+1, min(d.WindowStart+f.slack, d.Epoch)), err)
			f.slack = 2*f.slack + 1
		}
		f.next.Store(max(f.next.Load(), p.epoch))
	default:
		f.endure(ctx, err)
	}
	return err
}

// leave closes the follower's volume, and gives up its successor.
func (f *follower) leave() {
	if f.successor != nil {
		f.stopSuccessor()
		(<-f.successor).close()
	}
	f.puller.close()
	f.puller, f.successor, f.giveUpAt = nil, nil, time.Time{}
}

func (f *follower) skipTo(epoch uint64, why error) {
	f.cfg.Log.Error("leaving a gap, which only other archives can fill", "first", f.next.Load(), "last", epoch-1, "err", why)
	f.leave()
	f.next.Store(epoch)
	f.reportSoon()
}

// endure follows a failure. The window is held for as long as the hold allows, and then all of it would be lost at
// once. So half way there, or sooner if no holder has the cut, the follower looks for a later epoch that can be had.
func (f *follower) endure(ctx context.Context, err error) {
	failed, ok := errors.AsType[shardError](err)
	notHeld, asked := refusals(err, wire.NotHeld)
	if !ok || asked == 0 {
		return
	}
	p, d, interval := f.puller, f.directory.Load(), f.cfg.Settings.EpochInterval
	patience := max(lostEpochs*interval, (d.Retention.Hold+interval*time.Duration(f.cfg.Settings.WindowEpochs)-interval*time.Duration(d.Epoch-min(d.Epoch, p.epoch)))/2)
	if notHeld == asked {
		patience = lostEpochs * interval
	}
	if at := time.Now().Add(patience); f.giveUpAt.IsZero() || at.Before(f.giveUpAt) {
		f.giveUpAt = at
	}
	if time.Now().Before(f.giveUpAt) || d.Epoch <= p.epoch || !f.isSupplied(d.Epoch, failed.shard) {
		return // If the newest cannot be had either, it may be this archive that is cut off.
	}
	later := p.epoch + 1 + uint64(sort.Search(int(d.Epoch-p.epoch-1), func(i int) bool { return f.isSupplied(p.epoch+1+uint64(i), failed.shard) }))
	if again := p.pull(ctx); again == nil {
		f.next.Store(max(f.next.Load(), p.epoch))
		f.giveUpAt = time.Time{}
	} else if ctx.Err() == nil {
		f.skipTo(max(later, f.next.Load()), again)
	}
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
