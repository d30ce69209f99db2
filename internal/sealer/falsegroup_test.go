package sealer_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

// This file goes past the limits of three keepers: all sealers go back, and so does the one node that kept their entries.

// onOneKeeperOfThree returns a world that has sealed with two nodes of three down.
func onOneKeeperOfThree(t *testing.T, seed uint64) *world {
	w := agreeingOf(t, 3, 3, seed)
	stopNodes(w.nodes[1:]...)
	w.seals(2)
	w.run(interval / 2)
	return w
}

// startBesideAnEmptiedNode stops everything, and starts the first three nodes and the given disks. It returns those before.
func (w *world) startBesideAnEmptiedNode(disks []*sim.Files) []*sim.Files {
	had := w.coldStart(disks)
	w.nodes[0].empty()
	for _, n := range w.nodes[:3] {
		n.start()
		n.registered = 0
	}
	return had
}

// goBackPastNewKeepers lets two nodes become keepers, and starts old disks without them. It returns the newer disks.
func (w *world) goBackPastNewKeepers(lost ...wire.Peer) []*sim.Files {
	old := w.copyDisks()
	w.admit().start()
	w.admit().start()
	w.await("the new keepers", 30*interval, func() bool {
		c := w.leader().State().Committee
		return len(c.Former) == 0 && slices.Contains(c.Keepers, w.nodes[3].id) && slices.Contains(c.Keepers, w.nodes[4].id)
	})
	w.seals(6)
	w.run(w.UpTo(interval))
	killAll(w.sealers...)
	w.run(interval / 10) // Their last messages would tell of the seals.
	w.sealers[0].lost = lost
	return w.startBesideAnEmptiedNode(old)
}

// foundPastNewKeepers has those disks found a group, on the operator's false word that they are the newest.
func (w *world) foundPastNewKeepers() []*sim.Files {
	group := w.nodes[0].register.Mark.Ballot
	newer := w.goBackPastNewKeepers(w.nodes[0].id)
	w.sealers[0].lost = nil
	w.RunUntil(10*interval, func() bool { return group.Less(w.nodes[0].register.Mark.Ballot) })
	return newer
}

const operatorsWord = "the operator's word that no sealer has a newer disk, since the marks of node-1 are gone"

// giveTheWord restarts one sealer with the first node named as lost.
func (w *world) giveTheWord() {
	w.sealers[0].kill()
	w.sealers[0].lost = []wire.Peer{w.nodes[0].id}
	w.sealers[0].start()
}

// giveTheWordIfAsked is giveTheWord if the sealers come to wait for it. They must have their newest disks.
func (w *world) giveTheWordIfAsked() {
	asks := func(p *process) bool {
		return p.up() && strings.Contains(p.Waiting(), "the operator's word that no sealer has a newer disk")
	}
	if want := w.newest + 1; !w.RunUntil(10*interval, func() bool { return w.newest >= want }) && slices.ContainsFunc(w.sealers, asks) {
		w.giveTheWord()
	}
}

func TestOldSealersSignNothingAgainBesideAnEmptiedKeeperOfThree(t *testing.T) {
	t.Parallel()
	w := onOneKeeperOfThree(t, 1)
	newer := w.goBackPastNewKeepers()
	w.waitsFor(operatorsWord)
	w.coldStart(newer)
	startNodes(w.nodes...)
	w.giveTheWordIfAsked()
	w.seals(3)
}

// Every process that runs has just the disk that it has in the test above, so roots come only on the operator's word.
func TestAFullStopOutlastsTheOnlyKeeperThatWasUp(t *testing.T) {
	t.Parallel()
	w := onOneKeeperOfThree(t, 1)
	w.startBesideAnEmptiedNode(w.copyDisks())
	w.waitsFor(operatorsWord)
	w.giveTheWord()
	w.seals(3)
}

