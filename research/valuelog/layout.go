// Package valuelog compares three places for a record's value: in its Pebble
// row, in Pebble's blob files, and in a log with only an index in Pebble.
//
//	go test -bench . -benchtime 1x
//
// The product uses the first. journal/storage.md has the figures and the reasons.
package valuelog

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"errors"
	"math"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A Row is one version of a record. Its key ends in the version's number.
type Row struct {
	Key   []byte
	Hash  [sha256.Size]byte
	Value []byte
}

// A Layout stores rows.
type Layout interface {
	// Commit adds rows, and removes those with the keys dead.
	Commit(rows []Row, dead [][]byte) error
	Value(key []byte) ([]byte, error)
	// Index returns the database, whose rows all start with their value's hash.
	Index() *pebble.DB
	DiskBytes() int64
	Close() error
}

// garbageRatio is the share of dead values at which they are rewritten.
const garbageRatio = 0.2

// open returns a database with the product's settings.
func open(dir string, edit func(*pebble.Options)) (*pebble.DB, error) {
	const memtableBytes = 64 << 20
	o := &pebble.Options{
		FS: bufferedFS{vfs.Default}, FormatMajorVersion: pebble.FormatValueSeparation, DisableWAL: true,
		CacheSize: 4 * memtableBytes, MemTableSize: memtableBytes, LBaseMaxBytes: 16 * memtableBytes,
		L0CompactionThreshold: 16, L0StopWritesThreshold: math.MaxInt32, BytesPerSync: 8 << 20,
		CompactionConcurrencyRange: func() (int, int) { return 1, 4 },
	}
	o.TargetFileSizes[0] = 16 << 20
	o.Experimental.ReadSamplingMultiplier = -1
	o.Experimental.EnableColumnarBlocks = func() bool { return false }
	o.Levels[0] = pebble.LevelOptions{
		BlockSize: 8 << 10, FilterPolicy: bloom.FilterPolicy(10),
		Compression: func() *sstable.CompressionProfile { return sstable.NoCompression },
	}
	edit(o)
	return pebble.Open(dir, o)
}

// inPebble keeps each value behind its hash.
type inPebble struct{ db *pebble.DB }

// OpenRows returns the layout in which compactions rewrite values with their keys.
func OpenRows(dir string) (Layout, error) {
	db, err := open(dir, func(*pebble.Options) {})
	return inPebble{db}, err
}

// OpenBlobs returns the layout in which Pebble moves values to files of their own.
func OpenBlobs(dir string) (Layout, error) {
	db, err := open(dir, func(o *pebble.Options) {
		o.Experimental.EnableColumnarBlocks = func() bool { return true }
		o.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
			return pebble.ValueSeparationPolicy{
				Enabled: true, MinimumSize: 128, MaxBlobReferenceDepth: 100,
				RewriteMinimumAge: time.Second, TargetGarbageRatio: garbageRatio,
			}
		}
	})
	return inPebble{db}, err
}

func (l inPebble) Commit(rows []Row, dead [][]byte) error {
	b := l.db.NewBatch()
	defer b.Close()
	var value []byte
	for _, r := range rows {
		value = append(append(value[:0], r.Hash[:]...), r.Value...)
		if err := b.Set(r.Key, value, nil); err != nil {
			return err
		}
	}
	return remove(b, dead)
}

// remove adds deletions to b, and commits it.
func remove(b *pebble.Batch, dead [][]byte) error {
	for _, key := range dead {
		if err := b.Delete(key, nil); err != nil {
			return err
		}
	}
	return b.Commit(pebble.NoSync)
}

func (l inPebble) Value(key []byte) ([]byte, error) { return afterHash(l.db, key) }

func afterHash(db *pebble.DB, key []byte) ([]byte, error) {
	row, closer, err := db.Get(key)
	if err != nil {
		return nil, err
	}
	defer closer.Close()
	return bytes.Clone(row[sha256.Size:]), nil
}

func (l inPebble) Index() *pebble.DB { return l.db }
func (l inPebble) DiskBytes() int64  { return int64(l.db.Metrics().DiskSpaceUsage()) }
func (l inPebble) Close() error      { return l.db.Close() }

// bufferedFS writes tables and blob files in large pieces, as the product does.
type bufferedFS struct{ vfs.FS }

func (fs bufferedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".sst") && !strings.HasSuffix(name, ".blob") {
		return f, err
	}
	return bufferedFile{f, bufio.NewWriterSize(f, 512<<10)}, nil
}

type bufferedFile struct {
	vfs.File
	buffer *bufio.Writer
}

func (f bufferedFile) Write(p []byte) (int, error) { return f.buffer.Write(p) }
func (f bufferedFile) SyncData() error             { return errors.Join(f.buffer.Flush(), f.File.SyncData()) }
