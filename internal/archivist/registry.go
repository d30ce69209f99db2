package archivist

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardroot/shardroot/internal/archivist/objects"
	"github.com/shardroot/shardroot/internal/crypto/setup"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/bucket"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// This file backs up what a registry has beside its records: the sealers' charter, and the opening key.

// keepCharter stores each new charter, and has one that stays signed again for later epochs (B8).
func (a *Archive) keepCharter(ctx context.Context) {
	var stored wire.Hash
	var storedEpoch uint64
	var readAt time.Time
	a.backups.troubles.Store("the charter", errUnfinished)
	a.persist(ctx, "the charter", func() error {
		defer func() {
			if last := a.charter.Swap(new(stored)); last == nil || *last != stored {
				a.reportSoon() // An operator may be waiting.
			}
		}()
		if now := time.Now(); a.isStale(readAt) {
			stored = wire.Hash{}
			if last, err := a.shelf.Charter(ctx, a.key.Load()); err == nil {
				stored, storedEpoch = sha256.Sum256(last.Text), last.Epoch
			} else if errors.Is(err, objects.ErrDamaged) || errors.Is(err, bucket.ErrUnreadable) {
				a.lostObject(err)
			} else if !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			readAt = now
		}
		have := stored
		if a.directory.Load().Epoch > storedEpoch+objects.CharterEpochs {
			have = wire.Hash{}
		}
		signed, err := a.askCharter(have)
		switch {
		case err != nil && stored == (wire.Hash{}):
			return fmt.Errorf("%w: %w", errUnfinished, err)
		case err != nil && a.directory.Load().Epoch <= storedEpoch+2*objects.CharterEpochs:
			return nil // While most sealers are down, no epoch passes and it cannot change.
		case err != nil || signed == nil:
			return err
		}
		if err = a.shelf.PutCharter(ctx, signed); err == nil {
			stored, storedEpoch = sha256.Sum256(signed.Text), signed.Epoch
		}
		return err
	}, func() { wait.For(ctx, a.cfg.Settings.EpochInterval) })
}

// askCharter returns the one that most sealers sign, or nil if that is the one with a hash.
// If too few answer, those that do are asked to pass the request on, since epochs may be sealed all the same.
func (a *Archive) askCharter(have wire.Hash) (*wire.SignedCharter, error) {
	request, seats := wire.CharterRequest{Epoch: wire.EpochsBack(a.directory.Load().Epoch, 1), Have: have}, a.cfg.Sealers()
	type question struct {
		to      wire.Peer
		request wire.Message
	}
	var questions []question
	for _, seat := range seats {
		questions = append(questions, question{seat.ID, &request})
	}
	var reached, unreached []wire.Peer
	byText, unchanged, failure := map[string]*wire.SignedCharter{}, 0, errors.New("their charters differ")
	for i := 0; i < len(questions); i++ {
		reply, err := ask[*wire.SignedCharter](a, questions[i].to, questions[i].request)
		if _, refused := errors.AsType[*wire.Failure](err); err == nil || refused {
			reached = append(reached, questions[i].to)
		} else {
			unreached = append(unreached, questions[i].to)
		}
		for j := 0; i == len(seats)-1 && len(reached) > 0 && j < len(unreached); j++ {
			questions = append(questions, question{reached[rand.N(len(reached))], &wire.CharterRelay{To: unreached[j], CharterRequest: request}})
		}
		if err != nil {
			failure = err
		} else if len(reply.Text) == 0 {
			if unchanged++; unchanged > len(seats)/2 {
				return nil, nil
			}
		} else {
			signed := cmp.Or(byText[string(reply.Text)], &wire.SignedCharter{Epoch: request.Epoch, Text: reply.Text})
			if byText[string(reply.Text)], failure = signed, signed.Join(reply, a.key.Load()); failure == nil {
				if _, failure = signed.Check(a.key.Load()); failure == nil {
					return signed, nil
				}
			}
		}
	}
	return nil, fmt.Errorf("most sealers have not signed one charter: %w", failure)
}

