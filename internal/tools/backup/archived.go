package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/archivist/objects"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/verify"
)

// This file finds an epoch among the objects that archives have written, and opens it like an export.

// Archived says how to read archives' objects.
type Archived struct {
	// Epoch, unless nil, is the one wanted. Otherwise it is the newest that they have whole.
	Epoch *uint64
	// Replayed follows the epochs, and Warn is told of each fault that other objects make up for.
	Replayed Progress
	Warn     func(error)
	// Scratch is the folder for the replay, or empty for the system's.
	Scratch string
}

// A chain is a run, and the epochs that it may bring back.
type chain struct {
	*objects.Run
	epochs wire.EpochSet
	// It has all epochs before homeEnd, and some before end.
	homeEnd, end uint64
}

// holed reports whether it goes on after an epoch which it lacks.
func (c *chain) holed() bool { return c.end > c.homeEnd }

// OpenAny is Open for a place that has an export, or else the objects of archives. It replays those into a
// temporary folder, and proves that they give exactly the records under a signed root. Close the result.
func OpenAny(ctx context.Context, v *verify.Verifier, dir string, how Archived) (*Export, error) {
	e, noExport := Open(v, dir)
	if noExport == nil && how.Epoch != nil && *how.Epoch != e.Signed.Epoch {
		return nil, fmt.Errorf("%s holds an export of epoch %d, not %d", dir, e.Signed.Epoch, *how.Epoch)
	} else if !errors.Is(noExport, fs.ErrNotExist) {
		return e, noExport
	}
	where, err := placeOf(dir)
	if err != nil {
		return nil, err
	}
	found, err := takeStock(ctx, where, v.Key())
	if err != nil {
		return nil, err
	} else if len(found.shelves) == 0 {
		return nil, fmt.Errorf("%w; nor has an archive of this registry written there", noExport)
	}
	e = &Export{Dir: dir, verifier: v.WithKey(found.key), place: where}
	if err := e.replayStock(ctx, found, how); err != nil {
		return nil, err
	}
	if newest := found.newestCharter(ctx, how.Warn); newest != nil {
		e.Charter = newest.Charter
		for _, h := range e.Charter.Histories {
			e.ownHistory = append(e.ownHistory, h.Prefix)
		}
	}
	return e, nil
}

// replayStock takes an epoch that a hand-over has declared lost only if that is asked for.
func (e *Export) replayStock(ctx context.Context, found *stock, how Archived) error {
	var chains []*chain
	for _, shelf := range found.shelves {
		more, err := chainsOf(ctx, shelf)
		if chains = append(chains, more...); err != nil {
			return err
		}
	}
	for i := 0; i < len(chains) && how.Epoch == nil; i++ {
		c := chains[i]
		end := rootlog.Lost(found.key.Lost()).Clip(c.First(), wire.NoEpoch)
		c.epochs, c.end, c.homeEnd = c.epochs.Within(wire.Epochs{End: end}), min(c.end, end), min(c.homeEnd, end)
	}
	if err := e.replayBest(ctx, chains, how); err != nil {
		return fmt.Errorf("%s: %w", e.Dir, err)
	}
	return nil
}

func chainsOf(ctx context.Context, shelf *objects.Shelf) (chains []*chain, _ error) {
	names, err := shelf.Runs(ctx)
	for _, name := range slices.Backward(names) { // The later one starts, the less there is to replay.
		run := shelf.Run(name)
		if err := run.List(ctx); err != nil {
			return nil, err
		}
		x := run.Extent()
		chains = append(chains, &chain{run, x.BackedUp, x.HomeEnd, x.End})
		run.Forget()
	}
	return chains, err
}

// lastEpochs returns those that may be the newest which all keys have, from the latest on.
func lastEpochs(chains []*chain) (epochs []uint64) {
	for _, c := range chains {
		for _, run := range c.epochs {
			epochs = append(epochs, run.End-1)
		}
	}
	slices.Sort(epochs)
	slices.Reverse(epochs)
	return slices.Compact(epochs)
}

