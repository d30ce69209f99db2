package archivist

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
)

// silence has the nodes give no page list of the shards for which silent holds. They hang, or else fail at once.
func (w *world) silence(hang bool, silent func(shard uint32) bool) {
	w.setTamper(func(from wire.Peer, request, reply wire.Message) (wire.Message, error) {
		r, ok := request.(*wire.PagesRequest)
		if !ok || from.IsArchive() || !silent(r.Shard) {
			return reply, nil
		}
		for hang && silent(r.Shard) && w.tb.Context().Err() == nil {
			time.Sleep(interval)
		}
		return nil, errDown
	})
}

func (w *world) sealInEach() {
	value := fmt.Sprint(w.epoch())
	w.seal(readstest.Put("a", value), readstest.Put("c"+value, value), wire.Write{Key: fmt.Append(nil, "c", w.epoch()-2), Delete: true},
		readstest.Put("h"+value, value), readstest.Put("z", value))
}

// The holders hang for as long as the test likes, and the hold is an hour.
func TestASilentShardDelaysNoOther(t *testing.T) {
	t.Parallel()
	w, store := newWorld(t, readstest.Options{}), newQuickBucket()
	m := w.joinWith(store, wire.KeyRange{}).start()
	m.backsUp()
	var back atomic.Bool
	w.silence(true, func(shard uint32) bool { return shard == 0 && !back.Load() })
	first := w.epoch() + 1
	w.sealInEach()
	for range 20 {
		w.sealInEach()
		w.eventually("the other shards are proven, and in the bucket", func() bool {
			_, err := m.Key(nil, w.epoch(), []byte("z"))
			return err == nil && m.library.Last().Run().Extent().HomeEnd > w.epoch()
		})
	}
	w.eventually("it has reported that", func() bool { return m.reported().Kept.Has(w.epoch()) })
	if r := m.reported(); r.Next != first || r.Backup.End != first || len(w.listed().Gaps(r)) > 0 {
		t.Errorf("got %+v, want the window held from %d, no later backup and no gap", r.ArchiveReport, first)
	}
	back.Store(true)
	m.keeps(0, w.epoch())
	m.backsUp()
	if m.proves(0, w.epoch()); m.Stats().Volumes != 1 {
		t.Errorf("got %d volumes, want no new copy", m.Stats().Volumes)
	}
	m.halt()
	w.replays(store, 0, w.epoch())
}

func TestLateShardsAreAddedAcrossSplitsMergesAndRestarts(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, readstest.Options{Nodes: 3, PageRecords: 4, Starts: []string{"", "h", "o"}})
			w.random = rand.New(rand.NewPCG(seed, 0))
			m := w.joinWith(nil, wire.KeyRange{}).start()
			m.backsUp()
			var silent atomic.Uint32
			w.silence(false, func(shard uint32) bool { return silent.Load()>>shard&1 == 1 })
			// As in the ledger, the absorbed shard's number is spare only once the archive holds the window for none of its epochs.
			var absorbedAt uint64
			spare := func() uint32 {
				if m.reported().Next <= absorbedAt {
					return 4
				}
				return 1
			}
			for _, change := range []func(){
				func() { w.splitTo(0, "c", 3) }, func() { w.merge(3); absorbedAt = w.epoch() }, func() { w.merge(0) },
				func() { w.splitTo(2, "u", spare()) }, w.sealInEach,
			} {
				for range 3 {
					if w.random.IntN(2) == 0 {
						silent.Store(w.random.Uint32() & w.random.Uint32())
					}
					w.sealInEach()
					w.sealRandom(1)
					if w.eventually("it has gone on", func() bool { return m.end() >= w.epoch() }); w.random.IntN(4) == 0 {
						m.kill()
						m.start()
					}
				}
				change()
			}
			silent.Store(0)
			m.keeps(0, w.epoch())
			m.backsUp()
			m.proves(0, w.epoch())
			m.halt()
			w.replays(m.folder(), 0, w.epoch())
		})
	}
}

