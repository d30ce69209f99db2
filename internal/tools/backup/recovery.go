package backup

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/archivist/objects"
	"github.com/shardroot/shardroot/internal/crypto/setup"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/wait"
	"github.com/shardroot/shardroot/verify"
)

// This file reads all that a registry needs to go on under the same key, from its archives' objects.

// A Recovery is such a backup. Its charter and its opening key's manifest have been checked. Close it.
type Recovery struct {
	// Key is the charter's. A hand-over is to be its next succession.
	Key         *verify.RegistryKey
	Charter     *wire.Charter
	Appointment []verify.Signature
	Manifest    *setup.Manifest
	// Base is nil until Replay has succeeded.
	Base *Export

	dir      string
	place    place
	stock    *stock
	keyFiles map[string][]string    // by label
	blocks   map[string]wire.Epochs // of the root log, by name
	openedAt time.Time
	// lackedRoots are those that WriteRoots has not found sound.
	lackedRoots wire.EpochSet
}

// These errors say that a backup is not for a hand-over, however sound it is.
var (
	ErrNoRecoveryKeys = errors.New("the registry has appointed no recovery keys, so it cannot go on under its key; 'shardroot restore' loads the backup into a new one")
	ErrDeclaredLost   = errors.New("an earlier restore has declared that epoch lost")
)

// OpenRecovery reads the newest charter in a place, which must have appointed recovery keys.
func OpenRecovery(ctx context.Context, pinned *verify.RegistryKey, dir string) (*Recovery, error) {
	where, err := placeOf(dir)
	if err != nil {
		return nil, err
	}
	s, err := takeStock(ctx, where, pinned)
	if err != nil {
		return nil, err
	} else if err := s.survey(ctx); err != nil {
		return nil, err
	}
	return recoveryOf(ctx, s, dir)
}

func recoveryOf(ctx context.Context, s *stock, dir string) (r *Recovery, err error) {
	// Another archive's charter may do, but the one that a root log began with has none of its revocations.
	if err := charterFault(s.newest); err != nil && (s.charter == nil || isFirstCharter(s.newest.Charter)) {
		return nil, err
	} else if s.charter == nil {
		return nil, fmt.Errorf("%s has no charter of this registry, so no archive has backed it up there", dir)
	}
	r = &Recovery{Charter: s.charter, Appointment: s.newest.Charter.Appointed(), dir: dir, place: s.place, stock: s, openedAt: time.Now()}
	switch r.Key, err = verify.ParseRegistryKey(s.charter.RegistryKey); {
	case err != nil:
		return nil, err
	case len(r.Key.Successions()) < len(s.key.Successions()):
		return nil, errors.New("the config knows of a change of sealers or of recovery keys that the backup lacks, and readers who know " +
			"of it would refuse the hand-over: name a later backup, or an older config if those readers can be given the new one")
	case len(r.Charter.RecoveryKeys) == 0:
		return nil, ErrNoRecoveryKeys
	}
	if err := r.listRoots(ctx); err != nil {
		return nil, err
	}
	return r, r.readManifest(ctx)
}

func isFirstCharter(c *wire.SignedCharter) bool {
	return c.Epoch > 0 && c.Epoch == verify.LogStart(c.Epoch)
}

// charterFault names the archives' charters that cannot be read, which may have the last revocations.
func charterFault(f *objects.Findings) error {
	if err := errors.Join(f.CharterFaults...); err != nil {
		return fmt.Errorf("%w; without it nothing shows who has been revoked, so put it back, or move that archive's whole folder away and restore from the others", err)
	}
	return nil
}

// ErrGrowing means that an archive is still writing to the backup.
var ErrGrowing = errors.New("the backup is still growing")

// longestLook bounds the wait of AwaitStill.
const longestLook = 70 * time.Second

