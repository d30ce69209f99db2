// Package archivist runs an archive: a process outside every quorum that pulls each sealed epoch of
// a range of keys, checks it against the signed root, keeps it for the retention, and proves reads of it.
//
// One routine, in pull.go, adds an epoch to a volume, and trusts nobody whom it asks. With it the
// follower keeps up with the nodes, and the filler gets from other archives what this one has missed
// or lost. Each epoch is also kept as objects, in a folder or a bucket, from which a lost index is pulled again.
// Nothing waits for an archive but the window, which stays open for it within the hold (R18).
package archivist

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/shardroot/shardroot/internal/archivist/objects"
	"github.com/shardroot/shardroot/internal/archivist/volume"
	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/crypto/setup"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads"
	"github.com/shardroot/shardroot/internal/node/statements"
	"github.com/shardroot/shardroot/internal/sys/bucket"
	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/internal/sys/line"
	"github.com/shardroot/shardroot/internal/sys/wait"
	"github.com/shardroot/shardroot/verify"
)

// defaultVolumeBytes keeps a small registry from having many volumes.
const defaultVolumeBytes = 1 << 30

// The parts of Config.MemoryBytes, in sixteenths. The rest is for the followed shards' lists and keys.
const (
	libraryShare = 3
	editsShare   = 1
	stagedShare  = 1
	openersShare = 2
	termsShare   = 1
	listsShare   = 1
	pullsShare   = 2
	shardsShare  = 16 - libraryShare - editsShare - stagedShare - openersShare - termsShare - listsShare - pullsShare
)

// followedShardBytes is what it takes to follow the smallest shard.
const followedShardBytes = 6 << 10

// NeededBytes returns the least Config.MemoryBytes for so many shards.
func NeededBytes(shards int) int64 { return int64(shards) * followedShardBytes * 16 / shardsShare }

// OutsideBytes returns how much of a Config.MemoryBytes may lie outside Go's heap.
func OutsideBytes(memoryBytes int64) int64 {
	if !volume.OutsideHeap {
		return 0
	}
	return memoryBytes / 16 * libraryShare
}

// Config is what an Archive needs of its process. The functions are called from any goroutine.
type Config struct {
	Self     wire.Peer
	Settings wire.Settings
	Keys     *setup.Folder
	// Dir is a folder of FS for the volumes' indexes, and ObjectsDir one for their objects.
	FS              vfs.FS
	Dir, ObjectsDir string
	// Bucket, unless nil, is where the objects go from there.
	Bucket bucket.Store
	// LeftBuckets are those that the archive had before.
	LeftBuckets []bucket.Store
	// VolumeBytes, unless zero, is the least that a volume takes before the next is begun.
	VolumeBytes int64
	// WeighedBytes, unless zero, is the size from which that also waits until most of its rows are dead.
	WeighedBytes int64

	MemoryBytes  int64
	Cores, Files int
	Log          *slog.Logger

	// Call sends a request to a peer, and waits for a bounded time.
	Call func(to wire.Peer, request wire.Message) (wire.Message, error)
	// Learn is told where peers are, and Hear who the sealers are. Sealers returns those.
	Learn   func([]wire.PeerInfo)
	Hear    func(*wire.Introduction)
	Sealers func() []wire.PeerInfo
	// Fits returns an error if so many shards need more memory.
	Fits func(shards int) error
	// Lost has those that the operator has called gone for good. They count as if they had renewed the lease.
	Lost []wire.Peer
	// Uptime is machine.Env's, which goes on while the machine sleeps.
	Uptime func() time.Duration
	// HandedOver, unless nil, is shown the key of a later root log, if the backup has one.
	HandedOver func(*verify.RegistryKey)
	// Fail ends the process (R13).
	Fail func(error)
}

