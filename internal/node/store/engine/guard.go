package engine

import (
	"bufio"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/sys/durable"
)

// errWrite marks every error that came from changing the disk.
var errWrite = errors.New("writing to the store")

// A guard stands between Pebble and the disk and decides what a failed write
// means.
//
// A table that finds no room is given up, which frees what it took, and Pebble
// writes a new one later. Any other file waits for room, because Pebble cannot
// go on without it. Every other failure is final (R13): it is reported, and
// from then on nothing on the disk is changed.
type guard struct {
	vfs.FS
	options         Options
	opened, closing atomic.Bool

	mu      sync.Mutex
	failure error
	noFlush bool          // the last flush found no room
	waiting int           // writes that wait for room
	changed chan struct{} // closed and replaced when the above change
}

func newGuard(fs vfs.FS, options Options) *guard {
	return &guard{FS: fs, options: options, changed: make(chan struct{})}
}

// isDamage reports whether a failed read is the data's fault. An error of the
// operating system, such as a lack of descriptors, says nothing about the data
// unless the file is gone or the medium is bad.
func isDamage(err error) bool {
	errno, ok := errors.AsType[syscall.Errno](err)
	return !ok || errno == syscall.ENOENT || durable.IsUnreadable(errno)
}

// caused reports whether err comes from a failed write.
func (g *guard) caused(err error) bool { return errors.Is(err, errWrite) }

func (g *guard) state() (<-chan struct{}, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.failure == nil && (g.noFlush || g.waiting > 0) {
		return g.changed, ErrDiskFull
	}
	return g.changed, g.failure
}

// trouble returns why writes cannot become durable now, or nil.
func (g *guard) trouble() error {
	_, err := g.state()
	return err
}

// await waits until done, which may be nil, is closed or there is trouble.
func (g *guard) await(done <-chan struct{}) error {
	for {
		changed, err := g.state()
		if err != nil || done == nil {
			return err
		}
		select {
		case <-done:
			done = nil
		case <-changed:
		}
	}
}

func (g *guard) update(f func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	f()
	close(g.changed)
	g.changed = make(chan struct{})
}

func (g *guard) flushEnded(err error) {
	// Pebble flushes while it opens, and tries that for ever. It cannot succeed
	// later either, because a failed write to the manifest leaves that unusable.
	if durable.IsFull(err) && !g.opened.Load() {
		_ = g.fail(err)
		return
	}
	g.update(func() {
		if full := durable.IsFull(err); full != g.noFlush {
			g.noFlush = full
			g.options.Log.Warn("room on the store's disk changed", "full", full)
		}
	})
}

// fail stops all writing, and returns the first failure.
func (g *guard) fail(err error) error {
	first := false
	g.update(func() {
		if first = g.failure == nil; first {
			g.failure = fmt.Errorf("%w: %w", errWrite, err)
		}
		err = g.failure
	})
	if first && !g.closing.Load() {
		g.options.Failed(err)
	}
	return err
}

// pause keeps Pebble, which retries at once, from spinning.
func (g *guard) pause() {
	if g.opened.Load() && !g.closing.Load() {
		time.Sleep(retryPause)
	}
}

// change runs an operation that changes the file name. An operation that is not
// repeatable, such as an fsync, is never run twice.
func (g *guard) change(name string, repeatable bool, op func() error) error {
	if err := g.trouble(); g.caused(err) {
		g.pause()
		return err
	}
	err := op()
	if durable.IsFull(err) && (isTable(name) || !g.opened.Load()) {
		g.pause()
		return fmt.Errorf("%w: %w: %w", errWrite, ErrDiskFull, err)
	}
	if durable.IsFull(err) && repeatable {
		g.update(func() { g.waiting++ })
		defer g.update(func() { g.waiting-- })
		for durable.IsFull(err) && !g.closing.Load() {
			g.pause()
			err = op()
		}
	}
	if err != nil {
		return g.fail(err)
	}
	return nil
}

func isTable(name string) bool {
	return strings.HasSuffix(name, ".sst")
}

func (g *guard) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f := &guardedFile{guard: g, name: name}
	if err := g.change(name, true, func() (err error) { f.File, err = g.FS.Create(name, category); return err }); err != nil {
		return nil, err
	}
	switch {
	case isTable(name):
		return newTableFile(f), nil
	case isManifest(g.PathBase(name)):
		return &manifestFile{File: f, fs: g.FS, name: name}, nil
	}
	return f, nil
}

func (g *guard) OpenDir(name string) (vfs.File, error) {
	f, err := g.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &guardedFile{File: f, guard: g, name: name}, nil
}

func (g *guard) Rename(from, to string) error {
	return g.change(to, true, func() error { return g.FS.Rename(from, to) })
}

// Remove does nothing after a failure, when Pebble may be wrong about which
// files the manifest on disk still names.
func (g *guard) Remove(name string) error {
	if err := g.trouble(); g.caused(err) {
		return err
	}
	return g.FS.Remove(name)
}

func (g *guard) Unwrap() vfs.FS { return g.FS }

// tableWriteBytes is how much of a table goes to the kernel at once. Pebble
// writes block by block, which costs more than twice the CPU time.
const tableWriteBytes = 512 << 10

var tableBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, tableWriteBytes) }}

type guardedFile struct {
	vfs.File
	guard *guard
	name  string
}

func (f *guardedFile) Write(p []byte) (written int, err error) {
	err = f.guard.change(f.name, true, func() error {
		n, err := f.File.Write(p[written:])
		written += max(n, 0)
		return err
	})
	return written, err
}

func (f *guardedFile) Sync() error { return f.guard.change(f.name, false, f.File.Sync) }

func (f *guardedFile) SyncData() error { return f.guard.change(f.name, false, f.File.SyncData) }

func (f *guardedFile) SyncTo(length int64) (full bool, err error) {
	err = f.guard.change(f.name, false, func() (err error) { full, err = f.File.SyncTo(length); return err })
	return full, err
}

// A tableFile buffers what is written to a table until it is synced.
type tableFile struct {
	vfs.File
	buffer *bufio.Writer
}

func newTableFile(f vfs.File) *tableFile {
	buffer := tableBuffers.Get().(*bufio.Writer)
	buffer.Reset(f)
	return &tableFile{f, buffer}
}

func (f *tableFile) Write(p []byte) (int, error) { return f.buffer.Write(p) }

func (f *tableFile) Sync() error { return f.flushThen(f.File.Sync) }

func (f *tableFile) SyncData() error { return f.flushThen(f.File.SyncData) }

func (f *tableFile) flushThen(sync func() error) error {
	if err := f.buffer.Flush(); err != nil {
		return err
	}
	return sync()
}

// Close drops what was not synced, which only a table that is given up has.
func (f *tableFile) Close() error {
	if f.buffer != nil {
		tableBuffers.Put(f.buffer)
		f.buffer = nil
	}
	return f.File.Close()
}
