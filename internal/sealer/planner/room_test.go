package planner

import (
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

func TestMirrorsGoOnlyWhereThereIsRoomAndLeaveWhenItRunsOut(t *testing.T) {
	w := newWorld(t, 40, 64)
	w.room = map[wire.Peer]int64{}
	for n := 1; n <= 40; n += 2 {
		w.room[wire.Node(n)] = fullRecords / 2 * testRecordBytes // The records alone would fit.
	}
	w.run(5)
	w.loads[0].Reads = uint64(2 * 4 * Defaults().MirrorReads)
	w.run(2)
	mirrors := w.Shard(0).Mirrors
	if len(mirrors) == 0 || slices.ContainsFunc(mirrors, func(p wire.Peer) bool { return w.room[p] != 0 }) {
		t.Fatalf("got the mirrors %v, want only nodes with even numbers", mirrors)
	}
	short := mirrors[0]
	w.room[short] = -1
	w.run(1)
	// It has room again once the mirror is gone, and must not get it straight back.
	w.room[short], w.loads[0].Reads = 0, 10*w.loads[0].Reads
	if w.run(5); slices.Contains(w.Shard(0).Mirrors, short) {
		t.Errorf("%v ran short, and is still among the mirrors %v", short, w.Shard(0).Mirrors)
	}
}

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

func TestAMirrorThatCannotCopyGivesWayToAnother(t *testing.T) {
	w := newWorld(t, 40, 64)
	w.run(5)
	w.loads[0].Reads = uint64(2 * 4 * Defaults().MirrorReads)
	w.run(3 * calmEpochs)
	mirrors := w.Shard(0).Mirrors
	w.stalled = map[wire.Peer][]uint32{}
	for _, p := range mirrors {
		w.stalled[p] = []uint32{0}
	}
	if w.run(learnerSilence); len(mirrors) == 0 || !slices.Equal(w.Shard(0).Mirrors, mirrors) {
		t.Fatalf("a short stall changed the mirrors from %v to %v", mirrors, w.Shard(0).Mirrors)
	}
	w.run(learnerSilence)
	if now := w.Shard(0).Mirrors; len(now) == 0 || slices.ContainsFunc(now, func(p wire.Peer) bool { return w.stalled[p] != nil }) {
		t.Errorf("the mirrors %v cannot copy the shard, and it has %v", mirrors, now)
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