// An Archive is safe for concurrent use. During Run it serves what it has, and adds to it.
type Archive struct {
	cfg     Config
	params  scheme.Params
	checker *commitment.Checker
	key     atomic.Pointer[verify.RegistryKey]
	library *volume.Library
	shelf   *objects.Shelf
	backups backups
	charter atomic.Pointer[wire.Hash] // of the one that is stored, or nil
	peers   peers
	// rootsGone, unless nil, has the epochs whose roots no sealer has.
	rootsGone atomic.Pointer[wire.EpochSet]

	statements      *statements.Holder
	storedStatement atomic.Pointer[statements.Held] // the newest that is on the disk

	// directory is the sealers' last word. It is nil until one has answered, and then always lists this archive.
	directory atomic.Pointer[wire.Archives]
	reported  atomic.Bool // the last report was answered
	// next is the epoch that the follower is at, and oldest the first that the retention leaves.
	next, oldest atomic.Uint64
	// awaited is the first epoch that lacks a shard which may yet come, or wire.NoEpoch.
	awaited    atomic.Uint64
	overBudget atomic.Bool
	urge       chan struct{} // asks for a report now
	attempts   atomic.Pointer[attempts]

	lease lease

	vouching      vouching
	reread        chan struct{}
	expiredBefore atomic.Uint64 // upkeep.expired, which is stored before oldest
	purgedBefore  atomic.Uint64 // upkeep.purged

	// Whatever looks for a shard decodes the layout of all, so only so many readers and other archives may at once.
	// To list all commitments takes ten times as much, and is done by one at a time.
	finding   *line.Line
	answering chan struct{}
	listing   sync.Mutex

	turns   *line.Line
	terms   *commitment.Budget
	roots   *cache[uint64, *reads.Root]
	cuts    *cache[cutName, *cut]
	lists   *cache[listName, *volume.List]
	openers *cache[uint32, *opener]

	// Reads wait for informed, until the sealers have said what expired while the archive was down, or have failed to.
	informed   context.Context
	admitReads func()

	proofs, storedEpochs, pulledBytes, scrubbedBytes, badReplies atomic.Uint64
}

// Open returns the archive that a folder holds, which may be empty.
func Open(cfg Config) (*Archive, error) {
	key, err := verify.ParseRegistryKey(cfg.Settings.RegistryKey)
	if err != nil {
		return nil, fmt.Errorf("archivist: %w", err)
	}
	const smallCacheBytes = 2 << 20
	part := cfg.MemoryBytes / 16
	cfg.VolumeBytes, cfg.WeighedBytes = cmp.Or(cfg.VolumeBytes, defaultVolumeBytes), cmp.Or(cfg.WeighedBytes, defaultVolumeBytes)
	a := &Archive{
		cfg: cfg, params: key.Params(), checker: cfg.Keys.Checker(), urge: make(chan struct{}, 1), reread: make(chan struct{}, 1),
		finding: line.New(cfg.Cores), answering: make(chan struct{}, cfg.Cores),
		turns:   line.New(cfg.Cores),
		terms:   commitment.NewBudget(part * termsShare),
		roots:   newCache[uint64, *reads.Root](smallCacheBytes, nil),
		cuts:    newCache[cutName, *cut](smallCacheBytes, nil),
		lists:   newCache[listName, *volume.List](part*listsShare, nil),
		openers: newCache[uint32](part*openersShare, (*opener).Close),
	}
	a.key.Store(key)
	a.awaited.Store(wire.NoEpoch)
	a.shelf = objects.NewShelf(bucket.NewFolder(cfg.FS, cfg.ObjectsDir), cfg.Bucket, objects.LastLog(key), cfg.Self)
	a.backups.open()
	a.statements = statements.Open(cfg.FS, cfg.Dir, cfg.Log)
	if durable.SyncDir(cfg.FS, cfg.Dir) == nil { // The last process may have died before it made the file's name durable.
		a.storedStatement.Store(a.statements.Annexed())
	}
	a.informed, a.admitReads = context.WithCancel(context.Background())
	a.openLease()
	saved, _ := a.savedLimits()
	a.enforce(saved)
	a.library, err = volume.Open(volume.Config{
		FS: cfg.FS, Dir: cfg.Dir, Shelf: a.shelf, ObjectsDir: cfg.ObjectsDir, Params: a.params, Cores: cfg.Cores, Files: cfg.Files, Log: cfg.Log, Fail: cfg.Fail,
		MemoryBytes: part * libraryShare, EditBytes: part * editsShare, StagedBytes: part * stagedShare,
	})
	return a, err
}

