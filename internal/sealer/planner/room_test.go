package planner

import (
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

func TestReplicasMoveToNodesWithRoom(t *testing.T) {
	w := newWorld(t, 6, 64)
	w.room = map[wire.Peer]int64{7: 1000}
	w.join(nodeInfo(7), nodeInfo(8))
	w.settle(100)
	w.down[1] = true
	if w.run(replaceEpochs + 40); w.seats(7) > 0 || w.seats(8) == 0 || w.seats(1) > 0 {
		t.Errorf("the small node has %d shards, the other new one %d, and the dead one %d", w.seats(7), w.seats(8), w.seats(1))
	}
}

func TestASeatRestsWhenAPinFitsNoOtherNode(t *testing.T) {
	w := newWorld(t, 3, 8)
	w.join(nodeInfo(4))
	w.settle(100)
	members := slices.Clone(w.Shard(0).Members)
	small := []wire.Peer{members[2], 1 + 2 + 3 + 4 - members[0] - members[1] - members[2]}
	w.Apply(&ledger.Entry{Amendment: wire.Amendment{Pin: []uint64{w.Epoch}}})
	w.stalled = map[wire.Peer][]uint32{small[0]: {0}, small[1]: {0}}
	w.settle(100)
	before := len(w.plans)
	if w.run(8 * replaceEpochs); len(w.plans) > before {
		t.Errorf("with no larger node, the planner went on to %+v", w.plans[before])
	}
	w.join(nodeInfo(5))
	w.settle(100)
	if now := w.Shard(0).Members; slices.Contains(now, small[0]) || slices.Contains(now, small[1]) {
		t.Errorf("the pin is too large for %v, and the members are %v", small, now)
	}
}

func TestAShardSplitsByItsBytes(t *testing.T) {
	for _, c := range []struct {
		nodes       int
		bytes, most uint64
	}{{6, 330e6, 330e6 / 4}, {6, smallBytes, smallBytes}, {3, 330e6, 330e6}, {3, 5 * largeBytes, largeBytes}} {
		w := newWorld(t, c.nodes, 16)
		clear(w.loads)
		w.loads[0] = wire.Load{Records: 600, Bytes: c.bytes}
		if w.settle(100); w.loads[0].Bytes > c.most || w.loads[0].Bytes < c.most/2 {
			t.Errorf("%d bytes on %d nodes: a shard has %d, want up to %d", c.bytes, c.nodes, w.loads[0].Bytes, c.most)
		}
	}
}

func (w *world) obstacle(p wire.Peer) string {
	nodes := w.tracker.Nodes(&w.State)
	if i := slices.IndexFunc(nodes, func(n wire.NodeStatus) bool { return n.Node == p }); i >= 0 {
		return nodes[i].ObstacleName()
	}
	return ""
}

func TestNoMoveLeavesItsRecipientShort(t *testing.T) {
	for _, lack := range []string{"disk", "memory"} {
		for _, cause := range []string{"drain", "death"} {
			w, limits := newWorld(t, 3, 8), map[wire.Peer]int64{4: 1000}
			if w.room = limits; lack == "memory" {
				w.room, w.memory = nil, limits
			}
			for i := range w.loads {
				w.loads[i].MemoryBytes = 2000
			}
			if w.run(5); cause == "drain" {
				w.join(nodeInfo(4))
				w.Apply(&ledger.Entry{Amendment: wire.Amendment{Drain: 1}})
				if w.run(5); w.obstacle(1) != "no_room" {
					t.Errorf("with no %s, the drain's obstacle is %q", lack, w.obstacle(1))
				}
			} else {
				w.join(nodeInfo(4))
				w.down[1] = true
			}
			if w.run(replaceEpochs + 20); w.counts[ledger.AddLearner] > 0 {
				t.Errorf("a %s gave shards to a node with no %s", cause, lack)
			}
			clear(limits)
			if w.run(20); w.seats(1) > 0 {
				t.Errorf("once there was %s, a %s left %d seats", lack, cause, w.seats(1))
			}
		}
	}
}

func TestALearnerThatRunsShortIsNotSeated(t *testing.T) {
	w := newWorld(t, 3, 8)
	w.join(nodeInfo(4))
	for w.counts[ledger.AddLearner] == 0 {
		w.run(1)
	}
	w.room = map[wire.Peer]int64{4: -1}
	if w.run(10); w.seats(4) > 0 {
		t.Errorf("it has %d seats", w.seats(4))
	}
}

func TestANodeThatIsShortOfRoomGivesReplicasUp(t *testing.T) {
	w := newWorld(t, 6, 64)
	w.settle(100)
	before := w.seats(1)
	w.room = map[wire.Peer]int64{1: -1}
	if w.run(20); w.seats(1) >= before || w.seats(1) == 0 {
		t.Errorf("it had %d replicas and has %d, want some to have gone", before, w.seats(1))
	}
}
