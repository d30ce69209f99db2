package sealer_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/testing/known"
)

// This file tests a sealer that takes itself for indispensable, though a twin has sealed in its place (R14).

// sealBehindAStaleTwin cuts off the leader and the given nodes beside a dead sealer, while a copy of the leader seals on with the
// third. That one then returns from an old disk to those that were cut off, and the rest stop. It returns the last epoch shown.
func (w *world) sealBehindAStaleTwin(cutOff []*standIn) uint64 {
	stale, dead, other := w.leader(), w.followers()[0], w.followers()[1]
	dead.Kill()
	w.seals(6)
	w.run(interval / 2)
	old, id, nowhere := other.Disk.Files.Clone(), stale.ID, wire.Sealer(9)
	stale.ID = nowhere // Its address goes to the twin.
	w.isolate(nowhere)
	for _, n := range cutOff {
		n.down = true
	}
	twin := w.addSealer(id)
	w.sealers = w.sealers[:3]
	for _, p := range []*process{stale, twin, other} {
		p.Skew, p.mayFail = 0, true
	}
	w.anyClock = true
	twin.restartFrom(stale.Disk.Files)
	w.seals(3)
	twin.kill()
	for _, n := range w.nodes {
		n.down = true
	}
	w.Sent = nil // The seal that the stale one proposed alone is signed, and shown to nobody.
	other.restartFrom(old)
	stale.ID = id
	for _, n := range cutOff {
		n.down = false
		n.resume()
	}
	return w.newest
}

// The world fails this if an epoch is shown with two roots.
func TestAStaleTwinAndAnOldDiskWaitForHalfOfTheNodes(t *testing.T) {
	w := running(t, 3)
	w.sealBehindAStaleTwin(w.nodes[:1])
	w.stalls()
	leader := w.leader()
	w.nodes[1].start()
	w.await("the sealers to stop", 15*interval, func() bool { return errors.Is(leader.failure, sealer.ErrHistoryLost) })
}

func TestAStaleTwinBesideHalfOfTheNodesShowsNoSecondRoot(t *testing.T) {
	w := running(t, 3)
	shownBefore := w.sealBehindAStaleTwin(w.nodes[:2])
	var shown error
	w.Blocked = func(_, _ wire.Peer, m wire.Message) bool {
		notice, ok := m.(*wire.Notice)
		if !ok {
			return false
		}
		root, err := w.key.CheckSignedRoot(notice.SignedRoot)
		if err == nil && root.Epoch <= shownBefore && string(root.Leaf()) != string(w.roots[root.Epoch]) {
			shown = fmt.Errorf("epoch %d has two roots", root.Epoch)
		}
		return true
	}
	w.run(15 * interval)
	known.Bug(t, "stale-twin-beside-half-of-the-nodes", shown)
}
