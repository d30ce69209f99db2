package engine

import (
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// trashSuffix hides a table's outdated rows from a salvage.
	trashSuffix = ".trash"
	// Smaller tables are deleted at once.
	minTrashBytes = 4 << 20
	// A table that no new one has replaced in maxTrashAge is deleted too, at
	// sweptBytes in each sweepInterval.
	maxTrashAge   = 90 * time.Second
	sweepInterval = time.Second
	sweptBytes    = 24 << 20
	// A disk with less room than this keeps no trash.
	minRoomBytes = 4 << 30
)

// A trash deletes obsolete tables as fast as new ones are written, and no
// faster, so that the new ones take over their file cache. A compaction frees
// gigabytes at once. A virtual machine hands those back to its host, standing
// still while it does, and pays again when the next compaction touches them.
type trash struct {
	vfs.FS
	dir string

	mu          sync.Mutex
	tables      []trashedTable // oldest first
	creditBytes int64          // written, less deleted
	sweeper     *time.Timer    // set while there are tables
}

type trashedTable struct {
	name      string
	sizeBytes int64
	since     time.Time
}

// newTrash deletes what an earlier one left in dir, which need not exist.
func newTrash(fs vfs.FS, dir string) *trash {
	names, _ := fs.List(dir)
	for _, name := range names {
		if strings.HasSuffix(name, trashSuffix) {
			_ = fs.Remove(fs.PathJoin(dir, name))
		}
	}
	return &trash{FS: fs, dir: dir}
}

func (t *trash) Unwrap() vfs.FS { return t.FS }

func (t *trash) Remove(name string) error {
	if !isTable(name) {
		return t.FS.Remove(name)
	}
	info, err := t.Stat(name)
	if err != nil || info.Size() < minTrashBytes || !t.hasRoom() {
		return t.FS.Remove(name)
	}
	if err := t.Rename(name, name+trashSuffix); err != nil {
		return t.FS.Remove(name)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.tables = append(t.tables, trashedTable{name + trashSuffix, info.Size(), time.Now()})
	if t.sweeper == nil {
		t.sweeper = time.AfterFunc(sweepInterval, t.sweep)
	}
	return nil
}

func (t *trash) hasRoom() bool {
	usage, err := t.GetDiskUsage(t.dir)
	return err == nil && usage.AvailBytes >= minRoomBytes
}

// free deletes about sizeBytes of the oldest tables.
func (t *trash) free(sizeBytes int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for t.creditBytes += sizeBytes; t.creditBytes > 0 && len(t.tables) > 0; t.tables = t.tables[1:] {
		t.creditBytes -= t.tables[0].sizeBytes
		_ = t.FS.Remove(t.tables[0].name)
	}
	t.creditBytes = min(t.creditBytes, 0)
}

// empty deletes every table.
func (t *trash) empty() { t.free(1 << 62) }

func (t *trash) sweep() {
	t.mu.Lock()
	waiting := len(t.tables) > 0
	stale := waiting && time.Since(t.tables[0].since) >= maxTrashAge
	if waiting {
		t.sweeper.Reset(sweepInterval)
	} else {
		t.sweeper = nil
	}
	t.mu.Unlock()
	switch {
	case waiting && !t.hasRoom():
		t.empty()
	case stale:
		t.free(sweptBytes)
	}
}

func (t *trash) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := t.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return &replacingFile{f, t}, nil
}

// A replacingFile takes the place of trash.
type replacingFile struct {
	vfs.File
	trash *trash
}

func (f *replacingFile) Write(p []byte) (int, error) {
	f.trash.free(int64(len(p)))
	return f.File.Write(p)
}
