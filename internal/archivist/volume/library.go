// Package volume stores an archive's epochs.
//
// A Volume has a run of epochs without a gap. It starts with a copy of every live record, so it needs no
// other volume, and expiry deletes it whole. It has each epoch twice: as immutable objects, and in a Pebble
// database that is their index, and serves all reads. Either can be made again from the other.
// An epoch is in a volume once Commit has returned, and what an unfinished one has written is never read.
//
// An epoch may lack the records of some shards. Rows in their ranges are then unchecked, and are not
// served until a later epoch has checked every page of the shard.
package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/archivist/objects"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

const (
	// maxOpen is how many volumes stay open for reading, beside those that are being written.
	maxOpen = 4
	// Writing waits while less than reserveBytes is free, or one part in reserveShare of a small
	// disk. That leaves room for the flushes and compactions that are under way.
	reserveBytes, reserveShare = 1 << 30, 8

	deletedSuffix = ".deleted"
)

// ErrFull means that the disk is short of room. Try again later.
var ErrFull = errors.New("the disk is full")

// Config is what a Library needs.
type Config struct {
	FS          vfs.FS
	Dir         string
	Shelf       *objects.Shelf
	ObjectsDir  string // the shelf's folder
	Params      scheme.Params
	MemoryBytes int64 // for caches and unflushed writes
	// Writers keep up to EditBytes of their pages' latest edits, and StagedBytes of rows that are yet to be exported. Both save only time.
	EditBytes, StagedBytes int64
	Files                  int // the most to hold open
	Cores                  int
	Log                    *slog.Logger
	// Fail ends the process after a failed write to a log, whose outcome is unknown (R13).
	Fail func(error)
}

// A Library holds the volumes in one folder. It is safe for concurrent use.
type Library struct {
	cfg   Config
	cache *pebble.Cache
	// ctx ends the reads of objects, at Stop.
	ctx  context.Context
	stop func()
	uses atomic.Int64 // orders the uses of volumes
	// awaitingRoom counts the writes that have found the disk full.
	awaitingRoom atomic.Int64
	// refusesFiles is the result of the last probe.
	refusesFiles atomic.Bool
	probing      sync.Mutex

	editBytes, stagedBytes allowance

	mu      sync.Mutex
	volumes []*Volume // by ascending first epoch; replaced and never changed
	made    uint64    // the highest number in a volume's name
}

// Open finds the volumes in a folder. Of those that were closed it reads only the summaries.
func Open(cfg Config) (*Library, error) {
	if err := durable.MakeDir(cfg.FS, cfg.Dir); err != nil {
		return nil, err
	}
	names, err := cfg.FS.List(cfg.Dir)
	if err != nil {
		return nil, err
	}
	s := &Library{cfg: cfg, cache: pebble.NewCache(cfg.MemoryBytes / 2)}
	s.editBytes.leftBytes.Store(cfg.EditBytes)
	s.stagedBytes.leftBytes.Store(cfg.StagedBytes)
	s.ctx, s.stop = context.WithCancel(context.Background())
	for _, name := range names {
		if err := s.load(name); err != nil {
			return nil, errors.Join(fmt.Errorf("volume %s: %w", name, err), s.Close())
		}
	}
	return s, nil
}

func (s *Library) newVolume(first, number uint64) *Volume {
	name := objects.RunName(first, number)
	v := &Volume{library: s, dir: s.cfg.FS.PathJoin(s.cfg.Dir, name), first: first, run: s.cfg.Shelf.Run(name), native: true, changed: make(chan struct{}, 1)}
	v.summary.Store(&summary{End: first})
	v.headFile.init(v)
	return v
}

