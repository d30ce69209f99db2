package sealer_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/testing/known"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

// This file tests restarts beside a dead sealer of three.

// offer has every sealer that runs offer a change to the log.
func (w *world) offer(a wire.Amendment) {
	for _, p := range w.sealers {
		if p.up() {
			p.Amend(a)
		}
	}
}

// inviteSuccessor offers an invitation for a seat, which nobody uses.
func (w *world) inviteSuccessor(seat *process) {
	_, a := replacement(seat.ID)
	w.offer(wire.Amendment{Invite: a.Invite})
}

// restartFrom cuts p's power, and starts it from a copy of a disk.
func (p *process) restartFrom(disk *sim.Files) {
	p.kill()
	p.Disk.Files = disk.Clone()
	p.start()
}

func TestTwoSealersRestartInTurnBesideADeadThird(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*world, *process){
		"its process is killed": func(_ *world, p *process) { p.Kill() },
		"a successor is invited": func(w *world, p *process) {
			p.kill()
			w.seals(1)
			w.inviteSuccessor(p)
		},
	} {
		for seat := range 3 {
			t.Run(fmt.Sprint(name, " in seat ", seat), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t, 3, 1)
				for _, p := range w.sealers {
					p.Skew = 0 // Two that have both restarted could not tell whose clock is right.
				}
				startAll(w.sealers...)
				w.seals(4)
				dead := w.sealers[seat]
				others := slices.Delete(slices.Clone(w.sealers), seat, seat+1)
				w.nodes[0].down = true // It was on the same machine, and soon counts as away.
				end(w, dead)
				w.run(3*interval + time.Second)
				for range 2 {
					for _, p := range others {
						p.kill()
						p.start()
						w.await("it to be ready", 5*interval, p.Ready)
					}
				}
				old := others[0].Disk.Files.Clone()
				w.seals(3)
				others[0].restartFrom(old)
				w.seals(3)
				others[0].servesHistory()

				dead.start()
				w.await("the third to be ready", 10*interval, dead.Ready)
				others[0].kill()
				w.seals(3)
			})
		}
	}
}

// restartBesideADeadMachine restarts a sealer, with the given word, while another is dead and so is a node that stays on the roll.
func (w *world) restartBesideADeadMachine(lost ...wire.Peer) {
	dead, other := w.followers()[0], w.followers()[1]
	w.nodes[0].down = true // That leaves the least roll there is.
	w.seals(4)
	dead.Kill()
	w.nodes[1].down = true
	w.seals(4)
	other.kill()
	other.lost = lost
	other.start()
}

func TestARestartBesideADeadMachineGoesOnOnceItsNodeIsNamed(t *testing.T) {
	w := agreeing(t)
	w.restartBesideADeadMachine(w.nodes[0].id, w.nodes[1].id)
	w.seals(3)
}

func TestARestartBesideADeadMachineOfThreeNeedsNoOperator(t *testing.T) {
	w := agreeing(t)
	w.restartBesideADeadMachine()
	var shown error
	if want := w.newest + 2; !w.RunUntil(time.Minute, func() bool { return w.newest >= want }) {
		shown = errors.New("two sealers and two nodes run, and nothing is sealed")
	}
	known.Bug(t, "restart-waits-for-a-dead-machines-node", shown)
}

func TestASealerThatIsOnlyCutOffGoesOnWithEitherOfTheOthers(t *testing.T) {
	w := running(t, 3)
	leader, cut := w.leader(), w.followers()[0]
	w.isolate(cut.ID)
	w.seals(30)
	w.isolate(leader.ID)
	w.seals(3)
}

// The world fails this on a second signature for an epoch.
func TestASealerThatWasTakenForDeadCommitsNothingBehindTheOthersBack(t *testing.T) {
	w := running(t, 3)
	leader, cut, other := w.leader(), w.followers()[0], w.followers()[1]
	w.inviteSuccessor(cut)
	// It is not taken for a twin, however often this happens.
	for range 6 {
		w.Blocked = nil
		w.run(3 * interval)
		w.isolate(cut.ID)
		w.run(3 * interval)
	}
	old := other.Disk.Files.Clone()
	w.isolate(leader.ID)
	w.stalls()
	cut.kill()
	other.restartFrom(old)
	w.Blocked = nil
	w.seals(3)
}

func TestOneSealerAdmitsNoOtherOnceTheThirdHasBeenBack(t *testing.T) {
	w := running(t, 3)
	leader, third, other := w.leader(), w.followers()[0], w.followers()[1]
	third.Kill()
	w.seals(4)
	third.start()
	w.await("the third to be ready", 10*interval, third.Ready)
	old := other.Disk.Files.Clone()
	w.isolate(leader.ID)
	w.seals(3)
	third.Kill()
	other.restartFrom(old)
	for _, n := range w.nodes {
		n.down = true
	}
	w.Blocked = nil
	if w.stalls(); other.State() != nil {
		t.Error("the old disk was admitted without the only sealer that knows better")
	}
}

