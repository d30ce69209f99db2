package archivist

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/archivist/volume"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// This file reports to the sealers, lets epochs expire, and scrubs the volumes.

const (
	// The scrub reads scrubBytes in each scrubStep, and starts over after scrubRest.
	scrubBytes, scrubStep = 1 << 20, 100 * time.Millisecond
	scrubRest             = time.Hour
	// firstScrubAfter lets a start catch up first.
	firstScrubAfter = 5 * time.Second
)

// askDirectory gets the list of archives, in answer to an ArchivesRequest or a report.
func (a *Archive) askDirectory(request wire.Message) error {
	return askSealers(a, request, func(d *wire.Archives) error {
		if d.Seats != nil {
			a.cfg.Hear(d.Seats)
		}
		// A sealer that shows no newer epoch than last time may be cut off, so the next is asked.
		old := a.directory.Load()
		if _, isReport := request.(*wire.ArchiveReport); d.Find(a.cfg.Self) == nil || old != nil && (d.Epoch < old.Epoch || isReport && d.Epoch == old.Epoch) {
			return wire.Failf(wire.TooNew, "it is at epoch %d", d.Epoch)
		}
		peers := make([]wire.PeerInfo, len(d.All))
		for i := range peers {
			peers[i] = d.All[i].PeerInfo
		}
		a.cfg.Learn(peers)
		a.directory.CompareAndSwap(old, d)
		return nil
	})
}

func (a *Archive) reportSoon() {
	select {
	case a.urge <- struct{}{}:
	default:
	}
}

// An upkeep is the state of the routine that reports and deletes.
type upkeep struct {
	*Archive
	filler *filler
	// startedAt is the newest epoch at the start. A volume that cannot be opened has none later.
	startedAt uint64
	// The epochs before expired stay so if the retention is raised. The sealers' record carries it over a restart.
	expired uint64
	// The epochs before floor were deleted to meet budgetBytes, and are not fetched again.
	floor       uint64
	budgetBytes int64
}

func (a *Archive) newUpkeep() *upkeep {
	d := a.directory.Load()
	last := d.Find(a.cfg.Self)
	u := &upkeep{Archive: a, filler: &filler{Archive: a}, startedAt: d.Epoch, expired: last.Expired, budgetBytes: d.Retention.DiskBytes}
	if a.oldest.Store(last.Oldest); last.OverBudget {
		u.floor = last.Oldest
	}
	return u
}

func (u *upkeep) run(ctx context.Context) {
	var filling sync.WaitGroup
	defer filling.Wait()
	// The filler must know what has expired.
	fill := sync.OnceFunc(func() { filling.Go(func() { u.filler.run(ctx) }) })
	settings := &u.cfg.Settings
	rest := settings.EpochInterval * time.Duration(min(max(settings.WindowEpochs/4, 1), wire.ReportEpochs))
	for warnings := newWarnings(); ctx.Err() == nil; {
		if err := u.expire(); err != nil {
			warnings.Do(func() { u.cfg.Log.Warn("cannot let epochs expire yet", "err", err) })
		} else {
			fill()
		}
		err := u.askDirectory(u.report())
		u.reported.Store(err == nil || someSaid(err, wire.TooNew))
		select {
		case <-ctx.Done():
		case <-u.urge:
		case <-time.After(rest):
		}
	}
}

func (u *upkeep) report() *wire.ArchiveReport {
	r := &wire.ArchiveReport{
		Next: u.next.Load(), Expired: u.expired, Oldest: u.oldest.Load(),
		Bytes: u.shelf.Bytes(), Full: u.shelf.Room() != nil, OverBudget: u.overBudget.Load(),
	}
	r.Seen = max(u.directory.Load().Epoch, max(r.Next, 1)-1)
	every := func(*volume.Volume) bool { return true }
	r.Kept = u.shelf.Epochs(every).Within(wire.Epochs{First: r.Oldest, End: wire.NoEpoch})
	r.Kept = r.Kept[max(0, len(r.Kept)-wire.MaxReportedParts):]
	r.Partial = r.Kept.Without(u.shelf.Complete(every)).Joined(wire.MaxReportedParts)
	for _, v := range u.shelf.All() {
		if v.Damaged() {
			r.DamagedVolumes++
		}
	}
	return r
}

