package registry

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/archivist/objects"
	"github.com/shardroot/shardroot/internal/crypto/ceremony"
	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/crypto/setup"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/sealer/chronicler"
	"github.com/shardroot/shardroot/internal/sys/assert"
	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/internal/sys/lockfile"
	"github.com/shardroot/shardroot/internal/sys/userfile"
	"github.com/shardroot/shardroot/internal/tools/backup"
	"github.com/shardroot/shardroot/verify"
)

// This file makes the folders of a registry that goes on from its backup, under the same key. docs/protocol.md has the rules.

const (
	restoringName = "restore"
	// restoringFile is the lock of a folder that Restore has yet to finish, and so may empty.
	restoringFile = restoringName + "." + lockfile.Name
	// scratchDir has what a later call can go on from: the replay, the opening key, and a file for each hand-over that was signed.
	scratchDir   = "scratch"
	signedPrefix = "signed-"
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
	// Issued, unless empty, is a folder that may have an IssuedDir, which the new one gets too.
	Issued string
	// MayHandOver is asked at the start, and again before anything is signed. It is given the key that the
	// backup ends with, and the seeds of that root log if a recovery has recorded them.
	MayHandOver func(_ context.Context, _ *verify.RegistryKey, seeds []string) error
	// Accept is shown the plan, and nothing is signed unless it returns nil. It reports whether it has waited for a person.
	Accept func(*backup.RecoveryPlan) (waited bool, _ error)
	// Stage begins a stage of the work, and returns what follows its progress.
	Stage func(name string) func(done, total int)
	Warn  func(error)
}

// Restored says what Restore has made.
type Restored struct {
	*backup.RecoveryPlan
	Key   *verify.RegistryKey // it ends with the hand-over
	Seeds []string
}

// A restoring is a founding that goes on from a backup.
type restoring struct {
	*founding
	Restoration
	backup   *backup.Recovery
	accepted *backup.RecoveryPlan
	// lastSeeds are those of the root log that is to end.
	lastSeeds []string
}

// errOwnHandover means that the backup has just been given a hand-over that an interrupted call signed in the same folder.
var errOwnHandover = errors.New("an earlier hand-over of this folder's has been stored")

// Restore is Create for a registry that has lost its cluster. It takes the machines and the scaling from spec, and the rest from
// the backup. It goes on from what an earlier call that failed has left in dir. Each call that gets as far as signing uses up a root log.
func Restore(ctx context.Context, dir string, spec Spec, from Restoration) (*Restored, error) {
	for {
		r := &restoring{founding: &founding{dir: dir, spec: spec}, Restoration: from}
		if err := r.run(ctx); err == nil {
			return &Restored{r.accepted, r.key, r.seeds()}, nil
		} else if !errors.Is(err, errOwnHandover) {
			return nil, err
		}
	}
}

func (r *restoring) run(ctx context.Context) error {
	if err := r.open(ctx); err != nil {
		return err
	}
	held, err := beginRestoring(r.dir)
	if err != nil {
		return err
	}
	defer held.Close()
	if err = errors.Join(r.write(ctx), r.backup.Close()); err == nil {
		err = os.RemoveAll(r.scratch())
	}
	if err == nil {
		err = r.finish()
	}
	if err != nil {
		return errors.Join(err, keepOnlyScratch(r.dir))
	}
	return os.Remove(filepath.Join(r.dir, restoringFile))
}

func (r *restoring) scratch(name ...string) string {
	return filepath.Join(append([]string{r.dir, scratchDir}, name...)...)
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
	} else if r.lastSeeds, err = r.backup.Seeds(ctx, r.Warn); err != nil {
		return err
	}
	return r.mayHandOver(ctx)
}

func (r *restoring) mayHandOver(ctx context.Context) error {
	return r.MayHandOver(ctx, r.backup.Key, r.lastSeeds)
}

// beginRestoring returns the lock of a folder that is empty but for its mark and its scratch.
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
	} else if err := errors.Join(syncPath(dir), keepOnlyScratch(dir)); err != nil {
		return nil, errors.Join(err, held.Close())
	}
	return held, nil
}

func keepOnlyScratch(dir string) error {
	entries, err := durable.Entries(dir)
	for _, entry := range entries {
		if entry.Name() != restoringFile && entry.Name() != scratchDir {
			err = errors.Join(err, os.RemoveAll(filepath.Join(dir, entry.Name())))
		}
	}
	return err
}

