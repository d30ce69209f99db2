package userfile

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestAnOpenFileWithoutANameIsWrittenInPlace(t *testing.T) {
	dir := t.TempDir()
	f, err := os.Create(filepath.Join(dir, "unnamed"))
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	if err := errors.Join(os.Remove(f.Name()), Write(fmt.Sprint("/dev/fd/", f.Fd()), []byte("new"), 0o600)); err != nil {
		t.Fatal(err)
	}
	got, _ := io.ReadAll(f)
	if left, _ := os.ReadDir(dir); string(got) != "new" || len(left) > 0 {
		t.Errorf("the file has %q, and its folder %v", got, left)
	}
}

func TestAMountedFileIsWrittenInPlace(t *testing.T) {
	dir := t.TempDir()
	source, path := filepath.Join(dir, "source"), filepath.Join(dir, "mounted")
	if err := errors.Join(Write(source, []byte("the old one"), 0o600), Write(path, nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	if err := syscall.Mount(source, path, "", syscall.MS_BIND, ""); err != nil && os.Getenv("CI") == "" {
		t.Skip("this test needs the right to mount:", err)
	} else if err != nil {
		t.Fatal(err)
	}
	err := errors.Join(Write(path, []byte("new"), 0o600), syscall.Unmount(path, syscall.MNT_DETACH))
	if got, _ := os.ReadFile(source); err != nil || string(got) != "new" {
		t.Errorf("got %q, %v", got, err)
	}
}
