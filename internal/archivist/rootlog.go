package archivist

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/archivist/objects"
	"github.com/shardroot/shardroot/internal/archivist/volume"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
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
		if a.isStale(b.listedAt) {
			if err := b.list(ctx); err != nil {
				return err
			}
		}
		return b.storeMissing(ctx)
	}, func() {
		select {
		case <-ctx.Done():
		case <-a.backups.roots:
		case <-time.After(rootsBeats * a.cfg.Settings.EpochInterval):
		}
	})
}

// list leaves out the damaged blocks that it finds, so that they are stored again.
func (b *rootsBackup) list(ctx context.Context) error {
	began := time.Now()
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
	b.blocks, b.listedAt = map[string]wire.Epochs{}, began
	for _, e := range entries {
		if epochs, ok := objects.BlockEpochsOf(e.Name); ok && !damaged[objects.Label(e.Name)] {
			b.blocks[e.Name] = epochs
		}
	}
	return nil
}

// missing returns those of some epochs that were sealed, and are in no block.
func (b *rootsBackup) missing(among wire.Epochs) wire.EpochSet {
	done := slices.Collect(maps.Values(b.blocks))
	for _, lost := range b.key.Load().Lost() {
		done = append(done, wire.Epochs(lost))
	}
	return wire.SetOf(done...).Lacks(among)
}

func (b *rootsBackup) storeMissing(ctx context.Context) (failure error) {
	d := b.directory.Load()
	all := b.missing(wire.Epochs{End: d.Epoch + 1})
	var gone []wire.Epochs
	for next := uint64(0); ; {
		left := all.Within(wire.Epochs{First: next, End: wire.NoEpoch})
		if len(left) == 0 {
			break
		}
		first := left[0].First - left[0].First%objects.BlockEpochs
		next = first + objects.BlockEpochs
		// The roots of this archive's own time are a small part of each epoch, and go in however little room is left.
		if next <= d.Find(b.cfg.Self).Joined && !b.shelf.HasBucket() && b.library.Room() != nil {
			failure = volume.ErrFull
			continue
		}
		lacked, err := b.storeBlock(ctx, first, left.Within(wire.Epochs{End: next}))
		if _, unanswered := errors.AsType[unsupplied](err); unanswered && d.Epoch < left[0].First+objects.BlockEpochs {
			return failure // The segments have those.
		} else if unanswered {
			return errors.Join(errUnfinished, err)
		} else if err != nil {
			return err
		}
		// The sealers may still be signing the newest.
		gone = append(gone, lacked.Within(wire.Epochs{End: d.Epoch - min(d.Epoch, rootsBeats)})...)
	}
	b.rootsGone.Store(new(wire.SetOf(gone...)))
	return failure
}

// storeBlock asks the sealers in turn for the missing roots of one block. It returns those that most of them have answered for, and none has.
func (b *rootsBackup) storeBlock(ctx context.Context, first uint64, missing wire.EpochSet) (gone wire.EpochSet, _ error) {
	gone, answers := missing, 0
	err := askSealers(b.Archive, &wire.RootsRequest{From: first, Count: objects.BlockEpochs}, func(reply *wire.RootsReply) error {
		roots := reply.Roots[:min(len(reply.Roots), objects.BlockEpochs)]
		var lacked []wire.Epochs
		for from, to := 0, 0; from < len(roots); from = max(from+1, to) {
			for to = from; to < len(roots) && b.seemsWhole(first+uint64(to), &roots[to]); {
				to++
			}
			epochs := wire.Epochs{First: first + uint64(from), End: first + uint64(to)}
			if from == to && !roots[from].Unread {
				lacked = append(lacked, wire.Epochs{First: epochs.First, End: epochs.First + 1})
			} else if len(missing.Within(epochs)) > 0 {
				end, err := b.storeRun(ctx, epochs.First, roots[from+1:to], missing)
				if err != nil {
					return own(err)
				}
				missing, to = missing.Without(wire.EpochSet{{First: epochs.First, End: end}}), int(end-first)
			}
		}
		if gone, answers = gone.Among(wire.SetOf(lacked...)), answers+1; len(missing) > 0 {
			return wire.Failf(wire.NotHeld, "it lacks the root of epoch %d", missing[0].First)
		}
		return nil
	})
	if _, unanswered := errors.AsType[unsupplied](err); unanswered && answers > len(b.cfg.Sealers())/2 {
		return gone, nil
	}
	return nil, err
}

func (b *rootsBackup) seemsWhole(epoch uint64, root *wire.StoredRoot) bool {
	return root.HasHeader && len(root.Signatures) > len(b.key.Load().Sealers(epoch))/2
}

// storeRun stores the roots from an epoch on as far as their signatures hold, if some of those are missing, and
// returns their end. It then deletes the shorter blocks that the new one replaces.
func (b *rootsBackup) storeRun(ctx context.Context, first uint64, rest []wire.StoredRoot, missing wire.EpochSet) (end uint64, _ error) {
	root, err := b.Root(first)
	if err != nil {
		return 0, errors.Join(errUnfinished, err)
	}
	block := objects.Block{First: root.Signed}
	for i := range rest {
		block.Rest = append(block.Rest, rest[i].LoggedRoot)
	}
	epochs, err := block.Trim(b.key.Load())
	if err != nil || len(missing.Within(epochs)) == 0 {
		return epochs.End, err
	}
	return epochs.End, b.replace(ctx, epochs, &block)
}

func (b *rootsBackup) replace(ctx context.Context, epochs wire.Epochs, block *objects.Block) error {
	data := codec.Append(nil, block)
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
