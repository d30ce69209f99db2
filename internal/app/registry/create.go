package registry

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/crypto/setup"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/keyshare"
	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/verify"
)

// Create makes a registry in dir, which must be empty or missing. That is the
// only way in which one comes to exist (R13). It reports its progress through
// the opening key, unless progress is nil. After an error it leaves dir empty.
func Create(ctx context.Context, dir string, spec Spec, progress func(done, total int)) (*verify.RegistryKey, error) {
	plan, err := spec.plan()
	if err != nil {
		return nil, err
	}
	if err := durable.MakeEmpty(dir); err != nil {
		return nil, err
	}
	f := &founding{dir: dir, spec: spec, plan: plan}
	if err := f.write(ctx, progress); err != nil {
		return nil, errors.Join(err, empty(dir))
	}
	return f.key, nil
}

func empty(dir string) error {
	entries, err := durable.Entries(dir)
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(dir, entry.Name())))
	}
	return err
}

// A founding is a registry being written.
type founding struct {
	dir  string
	spec Spec
	*plan

	nodes, sealers []*Process
	manifest       *setup.Manifest
	key            *verify.RegistryKey
}

func (f *founding) write(ctx context.Context, progress func(done, total int)) error {
	f.listProcesses()
	if err := f.writeOpeningKey(ctx, progress); err != nil {
		return err
	}
	// Each shard starts with one empty page in slot 0.
	if err := f.commitPages(ctx, nil, func(s *wire.ShardState) []commitment.Change {
		return []commitment.Change{{Value: page.Digest(f.manifest.Params, s.Shard, 0, &page.Page{Lo: s.Lo, Hi: s.Hi})}}
	}); err != nil {
		return err
	}
	for _, step := range []func() error{f.shareOpeningKey, f.dealOpeningKey, f.dealManifest, f.writeSigners, f.writeAuthority, f.writeSealerDisks, f.finish} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

func (f *founding) listProcesses() {
	for i, peers := range f.peers {
		machineDir := f.spec.MachineDir(f.dir, i)
		for _, info := range peers {
			p := &Process{Self: info, Dir: filepath.Join(machineDir, info.ID.String())}
			if info.ID.IsSealer() {
				f.sealers = append(f.sealers, p)
			} else {
				f.nodes = append(f.nodes, p)
			}
		}
	}
}

// finish makes everything durable, and then writes the file that marks the registry as whole.
func (f *founding) finish() error {
	if err := syncTree(f.dir); err != nil {
		return err
	}
	f.spec.Version = specVersion
	path := filepath.Join(f.dir, specFile)
	return errors.Join(writeJSON(path, f.spec), syncPath(path), syncPath(f.dir))
}

// writeOpeningKey puts the whole key in the first sealer's folder.
func (f *founding) writeOpeningKey(ctx context.Context, progress func(done, total int)) (err error) {
	if key := f.spec.Key; key != nil {
		return f.copyOpeningKey(ctx, setup.NewFolder(vfs.Default, key.Dir, key.Manifest, nil).Piece, progress)
	}
	params := scheme.Params{Shape: f.shape}
	rand.Read(params.ID[:])
	f.manifest, err = setup.Generate(ctx, vfs.Default, f.sealers[0].Path(KeyDir), params, progress)
	return err
}

// copyOpeningKey does so with the Spec's key. Copying slice by slice checks each against the manifest.
func (f *founding) copyOpeningKey(ctx context.Context, source setup.Fetch, progress func(done, total int)) error {
	dir := f.sealers[0].Path(KeyDir)
	f.manifest = f.spec.Key.Manifest
	copied := setup.NewFolder(vfs.Default, dir, f.manifest, source)
	if err := setup.EachShard(ctx, f.shape.Shards(), progress, func(shard uint32) error {
		_, err := copied.Slice(shard)
		return err
	}); err != nil {
		return fmt.Errorf("copy the opening key: %w", err)
	}
	return setup.WriteManifest(vfs.Default, dir, f.manifest)
}

// shareOpeningKey gives the other sealers the manifest, with which they fetch the rest.
func (f *founding) shareOpeningKey() error {
	for _, p := range f.sealers[1:] {
		if err := errors.Join(os.MkdirAll(p.Dir, 0o700), setup.WriteManifest(vfs.Default, p.Path(KeyDir), f.manifest)); err != nil {
			return err
		}
	}
	return nil
}

// dealOpeningKey gives each sealer its share of the slices, so that no sealer's machine needs
// room for the whole key. If all keep all, only those on the first sealer's machine get them,
// and the others fetch them. With hard links this machine needs room for one key.
func (f *founding) dealOpeningKey() error {
	first := f.sealers[0]
	keys := setup.NewFolder(vfs.Default, first.Path(KeyDir), f.manifest, nil)
	for shard := range uint32(f.shape.Shards()) {
		custodians := keyshare.Custodians(f.genesis.Sealers, shard)
		var err error
		for _, p := range f.sealers[1:] {
			dealt := len(custodians) < len(f.sealers) || filepath.Dir(p.Dir) == filepath.Dir(first.Dir)
			if err == nil && dealt && slices.Contains(custodians, p.Self.ID) {
				err = keys.Link(shard, p.Path(KeyDir))
			}
		}
		if err == nil && !slices.Contains(custodians, first.Self.ID) {
			err = keys.Remove(shard)
		}
		if err != nil {
			return fmt.Errorf("deal out the opening key: %w", err)
		}
	}
	return nil
}

// From crowdNodes on, the nodes' folders have the manifest. The sealers would need minutes to send it to 30,000.
const crowdNodes = 1000

// dealManifest gives it to those. The nodes of a machine have links to one file.
func (f *founding) dealManifest() (err error) {
	if len(f.nodes) < crowdNodes {
		return nil
	}
	abridged, firstDirs := f.manifest.Abridged(), map[string]string{}
	for i := 0; i < len(f.nodes) && err == nil; i++ {
		machine, dir := filepath.Dir(f.nodes[i].Dir), filepath.Join(f.nodes[i].Path(DataDir), KeyDir)
		if first, written := firstDirs[machine]; written {
			err = setup.LinkManifest(vfs.Default, first, dir)
		} else {
			firstDirs[machine], err = dir, setup.WriteManifest(vfs.Default, dir, abridged)
		}
	}
	return err
}

// newSigners makes the sealers' signing keys.
func (f *founding) newSigners() (public []ed25519.PublicKey, err error) {
	public = make([]ed25519.PublicKey, len(f.sealers))
	for i := 0; i < len(public) && err == nil; i++ {
		public[i], err = f.sealers[i].NewSigner()
	}
	return public, err
}

// writeSigners completes the registry key with those.
func (f *founding) writeSigners() error {
	public, err := f.newSigners()
	if err != nil {
		return err
	}
	if f.key, err = verify.NewRegistryKey(f.manifest.Params, f.manifest.VerifyingKey, public); err != nil {
		return err
	}
	f.genesis.RegistryKey = f.key.Bytes()
	return nil
}

func (f *founding) writeSealerDisks() error {
	for _, p := range f.sealers {
		if err := sealer.Create(vfs.Default, p.Path(DataDir), &f.genesis); err != nil {
			return fmt.Errorf("create %v: %w", p.Self.ID, err)
		}
		if err := p.AllowFirstStart(time.Now()); err != nil {
			return err
		}
	}
	return nil
}

// commitPages gives each founding shard the commitment of its pages, which come by ascending slot.
func (f *founding) commitPages(ctx context.Context, progress func(done, total int), pages func(*wire.ShardState) []commitment.Change) error {
	shardsPerCheck := 128
	if f.genesis.Restored != nil {
		shardsPerCheck = 1 // Each has many pages, and so much of its slice in memory.
	}
	keys := setup.NewFolder(vfs.Default, f.sealers[0].Path(KeyDir), f.manifest, nil)
	groups := slices.Collect(slices.Chunk(f.genesis.Shards, shardsPerCheck))
	f.genesis.Terms = make([][]commitment.Point, len(f.genesis.Shards))
	return setup.EachShard(ctx, len(groups), progress, func(group uint32) error {
		shards, budget := groups[group], commitment.NewBudget(math.MaxInt32)
		jobs := make([]commitment.Job, len(shards))
		for i, s := range shards {
			slice, err := keys.Slice(s.Shard)
			if err != nil {
				return err
			}
			jobs[i] = commitment.Job{Prover: commitment.NewProver(slice, budget), Values: commitment.Vector{}.With(pages(&s))}
		}
		reports, err := commitment.Prepare(jobs)
		for i, report := range reports {
			shards[i].Data, f.genesis.Terms[int(group)*shardsPerCheck+i] = report.Data, report.Terms
		}
		return err
	})
}
