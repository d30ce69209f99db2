package archivist

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardroot/shardroot/internal/archivist/objects"
	"github.com/shardroot/shardroot/internal/archivist/volume"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
	"github.com/shardroot/shardroot/internal/sys/bucket"
	"github.com/shardroot/shardroot/internal/sys/bucket/buckettest"
	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/internal/tools/backup"
	"github.com/shardroot/shardroot/verify"
)

// This file tests the objects: that they give every epoch back, and that a bucket's faults cost only time.

// FreePorts is devcluster's, which imports this package.
var FreePorts func(count int) int

// A quickBucket is in memory. It fails at once, where a real one is tried again for seconds.
type quickBucket struct {
	bucket.Store
	down, full atomic.Bool
	// Puts of charters are counted apart.
	puts, charters atomic.Int64
}

func newQuickBucket() *quickBucket {
	return &quickBucket{Store: bucket.NewFolder(vfs.NewMem(), "bucket")}
}

func (b *quickBucket) Put(ctx context.Context, name string, body io.ReadSeeker) error {
	if b.down.Load() {
		return bucket.ErrSilent
	} else if b.full.Load() {
		return bucket.ErrRefused
	}
	if strings.Contains(name, "/registry/") {
		b.charters.Add(1)
	} else {
		b.puts.Add(1)
	}
	return b.Store.Put(ctx, name, body)
}

func (b *quickBucket) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	if b.down.Load() {
		return nil, bucket.ErrSilent
	}
	return b.Store.Open(ctx, name)
}

func (b *quickBucket) List(ctx context.Context, folder string) ([]bucket.Entry, error) {
	if b.down.Load() {
		return nil, bucket.ErrSilent
	}
	return b.Store.List(ctx, folder)
}

func (w *world) joinWith(store bucket.Store, keys wire.KeyRange) *member {
	m := w.join(keys)
	m.bucket, m.fs = store, vfs.NewCrashableMem()
	return m
}

func (m *member) folder() bucket.Store { return bucket.NewFolder(m.fs, m.objectsDir()) }

// objectsIn returns all that a store has. It starts again if an archive moves something meanwhile.
func (w *world) objectsIn(store bucket.Store) (all map[string][]byte) {
	var walk func(dir string) error
	walk = func(dir string) error {
		entries, err := store.List(w.tb.Context(), dir)
		for i := 0; i < len(entries) && err == nil; i++ {
			if name := path.Join(dir, entries[i].Name); entries[i].IsFolder {
				err = walk(name)
			} else {
				all[name], err = bucket.Get(w.tb.Context(), store, name, 1<<30)
			}
		}
		return err
	}
	w.eventually("the objects are read", func() bool {
		all = map[string][]byte{}
		return walk("") == nil
	})
	return all
}

func namesWith(all map[string][]byte, text string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(all)), func(name string) bool { return !strings.Contains(name, text) })
}

func (w *world) folderOf(all map[string][]byte) string {
	dir := w.tb.TempDir()
	for name, data := range all {
		w.must(errors.Join(os.MkdirAll(path.Dir(path.Join(dir, name)), 0o700), os.WriteFile(path.Join(dir, name), data, 0o600)))
	}
	return dir
}

// replay returns the epoch that a folder of objects gives, which must have the sealed root and as many records as were written.
func (w *world) replay(dir string, epoch *uint64) (uint64, error) {
	e, err := backup.OpenAny(w.tb.Context(), w.Verifier, dir, backup.Archived{Epoch: epoch, Replayed: func(int, int) {}, Warn: func(error) {}})
	if err != nil {
		return 0, err
	}
	defer e.Close()
	report, err := e.Check(w.tb.Context(), backup.Share{}, func(int, int) {})
	if want := w.states[e.Signed.Epoch]; err != nil || e.Signed.Root != w.Root(e.Signed.Epoch) || report.Records != len(want) {
		w.tb.Fatalf("epoch %d: got %d records and %v, want %d", e.Signed.Epoch, report.Records, err, len(want))
	}
	return e.Signed.Epoch, nil
}

