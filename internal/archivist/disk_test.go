package archivist

import (
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardroot/shardroot/internal/archivist/objects"
	"github.com/shardroot/shardroot/internal/archivist/volume"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/frame"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

// The power is cut before each write of a run with a split, new volumes and deletions of old ones. What was
// reported must be there without any peer, and the rest must follow.
func TestAPowerCutAtAnyWriteLosesNothingReported(t *testing.T) {
	t.Parallel()
	w := newWorld(t, readstest.Options{PageRecords: 4})
	const kept = 16
	w.edit(func(d *wire.Archives) { d.Retention.For = kept * interval })
	m, disk := w.join(wire.KeyRange{}), vfs.NewCrashableMem()
	type crash struct {
		disk     *vfs.MemFS
		reported wire.EpochSet
	}
	var mu sync.Mutex
	var crashes []crash
	random := rand.New(rand.NewPCG(3, 4))
	m.fs = errorfs.Wrap(lockless{disk}, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose {
			mu.Lock()
			defer mu.Unlock()
			// An epoch expires only after its volume's successor has it, so the report before is the stricter.
			reported := m.reported().Kept
			crashes = append(crashes, crash{disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: []int{0, 50, 100}[len(crashes)%3], RNG: random}), reported})
		}
		return nil
	}))
	m.start()
	for w.epoch() < 2*kept-4 {
		if w.sealRandom(1); w.epoch() == 5 {
			w.split(0, "b")
		}
		m.keeps(max(w.epoch(), kept)-kept, w.epoch())
	}
	m.halt()
	t.Logf("%d crashes", len(crashes))
	oldest := w.epoch() - kept
	// Each disk is tried as if nothing had expired since its crash, so the newest statement must say that too.
	w.edit(func(d *wire.Archives) { d.Retention.For, d.Find(m.id).Expired = wire.Forever, 0 })
	w.seal()
	for i, c := range crashes {
		m.fs = c.disk
		m.open()
		sound := m.library.Epochs(func(v *volume.Volume) bool { return !v.Damaged() })
		if slices.ContainsFunc(m.library.All(), (*volume.Volume).Damaged) {
			t.Fatalf("crash %d left a damaged volume:\n%v", i, c.disk)
		}
		for _, reported := range c.reported.Within(wire.Epochs{First: oldest, End: wire.NoEpoch}) {
			if lost := sound.Lacks(reported); len(lost) > 0 {
				t.Fatalf("crash %d lost the epochs %v", i, lost)
			}
		}
		end := m.end()
		if end > 0 {
			m.proves(end-1, end-1)
		}
		var stored []wire.Epochs
		for _, v := range m.library.All() {
			w.must(v.Run().ListFolder())
			stored = append(stored, v.Run().Extent().Stored...)
		}
		if lost := c.reported.Within(wire.Epochs{First: oldest, End: wire.NoEpoch}).Without(wire.SetOf(stored...)); len(lost) > 0 {
			t.Fatalf("crash %d lost the objects of the epochs %v", i, lost)
		}
		m.halt()
		w.edit(func(d *wire.Archives) {
			d.Retention.For, d.Find(m.id).Expired, d.Find(m.id).Oldest = wire.Forever, 0, 0
		})
		m.start()
		w.eventually("the next epoch is stored", func() bool { return m.end() > min(end, w.epoch()) })
		m.proves(min(end, w.epoch()), min(end, w.epoch()))
		m.halt()
	}
}

// A fullDisk says how much room it has, and fails all writes when it has none.
type fullDisk struct {
	vfs.FS
	full atomic.Bool
}

func (d *fullDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.full.Load() {
		return vfs.DiskUsage{TotalBytes: 1 << 40}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 39}, nil
}

