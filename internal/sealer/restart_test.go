package sealer_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/keeper"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

// This file tests that roots resume, and what sealers wait for when they cannot (R14).

func TestAFullStopNeedsOnlyMostSealers(t *testing.T) {
	t.Parallel()
	for _, sealers := range []int{1, 3, 5} {
		w := agreeingOf(t, sealers, 4, 1)
		killAll(w.sealers...)
		if startAll(w.sealers[:sealers/2]...); sealers > 1 {
			w.waitsFor("sealing waits for 1 more of the sealers ")
		}
		w.sealers[sealers/2].start()
		w.resumesWithin(5 * time.Second)
		w.sealers[0].servesHistory()
	}
}

func TestOneDiskWithTheLogIsEnough(t *testing.T) {
	eachSize(t, func(_ *testing.T, w *world) {
		w.run(interval / 2)
		killAll(w.sealers...)
		for _, p := range w.sealers[1:] {
			p.wipe()
			p.start()
		}
		w.waitsForTheLog()
		w.sealers[0].start()
		w.seals(4)
		w.sealers[1].servesHistory()
	})
}

// The founder loses its disk at the moment at which an emptied sealer has stored its snapshot.
func TestASealerThatHasTheLogHasTheOldRoots(t *testing.T) {
	w := agreeing(t)
	w.seals(3)
	w.run(interval / 2)
	killAll(w.sealers...)
	founder, heir := w.sealers[0], w.sealers[1]
	heir.wipe()
	w.sealers[2].wipe()
	startAll(w.sealers...)
	w.await("the snapshot", 5*interval, func() bool { _, err := heir.fs().Stat(dataDir + "/raft/log"); return err == nil })
	founder.wipe()
	founder.start()
	w.seals(tallyEpochs)
	w.run(interval / 4)
	heir.servesHistory()
}

func TestEmptiedSealersWaitForTheLongestLog(t *testing.T) {
	w := running(t, 5)
	emptied, newest, behind := w.sealers[:3], w.sealers[3], w.sealers[4]
	behind.kill()
	w.seals(3)
	killAll(w.sealers...)
	for _, p := range emptied {
		p.wipe()
		p.start()
	}
	behind.start()
	w.waitsForTheLog()
	newest.start()
	w.seals(3)
	behind.servesHistory()
}

func TestTwoSealersRestartInTurnBesideADeadMachine(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*world, *process){
		"its process is killed":         func(_ *world, p *process) { p.Kill() },
		"it is silent":                  func(_ *world, p *process) { p.kill() },
		"its successor has not started": func(w *world, p *process) { p.kill(); w.seatSuccessor(p, w.leader()) },
	} {
		for seat := range 3 {
			t.Run(fmt.Sprint(name, " in seat ", seat), func(t *testing.T) {
				t.Parallel()
				w := agreeingOf(t, 3, 4, 1)
				others := slices.Delete(slices.Clone(w.sealers), seat, seat+1)
				stopNodes(w.nodes[0])
				end(w, w.sealers[seat])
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
				w.resumesWithin(10 * time.Second)
				others[0].servesHistory()

				third := w.sealers[seat]
				if len(w.sealers) > 3 {
					third = w.sealers[3]
					third.Skew = 0
				}
				third.start()
				w.await("the third to be ready", 10*interval, third.Ready)
				others[0].kill()
				w.seals(3)
			})
		}
	}
}

func TestTwoSealersOfFiveRestartBesideADeadMachine(t *testing.T) {
	w := running(t, 5)
	stopNodes(w.nodes[3])
	killAll(w.sealers[0], w.sealers[1], w.sealers[4])
	startAll(w.sealers[:2]...)
	w.seals(3)
}

// A founding needs three keepers, so that one of them may have gone back.
func TestARestartBesideADeadMachineOfThreeNeedsItsNodeNamed(t *testing.T) {
	t.Parallel()
	for _, told := range []string{"the one that restarts", "first the one with the log"} {
		w := agreeingOf(t, 3, 3, 1)
		leader, dead, other := w.leader(), w.followers()[0], w.followers()[1]
		dead.kill()
		stopNodes(w.nodes[0])
		w.seals(4)
		other.wipe()
		other.start()
		w.waitsFor("sealing waits for 1 more of the keepers node-1")
		if got := leader.AwaitedKeepers(); len(got) != 1 || got[0].ID != w.nodes[0].id {
			t.Errorf("the awaited keepers are %v, want node-1", got)
		}
		if told == "first the one with the log" {
			// A retired sealer could say as much, so the one that restarts needs its own operator's word.
			leader.kill()
			leader.lost = []wire.Peer{w.nodes[0].id}
			leader.start()
			w.waitsFor(fmt.Sprint("1 more of the keepers node-1, before ", other.ID, " can trust that no sealer was replaced"))
		}
		other.kill()
		other.lost = []wire.Peer{w.nodes[0].id}
		other.start()
		w.resumesWithin(10 * time.Second)
	}
}

