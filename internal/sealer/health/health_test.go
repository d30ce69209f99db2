package health

import (
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// fourNodes has one shard on nodes 1 to 3, which node 4 is leaving.
func fourNodes() (*Tracker, *ledger.State) {
	shard := &ledger.Shard{ShardState: wire.ShardState{Members: []wire.Peer{1, 2, 3}, Leaving: []wire.Peer{4}}}
	state := &ledger.State{Shards: []*ledger.Shard{shard}, Nodes: []*ledger.Node{nil}}
	for i := range 4 {
		state.Nodes = append(state.Nodes, &ledger.Node{PeerInfo: wire.PeerInfo{ID: wire.Node(i + 1)}, Boot: 1, Holds: []uint32{0}})
	}
	return NewTracker(func() time.Duration { return 0 }, time.Second), state
}

func TestANodeThatIsLeavingIsNeededWhileTheMembersLackTheCut(t *testing.T) {
	tracker, state := fourNodes()
	for holders, needed := range []int{1, 1, 0} {
		if got := tracker.Needing(state, 4); len(got) != needed {
			t.Errorf("with %d members that hold the cut, shards %v need it", holders, got)
		}
		tracker.Hear(state.Nodes[holders+1].CurrentBoot(), &wire.Report{HasHealth: true})
	}
}

func TestARemovedNodeIsNotDown(t *testing.T) {
	tracker, state := fourNodes()
	state.Nodes[4].Standing = ledger.Gone
	if down := tracker.Down(state); len(down) != 3 {
		t.Errorf("%v are down, want nodes 1 to 3", down)
	}
}

func TestAFullNodeHasNoRoomAfterASilence(t *testing.T) {
	var now time.Duration
	tracker, from := NewTracker(func() time.Duration { return now }, time.Second), ledger.NodeBoot{Node: 1}
	tracker.Hear(from, &wire.Report{HasHealth: true, Room: -1, MemoryRoom: -1})
	now += time.Minute
	if tracker.Hear(from, &wire.Report{}); tracker.Room(1) >= 0 || tracker.MemoryRoom(1) >= 0 {
		t.Errorf("it has %d bytes of disk and %d of memory", tracker.Room(1), tracker.MemoryRoom(1))
	}
}
