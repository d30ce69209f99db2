package wal

import (
	"errors"
	"io"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// failing returns fs with the calls of one kind failing while cause is not nil.
func failing(fs vfs.FS, kind errorfs.OpKind, cause *error) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == kind {
			return *cause
		}
		return nil
	}))
}

func checkpoint(t *testing.T, l *Log, body string) {
	t.Helper()
	segment, err := l.Rotate()
	add(t, l, body)
	if err := errors.Join(err, l.Detach(0, segment)()); err != nil {
		t.Fatal(err)
	}
}

func TestASegmentThatCannotBeReadStaysUntilItIsGivenUp(t *testing.T) {
	for _, cause := range []error{syscall.EIO, io.EOF} {
		mem := vfs.NewMem()
		l, _ := open(t, mem)
		add(t, l, "unread")
		l, _ = open(t, failing(mem, errorfs.OpFileRead, &cause))
		if checkpoint(t, l, "first"); l.Unread() == nil || l.ReadsAgain(0) {
			t.Errorf("%v: the log does not know what it lacks", cause)
		}
		cause = nil
		if _, got := open(t, mem); !slices.Equal(got, []string{"unread", "first"}) || !l.ReadsAgain(0) {
			t.Errorf("once the disk was well, the log replayed %q", got)
		}
		l.GiveUpUnread()
		checkpoint(t, l, "second")
		if _, got := open(t, mem); !slices.Equal(got, []string{"second"}) {
			t.Errorf("once the segment was given up, the log replayed %q", got)
		}
	}
}

func TestTheLogOpensOnAFullDiskThatCopiesOnWriting(t *testing.T) {
	mem, full := vfs.NewMem(), error(syscall.ENOSPC)
	l, _ := open(t, mem)
	add(t, l, "kept")
	if _, got := open(t, failing(mem, errorfs.OpFileWriteAt, &full)); !slices.Equal(got, []string{"kept"}) {
		t.Errorf("replayed %q", got)
	}
}

func TestWhatAFullDiskKeptOpenFromWritingAgainComesBeforeAnyAppend(t *testing.T) {
	mem, full := vfs.NewMem(), error(syscall.ENOSPC)
	l, _ := open(t, mem)
	add(t, l, "perhaps only in the file cache")
	l, _ = open(t, failing(mem, errorfs.OpFileWriteAt, &full))
	if err := l.Append([]Record{{1, nil}}); !errors.Is(err, ErrFull) || !l.Unsettled() {
		t.Errorf("got %v, want ErrFull and a log that is unsettled", err)
	}
	full = nil
	if add(t, l, "next"); l.Unsettled() {
		t.Error("the log is still unsettled")
	}
}

func TestAnAppendThatLacksADescriptorCanBeRepeated(t *testing.T) {
	var shortage error
	l, _ := open(t, failing(failing(vfs.NewMem(), errorfs.OpCreate, &shortage), errorfs.OpOpenDir, &shortage))
	shortage = syscall.EMFILE
	if err := l.Append([]Record{{1, []byte("refused")}}); !errors.Is(err, ErrFull) {
		t.Errorf("got %v, want ErrFull", err)
	}
	shortage = nil
	add(t, l, "taken")
}
