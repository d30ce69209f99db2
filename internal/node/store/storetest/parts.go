package storetest

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/node/store/disk"
	"github.com/shardroot/shardroot/internal/node/store/rows"
)

// This file is for tests of one part of the store without the others.

// Folder opens the folder "part" for the rest of a test, with its folder for spills.
func Folder(tb testing.TB, fs vfs.FS) (dir, scratch *disk.Dir) {
	const files = 64
	dir, err := disk.Open(fs, "part", disk.Options{
		Label: []byte("test"), Suffixes: []string{store.EditsSuffix, rows.LogSuffix, rows.TableSuffix, rows.OverflowSuffix},
		MaxOpen: files, BufferBytes: 1 << 20, Failed: func(err error) { tb.Error(err) },
	})
	Check(tb, err)
	scratch = dir.Scratch(fs, "spill", files)
	tb.Cleanup(func() { Check(tb, errors.Join(dir.Close(), scratch.Close())) })
	return dir, scratch
}

// RowOptions are those of a small rows.DB, but for the ones that ask about shards.
func RowOptions(tb testing.TB) rows.Options {
	fail := func(err error) { tb.Error(err) }
	return rows.Options{
		MemoryBytes: 1 << 20, UnspilledBytes: 1 << 20, Log: slog.New(slog.DiscardHandler),
		Now: func() time.Duration { return 0 }, Noticed: fail, Failed: fail,
	}
}

// NoRows returns an empty rows.DB, which is only to be read.
func NoRows(tb testing.TB) *rows.DB {
	dir, scratch := Folder(tb, vfs.NewMem())
	db, err := rows.Open(dir, scratch, RowOptions(tb))
	Check(tb, err)
	tb.Cleanup(db.Close)
	return db
}
