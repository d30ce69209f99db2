package sealer_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file tests that no sealer misses a retirement, whether it keeps running or starts in the middle of one.

// hasSuccession reports whether any sealer has heard of one.
func (w *world) hasSuccession() bool {
	return slices.ContainsFunc(w.sealers, func(p *process) bool { return p.up() && p.Seats.Successions() > 0 })
}

// offerReplacement offers the change for a while, and reports whether it has come about.
func (w *world) offerReplacement(retired *process, limit time.Duration) bool {
	_, amendment := replacement(retired.ID)
	retired.mayFail = true
	for deadline := w.Now() + limit; w.Now() < deadline; {
		if w.offer(amendment); w.RunUntil(200*time.Millisecond, w.hasSuccession) {
			return true
		}
	}
	return false
}

func TestNoSealerIsRetiredBehindTheBackOfOneThatRuns(t *testing.T) {
	t.Parallel()
	for _, sealers := range []int{3, 5} {
		w := agreeingOf(t, sealers, 4, 1)
		victim, retired := w.followers()[0], w.followers()[1]
		w.isolate(victim.ID)
		before := w.newest
		if w.offerReplacement(retired, 30*time.Second) {
			t.Fatalf("one of %d was retired while another was cut off; the lie then gives: %v", sealers, w.lieTo(victim, retired))
		}
		if sealers == 5 && w.newest < before+10 {
			t.Errorf("the other three have sealed only %d epochs meanwhile", w.newest-before)
		}
		w.Blocked = nil
		w.await("the succession", 10*interval, w.hasSuccession)
		w.seals(3)
	}
}

// The victim hears nothing from the moment of its promise. Then it keeps running, or starts again and hears only the keepers,
// none of which has a root with the succession.
func TestASealerThatHasPromisedFollowsTheLeavingOneNoFurther(t *testing.T) {
	t.Parallel()
	for _, fate := range []string{"keeps running", "restarts", "is emptied"} {
		t.Run(fate, func(t *testing.T) {
			t.Parallel()
			w := agreeingOf(t, 5, 4, 1)
			victim, retired := w.followers()[0], w.followers()[1]
			promised := false
			w.Blocked = func(from, to wire.Peer, m wire.Message) bool {
				if r, ok := m.(*wire.Relay); ok && from == victim.ID && r.Amendment != nil && r.Amendment.Parting != nil {
					promised = true
					return false
				}
				_, isNotice := m.(*wire.Notice)
				return promised && (isNotice || to == victim.ID && from.IsSealer() || from == victim.ID && to.IsSealer())
			}
			if !w.offerReplacement(retired, 10*time.Second) {
				t.Fatal("there is no succession")
			}
			switch fate {
			case "restarts":
				victim.kill()
			case "is emptied":
				victim.wipe()
			}
			victim.start()
			if err := w.lieTo(victim, retired); err != nil || victim.Seats.Successions() > 0 {
				t.Fatalf("it has heard of %d successions, and the lie gives: %v", victim.Seats.Successions(), err)
			}
			w.Blocked = nil
			w.await("it to return", 10*interval, func() bool { return victim.Ready() && victim.State().Epoch >= w.newest })
		})
	}
}

func TestTheLeadersSeatIsHandedOverWithinAnEpoch(t *testing.T) {
	t.Parallel()
	for _, sealers := range []int{3, 5} {
		w := agreeingOf(t, sealers, 4, 1)
		began := w.Now()
		w.longestGap = 0
		if !w.offerReplacement(w.leader(), interval) {
			t.Fatalf("there is no succession among %d", sealers)
		}
		t.Logf("among %d it took %v", sealers, w.Now()-began)
		w.seals(3)
		w.gapAtMost(2 * interval)
	}
}

// One of three dies while another is leaving. The third goes on with that one only on its own operator's word.
func TestADeathDuringAReplacementAmongThreeNeedsTheOperator(t *testing.T) {
	w := agreeing(t)
	third, dead, retired := w.leader(), w.followers()[0], w.followers()[1]
	dead.kill()
	if w.offerReplacement(retired, 10*time.Second) {
		t.Fatal("there is a succession")
	}
	w.waitsFor(dead.ID.String())
	third.kill()
	third.lost = []wire.Peer{dead.ID}
	third.start()
	w.await("the third to be ready", 10*interval, func() bool { return third.State() != nil })
	successor := w.seatSuccessor(retired, third)
	retired.kill()
	successor.Skew = 0
	successor.start()
	w.seals(3)
}
