package registry

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/crypto/ceremony"
	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/sealer/chronicler"
	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/internal/sys/lockfile"
	"github.com/shardroot/shardroot/internal/tools/backup"
	"github.com/shardroot/shardroot/verify"
)

// This file makes the folders of a registry that goes on from its backup, under the same key. docs/protocol.md has the rules.

const (
	restoringName = "restore"
	// restoringFile is the lock of a folder that Restore has yet to finish, and so may empty.
	restoringFile = restoringName + "." + lockfile.Name
	scratchDir    = "scratch"
)

// A Restoration is what Restore needs beside a Spec.
type Restoration struct {
	// From is the bucket or the folder with the archives' objects. Epoch, unless nil, is the base.
	From  string
	Epoch *uint64
	// Config is one that the registry's readers have. It is trusted.
	Config       client.Config
	Authority    []byte // the content of its AuthorityFile
	RecoveryKeys []*RecoveryKey
	// MayHandOver is asked at the start, and again before anything is signed.
	MayHandOver func(context.Context) error
	// Stage begins a stage of the work, and returns what follows its progress.
	Stage func(name string) func(done, total int)
	Warn  func(error)
}

// Restored says what Restore has made.
type Restored struct {
	Key                          *verify.RegistryKey // it ends with the hand-over
	Shards, Records, Revocations int
	// RevokedBy is the epoch up to which it has every revocation.
	RevokedBy uint64
	Seeds     []string
}

// A restoring is a founding that goes on from a backup.
type restoring struct {
	*founding
	Restoration
	backup *backup.Recovery
}

// Restore is Create for a registry that has lost its cluster. It takes the machines and the scaling from spec, and the rest from
// the backup. dir may also be what an interrupted call has left. Each call that gets as far as signing uses up a root log.
func Restore(ctx context.Context, dir string, spec Spec, from Restoration) (_ *Restored, err error) {
	r := &restoring{founding: &founding{dir: dir, spec: spec}, Restoration: from}
	if err := r.open(ctx); err != nil {
		return nil, err
	}
	held, err := beginRestoring(dir)
	if err != nil {
		return nil, err
	}
	defer held.Close()
	if err = errors.Join(r.write(ctx), r.backup.Close(), os.RemoveAll(filepath.Join(dir, scratchDir))); err == nil {
		err = r.finish()
	}
	if err != nil {
		return nil, errors.Join(err, emptyRestoring(dir), os.Remove(filepath.Join(dir, restoringFile)))
	}
	done := &Restored{r.key, len(r.genesis.Shards), r.backup.Records(), len(r.genesis.Restored.Revoked), r.backup.CharterEpoch(ctx), r.seeds()}
	return done, os.Remove(filepath.Join(dir, restoringFile))
}

// open makes every check that needs no long work.
func (r *restoring) open(ctx context.Context) error {
	pinned, err := verify.ParseRegistryKey(r.Config.RegistryKey)
	if err != nil {
		return err
	}
	authority, err := pki.ParseAuthority(r.Authority)
	if err != nil {
		return fmt.Errorf("the authority: %w", err)
	}
	own, _ := pki.ParseCertificate(authority.Certificate()) // It has just been parsed.
	if trusted, err := pki.ParseCertificate([]byte(r.Config.CA)); err != nil || !trusted.Equal(own) {
		return errors.New("that authority is not the one in the config, so the publishers' credentials would not work")
	} else if err := r.spec.Validate(); err != nil {
		return err
	} else if r.backup, err = backup.OpenRecovery(ctx, pinned, r.From); err != nil {
		return err
	}
	appointed, given := r.backup.Charter.RecoveryKeys, map[string]bool{}
	for _, k := range r.RecoveryKeys {
		if !slices.ContainsFunc(appointed, func(public ed25519.PublicKey) bool { return public.Equal(k.private.Public()) }) {
			return fmt.Errorf("%s is not one of the %d recovery keys that the registry last appointed", k.path, len(appointed))
		} else if given[string(k.private)] {
			return fmt.Errorf("%s is the same key as one before it", k.path)
		}
		given[string(k.private)] = true
	}
	if len(given) <= len(appointed)/2 {
		return fmt.Errorf("a hand-over takes %d of the registry's %d recovery keys, and not %d", len(appointed)/2+1, len(appointed), len(given))
	}
	return r.MayHandOver(ctx)
}

