package archivist

import (
	"bytes"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/archivist/rescue"
	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/commitment/committest"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
	"github.com/shardroot/shardroot/internal/node/repair"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/store"
)

// An emptyNode has lost its disk, and so have all the others.
type emptyNode struct {
	*world
	store    *store.Store
	archives *rescue.Archives
	now      time.Time
	calls    int
}

func (w *world) newEmptyNode() *emptyNode {
	s, err := store.Open(vfs.NewMem(), "store", store.Options{Params: w.Key.Params(), PageRecords: w.Settings.PageRecords, MemoryBytes: 16 << 20})
	w.must(err)
	w.tb.Cleanup(func() { w.must(s.Close()) })
	n := &emptyNode{world: w, store: s}
	n.archives = &rescue.Archives{
		List: func() (*wire.Archives, error) { return w.listed(), nil }, Learn: func([]wire.PeerInfo) {},
		Call: func(to wire.Peer, request wire.Message) (wire.Message, error) {
			n.calls++
			return w.call(wire.Node(1), to, request)
		},
		Now: func() time.Time { return n.now }, Log: slog.New(slog.DiscardHandler),
	}
	return n
}

func (w *world) shards() []wire.SealedShard {
	all, err := wire.As[*wire.EpochReply](w.Ask(&wire.EpochRequest{Epoch: w.epoch(), All: true}))
	w.must(err)
	return all.Shards
}

// try is one repair that no holder has answered. It adds to records what the store then has.
func (n *emptyNode) try(shard *wire.SealedShard, records map[string]string) bool {
	slice, err := committest.New(n.tb, n.options.Shape).Folder.Slice(shard.Shard)
	n.must(err)
	check := func(values commitment.Vector) error {
		data, err := commitment.MoveData([]commitment.Move{{Slice: slice, To: values}})
		if err == nil && data[0] != shard.Data {
			err = replica.ErrDiverged
		}
		return err
	}
	return n.archives.Repair(&shard.ShardState, func(call repair.Call) error {
		v, err := repair.Run(n.store, repair.Target{Shard: shard.Shard, Lo: shard.Lo, Hi: shard.Hi, Seq: shard.Cut.Seq, Epoch: shard.CutEpoch}, check, call)
		if err == nil {
			n.must(n.store.Dump(v, 0, v.SlotsUsed(), func(key, value []byte) { records[string(key)] = string(value) }, func() bool { return true }))
		}
		return err
	})
}

// rescueAll returns the records of the shards that come back, and how many do not.
func (n *emptyNode) rescueAll() (records map[string]string, lost int) {
	records = map[string]string{}
	for _, shard := range n.shards() {
		if n.try(&shard, records) {
			continue
		}
		if n.now = n.now.Add(time.Minute); !n.try(&shard, records) {
			lost++
		}
	}
	return records, lost
}

func (n *emptyNode) getsAllBack() {
	n.tb.Helper()
	if got, lost := n.rescueAll(); lost > 0 || !maps.Equal(got, n.states[n.epoch()]) {
		n.tb.Fatalf("%d shards stayed lost, and the others have %d records of %d", lost, len(got), len(n.states[n.epoch()]))
	}
}

func TestEveryShardComesBackAcrossSplitsAndMerges(t *testing.T) {
	t.Parallel()
	w := newWorld(t, readstest.Options{})
	m := w.join(wire.KeyRange{}).start()
	for _, reshape := range []func(){
		func() {},
		func() { w.split(1, "h\x01") },
		func() { w.merge(2) },
		func() { w.split(0, "b") },
	} {
		w.sealRandom(6)
		reshape()
		m.keeps(0, w.epoch())
		w.newEmptyNode().getsAllBack()
	}
}

func TestAPageThatFillsManyRepliesComesBack(t *testing.T) {
	t.Parallel()
	w := newWorld(t, readstest.Options{})
	m := w.join(wire.KeyRange{}).start()
	var writes []wire.Write
	for i := range 20 {
		key := append(bytes.Repeat([]byte("h"), wire.MaxKeyBytes-1), byte(i))
		writes = append(writes, wire.Write{Key: key, Value: bytes.Repeat([]byte{byte(i)}, wire.PullBytes/3)})
	}
	w.seal(writes...)
	m.keeps(0, w.epoch())
	w.newEmptyNode().getsAllBack()
}

func TestAShardComesBackFromAnArchiveThatJoinedAfterItsLastWrite(t *testing.T) {
	t.Parallel()
	w := newWorld(t, readstest.Options{})
	w.sealRandom(10)
	w.seal()
	w.closeWindow()
	w.join(wire.KeyRange{Hi: []byte("n")}).start().keeps(w.epoch(), w.epoch())
	w.join(wire.KeyRange{Lo: []byte("n")}).start().keeps(w.epoch(), w.epoch())
	w.newEmptyNode().getsAllBack()
}

