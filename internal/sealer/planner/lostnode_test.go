package planner

import (
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// Twelve nodes hold 100 full shards each. A copy takes its node one epoch, but holds its place in the plans for
// two more: one until the learner hears of it, and one until it has caught up and said so.
func TestALostNodesCopiesKeepTheOthersBusy(t *testing.T) {
	const shards, shardBytes, waitEpochs = 400, 366_000 * (testRecordBytes + recordBytes), 2
	w := newWorld(t, 12, shards)
	for i := range shards {
		w.loads[i].Bytes = shardBytes
	}
	w.settle(100)
	w.down[12] = true
	lost, began, copied := w.seats(12), w.Epoch, 0
	type copying struct {
		shard uint32
		until uint64
	}
	queues, freeAt, planned := map[wire.Peer][]copying{}, map[wire.Peer]uint64{}, len(w.plans)
	for copied < lost && w.Epoch < began+300 {
		w.run(1, func() {
			for _, c := range w.plans[planned:] {
				if c.Kind == ledger.AddLearner {
					freeAt[c.Node] = max(freeAt[c.Node], w.Epoch) + 1
					queues[c.Node] = append(queues[c.Node], copying{c.Shard, freeAt[c.Node] + waitEpochs})
				}
			}
			planned = len(w.plans)
			for p, queue := range queues {
				queues[p], w.copying[p] = slices.DeleteFunc(queue, func(c copying) bool { return c.until <= w.Epoch }), nil
				copied += len(queue) - len(queues[p])
				for _, c := range queues[p] {
					w.copying[p] = append(w.copying[p], c.shard)
				}
			}
		})
	}
	took := time.Duration(w.Epoch-began) * testInterval
	if t.Logf("%d of %d shards were copied in %v", copied, lost, took); took > 100*time.Second {
		t.Fail()
	}
}
