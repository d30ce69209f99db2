package node

import (
	"bytes"
	"testing"

	"github.com/shardroot/shardroot/internal/codec"
	"github.com/shardroot/shardroot/internal/replica"
	"github.com/shardroot/shardroot/internal/wire"
)

// Nodes are tested as a whole in packages sim and e2e.

// A replay keeps a WAL record whole, or reports it and keeps nothing.
func FuzzReplay(f *testing.F) {
	f.Add(codec.Append([]byte{batchRecord}, &wire.Batch{Shard: 3, Seq: 1}))
	f.Add(codec.Append([]byte{epochRecord}, &epochEntry{7, []byte("root"), []shardMark{{shard: 3}}}))
	f.Fuzz(func(t *testing.T, record []byte) {
		n := &Node{shards: map[uint32]*shard{}}
		if err := n.replay(record); err != nil && (len(n.shards) > 0 || n.session.witness != nil) {
			t.Errorf("a record was refused with %v, and left something behind", err)
		}
		for _, s := range n.shards {
			s.Steps(func(step *replica.Step) {
				if got := codec.Append([]byte{batchRecord}, &step.Batch); !bytes.Equal(got, record) {
					t.Errorf("%x was replayed as %x", record, got)
				}
			})
		}
	})
}
