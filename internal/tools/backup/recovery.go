package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/archivist/objects"
	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/crypto/setup"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/chronicle"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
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
	signed   *wire.SignedCharter
	keyFiles map[string][]string    // by label
	blocks   map[string]wire.Epochs // of the root log, by name
	rootsEnd uint64                 // of those that are not lost
	reach    uint64                 // of the stock
	openedAt time.Time
}

// These errors say that a backup is not for a hand-over, however sound it is.
var (
	ErrNoRecoveryKeys = errors.New("the registry has appointed no recovery keys, so it cannot go on under its key; 'shardroot restore' loads the backup into a new one")
	ErrDeclaredLost   = errors.New("an earlier restore has declared that epoch lost")
)

// OpenRecovery reads the newest charter in a place, which must have appointed recovery keys.
func OpenRecovery(ctx context.Context, pinned *verify.RegistryKey, dir string) (r *Recovery, err error) {
	r = &Recovery{dir: dir}
	if r.place, err = placeOf(dir); err != nil {
		return nil, err
	} else if r.stock, err = takeStock(ctx, r.place, pinned); err != nil {
		return nil, err
	}
	// One that cannot be read may have the last revocations.
	c := r.stock.newestCharter(ctx, func(fault error) { err = errors.Join(err, fault) })
	switch {
	case err != nil:
		return nil, fmt.Errorf("%w; without it nothing shows who has been revoked, so put it back, or move that archive's whole folder away and restore from the others", err)
	case c == nil:
		return nil, fmt.Errorf("%s has no charter of this registry, so no archive has backed it up there", dir)
	case len(c.key.Successions()) < len(r.stock.key.Successions()):
		return nil, errors.New("the config knows of a change of sealers or of recovery keys that the backup lacks, and readers who know " +
			"of it would refuse the hand-over: name a later backup, or an older config if those readers can be given the new one")
	case len(c.RecoveryKeys) == 0:
		return nil, ErrNoRecoveryKeys
	}
	r.Key, r.Charter, r.signed, r.Appointment = c.key, c.Charter, c.signed, c.signed.Appointed()
	if r.reach, err = r.stock.reach(ctx); err != nil {
		return nil, err
	} else if err := r.listRoots(ctx); err != nil {
		return nil, err
	}
	r.openedAt = time.Now()
	return r, r.readManifest(ctx)
}

// CharterEpoch returns the epoch up to which the Charter has every revocation.
// A log's first charter only repeats an earlier one's, so that one's epoch counts while the backup still has it.
func (r *Recovery) CharterEpoch(ctx context.Context) uint64 {
	if r.signed != r.stock.first {
		return r.signed.Epoch
	}
	var epoch uint64
	for _, shelf := range r.stock.shelves {
		// The list only grows. A longer one is of an archive that went on after that restore.
		if signed, err := shelf.Charter(ctx, r.Key); err == nil {
			if earlier, _ := signed.Check(r.Key); len(earlier.Revoked) <= len(r.Charter.Revoked) { // It has just passed.
				epoch = max(epoch, signed.Epoch)
			}
		}
	}
	return cmp.Or(epoch, r.signed.Epoch)
}

// ErrGrowing means that an archive is still writing to the backup.
var ErrGrowing = errors.New("the backup is still growing")

// longestLook bounds the wait of AwaitStill.
const longestLook = 70 * time.Second

// AwaitStill returns nil if nothing has been added since r was opened. It first gives an archive of an idle registry the time to.
func (r *Recovery) AwaitStill(ctx context.Context) error {
	if !wait.For(ctx, min((objects.CharterEpochs+4)*r.Charter.EpochInterval, longestLook)-time.Since(r.openedAt)) {
		return ctx.Err()
	}
	now, err := takeStock(ctx, r.place, r.stock.key)
	if err != nil {
		return err
	} else if now.key.Log() != r.Key.Log() {
		return objects.ErrHandedOver
	}
	reach, err := now.reach(ctx)
	if err == nil && reach > r.reach {
		return fmt.Errorf("%w, and a restore would declare the later writes lost: stop the old sealers, and try again once their archives have stored the rest", ErrGrowing)
	}
	return err
}

