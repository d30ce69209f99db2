package volume

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/shardroot/shardroot/internal/archivist/objects"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/frame"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

// The files that a volume's folder has beside Pebble's.
const (
	unfinishedFile = "unfinished" // until its first epoch is whole
	summaryFile    = "summary"    // while it is closed, so that a start need not open it, and knows what it should have
	unreadFile     = "unread"     // from a failed read until a scrub passes
	nativeFile     = "native"     // unless a release without objects began it
	wrongFile      = "wrong"      // after it has lost something, or given something false, under good checksums
	remnantFile    = "remnant"    // if it was made for what was left of a damaged volume
)

const formatVersion = 1

var (
	// ErrDamaged means that a volume gave something that failed a check, or nothing. Ask another archive.
	ErrDamaged = errors.New("the volume is damaged")
	// ErrDeleted means that a volume has expired, or been replaced, since it was found.
	ErrDeleted = errors.New("the volume was deleted")
)

// A summary says how far a volume has come.
type summary struct {
	End uint64
	// BaseBytes were written for its first copy of each shard, and Bytes for all.
	BaseBytes, Bytes int64
	DiskBytes        int64
	Partial          wire.EpochSet
}

func (s *summary) Walk(c *codec.C) {
	c.Version(formatVersion)
	codec.Uint(c, &s.End)
	for _, bytes := range []*int64{&s.BaseBytes, &s.Bytes, &s.DiskBytes} {
		codec.Int(c, bytes)
	}
	s.Partial.Walk(c)
}

// A Volume is safe for concurrent use. It opens its database when that is needed.
type Volume struct {
	library *Library
	dir     string
	first   uint64
	run     *objects.Run
	native  bool
	remnant bool
	backlog *exporter // Export's
	// headFile is its Writer's.
	headFile headFile

	summary                atomic.Pointer[summary]
	unread, wrong, written atomic.Bool
	purged                 atomic.Bool
	changed                chan struct{}
	usedAt                 atomic.Int64 // zero while it is closed
	// owedEnd is the End in its summary file, or zero if it has none.
	owedEnd atomic.Uint64
	loadErr atomic.Pointer[error]
	patient atomic.Bool // its writes wait for room

	verdict  sync.Mutex // held to change unread
	failures atomic.Uint64

	mu       sync.RWMutex // held for reading to use db, and for writing to open or close it
	db       *pebble.DB
	salvaged bool // db was opened by salvage
	deleted  bool
}

// Epochs returns those that v has. There are none if it is new, or too damaged to say.
func (v *Volume) Epochs() wire.Epochs { return wire.Epochs{First: v.first, End: v.summary.Load().End} }

// Lost returns the later epochs that v once had, and of which its objects may still hold something.
func (v *Volume) Lost() wire.Epochs {
	end := v.Epochs().End
	return wire.Epochs{First: end, End: max(end, v.owedEnd.Load())}
}

// Partial returns the epochs in which v may lack a shard.
func (v *Volume) Partial() wire.EpochSet { return v.summary.Load().Partial }

// Complete returns its other epochs.
func (v *Volume) Complete() wire.EpochSet {
	s := v.summary.Load()
	return s.Partial.Lacks(wire.Epochs{First: v.first, End: s.End})
}

// Bytes returns about how much room v takes.
func (v *Volume) Bytes() int64 { return v.summary.Load().DiskBytes + v.run.Extent().LocalBytes }

// BudgetBytes is what v counts for against a disk budget. The objects that an upgrade has added,
// or that wait for a bucket, are left out. Otherwise either would cost the oldest epochs.
func (v *Volume) BudgetBytes() int64 {
	if !v.native || v.library.cfg.Shelf.HasBucket() {
		return v.summary.Load().DiskBytes
	}
	return v.Bytes()
}

// Damaged reports whether v has failed a check. It still gives what passes.
func (v *Volume) Damaged() bool { return v.unread.Load() || v.wrong.Load() }

// SetPurged says whether v has epochs that must go before its others do.
func (v *Volume) SetPurged(purged bool) { v.purged.Store(purged) }

