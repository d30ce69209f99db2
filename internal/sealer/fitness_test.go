package sealer_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/health"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// This file tests that those who reply, and cannot do their work, are passed over.

func (w *world) unreachable(node wire.Peer) {
	for range 2 {
		w.leader().Probed(&wire.Reach{Node: node, Closed: wire.ReadPort, Counts: true})
	}
}

func TestFailoverPassesOverANodeThatClientsCannotReach(t *testing.T) {
	w := running(t, 3)
	w.unreachable(2)
	w.nodes[0].down = true
	w.await("the grant", time.Second, func() bool { return w.shard(0).Primary != 1 })
	if got := w.shard(0).Primary; got != 3 {
		t.Errorf("%v leads, want node-3", got)
	}
}

func TestUnreachablePrimaryIsRelievedWhileThePreferredMemberIsDown(t *testing.T) {
	w := running(t, 3)
	w.nodes[0].down = true
	w.await("the grant", time.Second, func() bool { return w.shard(0).Primary == 2 })
	w.unreachable(2)
	w.await("node 3 to lead", 6*interval, func() bool { return w.shard(0).Primary == 3 })
}

func TestABannedMemberRelievesAnUnreachablePrimary(t *testing.T) {
	w := running(t, 3)
	w.leader().Ban(1, 0)
	w.leader().Ban(2, 0)
	w.await("node 3 to lead", 10*interval, func() bool { return w.shard(0).Primary == 3 })
	w.unreachable(3)
	w.await("a banned node to lead", 10*interval, func() bool { return w.shard(0).Primary != 3 })
	generation := w.shard(0).Generation
	if w.seals(12); w.shard(0).Generation != generation {
		t.Error("the banned nodes pass the shard around")
	}
}

// flap has node 1 lose shard 0 as soon as it gets it back, until its next handback is far off.
func (w *world) flap() {
	for range 4 {
		w.nodes[0].down = true
		w.await("the grant", 2*interval, func() bool { return w.shard(0).Primary != 1 })
		w.nodes[0].start()
		w.await("the handback", 30*interval, func() bool { return w.shard(0).Primary == 1 })
	}
}

func TestHandbacksThatDidNotLastHoldUpNoOtherMember(t *testing.T) {
	var prefer bool
	w := planned(t, func(s *ledger.State, _ *health.Tracker) []ledger.Change {
		if !prefer {
			return nil
		}
		return []ledger.Change{{Kind: ledger.Prefer, Generation: s.Shard(0).Generation, Node: 3}}
	})
	w.flap()
	prefer = true
	w.await("node 3 to lead", 8*interval, func() bool { return w.shard(0).Primary == 3 })
}

func TestHandbacksThatDidNotLastKeepNoUnreachablePrimary(t *testing.T) {
	w := running(t, 3)
	w.flap()
	w.nodes[0].down = true
	w.await("the grant", 2*interval, func() bool { return w.shard(0).Primary == 2 })
	w.nodes[0].start()
	if w.seals(10); w.shard(0).Primary != 2 {
		t.Fatal("a member whose handbacks do not last got the shard back from a fit primary")
	}
	w.unreachable(2)
	w.await("node 1 to lead", 4*interval, func() bool { return w.shard(0).Primary == 1 })
}

func TestDrainedPrimaryHandsOverToAMemberThatIsAlwaysLate(t *testing.T) {
	w := running(t, 3)
	w.nodes[0].down = true
	w.await("the grant", time.Second, func() bool { return w.shard(0).Primary == 2 })
	w.nodes[0].tamper = func(r *wire.Report) { r.Attestations = nil }
	w.nodes[0].start()
	if w.seals(10); w.shard(0).Primary != 2 {
		t.Fatal("a cut was given up for a primary that need not go")
	}
	w.leader().Amend(wire.Amendment{Drain: 2})
	w.await("node 1 to lead", 5*interval, func() bool { return w.shard(0).Primary == 1 })
}

func TestNodesLeaveASealerThatFallsBehindSlowly(t *testing.T) {
	w := running(t, 3)
	slow := w.followers()[0]
	var delay time.Duration
	passing := false
	w.Blocked = func(from, to wire.Peer, m wire.Message) bool {
		if _, isReply := m.(*wire.Readiness); passing || isReply || to != slow.ID || !from.IsSealer() {
			return false
		}
		kept := wire.Append(nil, m)
		w.After(delay, func() {
			m, _ := wire.Decode(kept)
			passing = true
			w.Send(from, to, m)
			passing = false
		})
		return true
	}
	for ; delay < 8*time.Second; delay += 30 * time.Millisecond {
		w.run(300 * time.Millisecond)
	}
	for range 10 {
		w.seals(1)
		w.run(interval / 4)
		for _, n := range w.nodes {
			if n.epoch != w.newest {
				t.Fatalf("%v is at epoch %d, and the registry at %d", n.id, n.epoch, w.newest)
			}
		}
		if down := ask[*wire.Status](w.leader(), &wire.StatusRequest{}).Down; slow.Ready() || !slices.Equal(down, []wire.Peer{slow.ID}) {
			t.Fatalf("%v is ready: %v; down are %v", slow.ID, slow.Ready(), down)
		}
	}
}

// A call that was lost while its sealer was cut off may time out once that is heard again, and another is not.
func TestLeaderStaysWhileItsFollowersAreUnheardInTurn(t *testing.T) {
	w := running(t, 3)
	leader, followers := w.leader(), w.followers()
	for turn := range 8 {
		w.Blocked = func(from, to wire.Peer, _ wire.Message) bool {
			return from == followers[turn%2].ID && to == leader.ID
		}
		if w.World.Run(time.Duration(20+turn) * time.Second); w.leader() != leader {
			t.Fatalf("the leader gave way in turn %d", turn)
		}
	}
}

func TestLeaderThatCannotBeCalledGivesWay(t *testing.T) {
	w := running(t, 3)
	hidden, follower := w.leader(), w.followers()[0]
	block := func(callers ...*process) {
		w.Blocked = func(from, to wire.Peer, m wire.Message) bool {
			switch m.(type) {
			case *wire.ReadinessRequest, *wire.StatusRequest:
				return to == hidden.ID && slices.ContainsFunc(callers, func(p *process) bool { return p.ID == from })
			}
			return false
		}
	}
	block(follower)
	if w.seals(15); w.leader() != hidden {
		t.Fatal("one follower's word changed the leader")
	}
	block(w.followers()...)
	w.seals(15)
	askInAJob[*wire.Status](follower, &wire.StatusRequest{})
	w.gapAtMost(2 * interval)
}
