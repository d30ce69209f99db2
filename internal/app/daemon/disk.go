package daemon

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A timedDisk is the file system of a process's data folder. It times every fsync
// of a file, whoever makes it.
type timedDisk struct {
	vfs.FS
	dir string

	mu       sync.Mutex
	running  int
	finished uint64
	spent    time.Duration // by all fsyncs, up to countedAt
	// Time is counted as it passes, so that an fsync that never returns shows too.
	countedAt time.Time
}

func newTimedDisk(fs vfs.FS, dir string) *timedDisk {
	return &timedDisk{FS: fs, dir: dir, countedAt: time.Now()}
}

// count brings the totals up to date, notes fsyncs that have begun or ended, and
// returns the totals.
func (d *timedDisk) count(begun, ended int) (finished uint64, spent time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	d.spent += time.Duration(d.running) * now.Sub(d.countedAt)
	d.running, d.finished, d.countedAt = d.running+begun-ended, d.finished+uint64(ended), now
	return d.finished, d.spent
}

func (d *timedDisk) syncs() (finished uint64, spent time.Duration) { return d.count(0, 0) }

func (d *timedDisk) time(sync func() error) error {
	d.count(1, 0)
	defer d.count(0, 1)
	return sync()
}

func (d *timedDisk) wrap(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return timedFile{f, d}, nil
}

func (d *timedDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.wrap(d.FS.Create(name, category))
}

func (d *timedDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return d.wrap(d.FS.OpenReadWrite(name, category, options...))
}

func (d *timedDisk) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.wrap(d.FS.ReuseForWrite(oldName, newName, category))
}

func (d *timedDisk) Unwrap() vfs.FS { return d.FS }

type timedFile struct {
	vfs.File
	disk *timedDisk
}

func (f timedFile) Sync() error     { return f.disk.time(f.File.Sync) }
func (f timedFile) SyncData() error { return f.disk.time(f.File.SyncData) }
