package store_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/node/store/gather"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

func toldStore(t *testing.T) (*vfs.MemFS, story) {
	mem, want := vfs.NewCrashableMem(), story{}
	want.tell(t, openStore(t, mem, smallFiles()), func([]*store.Version) {})
	check(t, durable.SyncDir(mem, "store"))
	return mem, want
}

func lasted() store.Options {
	options := smallFiles()
	options.SetAside = true
	return options
}

// failing has one kind of call fail on some paths, even once they name other files.
func failing(fs vfs.FS, kind errorfs.OpKind, cause error, paths ...string) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == kind && slices.Contains(paths, op.Path) {
			return cause
		}
		return nil
	}))
}

// heldSomewhere requires that a sound disk gives all of a story, from the store or from the first folder set aside.
func (want story) heldSomewhere(t *testing.T, fs vfs.FS) {
	t.Helper()
	s := openStore(t, fs, smallFiles())
	if len(s.Asides()) > 0 {
		s = aside(t, s, 1)
	}
	want.allHeld(t, s)
}

func TestEveryErrorOfADiskIsAFailedRead(t *testing.T) {
	mem, want := toldStore(t)
	causes := []error{syscall.EIO, syscall.EBADMSG, syscall.ENODATA, syscall.ESTALE, syscall.ETIMEDOUT, syscall.ENXIO, syscall.Errno(117)}
	for _, cause := range causes {
		for _, kind := range []errorfs.OpKind{errorfs.OpFileReadAt, errorfs.OpOpen, errorfs.OpStat} {
			for _, suffix := range []string{rows.TableSuffix, rows.LogSuffix, store.EditsSuffix} {
				sound := mem.CrashClone(vfs.CrashCloneCfg{})
				fs := failing(sound, kind, cause, filesOf(t, mem, suffix)...)
				if _, err := store.Open(fs, "store", smallFiles()); !errors.As(err, new(*store.ReadError)) {
					t.Errorf("%v in call %v of %s: got %v, want a failed read", cause, kind, suffix, err)
				}
				if s := openStore(t, fs, lasted()); len(s.Asides()) != 1 {
					t.Errorf("%v in call %v of %s: %d folders were set aside", cause, kind, suffix, len(s.Asides()))
				}
				want.heldSomewhere(t, sound)
			}
		}
	}
}

func TestAnErrorOfTheProcessSetsNothingAside(t *testing.T) {
	mem, _ := toldStore(t)
	for _, cause := range []error{syscall.EACCES, syscall.EMFILE, syscall.ENOMEM} {
		_, err := store.Open(failing(mem, errorfs.OpOpen, cause, filesOf(t, mem, rows.TableSuffix)[0]), "store", lasted())
		if _, absent := mem.Stat("store/" + store.AsideDir); !errors.Is(err, cause) || absent == nil {
			t.Errorf("%v: got %v, want that error and no folder", cause, err)
		}
	}
}

func TestAPowerCutWhileTheStoreIsSetAsideLosesNothing(t *testing.T) {
	mem, want := toldStore(t)
	bad := []string{filesOf(t, mem, rows.TableSuffix)[0], slices.Max(filesOf(t, mem, store.EditsSuffix))}
	for n := 1; ; n++ {
		disk := newCrashingDisk(mem.CrashClone(vfs.CrashCloneCfg{}))
		disk.crashIn(n, rand.New(rand.NewPCG(uint64(n), 0)))
		openStore(t, failing(disk, errorfs.OpFileReadAt, syscall.EIO, bad...), lasted())
		if disk.crashed == nil {
			if n < 10 {
				t.Errorf("it took only %d changes", n)
			}
			return
		}
		want.heldSomewhere(t, disk.crashed.CrashClone(vfs.CrashCloneCfg{}))
		if s := openStore(t, failing(disk.crashed, errorfs.OpFileReadAt, syscall.EIO, bad...), lasted()); len(s.Asides()) != 1 {
			t.Fatalf("change %d: %d folders were set aside", n, len(s.Asides()))
		}
		want.heldSomewhere(t, disk.crashed)
	}
}

