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

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/archivist/objects"
	"github.com/shardroot/shardroot/internal/archivist/volume"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
	"github.com/shardroot/shardroot/internal/sys/bucket"
	"github.com/shardroot/shardroot/verify"
)

// This file tests that each epoch is stored at once, and each object after all that it needs.

// halves returns two running archives that divide the keys.
func (w *world) halves(store bucket.Store) []*member {
	return []*member{w.joinWith(store, wire.KeyRange{Hi: []byte("n")}).start(), w.joinWith(store, wire.KeyRange{Lo: []byte("n")}).start()}
}

func TestAQuietRangeHoldsNoRecoveryBack(t *testing.T) {
	t.Parallel()
	w, store := newWorld(t, readstest.Options{}), newQuickBucket()
	both := w.halves(store)
	both[1].backsUp()
	for range 5 {
		w.sealNoise(40)
	}
	for _, m := range both {
		m.isBackedUp()
	}
	if epoch, err := w.replay(w.folderOf(w.objectsIn(store)), nil); err != nil || epoch != w.epoch() {
		t.Errorf("got epoch %d and %v, want %d", epoch, err, w.epoch())
	}
}

func TestIdleEpochsOutlastTheDisk(t *testing.T) {
	t.Parallel()
	w, store := newWorld(t, readstest.Options{}), newQuickBucket()
	m := w.joinWith(store, wire.KeyRange{}).start()
	m.backsUp()
	for range 10 {
		w.seal()
	}
	m.isBackedUp()
	m.halt()
	w.seal()
	w.closeWindow()
	m.fs = vfs.NewMem()
	m.start().isMended()
	m.proves(0, w.epoch()-1)
}

// A refusingBucket fails the requests for some objects.
type refusingBucket struct {
	bucket.Store
	refusesPut, refusesRead func(name string) bool
}

func (b *refusingBucket) Put(ctx context.Context, name string, body io.ReadSeeker) error {
	if b.refusesPut != nil && b.refusesPut(name) {
		return bucket.ErrRefused
	}
	return b.Store.Put(ctx, name, body)
}

func (b *refusingBucket) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	if b.refusesRead != nil && b.refusesRead(name) {
		return nil, bucket.ErrRefused
	}
	return b.Store.Open(ctx, name)
}

func TestANewBucketGetsThePartsThatWentToTheOld(t *testing.T) {
	t.Parallel()
	w := newWorld(t, readstest.Options{})
	old := &refusingBucket{Store: newQuickBucket(), refusesPut: func(name string) bool { return strings.Contains(name, "/segments/") }}
	m := w.joinWith(old, wire.KeyRange{}).start()
	w.sealLarge()
	w.sealRandom(2)
	m.keeps(0, w.epoch())
	w.eventually("the parts have left the outbox", func() bool { return len(namesWith(w.objectsIn(m.folder()), "/parts/")) == 0 })
	m.halt()

	// No scrub, which would find the loss, may come between.
	m.bucket = newQuickBucket()
	v := m.open().library.All()[0]
	w.must(errors.Join(v.Run().List(t.Context()), v.Run().Upload(t.Context(), func(error) {})))
	if x := v.Run().Extent(); x.BackedUp.Has(1) {
		t.Errorf("epochs %v count as backed up", x.BackedUp)
	}
	m.halt()
	m.start().backsUp()
	w.replays(m.bucket, 0, w.epoch())
}

func TestASegmentThatFailsLeavesNoHoleInTheBucket(t *testing.T) {
	t.Parallel()
	w := newWorld(t, readstest.Options{})
	store := &refusingBucket{Store: newQuickBucket(), refusesPut: func(name string) bool { return strings.Contains(name, "/segments/0000000000000000-") }}
	m := w.joinWith(store, wire.KeyRange{}).start()
	for range 4 { // Two of these fill a segment.
		w.seal(readstest.Put("a", noise(w.epoch(), 900_000)), readstest.Put("b", noise(w.epoch(), 900_000)), readstest.Put("c", noise(w.epoch(), 900_000)))
	}
	m.keeps(0, w.epoch())
	m.halt()
	run := m.open().library.All()[0].Run()
	err := errors.Join(run.List(t.Context()), run.Upload(t.Context(), func(error) {}))
	if got := namesWith(w.objectsIn(store), "/segments/"); len(got) > 0 || !errors.Is(err, bucket.ErrRefused) {
		t.Errorf("got %v, and the later segments %q", err, got)
	}
}

func TestOneRangesLostObjectIsNotHiddenByAnother(t *testing.T) {
	t.Parallel()
	w, store := newWorld(t, readstest.Options{}), newQuickBucket()
	both := w.halves(store)
	for range 6 {
		both[0].backsUp()
		both[1].isBackedUp()
	}
	all := w.objectsIn(store)
	for _, name := range namesWith(all, "/segments/0000000000000003-") {
		if strings.Contains(name, both[0].id.String()) {
			delete(all, name)
		}
	}
	if epoch, err := w.replay(w.folderOf(all), nil); !errors.Is(err, verify.ErrInvalid) || !strings.Contains(err.Error(), "--epoch 2") {
		t.Errorf("got epoch %d and %v, want damage", epoch, err)
	}
}

