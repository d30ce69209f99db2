package archivist

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/archivist/objects"
	"github.com/shardroot/shardroot/internal/archivist/volume"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
	"github.com/shardroot/shardroot/internal/sys/bucket"
)

// This file tests that what is reported of a backup is true, and that nothing is deleted which it needs.

var lowKeys, highKeys = wire.KeyRange{Hi: []byte("o")}, wire.KeyRange{Lo: []byte("o")}

func newDividedWorld(t *testing.T) *world {
	t.Helper()
	return newWorld(t, readstest.Options{Nodes: 3, PageRecords: 4, Starts: []string{"", "h", "o"}})
}

// sealsFor seals so many idle epochs, each once m has reported the last.
func (m *member) sealsFor(epochs uint64) {
	m.world.tb.Helper()
	end := m.world.epoch() + epochs
	m.sealUntil("has gone on", func(r *wire.ArchiveInfo) bool { return r.Seen >= end })
}

// replaysAsReported fails the test unless a store has the epoch that m calls backed up.
func (m *member) replaysAsReported(store bucket.Store) {
	m.world.tb.Helper()
	m.halt()
	end := m.reported().Backup.End
	m.world.replays(store, end-1, end-1)
}

func (w *world) dismiss(m *member) {
	m.halt()
	w.edit(func(d *wire.Archives) {
		d.All = slices.DeleteFunc(d.All, func(a wire.ArchiveInfo) bool { return a.ID == m.id })
	})
}

func TestAPurgeLeavesTheLastEpochThatEveryRangeHas(t *testing.T) {
	t.Parallel()
	w, store := newDividedWorld(t), newQuickBucket()
	low, high := w.joinWith(store, lowKeys).start(), w.joinWith(store, highKeys).start()
	w.seal(readstest.Put("a", noise("secret", 40)))
	low.backsUp()
	high.isBackedUp()
	high.halt()
	last := w.epoch()
	low.sealsFor(10)
	w.purge(last + 5)
	low.sealUntil("has given up its volume", func(*wire.ArchiveInfo) bool { return low.library.Find(last) == nil })
	low.sealsFor(2 * sweepEpochs)
	if got := low.reported().Backup.End; got != last+1 {
		t.Errorf("it reports a backup that ends at %d, want the other range's end, %d", got, last+1)
	}
	w.replays(store, last, last)

	high.start()
	low.sealUntil("has deleted the value", func(*wire.ArchiveInfo) bool { return !hasNoise(w.objectsIn(store), "secret") })
	high.halt()
	low.replaysAsReported(store)
}

func TestRangesInTwoPlacesAreNoBackup(t *testing.T) {
	t.Parallel()
	w := newDividedWorld(t)
	low, high := w.joinWith(newQuickBucket(), lowKeys).start(), w.joinWith(newQuickBucket(), highKeys).start()
	for _, m := range []*member{low, high} {
		m.sealsFor(20)
		m.sealUntil("says that nothing is whole", func(r *wire.ArchiveInfo) bool {
			return r.Backup.End == 0 && r.Backup.Trouble == wire.BackupUnfinished && r.Backup.Charter != wire.Hash{}
		})
	}
	if d := w.listed(); d.HaveBackedUp(low.reported().Backup.Charter) {
		t.Error("the charter counts as backed up")
	}
}

func TestABucketThatWasEmptiedIsFilledAgain(t *testing.T) {
	t.Parallel()
	for _, withErrors := range []bool{true, false} {
		w, store := newWorld(t, readstest.Options{}), newQuickBucket()
		m := w.joinWith(store, wire.KeyRange{}).start()
		w.sealRandom(5)
		m.backsUp()
		if store.full.Store(withErrors); withErrors {
			w.sealRandom(1)
			m.isTroubled(wire.BucketRefuses)
		}
		for name := range w.objectsIn(store) {
			w.must(store.Delete(t.Context(), name))
		}
		store.full.Store(false)
		m.backsUp()
		m.backsUp()
		m.halt()
		w.replays(store, 0, w.epoch())
		for _, kind := range []string{"/key/", "/registry/"} {
			if len(namesWith(w.objectsIn(store), kind)) == 0 {
				t.Errorf("the backup is called whole, and has nothing in %s", kind)
			}
		}
	}
}

