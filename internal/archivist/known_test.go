package archivist

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
	"github.com/shardroot/shardroot/internal/testing/known"
)

// The lost epoch's write is never replaced, so the next volume's first copy has it.
func TestAWriteThatIsLostTwiceComesBackFromTheNextCopy(t *testing.T) {
	t.Parallel()
	const lost = 4
	w := newWorld(t, readstest.Options{PageRecords: 4})
	m := w.joinKillable()
	w.seal(readstest.Put("zz", "kept"))
	last := m.losesForGood(lost)
	m.start().copies(last, "z")
	m.sealUntil("has copied all anew", func(r *wire.ArchiveInfo) bool { return r.Complete().Has(last + 1) })
	m.sealsFor(2 * maxFailures)
	known.Bug(t, "twice-lost-write-costs-its-shard", m.prove(last))
}

// holdsWindow has the sealers and the nodes let go of each epoch once m no longer asks them to hold it. It returns a tamper for the nodes' part.
func (m *member) holdsWindow() func(request wire.Message) error {
	w := m.world
	m.reports = func(r *wire.ArchiveReport) {
		w.edit(func(d *wire.Archives) { d.WindowStart = max(d.WindowStart, max(r.Next, 1)-1) })
	}
	return func(request wire.Message) error {
		if r, ok := request.(*wire.PagesRequest); ok && r.Cut.Epoch+1 < m.heldFrom() {
			return wire.Failf(wire.NotHeld, "it has left the window")
		}
		return nil
	}
}

// The shard's nodes return with all their epochs when a quarter of the hold is left.
func TestKnownAShardIsAwaitedForTheWholeHold(t *testing.T) {
	t.Parallel()
	const hold, first = 80, 3
	w := newWorld(t, readstest.Options{Window: 2})
	w.edit(func(d *wire.Archives) { d.Retention.Hold = hold * interval })
	m := w.join(wire.KeyRange{})
	dropped := m.holdsWindow()
	var back atomic.Bool
	w.setTamper(func(_ wire.Peer, request, reply wire.Message) (wire.Message, error) {
		if r, ok := request.(*wire.PagesRequest); ok && r.Shard == 0 && r.Cut.Epoch >= first && !back.Load() {
			return nil, errDown
		}
		return reply, dropped(request)
	})
	sealInShardZero(w, first-1)
	m.start().keeps(0, first-1)
	sealInShardZero(w, hold*3/4)
	w.eventually("it has stopped holding the window, which is the bug", func() bool { return m.reported().Next > w.epoch() })
	back.Store(true)
	m.sealUntil("has the shard again", func(r *wire.ArchiveInfo) bool { return r.Complete().Has(r.Seen - 1) })
	known.Bug(t, "half-the-hold-leaves-a-gap", m.prove(first))
}

// The nodes send the first records when a quarter of the hold is left.
func TestKnownAFirstCopyMayTakeTheWholeHold(t *testing.T) {
	t.Parallel()
	const hold = 16
	w := newWorld(t, readstest.Options{Window: 2})
	w.edit(func(d *wire.Archives) { d.Retention.Hold = hold * interval })
	var writes []wire.Write
	for i := range 100 {
		writes = append(writes, readstest.Put(fmt.Sprint("a", i), "v"))
	}
	w.seal(writes...)
	w.closeWindow()
	m, first := w.join(wire.KeyRange{}), w.epoch()
	dropped := m.holdsWindow()
	var begun atomic.Bool
	slow := make(chan struct{})
	w.setTamper(func(_ wire.Peer, request, reply wire.Message) (wire.Message, error) {
		if r, ok := reply.(*wire.Records); ok && len(r.Written) > 10 {
			r.Written, r.Next = r.Written[:10], r.Written[10].Key
			begun.Store(true)
			select {
			case <-slow:
			case <-t.Context().Done():
			}
		}
		return reply, dropped(request)
	})
	m.start()
	w.eventually("the copy has begun", begun.Load)
	sealInShardZero(w, hold*3/4)
	w.eventually("the archive has heard of those epochs", func() bool { return m.directory.Load().Epoch == w.epoch() })
	close(slow)
	m.sealUntil("has a whole epoch", func(r *wire.ArchiveInfo) bool { return r.Complete().Has(r.Seen - 1) })
	known.Bug(t, "half-the-hold-leaves-a-gap", m.prove(first))
}