func TestAStartMakesTheDeletionOfAFolderDurable(t *testing.T) {
	mem, _ := toldStore(t)
	check(t, durable.MakeDir(mem, "store/aside/1.tmp"))
	check(t, mem.RemoveAll("store/aside/1.tmp")) // The process then died.
	openStore(t, mem, smallFiles())
	if left, err := mem.CrashClone(vfs.CrashCloneCfg{}).List("store/aside"); err != nil || len(left) > 0 {
		t.Errorf("a power cut brings back %v (%v)", left, err)
	}
}

func TestAStoreThatCannotBeLinkedStaysAsItIs(t *testing.T) {
	for _, cause := range []error{syscall.ENOSPC, syscall.EPERM} {
		mem, want := toldStore(t)
		table := filesOf(t, mem, rows.TableSuffix)[0]
		fs := errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpLink && strings.HasSuffix(op.Path, store.EditsSuffix) {
				return cause
			}
			return nil
		}))
		_, err := store.Open(failing(fs, errorfs.OpFileReadAt, syscall.EIO, table), "store", lasted())
		if !errors.As(err, new(*store.ReadError)) || !errors.Is(err, cause) {
			t.Errorf("got %v, want the failed read and %v", err, cause)
		}
		check(t, openStore(t, mem, smallFiles()).GiveUp([]string{mem.PathBase(table)}))
		s := openStore(t, fs, smallFiles())
		if want.allHeld(t, s); len(s.Asides()) > 0 {
			t.Error("a folder was set aside")
		}
	}
}

func TestAFileIsGivenUpOnADiskWithNoRoomForItsCopy(t *testing.T) {
	disk, want := newSmallDisk(1<<30), story{}
	want.tell(t, openStore(t, disk, smallFiles()), func([]*store.Version) {})
	table := filesOf(t, disk, rows.TableSuffix)[0]
	check(t, openStore(t, disk, smallFiles()).GiveUp([]string{disk.PathBase(table)}))
	disk.sizeBytes.Store(0)
	s := openStore(t, disk, smallFiles())
	disk.sizeBytes.Store(1 << 30)
	want.allHeld(t, aside(t, s, 1))
	recall(t, s, 0, storyPin, 16)
	recall(t, s, 1, 16)
}

// badSector is a disk on which one byte of a file cannot be read, nor any more in the same call.
type badSector struct {
	vfs.FS
	path string
	at   int64
}

type badSectorFile struct {
	vfs.File
	at int64
}

// Rename puts a new file, on other sectors, in the place of the bad one.
func (d *badSector) Rename(from, to string) error {
	if to == d.path {
		d.path = ""
	}
	return d.FS.Rename(from, to)
}

func (d *badSector) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.Open(path, options...)
	if err == nil && path == d.path {
		f = badSectorFile{f, d.at}
	}
	return f, err
}

func (f badSectorFile) ReadAt(p []byte, at int64) (int, error) {
	if at <= f.at && f.at < at+int64(len(p)) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(p, at)
}

// No checksum covers the value, and its page still has the right digest.
func TestOneBadSectorCostsOneValueWhichALoadFinds(t *testing.T) {
	mem, options := vfs.NewMem(), testOptions(8, 16, 16)
	s := openStore(t, mem, options)
	seal(t, s, s.Empty(0, nil, nil), puts(0, 3, bytes.Repeat([]byte("x"), 200<<10)))
	path := filesOf(t, mem, rows.LogSuffix)[0]
	check(t, s.GiveUp([]string{mem.PathBase(path)}))
	openStore(t, &badSector{mem, path, 300 << 10}, options)
	data, err := durable.ReadFile(mem, path)
	if check(t, err); bytes.Count(data, []byte("x")) < 600<<10-4096 {
		t.Errorf("only %d bytes of the values are left", bytes.Count(data, []byte("x")))
	}
	s = openStore(t, mem, options)
	if _, _, err := s.Load(0); !errors.Is(err, gather.ErrBadValue) {
		t.Errorf("got %v, want a bad value", err)
	}
	recall(t, s, 0, 1)
}
