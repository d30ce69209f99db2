package sealer_test

import (
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// So many shards have their cuts staged, and their openings divided among the sealers. The stand-ins check each notice against its root.
func TestSealsOfManyShardsAreShortAndSurviveTheirLeaders(t *testing.T) {
	t.Parallel()
	const shards = 1100
	w := newWorldOf(t, newRegistry(t, scheme.Shape{Top: []int{5, 16, 16}, Lower: []int{2}}, 3, 4, shards), 1)
	startAll(w.sealers...)
	w.await("the first cuts", 20*interval, func() bool { return w.newest > 0 && w.sealers[0].State().Shard(shards-1).Cut.Seq > 0 })
	w.seals(1)

	// The last entry that is sent before an epoch's first signature is its seal.
	var epoch uint64
	var lastBytes, sealBytes int
	w.Sent = func(from, to wire.Peer, m wire.Message) {
		w.overhear(from, to, m)
		if c, ok := m.(*wire.Consensus); ok && c.Kind == wire.RaftLog && len(c.Raft) > 100 {
			lastBytes = len(c.Raft)
		} else if s, ok := m.(*wire.RootSignature); ok && s.Epoch > epoch {
			epoch, sealBytes = s.Epoch, max(sealBytes, lastBytes)
		}
	}
	before := w.shard(shards - 1).Cut.Seq
	w.seals(2)
	if got := w.shard(shards - 1).Cut.Seq; got < before+3 || sealBytes > shards {
		t.Errorf("a shard went from seq %d to %d in seals of up to %d bytes, want a cut in each and under a byte for it", before, got, sealBytes)
	}

	for range 2 {
		w.run(w.UpTo(time.Second))
		old, before := w.leader(), w.shard(0).Cut.Seq
		old.kill()
		next := w.leader()
		w.await("two more cuts", 3*interval, func() bool { return next.State().Shard(0).Cut.Seq > before+1 })
		old.start()
		w.await("it to be ready", 10*interval, old.Ready)
	}
}