// The follower hears that the third's boot has ended, and nothing more. It lacks what the other two had committed.
func TestALaggingSealerAdmitsNoOther(t *testing.T) {
	w := running(t, 3)
	leader, third, lagging := w.leader(), w.followers()[0], w.followers()[1]
	old := leader.Disk.Files.Clone()
	w.Blocked = func(_, to wire.Peer, m wire.Message) bool {
		c, ok := m.(*wire.Consensus)
		return ok && to == lagging.ID && c.Kind == wire.RaftLog
	}
	w.seals(1)
	third.Kill()
	w.run(4 * interval)
	if !slices.ContainsFunc(w.overheardBoots(leader), func(b wire.SealerBoot) bool { return b.ID == 0 }) {
		t.Fatal("the third's boot was not ended")
	}
	for _, n := range w.nodes {
		n.down = true
	}
	leader.restartFrom(old)
	w.Blocked = nil
	if w.stalls(); leader.State() != nil {
		t.Error("the old disk was admitted by a sealer that lacks an epoch")
	}
}

// overheardBoots returns the boots in the next message that p sends for the log.
func (w *world) overheardBoots(p *process) (boots []wire.SealerBoot) {
	w.Sent = func(from, to wire.Peer, m wire.Message) {
		if c, ok := m.(*wire.Consensus); ok && from == p.ID {
			boots = c.Boots
		}
		w.overhear(from, to, m)
	}
	w.await("a message", interval, func() bool { return boots != nil })
	w.Sent = w.overhear
	return boots
}

// Sealers are killed, cut off and taken for dead, and one at a time returns from an old disk. The nodes hide
// their roots. No epoch may be signed twice, and no revocation that any sealer has applied may be lost.
func TestRandomDeathsLoseNothing(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			randomDeaths(newWorld(t, 3, seed))
		})
	}
}

func randomDeaths(w *world) {
	w.hideRoots()
	w.anyClock = true
	startAll(w.sealers...)
	w.seals(2)
	for _, p := range w.sealers {
		if w.Chance(50) {
			w.inviteSuccessor(p)
		}
	}
	w.LossPercent, w.MaxDelay = w.Rand.IntN(5), time.Millisecond+w.UpTo(60*time.Millisecond)
	w.DoublePercent, w.ReorderPercent = w.LossPercent, w.Rand.IntN(50)
	var confirmed []wire.Revocation
	check := func() {
		for _, p := range w.sealers {
			if !p.up() || p.State() == nil {
				continue
			}
			got := p.State().Revoked
			if shared := min(len(got), len(confirmed)); !slices.Equal(got[:shared], confirmed[:shared]) {
				w.Fatalf("%v has lost a revocation", p.ID)
			} else if len(got) > shared {
				confirmed = got
			}
		}
	}
	var forgetful *process
	copies := map[*process]*sim.Files{}
	for step := range 50 {
		w.offer(wire.Amendment{Revoke: []wire.Hash{{2, byte(step)}}})
		// Boots are ended after three seconds.
		w.run(w.UpTo(time.Second) + []time.Duration{0, 3 * time.Second, 6 * time.Second}[w.Rand.IntN(3)])
		if check(); forgetful != nil && forgetful.up() && forgetful.Ready() {
			forgetful = nil
		}
		p := w.sealers[w.Rand.IntN(len(w.sealers))]
		switch fault := w.Rand.IntN(12); {
		case fault < 3:
			w.Blocked = nil
			startAll(w.sealers...)
		case fault == 3:
			p.Kill()
		case fault == 4:
			p.kill()
			p.start()
		case fault == 5:
			p.Pause(w.UpTo(4 * interval))
		case fault < 8:
			w.isolate(p.ID)
		case fault == 8: // Links fail one way at a time.
			mask := w.Rand.Uint64() & w.Rand.Uint64()
			w.Blocked = func(from, to wire.Peer, _ wire.Message) bool {
				return from.IsSealer() && to.IsSealer() && mask>>(8*from.Number()+to.Number())&1 == 1
			}
		case copies[p] != nil && (forgetful == nil || forgetful == p):
			forgetful = p
			p.restartFrom(copies[p])
		}
		if p := w.sealers[w.Rand.IntN(len(w.sealers))]; w.Chance(50) {
			copies[p] = p.Disk.Files.Clone()
		}
	}
	w.Blocked, w.LossPercent = nil, 0
	startAll(w.sealers...)
	w.seals(6)
	check()
	if got := len(w.leader().State().Revoked); got < len(confirmed) || got == 0 {
		w.Errorf("%d revocations are left of %d", got, len(confirmed))
	}
}
