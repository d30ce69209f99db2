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

// A folder is measured again after minMeasureRest, or so that measuring takes one part in measureShare of the time.
const minMeasureRest, measureShare = 200 * time.Millisecond, 100

// A budgetedDisk says that it is no larger than a budget for one folder. So a node keeps to that as it does to a small disk.
type budgetedDisk struct {
	vfs.FS
	dir         string
	budgetBytes int64

	usedBytes atomic.Int64
	measuring atomic.Bool // or resting after that
}

// withBudget returns disk itself if the budget is zero.
func withBudget(disk vfs.FS, dir string, budgetBytes int64) vfs.FS {
	if budgetBytes == 0 {
		return disk
	}
	d := &budgetedDisk{FS: disk, dir: dir, budgetBytes: budgetBytes}
	d.usedBytes.Store(bytesUnder(dir, true))
	return d
}

func (d *budgetedDisk) Unwrap() vfs.FS { return d.FS }

// GetDiskUsage goes by the last measurement, since its callers must not wait for the next.
func (d *budgetedDisk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if d.measuring.CompareAndSwap(false, true) {
		go func() {
			began := time.Now()
			d.usedBytes.Store(bytesUnder(d.dir, true))
			time.AfterFunc(max(minMeasureRest, measureShare*time.Since(began)), func() { d.measuring.Store(false) })
		}()
	}
	used := d.usedBytes.Load()
	budget := vfs.DiskUsage{TotalBytes: uint64(d.budgetBytes), UsedBytes: uint64(used), AvailBytes: uint64(max(0, d.budgetBytes-used))}
	if usage, err := d.FS.GetDiskUsage(path); err == nil && usage.AvailBytes < budget.AvailBytes {
		return usage, nil
	}
	return budget, nil
}

// bytesUnder returns the room that a folder takes. With follow, its entries may be links to folders on other volumes.
func bytesUnder(dir string, follow bool) (bytes int64) {
	entries, _ := os.ReadDir(dir) // What has just been deleted takes no room.
	for _, entry := range entries {
		if entry.IsDir() || follow && entry.Type() == fs.ModeSymlink {
			bytes += bytesUnder(filepath.Join(dir, entry.Name()), false)
		} else if info, err := entry.Info(); err == nil {
			const blockBytes = 512
			bytes += info.Sys().(*syscall.Stat_t).Blocks * blockBytes
		}
	}
	return bytes
}
