package archivist

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
	"github.com/shardroot/shardroot/verify"
)

// This file tests that an archive gets on when it cannot have one whole epoch at once.

// A shard without a quorum carries its last cut forward, so that cut is missing from every later epoch.
func TestALostShardCostsOnlyItsOwnHistory(t *testing.T) {
	for _, joinsLate := range []bool{false, true} {
		t.Run(fmt.Sprint("joins late: ", joinsLate), func(t *testing.T) {
			const lostAt, hold = 3, 4
			w := newWorld(t, readstest.Options{Window: 2})
			w.edit(func(d *wire.Archives) { d.Retention.Hold = hold * interval })
			asked := withhold(w, wire.Epochs{First: lostAt, End: wire.NoEpoch}, errDown)
			sealInShardZero(w, lostAt)
			if joinsLate {
				w.closeWindow()
			}
			m := w.join(wire.KeyRange{}).start()
			w.eventually("the lost cut has been asked for in a second attempt", func() bool { return asked.Load() > 3 })
			sound := func(epoch uint64) bool {
				records, err := m.readRange(epoch, verify.Question{Start: []byte("g"), Limit: 10})
				if err == nil && (len(records) != 1 || string(records[0].Value) != w.states[epoch]["z"]) {
					t.Fatalf("epoch %d: got %+v", epoch, records)
				}
				return err == nil
			}
			for range 3 * hold {
				w.seal(readstest.Put("z", fmt.Sprint(w.epoch())))
			}
			for epoch := uint64(lostAt + 1); epoch <= w.epoch(); epoch++ {
				w.eventually(fmt.Sprint("the other shards are proven at epoch ", epoch), func() bool { return sound(epoch) })
			}
			if _, err := m.Key(nil, w.epoch(), []byte("a")); codeOf(err) == "" {
				t.Errorf("got %v for the lost shard, want a refusal", err)
			}

			w.closeWindow()
			w.setTamper(nil)
			w.eventually("the shard that came back is proven too", func() bool {
				w.seal(readstest.Put("z", fmt.Sprint(w.epoch())))
				time.Sleep(interval)
				return m.prove(w.epoch()-1) == nil
			})
		})
	}
}

// In each epoch the nodes can send half of one shard, which is many times what changes, and then that epoch is gone.
func TestAFirstCopyMayOutlastTheHold(t *testing.T) {
	const records, valueBytes = 160, 30_000
	const epochBytes, enoughEpochs = records * valueBytes / 2, 40 // Eight would do.
	w := newWorld(t, readstest.Options{Window: 2})
	w.edit(func(d *wire.Archives) { d.Retention.Hold = 0 })
	writeEach := func(first, end int) {
		var writes []wire.Write
		for _, shard := range "ahou" {
			for i := first; i < end; i++ {
				writes = append(writes, readstest.Put(fmt.Sprintf("%c%03d", shard, i), fmt.Sprint(w.epoch(), strings.Repeat("v", valueBytes))))
			}
		}
		w.seal(writes...)
		w.closeWindow()
	}
	writeEach(0, records)

	var sentBytes atomic.Int64
	w.setTamper(func(_ wire.Peer, request, reply wire.Message) (wire.Message, error) {
		r, ok := request.(*wire.RecordsRequest)
		if !ok {
			return reply, nil
		}
		for sentBytes.Load() >= epochBytes && t.Context().Err() == nil {
			time.Sleep(time.Millisecond)
		}
		if r.Cut.Epoch < w.listed().WindowStart {
			return nil, wire.Failf(wire.NotHeld, "it has left the window")
		}
		for _, written := range reply.(*wire.Records).Written {
			sentBytes.Add(int64(len(written.Value)))
		}
		return reply, nil
	})
	m := w.join(wire.KeyRange{}).start()
	for i := range enoughEpochs {
		whole := false
		w.eventually("the archive has all, or has used up the epoch", func() bool {
			whole = m.reported().Next > w.epoch() && m.prove(w.epoch()) == nil
			return whole || sentBytes.Load() >= epochBytes
		})
		if whole {
			return
		}
		writeEach(i, i+1)
		sentBytes.Store(0)
	}
	t.Errorf("it proves no epoch after %d, in which it could have copied everything five times", enoughEpochs)
}

