// Package engine is Pebble made fit for a disk that rots, fills up and fails.
//
// Left alone, Pebble ends the process on a bad checksum, retries a failed flush
// in a tight loop, and blocks its callers meanwhile. Here every such event is an
// error that the caller can act on, and Salvage rebuilds a damaged database from
// whatever is still readable. Pebble's own write-ahead log is off: a write is
// durable after Flush, and a crash keeps some prefix of the writes since.
package engine

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/sys/durable"
)

var (
	// ErrDamaged means that stored data is unreadable or wrong. Repair it from
	// a peer.
	ErrDamaged = errors.New("stored data is damaged")
	// ErrDiskFull means that the disk has no room. Nothing is lost; try again
	// later.
	ErrDiskFull = errors.New("the disk is full")

	errClosed = errors.New("the store is closed")
)

// Options configure a DB.
type Options struct {
	MemoryBytes int64 // for memtables and the block cache
	// Prefix returns the length of the part of a key that SeekPrefixGE looks for.
	// Tables have a filter of these prefixes, none of which may start another.
	Prefix func(key []byte) int
	// Tag names the rows that Peek finds. Their places take up to PlacesBytes.
	Tag         TagFunc
	PlacesBytes int64
	Log         *slog.Logger
	// Failed is called once, from any goroutine, when a write or fsync fails
	// for any reason but lack of room, or for that one while the database opens.
	// Nothing is written afterwards, and Open may never return.
	Failed func(error)
}

// A TagFunc returns an evenly spread number for a row's value, or false. kind is
// the first byte of the row's key.
type TagFunc func(kind byte, value []byte) (tag uint64, ok bool)

// A DB is an ordered table of rows. It is safe for concurrent use, but a
// function passed to one of its methods must not call another.
type DB struct {
	fs      vfs.FS
	dir     string
	options Options
	cache   *pebble.Cache
	lock    *pebble.Lock
	damaged atomic.Bool // Pebble has met damage that only Salvage removes

	salvages atomic.Uint64

	mu      sync.RWMutex // held exclusively only to replace or close current
	current *instance    // nil once closed
}

// Open opens or creates the database in dir. One too damaged to open is
// salvaged first.
func Open(fs vfs.FS, dir string, options Options) (*DB, error) {
	if err := durable.MakeDir(fs, dir); err != nil {
		return nil, err
	}
	lock, err := pebble.LockDirectory(dir, fs)
	if err != nil {
		return nil, fmt.Errorf("locking %s: %w", dir, err)
	}
	db := &DB{fs: fs, dir: dir, options: options, lock: lock, cache: pebble.NewCache(options.MemoryBytes)}
	if db.current, err = db.openLive(); errors.Is(err, ErrDamaged) {
		options.Log.Warn("the store cannot be opened as it is", "error", err)
		if err = db.rebuild(); err == nil {
			db.current, err = db.openLive()
		}
	}
	if err != nil {
		db.cache.Unref()
		return nil, errors.Join(err, lock.Close())
	}
	return db, nil
}

// Close releases the database. Writes since the last Flush may be lost.
func (db *DB) Close() error {
	db.mu.Lock()
	defer db.mu.Unlock()
	if db.lock == nil {
		return nil
	}
	var err error
	if db.current != nil {
		err = db.current.close()
	}
	err = errors.Join(err, db.lock.Close())
	db.cache.Unref()
	db.current, db.lock = nil, nil
	return err
}

func (db *DB) use(f func(*instance) error) error {
	db.mu.RLock()
	defer db.mu.RUnlock()
	if db.current == nil {
		return errClosed
	}
	return f(db.current)
}

// Read calls f with an iterator over the rows in [lo, hi) as they are now. If
// the iterator stopped at an error, Read returns that and not f's.
func (db *DB) Read(lo, hi []byte, f func(*pebble.Iterator) error) error {
	return db.use(func(in *instance) error {
		it, err := in.pebble.NewIter(&pebble.IterOptions{LowerBound: lo, UpperBound: hi})
		if err != nil {
			return db.classify(err)
		}
		err = f(it)
		if closeErr := it.Close(); closeErr != nil {
			return db.classify(closeErr)
		}
		return err
	})
}

// Peek guesses, usually with one read of the disk, the value of a row that has
// the given prefix and tag. It offers accept its guesses, which lie in buf, and
// reports whether one was taken. It may miss a row, or offer one that is deleted
// or bytes that are wrong, so accept must be able to tell.
func (db *DB) Peek(prefix []byte, tag uint64, buf *[]byte, accept func(value []byte) bool) (ok bool) {
	_ = db.use(func(in *instance) error { ok = in.locator.peek(prefix, tag, buf, accept); return nil })
	return ok
}

// Get appends to dst the value of the row with exactly the given key, if there is
// one. It stops at the first level that has the row, so it is quick for new rows.
func (db *DB) Get(dst, key []byte) (_ []byte, err error) {
	err = db.use(func(in *instance) error {
		value, closer, err := in.pebble.Get(key)
		if errors.Is(err, pebble.ErrNotFound) {
			return nil
		} else if err != nil {
			return db.classify(err)
		}
		dst = append(dst, value...)
		return closer.Close()
	})
	return dst, err
}

// Write applies, atomically, what fill adds to a batch of about sizeBytes. It
// waits while flushes are behind. After an error nothing was applied.
func (db *DB) Write(sizeBytes int, fill func(*pebble.Batch) error) error {
	return db.use(func(in *instance) error { return in.write(sizeBytes, fill) })
}

// Flush makes all earlier writes durable.
func (db *DB) Flush() error { return db.use((*instance).flush) }

// Reclaim is told that rows of about deletedBytes were deleted. Pebble frees
// their room as later writes push them down, so when deletions outrun writes by
// a good share of the database, Reclaim compacts all of it and waits.
func (db *DB) Reclaim(deletedBytes int64) error {
	return db.use(func(in *instance) error {
		err := in.reclaim(deletedBytes)
		if err != nil && !in.guard.caused(err) && !errors.Is(err, ErrDiskFull) {
			return db.classify(err)
		}
		return err
	})
}

// Full reports whether Write and Flush are refused for lack of room. It turns
// false by itself when there is room again.
func (db *DB) Full() bool {
	return errors.Is(db.use(func(in *instance) error { return in.guard.trouble() }), ErrDiskFull)
}

// Metrics returns Pebble's measurements, or nil after Close.
func (db *DB) Metrics() (m *pebble.Metrics) {
	_ = db.use(func(in *instance) error { m = in.pebble.Metrics(); return nil })
	return m
}

// classify marks an error from reading as ErrDamaged if it is about the data.
func (db *DB) classify(err error) error {
	if !isDamage(err) {
		return err
	}
	db.damaged.Store(true)
	return fmt.Errorf("%w: %w", ErrDamaged, err)
}