func (s *Library) load(name string) error {
	path := s.cfg.FS.PathJoin(s.cfg.Dir, name)
	if strings.HasSuffix(name, deletedSuffix) {
		return s.cfg.FS.RemoveAll(path)
	}
	first, number, ok := objects.ParseRunName(name)
	if !ok {
		return nil // It is somebody else's, such as lost+found.
	}
	v := s.newVolume(first, number)
	s.made = max(s.made, number)
	files, err := s.cfg.FS.List(path)
	if err == nil && (len(files) == 0 || slices.Contains(files, unfinishedFile)) {
		return s.erase(path)
	}
	v.native, v.remnant = slices.Contains(files, nativeFile), slices.Contains(files, remnantFile)
	v.unread.Store(slices.Contains(files, unreadFile))
	v.wrong.Store(slices.Contains(files, wrongFile))
	if err := v.load(); errors.Is(err, codec.ErrVersion) {
		return fmt.Errorf("run the release that wrote it: %w", err)
	}
	if v.owedEnd.Load() == 0 || v.Damaged() {
		_ = v.run.ListFolder() // It is tried again with the bucket.
		v.Reconcile()
	}
	s.add(v)
	return nil
}

// Adopt adds a volume for a run that has been listed, and has no index. It is damaged until its epochs have been copied.
// The lender is empty for this archive's own. Another's run may have the name of one of those.
func (s *Library) Adopt(run *objects.Run, lender string) {
	first, number, _ := objects.ParseRunName(run.Name())
	v := s.newVolume(first, number)
	v.run, v.dir = run, v.dir+lender
	v.Reconcile()
	s.add(v)
}

func (s *Library) add(v *Volume) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.volumes = append(slices.Clone(s.volumes), v)
	slices.SortStableFunc(s.volumes, func(a, b *Volume) int { return cmp.Compare(a.first, b.first) })
}

// All returns the volumes, by ascending first epoch. Their epochs may overlap.
func (s *Library) All() []*Volume {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.volumes
}

// Having returns the volumes that have all of some epochs. The undamaged come first, and among equals those that lack no shard.
func (s *Library) Having(first, last uint64) []*Volume {
	var ranks [4][]*Volume
	for _, v := range slices.Backward(s.All()) {
		if has := v.Epochs(); !has.Has(first) || !has.Has(last) {
			continue
		}
		rank := 0
		if v.Damaged() {
			rank += 2
		}
		if v.Partial().Has(last) {
			rank++
		}
		ranks[rank] = append(ranks[rank], v)
	}
	return slices.Concat(ranks[:]...)
}

// Find returns the first volume Having an epoch, or nil.
func (s *Library) Find(epoch uint64) *Volume {
	if all := s.Having(epoch, epoch); len(all) > 0 {
		return all[0]
	}
	return nil
}

// Expect is given the epochs that were reported before this start, and is called before a volume is extended.
// If the objects are lost too, or out of reach, nothing on the disk tells a log that is damaged from one that a power
// cut has torn, but a torn one has all that was reported. So a volume that was left open, and is followed by missing epochs, is damaged.
func (s *Library) Expect(reported wire.EpochSet) {
	for _, missing := range reported.Without(s.Epochs(func(*Volume) bool { return true })) {
		var before *Volume
		for _, v := range s.All() {
			if end := v.Epochs().End; v.owedEnd.Load() == 0 && !v.BeingWritten() && end <= missing.First && (before == nil || end >= before.Epochs().End) {
				before = v
			}
		}
		// One that has no epochs could not be opened, which may pass.
		if before != nil && before.Epochs().End > before.first {
			before.setAside(missing.End)
		}
	}
}

// Unopened returns those of the reported epochs that no volume is known to have, and that one which cannot be opened for now may.
func (s *Library) Unopened(reported wire.EpochSet) (epochs wire.EpochSet, why error) {
	for _, v := range slices.Backward(s.All()) {
		if err := v.Unopened(); MayPass(err) {
			epochs, why = reported.Within(wire.Epochs{First: v.first, End: wire.NoEpoch}), errors.Join(why, err)
		}
	}
	return epochs.Without(s.Epochs(func(*Volume) bool { return true })), why
}

// Reopen tries each volume again that did not open. reported is as for Expect.
func (s *Library) Reopen(reported wire.EpochSet) {
	for _, v := range s.All() {
		if v.Unopened() != nil && v.load() == nil {
			s.Expect(reported)
		}
	}
}

