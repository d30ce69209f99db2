package durable

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// The disk dies at each operation in turn, and then loses what was not synced.
func TestAFileIsOldOrNewAfterAPowerCut(t *testing.T) {
	for left := 0; ; left++ {
		mem := vfs.NewCrashableMem()
		if err := errors.Join(MakeDir(mem, "a/b"), WriteFile(mem, "a/b/c", []byte("old"))); err != nil {
			t.Fatal(err)
		}
		done := 0
		dying := errorfs.Wrap(mem, errorfs.InjectorFunc(func(errorfs.Op) error {
			if done++; done > left {
				return errorfs.ErrInjected
			}
			return nil
		}))
		written := WriteFile(dying, "a/b/c", []byte("new")) == nil
		got, err := ReadFile(mem.CrashClone(vfs.CrashCloneCfg{}), "a/b/c")
		if string(got) != "new" && (written || string(got) != "old") {
			t.Errorf("after %d operations, with written %v: got %q, %v", left, written, got, err)
		}
		if written {
			return
		}
	}
}

func TestACopyInAFilesPlaceDisplacesIt(t *testing.T) {
	fs, path := vfs.Default, filepath.Join(t.TempDir(), "log")
	if err := WriteFile(fs, path, []byte("same")); err != nil {
		t.Fatal(err)
	}
	f, err := fs.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	if Displaced(fs, path, f, 4) {
		t.Error("a file that nobody has touched is displaced")
	}
	if err := WriteFile(fs, path, []byte("same")); err != nil {
		t.Fatal(err)
	}
	if !Displaced(fs, path, f, 4) {
		t.Error("a copy of the same size passes for the open file")
	}
}