// AwaitStill returns nil if a new survey agrees with the first. It first gives an archive of an idle registry the time to add something.
func (r *Recovery) AwaitStill(ctx context.Context) error {
	if !wait.For(ctx, min((objects.CharterEpochs+4)*r.Charter.EpochInterval, longestLook)-time.Since(r.openedAt)) {
		return ctx.Err()
	}
	now, err := takeStock(ctx, r.place, r.stock.key)
	if err != nil {
		return err
	} else if now.key.Log() != r.Key.Log() {
		return objects.ErrHandedOver
	} else if err := now.survey(ctx); err != nil {
		return err
	}
	was, is := r.stock.newest, now.newest
	sameEnd := func(a, b objects.Surplus) bool { return a.Run == b.Run && a.End == b.End }
	switch {
	case is.RecordsEnd < was.RecordsEnd || is.Charter == nil:
		return errors.New("the backup has lost objects since this command began: run it again")
	case is.RecordsEnd != was.RecordsEnd || is.Reach != was.Reach || !slices.EqualFunc(is.Beyond, was.Beyond, sameEnd) ||
		is.Charter.Epoch != was.Charter.Epoch || !bytes.Equal(is.Charter.Text, was.Charter.Text):
		return fmt.Errorf("%w, and a restore would declare the later writes lost: stop the old sealers, and try again once their archives have stored the rest", ErrGrowing)
	case len(is.CharterFaults) > len(was.CharterFaults):
		return charterFault(is)
	}
	return nil
}

// Close ends the use of what Replay has written.
func (r *Recovery) Close() error { return r.Base.Close() }

func (r *Recovery) listRoots(ctx context.Context) error {
	entries, err := r.place.List(ctx, objects.RootsPrefix(r.Key.ID()))
	r.blocks = map[string]wire.Epochs{}
	for _, e := range entries {
		epochs, ok := objects.BlockEpochsOf(e.Name)
		if log := verify.LogOf(epochs.First); ok && log > r.Key.Log() {
			return fmt.Errorf("the backup has roots of root log %d, and no charter of it; put one back, since readers who have seen that log would refuse this hand-over", log)
		} else if ok && !r.Key.IsLost(epochs.First) {
			r.blocks[e.Name] = epochs
		}
	}
	return err
}

func (r *Recovery) readManifest(ctx context.Context) error {
	entries, err := r.place.List(ctx, objects.KeyPrefix(r.Key.ID()))
	if err != nil {
		return err
	}
	r.keyFiles = map[string][]string{}
	for _, e := range entries {
		r.keyFiles[objects.Label(e.Name)] = append(r.keyFiles[objects.Label(e.Name)], e.Name)
	}
	data, err := r.readKeyFile(ctx, objects.ManifestLabel)
	if err == nil {
		r.Manifest, err = setup.ParseManifest(data)
	}
	if err != nil {
		return err
	} else if r.Manifest.IsAbridged() || r.Manifest.Hash() != r.Charter.OpeningKey {
		return damaged(errors.New("the backup's opening key is not the one that its charter names"))
	}
	if lacked := r.stock.newest.LackedKeyFiles; len(lacked) > 0 {
		return fmt.Errorf("the backup lacks the opening key's slice %s, as when no archive had finished storing the key; "+
			"'shardroot restore' loads the records into a new registry", lacked[0])
	}
	return nil
}

func (r *Recovery) readKeyFile(ctx context.Context, label string) (data []byte, err error) {
	err = fmt.Errorf("the backup lacks the opening key's file %q", label)
	for i := 0; i < len(r.keyFiles[label]) && err != nil; i++ {
		data, err = objects.Read(ctx, r.place, objects.KeyPrefix(r.Key.ID())+"/"+r.keyFiles[label][i])
	}
	return data, err
}

// FetchSlice returns the source of the opening key's slices. Whoever uses it checks them against the manifest.
func (r *Recovery) FetchSlice(ctx context.Context) setup.Fetch {
	return func(shard uint32, offset uint64) ([]byte, error) {
		data, err := r.readKeyFile(ctx, objects.SliceLabel(shard))
		return data[min(offset, uint64(len(data))):], err
	}
}