func TestAScrubGoesOnAfterAnObjectThatFails(t *testing.T) {
	t.Parallel()
	var fails atomic.Bool
	w := newWorld(t, readstest.Options{})
	store := &refusingBucket{Store: newQuickBucket(), refusesRead: func(name string) bool {
		return fails.Load() && strings.Contains(name, "/segments/0000000000000000-")
	}}
	m := w.joinWith(store, wire.KeyRange{}).start()
	for range 3 {
		m.backsUp()
	}
	m.halt()
	names := namesWith(w.objectsIn(store), "/segments/")
	w.must(store.Put(t.Context(), names[len(names)-1], strings.NewReader("damage")))
	fails.Store(true)
	lost := 0
	err := m.open().library.All()[0].Run().Scrub(t.Context(), func(int64) objects.Sample { return objects.Sample{Of: 1} }, func(int64) {}, func(error) { lost++ })
	if !errors.Is(err, bucket.ErrRefused) || lost != 1 {
		t.Errorf("got %v, and %d lost objects", err, lost)
	}
}

// rootsIn returns the epochs whose roots a store has in blocks. They must be the sealed ones.
func (w *world) rootsIn(store bucket.Store) wire.EpochSet {
	var all []wire.Epochs
	for name, data := range w.objectsIn(store) {
		var block objects.Block
		epochs, ok := objects.BlockEpochsOf(name[strings.LastIndexByte(name, '/')+1:])
		if !ok || !strings.Contains(name, "/roots/") {
			continue
		}
		w.must(codec.Decode(data, &block))
		for i, root := range block.Rest {
			epoch := epochs.First + 1 + uint64(i)
			if want := w.RootUnder(epoch, epoch); verify.Root(root.Root) != want.Root || !slices.Equal(root.Signatures, []wire.Signature{wire.Signature(want.Signatures[0])}) {
				w.tb.Fatalf("%s has a false root or signature of epoch %d", name, epoch)
			}
		}
		all = append(all, epochs)
	}
	return wire.SetOf(all...)
}

func TestTheRootLogIsStoredOnANearlyFullDisk(t *testing.T) {
	t.Parallel()
	w := newWorld(t, readstest.Options{})
	m := w.joinWith(nil, wire.KeyRange{})
	m.fs = &shrinkingDisk{FS: lockless{m.fs}}
	m.start()
	w.sealRandom(10)
	w.eventually("the blocks have every root", func() bool { return slices.Equal(w.rootsIn(m.folder()), wire.EpochSet{{End: w.epoch() + 1}}) })
}

func TestNoFalseRootGetsIntoABlock(t *testing.T) {
	t.Parallel()
	w, store := newWorld(t, readstest.Options{}), newQuickBucket()
	w.sealRandom(12)
	w.setTamper(func(_ wire.Peer, _, reply wire.Message) (wire.Message, error) {
		if r, ok := reply.(*wire.RootsReply); ok {
			r.Roots[4].Root[0] ^= 1
			r.Roots[8].Signatures[0].Bytes[0] ^= 1
		}
		return reply, nil
	})
	w.joinWith(store, wire.KeyRange{}).start()
	w.eventually("the blocks have every root", func() bool { return slices.Equal(w.rootsIn(store), wire.EpochSet{{End: w.epoch() + 1}}) })
}

func TestARootThatTheSealersLackKeepsNoBackupFromBeingWhole(t *testing.T) {
	t.Parallel()
	w := newWorld(t, readstest.Options{})
	w.sealRandom(5 + rootsBeats)
	w.closeWindow()
	w.setTamper(func(_ wire.Peer, _, reply wire.Message) (wire.Message, error) {
		if r, ok := reply.(*wire.RootsReply); ok {
			r.Roots[2] = wire.StoredRoot{}
		}
		return reply, nil
	})
	w.joinWith(newQuickBucket(), wire.KeyRange{}).start().backsUp()
}

func TestABucketThatIsEmptiedSlowlyIsFilledAgain(t *testing.T) {
	t.Parallel()
	w, store := newWorld(t, readstest.Options{}), newQuickBucket()
	m := w.joinWith(store, wire.KeyRange{}).start()
	m.backsUp()
	w.patience *= 5 // Each listing comes four times as late as the last.
	for _, kind := range []string{"/segments/", "/key/"} {
		for _, name := range namesWith(w.objectsIn(store), kind) {
			w.must(store.Delete(t.Context(), name))
		}
		w.eventually(kind+" is back", func() bool { return len(namesWith(w.objectsIn(store), kind)) > 0 })
		for range 5 {
			m.backsUp()
		}
	}
}

func TestAnArchiveWithAnOldDiskStillPurges(t *testing.T) {
	t.Parallel()
	w, store := newWorld(t, readstest.Options{}), newQuickBucket()
	m := w.joinWith(store, wire.KeyRange{}).start()
	w.seal(readstest.Put("a", noise("secret", 40)))
	w.seal(wire.Write{Key: []byte("a"), Delete: true})
	w.sealRandom(4)
	m.backsUp()
	old := m.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	w.purge(4)
	m.sealUntil("has reported the purge", func(r *wire.ArchiveInfo) bool { return r.Expired == 4 })
	m.halt()
	m.fs = old
	m.start().sealUntil("has no volume with purged epochs", func(*wire.ArchiveInfo) bool {
		return m.library.Find(1) == nil && !hasNoise(w.objectsIn(store), "secret")
	})
}