// Epochs returns those of the volumes that count.
func (s *Library) Epochs(counts func(*Volume) bool) wire.EpochSet {
	var all []wire.Epochs
	for _, v := range s.All() {
		if counts(v) {
			all = append(all, v.Epochs())
		}
	}
	return wire.SetOf(all...)
}

// Complete is Epochs without those in which every such volume lacks a shard.
func (s *Library) Complete(counts func(*Volume) bool) wire.EpochSet {
	var all []wire.Epochs
	for _, v := range s.All() {
		if counts(v) {
			all = append(all, v.Complete()...)
		}
	}
	return wire.SetOf(all...)
}

// Last returns the volume with the newest epoch, or nil if none has any.
func (s *Library) Last() (last *Volume) {
	for _, v := range s.All() {
		if has := v.Epochs(); has.End > has.First && (last == nil || has.End >= last.Epochs().End) {
			last = v
		}
	}
	return last
}

// Bytes returns the room that the volumes take.
func (s *Library) Bytes() (bytes int64) {
	for _, v := range s.All() {
		bytes += v.Bytes()
	}
	return bytes
}

// Room returns ErrFull while nothing may be written. The heads go first, since they save only time.
func (s *Library) Room() error {
	if !s.isFull() {
		return nil
	}
	for _, v := range s.All() {
		v.headFile.drop()
	}
	return ErrFull
}

func (s *Library) isFull() bool {
	if s.awaitingRoom.Load() > 0 || s.refusesFiles.Load() && s.probe() { // A file system that cannot say, or that has a quota, is full when a write says so.
		return true
	}
	usage, err := s.cfg.FS.GetDiskUsage(s.cfg.Dir)
	return err == nil && usage.AvailBytes < reserveOf(usage)
}

// maySpare is HasRoomFor, but gives a file system that cannot say the benefit of the doubt.
func (s *Library) maySpare(bytes int64) bool {
	_, err := s.cfg.FS.GetDiskUsage(s.cfg.Dir)
	return err != nil || s.HasRoomFor(bytes)
}

// HasRoomFor reports whether so many bytes are known to be free, beside twice the reserve.
func (s *Library) HasRoomFor(bytes int64) bool {
	usage, err := s.cfg.FS.GetDiskUsage(s.cfg.Dir)
	return err == nil && usage.AvailBytes > 2*reserveOf(usage)+uint64(bytes)
}

func reserveOf(disk vfs.DiskUsage) uint64 { return min(reserveBytes, disk.TotalBytes/reserveShare) }

// RoomToCatchUp returns ErrFull while only new epochs may be added to the objects' home.
// Following comes first, so it keeps a share of the disk, or room for the archive to double if that is less.
func (s *Library) RoomToCatchUp() error {
	if s.cfg.Shelf.HasBucket() {
		return nil
	}
	usage, err := s.cfg.FS.GetDiskUsage(s.cfg.ObjectsDir)
	if err == nil && usage.AvailBytes < max(2*reserveOf(usage), min(usage.TotalBytes/reserveShare, uint64(s.Bytes()))) {
		return ErrFull
	}
	return s.Room()
}

// roomToOpen is Room before Pebble opens a volume for writing. It would hang or end the process if it
// could make no files, and free bytes say nothing of inodes or quotas.
func (s *Library) roomToOpen() error {
	if s.probe() {
		return ErrFull
	}
	return s.Room()
}

// probe reports whether the disk refuses as many new files as Pebble needs for that.
func (s *Library) probe() (refused bool) {
	const files = 8
	s.probing.Lock()
	defer s.probing.Unlock()
	dir := s.cfg.FS.PathJoin(s.cfg.Dir, "probe"+deletedSuffix)
	err := s.cfg.FS.MkdirAll(dir, 0o700)
	for i := 0; i < files && err == nil; i++ {
		var f vfs.File
		if f, err = s.cfg.FS.Create(s.cfg.FS.PathJoin(dir, fmt.Sprint(i)), vfs.WriteCategoryUnspecified); err == nil {
			_, err = f.Write([]byte{0})
			err = errors.Join(err, f.Close())
		}
	}
	_ = s.cfg.FS.RemoveAll(dir) // Otherwise the next start does.
	s.refusesFiles.Store(durable.IsFull(err))
	return durable.IsFull(err)
}

