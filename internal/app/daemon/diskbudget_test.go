package daemon

import (
	"bytes"
	"crypto/rand"
	"errors"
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

func TestAReopenedFileGrowsOnlyWithinTheBudget(t *testing.T) {
	const mebibyte = 1 << 20
	dir := t.TempDir()
	disk := withBudget(vfs.Default, dir, uncountedBytes+5*mebibyte)
	writeAt := func(offset int64) error {
		f, err := disk.OpenReadWrite(filepath.Join(dir, "file"), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		data := make([]byte, 3*mebibyte)
		rand.Read(data)
		_, err = f.WriteAt(data, offset)
		return errors.Join(err, f.Sync(), f.Close())
	}
	if err := writeAt(0); err != nil {
		t.Fatal(err)
	}
	if err := writeAt(3 * mebibyte); !durable.IsFull(err) {
		t.Fatalf("beyond the budget: %v", err)
	}
	if err := os.WriteFile(filepath.Join(dir, "other"), bytes.Repeat([]byte(rand.Text()), mebibyte/4), 0o600); err != nil {
		t.Fatal(err)
	}
	disk.(*budgetedDisk).measure()
	if err := writeAt(0); err != nil {
		t.Fatalf("in place, with the budget used up: %v", err)
	}
}
