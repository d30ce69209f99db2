package planner

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/placement"
)

// A flood fills a shard eight times over in each epoch, as a bulk load does.
const floodRecords, floodEpochs = 8 * fullRecords, 20

// flooded returns an empty registry with two nodes in each failure domain.
func flooded(t *testing.T, nodes, shards int) *world {
	w := newWorld(t, nodes, shards, func(n *wire.PeerInfo) { n.Domain = fmt.Sprint((n.ID.Number() - 1) / 2) })
	clear(w.loads)
	w.run(settleEpochs)
	return w
}

// under returns the shards that begin below hi, in the order of their keys.
func (w *world) under(hi uint64) []*ledger.Shard {
	shards := slices.DeleteFunc(w.used(), func(s *ledger.Shard) bool { return point(s.Lo, 0) >= hi })
	slices.SortFunc(shards, func(a, b *ledger.Shard) int { return slices.Compare(a.Lo, b.Lo) })
	return shards
}

// floodEvenly returns a step that writes all over the range that the first shard has now.
func (w *world) floodEvenly() func() {
	hi := point(w.Shard(0).Hi, 0)
	return func() {
		for _, s := range w.under(hi) {
			load := &w.loads[s.Shard]
			load.Writes = uint64(floodRecords * float64(point(s.Hi, math.MaxUint64)-point(s.Lo, 0)) / float64(hi))
			load.Records += load.Writes
		}
	}
}

// floodTheEnd is like floodEvenly, but appends.
func (w *world) floodTheEnd() func() {
	hi := point(w.Shard(0).Hi, 0)
	w.log = true
	return func() {
		shards := w.under(hi)
		for _, s := range shards {
			w.loads[s.Shard] = wire.Load{Records: w.loads[s.Shard].Records}
		}
		end := &w.loads[shards[len(shards)-1].Shard]
		end.Records, end.Writes, end.Narrow = end.Records+floodRecords, floodRecords, true
	}
}

func TestAFloodIsMostlyWrittenWhereItStays(t *testing.T) {
	w := flooded(t, 12, 16)
	w.run(floodEpochs, w.floodEvenly())
	c, copied := w.census(), float64(w.copied)/(placement.Replicas*floodEpochs*floodRecords)
	t.Logf("%v, %+v, %.2f copied", w.counts, c, copied)
	// Moves after the flood would have to copy three quarters.
	if c.mostRecords > 1.5 || copied > 0.375 {
		t.Errorf("got %+v with %.2f of the replicas' records copied, want the nodes even as the flood ends", c, copied)
	}
}

func TestThePastOfALogLeavesAsFastAsItIsWritten(t *testing.T) {
	w := flooded(t, 12, 16)
	members := w.Shard(0).Members
	w.run(floodEpochs, w.floodTheEnd(), func() {
		for _, s := range w.used() {
			if w.loads[s.Shard].Narrow && !slices.Equal(s.Holders(), members) {
				t.Fatalf("epoch %d: the log ends on %v, want it to stay on %v", w.Epoch, s.Holders(), members)
			}
		}
	})
	c := w.census()
	if t.Logf("%v, %+v", w.counts, c); c.mostRecords > 1.5 {
		t.Errorf("got %+v, want the nodes even as the flood ends", c)
	}
}

func TestAFloodKeepsToThePeersUnderChangingLeaders(t *testing.T) {
	for name, flood := range map[string]func(*world) func(){"even": (*world).floodEvenly, "log": (*world).floodTheEnd} {
		w := flooded(t, 60, 2048)
		w.run(3*floodEpochs, flood(w), func() {
			if w.Epoch%7 == 0 {
				w.changeLeader()
			}
			if c := w.census(); c.mostPeers > reachedPeers {
				t.Fatalf("%s, epoch %d: got %+v, want at most %d peers", name, w.Epoch, c, reachedPeers)
			}
		})
		for i := range w.loads {
			w.loads[i] = wire.Load{Records: w.loads[i].Records}
		}
		epochs := w.settle(100)
		c := w.census()
		t.Logf("%s: %d epochs, %v, %+v", name, epochs, w.counts, c)
		if c.mostRecords > 2 || slices.ContainsFunc(w.used(), func(s *ledger.Shard) bool { return len(s.Learners) > 0 }) {
			t.Errorf("%s: got %+v, want no node over twice the mean, and no learner left", name, c)
		}
	}
}
