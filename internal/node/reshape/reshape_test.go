package reshape

import (
	"testing"

	"github.com/shardroot/shardroot/internal/node/nodetest"
	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/shards"
)

func TestASplitClosesOnlyAtTheEndOfAnEpochAndWithRoom(t *testing.T) {
	n, state, room := nodetest.New(t), nodetest.State(0, nodetest.Self), false
	state.SplitTo = 1
	s, p := n.Serve(state), New(Config{HasRoom: func(*shards.Shard, int64) bool { return room }})
	planOf(s).split.at = []byte("m")
	closes := func() (closed bool) {
		p.Close(s, func(_ *shards.Shard, b *replica.Batch) { closed = b.Body.Split() != nil })
		return closed
	}
	if room = true; p.Prepare(s, pace.Opening) || !p.Ready(s) || closes() {
		t.Fatal("early in an epoch it must be ready, and wait")
	}
	if room = false; !p.Prepare(s, pace.Closing) || p.Ready(s) || closes() {
		t.Fatal("without room it must wait")
	}
	if room = true; !closes() {
		t.Error("it did not split")
	}
	if p.NewGeneration(s); p.Ready(s) {
		t.Error("the next generation would split at the same key")
	}
}