// retained returns the first epoch that has not expired. An epoch expires once it is older than the retention both
// by the roots' times and by the count of epochs. So neither misdated roots nor interim seals shorten the retention.
func (u *upkeep) retained(d *wire.Archives) (first uint64, err error) {
	newest := max(d.Epoch, max(u.end(), 1)-1)
	first = newest - min(newest, uint64(d.Retention.For/u.cfg.Settings.EpochInterval))
	if first == 0 {
		return 0, nil
	}
	now, err := u.Root(newest)
	if err != nil {
		return 0, err
	}
	expired := func(epoch uint64) bool {
		root, failed := u.Root(epoch)
		err = errors.Join(err, failed)
		return err != nil || now.Time.Sub(root.Time) > d.Retention.For
	}
	back := uint64(1)
	for back <= first && !expired(first-back) {
		back *= 2
	}
	from, to := first-min(first, back-1), first-back/2
	return from + uint64(sort.Search(int(to-from), func(i int) bool { return !expired(from + uint64(i)) })), err
}

// expire deletes the volumes that nothing needs, and then the oldest until the disk budget is met.
func (u *upkeep) expire() error {
	d := u.directory.Load()
	retained, err := u.retained(d)
	if err != nil {
		return err
	}
	u.expired = max(u.expired, retained)
	u.expiredBefore.Store(u.expired)
	if budget := d.Retention.DiskBytes; budget != u.budgetBytes {
		u.floor, u.budgetBytes = 0, budget
	}
	mayCut := true // Only the oldest epochs are given up.
	for _, v := range u.shelf.All() {
		u.oldest.Store(max(u.expired, u.floor))
		if isLast := v == u.shelf.Last(); v.BeingWritten() || isLast && (!v.Damaged() || u.needs(v)) {
			mayCut = false
			continue
		} else if has := v.Epochs(); u.needs(v) {
			if !mayCut || v.Damaged() || !u.exceedsBudget() {
				continue
			}
			u.floor = max(u.floor, has.End)
			u.cfg.Log.Warn("deleting epochs within the retention, to meet the disk budget", "first", has.First, "last", has.End-1)
		}
		if err := u.shelf.Delete(v); err != nil {
			return err
		}
		u.filler.rescued.Delete(v)
	}
	u.oldest.Store(max(u.expired, u.floor))
	u.overBudget.Store(u.floor > u.expired || u.exceedsBudget())
	return nil
}

// needs reports whether v may have something that is to be kept, and that no other sound volume has.
func (u *upkeep) needs(v *volume.Volume) bool {
	lost := v.Lost()
	if has := v.Epochs(); has.First == has.End {
		lost.End = u.startedAt + 1
	}
	only := wire.SetOf(slices.Concat(u.filler.onlyIn(v), u.shelf.Epochs(isSound).Lacks(lost))...)
	return len(only.Within(wire.Epochs{First: u.oldest.Load(), End: wire.NoEpoch})) > 0
}

// exceedsBudget leaves out the damaged volumes. Otherwise the copy that mends one would cost the epochs that it is to save.
func (u *upkeep) exceedsBudget() bool {
	var bytes int64
	for _, v := range u.shelf.All() {
		if !v.Damaged() {
			bytes += v.Bytes()
		}
	}
	return u.budgetBytes > 0 && bytes > u.budgetBytes
}

// scrub reads every volume over and over, so that damage is found while another archive still has a copy.
func (a *Archive) scrub(ctx context.Context) {
	for rest := firstScrubAfter; wait.For(ctx, rest); rest = scrubRest {
		// A process that is often restarted would otherwise never reach the last ones.
		all := slices.Clone(a.shelf.All())
		rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		for _, v := range all {
			a.scrubVolume(ctx, v)
		}
	}
}

func (a *Archive) scrubVolume(ctx context.Context, v *volume.Volume) {
	next, err := v.Scrub(nil, scrubBytes)
	for err == nil && next != nil && wait.For(ctx, scrubStep) {
		a.scrubbedBytes.Add(scrubBytes)
		next, err = v.Scrub(next, scrubBytes)
	}
	if err == nil && next == nil {
		v.Acquit()
	}
}