// Doomed reports whether v is to be deleted once its epochs have been copied, for damage or for a purge.
func (v *Volume) Doomed() bool { return v.Damaged() || v.purged.Load() }

// Changed gets a value after v's objects have changed, or may need to. It is for one goroutine.
func (v *Volume) Changed() <-chan struct{} { return v.changed }

// Touch causes that.
func (v *Volume) Touch() {
	select {
	case v.changed <- struct{}{}:
	default:
	}
}

// BeingWritten reports whether v has a Writer.
func (v *Volume) BeingWritten() bool { return v.written.Load() }

func (v *Volume) path(name string) string { return v.library.cfg.FS.PathJoin(v.dir, name) }

// mark durably makes an empty file.
func (v *Volume) mark(name string) error {
	f, err := v.library.cfg.FS.Create(v.path(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(f.Close(), durable.SyncDir(v.library.cfg.FS, v.dir))
}

// remove durably deletes a file, if it is there.
func (v *Volume) remove(name string) error {
	if err := v.library.cfg.FS.Remove(v.path(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return durable.SyncDir(v.library.cfg.FS, v.dir)
}

// Condemn records that v has given something false, and returns that as an ErrDamaged.
func (v *Volume) Condemn(why error) error { return v.note(&v.wrong, wrongFile, why) }

// suspect is Condemn for a read that has failed, which may work again.
func (v *Volume) suspect(why error) error {
	v.verdict.Lock()
	defer v.verdict.Unlock()
	v.failures.Add(1)
	return v.note(&v.unread, unreadFile, why)
}

func (v *Volume) note(flag *atomic.Bool, file string, why error) error {
	if errors.Is(why, ErrDamaged) || durable.IsShortage(why) {
		return why
	}
	if !flag.Swap(true) {
		v.library.cfg.Log.Error("a volume is damaged, and stays until its epochs have been copied", "volume", v.dir, "err", why.Error())
		_ = v.mark(file) // Otherwise it is found again.
		v.Touch()
	}
	return fmt.Errorf("%w: %w", ErrDamaged, why)
}

// load finds out which epochs v has.
func (v *Volume) load() error {
	err := v.loadSummary()
	v.loadErr.Store(&err)
	return err
}

// MayPass reports whether err is the machine's fault, so that the bytes may be intact.
func MayPass(err error) bool {
	errno, ok := errors.AsType[syscall.Errno](err)
	return ok && errno != syscall.ENOENT
}

// Unopened returns why v's epochs are not known, or nil.
func (v *Volume) Unopened() error {
	if err := v.loadErr.Load(); err != nil && v.Epochs().End == v.first {
		return *err
	}
	return nil
}

func (v *Volume) loadSummary() error {
	found := new(summary)
	data, err := durable.ReadFile(v.library.cfg.FS, v.path(summaryFile))
	if err == nil {
		_, err = frame.Next(data, found)
	}
	if errors.Is(err, codec.ErrVersion) {
		return err
	} else if err == nil {
		v.owedEnd.Store(found.End)
		if v.summary.Store(found); !v.wrong.Load() {
			return nil
		}
	}
	if err := v.loadProgress(); v.native || !errors.Is(err, ErrDamaged) {
		return err
	}
	return v.loadProgress() // It is salvaged now.
}

// loadProgress takes the summary from the database.
func (v *Volume) loadProgress() error {
	return v.use(func(db *pebble.DB) error {
		found, err := v.findProgress(db)
		if err != nil {
			return err
		}
		found.DiskBytes = int64(db.Metrics().DiskSpaceUsage())
		v.summary.Store(found)
		return nil
	})
}

// setAside condemns a volume that has lost its last epochs, and notes up to which end it had them.
func (v *Volume) setAside(end uint64) {
	had := *v.summary.Load()
	_ = v.Condemn(fmt.Errorf("it has lost epochs %d to %d, which had been reported", had.End, end-1))
	had.End = end
	// Without the file, a restart lets the volume go once the epochs that it still has are copied.
	err := v.writeSummary(&had)
	if !v.native {
		err = errors.Join(err, v.loadProgress())
	}
	if err != nil {
		v.library.cfg.Log.Warn("a damaged volume could not be put in order", "volume", v.dir, "err", err)
	}
}

func (v *Volume) writeSummary(s *summary) error {
	v.owedEnd.Store(s.End)
	return durable.WriteFile(v.library.cfg.FS, v.path(summaryFile), frame.Append(nil, s))
}

// checkEpochs condemns v if one of its epochs has no root. Pebble takes damage in a log or
// its manifest for the end of that file, and forgets the rest without an error.
func (v *Volume) checkEpochs() error {
	has := v.Epochs()
	return v.iterate(&pebble.IterOptions{LowerBound: []byte{rootKind}, UpperBound: v.epochKey(rootKind, has.End)}, func(it *pebble.Iterator) error {
		missing := has.End - has.First
		for it.First(); it.Valid(); it.Next() {
			missing--
		}
		if missing != 0 && it.Error() == nil {
			return fmt.Errorf("%d of its epochs are missing", missing)
		}
		return nil
	})
}

// use lends read the database, and takes any error for damage. Calls must not nest.
func (v *Volume) use(read func(db *pebble.DB) error) error {
	for v.mu.RLock(); !v.isOpen(); v.mu.RLock() {
		v.mu.RUnlock()
		if err := v.openToRead(); err != nil {
			return err
		}
		v.library.trim()
	}
	defer v.mu.RUnlock()
	v.usedAt.Store(v.library.uses.Add(1))
	err := read(v.db)
	if err == nil || errors.Is(err, codec.ErrVersion) {
		return err
	}
	if _, ofSystem := errors.AsType[syscall.Errno](err); ofSystem || pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist) {
		return v.suspect(err)
	}
	return v.Condemn(err)
}

// isOpen reports whether db gives all that can be had. It is called with mu held.
func (v *Volume) isOpen() bool {
	return v.db != nil && (v.salvaged || !v.needsSalvage() || v.BeingWritten())
}

func (v *Volume) openToRead() (err error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.deleted {
		return ErrDeleted
	}
	for !v.isOpen() {
		_ = v.close() // It was only read.
		if v.salvaged = v.needsSalvage(); v.salvaged {
			v.db, err = v.salvage()
		} else {
			v.db, err = pebble.Open(v.dir, v.options(readOnly))
		}
		if err != nil {
			if err = v.suspect(err); v.salvaged || !v.needsSalvage() {
				return err
			}
		}
	}
	v.usedAt.Store(v.library.uses.Add(1))
	return nil
}

// close is called with mu held.
func (v *Volume) close() (err error) {
	if v.usedAt.Store(0); v.db != nil {
		err, v.db = v.db.Close(), nil
	}
	return err
}

// Scrub has Pebble check about so many bytes of v, from one of its keys on. It returns the key to go on from, or
// nil at the end. A whole pass without an error is the caller's reason to call Acquit.
func (v *Volume) Scrub(from []byte, budgetBytes int) (next []byte, err error) {
	if err := v.loadErr.Load(); err != nil && *err != nil {
		if err := v.load(); err != nil {
			return nil, err
		}
		v.Reconcile()
	}
	err = v.iterate(&pebble.IterOptions{LowerBound: from}, func(it *pebble.Iterator) error {
		for it.First(); it.Valid(); it.Next() {
			if budgetBytes <= 0 {
				next = bytes.Clone(it.Key())
				break
			}
			value, err := it.ValueAndErr()
			if budgetBytes -= len(it.Key()) + len(value); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil && next == nil {
		err = v.checkEpochs()
	}
	return next, err
}

// Failures counts the reads of v that have failed.
func (v *Volume) Failures() uint64 { return v.failures.Load() }

// Acquit clears a volume whose reads have failed only for a while. It is given
// the Failures from before the pass, since a later one may lie in a part that had been read.
func (v *Volume) Acquit(failures uint64) {
	v.verdict.Lock()
	defer v.verdict.Unlock()
	if v.Failures() == failures && v.unread.Swap(false) {
		_ = v.remove(unreadFile) // Otherwise the next start's scrub clears it again.
		v.Touch()
	}
}

func (v *Volume) iterate(o *pebble.IterOptions, read func(it *pebble.Iterator) error) error {
	return v.use(func(db *pebble.DB) error { return iterate(db, o, read) })
}

func iterate(db *pebble.DB, o *pebble.IterOptions, read func(it *pebble.Iterator) error) error {
	it, err := db.NewIter(o)
	if err != nil {
		return err
	}
	return errors.Join(read(it), it.Close())
}

func getBytes(db *pebble.DB, key []byte) ([]byte, error) {
	value, closer, err := db.Get(key)
	if err != nil {
		return nil, err
	}
	return bytes.Clone(value), closer.Close()
}

func get(db *pebble.DB, key []byte, into codec.Walker) error {
	value, err := getBytes(db, key)
	if err != nil {
		return err
	}
	return codec.Decode(value, into)
}

type access uint8

const (
	readOnly access = iota
	extend
	create
)

const (
	pebbleFormat           = pebble.FormatWALSyncChunks
	blockBytes, tableBytes = 32 << 10, 32 << 20
	// Each memtable has a log of its size, which stays on the disk to be used again.
	minMemTableBytes, maxMemTableBytes, memTableShare = 1 << 20, 16 << 20, 16
	// Following reads no rows, so it pays to leave flushedRuns before they are merged into a level of baseMemTables,
	// and to have each further level only levelRatio times as large. See journal/cheap-archive.md.
	flushedRuns, baseMemTables, levelRatio = 8, 16, 5
	// maxWriters are the follower's, its successor's and the one that fills gaps.
	maxWriters = 3
)

func (v *Volume) options(how access) *pebble.Options {
	cfg := &v.library.cfg
	log := &pebbleLog{volume: v, errors: rate.Sometimes{Interval: time.Minute}}
	o := &pebble.Options{
		FS: disk{cfg.FS, v}, Cache: v.library.cache, Logger: log, ReadOnly: how == readOnly, ErrorIfNotExists: how != create,
		FormatMajorVersion: pebbleFormat, MaxOpenFiles: cfg.Files / (maxOpen + maxWriters), DisableTableStats: true,
		MemTableSize:  uint64(min(max(cfg.MemoryBytes/memTableShare, minMemTableBytes), maxMemTableBytes)),
		EventListener: &pebble.EventListener{DataCorruption: func(info pebble.DataCorruptionInfo) { _ = v.suspect(info.Details) }},
		BlockPropertyCollectors: []func() pebble.BlockPropertyCollector{func() pebble.BlockPropertyCollector {
			return sstable.NewBlockIntervalCollector(epochProperty, epochMapper{}, nil)
		}},
	}
	for i := range o.Levels {
		if o.Levels[i].BlockSize, o.TargetFileSizes[i] = blockBytes, tableBytes; 0 < i && i < len(o.Levels)-2 {
			// These levels have few of the bytes, and write each many times.
			o.Levels[i].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
		}
	}
	o.L0CompactionThreshold, o.L0StopWritesThreshold = 2*flushedRuns, 4*flushedRuns // Pebble halves the first.
	o.LBaseMaxBytes, o.Experimental.LevelMultiplier = baseMemTables*int64(o.MemTableSize), levelRatio
	o.CompactionConcurrencyRange = func() (lower, upper int) { return 1, max(1, cfg.Cores) }
	return o
}

type pebbleLog struct {
	volume *Volume
	errors rate.Sometimes // A compaction that fails is tried again at once.
}

func (*pebbleLog) Infof(string, ...any) {}

func (l *pebbleLog) Errorf(format string, args ...any) {
	l.errors.Do(func() { l.volume.library.cfg.Log.Warn(fmt.Sprintf(format, args...), "volume", l.volume.dir) })
}

func (l *pebbleLog) Fatalf(format string, args ...any) {
	l.volume.library.cfg.Fail(fmt.Errorf("%s: %s", l.volume.dir, fmt.Sprintf(format, args...)))
}
