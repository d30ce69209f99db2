package engine

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A roomyFS says that it has as much room as it is told to.
type roomyFS struct {
	vfs.FS
	roomBytes atomic.Uint64
}

func (fs *roomyFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: fs.roomBytes.Load()}, nil
}

func TestTrashGoesAsTablesComeOrInTimeOrForRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := &roomyFS{FS: vfs.NewMem()}
		fs.roomBytes.Store(minRoomBytes)
		bin := newTrash(fs, "")
		write := func(name string, sizeBytes int) {
			t.Helper()
			f, err := bin.Create(name, vfs.WriteCategoryUnspecified)
			if err == nil {
				_, err = f.Write(make([]byte, sizeBytes))
			}
			if err != nil || f.Close() != nil {
				t.Fatal(err)
			}
		}
		discard := func(tables, sizeBytes int) {
			t.Helper()
			for i := range tables {
				write(fmt.Sprint(i, ".sst"), sizeBytes)
			}
			for i := range tables {
				if err := bin.Remove(fmt.Sprint(i, ".sst")); err != nil {
					t.Fatal(err)
				}
			}
		}
		expect := func(when string, want int) {
			t.Helper()
			synctest.Wait()
			if names, _ := fs.List(""); len(names) != want {
				t.Fatalf("%s the files are %v, want %d", when, names, want)
			}
		}

		discard(2, minTrashBytes-1)
		expect("after removing small tables", 0)
		discard(4, minTrashBytes)
		expect("after removing large ones", 4)
		write("new.sst", 2*minTrashBytes)
		expect("after writing as much as two of them", 3)
		time.Sleep(maxTrashAge - sweepInterval)
		expect("before they are old", 3)
		time.Sleep(2 * sweepInterval)
		expect("once they are old", 1)

		discard(2, minTrashBytes)
		newTrash(fs, "")
		expect("after a restart", 1)

		discard(2, minTrashBytes)
		fs.roomBytes.Store(minRoomBytes - 1)
		time.Sleep(2 * sweepInterval)
		expect("when room runs short", 1)
	})
}
