package archivist

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/archivist/objects"
	"github.com/shardroot/shardroot/internal/archivist/volume"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/assert"
	"github.com/shardroot/shardroot/internal/sys/bucket"
	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// This file sees to it that the home of the objects, which is a bucket or a folder, has each volume's.
// Nothing waits for it: a new epoch's objects are on the archive's own disk first.

const (
	// olderAtOnce is how many volumes are seen to at a time, beside the one with the newest epoch.
	olderAtOnce = 2
	// After a failure, a routine rests for a time that doubles up to longestRest epochs.
	longestRest = 8
	// A scrub reads about sampleBytes of each volume in a bucket, but at least all of it in a week of hours.
	sampleBytes, mostSamples = 256 << 20, 7 * 24
)

var errUnfinished = errors.New("the backup is not whole yet")

// backups is what the routines that keep the objects share.
type backups struct {
	// troubles has the last error of each of them, by its name.
	troubles sync.Map
	// tended has the names of the runs that a routine is seeing to, and retired the IDs of those whose volumes this process has deleted.
	tended, retired sync.Map
	older           chan struct{}
	// These wake a routine, and surveyed follows each survey.
	sweep, roots, survey, surveyed chan struct{}

	// found is nil until a survey has succeeded. alarms counts the troubles that have ended, in which objects may have gone.
	found    atomic.Pointer[surveyed]
	alarms   atomic.Uint64
	missedAt atomic.Pointer[time.Time]
	// unswept says why it is not known what the objects have. It is nil once that has been.
	unswept atomic.Pointer[error]

	lostObjects atomic.Uint64
	last        atomic.Pointer[wire.Backup]
}

func (b *backups) open() {
	b.older = make(chan struct{}, olderAtOnce)
	for _, wake := range []*chan struct{}{&b.sweep, &b.roots, &b.survey, &b.surveyed} {
		*wake = make(chan struct{}, 1)
	}
	b.unswept.Store(&errUnswept)
	b.last.Store(new(wire.Backup))
}

// persist calls try until ctx ends. After a success it pauses for as long as rest does.
func (a *Archive) persist(ctx context.Context, name string, try func() error, rest func()) {
	defer a.backups.troubles.Delete(name)
	for warnings, pause := newWarnings(), a.pause(); ctx.Err() == nil; {
		err := try()
		if err == nil {
			a.untrouble(name)
			rest()
			pause = a.pause()
			continue
		}
		if a.backups.troubles.Store(name, err); ctx.Err() == nil && !errors.Is(err, volume.ErrDeleted) {
			warnings.Do(func() { a.cfg.Log.Warn("cannot back up for now", "what", name, "err", err) })
		}
		wait.For(ctx, pause)
		pause = min(2*pause, longestRest*a.cfg.Settings.EpochInterval)
	}
}

// untrouble has the next survey list all again after a fault, since a bucket that is back need not have what it had.
func (a *Archive) untrouble(name string) {
	if last, had := a.backups.troubles.Load(name); had && !errors.Is(last.(error), errUnfinished) {
		a.shelf.Doubt()
		a.backups.alarms.Add(1)
		a.cfg.Log.Info("backing up again", "what", name)
		defer a.reportSoon()
	}
	a.backups.troubles.Delete(name)
}

func (a *Archive) lostObject(err error) {
	a.backups.lostObjects.Add(1)
	a.cfg.Log.Error("an object is damaged or missing, and will be stored again", "err", err)
}

// tendVolumes gives each volume a routine for as long as it lasts.
func (a *Archive) tendVolumes(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	stops := map[*volume.Volume]func(){}
	for going := true; going; going = wait.For(ctx, a.pause()) {
		all := a.library.All()
		for v, stop := range stops {
			if !slices.Contains(all, v) {
				stop()
				delete(stops, v)
			}
		}
		for _, v := range slices.Backward(all) {
			if name := v.Run().Name(); stops[v] == nil && !a.isBorrowed(v) {
				ctx, stop := context.WithCancel(ctx)
				stops[v] = stop
				a.backups.tended.Store(name, true)
				running.Go(func() {
					defer nudge(a.backups.sweep)
					defer a.backups.tended.Delete(name)
					a.tend(ctx, v)
				})
			}
		}
	}
}

