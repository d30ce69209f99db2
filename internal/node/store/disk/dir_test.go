package disk

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestStrayFilesAreNotTheStores(t *testing.T) {
	dir := t.TempDir()
	for _, name := range []string{"0a-1f.table", "._0a-1f.table", "0a-1f copy.table", "0a-1f (1).table"} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte("Mac OS X"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	d, err := Open(vfs.Default, dir, Options{Label: []byte("test"), Suffixes: []string{".table"}, MaxOpen: 1, BufferBytes: 2 * hugePageBytes})
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	if found := d.Found(".table"); len(found) != 1 || found[0].Name() != "0a-1f.table" {
		t.Errorf("found %d files, want only 0a-1f.table", len(found))
	}
}
