package daemon

import (
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// MinDiskBytes is the smallest budget of disk in which a node has room for any record.
const MinDiskBytes = 256 << 20

// A folder is measured again after minMeasureRest, and restPerFile for each of its files.
const minMeasureRest, restPerFile = 200 * time.Millisecond, 500 * time.Microsecond

// blockBytes is the unit in which the kernel counts both a file's room and a process's writes.
const blockBytes = 512

// A budgetedDisk says that it is no larger than a budget for one folder. So a node keeps to that as it does to a small disk.
type budgetedDisk struct {
	vfs.FS
	dir         string
	budgetBytes int64

	// baseBytes is what the folder took when it was last measured, less what the process had written by then.
	baseBytes atomic.Int64
	measuring atomic.Bool // or resting after that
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
	written := writtenBytes()
	bytes, files := bytesUnder(d.dir, true)
	d.baseBytes.Store(bytes - written)
	return files
}

func writtenBytes() int64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for wrong arguments.
	return usage.Oublock * blockBytes
}

// GetDiskUsage goes by the last measurement and what has been written since, so that its callers wait for none.
func (d *budgetedDisk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if d.measuring.CompareAndSwap(false, true) {
		go func() {
			time.AfterFunc(minMeasureRest+time.Duration(d.measure())*restPerFile, func() { d.measuring.Store(false) })
		}()
	}
	used := d.baseBytes.Load() + writtenBytes()
	budget := vfs.DiskUsage{TotalBytes: uint64(d.budgetBytes), UsedBytes: uint64(used), AvailBytes: uint64(max(0, d.budgetBytes-used))}
	if usage, err := d.FS.GetDiskUsage(path); err == nil && usage.AvailBytes < budget.AvailBytes {
		return usage, nil
	}
	return budget, nil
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
