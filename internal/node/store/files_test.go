package store_test

import (
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/internal/sys/openfiles"
)

// A file system may keep a deletion and lose an earlier rename, which the crashes
// of a vfs.MemFS never do. A compaction's rows would then be in no file.
func TestNothingIsDeletedBeforeANewTablesNameIsDurable(t *testing.T) {
	renamed, deletions := "", 0
	s := openStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		switch {
		case op.Kind == errorfs.OpRename:
			renamed = op.Path
		case op.Kind == errorfs.OpFileSync && op.Path == "store":
			renamed = ""
		case op.Kind == errorfs.OpRemove:
			if deletions++; renamed != "" {
				t.Errorf("%s is deleted while a power cut would leave the table %s unnamed", op.Path, renamed)
			}
		}
		return nil
	})), smallFiles())
	if (story{}).tell(t, s, func([]*store.Version) {}); deletions == 0 {
		t.Error("the story deleted no file")
	}
}

// To take what a power cut leaves for damage would start needless repairs.
func TestAPowerCutIsNoDamage(t *testing.T) {
	for n := 1; ; n += 3 {
		disk := newCrashingDisk(vfs.NewCrashableMem())
		s := openStore(t, disk, smallFiles())
		disk.crashIn(n, rand.New(rand.NewPCG(uint64(n), 1)))
		if (story{}).tell(t, s, func([]*store.Version) {}); disk.crashed == nil {
			return
		}
		options := smallFiles()
		options.Damaged = func(shard uint32, err error) { t.Errorf("change %d: shard %d: %v", n, shard, err) }
		s = openStore(t, disk.crashed, options)
		for _, shard := range s.Shards() {
			v, _, err := s.Load(shard)
			check(t, err)
			_, err = s.Scrub(v, nil, 1<<30)
			check(t, err)
			s.Prune(shard, v.Seq(), nil)
		}
		tidy(t, s)
	}
}

func TestLackOfDescriptorsIsNoDamage(t *testing.T) {
	fs, want := vfs.NewCrashableMem(), story{}
	want.tell(t, openStore(t, fs, smallFiles()), func([]*store.Version) {})
	check(t, durable.SyncDir(fs, "store"))
	for n := int32(1); ; n++ {
		var left atomic.Int32
		left.Store(n)
		copied := fs.CrashClone(vfs.CrashCloneCfg{})
		s, err := store.Open(errorfs.Wrap(copied, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpOpen && left.Add(-1) == 0 {
				return syscall.EMFILE
			}
			return nil
		})), "store", smallFiles())
		if err == nil {
			check(t, s.Close())
		}
		if left.Load() > 0 {
			return
		} else if !errors.Is(err, syscall.EMFILE) || errors.Is(err, store.ErrDamaged) {
			t.Fatalf("file %d: Open gave %v, want EMFILE", n, err)
		}
		s = openStore(t, copied, smallFiles())
		for shard := range uint32(2) {
			if seq, err := want.holds(s, shard); seq != 16 {
				t.Fatalf("file %d: shard %d is at batch %d (%v), want 16", n, shard, seq, err)
			}
		}
	}
}

// A countingDisk counts the files that are open for reading.
type countingDisk struct {
	vfs.FS
	open int
}

type countedFile struct {
	vfs.File
	disk *countingDisk
}

func (d *countingDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	d.open++
	return countedFile{f, d}, nil
}

func (f countedFile) Close() error {
	f.disk.open--
	return f.File.Close()
}

func TestOpenTablesKeepToTheirShareOfALowLimit(t *testing.T) {
	var usual syscall.Rlimit
	check(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual))
	check(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 256, Max: usual.Max}))
	disk := &countingDisk{FS: vfs.NewMem()}
	s, share := openStore(t, disk, smallFiles()), openfiles.Node().StoreFiles
	check(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual))
	seal(t, s, s.Empty(0, nil, nil), puts(0, 1500, make([]byte, 100)))
	tidy(t, s)
	_, _, err := s.Load(0)
	check(t, err)
	if tables := len(filesOf(t, disk, rows.TableSuffix)); disk.open > share || tables <= 2*share {
		t.Errorf("%d files are open, of %d tables; want at most %d, of over twice as many", disk.open, tables, share)
	}
}

