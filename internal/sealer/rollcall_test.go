package sealer_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

func (w *world) copyDisks() (disks []*sim.Files) {
	for _, p := range w.sealers {
		disks = append(disks, p.Disk.Files.Clone())
	}
	return disks
}

// coldStart stops everything, and starts the sealers alone, from the given disks.
// It returns the disks that they had.
func (w *world) coldStart(disks []*sim.Files) []*sim.Files {
	killAll(w.sealers...)
	had := w.copyDisks()
	for _, n := range w.nodes {
		n.down = true
	}
	for i, p := range w.sealers {
		p.Disk.Files, p.mayFail = disks[i], true
		p.start()
	}
	return had
}

func (w *world) requireHistoryLost() {
	w.Helper()
	w.stalls()
	if !slices.ContainsFunc(w.sealers, func(p *process) bool { return errors.Is(p.failure, sealer.ErrHistoryLost) }) {
		w.Error("no sealer stopped with ErrHistoryLost")
	}
}

// The world fails these tests on a second signature for an epoch.
func TestOldDisksSignNothingBeforeTheNodesReturn(t *testing.T) {
	eachSize(t, func(_ *testing.T, w *world) {
		old, oldRoot := w.copyDisks(), w.nodes[0].witness
		w.seals(4)
		newer := w.coldStart(old)
		w.stalls()
		// One node is as old as the sealers, and two have lost their disks.
		w.nodes[0].witness, w.nodes[1].witness, w.nodes[2].witness = oldRoot, nil, nil
		for _, n := range w.nodes[:3] {
			n.start()
		}
		w.stalls()
		w.nodes[3].start()
		w.requireHistoryLost()

		// With the right disks back, the nodes that kept running go on.
		killAll(w.sealers...)
		for i, p := range w.sealers {
			p.Disk.Files = newer[i]
			p.start()
		}
		w.seals(3)
		w.sealers[0].servesHistory()
	})
}

func TestFirstDisksSignNothingBeforeTheNodesReturn(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 1)
	first := w.copyDisks()
	startAll(w.sealers...)
	w.seals(3)
	w.coldStart(first)
	w.stalls()
	w.nodes[0].start()
	w.requireHistoryLost()
}

// A sealer that never stopped, but was cut off, is as far behind as the old disks.
func TestLaggingSealerDoesNotVouchForOldDisks(t *testing.T) {
	w := running(t, 3)
	lagging := w.followers()[0]
	old := w.copyDisks()
	w.isolate(lagging.ID)
	w.seals(4)
	for _, n := range w.nodes {
		n.down = true
	}
	for i, p := range w.sealers {
		if p != lagging {
			p.kill()
			p.Disk.Files = old[i]
			p.start()
		}
	}
	w.Blocked = nil
	w.stalls()
}

func TestColdStartNeedsEveryNodeThatIsNotLost(t *testing.T) {
	w := running(t, 3)
	w.run(interval / 2)
	w.coldStart(w.copyDisks())
	for _, n := range w.nodes[:3] {
		n.start()
	}
	w.stalls()
	w.nodes[3].start()
	w.seals(2)

	// The word may be given to any one sealer, and covers only those that it names.
	for _, p := range w.sealers {
		w.run(interval / 2)
		p.lost = []wire.Peer{w.nodes[2].id, w.nodes[3].id}
		w.coldStart(w.copyDisks())
		w.nodes[0].start()
		w.stalls()
		w.nodes[1].start()
		w.seals(2)
		p.lost = nil
	}
}

func TestRestartOfOneSealerWaitsForNoNodes(t *testing.T) {
	w := running(t, 3)
	for _, n := range w.nodes[1:] {
		n.down = true
	}
	for _, p := range w.sealers {
		p.kill()
		p.start()
		w.seals(2)
	}
}

func TestStatusDuringARollCallNamesOnlyTheSilent(t *testing.T) {
	w := running(t, 3)
	w.coldStart(w.copyDisks())
	for _, n := range w.nodes[1:] {
		n.start()
	}
	wantDown := func(want ...wire.Peer) {
		t.Helper()
		w.stalls()
		w.run(10 * time.Second)
		if down := ask[*wire.Status](w.leader(), &wire.StatusRequest{}).Down; !slices.Equal(down, want) {
			t.Errorf("down = %v, want %v", down, want)
		}
	}
	wantDown(w.nodes[0].id)
	w.nodes[1].down = true
	follower := w.followers()[0]
	follower.kill()
	wantDown(w.nodes[0].id, w.nodes[1].id, follower.ID)
}
