package sealer_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/testing/known"
)

// This file tests whom starting sealers wait for, and the operator's word on those.

// requireLogged runs on until some process has logged text.
func (w *world) requireLogged(story *strings.Builder, text string) {
	w.Helper()
	w.await(fmt.Sprintf("%q in a log", text), 10*time.Second, func() bool { return strings.Contains(story.String(), text) })
}

// The world fails this on a second signature for an epoch.
func TestOldDisksWaitForTheOnlyNodeThatKnowsBetter(t *testing.T) {
	t.Parallel()
	for _, sealers := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(sealers, " sealers"), func(t *testing.T) {
			w := running(t, sealers)
			for _, n := range w.nodes[:3] {
				n.down = true
			}
			old := w.copyDisks()
			w.seals(3)
			var story strings.Builder
			w.Story = &story
			for _, p := range w.sealers {
				p.trustDisk = true // It is about the sealers, and excuses no node.
			}
			w.coldStart(old)
			for _, n := range w.nodes[:3] {
				n.start()
			}
			w.stalls()
			w.requireLogged(&story, "silent=node-4\n")
			w.nodes[3].start()
			w.requireHistoryLost()
		})
	}
}

// An empty node answers like any other, so only the one that stays off must be named.
func TestAFullStopWithAnEmptyNodeAndALostOne(t *testing.T) {
	w := running(t, 3)
	w.run(interval / 2)
	w.sealers[0].lost = []wire.Peer{w.nodes[3].id}
	w.coldStart(w.copyDisks())
	w.nodes[2].witness = nil
	for _, n := range w.nodes[:3] {
		n.start()
	}
	w.seals(2)
}

func TestAFirstStartNeedsMostNodesIfTheyAreNew(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 1)
	first := w.copyDisks()
	w.nodes[3].down = true
	startAll(w.sealers...)
	w.await("the nodes to be registered", 10*time.Second, func() bool {
		s := w.sealers[0].State()
		return s != nil && s.Node(1).BootCount+s.Node(2).BootCount+s.Node(3).BootCount == 3
	})
	for _, n := range w.nodes[:3] {
		n.down = true
	}
	w.nodes[3].start()
	w.seals(2)

	// Most nodes have no root, but they are no longer new.
	w.coldStart(first)
	for _, n := range w.nodes[:3] {
		n.start()
	}
	w.stalls()
}

// The old disk of a leader ends with a seal that the others never got, and replaced.
func TestASealThatWasNeverCommittedIsNotShown(t *testing.T) {
	w := running(t, 3)
	leader := w.leader()
	w.run(interval - 100*time.Millisecond)
	w.isolate(leader.ID)
	w.run(200 * time.Millisecond)
	old, epoch := w.copyDisks(), w.newest
	w.seals(1)
	w.Blocked, w.Sent = nil, nil // The sealers may sign it among themselves.
	w.coldStart(old)
	w.stalls()
	if got := leader.State().Epoch; got != epoch+1 {
		t.Fatalf("the old disks reached epoch %d, want %d", got, epoch+1)
	}
	for _, p := range w.sealers {
		p.refuses(&wire.RootRequest{Epoch: epoch + 1}, wire.Unavailable)
	}
	for _, n := range w.nodes {
		n.start()
	}
	w.requireHistoryLost()
}

// A node whose home restarts quickly enough names its epoch without the root. Here all go on doing so.
func TestANodeThatOnlyNamesItsEpochDoesNotAnswerForANewSeal(t *testing.T) {
	w := running(t, 3)
	leader := w.leader()
	w.run(interval - 100*time.Millisecond)
	w.isolate(leader.ID)
	w.run(200 * time.Millisecond)
	old := w.copyDisks()
	w.seals(1)
	killAll(w.sealers...)
	w.Blocked, w.Sent = nil, nil
	for _, n := range w.nodes {
		n.tamper = func(r *wire.Report) { r.Witness = nil }
	}
	for i, p := range w.sealers {
		p.mayFail = true
		p.restartFrom(old[i])
	}
	w.stalls()
	for _, n := range w.nodes {
		n.tamper = nil
	}
	w.requireHistoryLost()
}

// Each restart waits only until the sealer is ready, which may be before the next seal.
func TestAQuickRollingRestartWaitsForNoNode(t *testing.T) {
	eachSize(t, func(_ *testing.T, w *world) {
		w.nodes[0].down = true
		for range 3 {
			for _, p := range w.sealers {
				p.kill()
				p.start()
				w.await("it to be ready", 5*interval, p.Ready)
			}
		}
		w.seals(2)

		killAll(w.sealers...)
		w.nodes[1].down = true
		startAll(w.sealers...)
		if w.stalls(); slices.ContainsFunc(w.sealers, (*process).Ready) {
			w.Error("a sealer is ready while all wait for a node")
		}
	})
}

func TestEmptiedSealersWaitForTheLongestLog(t *testing.T) {
	w := running(t, 5)
	emptied, newest, behind := w.sealers[:3], w.sealers[3], w.sealers[4]
	behind.kill()
	w.seals(3)
	killAll(w.sealers...)
	var story strings.Builder
	w.Story = &story
	for _, p := range emptied {
		p.wipe()
		p.trustDisk = true
		p.start()
	}
	behind.start()
	w.stalls()
	w.requireLogged(&story, "silent=sealer-4\n")
	newest.start()
	w.seals(3)
	behind.servesHistory()
}

// A sealer of three that restarts needs a silent one's answer, or the word that none will come.
func TestARestartWhileADeadSealerIsReplaced(t *testing.T) {
	w := running(t, 3)
	dead, other := w.followers()[0], w.followers()[1]
	dead.kill()
	w.nodes[0].down = true // It was on the same machine.
	w.seals(2)
	other.kill()
	other.start()
	w.stalls()
	other.kill()
	other.lost = []wire.Peer{dead.ID, w.nodes[0].id}
	other.start()
	w.seals(2)
	other.servesHistory()
}

func TestARestartBesideADeadSealerOfThreeNeedsNoOperator(t *testing.T) {
	w := running(t, 3)
	dead, other := w.followers()[0], w.followers()[1]
	dead.kill()
	w.seals(4)
	other.kill()
	other.start()
	var shown error
	if want := w.newest + 2; !w.RunUntil(time.Minute, func() bool { return w.newest >= want }) {
		shown = errors.New("two sealers of three run, and nothing is sealed")
	}
	known.Bug(t, "restart-beside-a-silent-sealer", shown)
}