func (w *world) replays(store bucket.Store, first, last uint64) {
	w.tb.Helper()
	dir := w.folderOf(w.objectsIn(store))
	for epoch := first; epoch <= last; epoch++ {
		if _, err := w.replay(dir, &epoch); err != nil {
			w.tb.Fatalf("epoch %d: %v", epoch, err)
		}
	}
}

// backsUp seals a write, and returns once m has reported all as backed up.
func (m *member) backsUp() {
	m.world.tb.Helper()
	m.world.seal(readstest.Put("a", fmt.Sprint(m.world.epoch())), readstest.Put("z", fmt.Sprint(m.world.epoch())))
	m.isBackedUp()
}

func (m *member) isBackedUp() {
	m.world.tb.Helper()
	m.world.eventually("all is backed up", func() bool {
		r := m.reported()
		return r.Backup.End > m.world.epoch() && r.Backup.Trouble == 0 && r.DamagedVolumes == 0
	})
}

func (m *member) isTroubled(want wire.BackupTrouble) {
	m.world.tb.Helper()
	m.world.eventually(fmt.Sprint("it reports ", want), func() bool { return m.reported().Backup.Trouble == want })
}

// sealLarge writes more than one object takes.
func (w *world) sealLarge() {
	var writes []wire.Write
	for i := range 12 {
		writes = append(writes, readstest.Put(fmt.Sprintf("%c-large%d", "ah"[i%2], i), noise(fmt.Sprint(w.epoch(), "/", i), 900_000)))
	}
	w.seal(writes...)
}

func TestEveryReportedEpochReplaysToItsRoot(t *testing.T) {
	t.Parallel()
	w, store := newWorld(t, readstest.Options{Nodes: 3, PageRecords: 4, Starts: []string{"", "h", "o"}}), newQuickBucket()
	halves := []*member{w.joinWith(store, wire.KeyRange{Hi: []byte("o")}), w.joinWith(store, wire.KeyRange{Lo: []byte("o")})}
	whole := w.join(wire.KeyRange{})
	all := append(halves, whole)
	for _, m := range all {
		m.volumeBytes = 50_000
		m.start()
	}
	for _, change := range []func(){
		func() { w.merge(1) }, func() { w.splitTo(1, "o", 2) }, func() { w.merge(1) }, func() { w.merge(0) },
		func() { w.splitTo(0, "b", 2) }, func() { w.splitTo(2, "u", 1) }, w.sealLarge,
	} {
		w.sealRandom(5)
		for _, m := range all {
			m.keeps(0, w.epoch())
		}
		change()
	}
	whole.backsUp()
	for _, m := range halves {
		m.isBackedUp()
	}
	if whole.halt(); len(namesWith(w.objectsIn(store), "/parts/")) == 0 {
		t.Error("no epoch was large enough for a part")
	}
	w.replays(store, 0, w.epoch())
	w.replays(whole.folder(), 0, w.epoch())
}

