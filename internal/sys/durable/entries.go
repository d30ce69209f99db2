package durable

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Entries lists what a folder holds, without the lost+found that a file system
// keeps at its top, so that a new volume counts as an empty folder.
func Entries(dir string) ([]os.DirEntry, error) {
	entries, err := os.ReadDir(dir)
	return slices.DeleteFunc(entries, func(e os.DirEntry) bool { return e.IsDir() && e.Name() == "lost+found" }), err
}

// MakeEmpty durably creates a private folder, unless it exists and is empty.
func MakeEmpty(dir string) error {
	if err := MakeDir(vfs.Default, filepath.Clean(dir)); err != nil {
		return err
	}
	entries, err := Entries(dir)
	if err == nil && len(entries) > 0 {
		err = fmt.Errorf("%s exists and is not empty", dir)
	}
	return err
}
