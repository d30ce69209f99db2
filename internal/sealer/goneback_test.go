package sealer_test

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/consensus"
	"github.com/shardroot/shardroot/internal/sealer/keeper"
	"github.com/shardroot/shardroot/internal/testing/sim"
	"github.com/shardroot/shardroot/verify"
)

// This file tests sealers that return from old disks, or run twice (R14). The world fails each
// test as soon as an epoch is signed or shown with a second root, unless the test is of a limit.

func TestOldDisksWaitForTheLogThatWasKept(t *testing.T) {
	t.Parallel()
	for _, sealers := range []int{1, 3, 5} {
		for _, age := range []string{"first", "older", "one entry older"} {
			t.Run(fmt.Sprint(sealers, " sealers, ", age), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t, sealers, 1)
				w.hideRoots()
				old, register := w.copyDisks(), w.nodes[0].register
				startAll(w.sealers...)
				w.seals(3)
				if w.run(interval / 4); age != "first" {
					old, register = w.copyDisks(), w.nodes[0].register
				}
				w.leader().Amend(wire.Amendment{Pin: []uint64{2}})
				if w.run(interval / 4); age != "one entry older" {
					w.seals(3)
				}
				newer := w.coldStart(old)
				w.stalls()
				// One node is as old as the sealers, and another stays off.
				w.nodes[0].register = register
				startNodes(w.nodes[:3]...)
				w.waitsForTheLog()

				if w.sealers[0].restartFrom(newer[0]); age == "first" {
					// The old node is empty, and may have kept still more with the one that is off.
					w.waitsFor("1 more of the keepers node-4")
					w.nodes[3].start()
				}
				w.seals(3)
				w.sealers[sealers-1].servesHistory(2)
				if pins := w.sealers[sealers-1].State().Pins; len(pins) != 1 {
					t.Errorf("the pins are %v, want the one that was applied", pins)
				}
			})
		}
	}
}

// A sealer that never stopped, but was cut off, is as far behind as the old disks.
func TestALaggingSealerDoesNotVouchForOldDisks(t *testing.T) {
	w := running(t, 3)
	w.hideRoots()
	lagging := w.followers()[0]
	old := w.copyDisks()
	w.isolate(lagging.ID)
	w.seals(4)
	for i, p := range w.sealers {
		if p != lagging {
			p.restartFrom(old[i])
		}
	}
	w.Blocked = nil
	w.waitsForTheLog()
}

// The old disk of a leader ends with a seal that the others never got, and replaced.
func TestASealThatWasNeverCommittedIsNotSigned(t *testing.T) {
	w := running(t, 3)
	w.hideRoots()
	w.run(interval - 100*time.Millisecond)
	leader := w.leader()
	w.isolate(leader.ID)
	w.run(200 * time.Millisecond)
	for i := range 20 { // Its log is as long as the true one.
		leader.Amend(wire.Amendment{Revoke: []wire.Hash{{byte(i)}}})
	}
	w.run(50 * time.Millisecond)
	old, epoch := w.copyDisks(), w.newest
	w.seals(1)
	w.Blocked = nil
	w.coldStart(old)
	startNodes(w.nodes...)
	w.waitsForTheLog()
	for _, p := range w.sealers {
		p.refuses(&wire.RootRequest{Epoch: epoch + 1}, wire.Unavailable)
	}
}

// Two keepers of four were down, so the entries were kept by the other two and by every sealer.
func TestWhatFewKeepersHaveMarkedOutlastsOneMachine(t *testing.T) {
	w := agreeing(t)
	w.hideRoots()
	w.run(interval / 2)
	old, register := w.copyDisks(), w.nodes[0].register
	stopNodes(w.nodes[2:]...)
	w.seals(3)
	killAll(w.sealers...)
	stopNodes(w.nodes[1])
	w.nodes[0].register, w.nodes[0].newestRoot = register, nil
	startNodes(w.nodes[0], w.nodes[2], w.nodes[3])
	w.sealers[0].restartFrom(old[0])
	// The second has lost its log, and remembers only as a keeper.
	if err := w.sealers[1].fs().RemoveAll(dataDir + "/raft"); err != nil {
		t.Fatal(err)
	}
	w.sealers[1].start()
	w.waitsForTheLog()
	w.sealers[2].start()
	w.seals(3)
}

