package sim_test

import (
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestABatchWithoutProofsWaitsForThemAndBlamesNobody(t *testing.T) {
	c := scenario(t, oneShard)
	before := c.shard()
	c.onSend = func(_, _ wire.Peer, m wire.Message) {
		if r, ok := m.(*wire.Replicate); ok {
			for i := range r.Batches {
				r.Batches[i].Proofs = wire.PackedProofs{}
			}
		}
	}
	w := c.newWrite(keyName(1))
	c.submit(1, w)
	if c.seals(3); c.shard().Cut != before.Cut {
		t.Error("a batch was sealed that no backup could check")
	}
	c.onSend = nil
	c.await("the write's seal", w.decided)
	if c.shard().Generation != before.Generation {
		t.Error("the primary was unseated")
	}
	c.finish()
}