// A pickyBucket takes no object with some text in its name while its gate is locked.
type pickyBucket struct {
	bucket.Store
	text string
	gate sync.RWMutex
}

func (b *pickyBucket) Put(ctx context.Context, name string, body io.ReadSeeker) error {
	if strings.Contains(name, b.text) {
		b.gate.RLock()
		defer b.gate.RUnlock()
	}
	return b.Store.Put(ctx, name, body)
}

func TestAFirstUploadIsUnfinishedUntilThePastIsThere(t *testing.T) {
	t.Parallel()
	w := newWorld(t, readstest.Options{})
	m := w.joinWith(nil, wire.KeyRange{})
	m.volumeBytes = 20_000
	for m.start(); m.Stats().Volumes < 2 || m.library.Last() == m.library.All()[0] || m.library.All()[0].BeingWritten(); m.keeps(0, w.epoch()) {
		w.sealRandom(1)
	}
	m.backsUp()
	store := &pickyBucket{Store: newQuickBucket(), text: m.library.All()[0].Run().Name()}
	m.halt()
	store.gate.Lock()
	open := sync.OnceFunc(store.gate.Unlock)
	defer open()
	m.bucket, m.volumeBytes = store, 0
	m.start().sealUntil("has the newest volume in the bucket", func(r *wire.ArchiveInfo) bool { return r.Backup.InBucket && r.Backup.End >= r.Seen })
	for range 10 {
		if m.sealsFor(1); m.reported().Backup.Trouble != wire.BackupUnfinished {
			t.Fatalf("got %+v, while the first volume is not in the bucket", m.reported().Backup)
		}
	}
	open()
	m.backsUp()
	m.halt()
	w.replays(store, 0, w.epoch())
}

func TestAnArchiveThatCannotRenewTheCharterSaysSo(t *testing.T) {
	t.Parallel()
	w, store := newWorld(t, readstest.Options{}), newQuickBucket()
	m := w.joinWith(store, wire.KeyRange{}).start()
	m.backsUp()
	w.setTamper(func(_ wire.Peer, _, reply wire.Message) (wire.Message, error) {
		if _, signs := reply.(*wire.SignedCharter); signs {
			return nil, errDown
		}
		return reply, nil
	})
	m.sealsFor(4 * objects.CharterEpochs)
	if r := m.reported(); r.Backup.Trouble != wire.BackupFails || r.Backup.End+objects.CharterEpochs/2 > r.Seen {
		t.Errorf("got %+v at epoch %d, want a trouble, and an end that the charter does for", r.Backup, r.Seen)
	}
	w.setTamper(nil)
	m.backsUp()
}

func TestAnArchiveThatLostItsDiskNeverCallsItsPastGone(t *testing.T) {
	t.Parallel()
	w, store := newWorld(t, readstest.Options{}), newQuickBucket()
	m := w.joinWith(store, wire.KeyRange{}).start()
	w.sealRandom(6)
	m.backsUp()
	past := wire.Epochs{End: w.epoch() + 1}
	m.keeps(0, w.epoch())
	m.halt()
	w.seal()
	w.closeWindow()
	var denied atomic.Bool
	w.setTamper(func(_ wire.Peer, request, reply wire.Message) (wire.Message, error) {
		if r, ok := request.(*wire.ArchiveReport); ok && len(r.Complete().Lacks(past)) > 0 {
			denied.Store(true)
		}
		return reply, nil
	})
	m.fs = vfs.NewMem()
	store.down.Store(true)
	m.start().sealsFor(5)
	if err := m.prove(2); codeOf(err) != httpwire.Unavailable || m.reported().DamagedVolumes == 0 {
		t.Errorf("while the bucket is down: got %v, and %+v", err, m.reported().ArchiveReport)
	}
	store.down.Store(false)
	if m.isMended(); denied.Load() {
		t.Error("a report lacked epochs that the bucket has")
	}
	m.proves(0, past.End-1)
}