// Close deletes what Replay has written.
func (r *Recovery) Close() error { return r.Base.Close() }

func (r *Recovery) listRoots(ctx context.Context) error {
	entries, err := r.place.List(ctx, objects.RootsPrefix(r.Key.ID()))
	r.blocks = map[string]wire.Epochs{}
	for _, e := range entries {
		epochs, ok := objects.BlockEpochsOf(e.Name)
		if log := verify.LogOf(epochs.First); ok && log > r.Key.Log() {
			return fmt.Errorf("the backup has roots of root log %d, and no charter of it; put one back, since readers who have seen that log would refuse this hand-over", log)
		} else if ok && !r.Key.IsLost(epochs.First) {
			r.blocks[e.Name], r.rootsEnd = epochs, max(r.rootsEnd, rootlog.Lost(r.Key.Lost()).Clip(epochs.First, epochs.End))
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
	for shard := range uint32(r.Manifest.Params.Shards()) {
		if r.keyFiles[objects.SliceLabel(shard)] == nil {
			return fmt.Errorf("the backup lacks the opening key's slice %d, as when no archive had finished storing the key; "+
				"'shardroot restore' loads the records into a new registry", shard)
		}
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
	return r.checkBase(e, how)
}

// CheckRecovery makes the checks that OpenRecovery and Replay would, for archives' objects that OpenAny has replayed.
func (e *Export) CheckRecovery(ctx context.Context, pinned *verify.RegistryKey, epoch *uint64) error {
	r, err := OpenRecovery(ctx, pinned, e.Dir)
	if err != nil {
		return err
	} else if r.Key.IsLost(e.Signed.Epoch) {
		return ErrDeclaredLost
	}
	return r.checkBase(e, Archived{Epoch: epoch, Warn: func(error) {}})
}

func (r *Recovery) checkBase(e *Export, how Archived) error {
	switch {
	case e.Signed.Checkpoint.Size != e.Signed.Epoch+1:
		return damaged(fmt.Errorf("the backup has the root of epoch %d under a later checkpoint", e.Signed.Epoch))
	case len(e.Signed.Successions) > len(r.Key.Successions()):
		return fmt.Errorf("the backup's charter lacks a change of sealers or of recovery keys, so readers who know of that would refuse the hand-over; "+
			"if they can be given the new config, add --epoch %d", e.Signed.Successions[len(r.Key.Successions())].Epoch-1)
	case e.Signed.Epoch > r.signed.Epoch+3*objects.CharterEpochs:
		stale := fmt.Errorf("the backup has the records of epoch %d, but the revocations only up to epoch %d", e.Signed.Epoch, r.signed.Epoch)
		if how.Epoch == nil {
			return fmt.Errorf("%w; if you know whom to revoke again, add --epoch %d", stale, e.Signed.Epoch)
		}
		how.Warn(stale)
	}
	if end := max(r.rootsEnd, r.signed.Epoch); r.Key.EpochsBetween(e.Signed.Epoch, end) > objects.CharterEpochs {
		how.Warn(fmt.Errorf("the backup shows that the registry reached epoch %d, well past the base", end-1))
	}
	return nil
}

// Pages returns a shard's in the base, with their digests.
func (r *Recovery) Pages(shard uint32) []wire.PageInfo { return r.Base.replayed.pages[shard] }

// Records returns how many the base has.
func (r *Recovery) Records() (n int) {
	for _, part := range r.Base.replayed.parts {
		n += part.Records
	}
	return n
}

// WriteBases writes each shard's base file, at the path that is given for it.
func (r *Recovery) WriteBases(ctx context.Context, path func(shard uint32) string, progress Progress) error {
	return inParallel(ctx, r.Base.Shards, progress, func(_ context.Context, shard verify.Shard) error {
		return r.Base.replayed.writeBase(path(shard.Number), shard)
	})
}

// WriteRoots gives a chronicle the root log up to the base, and returns the epochs that the backup lacks.
func (r *Recovery) WriteRoots(ctx context.Context, to *chronicle.Roots, progress Progress) (lacking wire.EpochSet, _ error) {
	w := &rootsWriter{Recovery: r, to: to}
	for _, run := range to.Lost() {
		w.done = append(w.done, wire.Epochs(run))
	}
	var names []string
	for name, epochs := range r.blocks {
		if !to.Lost().Has(epochs.First) && epochs.First <= r.Base.Signed.Epoch {
			names = append(names, name)
		}
	}
	if err := inParallel(ctx, names, progress, w.writeBlock); err != nil {
		return nil, err
	}
	// The last minute is only in the segments.
	run := r.Base.replayed.from[r.Base.Shards[0].Number]
	for _, missing := range w.lacking().Within(wire.Epochs{First: run.First(), End: r.Base.Signed.Epoch}) {
		for epoch := missing.First; epoch < missing.End; epoch++ {
			epochs, err := run.Epochs(ctx, epoch)
			if err == nil {
				err = w.write(&objects.Block{First: epochs[0].SignedRoot})
			}
			if err != nil && !isDamage(err) {
				return nil, err
			}
		}
	}
	err := w.write(&objects.Block{First: r.Base.Signed.Bytes()})
	return w.lacking(), err
}

func isDamage(err error) bool {
	return errors.Is(err, objects.ErrDamaged) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, verify.ErrInvalid)
}

type rootsWriter struct {
	*Recovery
	to   *chronicle.Roots
	mu   sync.Mutex
	done []wire.Epochs
}

func (w *rootsWriter) lacking() wire.EpochSet {
	return wire.EpochSet{{End: w.Base.Signed.Epoch + 1}}.Without(wire.SetOf(w.done...))
}

// writeBlock passes over one that is damaged. Another may have its epochs.
func (w *rootsWriter) writeBlock(ctx context.Context, name string) error {
	block, err := objects.ReadBlock(ctx, w.place, w.Key.ID(), name)
	if err == nil {
		err = w.write(block)
	}
	if isDamage(err) {
		return nil
	}
	return err
}

// write checks the last root of a block that has stayed, whose checkpoint covers the others, and then stores them.
func (w *rootsWriter) write(block *objects.Block) error {
	first, err := w.Key.CheckSignedRoot(block.First)
	if err != nil {
		return err
	}
	lost := w.to.Lost()
	end := lost.Clip(first.Epoch, min(first.Epoch+1+uint64(len(block.Rest)), w.Base.Signed.Epoch+1))
	if end <= first.Epoch || first.Checkpoint.Size != first.Epoch+1 {
		return damaged(errors.New("the roots are not of the log"))
	}
	heads, signatures := []ledger.Head{ledger.HeadOf(first)}, make([][]wire.Signature, 1)
	for _, s := range first.Signatures {
		signatures[0] = append(signatures[0], wire.Signature(s))
	}
	for _, root := range block.Rest[:end-first.Epoch-1] {
		heads, signatures = append(heads, heads[len(heads)-1].Then(verify.Root(root.Root), root.UnixMilli)), append(signatures, root.Signatures)
		if len(root.Signatures) < w.to.Majority(heads[len(heads)-1].Epoch) {
			return damaged(errors.New("a root lacks signatures"))
		}
	}
	last := heads[len(heads)-1].Checkpoint()
	if slices.ContainsFunc(signatures[len(heads)-1], func(s wire.Signature) bool { return !rootlog.Signed(w.Key, last, verify.Signature(s)) }) {
		return damaged(errors.New("the sealers did not sign those roots"))
	}
	err = w.to.PutEdge(&heads[0])
	for i := 0; i < len(heads) && err == nil; i++ {
		err = errors.Join(w.to.Put(&heads[i]), w.to.PutSignatures(heads[i].Epoch, signatures[i]))
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.done = append(w.done, wire.Epochs{First: first.Epoch, End: end})
	return err
}

// RecordHandover stores the first charter of the next root log. Nobody may be given its hand-over unless this returns nil (B10).
func (r *Recovery) RecordHandover(ctx context.Context, first *wire.SignedCharter) error {
	if err := objects.PutHandover(ctx, r.place, r.Key.ID(), r.Key.Log(), first); err != nil {
		return fmt.Errorf("record the hand-over in %s: %w", r.dir, err)
	}
	return nil
}