func (a *Archive) tend(ctx context.Context, v *volume.Volume) {
	assert.That(!a.isBorrowed(v), "nothing is put under another archive's name")
	listedAt := time.Now()
	a.persist(ctx, "volume "+v.Run().Name(), func() (err error) {
		for more := true; more && err == nil; {
			more, err = a.tendOnce(ctx, v, &listedAt)
		}
		return err
	}, func() {
		if !v.BeingWritten() && !v.Damaged() {
			v.Run().Forget()
		}
		select {
		case <-v.Changed():
		case <-ctx.Done():
		}
	})
}

// tendOnce sends a volume's outbox, and does a bounded piece of its other work. It reports whether more is left.
func (a *Archive) tendOnce(ctx context.Context, v *volume.Volume, listedAt *time.Time) (more bool, _ error) {
	if a.mayWait(v) {
		return false, nil
	} else if v != a.library.Last() {
		select {
		case a.backups.older <- struct{}{}:
			defer func() { <-a.backups.older }()
		case <-ctx.Done():
			return false, ctx.Err()
		}
	}
	run := v.Run()
	if now := time.Now(); a.missedSince(*listedAt) {
		if err := run.ListAgain(ctx, a.lostObject); err != nil {
			return false, err
		}
		*listedAt = now
	} else if err := run.List(ctx); err != nil {
		return false, err
	}
	v.Reconcile()
	if err := run.Upload(ctx, a.lostObject); err != nil {
		return false, err
	}
	// A damaged volume is copied, and one with purged epochs too. Those must not get into a bucket meanwhile.
	if len(v.Unexported()) > 0 && !v.Damaged() && !a.holdsPurged(v) {
		a.backups.troubles.LoadOrStore("volume "+run.Name(), errUnfinished)
		return true, v.Export(ctx)
	}
	return run.Pack(ctx, a.lostObject)
}

// mayWait reports whether v is a copy in the making of epochs that the bucket has. Readers wait for that copy, and to send it
// and read it back meanwhile would take two thirds of the link. So it stays in the outbox until it ends, or room gets short.
func (a *Archive) mayWait(v *volume.Volume) bool {
	has := v.Epochs()
	return v.BeingWritten() && v != a.library.Last() && a.shelf.HasBucket() && a.library.HasRoomFor(2*v.Bytes()) &&
		slices.ContainsFunc(a.library.All(), func(from *volume.Volume) bool {
			return from.Damaged() && from.Epochs().Has(has.First) && from.Run().Extent().HomeEnd > has.End
		})
}

// awaitBackup returns once a new volume's first epoch is at home, or cannot get there now.
func (a *Archive) awaitBackup(ctx context.Context, v *volume.Volume) {
	for v.Run().Extent().HomeEnd <= v.Epochs().First && !v.Damaged() && wait.For(ctx, a.pause()) {
		if _, troubled := a.backups.troubles.Load("volume " + v.Run().Name()); troubled {
			return
		}
	}
}

func troubleOf(err error) wire.BackupTrouble {
	switch {
	case errors.Is(err, errUnfinished):
		return wire.BackupUnfinished
	case errors.Is(err, bucket.ErrSilent):
		return wire.BucketSilent
	case errors.Is(err, bucket.ErrRefused):
		return wire.BucketRefuses
	case errors.Is(err, objects.ErrAltered):
		return wire.BucketAlters
	case errors.Is(err, volume.ErrFull) || durable.IsFull(err):
		return wire.BackupLacksRoom
	}
	return wire.BackupFails
}

// scrubObjects looks for objects that are damaged or missing. Each read of a bucket is paid for, so unless all are
// wanted, it reads a sample that changes with the hour. The volume's routine then stores the lost ones again.
func (a *Archive) scrubObjects(ctx context.Context, v *volume.Volume, all bool) error {
	defer v.Touch()
	return v.Run().Scrub(ctx, func(homeBytes int64) objects.Sample {
		if all {
			return objects.Sample{Of: 1}
		}
		return a.sample(homeBytes)
	}, func(bytes int64) {
		if a.scrubbedBytes.Add(uint64(bytes)); !all {
			wait.For(ctx, time.Duration(bytes)*scrubStep/scrubBytes)
		}
	}, a.lostObject)
}

func (a *Archive) sample(homeBytes int64) objects.Sample {
	of := int64(1)
	if a.shelf.HasBucket() {
		of = min(1+homeBytes/sampleBytes, mostSamples)
	}
	return objects.Sample{Index: uint8(time.Now().Unix() / 3600 % of), Of: uint8(of)}
}
