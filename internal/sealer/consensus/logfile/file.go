package logfile

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/frame"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

// A sealer writes its log in liveDir, which no first folder has, so that unpacking one again replaces nothing.
// The log beside liveDir is the first one, or that of an earlier release. It is read only while there is no other.
const logName, liveDir = "log", "raft"

// A File holds a Log on a disk. One write runs at a time.
type File struct {
	disk            vfs.FS
	path, firstPath string

	file   vfs.File // nil until this process has written the whole log
	size   int64
	spared string
}

// In returns the File of a sealer's folder, without touching that.
func In(disk vfs.FS, dir string) *File {
	return &File{disk: disk, path: disk.PathJoin(dir, liveDir, logName), firstPath: disk.PathJoin(dir, logName)}
}

// Create writes the log of a new registry, whose state is snapshot (R13). It refuses to replace a log.
func (f *File) Create(snapshot []byte) error {
	for _, taken := range []string{f.firstPath, f.disk.PathDir(f.path)} {
		if _, err := f.disk.Stat(taken); err == nil {
			return fmt.Errorf("%s: %w", taken, fs.ErrExist)
		}
	}
	if err := durable.MakeDir(f.disk, f.disk.PathDir(f.firstPath)); err != nil {
		return err
	}
	var l Log
	l.Replace(wire.LogMark{Index: 1, Hash: sha256.Sum256(snapshot)}, snapshot)
	return durable.WriteFile(f.disk, f.firstPath, frame.Append(nil, l.tail(0)))
}

// Spare has the first write set a Reading's Stranger aside, which may be the last copy of another registry's log.
func (f *File) Spare(path string) { f.spared = path }

// setAside gives the spared file the first free name that ends in a number.
func (f *File) setAside() error {
	for n := 1; f.spared != ""; n++ {
		aside := fmt.Sprint(f.spared, ".aside-", n)
		_, err := f.disk.Stat(aside)
		if errors.Is(err, fs.ErrNotExist) {
			err, f.spared = f.disk.Rename(f.spared, aside), ""
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// Close releases the file. No write may be running.
func (f *File) Close() error {
	if f.file == nil {
		return nil
	}
	return f.file.Close()
}

// Save returns the job that makes l durable as it is now, or nil if it has not changed. l may change meanwhile.
func (f *File) Save(l *Log, log *slog.Logger) func() error {
	if l.unsaved == 0 {
		return nil
	}
	tail, whole := l.tail(l.unsaved), l.tail(0)
	l.unsaved = 0
	return func() error {
		// What this process has only read may never have been synced, and may end in a torn record.
		if f.file == nil || tail.snapshot {
			return f.replace(whole)
		}
		// A crash here leaves a torn last record, which nobody was told of.
		data := frame.Append(nil, tail)
		if err := durable.Append(f.file, data); err != nil {
			return err
		}
		if f.size += int64(len(data)); !durable.Displaced(f.disk, f.path, f.file, f.size) {
			return nil
		}
		log.Warn("the sealer's log was removed or replaced while in use; it is written anew", "path", f.path)
		return f.replace(whole)
	}
}

func (f *File) replace(whole *record) error {
	if err := durable.MakeDir(f.disk, f.disk.PathDir(f.path)); err != nil {
		return err
	}
	if err := f.setAside(); err != nil {
		return err
	}
	data := frame.Append(nil, whole)
	file, err := durable.Rewrite(f.disk, f.path, data)
	if err != nil {
		return err
	}
	if f.file != nil {
		err = f.file.Close()
	} else {
		_ = f.disk.Remove(f.firstPath) // If it stays, or comes back, it is not read.
	}
	f.file, f.size = file, int64(len(data))
	return err
}
