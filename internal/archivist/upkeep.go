package archivist

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/archivist/volume"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// This file reports to the sealers, and scrubs the volumes.

const (
	// The scrub reads scrubBytes in each scrubStep, and starts over after scrubRest.
	scrubBytes, scrubStep = 1 << 20, 100 * time.Millisecond
	scrubRest             = time.Hour
	// firstScrubAfter lets a start catch up first.
	firstScrubAfter = 5 * time.Second
)

// askDirectory gets the list of archives, in answer to an ArchivesRequest or a report.
func (a *Archive) askDirectory(request wire.Message) error { return a.askDirectoryFrom(0, request) }

// askDirectoryFrom takes no list from before an epoch.
func (a *Archive) askDirectoryFrom(epoch uint64, request wire.Message) error {
	return askSealers(a, request, func(d *wire.Archives) error {
		if d.Seats != nil {
			a.cfg.Hear(d.Seats)
		}
		old := a.directory.Load()
		if d.Find(a.cfg.Self) == nil || d.Epoch < epoch || old != nil && d.Epoch < old.Epoch {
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

func (a *Archive) reportSoon() { nudge(a.urge) }

// nudge wakes a routine, unless that is due already.
func nudge(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}

// An upkeep is the state of the routine that reports and deletes.
type upkeep struct {
	*Archive
	filler *filler
	// startedAt is the newest epoch at the start. A volume that cannot be opened has none later.
	startedAt uint64
	limits
	saved limits
}

func (a *Archive) newUpkeep() *upkeep {
	d := a.directory.Load()
	last := d.Find(a.cfg.Self)
	saved, ok := a.savedLimits()
	u := &upkeep{Archive: a, filler: &filler{Archive: a}, startedAt: d.Epoch, limits: saved, saved: saved}
	if last.Expired > u.expired { // This disk is older than the last report, and may have missed a purge.
		u.expired, u.purged = last.Expired, last.Expired
	}
	if last.Oldest > last.Expired {
		u.floor = max(u.floor, last.Oldest)
	}
	if !ok && last.OverBudget && a.end() > 0 {
		u.cutForBytes = d.Retention.DiskBytes
	}
	if !ok && last.Expired == 0 && len(last.Kept) == 0 {
		u.retention = d.Retention.For // A new archive has missed no change of it.
	}
	a.enforce(u.limits)
	return u
}

func (u *upkeep) run(ctx context.Context) {
	var filling sync.WaitGroup
	defer filling.Wait()
	// These must know what has expired.
	fill := sync.OnceFunc(func() {
		filling.Go(func() { u.filler.run(ctx) })
		filling.Go(func() { u.tendVolumes(ctx) })
		filling.Go(func() { u.newSweeper().run(ctx) })
		filling.Go(func() { u.keepSurveying(ctx) })
	})
	settings := &u.cfg.Settings
	rest := settings.EpochInterval * time.Duration(min(max(settings.WindowEpochs/4, 1), wire.ReportEpochs))
	reportedAt := u.startedAt
	for warnings := newWarnings(); ctx.Err() == nil; {
		u.library.Reopen(u.directory.Load().Find(u.cfg.Self).Kept)
		if err := u.expire(); err != nil {
			warnings.Do(func() { u.cfg.Log.Warn("cannot let epochs expire yet", "err", err) })
		} else {
			fill()
		}
		u.admitReads()
		// A sealer that shows no newer epoch than at the last report may be cut off, so the next is asked.
		err := u.askDirectoryFrom(reportedAt+1, u.report())
		reportedAt = u.directory.Load().Epoch
		u.reported.Store(err == nil || someSaid(err, wire.TooNew))
		select {
		case <-ctx.Done():
		case <-u.urge:
		case <-time.After(rest):
		}
		if u.awaitSurvey(ctx); ctx.Err() == nil {
			_ = u.askDirectory(&wire.ArchivesRequest{}) // It has the leases that came meanwhile. Silent sealers grant none.
		}
	}
}

// unopened returns the epochs that may be in a volume which cannot be opened for now, or in objects that have yet to be listed. They are no gap.
func (a *Archive) unopened() (epochs wire.EpochSet, why error) {
	d := a.directory.Load()
	if d == nil {
		return a.library.Unopened(wire.EpochSet{{End: wire.NoEpoch}})
	}
	reported, unswept := d.Find(a.cfg.Self).Kept, a.backups.unswept.Load()
	if epochs, why = a.library.Unopened(reported); unswept != nil {
		if unlisted := reported.Without(a.library.Epochs(isAny)); len(unlisted) > 0 {
			return unlisted, errors.Join(why, wire.Failf(wire.Waiting, "%v", *unswept))
		}
	}
	return epochs, why
}

func (u *upkeep) report() *wire.ArchiveReport {
	next := u.next.Load() // An epoch's arrears are published before it is passed.
	r := &wire.ArchiveReport{
		Next: min(next, u.awaited.Load()), Backup: u.reviewBackup(), Expired: u.expired, Oldest: u.oldest.Load(),
		Bytes: u.library.Bytes(), Full: u.library.Room() != nil, OverBudget: u.overBudget.Load(),
		StoredStatement: 1,
	}
	if held := u.storedStatement.Load(); held != nil {
		r.StoredStatement = max(1, held.Epoch)
	}
	r.Seen = max(u.directory.Load().Epoch, max(next, 1)-1)
	unopened, _ := u.unopened()
	r.Kept = wire.SetOf(slices.Concat(unopened, u.library.Epochs(isAny))...).Among(u.due())
	r.Kept = r.Kept[max(0, len(r.Kept)-wire.MaxReportedParts):]
	r.Partial = r.Kept.Without(unopened).Without(u.library.Complete(isAny).Without(u.filler.refusedEpochs())).Joined(wire.MaxReportedParts)
	for _, v := range u.library.All() {
		if v.Damaged() || v.Unopened() != nil {
			r.DamagedVolumes++
		}
	}
	if len(unopened.Among(r.Kept)) > 0 { // It must not pass for a sound copy of those.
		r.DamagedVolumes = max(r.DamagedVolumes, 1)
	}
	return r
}

// scrub reads every volume over and over, so that damage is found while another archive still has a copy.
func (a *Archive) scrub(ctx context.Context) {
	const name = "the scrub"
	for rest, warnings := firstScrubAfter, newWarnings(); wait.For(ctx, rest); {
		// A process that is often restarted would otherwise never reach the last ones.
		all := slices.Clone(a.library.All())
		rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		var failed []*volume.Volume
		scrubObjects := func(v *volume.Volume) bool {
			err := a.scrubObjects(ctx, v, false)
			if err != nil && ctx.Err() == nil {
				a.backups.troubles.Store(name, err)
				warnings.Do(func() { a.cfg.Log.Warn("cannot check the objects for now", "volume", v.Run().Name(), "err", err) })
			}
			return err == nil
		}
		for _, v := range slices.DeleteFunc(all, a.isBorrowed) {
			// After a start, the filler is reading a damaged volume's objects in any case.
			if (rest != firstScrubAfter || !v.Damaged()) && !scrubObjects(v) {
				failed = append(failed, v)
			}
			a.scrubVolume(ctx, v)
		}
		// What could not be read has not been checked. It is tried again until the next round is due.
		for began := time.Now(); len(failed) > 0 && time.Since(began) < scrubRest && wait.For(ctx, longestRest*a.cfg.Settings.EpochInterval); {
			failed = slices.DeleteFunc(failed, func(v *volume.Volume) bool { return !slices.Contains(a.library.All(), v) || scrubObjects(v) })
		}
		if rest = 0; len(failed) == 0 {
			a.untrouble(name)
			rest = scrubRest
		}
	}
}

func (a *Archive) scrubVolume(ctx context.Context, v *volume.Volume) {
	failures := v.Failures()
	next, err := v.Scrub(nil, scrubBytes)
	for err == nil && next != nil && wait.For(ctx, scrubStep) {
		a.scrubbedBytes.Add(scrubBytes)
		next, err = v.Scrub(next, scrubBytes)
	}
	if err == nil && next == nil {
		v.Acquit(failures)
	}
}