func TestTheWordThatKeepersAreLostCoversOnlyThoseNamed(t *testing.T) {
	w := agreeing(t)
	for _, p := range w.sealers {
		w.run(interval / 2)
		for _, other := range w.sealers {
			other.lost = []wire.Peer{w.nodes[3].id}
		}
		w.coldStart(w.copyDisks())
		w.nodes[0].start()
		w.waitsFor("1 more of the keepers node-2,node-3")
		w.nodes[1].start()
		w.waitsFor("1 more of the keepers node-3, since the marks of node-4 are gone")
		p.kill()
		p.lost = append(p.lost, w.nodes[2].id)
		p.start()
		w.seals(2)
	}
}

// Each restart waits only until the sealer is ready, which may be before the next seal. Too few keepers are up for a founding.
func TestAQuickRollingRestartNeedsNoFounding(t *testing.T) {
	eachSize(t, func(_ *testing.T, w *world) {
		stopNodes(w.nodes[:2]...)
		w.Distance = 75 * time.Millisecond
		for range 3 {
			for _, p := range w.sealers {
				p.kill()
				p.start()
				w.await("it to be ready", 5*interval, p.Ready)
			}
		}
		w.seals(2)
	})
}

// Until the second entry of a swap is committed, the group needs both sealers that did not restart.
func TestASealerIsNotReadyBeforeItsSwapIsComplete(t *testing.T) {
	w := running(t, 3)
	restarted, slow := w.followers()[0], w.followers()[1]
	completes := func(e *raftpb.Entry) bool { return e.GetType() == raftpb.EntryConfChangeV2 && len(e.GetData()) == 0 }
	w.Blocked = func(_, to wire.Peer, m wire.Message) bool {
		var r raftpb.Message
		c, ok := m.(*wire.Consensus)
		return ok && to == slow.ID && proto.Unmarshal(c.Raft, &r) == nil && slices.ContainsFunc(r.GetEntries(), completes)
	}
	restarted.kill()
	restarted.start()
	if w.RunUntil(interval, restarted.Ready) || restarted.State() == nil {
		t.Fatalf("it has the state: %v; it is not ready because: %v", restarted.State() != nil, restarted.Unready())
	}
	w.Blocked = nil
	w.await("it to be ready", interval, restarted.Ready)
}

func TestAFirstStartNeedsAFoundingQuorum(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 1)
	stopNodes(w.nodes[2:]...)
	startAll(w.sealers...)
	w.waitsFor("sealing waits for 1 more of the keepers node-3,node-4")
	w.nodes[2].start()
	w.seals(2)
}

func TestRootsGoOnWithTwoNodesDown(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{3, 4, 5} {
		w := agreeingOf(t, 3, nodes, 1)
		w.longestGap = 0
		stopNodes(w.nodes[:2]...)
		w.seals(6)
		w.gapAtMost(interval + 700*time.Millisecond)
	}
}

func TestNothingIsSignedOrAmendedWhileTheKeepersAreAway(t *testing.T) {
	w := agreeing(t)
	w.run(interval / 2)
	stopNodes(w.nodes[1:]...)
	epoch := w.newest
	w.offer(wire.Amendment{Pin: []uint64{2}})
	w.waitsFor("sealing waits for 2 more of the keepers node-2,node-3,node-4")
	for _, p := range w.sealers {
		if state := p.State(); state.Epoch != epoch || len(state.Pins) > 0 {
			t.Errorf("%v has applied epoch %d and the pins %v", p.ID, state.Epoch, state.Pins)
		}
	}
	w.nodes[1].start()
	w.resumesWithin(3 * time.Second)
	if pins := w.leader().State().Pins; len(pins) != 1 {
		t.Errorf("the pins are %v, want the one that was held back", pins)
	}
}