func TestAPurgeReachesARemovedArchiveOfSomeKeys(t *testing.T) {
	t.Parallel()
	w, store := newDividedWorld(t), newQuickBucket()
	m, removed := w.joinWith(store, lowKeys).start(), w.joinWith(store, lowKeys).start()
	w.seal(readstest.Put("a", noise("secret", 40)))
	w.sealRandom(5)
	removed.backsUp()
	removed.sealsFor(5)
	w.dismiss(removed)
	w.purge(w.epoch() - 2)
	m.sealUntil("has deleted the value", func(*wire.ArchiveInfo) bool { return !hasNoise(w.objectsIn(store), "secret") })
}

func TestANewArchiveServesThePastThatItsBucketHas(t *testing.T) {
	t.Parallel()
	all := []wire.KeyRange{{}}
	for name, c := range map[string]struct {
		lost, added []wire.KeyRange
		removed     bool
		expired     uint64
	}{
		"of one that is down":    {lost: all, added: all},
		"of one that is removed": {lost: all, added: all, removed: true},
		"in part expired":        {lost: all, added: all, removed: true, expired: 4},
		"of two ranges":          {lost: []wire.KeyRange{lowKeys, highKeys}, added: all, removed: true},
		"for two ranges":         {lost: all, added: []wire.KeyRange{lowKeys, highKeys}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, store := newDividedWorld(t), newQuickBucket()
			var lost, added []*member
			for _, keys := range c.lost {
				m := w.joinWith(store, keys)
				m.volumeBytes = 30_000
				lost = append(lost, m.start())
			}
			for range 20 {
				w.sealRandom(1)
				for _, m := range lost {
					m.keeps(0, w.epoch())
				}
			}
			lost[0].backsUp()
			last := w.epoch()
			for _, m := range lost {
				m.isBackedUp()
			}
			for _, m := range lost {
				m.halt()
			}
			w.seal()
			w.closeWindow()
			theirs := w.objectsIn(store)
			for _, keys := range c.added {
				added = append(added, w.joinWith(store, keys))
			}
			for _, m := range lost {
				if c.removed {
					w.dismiss(m)
				}
			}
			for !c.removed && w.listed().Up(lost[0].reported()) {
				w.seal()
			}
			if c.expired > 0 {
				w.purge(c.expired)
			}
			for _, m := range added {
				m.start()
			}
			for _, m := range added {
				m.sealUntil("has the past", func(r *wire.ArchiveInfo) bool {
					return r.DamagedVolumes == 0 && len(r.Complete().Lacks(wire.Epochs{First: c.expired, End: last + 1})) == 0
				})
				m.proves(c.expired, last)
			}
			now := w.objectsIn(store)
			for _, m := range lost {
				if was, is := namesWith(theirs, m.id.String()), namesWith(now, m.id.String()); c.expired == 0 && !slices.Equal(was, is) {
					t.Errorf("%v had %d objects, and now has %d", m.id, len(was), len(is))
				}
			}
		})
	}
}

func TestAVolumeEndsEarlyAfterMostOfItsRecordsAreDeleted(t *testing.T) {
	t.Parallel()
	const budget = 3 << 20
	w := newWorld(t, readstest.Options{})
	w.sealLarge()
	w.closeWindow()
	m := w.join(wire.KeyRange{}).start()
	m.keeps(1, 1)
	w.edit(func(d *wire.Archives) { d.Retention.DiskBytes = budget })
	if m.sealsFor(3 * minVolumeEpochs); m.reported().Oldest > 1 || m.Stats().Volumes > 1 {
		t.Fatal("it has copied the records again, though none was deleted")
	}
	var deletions []wire.Write
	for key := range w.states[w.epoch()] {
		deletions = append(deletions, wire.Write{Key: []byte(key), Delete: true})
	}
	w.seal(deletions...)
	m.sealUntil("keeps the budget", func(r *wire.ArchiveInfo) bool { return r.Bytes < budget })
}

