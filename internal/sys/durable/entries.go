package durable

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Entries lists what a folder holds, without the lost+found that a file system
// keeps at its top, or the notes of file managers, so that a new volume counts as an empty folder.
func Entries(dir string) ([]os.DirEntry, error) {
	entries, err := os.ReadDir(dir)
	return slices.DeleteFunc(entries, isSystems), err
}

func isSystems(e os.DirEntry) bool {
	if e.IsDir() {
		return e.Name() == "lost+found"
	}
	return strings.HasPrefix(e.Name(), "._") || slices.Contains([]string{".DS_Store", "Thumbs.db", "desktop.ini"}, e.Name())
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
