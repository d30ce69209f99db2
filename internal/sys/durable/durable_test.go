package durable

import (
	"errors"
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
