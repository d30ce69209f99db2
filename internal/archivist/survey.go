package archivist

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/archivist/objects"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/assert"
)

// This file says how far the backup has come. That is what a survey has found in the home, and never what this process remembers having stored.

// A surveyed is the end of the whole epochs that a survey has found.
type surveyed struct {
	end uint64
	// alarms is backups.alarms as of its beginning.
	alarms uint64
	whole  bool // no newer records lack anything
}

// query asks for the keys that a recovery would find in the home: those of every archive with a bucket, or else this one's.
func (a *Archive) query() objects.Query {
	q := objects.Query{Key: a.key.Load(), Ranges: map[wire.Peer]wire.KeyRange{}, Unsound: map[objects.RunID]uint64{}}
	q.RootsGone = *cmp.Or(a.rootsGone.Load(), new(wire.EpochSet))
	// An object may be listed, and not have been read back.
	for _, v := range a.library.All() {
		if x := v.Run().Extent(); x.Unsent || v.BeingWritten() {
			q.Unsound[v.Run().ID()] = x.HomeEnd
		}
	}
	for _, other := range a.directory.Load().All {
		if q.Ranges[other.ID] = other.Keys; other.ID == a.cfg.Self || a.shelf.HasBucket() && other.Backup.InBucket {
			q.Keys = append(q.Keys, other.Keys)
		}
	}
	return q
}

// keepSurveying makes one survey for each report.
func (a *Archive) keepSurveying(ctx context.Context) {
	listedAt, rest, warnings := time.Now(), scrubRest, newWarnings()
	a.persist(ctx, "the survey", func() error {
		defer nudge(a.backups.surveyed)
		if time.Since(listedAt) > rest {
			if a.shelf.Doubt(); rest < scrubRest {
				a.recheck()
			}
			listedAt, rest = time.Now(), min(4*rest, scrubRest)
		}
		alarms, sent := a.backups.alarms.Load(), map[objects.RunID]uint64{}
		for _, v := range a.library.All() {
			if v.Run().Extent().Unsent || v.BeingWritten() {
				if err := v.Run().List(ctx); err != nil {
					return err
				}
			}
			sent[v.Run().ID()] = v.Run().Extent().HomeEnd
		}
		f, err := a.shelf.Survey(ctx, a.query())
		if err != nil {
			return err
		}
		now := &surveyed{end: f.End, alarms: alarms, whole: f.Lack() == nil}
		before := a.backups.found.Swap(now)
		if before == nil || before.whole != now.whole || before.alarms != now.alarms {
			a.reportSoon()
		}
		// Another run may keep the end from falling, though one of this archive's has lost what it was sent.
		broken := slices.ContainsFunc(f.Beyond, func(run objects.Surplus) bool { return run.Fault != nil && run.BrokenAt < sent[run.Run] })
		if broken || before != nil && (now.end < before.end || !now.whole && (before.whole || before.alarms != now.alarms)) {
			a.recheck()
		}
		if before != nil && now.end < before.end { // Whatever has taken objects may still be at it.
			listedAt, rest = time.Now(), wire.ReportEpochs*a.cfg.Settings.EpochInterval
		}
		if len(f.LackedRoots) > 0 {
			nudge(a.backups.roots)
		}
		if before != nil && !now.whole {
			warnings.Do(func() { a.cfg.Log.Warn("the backup is not whole", "home", fmt.Sprint(a.shelf.Home()), "why", f.Lack()) })
		}
		return nil
	}, func() {
		select {
		case <-ctx.Done():
		case <-a.backups.survey:
		}
	})
}

// awaitSurvey has a new one made. A slow bucket delays no report for long.
func (a *Archive) awaitSurvey(ctx context.Context) {
	select {
	case <-a.backups.surveyed:
	default:
	}
	nudge(a.backups.survey)
	select {
	case <-ctx.Done():
	case <-a.backups.surveyed:
	case <-time.After(a.cfg.Settings.EpochInterval / 2):
	}
}

// recheck follows a survey that has missed something. Each routine then lists its objects again, and stores those that have gone.
func (a *Archive) recheck() {
	a.backups.missedAt.Store(new(time.Now()))
	nudge(a.backups.roots)
	for _, v := range a.library.All() {
		v.Touch()
	}
}

// missedSince reports whether a survey has missed something since a time.
func (a *Archive) missedSince(then time.Time) bool {
	at := a.backups.missedAt.Load()
	return at != nil && !at.Before(then)
}

// isStale reports whether a listing from some time is to be made again.
func (a *Archive) isStale(listedAt time.Time) bool {
	return time.Since(listedAt) > scrubRest || a.missedSince(listedAt)
}

// unsent returns the due epochs that the volumes have for the home, and that it lacks. It leaves out the newest, which are on their way.
func (a *Archive) unsent() wire.EpochSet {
	var have, atHome, lost []wire.Epochs
	var end uint64
	if found := a.backups.found.Load(); found != nil { // Other archives may have brought that far past all that this one has sent.
		end = found.end - min(found.end, lagBeats)
	}
	for _, v := range a.library.All() {
		x, first := v.Run().Extent(), v.Epochs().First
		if a.isBorrowed(v) {
			continue
		} else if !v.Damaged() {
			have, lost = append(have, v.Epochs()), append(lost, v.Unexported()...)
		} else if x.Stored.Has(first) {
			have = append(have, x.Stored[0])
		}
		if x.HomeEnd > first {
			atHome, end = append(atHome, wire.Epochs{First: first, End: x.HomeEnd}), max(end, x.HomeEnd)
		}
	}
	return wire.SetOf(append(lost, wire.SetOf(have...).Within(wire.Epochs{End: end})...)...).Among(a.due()).Without(wire.SetOf(atHome...))
}

// reviewBackup returns what a report says of the backup. Its age goes by the sealers' clock.
func (a *Archive) reviewBackup() wire.Backup {
	d := a.directory.Load()
	self, b := d.Find(a.cfg.Self), wire.Backup{InBucket: a.shelf.HasBucket()}
	b.Charter = *cmp.Or(a.charter.Load(), new(wire.Hash))
	// A trouble ends only after the alarm has been counted, so one of the two is seen.
	for _, err := range a.backups.troubles.Range {
		b.Trouble = max(b.Trouble, troubleOf(err.(error)))
	}
	found := a.backups.found.Load()
	if found != nil {
		b.End = found.end
	} else if self.Backup.InBucket == b.InBucket {
		b.End = self.Backup.End // The last process has found that.
	}
	if found == nil || !found.whole || found.alarms != a.backups.alarms.Load() || len(a.unsent()) > 0 {
		b.Trouble = max(b.Trouble, wire.BackupUnfinished)
	}
	if found == nil || found.alarms != a.backups.alarms.Load() {
		b.Charter = wire.Hash{} // No command is to rely on that end.
	}
	assert.That(b.Trouble != 0 || found != nil && b.End > 0 && b.End == found.end, "a backup without a trouble is one that a survey has found whole")
	since := b.End - 1
	if b.End == 0 {
		since = self.Joined
	}
	b.Age = time.Duration(d.Epoch-min(d.Epoch, since)) * a.cfg.Settings.EpochInterval
	if held := a.statements.Annexed(); held != nil && held.Epoch+a.cfg.Settings.EpochsFor(wire.ReportEpochs) >= d.Epoch {
		if root, err := a.Root(since); err == nil && since > 0 { // The first root has no time.
			b.Age = max(0, held.Time.Sub(root.Time))
		}
	}
	a.backups.last.Store(&b)
	return b
}
