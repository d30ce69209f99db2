package wal

import (
	"bytes"
	"errors"
	"fmt"
	"math/bits"
	"os"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/frame"
	"github.com/shardroot/shardroot/internal/node/store/disk"
	"github.com/shardroot/shardroot/internal/sys/durable"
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

func scan(t *testing.T, segment []byte, replay func([]byte)) *scanner {
	t.Helper()
	s := newScanner(bytes.NewReader(segment), int64(len(segment)))
	if err := s.scan(replay); err != nil && !errors.Is(err, codec.ErrVersion) {
		t.Fatal(err)
	}
	return s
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
	synced, err := durable.ReadFile(fs, l.path(1))
	add(t, l, "third", "fourth")
	data, err2 := durable.ReadFile(fs, l.path(1))
	if err := errors.Join(err, err2); err != nil {
		t.Fatal(err)
	}
	for i := len(magic); i < len(data); i++ {
		flipped := slices.Clone(data)
		flipped[i] ^= 4
		for k, segment := range [][]byte{flipped, data[:i]} {
			if err := durable.WriteFile(fs, l.path(1), segment); err != nil {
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
	again, err := Open(vfs.Default, "wal", func([]byte) {
		if replayed++; replayed%16 == 0 {
			most = max(most, heapBytes()-before)
		}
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
			if op.Kind == errorfs.OpFileRead && op.Path == l.path(1) {
				return cause
			}
			return nil
		}))
	}
	if _, got := open(t, failing(syscall.EIO)); !slices.Equal(got, []string{"readable"}) {
		t.Errorf("replayed %q, want the second segment", got)
	}
	if _, err := Open(failing(syscall.ENOMEM), "wal", func([]byte) {}); err == nil {
		t.Error("a segment was skipped for an error that may pass")
	}
}

func TestAnotherVersionIsRefusedButDamageIsSkipped(t *testing.T) {
	const at = len(magic) - 1
	if bits.OnesCount8(magic[at])%2 == 0 {
		t.Error("other releases would take this version for damage")
	}
	replayed := 0
	opens := func(version byte, rest []byte) error {
		fs := vfs.NewMem()
		l, _ := open(t, fs)
		if err := durable.WriteFile(fs, l.path(1), slices.Concat([]byte(magic[:at]), []byte{version}, rest)); err != nil {
			t.Fatal(err)
		}
		_, err := Open(fs, "wal", func([]byte) { replayed++ })
		return err
	}
	intact := frame.Append(nil, codec.Func((&Record{1, []byte("body")}).write))
	if err := opens(magic[at]^3, intact); !errors.Is(err, codec.ErrVersion) {
		t.Errorf("another version: got %v, want ErrVersion", err)
	}
	if err := opens(magic[at]^3, intact[1:]); err != nil {
		t.Errorf("a torn start: %v", err)
	}
	if replayed > 0 {
		t.Error("another version was replayed")
	}
	for bit := range 8 {
		if err := opens(magic[at]^1<<bit, intact); err != nil || replayed != bit+1 {
			t.Errorf("bit %d of the version flipped: %v, or its record was lost", bit, err)
		}
	}
}

func FuzzScan(f *testing.F) {
	f.Add(frame.Append([]byte(magic), codec.Func((&Record{1, []byte("body")}).write)))
	f.Fuzz(func(t *testing.T, data []byte) {
		total := 0
		scan(t, data, func(r []byte) { total += frame.Overhead + len(r) })
		if total > len(data) {
			t.Errorf("%d bytes held %d bytes of records", len(data), total)
		}
	})
}

func TestNoAppendGoesWhereAStartWouldNotLook(t *testing.T) {
	dir := t.TempDir()
	ignore := func([]byte) {}
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	l, err := Open(vfs.Default, dir+"/wal", ignore)
	must(err)
	defer l.Close()
	add(t, l, "lost")
	must(os.Truncate(l.path(1), 0))
	if add(t, l, "kept"); l.Lost() == nil || l.Lost() != nil {
		t.Error("the loss was not told once")
	}
	var got []string
	again, err := Open(vfs.Default, dir+"/wal", func(r []byte) { got = append(got, string(r[1:])) })
	must(err)
	if must(again.Close()); !slices.Equal(got, []string{"kept"}) {
		t.Errorf("replayed %q, want what came after the loss", got)
	}

	// Another log takes the folder's place, as when a volume is mounted late.
	must(errors.Join(os.Rename(dir+"/wal", dir+"/hidden"), os.Mkdir(dir+"/wal", 0o700), os.WriteFile(l.path(3), []byte("another's"), 0o600)))
	if err := l.Append([]Record{{1, []byte("late")}}); err == nil || errors.Is(err, ErrFull) {
		t.Errorf("got %v, want an error that ends the process", err)
	}
	if data, err := os.ReadFile(l.path(3)); string(data) != "another's" {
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
		l, err := Open(fs, dir+"/wal", func([]byte) {})
		if err != nil {
			t.Fatal(err)
		}
		add(t, l, "first")
		data, err := os.ReadFile(l.path(1))
		if err = errors.Join(err, os.WriteFile(dir+"/copy", data, 0o600)); err != nil {
			t.Fatal(err)
		}
		if fs.swap = func() { _ = os.Rename(dir+"/copy", l.path(1)) }; !during {
			fs.swap()
		}
		add(t, l, "second")
		var got []string
		again, err := Open(vfs.Default, dir+"/wal", func(r []byte) { got = append(got, string(r[1:])) })
		if err != nil {
			t.Fatal(err)
		}
		if err := errors.Join(again.Close(), l.Close()); err != nil || !slices.Equal(got, []string{"first", "second"}) {
			t.Errorf("swapped during the append: %v; replayed %q (%v)", during, got, err)
		}
	}
}