func TestAFullDiskPausesFollowingAndNotReads(t *testing.T) {
	w := newWorld(t, readstest.Options{})
	m, disk, mem := w.join(wire.KeyRange{}), new(fullDisk), vfs.NewCrashableMem()
	failing := func(mem vfs.FS) vfs.FS {
		return errorfs.Wrap(lockless{mem}, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if disk.full.Load() && slices.Contains([]errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt}, op.Kind) {
				return syscall.ENOSPC
			}
			return nil
		}))
	}
	disk.FS, m.fs = failing(mem), disk
	m.start()
	w.sealRandom(5)
	m.keeps(0, 5)
	disk.full.Store(true)
	w.sealRandom(5)
	w.eventually("the full disk is reported", func() bool { return m.reported().Full })
	m.proves(0, 5)

	// It is killed, and starts on the full disk.
	killed := mem.CrashClone(vfs.CrashCloneCfg{})
	disk.full.Store(false)
	m.halt()
	disk.FS = failing(killed)
	disk.full.Store(true)
	m.start().proves(0, 5)
	if err := m.Ready(); err == nil || !strings.Contains(err.Error(), "full") {
		t.Errorf("got %v, want a full disk", err)
	}
	disk.full.Store(false)
	m.keeps(0, 10)
	m.proves(0, 10)
}

// filesOf returns the paths of the oldest volume's files whose names contain some text.
func (m *member) filesOf(text string) (paths []string) {
	volumes, err := m.fs.List(m.dir)
	m.world.must(err)
	dir := m.fs.PathJoin(m.dir, slices.Min(volumes))
	names, err := m.fs.List(dir)
	m.world.must(err)
	for _, name := range names {
		if strings.Contains(name, text) {
			paths = append(paths, m.fs.PathJoin(dir, name))
		}
	}
	if len(paths) == 0 {
		m.world.tb.Fatalf("no file of %v is called %q", names, text)
	}
	return paths
}

func (m *member) rewrite(text string, change func([]byte) []byte) {
	for _, path := range m.filesOf(text) {
		data, err := durable.ReadFile(m.fs, path)
		m.world.must(err)
		m.world.must(durable.WriteFile(m.fs, path, change(data)))
	}
}

// objects returns the paths of the segments and parts in m's own folder.
func (m *member) objects() (paths []string) {
	var walk func(dir string)
	walk = func(dir string) {
		names, _ := m.fs.List(dir) // A file has none.
		for _, name := range slices.Sorted(slices.Values(names)) {
			if path := m.fs.PathJoin(dir, name); slices.Contains([]string{"segments", "parts"}, m.fs.PathBase(dir)) {
				paths = append(paths, path)
			} else {
				walk(path)
			}
		}
	}
	walk(m.objectsDir())
	return paths
}

func (m *member) rewriteObjects(change func([]byte) []byte) { m.damageObjects("", change) }

// deleteObjects leaves m with only its indexes, like an archive of an earlier release.
func (m *member) deleteObjects() { m.world.must(m.fs.RemoveAll(m.objectsDir())) }

// deleteIndexes leaves m with only its objects.
func (m *member) deleteIndexes() {
	names, err := m.fs.List(m.dir)
	m.world.must(err)
	for _, name := range names {
		if _, _, ok := objects.ParseRunName(name); ok {
			m.world.must(m.fs.RemoveAll(m.fs.PathJoin(m.dir, name)))
		}
	}
}

func (m *member) delete(text string) {
	for _, path := range m.filesOf(text) {
		m.world.must(errors.Join(m.fs.Remove(path), durable.SyncDir(m.fs, m.fs.PathDir(path))))
	}
}

func flipAt(share int) func([]byte) []byte {
	return func(data []byte) []byte {
		if len(data) > 0 {
			data[len(data)*share/100] ^= 0x10
		}
		return data
	}
}