// beginRestoring returns the lock of a folder that is empty but for its mark.
func beginRestoring(dir string) (*lockfile.Held, error) {
	mark := filepath.Join(dir, restoringFile)
	_, unmarked := os.Lstat(mark)
	if _, err := os.Lstat(filepath.Join(dir, specFile)); !errors.Is(err, fs.ErrNotExist) || unmarked != nil {
		if err := durable.MakeEmpty(dir); err != nil {
			return nil, err
		}
	}
	held, err := lockfile.LockFile(filepath.Join(dir, restoringName))
	if err != nil {
		return nil, err
	} else if err := errors.Join(syncPath(dir), emptyRestoring(dir)); err != nil {
		return nil, errors.Join(err, held.Close())
	}
	return held, nil
}

func emptyRestoring(dir string) error {
	entries, err := durable.Entries(dir)
	for _, entry := range entries {
		if entry.Name() != restoringFile {
			err = errors.Join(err, os.RemoveAll(filepath.Join(dir, entry.Name())))
		}
	}
	return err
}

func (r *restoring) write(ctx context.Context) error {
	scratch := filepath.Join(r.dir, scratchDir)
	if err := os.Mkdir(scratch, 0o700); err != nil {
		return err
	} else if err := r.backup.Replay(ctx, backup.Archived{Epoch: r.Epoch, Scratch: scratch, Replayed: r.Stage("Replaying epochs"), Warn: r.Warn}); err != nil {
		return err
	}
	for _, step := range []func(context.Context) error{r.planShards, r.copyKey, r.writeBases, r.awaitStill, r.MayHandOver, r.handOver} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	// The first founder's name may have been revoked.
	if err := r.writeCredentials(r.Authority, fmt.Sprint(founderName, "-", r.key.Log()), r.readerConfig()); err != nil {
		return err
	}
	for _, p := range slices.Concat(r.nodes, r.sealers) {
		if err := p.markLog(r.key.Log()); err != nil {
			return err
		}
	}
	return r.writeSealerDisks()
}

func (r *restoring) planShards(context.Context) (err error) {
	charter, base := r.backup.Charter, r.backup.Base
	s := &r.spec
	s.Shards, s.Slots, s.Key = len(base.Shards), r.backup.Manifest.Params.Slots(), &ceremony.Key{Manifest: r.backup.Manifest}
	s.PageRecords, s.EpochInterval, s.WindowEpochs, s.Merges = charter.PageRecords, charter.EpochInterval, charter.WindowEpochs, charter.Merges
	if r.plan, err = s.plan(); err != nil {
		return err
	}
	for i, shard := range base.Shards {
		planned := &r.genesis.Shards[i]
		planned.Shard, planned.Lo, planned.Hi = shard.Number, shard.Lo, shard.Hi
	}
	r.genesis.Unsigned, r.genesis.Restored = charter.Unsigned, &wire.Restored{Base: base.Signed, Charter: *charter}
	r.genesis.Restored.Histories = r.keptPrefixes()
	r.listProcesses()
	return nil
}

// keptPrefixes returns those that were kept in the base, and the later ones closed, since a history begins only on an empty prefix.
// The config may know of one that the charter came too early for.
func (r *restoring) keptPrefixes() (all wire.Histories) {
	listed := slices.Clone(r.backup.Charter.Histories)
	for _, p := range r.Config.History {
		known := wire.History{Prefix: p, Closed: p.From, Still: p.From}
		if i := listed.Index(p.Prefix); i >= 0 && !listed[i].IsKept() {
			listed[i] = known
		} else if i < 0 && !r.backup.Key.IsLost(p.From) {
			listed = append(listed, known)
		}
	}
	for _, h := range listed {
		if base := r.backup.Base; r.backup.Key.Precedes(h.From, base.Signed.Epoch) {
			all = append(all, h)
		} else if !slices.ContainsFunc(base.Shards, func(s verify.Shard) bool { return h.Separates(s.Lo, base.Signed.Epoch) }) {
			h.From, h.Closed, h.Still = wire.NoEpoch, base.Signed.Epoch, base.Signed.Epoch
			all = append(all, h)
			r.Warn(fmt.Errorf("the history of %.80q had not begun in the base, so it is closed to writes: run keep-history again, and give readers the config that it writes", h.Prefix.Prefix))
		} else {
			r.Warn(fmt.Errorf("the history of %.80q had not begun in the base, and is not kept: give readers the new config", h.Prefix.Prefix))
		}
	}
	slices.SortFunc(all, func(a, b wire.History) int { return strings.Compare(a.Prefix.Prefix, b.Prefix.Prefix) })
	return all
}

