package node

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/recovery"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/session"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/node/wal"
)

// Nodes are tested as a whole in packages sim and e2e.

// bareNode returns a node that has a table of shards, and nothing else.
func bareNode() *Node {
	n := &Node{recovery: recovery.New(recovery.Config{Builder: &recovery.Builder{}}), session: new(session.Session)}
	n.shards = shards.NewTable(1, n.newCopy, nil, nil)
	return n
}

func TestARecordOfAnotherReleaseStopsTheStart(t *testing.T) {
	for _, test := range []struct {
		kind, version byte
		want          error
	}{
		{batchRecord, wire.BatchVersion + 1, codec.ErrVersion},
		{epochRecord, wire.Version + 1, codec.ErrVersion},
		{outcomesRecord, 2, codec.ErrVersion},
		{outcomesRecord + 1, wire.Version, errUnknownKind},
	} {
		fs := vfs.NewMem()
		log, err := wal.Open(fs, "wal", 7, nil)
		if err == nil {
			err = log.Append([]wal.Record{{Kind: test.kind, Body: []byte{test.version}}})
		}
		if err != nil {
			t.Fatal(err)
		}
		if err := (&Node{fs: fs}).openLog(); !errors.Is(err, test.want) {
			t.Errorf("kind %d, version %d: got %v, want %v", test.kind, test.version, err, test.want)
		}
		data, err := fs.UnsafeGetFileDataBuffer("wal/0000000000000001-0000000000000007.wal")
		if err != nil {
			t.Fatal(err)
		}
		data[len(data)-1] ^= 16
		if err := (&Node{fs: fs}).openLog(); err != nil {
			t.Errorf("kind %d with a bad checksum: %v", test.kind, err)
		}
	}
}

func TestAReplayKeepsNoBatchThatTheStoreHas(t *testing.T) {
	n := bareNode()
	n.shards.Add(3).FoundStored(2)
	for seq := uint64(1); seq <= 4; seq++ {
		if err := n.replay(codec.Append([]byte{batchRecord}, &wire.Batch{Shard: 3, Seq: seq, Action: &wire.SplitOff{To: 1, At: []byte("k")}})); err != nil {
			t.Fatal(err)
		}
	}
	var got []uint64
	n.shards.Add(3).Batches(func(batch *replica.Batch) { got = append(got, batch.Seq) })
	if want := []uint64{3, 4}; !slices.Equal(got, want) {
		t.Errorf("kept the batches %v, want %v", got, want)
	}
}

// A replay keeps a WAL record whole, or reports it and keeps nothing.
func FuzzReplay(f *testing.F) {
	f.Add(codec.Append([]byte{batchRecord}, &wire.Batch{Shard: 3, Seq: 1}))
	f.Add(codec.Append([]byte{epochRecord}, &epochEntry{7, []byte("root"), []shardMark{{shard: 3}}}))
	f.Fuzz(func(t *testing.T, record []byte) {
		n := bareNode()
		err := n.replay(record)
		if n.shards.Reorder(); err != nil && (len(n.shards.All()) > 0 || n.session.Root().Signed != nil) {
			t.Errorf("a record was refused with %v, and left something behind", err)
		}
		for _, s := range n.shards.All() {
			s.Batches(func(batch *replica.Batch) {
				if got := codec.Append([]byte{batchRecord}, &batch.Body); !bytes.Equal(got, record) {
					t.Errorf("%x was replayed as %x", record, got)
				}
			})
		}
	})
}