func TestARealBucketsFaultsCostOnlyTime(t *testing.T) {
	t.Parallel()
	const hold = 10
	server := buckettest.Start(t, FreePorts)
	store, err := bucket.NewS3(server.Place("a/b"), nil)
	w := newWorld(t, readstest.Options{})
	w.must(err)
	w.edit(func(d *wire.Archives) { d.Retention.Hold = hold * interval })
	m := w.joinWith(store, wire.KeyRange{}).start()
	m.backsUp()
	for want, fault := range map[wire.BackupTrouble]buckettest.Fault{
		wire.BucketSilent: buckettest.Down, wire.BucketRefuses: buckettest.Full,
		wire.BucketAlters: func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			if r.Method == http.MethodGet {
				buckettest.FlipBit(w, r, next)
			} else {
				next.ServeHTTP(w, r)
			}
		},
	} {
		server.Inject(fault)
		before := w.epoch()
		for range 2 * hold {
			w.sealNoise(40)
			m.keeps(0, w.epoch())
			w.closeWindow()
		}
		m.isTroubled(want)
		w.eventually("the backup is old", func() bool { return m.reported().Backup.Age >= hold*interval })
		// A bucket that alters every read brings nothing back, which a survey finds once it has to read the charter.
		if got := m.reported().Backup.End; got != before+1 && (want != wire.BucketAlters || got != 0) {
			t.Errorf("while %v, it reports a backup that ends at %d, want %d", want, got, before+1)
		}
		m.kill()
		server.Inject(nil)
		m.start().backsUp()
	}

	var requests atomic.Int64
	server.Inject(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		switch requests.Add(1) % 7 {
		case 0:
			buckettest.LoseReply(w, r, next)
		case 3:
			buckettest.FlipBit(w, r, next)
		default:
			next.ServeHTTP(w, r)
		}
	})
	w.sealLarge()
	for range 4 {
		m.backsUp()
	}
	server.Inject(nil)
	w.eventually("the outbox is empty", func() bool { return len(m.objects()) == 0 })
	m.halt()
	dir := w.folderOf(w.objectsIn(server.Store(t, "a/b")))
	for _, epoch := range []uint64{1, hold, 3 * hold, 5 * hold, w.epoch() - 4, w.epoch()} {
		_, err := w.replay(dir, &epoch)
		w.must(err)
	}
}

func TestALostObjectIsStoredAgain(t *testing.T) {
	t.Parallel()
	w, store := newWorld(t, readstest.Options{}), newQuickBucket()
	m := w.joinWith(store, wire.KeyRange{}).start()
	m.backsUp()
	w.sealLarge()
	for range 4 {
		m.backsUp()
	}
	for _, kind := range []string{"/segments/", "/parts/", "/key/", "/registry/"} {
		for _, damages := range []bool{false, true} {
			m.halt()
			for all := namesWith(w.objectsIn(store), "/registry/"); len(all) > 1; all = all[1:] {
				w.must(store.Delete(t.Context(), all[0])) // The spare charter would make up for the loss.
			}
			before := w.objectsIn(store)
			name := namesWith(before, kind)[0]
			if w.must(store.Delete(t.Context(), name)); damages {
				w.must(store.Put(t.Context(), name, bytes.NewReader(flipAt(50)(bytes.Clone(before[name])))))
			}
			w.must(m.start().scrubObjects(t.Context(), m.library.All()[0], false))
			w.eventually(name+" is replaced", func() bool {
				now := w.objectsIn(store)
				return len(namesWith(now, kind)) >= len(namesWith(before, kind)) && len(m.library.All()[0].Unexported()) == 0 &&
					!slices.ContainsFunc(namesWith(now, kind), func(name string) bool {
						return path.Base(name) != objects.Named(objects.Label(path.Base(name)), now[name])
					})
			})
			if m.backsUp(); damages && m.Stats().LostObjects == 0 {
				t.Errorf("the damage to %s was not counted", name)
			}
			w.replays(store, w.epoch(), w.epoch())
		}
	}
	if got := m.Stats().Volumes; got != 1 {
		t.Errorf("got %d volumes, want no new copy", got)
	}
}

func TestADamagedOutboxCostsNothing(t *testing.T) {
	t.Parallel()
	w, store := newWorld(t, readstest.Options{}), newQuickBucket()
	store.down.Store(true)
	m := w.joinWith(store, wire.KeyRange{}).start()
	w.sealRandom(4)
	w.sealLarge()
	m.keeps(0, w.epoch())
	m.rewriteObjects(flipAt(50))
	store.down.Store(false)
	m.backsUp()
	w.eventually("the outbox is empty", func() bool { return len(m.objects()) == 0 })
	w.replays(store, 0, w.epoch())
}

