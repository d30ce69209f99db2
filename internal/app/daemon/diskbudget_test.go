package daemon

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/sys/durable"
)

func TestWritesBeyondABudgetFailUnlessTheFolderBeganAboveIt(t *testing.T) {
	const mebibyte = 1 << 20
	dir := t.TempDir()
	write := func(disk vfs.FS, name string, bytes int) error {
		data := make([]byte, bytes)
		rand.Read(data) // A file system may compress.
		return durable.WriteFile(disk, filepath.Join(dir, name), data)
	}
	disk := withBudget(vfs.Default, dir, uncountedBytes+5*mebibyte)
	if err := write(disk, "first", 3*mebibyte); err != nil {
		t.Fatal(err)
	}
	if err := write(disk, "second", 3*mebibyte); !durable.IsFull(err) {
		t.Fatalf("beyond the budget: %v", err)
	}
	if err := os.Remove(filepath.Join(dir, "first")); err != nil {
		t.Fatal(err)
	}
	if err := write(disk, "second", 3*mebibyte); err != nil {
		t.Fatalf("after a deletion: %v", err)
	}
	if err := write(withBudget(vfs.Default, dir, 2*mebibyte), "third", mebibyte); err != nil {
		t.Fatalf("above the budget from the start: %v", err)
	}
}
