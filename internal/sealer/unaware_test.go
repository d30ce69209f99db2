package sealer_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/commitment/committest"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

// This file has old disks and stale twins meet the nodes and sealers that know least (R14).
// The world fails each test as soon as an epoch is signed or shown with a second root.

// resumesWith requires roots once all run. Sealers may first ask for the log, and then get the sets of disks in turn.
func (w *world) resumesWith(sets ...[]*sim.Files) {
	w.Helper()
	w.cut()
	startAll(w.sealers...)
	startNodes(w.nodes...)
	for _, disks := range sets {
		if want := w.newest + 2; w.RunUntil(15*interval, func() bool { return w.newest >= want }) {
			break
		}
		w.waitsForTheLog()
		for i, p := range w.sealers {
			p.restartFrom(disks[i])
		}
	}
	w.seals(2)
}

func TestOldDisksGiveNoEpochThatANewcomerSawASecondRoot(t *testing.T) {
	t.Parallel()
	for name, arrive := range map[string]func(*world){
		"it joins":                       func(w *world) { w.seals(4); w.admit() },
		"it joins before the first seal": func(w *world) { w.admit() },
		"it is a late founder":           func(w *world) { stopNodes(w.nodes[3]); w.seals(4) },
	} {
		for company := range 3 {
			t.Run(fmt.Sprint(name, ", beside ", company), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t, 3, 1)
				w.hideRoots()
				old := w.copyDisks()
				startAll(w.sealers...)
				if arrive(w); w.newest > 0 {
					old = w.copyDisks()
				}
				last := len(w.nodes) - 1
				stopNodes(w.nodes[company:last]...)
				w.nodes[last].start()
				w.run(5 * interval)
				newer := w.coldStart(old)
				startNodes(w.nodes[company:last]...)
				w.run(10 * interval)
				w.resumesWith(newer)
			})
		}
	}
}

func (n *standIn) empty() { n.register, n.newestRoot = wire.Register{}, nil }

// The old disks know the last node as silent. It came back, and only it and some that then forget kept the later entries.
func TestNoLostOrEmptyNodeAnswersForOneThatWasAway(t *testing.T) {
	t.Parallel()
	for _, size := range []struct{ nodes, forget int }{{4, 1}, {4, 2}, {5, 1}, {5, 2}, {6, 3}, {9, 4}} {
		for _, fate := range []string{"named as lost", "emptied", "emptied, beside first disks"} {
			t.Run(fmt.Sprint(size.forget, " of ", size.nodes, " ", fate), func(t *testing.T) {
				t.Parallel()
				w := newWorldOf(t, newRegistry(t, committest.Small(), 3, size.nodes, 4), 1)
				forgetful, unaware, away := w.nodes[:size.forget], w.nodes[size.forget:size.nodes-1], w.nodes[size.nodes-1]
				w.hideRoots()
				old := w.copyDisks()
				startAll(w.sealers...)
				if fate == "emptied, beside first disks" {
					w.await("the first mark", 5*interval, func() bool { return unaware[0].register.Mark.Index != 0 })
				} else {
					w.seals(4)
					stopNodes(away)
					w.seals(6)
					old = w.copyDisks()
					away.start()
				}
				stopNodes(unaware...)
				w.seals(4)
				for _, n := range forgetful {
					if n.empty(); fate == "named as lost" {
						for _, p := range w.sealers {
							p.lost = append(p.lost, n.id)
						}
					}
				}
				newer := w.coldStart(old)
				if startNodes(unaware...); fate != "named as lost" {
					startNodes(forgetful...)
				}
				w.waitsFor(fmt.Sprint("1 more of the keepers ", away.id, ", since the marks of node-1"))
				startNodes(w.nodes...)
				w.waitsForTheLog()
				w.coldStart(newer)
				startNodes(w.nodes...)
				// One keeper without a mark needs no operator. Those that stopped at the first mark may have none either.
				if slices.ContainsFunc(w.nodes[1:], func(n *standIn) bool { return n.register.Mark.Index == 0 }) {
					w.giveTheWordIfAsked()
				}
				w.seals(2)
			})
		}
	}
}

// One sealer has run all along, so two keepers of four cannot have kept anything without its knowledge.
func TestAMachineIsEmptiedBesideADeadOne(t *testing.T) {
	w := agreeing(t)
	dead, emptied := w.followers()[0], w.followers()[1]
	dead.kill()
	stopNodes(w.nodes[0])
	w.seals(3)
	emptied.wipe()
	w.nodes[1].empty()
	emptied.start()
	w.resumesWithin(10 * time.Second)
}

func TestAFullStopWithAnEmptyNodeAndADeadOneOfSix(t *testing.T) {
	t.Parallel()
	w := agreeingOf(t, 3, 6, 1)
	w.run(interval / 2)
	w.coldStart(w.copyDisks())
	w.nodes[0].empty()
	startNodes(w.nodes[:5]...)
	w.resumesWithin(10 * time.Second)
}

// The first founder's mark reaches one keeper. The other two that are up have then forgotten nothing.
func TestAFirstStartOutlastsAHalfMarkedBase(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 1)
	stopNodes(w.nodes[3])
	w.Blocked = func(_, to wire.Peer, m wire.Message) bool {
		_, marks := m.(*wire.KeeperMark)
		return marks && to != w.nodes[0].id
	}
	startAll(w.sealers...)
	w.run(5 * interval)
	w.Blocked = nil
	w.seals(2)
}