func TestDamageIsRefusedAndReplaced(t *testing.T) {
	for name, damage := range map[string]func(m *member){
		"a flipped bit early in a table": func(m *member) { m.rewrite(".sst", flipAt(5)) },
		"a flipped bit in its middle":    func(m *member) { m.rewrite(".sst", flipAt(50)) },
		"a table cut short":              func(m *member) { m.rewrite(".sst", func(data []byte) []byte { return data[:len(data)/2] }) },
		"a table deleted":                func(m *member) { m.delete(".sst") },
		"a table and the manifest":       func(m *member) { m.delete(".sst"); m.delete("MANIFEST") },
		"those and the summary":          func(m *member) { m.delete(".sst"); m.delete("MANIFEST"); m.rewrite("summary", flipAt(50)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, readstest.Options{})
			m, other := w.join(wire.KeyRange{}).start(), w.join(wire.KeyRange{}).start()
			w.sealRandom(10)
			m.keeps(0, 10)
			other.keeps(0, 10)
			other.halt()
			m.halt()
			w.closeWindow()
			damage(m)
			m.deleteObjects()

			// Alone, it goes on with the registry, and keeps what is left.
			m.start().scrubVolume(t.Context(), m.library.All()[0])
			w.sealRandom(2)
			w.eventually("it follows, and reports the damage", func() bool { return m.reported().Next == 13 && m.reported().DamagedVolumes == 1 })
			m.proves(11, 12)
			for epoch := range uint64(10) {
				if err := m.prove(epoch); err != nil && codeOf(err) != httpwire.Unavailable && codeOf(err) != httpwire.NotHeld {
					t.Errorf("epoch %d: got %v, want a refusal that leads to another archive", epoch, err)
				}
			}

			other.start()
			w.seal()
			w.eventually("the volume is replaced", func() bool { return m.reported().DamagedVolumes == 0 })
			m.proves(0, 12)
		})
	}
}

func TestReadsThatFailForAWhileLoseNothing(t *testing.T) {
	w := newWorld(t, readstest.Options{})
	m := w.join(wire.KeyRange{})
	var failing atomic.Bool
	m.fs = errorfs.Wrap(m.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing.Load() && (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt) {
			return syscall.EIO
		}
		return nil
	}))
	m.start()
	w.sealRandom(5)
	m.keeps(0, 5)
	m.halt()
	w.seal()
	w.closeWindow()
	failing.Store(true)
	m.open()
	if err := m.prove(3); err == nil {
		t.Fatal("proved from a disk that gives nothing")
	}
	failing.Store(false)
	m.scrubVolume(t.Context(), m.library.All()[0])
	if m.proves(0, 5); m.library.All()[0].Damaged() {
		t.Error("the volume still counts as damaged")
	}
}

func TestALaterReleasesVolumeStopsTheStart(t *testing.T) {
	w := newWorld(t, readstest.Options{})
	m := w.join(wire.KeyRange{}).start()
	m.keeps(0, 0)
	cfg := m.cfg
	m.halt()
	m.rewrite("summary", func([]byte) []byte { return frame.Append(nil, codec.Func(func(c *codec.C) { c.Version(2) })) })
	if _, err := Open(cfg); !errors.Is(err, codec.ErrVersion) {
		t.Errorf("got %v, want another version", err)
	}
}

// However many volumes there are, a start reads only their summaries, and readers keep few of them open.
func TestVolumesCostLittleUntilTheyAreRead(t *testing.T) {
	w := newWorld(t, readstest.Options{})
	m, disk := w.join(wire.KeyRange{}), &lockCounter{FS: vfs.NewMem()}
	m.fs, m.volumeBytes = disk, 1
	for m.start(); m.Stats().Volumes < 12; {
		w.seal(readstest.Put("a", strings.Repeat(string(rune('a'+w.epoch()%26)), 5000)))
		m.keeps(0, w.epoch())
	}
	m.halt()
	if m.open(); disk.open.Load() != 0 {
		t.Errorf("the start opened %d volumes", disk.open.Load())
	}
	if m.proves(0, w.epoch()); disk.open.Load() > 4 {
		t.Errorf("%d volumes are open", disk.open.Load())
	}
}

// A lockCounter counts the open databases, each of which holds a lock.
type lockCounter struct {
	vfs.FS
	open atomic.Int64
}

type countedLock struct {
	io.Closer
	open *atomic.Int64
}

func (c *lockCounter) Lock(name string) (io.Closer, error) {
	lock, err := c.FS.Lock(name)
	if err != nil {
		return nil, err
	}
	c.open.Add(1)
	return countedLock{lock, &c.open}, nil
}

func (l countedLock) Close() error {
	l.open.Add(-1)
	return l.Closer.Close()
}

// A lockless disk only creates its lock files. MemFS.Lock takes a read lock twice, and hangs if a CrashClone comes between.
type lockless struct{ vfs.FS }

func (l lockless) Lock(name string) (io.Closer, error) {
	return l.Create(name, vfs.WriteCategoryUnspecified)
}