func TestAnArchiveWithoutTheLastCutBringsNothingBack(t *testing.T) {
	t.Parallel()
	w, m := archived(t, 10)
	m.halt()
	w.seal(wire.Write{Key: []byte("h"), Value: []byte("late")})
	m.open().directory.Store(w.listed())
	if got, lost := w.newEmptyNode().rescueAll(); lost != 1 || got["h"] != "" {
		t.Errorf("%d shards stayed lost, want 1", lost)
	}
}

func TestALyingArchiveChangesNoShard(t *testing.T) {
	t.Parallel()
	records := func(lie func(r *wire.Records)) func(wire.Message) {
		return func(reply wire.Message) {
			if r, ok := reply.(*wire.Records); ok && len(r.Written) > 0 {
				lie(r)
			}
		}
	}
	pages := func(lie func(r *wire.PageEdits)) func(wire.Message) {
		return func(reply wire.Message) {
			if r, ok := reply.(*wire.PageEdits); ok {
				lie(r)
			}
		}
	}
	for name, lie := range map[string]func(wire.Message){
		"a value":        records(func(r *wire.Records) { r.Written[0].Value = []byte("false") }),
		"a record less":  records(func(r *wire.Records) { r.Written = r.Written[1:] }),
		"a record twice": records(func(r *wire.Records) { r.Written = slices.Insert(r.Written, 0, r.Written[0]) }),
		"no end":         records(func(r *wire.Records) { r.Written, r.Next = nil, r.Written[0].Key }),
		"a digest":       pages(func(r *wire.PageEdits) { r.Pages[0].Digest.SetOne() }),
		"a fence":        pages(func(r *wire.PageEdits) { r.Pages[1].Lo = append(r.Pages[1].Lo, 1) }),
		"no pages":       pages(func(r *wire.PageEdits) { r.Pages, r.More = nil, true }),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, readstest.Options{})
			liar := w.join(wire.KeyRange{}).start()
			var writes []wire.Write
			for i := range 120 {
				writes = append(writes, wire.Write{Key: fmt.Appendf(nil, "%c%03d", "ahou"[i%4], i), Value: fmt.Append(nil, i)})
			}
			w.seal(writes...)
			liar.keeps(0, w.epoch())
			w.setTamper(func(from wire.Peer, _, reply wire.Message) (wire.Message, error) {
				if from == liar.id {
					lie(reply)
				}
				return reply, nil
			})
			n := w.newEmptyNode()
			if got, lost := n.rescueAll(); len(got) > 0 || lost != len(w.shards()) {
				t.Fatalf("the liar gave %d records, and %d shards stayed lost", len(got), lost)
			}
			w.join(wire.KeyRange{}).start().keeps(0, w.epoch())
			n.now = n.now.Add(time.Minute)
			n.getsAllBack()
		})
	}
}

func TestArchivesAreSparedTheRepairsThatCameTooEarly(t *testing.T) {
	t.Parallel()
	w, m := archived(t, 3)
	m.halt()
	n, shard := w.newEmptyNode(), w.shards()[0]
	for range 100 {
		shard.Cut.Seq++
		n.now = n.now.Add(time.Second)
		n.try(&shard, nil)
	}
	if n.calls > 0 {
		t.Errorf("a shard that goes on caused %d calls", n.calls)
	}
	for range 6000 {
		n.now = n.now.Add(100 * time.Millisecond)
		n.try(&shard, nil)
	}
	if n.calls == 0 || n.calls > 25 {
		t.Errorf("a lost shard caused %d calls in ten minutes", n.calls)
	}
}

func TestANodeGetsNoEpochThatHasExpired(t *testing.T) {
	t.Parallel()
	w, m := archived(t, 30)
	w.edit(func(d *wire.Archives) { d.Retention.For = 10 * interval })
	w.seal()
	w.eventually("epoch 5 has expired", func() bool { return m.reported().Expired > 5 })
	for _, pull := range []wire.Pull{{Cut: wire.Mark{Epoch: 5}}, {Cut: wire.Mark{Epoch: 29}, Base: &wire.Mark{Epoch: 5}}} {
		if reply, err := m.AnswerNode(&wire.RecordsRequest{Pull: pull, Ranges: []wire.KeyRange{{Hi: []byte("g")}}}); err == nil {
			t.Errorf("%+v: got %+v", pull, reply)
		}
	}
}
