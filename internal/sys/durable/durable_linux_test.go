package durable

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// Like squashfs, procfs has no fsync.
func TestAFolderMayExistWithinAFileSystemThatCannotSync(t *testing.T) {
	if err := MakeDir(vfs.Default, "/proc/self"); err != nil {
		t.Error(err)
	}
}

func TestOnlyAFolderThatOthersMadeNeedsNoSync(t *testing.T) {
	for cause, excused := range map[error]bool{syscall.EINVAL: true, syscall.EROFS: true, syscall.EACCES: true, syscall.EIO: false, syscall.ENOENT: false} {
		fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSync {
				return cause
			}
			return nil
		}))
		if err := MakeDir(fs, "/a"); !errors.Is(err, cause) {
			t.Errorf("%v: got %v for a new folder, want that error", cause, err)
		}
		if err := errors.Join(fs.MkdirAll("/b", 0o700), MakeDir(fs, "/b")); (err == nil) != excused {
			t.Errorf("%v: got %v for a folder that exists, want it excused: %v", cause, err, excused)
		}
	}
}