// The keepers of an old log may have been exchanged long ago, and have lost their files since.
func TestOldDisksDoNotGoOnBesideANodeThatHoldsALaterRoot(t *testing.T) {
	w := agreeing(t)
	old := w.copyDisks()
	w.seals(3)
	w.coldStart(old)
	for _, n := range w.nodes {
		n.register = wire.Register{}
	}
	for _, n := range w.nodes[1:] {
		n.newestRoot = nil
	}
	startNodes(w.nodes...)
	w.waitsFor("the newest root that the nodes hold")
}

func TestAKeeperCannotMakeUpAMarkOrARoot(t *testing.T) {
	w := agreeing(t)
	w.nodes[0].register.Mark.Index += 1000
	w.nodes[0].register.Prepared.Ballot.Count += 1000
	forged := w.sawRoot(w.newestRoot)
	forged.Epoch, forged.Checkpoint.Size = forged.Epoch+100, forged.Checkpoint.Size+100
	w.coldStart(w.copyDisks())
	w.nodes[1].newestRoot = forged.Bytes()
	startNodes(w.nodes...)
	w.resumesWithin(10 * time.Second)
}

// A lying keeper has the key of a sealer that was replaced. With a high ballot on the entry before
// the last, it could have the last dropped. With one on an entry that nobody has, it could stop every founding.
func TestARetiredKeyMakesNoMarkThatCounts(t *testing.T) {
	t.Parallel()
	for name, forge := range map[string]func(before, last wire.LogMark) wire.LogMark{
		"an old entry":   func(before, _ wire.LogMark) wire.LogMark { before.Ballot.Count += 5; return before },
		"no entry":       func(_, last wire.LogMark) wire.LogMark { last.Index += 5; return last },
		"the last count": func(_, last wire.LogMark) wire.LogMark { last.Ballot.Count = math.MaxUint64; return last },
	} {
		t.Run(name, func(t *testing.T) {
			w := agreeingOf(t, 3, 4, 1)
			w.hideRoots()
			retired, liar := w.followers()[0], w.nodes[0]
			retired.kill()
			w.seatSuccessor(retired, w.leader())
			w.seals(3)
			w.run(interval / 4)
			before := liar.register.Mark.LogMark
			w.seals(1)
			w.run(interval / 4)
			stolen := keeper.NewNotary(func() *verify.RegistryKey { return w.key }, retired.Signer)
			liar.register.Mark = stolen.Mark(forge(before, liar.register.Mark.LogMark)).Mark
			killAll(w.sealers...)
			for _, p := range w.sealers[:3] {
				if p != retired {
					p.start()
				}
			}
			w.resumesWithin(10 * time.Second)
		})
	}
}

// The last marks before a full stop may be those of a sealer that has just retired.
func TestARetiredSealersTrueMarksStillCount(t *testing.T) {
	w := agreeing(t)
	retired := w.followers()[0]
	retired.kill()
	w.seatSuccessor(retired, w.leader())
	w.seals(3)
	w.run(interval / 4)
	killAll(w.sealers...)
	old := keeper.NewNotary(func() *verify.RegistryKey { return w.key }, retired.Signer)
	for _, n := range w.nodes {
		n.register = wire.Register{Prepared: old.Prepare(1, n.register.Prepared.Ballot).Prepared, Mark: old.Mark(n.register.Mark.LogMark).Mark}
	}
	for _, p := range w.sealers[:3] {
		if p != retired {
			_ = p.fs().Remove(dataDir + "/" + keeper.FileName)
			p.start()
		}
	}
	w.resumesWithin(5 * time.Second)
}

// A founding needs all three keepers, and one has promised a ballot to a founder that has retired since.
func TestARetiredFoundersBallotMutesNoKeeper(t *testing.T) {
	t.Parallel()
	w := agreeingOf(t, 3, 3, 1)
	retired, others := w.followers()[0], []*process{w.leader(), w.followers()[1]}
	retired.kill()
	w.seatSuccessor(retired, w.leader())
	w.seals(3)
	killAll(others...)
	ballot := w.nodes[0].register.Promise()
	ballot.Count += 2
	keeper.Step(&w.nodes[0].register, keeper.NewNotary(func() *verify.RegistryKey { return w.key }, retired.Signer).Prepare(1, ballot))
	startAll(others...)
	w.resumesWithin(time.Minute)
}