// replayBest goes back to an earlier epoch only if the later ones were never whole. To pass over damage is for the operator to choose.
func (e *Export) replayBest(ctx context.Context, chains []*chain, how Archived) error {
	epochs := lastEpochs(chains)
	if how.Epoch != nil {
		epochs = []uint64{*how.Epoch}
	}
	var faults []error
	for _, epoch := range epochs {
		for _, c := range chains {
			if how.Epoch == nil && c.holed() && c.end > epoch+1 && !slices.ContainsFunc(chains, func(o *chain) bool { return !o.holed() && o.end >= c.end }) {
				faults = append(faults, fmt.Errorf("run %s goes on to epoch %d, but lacks some objects before that", c.Name(), c.end-1))
			}
		}
		for holes := len(faults); holes == 0; {
			whole, err := e.replay(ctx, chains, epoch, how)
			if whole {
				for _, fault := range faults {
					how.Warn(fault)
				}
				return nil
			}
			spoilt, ok := errors.AsType[*chainError](err)
			if !ok && err != nil {
				return err
			} else if !ok {
				break
			}
			spoilt.chain.epochs, faults = spoilt.chain.epochs.Within(wire.Epochs{End: spoilt.epoch}), append(faults, err)
		}
		if len(faults) > 0 {
			advice := "no other epoch is left to try"
			if left := lastEpochs(chains); len(left) > 0 {
				advice = fmt.Sprintf("the newest that is left to try is --epoch %d", left[0])
			}
			return damaged(fmt.Errorf("%w; %s", errors.Join(faults...), advice))
		}
	}
	if how.Epoch != nil {
		return fmt.Errorf("the archives' objects do not have epoch %d of every key", *how.Epoch)
	}
	return errors.New("the archives' objects have no epoch of every key yet")
}

// A chainError says that a run is of no use from an epoch on.
type chainError struct {
	chain *chain
	epoch uint64
	error
}

func (e *chainError) Unwrap() error { return e.error }

// blame returns err, which may be nil. Unless it is a fault of the store or of this machine, it is c's from an epoch on.
func (c *chain) blame(epoch uint64, err error) error {
	if isDamage(err) {
		return &chainError{c, epoch, err}
	}
	return err
}

// cover returns runs that together have every shard of an epoch, with the shards to take from each. It returns nil if there are none.
func (e *Export) cover(ctx context.Context, chains []*chain, epoch uint64) (all []*replay, _ error) {
	var offers []*replay
	for _, c := range chains {
		if !c.epochs.Has(epoch) {
			continue
		}
		epochs, err := c.Epochs(ctx, epoch)
		r := &replay{chain: c}
		if err == nil {
			r.shards, err = epochs[0].Table()
		}
		if err == nil {
			r.signed, err = e.verifier.Key().CheckSignedRoot(epochs[0].SignedRoot)
		}
		if err == nil && r.signed.Epoch != epoch {
			err = damaged(fmt.Errorf("run %s has another epoch's root for epoch %d", c.Name(), epoch))
		}
		if err != nil {
			return nil, c.blame(epoch, err)
		}
		offers = append(offers, r)
	}
	for key := []byte(nil); ; {
		i := slices.IndexFunc(offers, func(r *replay) bool { return page.Within(key, r.shards[0].Lo, r.shards[len(r.shards)-1].Hi) })
		if i < 0 {
			return nil, nil
		}
		r := offers[i]
		r.shards = slices.DeleteFunc(r.shards, func(s objects.Shard) bool { return !page.Below(key, s.Hi) })
		if all, key = append(all, r), r.shards[len(r.shards)-1].Hi; len(key) == 0 {
			return all, nil
		}
	}
}

// CheckKey reads the opening key beside archives' objects, and returns how many of its files are missing or damaged.
func (e *Export) CheckKey(ctx context.Context, progress Progress) (lacking int, _ error) {
	params := e.verifier.Key().Params()
	dir := objects.KeyPrefix(params.ID)
	entries, err := e.place.List(ctx, dir)
	if err != nil {
		return 0, err
	}
	labels, names := []string{objects.ManifestLabel}, map[string]string{}
	for shard := range uint32(params.Shards()) {
		labels = append(labels, objects.SliceLabel(shard))
	}
	for _, entry := range entries {
		names[objects.Label(entry.Name)] = entry.Name
	}
	var sound atomic.Int64
	err = inParallel(ctx, labels, progress, func(ctx context.Context, label string) error {
		if names[label] == "" {
			return nil
		}
		_, err := objects.Read(ctx, e.place, dir+"/"+names[label])
		if err == nil {
			sound.Add(1)
		} else if !errors.Is(err, objects.ErrDamaged) {
			return err
		}
		return nil
	})
	return len(labels) - int(sound.Load()), err
}