// Replay finds the base, and proves that the objects give its root.
func (r *Recovery) Replay(ctx context.Context, how Archived) error {
	if how.Epoch != nil && r.Key.IsLost(*how.Epoch) {
		return ErrDeclaredLost
	}
	e := &Export{Dir: r.dir, verifier: verify.NewVerifier(r.Key), place: r.place}
	if err := e.replayStock(ctx, r.stock, how); err != nil {
		return err
	}
	r.Base = e
	return r.checkBase()
}

// Rehearse returns the Plan of a recovery from archives' objects that OpenAny has replayed, or why there can be none.
func (e *Export) Rehearse(ctx context.Context, progress Progress) (*RecoveryPlan, error) {
	r, err := recoveryOf(ctx, e.stock, e.Dir)
	if err != nil {
		return nil, err
	} else if r.Base = e; r.Key.IsLost(e.Signed.Epoch) {
		return nil, ErrDeclaredLost
	} else if err := r.checkBase(); err != nil {
		return nil, err
	} else if err := r.WriteRoots(ctx, nil, progress); err != nil {
		return nil, err
	}
	return r.Plan(ctx)
}

func (r *Recovery) checkBase() error {
	switch base := r.Base.Signed; {
	case base.Checkpoint.Size != base.Epoch+1:
		return damaged(fmt.Errorf("the backup has the root of epoch %d under a later checkpoint", base.Epoch))
	case len(base.Successions) > len(r.Key.Successions()):
		return fmt.Errorf("the backup's charter lacks a change of sealers or of recovery keys, so readers who know of that would refuse the hand-over; "+
			"if they can be given the new config, add --epoch %d", base.Successions[len(r.Key.Successions())].Epoch-1)
	}
	return nil
}

// Pages returns a shard's in the base, with their digests.
func (r *Recovery) Pages(shard uint32) []wire.PageInfo { return r.Base.replayed.pages[shard] }

// WriteBases writes each shard's base file, at the path that is given for it.
func (r *Recovery) WriteBases(ctx context.Context, path func(shard uint32) string, progress Progress) error {
	return inParallel(ctx, r.Base.Shards, progress, func(_ context.Context, shard verify.Shard) error {
		return r.Base.replayed.writeBase(path(shard.Number), shard)
	})
}

// RecordHandover stores the first charter of the next root log. Nobody may be given its hand-over unless this returns nil (B10).
func (r *Recovery) RecordHandover(ctx context.Context, first *wire.SignedCharter) error {
	if err := objects.PutHandover(ctx, r.place, r.Key, first); err != nil {
		return fmt.Errorf("record the hand-over in %s: %w", r.dir, err)
	}
	return nil
}

// RecordSeeds stores those of the cluster that key's hand-over, which has been recorded, is to.
func (r *Recovery) RecordSeeds(ctx context.Context, key *verify.RegistryKey, seeds []string, firstSealer ed25519.PrivateKey) error {
	return objects.PutSeeds(ctx, r.place, key, seeds, firstSealer)
}

// Seeds returns those that the last recovery has recorded. If they are damaged it warns, and returns none.
func (r *Recovery) Seeds(ctx context.Context, warn func(error)) ([]string, error) {
	seeds, err := objects.Seeds(ctx, r.place, r.Key)
	if isDamage(err) {
		warn(fmt.Errorf("nothing shows where root log %d was to run, so make sure that it does not: %w", r.Key.Log(), err))
		return nil, nil
	}
	return seeds, err
}

// Successor returns the first charter of the root log that has followed r's in the backup.
func (r *Recovery) Successor(ctx context.Context) (*wire.SignedCharter, error) {
	first, _, err := objects.Handover(ctx, r.place, r.Key, r.Key.Log())
	return first, err
}
