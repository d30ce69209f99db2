package peers_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/liveness"
	"github.com/shardroot/shardroot/internal/node/nodetest"
	"github.com/shardroot/shardroot/internal/node/peers"
	"github.com/shardroot/shardroot/internal/node/shards"
)

func TestAShardHasAQuorumWhileAnotherMemberIsAble(t *testing.T) {
	n := nodetest.New(t)
	s := n.Serve(nodetest.State(4, nodetest.Self))
	want := func(able int) {
		t.Helper()
		if n.Peers.ReviewQuorum(s); n.Peers.AbleMembers(s) != able || s.Quorum != (able > 0) || n.Peers.Vital(s) != (able < 2) {
			t.Errorf("%d are able, want %d; quorum: %v, vital: %v", n.Peers.AbleMembers(s), able, s.Quorum, n.Peers.Vital(s))
		}
	}
	want(2)
	n.Pulse(2, wire.Pulse{Unready: []uint32{4}})
	want(1)
	n.Peers.Down(3)
	want(0)
	n.Pulse(3, wire.Pulse{})
	want(1)
}

func TestAPauseOfThisProcessIsNotThePeersSilence(t *testing.T) {
	n := nodetest.New(t)
	n.Serve(nodetest.State(0, 2))
	n.Time += 3 * time.Second
	if !n.Peers.Silent(n.Peers.Get(2)) {
		t.Fatal("the peer has not been silent for long enough")
	}
	if !n.Peers.Ticked(3*time.Second) || n.Peers.Silent(n.Peers.Get(2)) {
		t.Error("the peer is blamed")
	}
}

func TestABackupIsCopiedBeforeThePrimary(t *testing.T) {
	n := nodetest.New(t)
	var got []wire.Peer
	for _, source := range n.Peers.Sources(n.Serve(nodetest.State(0, 2))) {
		got = append(got, source.ID)
	}
	if want := []wire.Peer{3, 2}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestThePrimaryIsCopiedBeforeABackupThatHasFarLessTime(t *testing.T) {
	n := nodetest.New(t)
	s := n.Serve(nodetest.State(0, 2))
	n.Pulse(2, wire.Pulse{BusyPercent: 40})
	n.Pulse(3, wire.Pulse{BusyPercent: 70})
	if got := n.Peers.Sources(s); len(got) != 2 || got[0].ID != 2 {
		t.Errorf("got the sources %v, want the primary and then the backup", got)
	}
}

func TestPulsesAreSparseUnlessAFailoverRestsOnThem(t *testing.T) {
	const beats = 6 * liveness.SparsePulses
	for _, test := range []struct {
		primary  wire.Peer
		declines bool
		every    int
	}{{2, false, liveness.SparsePulses}, {nodetest.Self, false, liveness.CalmPulses}, {2, true, 1}} {
		n, sent := nodetest.New(t), 0
		n.Serve(nodetest.State(0, test.primary))
		for range beats {
			n.Peers.BeginPulse(0)
			n.Peers.DraftPulses(wire.Pulse{}, func(*shards.Shard) bool { return test.declines })
			if n.Peers.SpacePulses(peers.Repose{}); n.Peers.Get(2).Draft != nil {
				sent++
			}
			n.Peers.Get(2).Draft, n.Peers.Get(3).Draft = nil, nil
		}
		if want := beats / test.every; sent < want || sent > want+1 {
			t.Errorf("%+v: %d pulses went, want %d", test, sent, want)
		}
	}
}