// The first archive lacks a shard through a restart, a split and new volumes. A newcomer copies what that has,
// and both get the rest when an archive that has it returns.
func TestALackedShardIsMendedFromAnotherArchive(t *testing.T) {
	w := newWorld(t, readstest.Options{PageRecords: 4})
	m, other := w.join(wire.KeyRange{}), w.join(wire.KeyRange{}).start()
	m.volumeBytes = 1
	for w.epoch() < 30 {
		if w.seal(readstest.Put(fmt.Sprint("a", w.epoch()), "v"), readstest.Put("c", fmt.Sprint(w.epoch()))); w.epoch() == 9 {
			w.split(0, "b")
		}
		w.sealRandom(1)
	}
	last := w.epoch()
	other.keeps(0, last)
	other.halt()
	kept := other.reported().Kept
	w.edit(func(d *wire.Archives) { d.Find(other.id).Kept = nil })
	withhold(w, wire.Epochs{First: 3, End: 25}, wire.Failf(wire.NotHeld, "repaired past it"))
	m.start()
	w.eventually("it has gone on without the shard", func() bool { return m.end() > 4 })
	m.halt()
	m.start().keeps(0, 2, 25, last)
	m.proves(25, last)
	w.closeWindow()
	w.setTamper(nil)

	late := w.join(wire.KeyRange{}).start()
	w.eventually("the newcomer has as much", func() bool { return slices.Equal(late.reported().Kept, kept) })
	late.keeps(0, 2, 25, last)
	_, err := late.Key(nil, 12, []byte("z"))
	w.must(err)

	other.start()
	w.eventually("the archive is back", func() bool { return len(other.reported().Kept) > 0 })
	w.seal()
	for _, mended := range []*member{m, late} {
		mended.keeps(0, last+1)
		mended.proves(0, last+1)
	}
}

// The window stays open here, so only the follower's own bound can end a copy that is slow.
func TestACopyGivesWayToFollowing(t *testing.T) {
	const hold = 8
	w := newWorld(t, readstest.Options{Window: 2})
	w.edit(func(d *wire.Archives) { d.Retention.Hold = hold * interval })
	var writes []wire.Write
	for i := range 100 {
		writes = append(writes, readstest.Put(fmt.Sprint("a", i), "v"))
	}
	w.seal(writes...)
	w.closeWindow()
	var pulled atomic.Int64
	slow := make(chan struct{})
	w.setTamper(func(_ wire.Peer, _, reply wire.Message) (wire.Message, error) {
		if r, ok := reply.(*wire.Records); ok && len(r.Written) > 10 {
			r.Written, r.Next = r.Written[:10], r.Written[10].Key
			pulled.Add(1)
			select {
			case <-slow:
			case <-t.Context().Done():
			}
		}
		return reply, nil
	})
	m := w.join(wire.KeyRange{}).start()
	w.eventually("the copy has begun", func() bool { return pulled.Load() > 0 })
	for range hold {
		w.seal()
	}
	w.eventually("the archive has heard of those epochs", func() bool { return m.directory.Load().Epoch == w.epoch() })
	close(slow)
	m.keeps(w.epoch(), w.epoch())
	m.proves(w.epoch(), w.epoch())
	if kept := m.reported().Kept; !kept.Has(1) {
		t.Errorf("got the epochs %v, want the first too", kept)
	}
}

// lackingOneShard returns two archives that both lack the first shard at the epochs 3 to 5.
func lackingOneShard(t *testing.T, epochs int) (w *world, m, other *member) {
	w = newWorld(t, readstest.Options{})
	withhold(w, wire.Epochs{First: 3, End: 6}, wire.Failf(wire.NotHeld, "repaired past it"))
	sealInShardZero(w, epochs)
	m, other = w.join(wire.KeyRange{}).start(), w.join(wire.KeyRange{}).start()
	m.keeps(0, 2, 6, w.epoch())
	other.keeps(0, 2, 6, w.epoch())
	return w, m, other
}

func TestAShardThatEveryArchiveLacksIsGone(t *testing.T) {
	w, m, other := lackingOneShard(t, 8)
	w.closeWindow()
	w.seal()
	m.refuses(4, httpwire.OutsideWindow)
	other.halt()
	m.refuses(4, httpwire.NotHeld) // It may have that shard, for all that its report says.
}