// Sealer i and nodes i, i+3 and i+6 are in one site, and the sites are 150 ms apart.
func TestASiteIsCutOffAndAnotherMachineLosesPower(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := agreeingOf(t, 3, 9, seed)
		w.Distance = 75 * time.Millisecond
		site := int(seed % 3)
		w.isolate(w.sealers[site].ID, w.nodes[site].id, w.nodes[site+3].id, w.nodes[site+6].id)
		w.run(w.UpTo(5 * interval))
		machine := (site + 1 + w.Rand.IntN(2)) % 3
		w.sealers[machine].kill()
		stopNodes(w.nodes[machine])
		w.run(2 * time.Second)
		w.sealers[machine].start()
		w.nodes[machine].start()
		w.resumesWithin(10 * time.Second)
	})
}

func TestSomeMachinesNeverReturnFromAPowerCut(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := agreeingOf(t, 3, []int{9, 40}[seed%2], seed)
		w.Distance = 75 * time.Millisecond
		w.run(w.UpTo(interval))
		killAll(w.sealers...)
		stopNodes(w.nodes...)
		w.run(time.Second)
		startAll(w.sealers[1:]...)
		startNodes(w.nodes[(len(w.nodes)+9)/10:]...)
		w.resumesWithin(10 * time.Second)
	})
}

func TestKeepersThatLeaveAreExchanged(t *testing.T) {
	t.Parallel()
	w := agreeingOf(t, 3, 60, 1)
	first := w.leader().State().Committee.Keepers
	w.longestGap = 0
	for _, p := range first {
		stopNodes(w.nodes[p.Number()-1])
		w.run(time.Second)
	}
	w.gapAtMost(interval + 100*time.Millisecond)
	w.seals(4)
	if now := w.leader().State().Committee.All(); len(now) != len(first) || slices.ContainsFunc(now, func(p wire.Peer) bool { return slices.Contains(first, p) }) {
		t.Errorf("the keepers are %v, after %v have left", now, first)
	}
	killAll(w.sealers...)
	startAll(w.sealers...)
	w.resumesWithin(5 * time.Second)
}

// withoutAFifthKeeper returns a world of five nodes whose last two are down, and one of which was dropped for that.
func withoutAFifthKeeper(t *testing.T, seed uint64) *world {
	w := agreeingOf(t, 3, 5, seed)
	stopNodes(w.nodes[3:]...)
	w.await("a keeper to be dropped", 10*interval, func() bool { return len(w.leader().State().Committee.All()) == 4 })
	w.seals(2)
	return w
}

func TestADroppedKeeperThatReturnsIsTakenBack(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := withoutAFifthKeeper(t, seed)
		if leader := w.leader(); seed%2 == 0 { // The others too have asked it in vain.
			leader.kill()
			w.seals(2)
			leader.start()
		}
		startNodes(w.nodes[3:]...)
		w.seals(5)
		stopNodes(w.nodes[:2]...)
		w.followers()[0].kill()
		w.seals(5)
	})
}

func TestADroppedKeeperThatReportsButMarksNothingStaysOut(t *testing.T) {
	t.Parallel()
	w := withoutAFifthKeeper(t, 1)
	dropped := w.leader().State().Committee
	w.Blocked = func(_, to wire.Peer, m wire.Message) bool {
		return keeper.IsRequest(m) && !to.IsSealer() && !slices.Contains(dropped.Keepers, to)
	}
	startNodes(w.nodes[3:]...)
	if w.seals(10); w.leader().State().Committee.Version != dropped.Version {
		t.Errorf("the keepers went from %v to %v", dropped, w.leader().State().Committee)
	}
}

func TestASealerThatIsOnlyCutOffGoesOnWithEitherOfTheOthers(t *testing.T) {
	w := running(t, 3)
	leader, cut := w.leader(), w.followers()[0]
	stopNodes(w.nodes[0])
	w.isolate(cut.ID)
	w.seals(30)
	w.isolate(leader.ID)
	w.seals(3)
}

func TestALeaderThatReachesNoKeeperGoesOnByItsFollowersWord(t *testing.T) {
	w := running(t, 3)
	leader := w.leader()
	w.Blocked = func(from, to wire.Peer, _ wire.Message) bool { return from == leader.ID && !to.IsSealer() }
	w.seals(5)
}

