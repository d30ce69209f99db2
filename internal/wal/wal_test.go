package wal

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func open(t *testing.T, fs vfs.FS) (*Log, []string) {
	t.Helper()
	var got []string
	l, err := Open(fs, "wal", func(r []byte) { got = append(got, string(r[1:])) })
	if err != nil {
		t.Fatal(err)
	}
	return l, got
}

func add(t *testing.T, l *Log, bodies ...string) {
	t.Helper()
	var records []Record
	for _, b := range bodies {
		records = append(records, Record{1, []byte(b)})
	}
	if err := l.Append(records); err != nil {
		t.Fatal(err)
	}
}

func TestAppendedRecordsSurviveAPowerCut(t *testing.T) {
	fs := vfs.NewCrashableMem()
	var want []string
	for i := range 3 {
		l, got := open(t, fs)
		if !slices.Equal(got, want) {
			t.Fatalf("start %d replayed %q, want %q", i, got, want)
		}
		add(t, l, fmt.Sprint("a", i), "")
		want = append(want, fmt.Sprint("a", i), "")
		fs = fs.CrashClone(vfs.CrashCloneCfg{})
	}
}

func TestDetachRemovesOnlyEarlierSegments(t *testing.T) {
	fs := vfs.NewMem()
	l, _ := open(t, fs)
	add(t, l, "old")
	segment, err := l.Rotate()
	if err != nil {
		t.Fatal(err)
	}
	add(t, l, "new")
	if err := l.Detach(segment)(); err != nil {
		t.Fatal(err)
	}
	if _, got := open(t, fs); !slices.Equal(got, []string{"new"}) {
		t.Errorf("replayed %q, want only the new record", got)
	}
}

func TestDamageNeverYieldsAChangedRecord(t *testing.T) {
	want := []string{"first", "second", "third"}
	fs := vfs.NewMem()
	l, _ := open(t, fs)
	add(t, l, want...)
	data, err := fs.UnsafeGetFileDataBuffer(l.path(1))
	if err != nil {
		t.Fatal(err)
	}
	for i := range data {
		flipped := slices.Clone(data)
		flipped[i] ^= 4
		for _, damaged := range [][]byte{flipped, data[:i]} {
			n := 0
			scan(damaged, func(r []byte) {
				if n++; !slices.Contains(want, string(r[1:])) {
					t.Errorf("damage at byte %d gave the record %q", i, r)
				}
			})
			if n == len(want) {
				t.Errorf("damage at byte %d went unnoticed", i)
			}
		}
	}
}

func TestOnlyAFailedWriteCountsAsAFullDisk(t *testing.T) {
	for kind, wantFull := range map[errorfs.OpKind]bool{errorfs.OpFileWrite: true, errorfs.OpFileSyncData: false} {
		failing := false
		fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if failing && op.Kind == kind {
				return syscall.ENOSPC
			}
			return nil
		}))
		l, _ := open(t, fs)
		failing = true
		if err := l.Append([]Record{{1, []byte("x")}}); err == nil || errors.Is(err, ErrFull) != wantFull {
			t.Errorf("operation %v: got %v, want a full disk: %v", kind, err, wantFull)
		}
	}
}

func FuzzScan(f *testing.F) {
	f.Add([]byte(magic + "\x01\x00\x00\x00"))
	f.Fuzz(func(t *testing.T, data []byte) {
		total := 0
		scan(data, func(r []byte) { total += headerBytes + len(r) })
		if total > len(data) {
			t.Errorf("%d bytes held %d bytes of records", len(data), total)
		}
	})
}
