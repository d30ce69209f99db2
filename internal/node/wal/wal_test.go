package wal

import (
	"bytes"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardroot/shardroot/internal/format/frame"
	"github.com/shardroot/shardroot/internal/node/store/disk"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

const testTag = 0x9f3c51d07be48a65

func (l *Log) pathOf(number uint64) string { return l.path(segment{number, l.tag}) }

func ignore([]byte) error { return nil }

// into returns a replay that collects the records' bodies.
func into(bodies *[]string) func([]byte) error {
	return func(r []byte) error {
		*bodies = append(*bodies, string(r[1:]))
		return nil
	}
}

func open(t *testing.T, fs vfs.FS) (*Log, []string) {
	t.Helper()
	var got []string
	l, err := Open(fs, "wal", testTag, into(&got))
	if err != nil {
		t.Fatal(err)
	}
	return l, got
}

func scan(t *testing.T, data []byte, replay func([]byte)) {
	t.Helper()
	s := newScanner(segment{1, testTag}, bytes.NewReader(data), int64(len(data)))
	if err := s.scan(func(r []byte) error { replay(r); return nil }); err != nil {
		t.Fatal(err)
	}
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

// A real file takes only whole blocks, if its file system has direct I/O.
func TestAppendsOfEveryLengthFitARealFile(t *testing.T) {
	t.Chdir(t.TempDir())
	l, _ := open(t, vfs.Default)
	defer l.Close()
	var want []string
	appendOf := func(lengths ...int) {
		var bodies []string
		for _, n := range lengths {
			bodies = append(bodies, strings.Repeat(string(rune('a'+len(want)%26)), n))
		}
		add(t, l, bodies...)
		want = append(want, bodies...)
	}
	appendOf(0)
	// These end just before, at and just after the end of a block.
	for n := disk.PaddingBytes - 3*recordOverhead - 1; n < disk.PaddingBytes-recordOverhead; n++ {
		appendOf(n)
	}
	appendOf(100, writeBytes, 3*writeBytes+1, 7)
	if _, got := open(t, vfs.Default); !slices.Equal(got, want) {
		t.Errorf("replayed %d records, which differ from the %d that were written", len(got), len(want))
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
	if err := l.Detach(0, segment)(); err != nil {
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
	data, err := fs.UnsafeGetFileDataBuffer(l.pathOf(1))
	if err != nil {
		t.Fatal(err)
	}
	for i := range data {
		flipped := slices.Clone(data)
		flipped[i] ^= 4
		// The magic and the checksum of the empty frame that starts an Append cover no record.
		harmless := i < len(magic) || i >= len(magic)+frame.Overhead-4 && i < len(magic)+frame.Overhead
		for k, damaged := range [][]byte{flipped, data[:i]} {
			n := 0
			scan(t, damaged, func(r []byte) {
				if n++; !slices.Contains(want, string(r[1:])) {
					t.Errorf("damage at byte %d gave the record %q", i, r)
				}
			})
			if (n == len(want)) != (harmless && k == 0) {
				t.Errorf("damage at byte %d left %d of %d records", i, n, len(want))
			}
		}
	}
}

func TestDamageIsToldFromATornEnd(t *testing.T) {
	fs := vfs.NewMem()
	l, _ := open(t, fs)
	add(t, l, "first", "second")
	synced, err := durable.ReadFile(fs, l.pathOf(1))
	add(t, l, "third", "fourth")
	data, err2 := durable.ReadFile(fs, l.pathOf(1))
	if err := errors.Join(err, err2); err != nil {
		t.Fatal(err)
	}
	for i := len(magic); i < len(data); i++ {
		flipped := slices.Clone(data)
		flipped[i] ^= 4
		for k, segment := range [][]byte{flipped, data[:i]} {
			if err := durable.WriteFile(fs, l.pathOf(1), segment); err != nil {
				t.Fatal(err)
			}
			if l, _ := open(t, fs); (l.Damage() != nil) != (k == 0 && i < len(synced)) {
				t.Errorf("harm %d at byte %d, with %d bytes before the last Append: got %v", k, i, len(synced), l.Damage())
			}
		}
	}
}

func TestAReplayHoldsOnlyWhatIsKept(t *testing.T) {
	const appends, recordBytes = 64, 1 << 20
	t.Chdir(t.TempDir())
	l, _ := open(t, vfs.Default)
	defer l.Close()
	for range appends {
		add(t, l, strings.Repeat("x", recordBytes))
	}
	heapBytes := func() int64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	before, most, replayed := heapBytes(), int64(0), 0
	again, err := Open(vfs.Default, "wal", testTag, func([]byte) error {
		if replayed++; replayed%16 == 0 {
			most = max(most, heapBytes()-before)
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	defer again.Close()
	if replayed != appends || most > 4*recordBytes {
		t.Errorf("the replay of %d records of %d bytes held %d bytes", replayed, recordBytes, most)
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

func TestRetriesOnAFullDiskLeaveNothingBehind(t *testing.T) {
	for _, cause := range []error{syscall.ENOSPC, syscall.EDQUOT} {
		var failure error
		fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWrite {
				return failure
			}
			return nil
		}))
		l, _ := open(t, fs)
		add(t, l, "before")
		failure = cause
		for range 5 {
			if err := l.Append([]Record{{1, []byte("refused")}}); !errors.Is(err, ErrFull) {
				t.Fatalf("%v: got %v, want ErrFull", cause, err)
			}
		}
		if names, err := fs.List("wal"); len(names) != 1 {
			t.Errorf("%v: the log has the files %v, %v; want only the first", cause, names, err)
		}
		failure = nil
		add(t, l, "after")
		if _, got := open(t, fs); !slices.Equal(got, []string{"before", "after"}) {
			t.Errorf("%v: replayed %q", cause, got)
		}
	}
}

func TestABadSectorIsDamageButOtherErrorsAreNot(t *testing.T) {
	mem := vfs.NewMem()
	l, _ := open(t, mem)
	add(t, l, "unreadable")
	l, _ = open(t, mem)
	add(t, l, "readable")
	failing := func(cause error) vfs.FS {
		return errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileRead && op.Path == l.pathOf(1) {
				return cause
			}
			return nil
		}))
	}
	if _, got := open(t, failing(syscall.EIO)); !slices.Equal(got, []string{"readable"}) {
		t.Errorf("replayed %q, want the second segment", got)
	}
	if _, err := Open(failing(syscall.ENOMEM), "wal", testTag, ignore); err == nil {
		t.Error("a segment was skipped for an error that may pass")
	}
}

func FuzzScan(f *testing.F) {
	stamp := segment{1, testTag}.stamp(int64(len(magic)))
	f.Add(append([]byte(magic), framed(string(stamp[:])+"\x01body")...))
	f.Fuzz(func(t *testing.T, data []byte) {
		total := 0
		scan(t, data, func(r []byte) { total += frame.Overhead + len(r) })
		if total > len(data) {
			t.Errorf("%d bytes held %d bytes of records", len(data), total)
		}
	})
}