// The old disks are from before the successor, whose signature is on every keeper's mark.
func TestKeepersThatShowAnUnknownSealersMarkAreNotLost(t *testing.T) {
	w := agreeing(t)
	w.hideRoots()
	retired, others := w.followers()[0], []*process{w.leader(), w.followers()[1]}
	old := w.copyDisks()
	retired.kill()
	successor := w.seatSuccessor(retired, w.leader())
	successor.Skew = 0
	successor.start()
	w.seals(4)
	w.run(interval / 4)
	killAll(w.sealers...)
	notary := keeper.NewNotary(func() *verify.RegistryKey { return w.key }, successor.Signer)
	for _, n := range w.nodes {
		n.register.Mark = notary.Mark(n.register.Mark.LogMark).Mark
	}
	for _, p := range others {
		p.seats, p.lost = nil, []wire.Peer{1, 2, 3}
		p.restartFrom(old[p.ID.Number()-1])
	}
	w.waitsForTheLog()
	successor.start()
	w.seals(3)
}

// A machine that is put back with its memory keeps its boot. To the keepers, its own marks are then from the future.
func TestSealersThatArePutBackWithTheirMemorySignNothingAgain(t *testing.T) {
	t.Parallel()
	for _, sealers := range []int{1, 3} {
		for _, ahead := range []uint64{1, 2, 100} {
			w := agreeingOf(t, sealers, 4, 1)
			w.run(interval / 2)
			future := w.nodes[0].register.Mark.LogMark
			future.Index, future.Hash = future.Index+ahead, wire.Hash{1}
			for _, p := range w.sealers {
				p.mayFail = true
				for _, n := range w.nodes {
					keeper.Step(&n.register, keeper.NewNotary(func() *verify.RegistryKey { return w.key }, p.Signer).Mark(future))
				}
			}
			w.stalls()
			if got := w.nodes[0].register.Mark.LogMark; got != future {
				t.Errorf("a keeper's mark went from %+v to %+v", future, got)
			}
			if ended := errors.Is(w.sealers[0].failure, consensus.ErrRewound); !ended {
				w.waitsForTheLog()
			}
		}
	}
}

// copyTwoMachines has copies of two sealers and of their machines' nodes run behind a cut, and then the originals. The
// network has one process for each name, so the two sides run in turn. The other nodes are with the copies.
func (w *world) copyTwoMachines() {
	w.run(interval / 2)
	a, b, third := w.leader(), w.followers()[0], w.followers()[1]
	copied := w.nodes[:2]
	originals := []standIn{*copied[0], *copied[1]}
	w.cut()
	twinA, twinB := a.fork(a.Disk.Files), b.fork(b.Disk.Files)
	startNodes(copied...)
	w.seals(3)

	killAll(twinA, twinB)
	w.cut(third.ID)
	stopNodes(w.nodes...)
	w.run(interval / 10) // Their last messages would tell of the copies.
	a.oust(twinA)
	b.oust(twinB)
	for i, n := range copied {
		originals[i].runs = n.runs
		*n = originals[i]
		n.resume()
	}
	w.run(5 * interval)
}

func TestCopiesOfTwoRunningMachinesGiveNoEpochTwoRoots(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{4, 5, 9} {
		agreeingOf(t, 3, nodes, 1).copyTwoMachines()
	}
}

// This is a limit. Neither side can tell the other from a third machine that is down.
func TestCopiesOfTwoMachinesOfThreeAreTwoRegistries(t *testing.T) {
	t.Parallel()
	w := agreeingOf(t, 3, 3, 1)
	w.Sent, w.mayFork = nil, true
	if w.copyTwoMachines(); w.forked == nil {
		t.Error("no epoch has two roots, so the threat model can promise more")
	}
}

// No node gets the root before two sealers go back. The one that signed it may show it at any later time.
func TestARootThatNoNodeHasSeenIsNotReplaced(t *testing.T) {
	w := agreeing(t)
	w.run(interval / 4)
	stale, other, third := w.leader(), w.followers()[0], w.followers()[1]
	old, late := w.copyDisks(), w.nodes[0]
	late.home = stale.ID.Number() - 1
	var held *wire.Notice
	w.Blocked = func(from, to wire.Peer, m wire.Message) bool {
		notice, isNotice := m.(*wire.Notice)
		if isNotice && from == stale.ID && to == late.id {
			held = notice
		}
		return isNotice || from == third.ID || to == third.ID
	}
	w.await("a root that no node gets", 2*interval, func() bool { return held != nil })

	w.cut()
	other.kill()
	twin := stale.fork(old[stale.ID.Number()-1])
	other.restartFrom(old[other.ID.Number()-1])
	w.waitsForTheLog()

	stale.oust(twin)
	late.receive(stale.ID, held)
	w.seals(3)
}