// Create makes a volume whose first epoch is yet to be written. Until then a restart deletes it.
func (s *Library) Create(first uint64) (*Writer, error) { return s.create(first, false) }

// CreateRemnant is Create for a volume that may be given wrong pages, and so counts as damaged from the start.
func (s *Library) CreateRemnant(first uint64) (*Writer, error) { return s.create(first, true) }

// IsRemnant reports whether CreateRemnant made v.
func (v *Volume) IsRemnant() bool { return v.remnant }

func (s *Library) create(first uint64, remnant bool) (*Writer, error) {
	if err := s.roomToOpen(); err != nil {
		return nil, err
	}
	s.mu.Lock()
	// A bucket may have the runs of a disk that was lost, and the clock keeps their names from being used again.
	s.made = max(s.made+1, uint64(max(0, time.Now().UnixMicro())))
	v := s.newVolume(first, s.made)
	s.mu.Unlock()
	err := durable.MakeDir(s.cfg.FS, v.dir)
	if err == nil {
		err = v.mark(unfinishedFile)
	}
	if err == nil {
		err = v.mark(nativeFile)
	}
	if err == nil && remnant {
		v.remnant = true
		v.wrong.Store(true)
		err = errors.Join(v.mark(wrongFile), v.mark(remnantFile))
	}
	if err == nil {
		v.db, err = pebble.Open(v.dir, v.options(create))
	}
	if err != nil {
		return nil, errors.Join(err, s.erase(v.dir))
	}
	v.written.Store(true)
	v.patient.Store(true)
	v.headFile.open()
	s.add(v)
	return v.newWriter(first), nil
}

// Delete removes a volume's index for good, unless it is being written. The caller sees to its objects.
func (s *Library) Delete(v *Volume) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.written.Load() || v.deleted {
		return nil
	}
	v.deleted = true
	_ = v.close() // Nothing in it is wanted.
	s.mu.Lock()
	s.volumes = slices.DeleteFunc(slices.Clone(s.volumes), func(other *Volume) bool { return other == v })
	s.mu.Unlock()
	return s.erase(v.dir)
}

// erase renames a folder first, so that a crash leaves nothing that looks like a damaged volume.
func (s *Library) erase(dir string) error {
	if err := s.cfg.FS.Rename(dir, dir+deletedSuffix); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := durable.SyncDir(s.cfg.FS, s.cfg.Dir); err != nil {
		return err
	}
	return s.cfg.FS.RemoveAll(dir + deletedSuffix)
}

// trim closes the volumes that were read longest ago, and are not being read now.
func (s *Library) trim() {
	type use struct {
		volume *Volume
		at     int64
	}
	var open []use
	for _, v := range s.All() {
		if at := v.usedAt.Load(); at != 0 && !v.written.Load() {
			open = append(open, use{v, at})
		}
	}
	slices.SortFunc(open, func(a, b use) int { return cmp.Compare(a.at, b.at) })
	for _, u := range open[:max(0, len(open)-maxOpen)] {
		if v := u.volume; v.mu.TryLock() {
			if !v.written.Load() {
				_ = v.close() // It was only read.
			}
			v.mu.Unlock()
		}
	}
}

// Stop ends the reads that wait for a bucket.
func (s *Library) Stop() { s.stop() }

// Close closes every volume. No other call may overlap or follow it.
func (s *Library) Close() (err error) {
	for _, v := range s.All() {
		v.headFile.drop()
		err = errors.Join(err, v.close())
	}
	s.stop()
	s.cache.Unref()
	return err
}