func TestAnArchiveThatHasSentNothingIsUnfinishedWhateverOthersHave(t *testing.T) {
	t.Parallel()
	w, store := newWorld(t, readstest.Options{}), newQuickBucket()
	slow := &slowSegments{Store: store}
	slow.gate.Lock()
	m := w.joinWith(slow, wire.KeyRange{}).start()
	t.Cleanup(slow.gate.Unlock)
	other := w.joinWith(store, wire.KeyRange{}).start()
	w.eventually("it has its first epoch", func() bool { return m.end() > 0 })
	w.sealRandom(2 * lagBeats)
	other.isBackedUp()
	w.eventually("it reports the other's end, and its charter", func() bool {
		b := m.reported().Backup
		return b.End > w.epoch() && b.Charter != wire.Hash{}
	})
	for range 3 {
		m.sealUntil("reports", func(*wire.ArchiveInfo) bool { return true })
	}
	if got := m.reported().Backup.Trouble; got != wire.BackupUnfinished {
		t.Errorf("got the trouble %q", got)
	}
}

// slowSegments takes none while its gate is locked.
type slowSegments struct {
	bucket.Store
	gate sync.RWMutex
}

func (b *slowSegments) Put(ctx context.Context, name string, body io.ReadSeeker) error {
	if strings.Contains(name, "/segments/") {
		b.gate.RLock()
		defer b.gate.RUnlock()
	}
	return b.Store.Put(ctx, name, body)
}

func TestARemovedArchivesDueEpochsStayUntilTheyHaveBeenFollowed(t *testing.T) {
	t.Parallel()
	w, store := newWorld(t, readstest.Options{}), newQuickBucket()
	removed := w.joinWith(store, wire.KeyRange{}).start()
	w.sealRandom(10)
	removed.backsUp()
	removed.halt()
	// It has had the time to copy only its newest epoch again.
	removed.open().beginsVolume(w.epoch())
	removed.halt()
	removed.start().isBackedUp()
	w.eventually("both runs are in the bucket", func() bool { return len(namesWith(w.objectsIn(store), fmt.Sprintf("/%012d-", w.epoch()))) > 0 })
	removed.halt()
	m := w.joinWith(store, wire.KeyRange{})
	w.edit(func(d *wire.Archives) { d.All = d.All[1:] })
	m.open().hears().enforce(limits{expired: 4, purged: 4})
	w.must(m.newSweeper().sweep(t.Context()))
	w.replays(store, 4, w.epoch())
}

func TestARunThatLosesItsBeginningIsMendedThoughAnotherHasThat(t *testing.T) {
	t.Parallel()
	w, store := newWorld(t, readstest.Options{}), newQuickBucket()
	m, other := w.joinWith(store, wire.KeyRange{}), w.joinWith(store, wire.KeyRange{}).start()
	m.start().backsUp()
	w.eventually("the first scrub, which would find the loss, has listed the run", func() bool { return m.Stats().ScrubbedBytes > 0 })
	w.eventually("both have sent all", func() bool {
		return m.library.Last().Run().Extent().HomeEnd > w.epoch() && other.end() > 0 && other.library.Last().Run().Extent().HomeEnd > w.epoch()
	})
	other.halt()
	for _, name := range namesWith(w.objectsIn(store), m.library.Last().Run().Name()+"/segments/0000000000000000-") {
		w.must(store.Delete(t.Context(), name))
	}
	m.backsUp()
}

func TestACopyWhoseSourceHasExpiredIsGivenUp(t *testing.T) {
	t.Parallel()
	w := newWorld(t, readstest.Options{})
	m := w.joinWith(newQuickBucket(), wire.KeyRange{}).start()
	for range 6 {
		m.backsUp()
	}
	m.halt()
	m.open().beginsVolume(w.epoch())
	m.halt()
	m.start().backsUp()
	m.backsUp()
	m.halt()
	w.closeWindow()

	// The filler has begun at epoch 2 when a purge takes the first volume, and leaves the second to be copied.
	f := &filler{Archive: m.open().hears().Archive}
	defer f.leave()
	f.next.Store(w.epoch() + 1)
	f.puller = f.newPuller(2)
	w.must(f.puller.pull(t.Context()))
	first, second := m.library.Find(0), m.library.Last()
	m.enforce(limits{expired: w.epoch(), purged: w.epoch()})
	second.SetPurged(true)
	w.must(m.library.Delete(first))
	for range 2 * maxFailures {
		_, _ = f.step(t.Context()) // The first few fail.
	}
	if !slices.ContainsFunc(m.library.Having(w.epoch(), w.epoch()), func(v *volume.Volume) bool { return v != second }) {
		t.Error("the epoch that is due has not been copied")
	}
}