// keepKey stores the opening key, which is public. Its secrets are gone, so no part of it can be made again.
func (a *Archive) keepKey(ctx context.Context) {
	const name = "the opening key"
	a.backups.troubles.Store(name, errUnfinished)
	var listedAt time.Time
	a.persist(ctx, name, func() error {
		listedAt = time.Now()
		entries, err := a.shelf.Home().List(ctx, objects.KeyPrefix(a.params.ID))
		if err != nil {
			return err
		}
		lacked := map[string]bool{objects.ManifestLabel: true}
		for shard := range uint32(a.params.Shards()) {
			lacked[objects.SliceLabel(shard)] = true
		}
		for _, e := range entries {
			delete(lacked, objects.Label(e.Name))
		}
		if err = a.storeKey(ctx, lacked); err == nil {
			a.untrouble(name) // The scrub may take long.
		} else if !errors.Is(err, errUnfinished) {
			return err
		}
		damaged, failed := a.scrubFolder(ctx, objects.KeyPrefix(a.params.ID), entries)
		return errors.Join(err, failed, a.storeKey(ctx, damaged))
	}, func() {
		for !a.isStale(listedAt) && wait.For(ctx, a.cfg.Settings.EpochInterval) {
			continue
		}
	})
}

// scrubFolder returns the labels of the damaged files among a sample.
func (a *Archive) scrubFolder(ctx context.Context, folder string, entries []bucket.Entry) (map[string]bool, error) {
	var bytes int64
	for _, e := range entries {
		bytes += e.Bytes
	}
	sample, damaged := a.sample(bytes), map[string]bool{}
	for _, e := range entries {
		if !sample.Has(e.Name) {
			continue
		}
		if _, err := objects.Read(ctx, a.shelf.Home(), folder+"/"+e.Name); errors.Is(err, objects.ErrDamaged) || bucket.IsLost(err) {
			a.lostObject(err)
			damaged[objects.Label(e.Name)] = true
		} else if err != nil {
			return damaged, err
		}
		wait.For(ctx, time.Duration(e.Bytes)*scrubStep/scrubBytes)
	}
	return damaged, nil
}

// storeKey stores the files with some labels. One that nobody gives delays no other.
func (a *Archive) storeKey(ctx context.Context, labels map[string]bool) error {
	const filesAtOnce = 4
	var unfetched atomic.Pointer[error]
	store := func(ctx context.Context, label string, fetch func() ([]byte, error)) error {
		if !labels[label] {
			return nil
		} else if err := a.library.RoomToCatchUp(); err != nil {
			return err
		}
		data, err := fetch()
		if err != nil {
			unfetched.Store(new(fmt.Errorf("%w: %w", errUnfinished, err)))
			return ctx.Err()
		}
		return objects.Write(ctx, a.shelf.Home(), objects.KeyPrefix(a.params.ID)+"/"+objects.Named(label, data), data)
	}
	if err := store(ctx, objects.ManifestLabel, a.wholeManifest); err != nil {
		return err
	}
	group, going := errgroup.WithContext(ctx)
	group.SetLimit(filesAtOnce)
	for shard := uint32(0); going.Err() == nil && int(shard) < a.params.Shards(); shard++ {
		group.Go(func() error {
			return store(going, objects.SliceLabel(shard), func() ([]byte, error) { return a.cfg.Keys.File(shard) })
		})
	}
	if err := cmp.Or(group.Wait(), ctx.Err()); err != nil || unfetched.Load() == nil {
		return err
	}
	return *unfetched.Load()
}

// wholeManifest returns the manifest's file with the keys that only sealers need.
func (a *Archive) wholeManifest() (file []byte, _ error) {
	if own := a.cfg.Keys.Manifest(); !own.IsAbridged() {
		return own.Bytes(), nil
	}
	err := askSealers(a, &wire.ManifestRequest{}, func(reply *wire.SliceReply) error {
		m, err := setup.ParseManifest(reply.Data)
		if file = reply.Data; errors.Is(err, codec.ErrMalformed) || err == nil && (m.IsAbridged() || m.Hash() != a.cfg.Keys.Manifest().Hash()) {
			return errBadReply
		}
		return err
	})
	return file, err
}
