//go:build unix

package userfile

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestAFailedWriteLeavesTheOldFile(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "receipt")
	var limit syscall.Rlimit
	if err := errors.Join(Write(path, []byte("old"), 0o666), syscall.Getrlimit(syscall.RLIMIT_FSIZE, &limit)); err != nil {
		t.Fatal(err)
	}
	// A limit on the size of files stands in for a disk that fills.
	const roomBytes = 1 << 20
	if err := syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: roomBytes, Max: limit.Max}); err != nil {
		t.Fatal(err)
	}
	failure := Write(path, make([]byte, 2*roomBytes), 0o666)
	if err := syscall.Setrlimit(syscall.RLIMIT_FSIZE, &limit); err != nil {
		t.Fatal(err)
	}
	got, _ := os.ReadFile(path)
	if files, _ := os.ReadDir(dir); failure == nil || string(got) != "old" || len(files) != 1 {
		t.Errorf("got %v, a file of %d bytes, and %d files; want an error, and only the old file", failure, len(got), len(files))
	}
}

func TestAFileKeepsItsLinksAndMode(t *testing.T) {
	dir := t.TempDir()
	path, link := filepath.Join(dir, "config"), filepath.Join(dir, "link")
	if err := errors.Join(os.Symlink("config", link), Write(link, []byte("old"), 0o600)); err != nil {
		t.Fatal(err)
	}
	if info, err := os.Stat(path); err != nil || info.Mode() != 0o600 {
		t.Fatalf("the new file: got %v, %v; want a private one", info, err)
	}
	if err := errors.Join(os.Chmod(path, 0o640), Write(link, []byte("new"), 0o600)); err != nil {
		t.Fatal(err)
	}
	got, _ := os.ReadFile(path)
	if info, err := os.Stat(path); err != nil || info.Mode() != 0o640 || string(got) != "new" {
		t.Errorf("got %q in %v, %v; want the new text under the old mode", got, info, err)
	}
}

func TestAPipeIsWrittenTo(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pipe")
	if err := syscall.Mkfifo(path, 0o600); err != nil {
		t.Fatal(err)
	}
	reader, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err = errors.Join(err, Write(path, []byte("text"), 0o600)); err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	if got, err := io.ReadAll(reader); string(got) != "text" {
		t.Errorf("got %q, %v; want the text", got, err)
	}
}

func TestAReadOnlyFileStays(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "receipt")
	if err := errors.Join(os.Chmod(filepath.Dir(dir), 0o755), os.Chmod(dir, 0o777), os.WriteFile(path, []byte("old"), 0o444)); err != nil {
		t.Fatal(err)
	}
	if os.Geteuid() == 0 {
		const nobody = 65534
		if err := syscall.Seteuid(nobody); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = syscall.Seteuid(0) })
	}
	if err := Write(path, []byte("new"), 0o666); !errors.Is(err, os.ErrPermission) {
		t.Errorf("got %v, want it refused", err)
	}
}