// No transaction joins the silent shard to the other.
func TestKnownASilentShardCostsARecoveryOnlyItsOwnWrites(t *testing.T) {
	t.Parallel()
	w := newWorld(t, readstest.Options{})
	m := w.joinWith(newQuickBucket(), wire.KeyRange{}).start()
	m.backsUp()
	w.silence(false, func(shard uint32) bool { return shard == 0 })
	w.seal(readstest.Put("a", "only its nodes have this"))
	w.seal(readstest.Put("z", "the bucket has this"))
	written := w.epoch()
	m.sealUntil("has put that in the bucket", func(*wire.ArchiveInfo) bool { return m.library.Last().Run().Extent().HomeEnd > written })
	m.sealsFor(4 * wire.ReportEpochs)
	var shown error
	if end := m.reported().Backup.End; end <= written {
		shown = fmt.Errorf("a recovery would go back to epoch %d, and lose another shard's write of epoch %d", end-1, written)
	}
	known.Bug(t, "silent-shard-freezes-the-backup", shown)
}

// Each fault begins after the epochs that are purged, and leaves the archive able to delete.
func TestKnownAPurgeDoesNotWaitForAFaultToEnd(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(w *world, store *quickBucket, lasts bool){
		"a silent shard": func(w *world, _ *quickBucket, lasts bool) {
			w.silence(false, func(shard uint32) bool { return lasts && shard == 0 })
		},
		"a full bucket": func(_ *world, store *quickBucket, lasts bool) { store.full.Store(lasts) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, store := newWorld(t, readstest.Options{}), newQuickBucket()
			m := w.joinWith(store, wire.KeyRange{}).start()
			isKept := func() bool { return m.hasSecret() || hasNoise(w.objectsIn(store), "secret") }
			w.seal(readstest.Put("z", noise("secret", 40)))
			w.seal(wire.Write{Key: []byte("z"), Delete: true})
			m.backsUp()
			whole := w.epoch()
			fault(w, store, true)
			w.sealInEach()
			m.sealUntil("has gone on", func(*wire.ArchiveInfo) bool { return m.end() > whole+1 })
			w.purge(whole)
			m.sealUntil("has heard of the purge", func(r *wire.ArchiveInfo) bool { return r.Expired >= whole })
			var shown error
			if m.sealsFor(4 * sweepEpochs); isKept() {
				shown = errors.New("the archive still has the purged value")
			}
			known.Bug(t, "purge-waits-for-a-fault-to-end", shown)
			fault(w, store, false)
			m.sealUntil("has deleted the value", func(*wire.ArchiveInfo) bool { return !isKept() })
		})
	}
}

// Nodes 1 and 2 were cut off and removed with --force, so that retain did not wait for them. The stand-in for the sealers plays that part.
func TestKnownKeepersThatWereRemovedGiveNoLease(t *testing.T) {
	t.Parallel()
	w, m := missPurge(t, 1, 2)
	w.cut(true, 3)
	var shown error
	m.start()
	if w.eventually("it has a lease, which is the bug", func() bool { return m.leaseRefusal() == nil }); m.prove(5) == nil {
		shown = errors.New("it proves a purged epoch")
	}
	known.Bug(t, "removed-keepers-give-a-lease", shown)
}

// The bucket has both ranges from the second archive's first epoch on.
func TestANewArchiveJoinsRangesWhoseRunsBeganFarApart(t *testing.T) {
	t.Parallel()
	const epochs, keys, valueBytes = 48, 16, 60_000 // more than a bridge takes
	w, store := newDividedWorld(t), newQuickBucket()
	low := w.joinWith(store, lowKeys)
	low.volumeBytes = 1 << 30
	low.start()
	random := rand.NewChaCha8([32]byte{})
	for range epochs {
		var writes []wire.Write
		for i := range keys {
			value := make([]byte, valueBytes)
			_, _ = random.Read(value) // It never fails.
			writes = append(writes, wire.Write{Key: fmt.Append(nil, "a", i), Value: value})
		}
		w.seal(writes...)
		low.keeps(0, w.epoch())
	}
	w.closeWindow()
	high := w.joinWith(store, highKeys).start()
	high.backsUp()
	low.isBackedUp()
	last := w.epoch()
	low.halt()
	high.halt()
	w.seal()
	w.closeWindow()
	added := w.joinWith(store, wire.KeyRange{})
	w.dismiss(low)
	w.dismiss(high)
	added.start().sealUntil("has tried that epoch", func(r *wire.ArchiveInfo) bool {
		return added.sound(last) != nil || r.Partial.Has(last)
	})
	added.sealsFor(2 * maxFailures)
	known.Bug(t, "ranges-that-began-apart-are-not-joined", added.prove(last))
}