func TestAnArchiveThatLostItsDiskComesBackFromItsBucket(t *testing.T) {
	t.Parallel()
	for _, expired := range []uint64{0, 7} {
		w, store := newWorld(t, readstest.Options{}), newQuickBucket()
		m := w.joinWith(store, wire.KeyRange{}).start()
		w.sealRandom(10)
		w.split(0, "b")
		w.sealLarge()
		m.backsUp()
		m.halt()
		last := w.epoch()
		w.sealRandom(2)
		w.closeWindow()
		if expired > 0 {
			w.purge(expired)
		}
		m.fs = vfs.NewMem()
		store.down.Store(true)
		m.start().isTroubled(wire.BucketSilent)
		store.down.Store(false)
		w.eventually("it has found the objects", func() bool { return m.library.Find(last) != nil })
		store.down.Store(true) // Its copy must wait, and pass over nothing.
		time.Sleep(2 * maxFailures * interval)
		store.down.Store(false)
		m.sealUntil("has all again", func(r *wire.ArchiveInfo) bool {
			return r.DamagedVolumes == 0 && len(r.Complete().Lacks(wire.Epochs{First: expired, End: last + 1})) == 0
		})
		m.proves(expired, last)
	}
}

func hasNoise(all map[string][]byte, seed any) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(all)), func(data []byte) bool { return bytes.Contains(data, []byte(noise(seed, 32))) })
}

func TestExpiryReachesTheObjectsOnlyBehindAWholeSnapshot(t *testing.T) {
	t.Parallel()
	const kept = 16
	w, store := newWorld(t, readstest.Options{}), newQuickBucket()
	w.edit(func(d *wire.Archives) { d.Retention.For = kept * interval })
	m := w.joinWith(store, wire.KeyRange{}).start()
	w.seal(readstest.Put("a", noise("secret", 40)))
	m.backsUp()
	store.full.Store(true)
	for range 4 * kept {
		w.sealRandom(1)
		w.eventually("the epoch is stored", func() bool { return m.reported().Next > w.epoch() })
	}
	w.eventually("the first volume has expired", func() bool { return m.library.Find(2) == nil })
	w.must(m.newSweeper().sweep(t.Context()))
	w.replays(store, 2, 2)

	store.full.Store(false)
	m.backsUp()
	w.eventually("what has expired is gone", func() bool {
		return !hasNoise(w.objectsIn(store), "secret") && !hasNoise(w.objectsIn(m.folder()), "secret")
	})
	m.halt()
	w.replays(store, w.epoch()-kept, w.epoch())
}

func TestAPurgeReachesTheObjectsAtOnce(t *testing.T) {
	t.Parallel()
	for _, store := range []bucket.Store{nil, newQuickBucket()} {
		w := newWorld(t, readstest.Options{})
		m, removed := w.joinWith(store, wire.KeyRange{}).start(), w.joinWith(store, wire.KeyRange{}).start()
		w.seal(readstest.Put("a", noise("secret", 40)))
		w.seal(wire.Write{Key: []byte("a"), Delete: true})
		w.sealRandom(10)
		removed.backsUp()
		removed.halt()
		w.edit(func(d *wire.Archives) { d.All = d.All[:1] })
		if m.isBackedUp(); store == nil {
			store = m.folder()
		}
		if !hasNoise(w.objectsIn(store), "secret") {
			t.Fatal("the value was never stored")
		}
		w.purge(6)
		m.sealUntil("has deleted the value", func(*wire.ArchiveInfo) bool { return !hasNoise(w.objectsIn(store), "secret") })
		m.backsUp()
		m.keeps(6, w.epoch())
		m.proves(6, w.epoch())
		m.halt()
		w.replays(store, 6, w.epoch())
	}
}

