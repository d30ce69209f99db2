package archivist

import (
	"fmt"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
)

// list has the sealers say that m is up or down.
func (m *member) list(up bool) {
	m.world.edit(func(d *wire.Archives) {
		if d.EpochInterval, d.Find(m.id).Seen = wire.MaxHold, 0; up {
			d.Find(m.id).Seen = d.Epoch
		}
	})
}

// hears gives m, which is open and not running, the sealers' list.
func (m *member) hears() *member {
	m.directory.Store(m.world.listed())
	m.next.Store(m.end())
	return m
}

// joinWithoutPast returns an archive that is open and has the newest epoch, while the source is listed as down.
func (w *world) joinWithoutPast(source *member) *member {
	source.halt()
	source.list(false)
	m := w.join(wire.KeyRange{}).start()
	m.keeps(w.epoch(), w.epoch())
	m.halt()
	source.open()
	return m.open().hears()
}

func TestAnArchiveIsNoLongerReadyOnceItHearsOfASource(t *testing.T) {
	w, source := archived(t, 20)
	m := w.joinWithoutPast(source)
	m.fillRound()
	w.must(m.Ready())
	if source.list(true); m.hears().Ready() == nil {
		t.Error("it is ready without the past")
	}
	m.fillRound()
	w.must(m.Ready())
	if _ = m.library.All()[0].Condemn(errDown); m.Ready() == nil {
		t.Error("it is ready with a damaged past")
	}
}

func TestAnArchiveIsNotReadyWhileAnotherMayHaveMoreOfAPartialEpoch(t *testing.T) {
	w := newWorld(t, readstest.Options{})
	for range 10 {
		w.seal(readstest.Put("a", fmt.Sprint(w.epoch())), readstest.Put("h", fmt.Sprint(w.epoch())))
	}
	m := w.startWithout(func(shard uint32) bool { return shard < 2 })
	m.halt()
	w.edit(func(d *wire.Archives) { d.Find(m.id).Kept = nil })
	w.startWithout(func(shard uint32) bool { return shard < 1 })
	w.closeWindow()
	f := &filler{Archive: m.open().hears().Archive}
	_, _ = f.step(t.Context())
	if f.leave(); m.Ready() == nil {
		t.Error("it is ready without a shard that the other has")
	}
	m.fillRound()
	w.must(m.Ready())
	_, err := m.Key(nil, 5, []byte("h"))
	w.must(err)
}

func TestTheFillerFindsASoundEpochAmongLostOnes(t *testing.T) {
	const last = 60
	w, source := archived(t, last)
	m := w.joinWithoutPast(source)
	w.setTamper(func(_ wire.Peer, request, reply wire.Message) (wire.Message, error) {
		if r, ok := request.(*wire.CutsRequest); ok && r.Epoch%12 != 11 {
			return nil, wire.Failf(wire.NotHeld, "it has lost that table")
		}
		return reply, nil
	})
	source.list(true)
	m.fillRound()
	w.must(m.Ready())
	for epoch := uint64(11); epoch < last; epoch += 12 {
		m.proves(epoch, epoch)
	}
}

func TestALeasedEpochPastTheRetentionIsCopiedAndVouchedFor(t *testing.T) {
	w, source := archived(t, 20)
	m := w.joinWithoutPast(source)
	source.list(true)
	w.edit(func(d *wire.Archives) { d.Retention.For, d.Leased = 5*interval, wire.EpochSet{{First: 3, End: 4}} })
	m.halt()
	m.start()
	w.eventually("it is ready", func() bool { return m.Ready() == nil })
	m.proves(3, 3)
	if got := m.vouches(21); !got.Has(3) || got.Has(4) {
		t.Errorf("it vouches for %v", got)
	}
}

func TestAnArchiveIsASourceUntilItHasAnswered(t *testing.T) {
	w, damaged := archived(t, 20)
	silent := w.join(wire.KeyRange{}).start()
	silent.keeps(0, 20)
	silent.halt()
	silent.list(false)
	m := w.joinWithoutPast(damaged)
	names := func(want ...wire.Peer) {
		t.Helper()
		if r, err := wire.As[*wire.Readiness](m.Answer(&wire.ReadinessRequest{})); err != nil || !slices.Equal(r.Sources, want) {
			t.Fatalf("got %v and %v, want the sources %v", r, err, want)
		}
	}
	m.fillRound()
	names(damaged.id, silent.id)
	w.setTamper(func(from wire.Peer, _, reply wire.Message) (wire.Message, error) {
		if from == damaged.id {
			return nil, wire.Failf(wire.Unavailable, "its volume is damaged")
		}
		return reply, nil
	})
	damaged.list(true)
	silent.list(true)
	m.fillRound()
	names(silent.id)
	silent.open()
	m.fillRound()
	names()
	m.proves(0, 20)
}

func TestRefusalsCountOnlyUntilTheNextRound(t *testing.T) {
	w, source := archived(t, 20)
	m := w.joinWithoutPast(source)
	w.setTamper(func(wire.Peer, wire.Message, wire.Message) (wire.Message, error) {
		return nil, wire.Failf(wire.Unavailable, "its volume is damaged")
	})
	source.list(true)
	m.fillRound()
	w.must(m.Ready())
	w.setTamper(nil)
	f := &filler{Archive: m.Archive}
	_, _ = f.step(t.Context())
	if f.leave(); m.Ready() == nil {
		t.Error("it is ready while it copies")
	}
}