// Run follows the registry until ctx ends.
func (a *Archive) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	context.AfterFunc(ctx, a.library.Stop)
	running.Go(func() { a.scrub(ctx) })
	running.Go(func() { a.keepLease(ctx) })
	running.Go(func() { a.storeStatements(ctx) })
	running.Go(func() { a.watchForHandover(ctx) })
	for warnings := newWarnings(); a.askDirectory(&wire.ArchivesRequest{}) != nil; {
		warnings.Do(func() { a.cfg.Log.Warn("waiting for a sealer that knows this archive") })
		a.admitReads()
		if !wait.For(ctx, a.pause()) {
			return
		}
	}
	a.library.Expect(a.directory.Load().Find(a.cfg.Self).Kept)
	f, u := a.newFollower(), a.newUpkeep()
	running.Go(func() { f.run(ctx) })
	running.Go(func() { u.run(ctx) })
	running.Go(func() { a.rereadWhenAsked(ctx) })
	running.Go(func() { a.keepCharter(ctx) })
	running.Go(func() { a.keepKey(ctx) })
	running.Go(func() { a.keepRoots(ctx) })
}

// Close ends an Archive that no longer runs or serves.
func (a *Archive) Close() error { return a.library.Close() }

// pause is how long to wait for an epoch, or after a failure.
func (a *Archive) pause() time.Duration {
	return min(a.cfg.Settings.EpochInterval/4, 250*time.Millisecond)
}

func newWarnings() *rate.Sometimes { return &rate.Sometimes{Interval: time.Minute} }

// end returns the epoch after the newest that is stored, or zero.
func (a *Archive) end() uint64 {
	if last := a.library.Last(); last != nil {
		return last.Epochs().End
	}
	return 0
}

func isSound(v *volume.Volume) bool { return !v.Damaged() }
func isAny(*volume.Volume) bool     { return true }

// lagBeats is how far an archive may be behind, and still count as following.
const lagBeats = 2 * wire.ReportEpochs

// InService reports whether the sealers still take this archive's reports.
func (a *Archive) InService() bool { return a.reported.Load() }

// ErrTwin ends an archive whose recorded address leads to a copy of it. Both would report, and store objects, under one name.
var ErrTwin = errors.New("another process runs as this archive")

// Recorded returns this archive as the sealers last listed it, which may be at another address than its folder has.
func (a *Archive) Recorded() wire.PeerInfo {
	if d := a.directory.Load(); d != nil {
		return d.Find(a.cfg.Self).PeerInfo
	}
	return wire.PeerInfo{}
}

// Ready returns why the archive could not stand in for another, or nil. While it has a lease, it serves what it has all the same.
func (a *Archive) Ready() error {
	switch d, end := a.directory.Load(), a.end(); {
	case a.library.Room() != nil:
		return httpwire.Errorf(httpwire.Stale, "this archive's disk is full")
	case d == nil || end == 0:
		return httpwire.Errorf(httpwire.Recovering, "this archive has yet to hear from a sealer, or to copy its first epoch")
	case end+a.cfg.Settings.EpochsFor(lagBeats) <= d.Epoch:
		return httpwire.Errorf(httpwire.Stale, "this archive is at epoch %d, and the registry at %d", end-1, d.Epoch)
	case len(a.sources(a.withoutDown(d))) > 0:
		return httpwire.Errorf(httpwire.Recovering, "this archive has yet to copy past epochs from the others")
	}
	if err := a.leaseRefusal(); err != nil {
		return httpwire.Errorf(httpwire.Stale, "%v", err)
	}
	return nil
}

// Stats are an archive's figures. The totals are since Open.
type Stats struct {
	// Serving says that it has a lease.
	Serving                                                      bool
	Volumes                                                      int
	Bytes                                                        int64
	Proofs, StoredEpochs, PulledBytes, ScrubbedBytes, BadReplies uint64
	// Backup is as in the last report. LostObjects were found damaged or missing.
	Backup      wire.Backup
	LostObjects uint64
}

// Stats returns the archive's figures.
func (a *Archive) Stats() Stats {
	return Stats{
		Serving: a.leaseRefusal() == nil,
		Volumes: len(a.library.All()), Bytes: a.library.Bytes(), Proofs: a.proofs.Load(), StoredEpochs: a.storedEpochs.Load(),
		PulledBytes: a.pulledBytes.Load(), ScrubbedBytes: a.scrubbedBytes.Load(), BadReplies: a.badReplies.Load(),
		Backup: *a.backups.last.Load(), LostObjects: a.backups.lostObjects.Load(),
	}
}
