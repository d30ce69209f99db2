package sealer_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

// This file tests a sealer that has kept running while a twin sealed in its place (R14).
// The world fails each test as soon as a node is shown a second root for an epoch.

// nowhere is the address of a sealer whose own has gone to a twin.
var nowhere = wire.Sealer(9)

// cut isolates each of the peers, and whoever is nowhere.
func (w *world) cut(peers ...wire.Peer) {
	peers = append(peers, nowhere)
	w.Blocked = func(from, to wire.Peer, _ wire.Message) bool {
		return slices.Contains(peers, from) || slices.Contains(peers, to)
	}
}

// fork gives p's address to a twin that starts from a copy of a disk. p runs on, nowhere.
func (p *process) fork(disk *sim.Files) (twin *process) {
	w := p.world
	twin = w.addSealer(p.ID)
	w.sealers = w.sealers[:len(w.sealers)-1]
	w.sealers[slices.Index(w.sealers, p)] = twin
	p.ID, twin.Skew, twin.mayFail = nowhere, p.Skew, true
	twin.restartFrom(disk)
	return twin
}

// oust stops a twin of p, and gives p its address back.
func (p *process) oust(twin *process) {
	twin.kill()
	p.sealers[slices.Index(p.sealers, twin)] = p
	p.ID = twin.ID
}

// forkable returns three running sealers that may stop.
func forkable(t *testing.T) *world {
	w := agreeing(t)
	w.Sent = nil // A seal that a stale sealer proposed alone may be signed, and shown to nobody.
	w.anyClock = true
	for _, p := range w.sealers {
		p.mayFail = true
	}
	return w
}

// sealBehind has a twin of stale seal with other, and stop, while the unaware nodes get no root. Then the remaining
// nodes fall silent, other returns from an old disk, and all cuts heal. The function admitted runs once the twin is.
func (w *world) sealBehind(stale, other *process, unaware []*standIn, admitted func()) {
	w.run(interval / 2)
	old := other.Disk.Files.Clone()
	twin := stale.fork(stale.Disk.Files)
	w.await("the twin to be ready", 10*interval, twin.Ready)
	admitted()
	for _, n := range unaware {
		n.down = true
	}
	w.seals(3)
	for _, n := range w.nodes {
		n.down = true
	}
	killAll(twin, other)
	w.run(interval / 10) // Their last messages would tell of the twin.
	stale.oust(twin)
	other.restartFrom(old)
	w.cut()
	for _, n := range unaware {
		n.down = false
		n.resume()
	}
}

// waitsForTheLastNode requires that no root comes while the only node that knows better is silent, and that it stops the sealers.
func (w *world) waitsForTheLastNode() {
	w.Helper()
	w.stalls()
	w.nodes[3].start()
	w.await("the sealers to stop", 15*interval, w.historyLost)
}

func (w *world) historyLost() bool {
	return slices.ContainsFunc(w.sealers, func(p *process) bool { return errors.Is(p.failure, sealer.ErrHistoryLost) })
}

func TestAStaleTwinBesideADeadSealerWaitsForEveryNode(t *testing.T) {
	for _, unaware := range []int{1, 2, 3} {
		t.Run(fmt.Sprint(unaware, " of 4 know nothing"), func(t *testing.T) {
			w := forkable(t)
			stale, dead, other := w.leader(), w.followers()[0], w.followers()[1]
			dead.Kill()
			w.seals(6)
			w.cut()
			w.sealBehind(stale, other, w.nodes[:unaware], func() {})
			w.waitsForTheLastNode()
		})
	}
}

func TestASealerThatWasGivenUpDoesNotVouchForAStaleTwin(t *testing.T) {
	for _, told := range []bool{true, false} {
		t.Run(fmt.Sprint("it is told: ", told), func(t *testing.T) {
			w := forkable(t)
			stale, third, other := w.leader(), w.followers()[0], w.followers()[1]
			w.inviteSuccessor(third)
			w.cut(third.ID)
			w.seals(6)
			w.sealBehind(stale, other, w.nodes[:3], func() {})
			w.Blocked = func(_, to wire.Peer, m wire.Message) bool {
				_, forLog := m.(*wire.Consensus)
				return !told && forLog && to == third.ID
			}
			w.waitsForTheLastNode()
		})
	}
}

// No sealer is given up here. The third knows of the twin, and has missed its seals.
func TestAStaleTwinThatTakesItsNameBackHasNotKeptRunning(t *testing.T) {
	w := forkable(t)
	stale, third, other := w.leader(), w.followers()[0], w.followers()[1]
	w.cut()
	w.sealBehind(stale, other, w.nodes[:3], func() {
		w.await("the third to be ready", 10*interval, third.Ready)
		w.cut(third.ID)
	})
	w.waitsForTheLastNode()
}

// Sealers die, are given up, run twice and return from old disks, any number at once, while nodes come and go.
func TestRandomTwinsGiveNoEpochTwoRoots(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			randomTwins(newWorld(t, 3, seed))
		})
	}
}

func randomTwins(w *world) {
	w.Sent, w.anyClock = nil, true
	for _, p := range w.sealers {
		p.Skew, p.mayFail = 0, true
	}
	startAll(w.sealers...)
	w.seals(2)
	pick := func() *process { return w.sealers[w.Rand.IntN(len(w.sealers))] }
	meddle := func() {
		switch p := pick(); w.Rand.IntN(8) {
		case 0:
			p.Kill()
		case 1:
			w.inviteSuccessor(p)
			fallthrough
		case 2:
			w.cut(p.ID)
		case 3:
			w.cut()
			startAll(w.sealers...)
		}
		w.run(w.UpTo(5 * interval))
	}
	// A root that no node has kept is not covered while a sealer that holds it runs on.
	kept := func() bool {
		w.run(w.UpTo(interval))
		return w.RunUntil(interval, func() bool {
			return !slices.ContainsFunc(w.sealers, func(p *process) bool { return p.up() && p.State() != nil && p.State().Epoch > w.newest })
		})
	}
	showNodes := func(up func(*standIn) bool) {
		for _, n := range w.nodes {
			if wasDown := n.down; !up(n) {
				n.down = true
			} else if wasDown {
				n.down = false
				n.resume()
			}
		}
	}
	w.cut()
	for range 3 {
		meddle()
		meddle()
		stale := pick()
		if !kept() || !stale.up() || w.historyLost() {
			break
		}
		old := w.copyDisks()
		twin := stale.fork(stale.Disk.Files)
		w.run(w.UpTo(2 * interval))
		showNodes(func(*standIn) bool { return w.Chance(50) })
		meddle()
		if !kept() {
			break
		}
		// The nodes that know least come first.
		showNodes(func(n *standIn) bool { return n.down || w.Chance(10) })
		forgetful := slices.DeleteFunc(slices.Clone(w.sealers), func(p *process) bool { return p == twin || w.Chance(40) })
		killAll(append(forgetful, twin)...)
		w.run(w.UpTo(interval / 10))
		stale.oust(twin)
		for _, p := range forgetful {
			p.restartFrom(old[p.ID.Number()-1])
		}
		if w.Chance(50) {
			w.cut()
		}
		w.run(8 * interval)
		showNodes(func(*standIn) bool { return true })
	}
	w.cut()
	showNodes(func(*standIn) bool { return true })
	stopped := func() bool { return slices.ContainsFunc(w.sealers, func(p *process) bool { return p.failure != nil }) }
	if !stopped() {
		startAll(w.sealers...)
	}
	want := w.newest + 2
	w.await("roots, or a stop", time.Minute, func() bool { return w.newest >= want || stopped() })
}
