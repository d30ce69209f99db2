package archivist

import (
	"fmt"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
)

// This file tests that an archive copies all that a damaged one can give.

// fillRound runs a new filler on m, which is open and not running, until it wants nothing more.
func (m *member) fillRound() {
	m.directory.Store(m.world.listed())
	m.next.Store(m.world.epoch())
	f := &filler{Archive: m.Archive}
	defer f.leave()
	m.world.eventually("the filler rests", func() bool {
		busy, _ := f.step(m.world.tb.Context())
		return !busy
	})
}

// copyBesideRot returns a new archive, after a round of copying from one with a rotten record in the second shard.
func (w *world) copyBesideRot(rotten wire.Epochs, last uint64) *member {
	source := w.join(wire.KeyRange{}).start()
	for w.epoch() < last {
		switch w.epoch() + 1 {
		case rotten.First: // The neighbours keep all else out of its block.
			w.seal(readstest.Put("h1", noise(1, 100_000)), readstest.Put("h2", noise(2, 100_000)), readstest.Put("h3", noise(3, 100_000)))
		case rotten.End:
			w.seal(wire.Write{Key: []byte("h2"), Delete: true})
		default:
			w.seal(readstest.Put("a", noise(w.epoch(), 4)), readstest.Put("z", noise(w.epoch(), 4)))
		}
	}
	w.eventually("the source has every epoch", func() bool { return source.reported().Kept.Has(last) })
	source.halt()
	source.rewrite(".sst", flipIn(2))
	source.deleteObjects()
	source.open()
	w.closeWindow()

	m := w.join(wire.KeyRange{}).open()
	m.fillRound()
	return m
}

func TestSoundShardsAreCopiedOfAnEpochThatIsBothPartialAndRotten(t *testing.T) {
	w := newWorld(t, readstest.Options{})
	withhold(w, wire.Epochs{First: 2, End: 6}, wire.Failf(wire.NotHeld, "repaired past it"))
	m := w.copyBesideRot(wire.Epochs{First: 3, End: 5}, 8)
	_, err := m.Key(nil, 5, []byte("z"))
	w.must(err)
	_, err = m.Key(nil, 4, []byte("z"))
	w.must(err)
}

func TestArchivesThatLackDifferentShardsOfAnEpochCompleteEachOther(t *testing.T) {
	w := newWorld(t, readstest.Options{})
	for range 10 {
		w.seal(readstest.Put("a", fmt.Sprint(w.epoch())), readstest.Put("h", fmt.Sprint(w.epoch())))
	}
	var pair []*member
	for shard := range uint32(2) {
		m := w.startWithout(func(s uint32) bool { return s == shard })
		m.halt()
		w.edit(func(d *wire.Archives) { d.Find(m.id).Kept = nil })
		pair = append(pair, m)
	}
	w.closeWindow()
	w.setTamper(nil)
	for _, m := range pair {
		m.start()
	}
	for _, m := range pair {
		m.isMended()
		m.proves(0, 10)
	}
}

func TestARottenRecordCostsACopyOnlyItsShardWhileItLived(t *testing.T) {
	const last = 17
	rotten := wire.Epochs{First: 6, End: 12}
	m := newWorld(t, readstest.Options{}).copyBesideRot(rotten, last)
	for epoch := range uint64(last) {
		if err := m.prove(epoch); (err != nil) != rotten.Has(epoch) {
			t.Errorf("all of epoch %d: got %v", epoch, err)
		}
		if _, err := m.Key(nil, epoch, []byte("z")); err != nil {
			t.Errorf("a sound shard of epoch %d: %v", epoch, err)
		}
	}
	before := m.storedEpochs.Load()
	if m.fillRound(); m.storedEpochs.Load() != before {
		t.Error("a second round stored the same epochs again")
	}
}

func TestTheFillerGoesBackForSoundEpochsThatItPassedOver(t *testing.T) {
	const last = 24
	for _, lost := range []wire.Epochs{{First: 3, End: 9}, {First: 3, End: last - 1}} {
		w := newWorld(t, readstest.Options{})
		source := w.join(wire.KeyRange{}).start()
		w.sealRandom(last)
		source.keeps(0, last)
		w.closeWindow()
		w.setTamper(func(_ wire.Peer, request, reply wire.Message) (wire.Message, error) {
			if r, ok := request.(*wire.CutsRequest); ok && lost.Has(r.Epoch) {
				return nil, wire.Failf(wire.Unavailable, "its table is damaged")
			}
			return reply, nil
		})
		m := w.join(wire.KeyRange{}).open()
		m.fillRound()
		m.proves(0, lost.First-1)
		m.proves(lost.End, last-1)
	}
}

func TestAnOnlyArchiveIsReadyWhileItSalvagesItsOwnVolume(t *testing.T) {
	w, m := archived(t, 10)
	m.halt()
	m.open().directory.Store(w.listed())
	m.next.Store(11)
	_ = m.library.All()[0].Condemn(errDown)
	f := &filler{Archive: m.Archive}
	defer f.leave()
	if busy, _ := f.step(t.Context()); !busy || m.Ready() != nil {
		t.Errorf("got busy %v and %v, want it ready, since no other has anything to give", busy, m.Ready())
	}
}