func TestAnEpochThatIsRefusedForDamageIsReportedAsAGap(t *testing.T) {
	t.Parallel()
	const cut = 6
	w, m := withDeletedSecret(t)
	for w.epoch() < cut+3 {
		w.sealNoise(40)
		m.keeps(0, w.epoch())
	}
	last := w.epoch()
	m.halt()
	m.deleteIndexes()
	m.damageObjects(noise(cut, 40), func(data []byte) []byte { return data[:len(data)/2] })
	w.seal()
	w.closeWindow()
	m.start().copies(last, "z")
	m.sealUntil("reports each epoch that it refuses", func(r *wire.ArchiveInfo) bool {
		gaps := w.listed().Gaps(r)
		for epoch := range last + 1 {
			if gaps.Has(epoch) != (m.prove(epoch) != nil) {
				return false
			}
		}
		return gaps.Has(cut)
	})
}

// A tightDisk says that it is full for as long as it has some folder.
type tightDisk struct {
	vfs.FS
	filledBy atomic.Pointer[string]
}

func (d *tightDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	usage := vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 39}
	if dir := d.filledBy.Load(); dir != nil {
		if _, err := d.Stat(*dir); err == nil {
			usage.AvailBytes = 1 << 20
		}
	}
	return usage, nil
}

func TestAFullArchiveGivesUpItsOnlyVolumeOnceThatHasExpired(t *testing.T) {
	t.Parallel()
	w := newWorld(t, readstest.Options{})
	m := w.join(wire.KeyRange{})
	disk := &tightDisk{FS: lockless{m.fs}}
	m.fs = disk
	m.start()
	w.seal(readstest.Put("a", noise("secret", 40)))
	m.backsUp()
	last := w.epoch()
	disk.filledBy.Store(new(m.fs.PathJoin(m.dir, m.library.Last().Run().Name())))
	m.sealUntil("is full", func(r *wire.ArchiveInfo) bool { return r.Full })
	m.sealsFor(10)
	m.proves(0, last)
	w.purge(w.epoch() - 2)
	m.sealUntil("follows again", func(r *wire.ArchiveInfo) bool { return !r.Full && r.Backup.End > last+10 && !m.hasSecret() })
}

// leave starts m again with another bucket.
func (m *member) leave(next bucket.Store) {
	m.halt()
	m.leftBuckets, m.bucket = append(m.leftBuckets, m.bucket), next
	m.start()
}

func TestAPurgeReachesABucketThatTheArchiveHasLeft(t *testing.T) {
	t.Parallel()
	for _, same := range []bool{false, true} {
		w, first, second := newWorld(t, readstest.Options{}), newQuickBucket(), newQuickBucket()
		if same { // It has only another name.
			second = first
		}
		m := w.joinWith(first, wire.KeyRange{}).start()
		w.seal(readstest.Put("a", noise("secret", 40)))
		m.backsUp()
		last := w.epoch()
		m.halt()
		second.full.Store(true)
		m.leave(second)
		m.sealsFor(10)
		w.purge(last + 2)
		m.sealsFor(2 * sweepEpochs)
		w.replays(first, last, last) // It is still the only backup.

		second.full.Store(false)
		m.sealUntil("has deleted the value", func(*wire.ArchiveInfo) bool { return !hasNoise(w.objectsIn(first), "secret") })
		m.backsUp()
		m.replaysAsReported(second)
	}
}

