package archivist

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/api"
	"github.com/shardroot/shardroot/internal/node/proving"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
	"github.com/shardroot/shardroot/internal/sys/line"
	"github.com/shardroot/shardroot/verify"
)

// history returns an archive that has followed writes and splits through several volumes, and has then restarted.
// Each of its three nodes has every shard.
func history(t *testing.T) (*world, *member) {
	w := newWorld(t, readstest.Options{Nodes: 3, PageRecords: 4})
	m := w.join(wire.KeyRange{})
	m.volumeBytes = 1
	m.start()
	for _, split := range []func(){func() { w.split(0, "b\x00") }, func() { w.split(3, "v") }, func() { w.split(4, "c") }} {
		w.sealRandom(15)
		m.keeps(0, w.epoch())
		split()
	}
	w.sealRandom(5)
	m.keeps(0, w.epoch())
	if m.Stats().Volumes < 2 || m.Stats().BadReplies > 0 {
		t.Fatalf("got %+v, want several volumes and no bad reply", m.Stats())
	}
	m.halt()
	return w, m.open()
}

// Proofs have one encoding, so an archive's must be a node's, byte for byte.
func TestAnArchiveAnswersAsANodeDoes(t *testing.T) {
	w, m := history(t)
	node := w.Nodes[0].Reads
	same := func(what string, epoch uint64, answer func(p api.Prover) (any, error)) {
		t.Helper()
		got, gotErr := answer(m.Archive)
		want, wantErr := answer(node)
		if codeOf(gotErr) != codeOf(wantErr) || wantErr == nil && fmt.Sprint(got) != fmt.Sprint(want) {
			t.Fatalf("%s at epoch %d: got %v, %v; want %v, %v", what, epoch, got, gotErr, want, wantErr)
		}
	}
	m.proves(0, w.epoch())
	for epoch := range w.epoch() + 1 {
		key, since, keysOnly := w.randomKey(), w.random.Uint64N(epoch+1), epoch%2 == 0
		shard := uint32(w.random.IntN(7))
		q := proof.Question{Start: w.randomKey(), Limit: 1 + w.random.IntN(30), KeysOnly: keysOnly}
		if epoch%3 == 0 {
			q.Start, q.End, q.Descending = nil, q.Start, true
		}
		same("a key", epoch, func(p api.Prover) (any, error) { return p.Key([]byte("before"), epoch, key) })
		same("a range", epoch, func(p api.Prover) (any, error) { return p.Range(nil, epoch, q) })
		same("a diff", epoch, func(p api.Prover) (any, error) {
			return p.Diff(nil, since, epoch, []proof.Span{{Start: key}}, keysOnly)
		})
		same("a shard", epoch, func(p api.Prover) (any, error) { return p.Shard(nil, epoch, shard) })
		same("changes", epoch, func(p api.Prover) (any, error) { return p.Changes(nil, since, epoch, shard) })
		same("commitments", epoch, func(p api.Prover) (any, error) { return p.Commitments(epoch) })
		same("consistency", epoch, func(p api.Prover) (any, error) { return p.Consistency(since+1, epoch+1) })
		same("pages", epoch, func(p api.Prover) (any, error) {
			pages, next, err := p.Pages(epoch, shard, nil, keysOnly)
			return []any{pages, next}, err
		})
		lookups := make([]proving.Lookup, 20)
		for i := range lookups {
			lookups[i] = proving.Lookup{Epoch: w.random.Uint64N(epoch + 1), Key: w.randomKey()}
		}
		same("a batch", epoch, func(p api.Prover) (any, error) {
			answers := slices.Clone(lookups)
			for i := range answers { // A slow machine may end a batch early.
				p.Keys(nil, answers[i:], nil)
				if !slices.ContainsFunc(answers, func(l proving.Lookup) bool { return l.Err != nil }) {
					break
				}
				copy(answers[i+1:], lookups[i+1:])
			}
			return answers, nil
		})
	}
}

