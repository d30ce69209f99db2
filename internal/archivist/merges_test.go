package archivist

import (
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/api"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
)

func (w *world) merge(shard uint32) { w.record(func() { w.Merge(shard) }, nil) }

func (w *world) splitTo(shard uint32, at string, number uint32) {
	w.record(func() { w.SplitTo(shard, at, number) }, nil)
}

func TestArchivesFollowMergesAcrossTheirBoundsAndReusedNumbers(t *testing.T) {
	w := newWorld(t, readstest.Options{Nodes: 3, PageRecords: 4, Starts: []string{"", "h", "o"}})
	all := []*member{w.join(wire.KeyRange{Hi: []byte("o")}).start(), w.join(wire.KeyRange{Lo: []byte("o")}).start()}
	// Each archive keeps the other's keys for a while, loses them, and gets them again once they have changed.
	for _, change := range []func(){
		func() { w.merge(1) }, func() { w.splitTo(1, "o", 2) }, func() { w.merge(1) }, func() { w.merge(0) },
		func() { w.splitTo(0, "b", 2) }, func() { w.splitTo(2, "u", 1) }, func() {},
	} {
		w.sealRandom(6)
		for _, m := range all {
			m.keeps(0, w.epoch())
		}
		change()
	}
	w.seal()
	w.closeWindow()
	for _, m := range append(all, w.join(wire.KeyRange{}).start()) {
		m.keeps(0, w.epoch())
		if m.proves(0, w.epoch()); m.Stats().BadReplies > 0 {
			t.Errorf("%v took %d honest replies for bad ones", m.id, m.Stats().BadReplies)
		}
	}
}

func TestEpochsAreNotComparedAcrossAMerge(t *testing.T) {
	w := newWorld(t, readstest.Options{Nodes: 3, Starts: []string{"", "h"}})
	m := w.join(wire.KeyRange{}).start()
	w.seal(readstest.Put("a", "1"), readstest.Put("x", "2"))
	w.merge(0)
	m.keeps(0, 2)
	for _, p := range []api.Prover{m.Archive, w.Nodes[0].Reads} {
		if _, err := p.Diff(nil, 1, 2, []proof.Span{{}}, false); codeOf(err) != httpwire.NotFound {
			t.Errorf("%T: got %v for a diff of two older shards", p, err)
		}
		for _, span := range []proof.Span{{End: []byte("h")}, {Start: []byte("h")}} {
			diff, err := p.Diff(nil, 1, 2, []proof.Span{span}, false)
			w.must(err)
			_, err = w.Verifier.CheckDiff(w.Root(2), []proof.Span{span}, w.held(1, span), false, diff)
			w.must(err)
		}
	}
	w.splitTo(0, "m", 1) // It has its old end, and another start.
	m.keeps(0, 3)
	if _, err := m.Changes(nil, 1, 3, 1); codeOf(err) != httpwire.NotFound {
		t.Errorf("got %v for the changes between two shards of one number", err)
	}
}