// A process that dies before a sync, or at a failed one, leaves bytes that only the kernel's cache
// has. The next one trims its WAL by them, so they must outlast a power cut.
func TestWhatAStartFindsIsDurable(t *testing.T) {
	for n := int32(1); ; n++ {
		var left atomic.Int32
		fs := vfs.NewCrashableMem()
		s := openStore(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			isSync := op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
			if isSync && left.Add(-1) == 0 || op.Kind == errorfs.OpRemove { // A dead process removes no file.
				return syscall.EIO
			}
			return nil
		})), smallFiles())
		left.Store(n)
		v, err := s.Empty(0, nil, nil), error(nil)
		for i := 0; i < 2 && err == nil; i++ {
			v = apply(t, s, v, puts(5*i, 5*i+5, []byte("value")))
			err = s.Commit([]store.VersionEdit{{To: v}})
		}
		if err == nil {
			return
		}
		found, _, err := openStore(t, fs, smallFiles()).Load(0)
		if errors.Is(err, store.ErrNotFound) {
			continue
		}
		check(t, err)
		if kept, _, err := openStore(t, fs.CrashClone(vfs.CrashCloneCfg{}), smallFiles()).Load(0); err != nil || kept.Seq() != found.Seq() {
			t.Errorf("sync %d: a start found batch %d, which a power cut then lost (%v)", n, found.Seq(), err)
		}
	}
}

func TestAReaderKeepsTheFilesThatACompactionReplaces(t *testing.T) {
	s := openStore(t, vfs.NewMem(), smallFiles())
	v := seal(t, s, s.Empty(0, nil, nil), puts(0, 600, []byte("old")))
	tidy(t, s)
	g, compactions := s.Gather(v), s.Stats().Compactions
	defer g.Release()
	g.WantPage(0, rows.Heads)
	s.Prune(0, seal(t, s, v, puts(0, 600, []byte("new"))).Seq(), nil)
	tidy(t, s)
	check(t, g.Run())
	if items := g.Rows(0); g.Lost() || len(items) == 0 || s.Stats().Compactions == compactions {
		t.Errorf("after %d compactions the reader got %d rows, and lost some: %v", s.Stats().Compactions-compactions, len(items), g.Lost())
	}
}

// A repair may store a deletion before the WAL brings the older put again.
func TestACompactionKeepsADeletionThatAnOlderRowMayFollow(t *testing.T) {
	options := smallFiles()
	options.MemoryBytes = 1 // Every row is compacted at once.
	s := openStore(t, vfs.NewMem(), options)
	first := seal(t, s, s.Empty(0, nil, nil), puts(0, 5, []byte("x")))
	second := apply(t, s, first, puts(5, 6, []byte("x")))
	check(t, s.PutRows(0, []rows.Change{{Record: page.Record{Key: numbered(5)}, Seq: 3, Deleted: true}}))
	tidy(t, s)
	check(t, s.Commit([]store.VersionEdit{{To: second}}))
	r := s.DB().NewReader()
	defer r.Release()
	r.Want(s.Set(0), nil, nil, 3, rows.Heads)
	if check(t, r.Run()); len(r.Rows(0)) != 5 {
		t.Errorf("batch 3 has %d records, want 5 without the deleted one", len(r.Rows(0)))
	}
}

// A write hashes no tree for a page whose leaves it knows by their sum.
func TestAWriteFindsThatAPageWhichItKnowsHasChanged(t *testing.T) {
	options := smallFiles()
	options.MemoryBytes = 1 // No page is cached.
	s := openStore(t, vfs.NewMem(), options)
	v := seal(t, s, s.Empty(0, nil, nil), puts(0, 5, []byte("x")))
	v = seal(t, s, v, puts(0, 1, []byte("y")))
	check(t, s.PutRows(0, []rows.Change{{Record: page.Record{Key: numbered(3)}, Seq: v.Seq(), Deleted: true}}))
	if _, _, err := s.Apply(v, v.Seq()+1, puts(0, 1, []byte("z"))); !errors.Is(err, store.ErrDamaged) {
		t.Errorf("a write to a page that has lost a record gave %v, want ErrDamaged", err)
	}
}