func (r *restoring) write(ctx context.Context) error {
	if err := os.MkdirAll(r.scratch(), 0o700); err != nil {
		return err
	} else if err := r.backup.Replay(ctx, backup.Archived{Epoch: r.Epoch, Scratch: r.scratch(), Replayed: r.Stage("Replaying epochs"), Warn: r.Warn}); err != nil {
		return err
	}
	for _, step := range []func(context.Context) error{
		r.planShards, r.copyKey, r.writeBases, r.writeRoots, r.copyIssued, r.awaitStill, r.mayHandOver, r.ask, r.handOver,
	} {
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
	for _, p := range r.sealers {
		if err := p.requireClaim(r.From); err != nil {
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
	r.manifest = r.backup.Manifest
	kept, first := setup.NewFolder(vfs.Default, r.scratch(KeyDir), r.manifest, r.backup.FetchSlice(ctx)), r.sealers[0].Path(KeyDir)
	if err := setup.EachShard(ctx, r.shape.Shards(), r.Stage("Copying the opening key"), func(shard uint32) error {
		if err := kept.Ensure(shard); err != nil {
			return err
		}
		return kept.Link(shard, first)
	}); err != nil {
		return fmt.Errorf("copy the opening key: %w", err)
	} else if err := setup.WriteManifest(vfs.Default, first, r.manifest); err != nil {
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
	written := func(shard uint32) string { return r.scratch(backup.BaseName(shard)) }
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

// copyIssued keeps the names by which revoke tells a mistake from a publisher.
func (r *restoring) copyIssued(context.Context) error {
	from := filepath.Join(r.Issued, IssuedDir)
	if _, err := os.Stat(from); r.Issued == "" || errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err := os.CopyFS(filepath.Join(r.dir, IssuedDir), os.DirFS(from)); err != nil {
		r.Warn(fmt.Errorf("revoke will need --unlisted for some earlier names: %w", err))
	}
	return nil
}

// ask has the plan accepted. A person may take long over it, so the last checks are then made again.
func (r *restoring) ask(ctx context.Context) error {
	plan, err := r.backup.Plan(ctx)
	if err != nil {
		return err
	}
	var used uint64
	for _, k := range r.RecoveryKeys {
		_, own, _, err := k.lastSigned(r.backup.Key.ID())
		if used = max(used, own); err != nil {
			return err
		}
	}
	if used > r.backup.Key.Log() {
		plan.Doubts = append(plan.Doubts, fmt.Errorf("these keys have signed for root log %d, which this backup lacks; if that has run, its writes are lost, and its readers will refuse this hand-over", used))
	}
	waited, err := r.Accept(plan)
	if err == nil && waited {
		if err = r.mayHandOver(ctx); err == nil {
			err = r.backup.AwaitStill(ctx)
		}
	}
	if err == nil {
		r.accepted = plan
	}
	return err
}

// handOver completes the registry key. Its hand-over reaches no folder before the backup has it (B10).
func (r *restoring) handOver(ctx context.Context) error {
	signers, err := r.newSigners()
	if err != nil {
		return err
	}
	key, base := r.backup.Key, r.backup.Base.Signed
	assert.That(r.accepted != nil && r.accepted.Base == base.Epoch, "a hand-over has the base that was accepted")
	log := key.Log() + 1
	for _, k := range r.RecoveryKeys {
		last, _, _, err := k.lastSigned(key.ID())
		if log = max(log, last+1); err != nil {
			return err
		}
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
	if err := r.record(ctx, first); err != nil {
		return err
	} else if signer, err := r.sealers[0].Signer(); err != nil {
		return err
	} else if err := r.backup.RecordSeeds(ctx, r.key, r.seeds(), signer); err != nil {
		return err
	}
	for _, k := range r.RecoveryKeys {
		if err := k.noteUse(key.ID(), log); err != nil {
			return err
		}
	}
	return nil
}

// record stores the hand-over. One that an interrupted call had proposed may win in its place, and is then to be followed.
func (r *restoring) record(ctx context.Context, first *wire.SignedCharter) error {
	noteOf := func(c *wire.SignedCharter) string {
		return r.scratch(fmt.Sprintf("%s%x", signedPrefix, sha256.Sum256(c.Text)))
	}
	if err := userfile.Write(noteOf(first), nil, 0o600); err != nil {
		return err
	}
	err := r.backup.RecordHandover(ctx, first)
	if errors.Is(err, objects.ErrHandedOver) {
		if winner, unread := r.backup.Successor(ctx); unread == nil && os.Remove(noteOf(winner)) == nil {
			return errOwnHandover
		}
	}
	return err
}

// writeRoots gives each sealer the root log up to the base.
func (r *restoring) writeRoots(ctx context.Context) error {
	first := r.sealers[0].Path(DataDir)
	roots, err := chronicler.OpenRoots(vfs.Default, first, r.backup.Key)
	if err != nil {
		return err
	}
	err = errors.Join(r.backup.WriteRoots(ctx, roots, r.Stage("Copying the root log")), roots.Close())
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
