package archivist

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/shardroot/shardroot/internal/archivist/volume"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// This file vouches for an archive's epochs before another is removed. Damage may have come since the last
// scrub, and afterwards there would be no copy to mend it from, so every volume's objects are read again.

type vouching struct {
	mu sync.Mutex
	// asked is the latest epoch that a sealer has named, and read the latest that had been when the last reading began.
	asked, read uint64
	// That reading gave err, and found that no other archive has more than this one of the epochs in asGood.
	err    error
	asGood wire.EpochSet
}

// Vouch answers a sealer's request.
func (a *Archive) Vouch(r *wire.VouchRequest) (*wire.ArchiveReport, error) {
	v := &a.vouching
	v.mu.Lock()
	defer v.mu.Unlock()
	a.reportSoon() // The sealers' log needs a fresh report too.
	if v.asked = max(v.asked, r.Since); v.read < r.Since {
		nudge(a.reread)
		return nil, wire.Failf(wire.Waiting, "%v is reading its volumes", a.cfg.Self)
	} else if v.err != nil {
		return nil, wire.Failf(wire.Unavailable, "%v cannot read its volumes: %v", a.cfg.Self, v.err)
	}
	kept := wire.SetOf(slices.Concat(a.library.Complete(isSound), v.asGood.Among(a.library.Epochs(isSound)))...).Among(a.due())
	return &wire.ArchiveReport{Expired: a.expiredBefore.Load(), Kept: kept[max(0, len(kept)-wire.MaxReportedParts):]}, nil
}

func (a *Archive) rereadWhenAsked(ctx context.Context) {
	for v := &a.vouching; ; {
		select {
		case <-ctx.Done():
			return
		case <-a.reread:
		}
		v.mu.Lock()
		asked, read := v.asked, v.read
		if v.mu.Unlock(); asked == read {
			continue
		}
		asGood, err := a.rereadVolumes(ctx)
		v.mu.Lock()
		v.read, v.asGood, v.err = asked, asGood, err
		v.mu.Unlock()
	}
}

// rereadVolumes succeeds if each volume has been found sound, or now counts as damaged. It returns
// the epochs in which a sound one lacks only shards that no archive has.
func (a *Archive) rereadVolumes(ctx context.Context) (asGood wire.EpochSet, _ error) {
	for _, v := range a.library.All() {
		if has := v.Epochs(); has.First == has.End || v.Damaged() {
			continue
		}
		if err := a.rereadVolume(ctx, v); v.Damaged() || !slices.Contains(a.library.All(), v) {
			continue
		} else if err != nil {
			return nil, err
		}
		for _, run := range v.Partial().Among(a.due()) {
			for epoch := run.First; epoch < run.End && ctx.Err() == nil; epoch++ {
				if a.noneHasMore(a.directory.Load().All, v, epoch) {
					asGood = wire.SetOf(append(asGood, wire.Epochs{First: epoch, End: epoch + 1})...)
				}
			}
		}
	}
	return asGood, nil
}

// rereadVolume returns nil once the home has sound objects for all of v. Those that it lacks are stored again from the index.
func (a *Archive) rereadVolume(ctx context.Context, v *volume.Volume) error {
	has := v.Epochs()
	if err := a.scrubObjects(ctx, v, true); err != nil {
		return err
	}
	for !v.Damaged() && len(v.Unexported().Within(has)) > 0 && slices.Contains(a.library.All(), v) {
		if err, failed := a.backups.troubles.Load("volume " + v.Run().Name()); failed && !errors.Is(err.(error), errUnfinished) {
			return err.(error)
		} else if !wait.For(ctx, a.pause()) {
			return ctx.Err()
		}
	}
	return nil
}

// noneHasMore reports whether each of some archives that has an epoch says that it lacks each shard which v does.
func (a *Archive) noneHasMore(others []wire.ArchiveInfo, v *volume.Volume, epoch uint64) bool {
	layout, err := v.Layout(epoch)
	return err == nil && !slices.ContainsFunc(layout, func(shard wire.SealedShard) bool {
		lacks, err := v.Lacks(epoch, shard.Shard)
		return err != nil || lacks && a.anotherMayHave(others, &shard, epoch)
	})
}

func (a *Archive) anotherMayHave(others []wire.ArchiveInfo, shard *wire.SealedShard, epoch uint64) bool {
	request := new(wire.RecordsRequest) // It asks for no records.
	request.Shard, request.Cut.Epoch = shard.Shard, epoch
	d := a.directory.Load()
	return slices.ContainsFunc(others, func(other wire.ArchiveInfo) bool {
		if other.ID == a.cfg.Self || !other.Kept.Has(epoch) || !other.Keys.Overlaps(shard.Lo, shard.Hi) {
			return false
		} else if !d.Up(&other) {
			return true
		}
		_, err := a.cfg.Call(other.ID, request)
		failure, refused := errors.AsType[*wire.Failure](err)
		return !refused || failure.Code != wire.NotHeld
	})
}