// The last node has never run. Each attempt gets its promises, and leaves some keepers without its mark.
func TestAFirstStartOutlastsRestartsOfTheSealers(t *testing.T) {
	t.Parallel()
	for _, size := range []struct{ nodes, marked int }{{4, 0}, {4, 1}, {4, 2}, {5, 1}, {5, 2}, {9, 2}} {
		t.Run(fmt.Sprint(size.marked, " of ", size.nodes), func(t *testing.T) {
			t.Parallel()
			w := newWorldOf(t, newRegistry(t, committest.Small(), 3, size.nodes, 4), 1)
			stopNodes(w.nodes[size.nodes-1])
			w.Blocked = func(_, to wire.Peer, m wire.Message) bool {
				_, marks := m.(*wire.KeeperMark)
				return marks && !to.IsSealer() && to.Number() > size.marked
			}
			for range 3 {
				startAll(w.sealers...)
				w.run(3 * interval)
				killAll(w.sealers...)
			}
			w.run(interval)
			w.Blocked = nil
			startAll(w.sealers...)
			w.seals(2)
		})
	}
}

func TestAFullStopWithAnEmptyNodeAndALostOne(t *testing.T) {
	w := running(t, 3)
	w.run(interval / 2)
	w.sealers[0].lost = []wire.Peer{w.nodes[3].id}
	w.coldStart(w.copyDisks())
	w.nodes[2].empty()
	startNodes(w.nodes[:3]...)
	w.seals(2)
}

// The follower hears all but the log. Of the two that committed an epoch, one dies and the other forgets it.
func TestALaggingSealerAdmitsNoOther(t *testing.T) {
	w := running(t, 3)
	w.hideRoots()
	leader, third, lagging := w.leader(), w.followers()[0], w.followers()[1]
	old := leader.Disk.Files.Clone()
	w.Blocked = func(_, to wire.Peer, m wire.Message) bool { return to == lagging.ID && isRaft(m) }
	w.seals(1)
	third.kill()
	w.run(4 * interval)
	leader.restartFrom(old)
	w.Blocked = nil
	w.waitsForTheLog()
	third.start()
	w.seals(3)
}

// The leader last knew the third as dead, and is cut off while that one seals.
func TestOneSealerAdmitsNoOtherOnceTheThirdHasBeenBack(t *testing.T) {
	w := running(t, 3)
	w.hideRoots()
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
	w.Blocked = nil
	w.waitsForTheLog()
	third.start()
	w.seals(3)
}

// The followers restart beside a leader with an uncommitted seal, which then dies for good.
func TestRestartedSealersOutliveTheOnlyHolderOfASeal(t *testing.T) {
	w := running(t, 5)
	leader, rest := w.leader(), w.followers()
	w.run(interval - 100*time.Millisecond)
	w.Blocked = func(_, _ wire.Peer, m wire.Message) bool { return isRaft(m) }
	w.run(200 * time.Millisecond)
	killAll(rest...)
	startAll(rest[:3]...)
	w.run(time.Second)
	leader.kill()
	w.Blocked = nil
	w.seals(3)
}

// Sealers die, are cut off, run twice and return from old disks, any number at once, while nodes come and go.
func TestRandomTwinsGiveNoEpochTwoRoots(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := agreeingOf(t, 3, 4, seed)
		w.anyClock = true
		for _, p := range w.sealers {
			p.mayFail = true
		}
		w.cut()
		for range 3 {
			w.troubleASealer()
			w.troubleASealer()
			if stale := w.sealers[w.Rand.IntN(3)]; stale.up() {
				w.returnAfterATwin(stale)
			}
		}
		w.resumesWith()
	})
}

func (w *world) troubleASealer() {
	switch p := w.sealers[w.Rand.IntN(3)]; w.Rand.IntN(8) {
	case 0:
		p.Kill()
	case 1, 2:
		w.cut(p.ID)
	case 3:
		w.cut()
		startAll(w.sealers...)
	}
	w.run(w.UpTo(6 * interval))
}

func (w *world) returnAfterATwin(stale *process) {
	showNodes := func(up func(*standIn) bool) {
		for _, n := range w.nodes {
			wasDown := n.down
			if n.down = !up(n); wasDown && !n.down {
				n.resume()
			}
		}
	}
	old := w.copyDisks()
	twin := stale.fork(stale.Disk.Files)
	w.run(w.UpTo(2 * interval))
	showNodes(func(*standIn) bool { return w.Chance(50) })
	w.troubleASealer()

	// The nodes that know least come first.
	showNodes(func(n *standIn) bool { return n.down || w.Chance(10) })
	forgetful := slices.DeleteFunc(slices.Clone(w.sealers), func(p *process) bool { return p == twin || w.Chance(40) })
	killAll(append(forgetful, twin)...)
	newer := w.copyDisks()
	w.run(w.UpTo(interval / 10))
	stale.oust(twin)
	for _, p := range forgetful {
		p.restartFrom(old[p.ID.Number()-1])
	}
	if w.Chance(50) {
		w.cut()
	}
	w.run(8 * interval)
	w.resumesWith(newer)
}
