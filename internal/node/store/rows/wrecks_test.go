package rows

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/node/store/disk"
)

// The same rows under the same number get the same name, and would be deleted with the wreck.
func TestNoTableGetsTheNumberOfOneThatWasCutShort(t *testing.T) {
	const number = 7
	path := t.TempDir()
	if err := os.WriteFile(filepath.Join(path, fmt.Sprintf(tableNameFormat, number, 1000, 50, 1)+TableSuffix), make([]byte, 100), 0o600); err != nil {
		t.Fatal(err)
	}
	dir, err := disk.Open(vfs.Default, path, disk.Options{Label: []byte("test"), Suffixes: []string{TableSuffix}, MaxOpen: 4, BufferBytes: 4 << 20})
	if err != nil {
		t.Fatal(err)
	}
	defer dir.Close()
	db, err := Open(dir, nil, Options{MemoryBytes: 1 << 20, Noticed: func(error) {}})
	if err != nil {
		t.Fatal(err)
	}
	if next := db.lastTable.Load() + 1; !db.HasWrecks() || next <= number {
		t.Errorf("the wreck is kept: %t; the next table is number %d", db.HasWrecks(), next)
	}
}