func TestAFullStopWaitsBesideAnEmptiedKeeperOfThreeThatWereUp(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := agreeingOf(t, 3, 3, seed)
		w.run(w.UpTo(interval))
		killAll(w.sealers...)
		w.startBesideAnEmptiedNode(w.copyDisks())
		w.waitsFor(operatorsWord)
		w.giveTheWord()
		w.seals(3)
	})
}

// The name is left from a time when that node was away. It is back, with its marks.
func TestANameThatWasLeftInAUnitFileIsNoWordOnAnotherNode(t *testing.T) {
	t.Parallel()
	w := onOneKeeperOfThree(t, 1)
	w.sealers[0].lost = []wire.Peer{w.nodes[2].id}
	w.startBesideAnEmptiedNode(w.copyDisks())
	w.waitsFor(operatorsWord)
}

func TestAFullStopOutlastsAnEmptiedKeeperOfFour(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := agreeingOf(t, 3, 4, seed)
		w.run(w.UpTo(interval))
		killAll(w.sealers...)
		w.startBesideAnEmptiedNode(w.copyDisks())
		w.nodes[3].start()
		w.seals(3)
	})
}

// Every process has just the disk that it has after a full stop of three nodes which empties one.
func TestDisksThatAreAsOldAsTheSilenceOfTwoKeepersSignNothingAgain(t *testing.T) {
	t.Parallel()
	w := agreeingOf(t, 3, 3, 1)
	w.run(interval / 2)
	old := w.copyDisks()
	stopNodes(w.nodes[1:]...)
	w.seals(3)
	killAll(w.sealers...)
	w.run(interval / 10)
	w.startBesideAnEmptiedNode(old)
	w.waitsFor(operatorsWord)
}

func TestRandomFalseGroupsGiveWayToTheNewerDisks(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := onOneKeeperOfThree(t, seed)
		newer := w.foundPastNewKeepers()
		startNodes(w.nodes[3:]...)
		w.await("a sealer to stop", 15*interval, w.historyLost)
		if seed%2 == 0 {
			killAll(w.sealers...)
		}
		for _, i := range w.Rand.Perm(3) {
			w.sealers[i].restartFrom(newer[i])
			w.run(w.UpTo(3 * interval))
		}
		startAll(w.sealers...) // One that met the false group has exited.
		w.giveTheWordIfAsked()
		w.seals(3)
	})
}

func TestNewerDisksSealNothingBesideASecondRoot(t *testing.T) {
	t.Parallel()
	w := onOneKeeperOfThree(t, 1)
	newer := w.foundPastNewKeepers()
	w.Sent, w.mayFork = nil, true
	w.await("a second root", 10*interval, func() bool { return w.forked != nil })
	w.coldStart(newer)
	startNodes(w.nodes...)
	w.stalls()
}

// No disk is old. One machine of three keeps running behind a cut, while the other two seal and then lose their disks.
func TestASealerThatKeptRunningSignsNothingAgainBesideTwoEmptiedMachines(t *testing.T) {
	t.Parallel()
	for _, moment := range []string{"between seals", "before its last entry is kept"} {
		t.Run(moment, func(t *testing.T) {
			t.Parallel()
			w := agreeingOf(t, 3, 3, 1)
			w.run(interval / 2)
			stale, others := w.leader(), w.followers()
			if moment != "between seals" {
				marks := false
				w.Blocked = func(from, to wire.Peer, m wire.Message) bool {
					_, isMark := m.(*wire.KeeperMark)
					marks = marks || isMark && from == stale.ID
					return marks && (from == stale.ID || to == stale.ID)
				}
				w.await("its mark", 2*interval, func() bool { return marks })
			}
			w.isolate(stale.machine()...)
			w.seals(4)
			for _, p := range others {
				p.wipe()
			}
			w.run(interval / 10) // Their last messages would tell of the seals.
			for _, p := range others {
				p.neighbour().empty()
				p.neighbour().start()
				p.neighbour().registered = 0
			}
			w.Blocked = nil
			w.run(interval)
			startAll(others...)
			w.waitsFor("the operator's word that no sealer has a newer disk")
		})
	}
}
