package archivist

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/shardroot/shardroot/internal/archivist/objects"
	"github.com/shardroot/shardroot/internal/crypto/setup"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// This file backs up what a registry has beside its records: the sealers' charter, and the opening key.

// keepCharter stores each new charter.
func (a *Archive) keepCharter(ctx context.Context) {
	var stored wire.Hash
	var readAt time.Time
	a.backups.troubles.Store("the charter", errUnfinished)
	a.persist(ctx, "the charter", func() error {
		if time.Since(readAt) > scrubRest {
			stored = wire.Hash{}
			if last, err := a.shelf.Charter(ctx, a.key.Load()); err == nil {
				stored = sha256.Sum256(last.Text)
			} else if errors.Is(err, objects.ErrDamaged) {
				a.lostObject(err)
			} else if !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			readAt = time.Now()
		}
		signed, err := a.askCharter(stored)
		if err != nil && stored != (wire.Hash{}) {
			return nil // While most sealers are down, it cannot change either.
		} else if err != nil || signed == nil {
			return err
		}
		if err = a.shelf.PutCharter(ctx, signed); err == nil {
			stored = sha256.Sum256(signed.Text)
		}
		return err
	}, func() { wait.For(ctx, a.cfg.Settings.EpochInterval) })
}

// askCharter returns the one that most sealers sign, or nil if that is the one with a hash.
func (a *Archive) askCharter(have wire.Hash) (*wire.SignedCharter, error) {
	request, seats := &wire.CharterRequest{Epoch: max(a.directory.Load().Epoch, 1) - 1, Have: have}, a.cfg.Sealers()
	byText, unchanged, failure := map[string]*wire.SignedCharter{}, 0, error(nil)
	for _, seat := range seats {
		reply, err := ask[*wire.SignedCharter](a, seat.ID, request)
		if err != nil {
			failure = err
		} else if len(reply.Text) == 0 {
			if unchanged++; unchanged > len(seats)/2 {
				return nil, nil
			}
		} else {
			if same := byText[string(reply.Text)]; same != nil {
				reply.Signatures = append(reply.Signatures, same.Signatures...)
			}
			byText[string(reply.Text)], reply.Epoch = reply, request.Epoch
			if _, failure = reply.Check(a.key.Load()); failure == nil {
				return reply, nil
			}
		}
	}
	return nil, fmt.Errorf("%w: most sealers have not signed one charter: %w", errUnfinished, failure)
}

// keepKey stores the opening key, which is public. Its secrets are gone, so no part of it can be made again.
func (a *Archive) keepKey(ctx context.Context) {
	a.backups.troubles.Store("the opening key", errUnfinished)
	a.persist(ctx, "the opening key", func() error { return a.storeKey(ctx) }, func() { wait.For(ctx, scrubRest) })
}

func (a *Archive) storeKey(ctx context.Context) error {
	home, folder := a.shelf.Home(), objects.KeyPrefix(a.params.ID)
	entries, err := home.List(ctx, folder)
	if err != nil {
		return err
	}
	var bytes int64
	for _, e := range entries {
		bytes += e.Bytes
	}
	sample, has := a.sample(bytes), map[string]bool{}
	for _, e := range entries {
		if sample.Has(e.Name) {
			if _, err := objects.Read(ctx, home, folder+"/"+e.Name); errors.Is(err, objects.ErrDamaged) {
				a.lostObject(err)
				continue
			} else if err != nil {
				return err
			}
			wait.For(ctx, time.Duration(e.Bytes)*scrubStep/scrubBytes)
		}
		has[objects.Label(e.Name)] = true
	}
	var unfetched error
	store := func(label string, fetch func() ([]byte, error)) error {
		if has[label] {
			return nil
		}
		data, err := fetch()
		if err != nil {
			unfetched = fmt.Errorf("%w: %w", errUnfinished, err)
			return ctx.Err()
		}
		return objects.Write(ctx, home, folder+"/"+objects.Named(label, data), data)
	}
	err = store(objects.ManifestLabel, a.wholeManifest)
	for shard := uint32(0); err == nil && int(shard) < a.params.Shards(); shard++ {
		err = store(objects.SliceLabel(shard), func() ([]byte, error) { return a.cfg.Keys.File(shard) })
	}
	return errors.Join(err, unfetched)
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
