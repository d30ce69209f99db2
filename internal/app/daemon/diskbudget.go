package daemon

import (
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// MinDiskBytes is the smallest budget of disk in which a node has room for any record.
const MinDiskBytes = 256 << 20

// A folder is measured again after minMeasureRest, and restPerFile for each of its files.
const minMeasureRest, restPerFile = 200 * time.Millisecond, 500 * time.Microsecond

// blockBytes is the unit in which the kernel counts a file's room, and fileBlockBytes that in which a file usually grows.
const blockBytes, fileBlockBytes = 512, 4096

// uncountedBytes of a budget are left for folders, and for the ends of files' last blocks.
const uncountedBytes = 2 << 20

// A budgetedDisk acts as if it were no larger than a budget for one folder. So a node keeps to that as it does to a small disk.
type budgetedDisk struct {
	vfs.FS
	dir         string
	budgetBytes int64

	// begunBytes and endedBytes count all writes. baseBytes is what the folder took when it was last measured, less those that had ended by then.
	begunBytes, endedBytes, baseBytes atomic.Int64
	// binding says that the folder has been within the budget. One that began above it must write in order to shrink.
	binding   atomic.Bool
	measuring atomic.Bool // or resting after that
	walking   sync.Mutex
}

// withBudget returns disk itself if the budget is zero.
func withBudget(disk vfs.FS, dir string, budgetBytes int64) vfs.FS {
	if budgetBytes == 0 {
		return disk
	}
	d := &budgetedDisk{FS: disk, dir: dir, budgetBytes: budgetBytes}
	d.measure()
	return d
}

func (d *budgetedDisk) Unwrap() vfs.FS { return d.FS }

func (d *budgetedDisk) measure() (files int) {
	d.walking.Lock()
	defer d.walking.Unlock()
	ended := d.endedBytes.Load()
	bytes, files := bytesUnder(d.dir, true)
	if d.baseBytes.Store(bytes - ended); bytes < d.budgetBytes/4*3 {
		d.binding.Store(true)
	}
	return files
}

// usedBytes goes by the last measurement and what has been written since, so that its callers wait for none.
func (d *budgetedDisk) usedBytes() int64 {
	return d.baseBytes.Load() + d.begunBytes.Load() + uncountedBytes
}

func (d *budgetedDisk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if d.measuring.CompareAndSwap(false, true) {
		go func() {
			time.AfterFunc(minMeasureRest+time.Duration(d.measure())*restPerFile, func() { d.measuring.Store(false) })
		}()
	}
	used := d.usedBytes()
	budget := vfs.DiskUsage{TotalBytes: uint64(d.budgetBytes), UsedBytes: uint64(used), AvailBytes: uint64(max(0, d.budgetBytes-used))}
	if usage, err := d.FS.GetDiskUsage(path); err == nil && usage.AvailBytes < budget.AvailBytes {
		return usage, nil
	}
	return budget, nil
}

func (d *budgetedDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := d.FS.Create(name, category)
	return d.wrap(name, f, err)
}

func (d *budgetedDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.OpenReadWrite(name, category, options...)
	return d.wrap(name, f, err)
}

func (d *budgetedDisk) wrap(name string, f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return budgetedFile{f, d, name}, nil
}

type budgetedFile struct {
	vfs.File
	disk *budgetedDisk
	name string
}

func (f budgetedFile) Write(p []byte) (int, error) {
	return f.grow(int64(len(p)), func() (int, error) { return f.File.Write(p) })
}

// WriteAt counts only the blocks that it adds, so what is rewritten in place is never refused.
func (f budgetedFile) WriteAt(p []byte, offset int64) (int, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	blocks := func(bytes int64) int64 { return (bytes + fileBlockBytes - 1) / fileBlockBytes }
	added := max(0, blocks(offset+int64(len(p)))-blocks(info.Size()))
	return f.grow(added*fileBlockBytes, func() (int, error) { return f.File.WriteAt(p, offset) })
}

// grow fails as on a full disk. A node stops taking batches well before that, but it may have accepted more than there is room for.
func (f budgetedFile) grow(bytes int64, write func() (int, error)) (int, error) {
	d := f.disk
	d.begunBytes.Add(bytes)
	defer d.endedBytes.Add(bytes)
	if bytes > 0 && d.usedBytes() > d.budgetBytes && d.binding.Load() {
		if d.measure(); d.usedBytes() > d.budgetBytes {
			return 0, &fs.PathError{Op: "write", Path: f.name, Err: syscall.ENOSPC}
		}
	}
	return write()
}

// bytesUnder returns the room that a folder takes. With follow, its entries may be links to folders on other volumes.
func bytesUnder(dir string, follow bool) (bytes int64, files int) {
	entries, _ := os.ReadDir(dir) // What has just been deleted takes no room.
	for _, entry := range entries {
		if entry.IsDir() || follow && entry.Type() == fs.ModeSymlink {
			moreBytes, moreFiles := bytesUnder(filepath.Join(dir, entry.Name()), false)
			bytes, files = bytes+moreBytes, files+moreFiles
		} else if info, err := entry.Info(); err == nil {
			bytes, files = bytes+info.Sys().(*syscall.Stat_t).Blocks*blockBytes, files+1
		}
	}
	return bytes, files
}
