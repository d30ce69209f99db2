package sealer_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/testing/known"
)

// This file shows how two sealers that have gone back at once can still give an epoch two roots.

// The network has one process for each name, so the two sides of the cut run in turn.
func TestCopiesOfTwoRunningMachinesGiveNoEpochTwoRoots(t *testing.T) {
	w := forkable(t)
	w.mayFork = true
	w.run(interval / 2)
	a, b, third := w.leader(), w.followers()[0], w.followers()[1]
	copied := w.nodes[:2] // They are on the machines of a and b.
	originals := []standIn{*copied[0], *copied[1]}
	w.cut()
	twinA, twinB := a.fork(a.Disk.Files), b.fork(b.Disk.Files)
	for _, n := range copied {
		n.start()
	}
	w.seals(3)

	killAll(twinA, twinB)
	w.cut(third.ID, w.nodes[2].id, w.nodes[3].id)
	for _, n := range copied {
		n.down = true
	}
	w.run(interval / 10) // Their last messages would tell of the copies.
	a.oust(twinA)
	b.oust(twinB)
	for i, n := range copied {
		originals[i].runs = n.runs
		*n = originals[i]
		n.resume()
	}
	w.run(5 * interval)
	known.Bug(t, "copied-majority-signs-twice", w.forked)
}

func TestARootThatNoNodeHadKeptIsNotShownOnceItIsReplaced(t *testing.T) {
	t.Parallel()
	for _, underWay := range []bool{false, true} {
		t.Run(fmt.Sprint("its notice is under way: ", underWay), func(t *testing.T) {
			w := forkable(t)
			w.mayFork = true
			w.run(interval / 2)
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

			// One node answers the roll call, and gets no root after it.
			w.Blocked = func(from, to wire.Peer, m wire.Message) bool {
				_, isNotice := m.(*wire.Notice)
				return from == nowhere || isNotice && to == late.id
			}
			other.kill()
			twin := stale.fork(old[stale.ID.Number()-1])
			other.restartFrom(old[other.ID.Number()-1])
			w.seals(2)

			stale.oust(twin)
			w.isolate(stale.ID, late.id)
			if underWay {
				late.receive(stale.ID, held)
			}
			w.run(5 * interval)
			known.Bug(t, "unkept-root-is-shown-late", w.forked)
		})
	}
}

// The promises except these: every copy of the later roots is destroyed, or the operator says so.
func TestOldDisksSignAgainOnlyOnceTheLastNodeWithALaterRootIsGone(t *testing.T) {
	t.Parallel()
	for _, named := range []bool{false, true} {
		t.Run(fmt.Sprint("it is named as lost: ", named), func(t *testing.T) {
			w := forkable(t)
			w.run(interval / 2)
			old, oldRoot, last := w.copyDisks(), w.newestRoot, w.nodes[3]
			w.seals(3)
			w.run(interval / 2)
			laterRoot := last.witness
			w.coldStart(old)
			for _, n := range w.nodes[:3] {
				n.witness = oldRoot
				n.start()
				n.registered = 0
			}
			w.stalls()

			if w.mayFork = true; named {
				w.sealers[0].kill()
				w.sealers[0].lost = []wire.Peer{last.id}
				w.sealers[0].start()
			} else {
				last.witness = oldRoot
				last.start()
				last.registered = 0
			}
			w.await("a second root", 10*interval, func() bool { return w.forked != nil })

			last.witness = laterRoot
			last.start()
			last.registered = 0
			w.await("a sealer to stop", 10*interval, func() bool {
				return slices.ContainsFunc(w.sealers, func(p *process) bool { return errors.Is(p.failure, sealer.ErrHistoryLost) })
			})
		})
	}
}