func TestAPurgeCostsNoEpochForWantOfTheSealers(t *testing.T) {
	t.Parallel()
	const rootless = 4
	w, m := withDeletedSecret(t)
	for w.epoch() < 8 {
		w.sealNoise(40)
		m.keeps(0, w.epoch())
	}
	index := m.fs.PathJoin(m.dir, m.library.Last().Run().Name())
	m.halt()
	w.closeWindow()
	// Its index has a wrong root under good checksums, and its objects are gone.
	m.deleteObjects()
	db, err := pebble.Open(index, &pebble.Options{FS: lockless{m.fs}})
	w.must(err)
	w.must(errors.Join(db.Set([]byte{'h', 0, 0, 0, rootless}, []byte("no root"), pebble.Sync), db.Close()))
	w.must(m.open().askDirectory(&wire.ArchivesRequest{}))
	v := m.library.Find(rootless)
	_ = v.Condemn(errDown)
	salvaged := func() error {
		s := &salvage{filler: &filler{Archive: m.Archive}, from: v, sums: map[uint32]bool{}}
		if err := s.run(t.Context()); err != nil {
			return err
		} else if !slices.ContainsFunc(s.made, func(made *volume.Volume) bool { return made.Epochs().Has(rootless) }) {
			t.Fatal("the remnants lack an epoch whose records are sound")
		}
		return nil
	}
	w.SealersDown.Store(true)
	if salvaged() == nil {
		t.Fatal("the root was not needed")
	}
	w.SealersDown.Store(false)
	w.must(salvaged())
}

// A watchedBucket calls a function before each read.
type watchedBucket struct {
	bucket.Store
	reads func(name string)
}

func (b watchedBucket) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	b.reads(name)
	return b.Store.Open(ctx, name)
}

func TestARebuiltArchiveCopiesItsPastBeforeItSendsTheCopy(t *testing.T) {
	t.Parallel()
	const late = 15
	w, store := newWorld(t, readstest.Options{}), newQuickBucket()
	m := w.joinWith(store, wire.KeyRange{}).start()
	for w.epoch() < late+5 {
		m.backsUp()
	}
	last, old := w.epoch(), m.library.Last().Run().Name()
	m.halt()
	w.seal()
	w.closeWindow()
	var gate sync.RWMutex
	gate.Lock()
	open := sync.OnceFunc(gate.Unlock)
	defer open()
	m.fs, m.bucket = &tightDisk{FS: lockless{vfs.NewMem()}}, watchedBucket{store, func(name string) {
		if strings.Contains(name, fmt.Sprintf("%s/segments/%016d", old, late)) {
			gate.RLock()
			defer gate.RUnlock()
		}
	}}
	m.start().sealUntil("has copied the first epochs", func(*wire.ArchiveInfo) bool { return m.sound(late-1) != nil })
	m.sealsFor(5)
	copied := m.sound(0).Run().Name()
	if sent := namesWith(w.objectsIn(store), copied); len(sent) > 0 {
		t.Errorf("it has sent %d objects of the copy meanwhile", len(sent))
	}
	open()
	m.sealUntil("has replaced the old run", func(r *wire.ArchiveInfo) bool {
		return r.Backup.Trouble == 0 && len(namesWith(w.objectsIn(store), old)) == 0
	})
	m.halt()
	w.replays(store, 0, last)
}

// lockedBucket has lost its credential while refuses is set.
type lockedBucket struct {
	bucket.Store
	refuses atomic.Bool
}

func (b *lockedBucket) List(ctx context.Context, folder string) ([]bucket.Entry, error) {
	if b.refuses.Load() {
		return nil, bucket.ErrRefused
	}
	return b.Store.List(ctx, folder)
}

func TestALeftBucketThatRefusesAPurgeIsReported(t *testing.T) {
	t.Parallel()
	w, first := newWorld(t, readstest.Options{}), &lockedBucket{Store: newQuickBucket()}
	m := w.joinWith(first, wire.KeyRange{}).start()
	w.seal(readstest.Put("a", noise("secret", 40)))
	m.backsUp()
	last := w.epoch()
	m.halt()
	first.refuses.Store(true)
	m.leave(newQuickBucket())
	m.backsUp() // That bucket is of no concern until a purge.
	m.sealsFor(10)
	w.purge(last + 2)
	m.sealUntil("says that it fails", func(r *wire.ArchiveInfo) bool { return r.Backup.Trouble == wire.BackupFails })

	first.refuses.Store(false)
	m.sealUntil("has deleted the value", func(r *wire.ArchiveInfo) bool {
		return r.Backup.Trouble == 0 && !hasNoise(w.objectsIn(first), "secret")
	})
}
