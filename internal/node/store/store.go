// Package store keeps a node's shards: their records, their pages, and their
// history over the proof window.
//
// A Version is the immutable state of one shard after one batch. Apply makes
// the next Version in memory, and Commit moves a sealed one to disk. Pages
// exist only in memory. The disk holds two kinds of row:
//
//   - A record row says what a key's value was after a batch. It does not name
//     the shard, so a split moves nothing. Only sealed history is written, so a
//     row may be missing but is never false.
//   - A step row says how a Commit changed a shard's page list.
//
// Memory has one sheet for each slot, from which recent versions of its page can
// be recalled. Every page that is read, from there or from disk, is hashed and
// compared with its slot, and every value with its hash, so that no fault of the
// disk and no wrong guess gives a wrong answer.
//
// All methods are safe for concurrent use, except that one shard's Commit, Drop
// and Rebuild calls must follow each other.
package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/node/store/engine"
)

var (
	// ErrNotFound means that the store has nothing of the shard.
	ErrNotFound = errors.New("the shard is not stored here")
	// ErrNotKept means that the version was never committed here, or has been
	// pruned. Ask another replica.
	ErrNotKept = errors.New("that version of the shard is not kept")
	// ErrBusy means that too many proofs are waiting for the disk. Ask another replica.
	ErrBusy = errors.New("too many reads are waiting for the disk")
	// ErrDamaged means that stored data is unreadable or wrong. Repair the
	// shard from a peer.
	ErrDamaged = engine.ErrDamaged
	// ErrDiskFull means that the call changed nothing for lack of room. Repeat
	// it later.
	ErrDiskFull = engine.ErrDiskFull
)

const (
	formatVersion      = 1
	defaultMemoryBytes = 256 << 20
	// The shares of Options.MemoryBytes. Sheets get the rest, and what they leave
	// of it goes to history, up to its share.
	enginePercent  = 20
	maxEngineBytes = 1536 << 20
	placesPercent  = 7
	historyPercent = 15
)

// Options configure a Store.
type Options struct {
	Params scheme.Params
	// PageRecords is how many records a page holds before it splits. It must be
	// the same on every replica.
	PageRecords int
	// MemoryBytes bounds caches and write buffers; garbage that awaits the
	// collector comes on top. Zero means 256 MiB. Writes are fastest when it
	// has 130 bytes and one and a half times the key's length for each record.
	MemoryBytes int64
	// Log, if not nil, is told of damage and of a full disk.
	Log *slog.Logger
	// Failed, if not nil, is called once, from any goroutine, when a write or
	// fsync fails for any reason but lack of room (R13). Every later Commit and
	// Flush returns that error.
	Failed func(error)
}

// A Store holds the shards of one node.
type Store struct {
	params      scheme.Params
	pageRecords int
	db          *engine.DB
	shelf       shelf
	pageReads   atomic.Uint64
	valueSeeks  atomic.Uint64
	readers     readerQueue

	// holding is held while a version is read to be held.
	holding sync.Mutex
	// tidying is held while rows are removed or replaced, so that what must be
	// kept does not grow meanwhile. It is taken before mu.
	tidying sync.Mutex
	mu      sync.Mutex
	shards  map[uint32]*history
}

func engineBytes(memoryBytes int64) int64 { return min(memoryBytes*enginePercent/100, maxEngineBytes) }

// OffHeapBytes returns how much of Options.MemoryBytes the Go runtime does not
// see, and so does not count towards its memory limit.
func OffHeapBytes(memoryBytes int64) int64 { return engine.OffHeapBytes(engineBytes(memoryBytes)) }

// Open opens or creates the store in dir. Of a damaged store it keeps what is
// readable; Load finds out which shards have lost something.
func Open(fs vfs.FS, dir string, options Options) (*Store, error) {
	if err := options.Params.Validate(); err != nil {
		return nil, fmt.Errorf("store: %w", err)
	}
	if options.PageRecords < 1 {
		return nil, fmt.Errorf("store: pages of %d records are impossible", options.PageRecords)
	}
	if options.Failed == nil {
		options.Failed = func(error) {}
	}
	memoryBytes := cmp.Or(options.MemoryBytes, defaultMemoryBytes)
	db, err := engine.Open(fs, dir, engine.Options{
		MemoryBytes: engineBytes(memoryBytes),
		Prefix:      rowPrefix,
		Tag:         rowTag,
		PlacesBytes: memoryBytes * placesPercent / 100,
		Log:         cmp.Or(options.Log, slog.New(slog.DiscardHandler)),
		Failed:      options.Failed,
	})
	if err != nil {
		return nil, fmt.Errorf("store: %w", err)
	}
	s := &Store{
		params: options.Params, pageRecords: options.PageRecords,
		db: db, readers: newReaderQueue(memoryBytes),
		shelf: shelf{
			fullBytes:         memoryBytes*(100-placesPercent)/100 - engineBytes(memoryBytes),
			historyLimitBytes: memoryBytes * historyPercent / 100,
			byShard:           map[uint32]*binder{},
		},
	}
	s.shelf.limitBytes.Store(s.shelf.fullBytes)
	if err := s.readSalvaging(s.start); err != nil {
		return nil, fmt.Errorf("store: %w", errors.Join(err, db.Close()))
	}
	return s, nil
}