// A restart finds what is awaited by going back from the newest epoch. So the merged shard must not be added before both its parts.
func TestARestartStillAwaitsAShardThatHasMergedWithOneThatCameSooner(t *testing.T) {
	t.Parallel()
	w := newWorld(t, readstest.Options{Nodes: 3, PageRecords: 4, Starts: []string{"", "h", "o"}})
	m := w.joinWith(nil, wire.KeyRange{}).start()
	m.backsUp()
	var leftUntil, rightUntil atomic.Uint64 // The nodes give neither shard at an earlier epoch.
	leftUntil.Store(wire.NoEpoch)
	rightUntil.Store(wire.NoEpoch)
	w.setTamper(func(from wire.Peer, request, reply wire.Message) (wire.Message, error) {
		r, ok := request.(*wire.PagesRequest)
		if ok && !from.IsArchive() && (r.Shard == 0 && r.Cut.Epoch < leftUntil.Load() || r.Shard == 1 && r.Cut.Epoch < rightUntil.Load()) {
			return nil, errDown
		}
		return reply, nil
	})
	goOn := func() {
		for range 8 {
			w.sealInEach()
			w.eventually("it has gone on", func() bool { return m.end() >= w.epoch() })
		}
	}
	goOn()
	w.merge(0)
	merged := w.epoch()
	goOn()
	leftUntil.Store(merged)
	rightUntil.Store(0)
	w.eventually("the right shard has come", func() bool {
		_, err := m.Key(nil, merged-1, []byte("h"))
		return err == nil
	})
	goOn()
	m.kill()
	m.start()
	leftUntil.Store(0)
	m.keeps(0, w.epoch())
	m.proves(0, w.epoch())
}

func TestARestartStillAwaitsAShardThatANewArchiveHasNeverHad(t *testing.T) {
	t.Parallel()
	w := newWorld(t, readstest.Options{Nodes: 3, PageRecords: 4, Starts: []string{"", "h", "o"}})
	w.sealInEach()
	var back atomic.Bool
	w.silence(false, func(shard uint32) bool { return shard == 0 && !back.Load() })
	m := w.joinWith(nil, wire.KeyRange{}).start()
	goOn := func() {
		for range 8 {
			w.sealInEach()
			w.eventually("it has gone on", func() bool { return m.end() >= w.epoch() })
		}
	}
	goOn()
	first := m.library.Last().Epochs().First
	m.kill()
	m.start()
	goOn()
	if held := m.heldFrom(); held != first {
		t.Fatalf("it holds the window from epoch %d, want %d", held, first)
	}
	back.Store(true)
	m.keeps(first, w.epoch())
	m.proves(first, w.epoch())
}

// One shard comes late while another stays lacked, so the objects' names cannot show what is missing.
func TestAPowerCutWhileAShardComesLateLosesNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, readstest.Options{PageRecords: 4})
	m, disk := w.join(wire.KeyRange{}), vfs.NewCrashableMem()
	var mu sync.Mutex
	var crashes []*vfs.MemFS
	var silent atomic.Uint32
	random := rand.New(rand.NewPCG(7, 8))
	m.fs = errorfs.Wrap(lockless{disk}, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if silent.Load() == 0b10 && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose {
			mu.Lock()
			defer mu.Unlock()
			crashes = append(crashes, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: []int{0, 50, 100}[len(crashes)%3], RNG: random}))
		}
		return nil
	}))
	m.start().backsUp()
	silent.Store(0b11)
	w.silence(false, func(shard uint32) bool { return silent.Load()>>shard&1 == 1 })
	for range 3 {
		w.sealInEach()
	}
	w.eventually("it has gone on", func() bool { return m.end() > w.epoch() })
	silent.Store(0b10)
	w.eventually("the first shard has come", func() bool {
		_, err := m.Key(nil, w.epoch(), []byte("a"))
		return err == nil
	})
	m.halt()
	// The second shard's cuts are lost for good, so nothing else stores those epochs again.
	lost := w.epoch()
	w.setTamper(func(_ wire.Peer, request, reply wire.Message) (wire.Message, error) {
		if r, ok := request.(*wire.PagesRequest); ok && r.Shard == 1 && r.Cut.Epoch <= lost {
			return nil, wire.Failf(wire.NotHeld, "repaired past it")
		}
		return reply, nil
	})
	w.seal(readstest.Put("h", "last"))
	for _, m.fs = range crashes {
		w.edit(func(d *wire.Archives) { d.Find(m.id).Kept, d.Find(m.id).Backup = nil, wire.Backup{} })
		m.start().isBackedUp()
		m.proves(w.epoch(), w.epoch())
		m.halt()
		w.replays(m.folder(), w.epoch(), w.epoch())
	}
}