func TestObjectsFollowTheBytesAndNotTheEpochs(t *testing.T) {
	t.Parallel()
	const epochs = 600
	w, store := newWorld(t, readstest.Options{}), newQuickBucket()
	m := w.joinWith(store, wire.KeyRange{}).start()
	m.backsUp()
	before := store.puts.Load()
	for range 90 {
		w.seal()
		m.isBackedUp()
	}
	if puts, b := store.puts.Load()-before, m.reported().Backup; puts > 2*90 || b.Age > 10*interval {
		t.Errorf("90 idle epochs took %d puts, and left the backup %v old", puts, b.Age)
	}
	if got, most := store.charters.Load(), 1+w.epoch()/objects.CharterEpochs; uint64(got) > most {
		t.Errorf("the charter was stored %d times, want at most %d", got, most)
	}
	for w.epoch() < epochs {
		m.backsUp()
	}
	w.eventually("the segments are joined", func() bool { return len(namesWith(w.objectsIn(store), "/segments/")) < 256 })
	m.halt()
	w.replays(store, epochs, epochs)
}

// The power is cut before each write of the conversion.
func TestVolumesOfAnEarlierReleaseGetTheirObjectsHoweverOftenThatIsInterrupted(t *testing.T) {
	t.Parallel()
	w := newWorld(t, readstest.Options{PageRecords: 4})
	withhold(w, wire.Epochs{First: 3, End: 5}, wire.Failf(wire.NotHeld, "repaired past it"))
	m := w.joinWith(nil, wire.KeyRange{})
	m.volumeBytes = 20_000
	m.start()
	sealInShardZero(w, 6)
	for m.keeps(0, 2, 5, 6); m.Stats().Volumes < 3 || w.epoch() < 14; m.keeps(0, 2, 5, w.epoch()) {
		if w.sealRandom(1); w.epoch() == 8 {
			w.split(0, "b")
		} else if w.epoch() == 12 {
			w.merge(0)
		}
	}
	m.halt()
	w.closeWindow()
	m.deleteObjects()
	w.must(durable.SyncDir(m.fs, "."))
	for _, v := range m.open().library.All() {
		dir := m.fs.PathJoin(m.dir, v.Run().Name())
		w.must(errors.Join(m.fs.Remove(m.fs.PathJoin(dir, "native")), durable.SyncDir(m.fs, dir)))
	}
	m.halt()
	w.edit(func(d *wire.Archives) { d.Find(m.id).Backup = wire.Backup{} })

	var mu sync.Mutex
	random := rand.New(rand.NewPCG(5, 6))
	disk := m.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: random})
	crashes := []*vfs.MemFS{disk}
	m.fs = errorfs.Wrap(lockless{disk}, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && strings.Contains(op.Path, "segments") {
			mu.Lock()
			defer mu.Unlock()
			crashes = append(crashes, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: []int{0, 50, 100}[len(crashes)%3], RNG: random}))
		}
		return nil
	}))
	converts := func() {
		m.start()
		w.eventually("each volume has its objects", func() bool {
			return !slices.ContainsFunc(m.library.All(), func(v *volume.Volume) bool { return len(v.Unexported()) > 0 })
		})
		m.halt()
	}
	if converts(); len(crashes) < 10 {
		t.Fatalf("the conversion made only %d writes", len(crashes))
	}
	for _, m.fs = range crashes {
		converts()
		w.replays(m.folder(), w.epoch(), w.epoch())
	}
	first := m.open().library.All()[0]
	if w.must(first.Run().ListFolder()); first.BudgetBytes() >= first.Bytes() {
		t.Error("the conversion counts against the disk budget, and could cost the oldest epochs")
	}
	m.halt()
	m.deleteIndexes()
	m.start().sealUntil("has its indexes again", func(r *wire.ArchiveInfo) bool {
		return r.DamagedVolumes == 0 && r.Complete().Has(0) && r.Complete().Has(5)
	})
	m.proves(0, 2)
	m.proves(5, 14)
}

// A shrinkingDisk says that it is nearly full once it has been given some parts.
type shrinkingDisk struct {
	vfs.FS
	parts atomic.Int64
}

func (d *shrinkingDisk) Rename(from, to string) error {
	if strings.Contains(to, "parts") {
		d.parts.Add(-1)
	}
	return d.FS.Rename(from, to)
}

