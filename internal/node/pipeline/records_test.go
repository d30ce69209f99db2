package pipeline

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/nodetest"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/node/wal"
)

// A host is a node that is well, unless the test says otherwise.
type host struct {
	stuck   bool
	noticed []error
}

func (h *host) Stuck() bool                { return h.stuck }
func (*host) Notices() []byte              { return []byte("notices") }
func (*host) NeedsMend(*shards.Shard) bool { return false }
func (*host) Trimming()                    {}
func (*host) Logged(time.Duration)         {}
func (h *host) Noticed(err error)          { h.noticed = append(h.noticed, err) }

// newLog returns a Log that is not open, and its node.
func newLog(t testing.TB) (*Log, *nodetest.Node) {
	n := nodetest.New(t)
	return NewLog(n.Env, n.Session, n.Shards, n.Store, new(host)), n
}

func TestARecordOfAnotherReleaseStopsTheStart(t *testing.T) {
	for _, test := range []struct {
		kind, version byte
		want          error
	}{
		{batchRecord, wire.BatchVersion + 1, codec.ErrVersion},
		{epochRecord, wire.Version + 1, codec.ErrVersion},
		{outcomesRecord, 2, codec.ErrVersion},
		{statementRecord + 1, wire.Version, errUnknownKind},
	} {
		fs := vfs.NewMem()
		l, _ := newLog(t)
		log, err := wal.Open(fs, "wal", 7, nil)
		if err == nil {
			err = log.Append([]wal.Record{{Kind: test.kind, Body: []byte{test.version}}})
		}
		if err != nil {
			t.Fatal(err)
		}
		if err := l.Open(fs, "wal"); !errors.Is(err, test.want) {
			t.Errorf("kind %d, version %d: got %v, want %v", test.kind, test.version, err, test.want)
		}
		data, err := fs.UnsafeGetFileDataBuffer("wal/0000000000000001-0000000000000007.wal")
		if err != nil {
			t.Fatal(err)
		}
		data[len(data)-1] ^= 16
		if err := l.Open(fs, "wal"); err != nil {
			t.Errorf("kind %d with a bad checksum: %v", test.kind, err)
		}
	}
}

func TestAReplayKeepsNoBatchThatTheStoreHas(t *testing.T) {
	l, n := newLog(t)
	n.Shards.Add(3).FoundStored(2)
	for seq := uint64(1); seq <= 4; seq++ {
		if err := l.replay(codec.Append([]byte{batchRecord}, &wire.Batch{Shard: 3, Seq: seq, Action: &wire.SplitOff{To: 1, At: []byte("k")}})); err != nil {
			t.Fatal(err)
		}
	}
	var got []uint64
	n.Shards.Add(3).Batches(func(batch *replica.Batch) { got = append(got, batch.Seq) })
	if want := []uint64{3, 4}; !slices.Equal(got, want) {
		t.Errorf("kept the batches %v, want %v", got, want)
	}
}

// A replay keeps a WAL record whole, or reports it and keeps nothing.
func FuzzReplay(f *testing.F) {
	f.Add(codec.Append([]byte{batchRecord}, &wire.Batch{Shard: 3, Seq: 1}))
	f.Add(codec.Append([]byte{epochRecord}, &epochEntry{7, []byte("root"), []shardMark{{shard: 3}}}))
	f.Fuzz(func(t *testing.T, record []byte) {
		l, n := newLog(t)
		err := l.replay(record)
		if n.Shards.Reorder(); err != nil && (len(n.Shards.All()) > 0 || n.Session.Root().Signed != nil) {
			t.Errorf("a record was refused with %v, and left something behind", err)
		}
		for _, s := range n.Shards.All() {
			s.Batches(func(batch *replica.Batch) {
				if got := codec.Append([]byte{batchRecord}, &batch.Body); !bytes.Equal(got, record) {
					t.Errorf("%x was replayed as %x", record, got)
				}
			})
		}
	})
}

func TestR1ABatchIsDurableOnlyAfterItsAppendAndOutlastsARestart(t *testing.T) {
	l, n := newLog(t)
	if err := l.Open(n.FS, "wal"); err != nil {
		t.Fatal(err)
	}
	s := n.Serve(nodetest.State(3, nodetest.Self))
	batch := n.Close(s, "k")
	l.AddBatch(s, batch)
	l.AddEpoch()
	if l.Start(); batch.Durable {
		t.Fatal("the batch is durable before the append has ended")
	}
	if n.Run(); !batch.Durable || !slices.Contains(n.Shards.TakeTouched(), s) {
		t.Fatalf("after the append, durable: %v; want that, and the shard on the agenda", batch.Durable)
	}

	again, restarted := newLog(t)
	if err := again.Open(n.FS, "wal"); err != nil {
		t.Fatal(err)
	}
	var got []wire.Position
	restarted.Shards.Add(3).Batches(func(b *replica.Batch) { got = append(got, b.Position) })
	if notices, _ := again.TakeNotices(); !slices.Equal(got, []wire.Position{batch.Position}) || string(slices.Concat(notices...)) != "notices" || restarted.Session.Root().Epoch != 1 {
		t.Errorf("replayed the batches %v, the notices %q and the root of epoch %d", got, notices, restarted.Session.Root().Epoch)
	}
}

func TestOnlyTheDisksOwnTimeStallsTheLog(t *testing.T) {
	l, n := newLog(t)
	if err := l.Open(n.FS, "wal"); err != nil {
		t.Fatal(err)
	}
	l.AddEpoch()
	l.Start()
	if n.Time += 2 * stuckAppend; !l.Stalled() {
		t.Error("an append that hangs has not stalled the log")
	}
	if l.Excuse(2 * stuckAppend); l.Stalled() {
		t.Error("a pause of the process has stalled it")
	}
}

func TestEpochsDoNotPileUpBeforeAStuckDisk(t *testing.T) {
	l, _ := newLog(t)
	l.host = &host{stuck: true}
	if l.AddEpoch(); len(l.next.records) > 0 {
		t.Errorf("%d records wait", len(l.next.records))
	}
}
