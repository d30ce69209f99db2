package sealer_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file tests which silent sealers of three count as stopped.

// restartInTurn requires that roots go on after each sealer has restarted without any flag.
func (w *world) restartInTurn(sealers ...*process) {
	w.Helper()
	w.anyClock = true
	for _, p := range sealers {
		p.kill()
		p.lost = nil
		p.start()
		w.await("it to be ready", 5*interval, p.Ready)
		w.seals(2)
	}
}

// agreeing returns three running sealers whose clocks agree, since two that have both restarted could not tell whose is right.
func agreeing(t *testing.T) *world {
	t.Parallel()
	w := newWorld(t, 3, 1)
	for _, p := range w.sealers {
		p.Skew = 0
	}
	startAll(w.sealers...)
	w.seals(4)
	return w
}

func TestASealerThatWasNamedAsLostCountsAsStopped(t *testing.T) {
	w := agreeing(t)
	killAll(w.sealers...)
	dead, others := w.sealers[2], w.sealers[:2]
	for _, p := range others {
		p.lost = []wire.Peer{dead.ID}
		p.start()
	}
	w.seals(5)
	w.restartInTurn(others...)
	dead.start()
	w.await("the third to be ready", 10*interval, dead.Ready)
}

func TestASealerThatReachedOnlyTheFollowerCountsAsStoppedAgain(t *testing.T) {
	w := agreeing(t)
	leader, other, third := w.leader(), w.followers()[0], w.followers()[1]
	third.Kill()
	w.seals(5)
	w.Blocked = func(from, to wire.Peer, _ wire.Message) bool {
		return from == third.ID && to == leader.ID || from == leader.ID && to == third.ID
	}
	third.start()
	w.run(interval / 4)
	third.kill()
	w.seals(5)
	w.restartInTurn(other, leader)
}

func TestASealerThatReachesOnlyOneOtherCostsNoElections(t *testing.T) {
	w := agreeing(t)
	third := w.followers()[0]
	w.inviteSuccessor(third)
	third.kill()
	w.Blocked = func(from, to wire.Peer, _ wire.Message) bool {
		leads := func(p *process) bool { return p.up() && p.Leading() && (p.ID == from || p.ID == to) }
		return (from == third.ID || to == third.ID) && slices.ContainsFunc(w.sealers, leads)
	}
	third.start()
	w.seals(5)
	before := w.overheardBoots(w.leader())
	w.seals(10)
	if got := w.overheardBoots(w.leader()); !slices.Equal(got, before) {
		t.Errorf("the boots went from %v to %v", before, got)
	}
}

func TestASeatWhoseSuccessorHasNotStartedCountsAsStopped(t *testing.T) {
	w := agreeing(t)
	leader, other, old := w.leader(), w.followers()[0], w.followers()[1]
	old.kill()
	successor := w.seatSuccessor(old, leader)
	w.seals(5)
	w.restartInTurn(other, leader)
	successor.start()
	w.await("the successor to be ready", 10*interval, successor.Ready)
}

func TestOnlyAnInvitationForItsOwnSuccessorGivesASealerUp(t *testing.T) {
	w := agreeing(t)
	leader, old := w.leader(), w.followers()[0]
	invite := func(digest byte) {
		_, a := replacement(old.ID)
		a.Invite.Digest, a.Join = wire.Hash{digest}, nil
		w.offer(a)
		w.seals(1)
	}
	invite(7)
	old.kill()
	successor := w.seatSuccessor(old, leader)
	successor.Skew = 0
	successor.start()
	w.await("the successor to be ready", 10*interval, successor.Ready)

	w.isolate(successor.ID)
	w.seals(10)
	w.isolate(w.leader().ID)
	w.seals(3)

	w.Blocked = nil
	w.seals(3)
	successor.kill()
	w.seals(1)
	invite(8)
	w.seals(4)
	w.restartInTurn(leader)
}

func TestAReaddressedFollowerIsNotGivenUpAtItsNextPause(t *testing.T) {
	w := agreeing(t)
	first, second, moved := w.leader(), w.followers()[0], w.followers()[1]
	state := first.State()
	seat := state.Sealers[state.Seat(moved.ID)]
	seat.Addr, seat.URL = "moved.example:1", "http://moved.example:2"
	w.offer(wire.Amendment{Nodes: []wire.PeerInfo{seat}})
	w.seals(4)
	if state = second.State(); state.Sealers[state.Seat(moved.ID)].Tenure == seat.Tenure {
		t.Fatal("the sealer was not readdressed")
	}
	for tries := 0; !second.Leading(); tries++ {
		if tries == 100 {
			t.Fatal("the lead never went to the second")
		}
		w.Blocked = func(from, to wire.Peer, _ wire.Message) bool { return from.IsSealer() && to.IsSealer() }
		w.run(2*interval + time.Duration(w.Rand.Int64N(int64(interval))))
		w.isolate(moved.ID)
		w.await("a leader", 10*interval, func() bool { return first.Leading() || second.Leading() })
	}
	w.seals(10)
	w.isolate(first.ID)
	w.seals(3)
}
