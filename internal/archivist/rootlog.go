package archivist

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/archivist/objects"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// This file backs up the whole root log.

// rootsBeats is the rest between two looks. The segments have the roots since the last.
const rootsBeats = 30

// A rootsBackup belongs to the routine that keeps the root log.
type rootsBackup struct {
	*Archive
	folder   string
	blocks   map[string]wire.Epochs // by name
	listedAt time.Time
}

func (a *Archive) keepRoots(ctx context.Context) {
	const name = "the root log"
	b := rootsBackup{Archive: a, folder: objects.RootsPrefix(a.params.ID)}
	a.backups.troubles.Store(name, errUnfinished)
	a.persist(ctx, name, func() error {
		if time.Since(b.listedAt) > scrubRest {
			if err := b.list(ctx); err != nil {
				return err
			}
		}
		return b.storeMissing(ctx)
	}, func() { wait.For(ctx, rootsBeats*a.cfg.Settings.EpochInterval) })
}

// list leaves out the damaged blocks that it finds, so that they are stored again.
func (b *rootsBackup) list(ctx context.Context) error {
	entries, err := b.shelf.Home().List(ctx, b.folder)
	if err != nil {
		return err
	}
	var damaged map[string]bool
	if b.blocks != nil { // A start first stores what is new.
		if damaged, err = b.scrubFolder(ctx, b.folder, entries); err != nil {
			return err
		}
	}
	b.blocks, b.listedAt = map[string]wire.Epochs{}, time.Now()
	for _, e := range entries {
		if epochs, ok := objects.BlockEpochsOf(e.Name); ok && !damaged[objects.Label(e.Name)] {
			b.blocks[e.Name] = epochs
		}
	}
	return nil
}

func (b *rootsBackup) storeMissing(ctx context.Context) error {
	done := slices.Collect(maps.Values(b.blocks))
	for _, lost := range b.key.Load().Lost() {
		done = append(done, wire.Epochs(lost))
	}
	for _, missing := range (wire.EpochSet{{End: b.directory.Load().Epoch + 1}}).Without(wire.SetOf(done...)) {
		for first := missing.First - missing.First%objects.BlockEpochs; first < missing.End; first += objects.BlockEpochs {
			if err := errors.Join(ctx.Err(), b.library.RoomToCatchUp()); err != nil {
				return err
			} else if err := b.storeBlock(ctx, first, missing); err != nil {
				return err
			}
		}
	}
	return nil
}

// storeBlock stores each run of whole roots in one block that has some of the missing epochs.
func (b *rootsBackup) storeBlock(ctx context.Context, first uint64, missing wire.Epochs) error {
	var roots []wire.StoredRoot
	if err := askSealers(b.Archive, &wire.RootsRequest{From: first, Count: objects.BlockEpochs}, func(reply *wire.RootsReply) error {
		roots = reply.Roots[:min(len(reply.Roots), objects.BlockEpochs)]
		return nil
	}); err != nil && missing.End-missing.First > objects.BlockEpochs { // Otherwise the segments have them.
		return errors.Join(errUnfinished, err)
	}
	key := b.key.Load()
	isWhole := func(i int) bool {
		return i < len(roots) && roots[i].HasHeader && len(roots[i].Signatures) > len(key.Sealers(first+uint64(i)))/2
	}
	for from, to := 0, 0; from < len(roots); from = to + 1 {
		for to = from; isWhole(to); {
			to++
		}
		epochs := wire.Epochs{First: first + uint64(from), End: first + uint64(to)}
		if from < to && epochs.End > missing.First && epochs.First < missing.End {
			if err := b.storeRun(ctx, epochs, roots[from+1:to]); err != nil {
				return err
			}
		}
	}
	return nil
}

// storeRun then deletes the shorter blocks that it replaces.
func (b *rootsBackup) storeRun(ctx context.Context, epochs wire.Epochs, rest []wire.StoredRoot) error {
	root, err := b.Root(epochs.First)
	if err != nil {
		return errors.Join(errUnfinished, err)
	}
	block := objects.Block{First: root.Signed}
	for i := range rest {
		block.Rest = append(block.Rest, rest[i].LoggedRoot)
	}
	data := codec.Append(nil, &block)
	name := objects.Named(objects.BlockLabel(epochs), data)
	if err := objects.Write(ctx, b.shelf.Home(), b.folder+"/"+name, data); err != nil {
		return err
	}
	for other, has := range b.blocks {
		if has != epochs && epochs.First <= has.First && has.End <= epochs.End {
			if err := b.shelf.Home().Delete(ctx, b.folder+"/"+other); err != nil {
				return err
			}
			delete(b.blocks, other)
		}
	}
	b.blocks[name] = epochs
	return nil
}