// A twin seals with another sealer, while the original runs on behind a cut. Then both of those are gone.
func TestAStaleTwinSealsNothing(t *testing.T) {
	t.Parallel()
	for _, fate := range []string{"dead", "cut off"} {
		w := agreeingOf(t, 3, 4, 1)
		w.hideRoots()
		stale, third, other := w.leader(), w.followers()[0], w.followers()[1]
		if w.cut(third.ID); fate == "dead" {
			third.Kill()
		}
		w.run(interval / 2)
		old := other.Disk.Files.Clone()
		twin := stale.fork(stale.Disk.Files)
		w.seals(4)
		killAll(twin, other)
		newest := other.Disk.Files.Clone()
		w.run(interval / 10) // Their last messages would tell of the twin.
		stale.oust(twin)
		other.restartFrom(old)
		w.cut()
		w.waitsForTheLog()
		other.restartFrom(newest)
		w.seals(3)
	}
}

func TestATwinIsOutlivedOrStopsASealer(t *testing.T) {
	w := running(t, 3)
	leader, p := w.leader(), w.followers()[0]
	p.mayFail = true
	for surveys := 1; p.failure == nil; surveys++ {
		if !p.Ready() || surveys > 4 {
			t.Fatalf("before the twin's survey %d, ready = %v", surveys, p.Ready())
		}
		twin := &wire.Stance{Boot: 1<<63 | 1<<8 | wire.Boot(p.ID.Number()-1), Troubled: true}
		w.Send(p.ID, leader.ID, &wire.Consensus{Kind: wire.Survey, Stance: twin})
		if w.seals(3); surveys < 4 && p.failure != nil {
			t.Fatalf("%d late surveys stopped it", surveys)
		}
	}
	if !errors.Is(p.failure, consensus.ErrTwin) {
		t.Errorf("it ended with %v, want ErrTwin", p.failure)
	}
}

// This is a limit: all but one of the copies of the later roots and marks are destroyed, and that one is away.
func TestOldDisksSignAgainIfAFoundingQuorumHasGoneBackToo(t *testing.T) {
	w := agreeing(t)
	w.run(interval / 2)
	old, before, last := w.copyDisks(), *w.nodes[0], w.nodes[3]
	w.seals(3)
	w.coldStart(old)
	w.Sent, w.mayFork = nil, true
	for _, n := range w.nodes[:3] {
		n.register, n.newestRoot = before.register, before.newestRoot
		n.start()
		n.registered = 0
	}
	w.await("a second root", 10*interval, func() bool { return w.forked != nil })
	last.start()
	last.registered = 0
	w.await("a sealer to stop", 10*interval, w.historyLost)
}

// Nodes come, go and join, and then every sealer returns from an earlier copy of its disk, with one node that
// has gone back as far if there are six. Whatever was signed must keep its root.
func TestRandomOldDisksGiveNoEpochTwoRoots(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		nodes := 5 + int(seed%2)
		w := agreeingOf(t, 3, nodes, seed)
		var copies [][]*sim.Files
		var registers []wire.Register
		for range 1 + w.Rand.IntN(6) {
			for _, n := range w.nodes {
				if !n.down {
					n.down = w.Chance(30)
				} else if w.Chance(50) {
					n.start()
				}
			}
			copies, registers = append(copies, w.copyDisks()), append(registers, w.nodes[0].register)
			if w.run(w.UpTo(5 * interval)); w.Chance(50) && !slices.ContainsFunc(w.nodes[1:nodes], func(n *standIn) bool { return n.down }) {
				// Those that have joined may be keepers by now, and down.
				keepers := w.leader().State().Committee
				if keepers.Has(keepers.Meeting, func(p wire.Peer) bool { return !w.nodes[p.Number()-1].down }) {
					w.admit().start()
				}
			}
		}
		away := slices.DeleteFunc(slices.Clone(w.nodes), func(n *standIn) bool { return !n.down })
		back := max(0, len(copies)-1-w.Rand.IntN(2))
		newest := w.coldStart(copies[back])
		if w.nodes[0].newestRoot = nil; nodes == 6 {
			w.nodes[0].register = registers[back]
		}
		// Those that know least come first.
		startNodes(append(away, w.nodes[0])...)
		w.run(8 * interval)
		startNodes(w.nodes...)
		if want := w.newest + 2; !w.RunUntil(10*interval, func() bool { return w.newest >= want }) {
			w.waitsForTheLog()
			for i, p := range w.sealers {
				p.restartFrom(newest[i])
			}
			w.seals(2)
		}
	})
}