func (d *shrinkingDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.parts.Load() <= 0 {
		return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 3 << 29}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 39}, nil
}

func TestEarlierEpochsLeaveRoomForNewOnes(t *testing.T) {
	t.Parallel()
	w := newWorld(t, readstest.Options{})
	m := w.joinWith(nil, wire.KeyRange{}).start()
	w.sealLarge()
	m.backsUp()
	m.halt()
	all := len(namesWith(w.objectsIn(m.folder()), "/parts/"))
	m.deleteObjects()
	disk := &shrinkingDisk{FS: lockless{m.fs}}
	disk.parts.Store(1)
	m.fs = disk
	m.start().isTroubled(wire.BackupLacksRoom)
	w.sealRandom(3)
	m.keeps(0, w.epoch())
	if got := len(namesWith(w.objectsIn(m.folder()), "/parts/")); got != 1 || all < 2 {
		t.Errorf("got %d parts of %d, want only the one that had room", got, all)
	}
	disk.parts.Store(100)
	m.backsUp()
	w.replays(m.folder(), 0, w.epoch())
}

// A slowBucket takes no object while its gate is locked.
type slowBucket struct {
	bucket.Store
	gate sync.RWMutex
}

func (b *slowBucket) Put(ctx context.Context, name string, body io.ReadSeeker) error {
	b.gate.RLock()
	defer b.gate.RUnlock()
	return b.Store.Put(ctx, name, body)
}

func TestASlowBucketOnlyAgesTheBackup(t *testing.T) {
	t.Parallel()
	w, store := newWorld(t, readstest.Options{}), &slowBucket{Store: newQuickBucket()}
	m := w.joinWith(store, wire.KeyRange{}).start()
	m.backsUp()
	before := w.epoch()
	store.gate.Lock()
	open := sync.OnceFunc(store.gate.Unlock)
	defer open()
	for range 20 {
		w.sealNoise(40)
		m.keeps(0, w.epoch())
		w.closeWindow()
	}
	m.proves(0, w.epoch())
	w.eventually("the backup is old", func() bool { return m.reported().Backup.Age >= 10*interval })
	if got := m.reported().Backup.End; got != before+1 {
		t.Errorf("it reports a backup that ends at %d, want %d", got, before+1)
	}
	open()
	m.backsUp()
	w.replays(store, 0, w.epoch())
}

func TestNoObjectIsBelieved(t *testing.T) {
	t.Parallel()
	w := newWorld(t, readstest.Options{})
	m := w.join(wire.KeyRange{}).start()
	for range 5 {
		w.sealNoise(40)
	}
	m.keeps(0, 5)
	m.halt()
	sound := w.objectsIn(m.folder())
	third := namesWith(sound, "/segments/")[3]
	forged := flipIn(3)(bytes.Clone(sound[third]))
	for name, c := range map[string]struct {
		name string
		data []byte
		want string
	}{
		"a flipped bit":               {third, forged, "--epoch 2"},
		"a forged value and its hash": {path.Join(path.Dir(third), objects.Named(objects.Label(path.Base(third)), forged)), forged, "do not give its commitment"},
		"a missing segment":           {"other", nil, "--epoch 2"},
	} {
		all := maps.Clone(sound)
		delete(all, third)
		all[c.name] = c.data
		dir := w.folderOf(all)
		if epoch, err := w.replay(dir, nil); !errors.Is(err, verify.ErrInvalid) || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got epoch %d and %v, want damage and %q", name, epoch, err, c.want)
		}
		_, err := w.replay(dir, new(uint64(2)))
		w.must(err)
		// Another archive's objects make up for it.
		for name, data := range sound {
			all[strings.Replace(name, m.id.String(), "archive-2", 1)] = data
		}
		if epoch, err := w.replay(w.folderOf(all), nil); err != nil || epoch != 5 {
			t.Errorf("%s, beside a sound copy: got epoch %d and %v", name, epoch, err)
		}
	}
}