func (r *restoring) copyKey(ctx context.Context) error {
	if err := r.copyOpeningKey(ctx, r.backup.FetchSlice(ctx), r.Stage("Copying the opening key")); err != nil {
		return err
	}
	return errors.Join(r.commitPages(ctx, r.Stage("Committing to shards"), func(s *wire.ShardState) (changes []commitment.Change) {
		for _, p := range r.backup.Pages(s.Shard) {
			changes = append(changes, commitment.Change{Slot: p.Slot, Value: p.Digest})
		}
		slices.SortFunc(changes, func(a, b commitment.Change) int { return cmp.Compare(a.Slot, b.Slot) })
		return changes
	}), r.shareOpeningKey(), r.dealOpeningKey())
}

// writeBases gives each member of a shard its records. With hard links this machine needs room for one copy.
func (r *restoring) writeBases(ctx context.Context) error {
	written := func(shard uint32) string { return filepath.Join(r.dir, scratchDir, backup.BaseName(shard)) }
	if err := r.backup.WriteBases(ctx, written, r.Stage("Writing shards")); err != nil {
		return err
	}
	for _, s := range r.genesis.Shards {
		for _, member := range s.Members {
			dir := r.nodes[member.Number()-1].Path(RestoreDir)
			if err := errors.Join(os.MkdirAll(dir, 0o700), vfs.LinkOrCopy(vfs.Default, written(s.Shard), filepath.Join(dir, backup.BaseName(s.Shard)))); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *restoring) awaitStill(ctx context.Context) error {
	r.Stage("Making sure that the backup has stopped growing")
	return r.backup.AwaitStill(ctx)
}

// handOver completes the registry key. Its hand-over reaches no folder before the backup has it (B10).
func (r *restoring) handOver(ctx context.Context) error {
	signers, err := r.newSigners()
	if err != nil {
		return err
	}
	key, base := r.backup.Key, r.backup.Base.Signed
	log := key.Log() + 1
	for _, k := range r.RecoveryKeys {
		last, _, err := k.lastSigned(key.ID())
		if log = max(log, last+1); err != nil {
			return err
		}
	}
	if log > key.Log()+1 {
		r.Warn(fmt.Errorf("these keys have signed for root log %d, which the backup lacks; if that restore was not interrupted, its readers will refuse this one", log-1))
	}
	next := verify.Succession{Epoch: log * verify.LogEpochs, Sealers: signers, Handover: &verify.Handover{
		Base: base.Epoch, BaseTime: base.Time, RecoveryKeys: r.backup.Charter.RecoveryKeys, Appointment: r.backup.Appointment,
	}}
	// A crash after a note costs a number, and nothing else.
	for _, k := range r.RecoveryKeys {
		if err := k.noteSigning(key.ID(), log); err != nil {
			return err
		}
		signature, err := rootlog.SignHandover(key, k.private, &next)
		if next.Signatures = rootlog.Sorted(append(next.Signatures, signature)); err != nil {
			return err
		}
	}
	if r.key, err = key.Succeed(next); err != nil {
		return err
	}
	r.genesis.RegistryKey, r.genesis.Restored.RegistryKey = r.key.Bytes(), r.key.Bytes()
	if err := r.writeRoots(ctx); err != nil {
		return err
	}
	// The new sealers appoint the same keys at once, so a second restore can go on from this one whatever becomes of it.
	first := &wire.SignedCharter{Epoch: next.Epoch, Text: codec.Append(nil, &r.genesis.Restored.Charter)}
	for _, p := range r.sealers {
		signer, err := p.Signer()
		if err == nil {
			err = first.Sign(&r.genesis.Restored.Charter, signer)
		}
		if err != nil {
			return err
		}
	}
	return r.backup.RecordHandover(ctx, first)
}

// writeRoots gives each sealer the root log so far.
func (r *restoring) writeRoots(ctx context.Context) error {
	first := r.sealers[0].Path(DataDir)
	roots, err := chronicler.OpenRoots(vfs.Default, first, r.key)
	if err != nil {
		return err
	}
	lacking, err := r.backup.WriteRoots(ctx, roots, r.Stage("Copying the root log"))
	if err = errors.Join(err, roots.Close()); err != nil {
		return err
	}
	for _, epochs := range lacking {
		r.Warn(fmt.Errorf("the backup lacks the roots of epochs %d to %d, so a reader whose saved root is among those must drop it", epochs.First, epochs.End-1))
	}
	for i := 1; i < len(r.sealers) && err == nil; i++ {
		err = os.CopyFS(r.sealers[i].Path(DataDir), os.DirFS(first))
	}
	return err
}

func (r *restoring) readerConfig() client.Config {
	config := client.Config{Front: r.Config.Front, AllowAddresses: r.Config.AllowAddresses, Witnesses: r.Config.Witnesses}
	for _, h := range r.genesis.Restored.Histories {
		if h.IsKept() {
			config.History = append(config.History, h.Prefix)
		}
	}
	return config
}
