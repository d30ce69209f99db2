package wal

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestNoAppendGoesWhereAStartWouldNotLook(t *testing.T) {
	dir := t.TempDir()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	l, err := Open(vfs.Default, dir+"/wal", testTag, ignore)
	must(err)
	defer l.Close()
	add(t, l, "lost")
	must(os.Truncate(l.pathOf(1), 0))
	if add(t, l, "kept"); l.Lost() == nil || l.Lost() != nil {
		t.Error("the loss was not told once")
	}
	var got []string
	again, err := Open(vfs.Default, dir+"/wal", testTag, into(&got))
	must(err)
	if must(again.Close()); !slices.Equal(got, []string{"kept"}) {
		t.Errorf("replayed %q, want what came after the loss", got)
	}

	// Another log takes the folder's place, as when a volume is mounted late.
	must(errors.Join(os.Rename(dir+"/wal", dir+"/hidden"), os.Mkdir(dir+"/wal", 0o700), os.WriteFile(l.pathOf(3), []byte("another's"), 0o600)))
	if err := l.Append([]Record{{1, []byte("late")}}); err == nil || errors.Is(err, ErrFull) {
		t.Errorf("got %v, want an error that ends the process", err)
	}
	if data, err := os.ReadFile(l.pathOf(3)); string(data) != "another's" {
		t.Errorf("the other log has %q (%v)", data, err)
	}
}

// A swapping file system calls swap before each sync of a file that it has created.
type swapping struct {
	vfs.FS
	swap func()
}

type swappedFile struct {
	vfs.File
	fs *swapping
}

func (s *swapping) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := s.FS.Create(name, category)
	return swappedFile{f, s}, err
}

func (f swappedFile) SyncData() error {
	f.fs.swap()
	return f.File.SyncData()
}

func TestAnAppendOutlastsACopyInItsSegmentsPlace(t *testing.T) {
	for _, during := range []bool{false, true} {
		dir, fs := t.TempDir(), &swapping{vfs.Default, func() {}}
		l, err := Open(fs, dir+"/wal", testTag, ignore)
		if err != nil {
			t.Fatal(err)
		}
		add(t, l, "first")
		data, err := os.ReadFile(l.pathOf(1))
		if err = errors.Join(err, os.WriteFile(dir+"/copy", data, 0o600)); err != nil {
			t.Fatal(err)
		}
		if fs.swap = func() { _ = os.Rename(dir+"/copy", l.pathOf(1)) }; !during {
			fs.swap()
		}
		add(t, l, "second")
		var got []string
		again, err := Open(vfs.Default, dir+"/wal", testTag, into(&got))
		if err != nil {
			t.Fatal(err)
		}
		if err := errors.Join(again.Close(), l.Close()); err != nil || !slices.Equal(got, []string{"first", "second"}) {
			t.Errorf("swapped during the append: %v; replayed %q (%v)", during, got, err)
		}
	}
}

// The open segment is the same file in such a copy, but no name in it is known to be durable.
func TestNoAppendIsConfirmedInACopyOfHardLinks(t *testing.T) {
	for _, rotates := range []bool{false, true} {
		t.Chdir(t.TempDir())
		l, _ := open(t, vfs.Default)
		defer l.Close()
		add(t, l, "first")
		err := errors.Join(os.Rename("wal", "old"), os.Mkdir("wal", 0o700), os.Link("old/"+filepath.Base(l.filePath), l.filePath))
		if err == nil && rotates {
			_, err = l.Rotate()
		}
		if err != nil {
			t.Fatal(err)
		}
		if err := l.Append([]Record{{1, []byte("second")}}); err == nil || errors.Is(err, ErrFull) {
			t.Errorf("with a new segment: %v; got %v, want an error that ends the process", rotates, err)
		}
		if names, err := os.ReadDir("wal"); len(names) != 1 {
			t.Errorf("the other folder has %v (%v), want only its link", names, err)
		}
	}
}

func TestAnAppendThatIsAlwaysDisplacedEndsAndCanBeRepeated(t *testing.T) {
	t.Chdir(t.TempDir())
	fs, swaps := &swapping{FS: vfs.Default}, 0
	l, _ := open(t, fs)
	defer l.Close()
	fs.swap = func() {
		if swaps++; swaps > 100 {
			t.Fatal("the append does not end")
		}
		_ = os.Truncate(l.filePath, 1)
	}
	if err := l.Append([]Record{{1, []byte("refused")}}); !errors.Is(err, ErrFull) || l.Lost() == nil {
		t.Errorf("got %v, want ErrFull and word of the loss", err)
	}
	if names, err := os.ReadDir("wal"); len(names) > 0 || err != nil {
		t.Errorf("the tries left %v (%v)", names, err)
	}
	fs.swap = func() {}
	add(t, l, "taken")
	if _, got := open(t, vfs.Default); !slices.Equal(got, []string{"taken"}) {
		t.Errorf("replayed %q", got)
	}
}