func TestSlowDisksDelayAFoundingAndDoNotPreventIt(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := agreeingOf(t, 3, 4, seed)
		killAll(w.sealers...)
		for _, p := range w.sealers {
			p.Disk.SyncTime = time.Second + w.UpTo(time.Second)
			p.start()
		}
		w.await("a root", time.Minute, func() bool { return w.newest > 6 })
	})
}

// Sealers are killed and cut off, and one at a time returns from an old disk. The nodes hide
// their roots. No epoch may be signed twice, and no revocation that any sealer has applied may be lost.
func TestRandomDeathsLoseNothing(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) { randomDeaths(newWorld(t, 3, seed)) })
}

func randomDeaths(w *world) {
	w.hideRoots()
	w.anyClock = true
	startAll(w.sealers...)
	w.seals(2)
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

// This is a limit. Roots stop until the dead machine returns, or its node is named as lost.
func TestARestartBesideADeadMachineOfThreeWaitsUntilThatReturns(t *testing.T) {
	t.Parallel()
	w := agreeingOf(t, 3, 3, 1)
	dead, other := w.followers()[0], w.followers()[1]
	dead.kill()
	stopNodes(w.nodes[0])
	w.seals(4)
	other.kill()
	other.start()
	w.waitsFor("1 more of the keepers node-1")
	dead.start()
	w.nodes[0].start()
	w.resumesWithin(10 * time.Second)
}

// The first two machines see just what they see in the test above, and here they must wait.
func TestAnOldMachineWaitsBesideADeadOneOfThree(t *testing.T) {
	t.Parallel()
	w := agreeingOf(t, 3, 3, 1)
	first, second, third := w.leader(), w.followers()[0], w.followers()[1]
	w.isolate(third.ID, w.nodes[2].id)
	w.seals(4)
	w.run(interval / 2)
	old, register, newestRoot := second.Disk.Files.Clone(), w.nodes[1].register, w.nodes[1].newestRoot
	w.isolate(first.ID, w.nodes[0].id)
	w.seals(3)
	killAll(second, third)
	stopNodes(w.nodes[1:]...)
	w.run(interval / 10) // Their last messages would tell of the seals.
	w.Blocked, w.nodes[1].register, w.nodes[1].newestRoot = nil, register, newestRoot
	w.nodes[1].start()
	second.restartFrom(old)
	w.waitsFor("1 more of the keepers node-3")
	third.start()
	w.nodes[2].start()
	w.seals(3)
}

func TestRestartsGoOnBesideASealerThatReachedOnlyTheFollower(t *testing.T) {
	w := agreeing(t)
	leader, other, third := w.leader(), w.followers()[0], w.followers()[1]
	third.Kill()
	w.seals(5)
	w.Blocked = func(from, to wire.Peer, _ wire.Message) bool {
		return from == third.ID && to == leader.ID || from == leader.ID && to == third.ID
	}
	third.start()
	w.run(interval / 4)
	third.kill()
	w.seals(5)
	for _, p := range []*process{other, leader} {
		p.kill()
		p.start()
		w.await("it to be ready", 5*interval, p.Ready)
	}
	w.seals(2)
}

func TestASealerThatNeverReachesTheLeaderDelaysNoRoot(t *testing.T) {
	w := agreeing(t)
	third := w.followers()[0]
	third.kill()
	w.Blocked = func(from, to wire.Peer, _ wire.Message) bool {
		leads := func(p *process) bool { return p.up() && p.Leading() && (p.ID == from || p.ID == to) }
		return (from == third.ID || to == third.ID) && slices.ContainsFunc(w.sealers, leads)
	}
	third.start()
	w.seals(5)
	leader := w.leader()
	w.longestGap = 0
	if w.RunUntil(10*interval, func() bool { return !leader.Leading() }) {
		t.Error("the leader was deposed")
	}
	w.seals(1)
	w.gapAtMost(interval + 100*time.Millisecond)
}

func TestANodeThatWasAwayGoesOnAloneIfTheOthersAreLost(t *testing.T) {
	w := agreeing(t)
	stopNodes(w.nodes[3])
	w.seals(6)
	p := w.followers()[0]
	stopNodes(w.nodes[:3]...)
	w.nodes[3].start()
	w.stalls()
	p.kill()
	p.lost = []wire.Peer{1, 2, 3}
	p.start()
	w.seals(3)
}