func (s *Store) start() error {
	if err := s.checkFormat(); err != nil {
		return err
	}
	return s.readHistories()
}

// checkFormat refuses a store of another format or registry, which would
// otherwise look damaged and be overwritten, and labels a new one.
func (s *Store) checkFormat() error {
	want, found := append([]byte{formatVersion}, s.params.ID[:]...), false
	err := s.db.Read([]byte{formatRow}, []byte{formatRow + 1}, func(it *pebble.Iterator) error {
		if found = it.First(); found && !bytes.Equal(it.Value(), want) {
			return fmt.Errorf("its format and registry are %x, want %x", it.Value(), want)
		}
		return nil
	})
	if err != nil || found {
		return err
	}
	return s.db.Write(0, func(b *pebble.Batch) error { return b.Set([]byte{formatRow}, want, nil) })
}

// Close releases the store. Commits since the last Flush may be lost.
func (s *Store) Close() error { return s.db.Close() }

// Flush makes all earlier Commits durable.
func (s *Store) Flush() error { return s.db.Flush() }

// Full reports whether Commit and Flush are being refused for lack of room. It
// turns false by itself once there is room.
func (s *Store) Full() bool { return s.db.Full() }

// Salvage rewrites the database without its unreadable parts if any have been
// met, and otherwise does nothing. All other calls wait meanwhile. Load, Prune
// and Rebuild call it, so a running node need not.
func (s *Store) Salvage() error { return s.db.Salvage() }

// readSalvaging calls read, and if that meets damage, again after a salvage.
func (s *Store) readSalvaging(read func() error) error {
	err := read()
	if errors.Is(err, ErrDamaged) {
		if err = s.Salvage(); err == nil {
			err = read()
		}
	}
	return err
}

// Shards returns the shards that have a committed version, in ascending order.
func (s *Store) Shards() []uint32 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.shards)), func(shard uint32) bool {
		return len(s.shards[shard].steps) == 0
	})
}

// Pages returns how many pages a shard's last committed version has, or zero if
// that cannot be read. It reads no records.
func (s *Store) Pages(shard uint32) int {
	head, _ := s.head(shard)
	v, err := s.At(shard, head.seq)
	if err != nil {
		return 0
	}
	return v.SlotsUsed()
}

// Squeeze has the page cache give up bytes, or if that is negative lets it grow by as
// many, within its share. It keeps a third of that, and returns what it could not give.
func (s *Store) Squeeze(bytes int64) (unmetBytes int64) {
	heldBytes := s.shelf.bytes()
	limitBytes := min(max(heldBytes-bytes, s.shelf.fullBytes/3), s.shelf.fullBytes)
	s.shelf.limitBytes.Store(limitBytes)
	s.shelf.evict()
	return max(0, bytes-max(0, heldBytes-limitBytes))
}

// Stats describes a store's use of its machine.
type Stats struct {
	DiskBytes int64
	// CompactionDebtBytes has been flushed and not compacted yet. Pebble's own
	// estimate adds all that it will be merged with, which is often the whole store.
	CompactionDebtBytes int64
	PageCacheBytes      int64
	PageReads           uint64 // pages that memory lacked
	ValueSeeks          uint64 // values whose place on disk was not known
}

// Stats returns current figures.
func (s *Store) Stats() Stats {
	stats := Stats{PageCacheBytes: s.shelf.bytes(), PageReads: s.pageReads.Load(), ValueSeeks: s.valueSeeks.Load()}
	if m := s.db.Metrics(); m != nil {
		stats.DiskBytes, stats.CompactionDebtBytes = int64(m.DiskSpaceUsage()), m.Levels[0].TablesSize
	}
	return stats
}