func TestRootsAndConsistencyNeedNoSealer(t *testing.T) {
	w, m := history(t)
	w.SealersDown.Store(true)
	for older := range w.epoch() {
		newer := older + 1 + w.random.Uint64N(w.epoch()-older)
		hashes, err := m.Consistency(older+1, newer+1)
		w.must(err)
		w.must(verify.CheckConsistency(w.RootUnder(older, older).Checkpoint, w.RootUnder(newer, newer).Checkpoint, hashes))
	}
	if _, err := m.Root(w.epoch() + 1); codeOf(err) != httpwire.Unavailable {
		t.Errorf("got %v for a root that only a sealer could give", err)
	}
}

// Values of the greatest size make replies, pulls and segments end within a page.
func TestLargeValuesComeInPieces(t *testing.T) {
	w := newWorld(t, readstest.Options{Nodes: 3})
	large := func(fill byte) (writes []wire.Write) {
		for i := range byte(6) {
			writes = append(writes, wire.Write{Key: []byte{'a', i}, Value: bytes.Repeat([]byte{fill + i}, wire.MaxValueBytes)})
		}
		return append(writes, wire.Write{Key: bytes.Repeat([]byte{0}, wire.MaxKeyBytes)})
	}
	w.seal(large(0)...)
	w.closeWindow()
	first := w.join(wire.KeyRange{}).start()
	w.seal(large(10)...)
	first.keeps(1, 2)
	w.seal()
	w.closeWindow()
	second := w.join(wire.KeyRange{}).start()
	second.keeps(1, 3)
	second.proves(1, 3)
	var listed int
	for next := []byte{}; next != nil; {
		pages, rest, err := second.Pages(2, 0, next, false)
		w.must(err)
		for _, p := range pages {
			listed += len(p.Records)
		}
		next = rest
	}
	if listed != 7 {
		t.Errorf("listed %d records, want 7", listed)
	}
	// A diff stops within the page, and the reader asks for the rest.
	span := verify.Span{End: []byte("g")}
	diff, err := second.Diff(nil, 1, 2, []proof.Span{span}, false)
	w.must(err)
	if ranges, err := w.Verifier.CheckDiff(w.Root(2), []verify.Span{span}, w.held(1, span), false, diff); err != nil || ranges[0].Complete {
		t.Errorf("got %v, or a diff of every value at once", err)
	}
}

func TestArchivesDivideTheKeys(t *testing.T) {
	w := newWorld(t, readstest.Options{PageRecords: 4})
	// The bound lies inside a shard, which both keep until it splits.
	lower, upper := w.join(wire.KeyRange{Hi: []byte("i")}).start(), w.join(wire.KeyRange{Lo: []byte("i")}).start()
	w.sealRandom(10)
	w.split(1, "h\x01")
	w.sealRandom(10)
	for _, m := range []*member{lower, upper} {
		m.keeps(0, w.epoch())
		m.proves(0, w.epoch())
	}
	w.seal()
	w.closeWindow()
	w.eventually("the archives know of each other", func() bool { return upper.directory.Load().WindowStart > 0 && lower.directory.Load().WindowStart > 0 })
	_, err := upper.Key(nil, 15, []byte("h"))
	if refusal, ok := errors.AsType[*httpwire.Error](err); !ok || refusal.Code != httpwire.NotHeld || len(refusal.Nodes) != 1 || refusal.Nodes[0].ID != lower.id {
		t.Errorf("got %v, want a referral to %v", err, lower.id)
	}
	got, err := upper.Commitments(15)
	w.must(err)
	if want, _ := w.Nodes[0].Reads.Commitments(15); fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf("got the commitments %v, want %v", got, want)
	}

	// An archive of all keys gets its past from both.
	whole := w.join(wire.KeyRange{}).start()
	whole.keeps(0, w.epoch())
	whole.proves(0, w.epoch())
}

func TestBusyCoresRefuseAsOverloaded(t *testing.T) {
	w := newWorld(t, readstest.Options{})
	m := w.join(wire.KeyRange{}).start()
	m.keeps(0, 0)
	m.halt()
	m.open().turns = line.NewWithWait(0, 0)
	if _, err := m.Key(nil, 0, []byte("a")); codeOf(err) != httpwire.Overloaded {
		t.Errorf("got %v, want overloaded", err)
	}
}
