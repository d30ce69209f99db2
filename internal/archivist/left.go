package archivist

import (
	"context"
	"errors"
	"slices"

	"github.com/shardroot/shardroot/internal/archivist/objects"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/bucket"
)

// This file lets a purge reach the buckets that the archive had before. Nothing else is ever deleted there.

// errLeftUnpurged is reported as a trouble, since nothing else would tell the operator that a purge has kept something.
var errLeftUnpurged = errors.New("a bucket that this archive has left does not let itself be purged")

// sweepLeft holds up nothing else for an error, since such a bucket may be gone for good.
func (s *sweeper) sweepLeft(ctx context.Context) {
	const name = "the buckets that were left"
	purged := s.purgedBefore.Load()
	if purged <= s.leftPurged || len(s.cfg.LeftBuckets) == 0 {
		return
	}
	var failure error
	for _, store := range s.cfg.LeftBuckets {
		failure = errors.Join(failure, s.purgeLeft(ctx, store, purged))
	}
	if bucket.MayPass(failure) {
		s.backups.troubles.Store(name, errLeftUnpurged)
		s.reportSoon()
	} else {
		s.backups.troubles.Delete(name)
	}
	if failure == nil {
		s.leftPurged = purged
	} else if s.needed = s.needed || errors.Is(failure, objects.ErrNeeded); ctx.Err() == nil {
		s.notes.Do(func() { s.cfg.Log.Warn("a bucket that this archive has left still has purged epochs", "why", failure) })
	}
}

// purgeLeft deletes this archive's runs that have epochs before purged, and those of removed archives.
func (s *sweeper) purgeLeft(ctx context.Context, store bucket.Store, purged uint64) error {
	shelves, failure := objects.Shelves(ctx, store, objects.LastLog(s.key.Load()))
	if err := errors.Join(failure, s.askDirectory(&wire.ArchivesRequest{})); err != nil {
		return err
	}
	for id, shelf := range shelves {
		if id != s.cfg.Self && s.directory.Load().Find(id) != nil {
			continue
		}
		names, err := shelf.Runs(ctx)
		failure = errors.Join(failure, err)
		for _, name := range slices.DeleteFunc(names, func(name string) bool { return shelf.Run(name).First() >= purged }) {
			failure = errors.Join(failure, s.shelf.DiscardLeft(ctx, s.query(), store, shelf.Run(name).ID(), s.keptOf(wire.KeyRange{})))
		}
	}
	return failure
}
