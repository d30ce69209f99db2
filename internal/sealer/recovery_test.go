package sealer_test

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

var (
	seeds     = flag.Uint64("seeds", 6, "how many seeds each random test runs")
	firstSeed = flag.Uint64("seed", 0, "the first seed")
)

func eachSeed(t *testing.T, test func(t *testing.T, seed uint64)) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			test(t, seed)
		})
	}
}

func eachSize(t *testing.T, test func(*testing.T, *world)) {
	t.Parallel()
	for _, n := range []int{3, 5} {
		t.Run(fmt.Sprint(n, " sealers"), func(t *testing.T) { test(t, running(t, n)) })
	}
}

func TestLeaderLosesPowerJustBeforeASeal(t *testing.T) {
	eachSize(t, func(t *testing.T, w *world) {
		w.run(interval - 50*time.Millisecond)
		seq := w.shard(0).Cut.Seq
		w.leader().kill()
		w.seals(3)
		w.gapAtMost(3300 * time.Millisecond)
		if got := w.shard(0).Cut.Seq; got < seq+2 {
			t.Errorf("three epochs sealed %d batches", got-seq)
		}
	})
}

func TestRestartedFollowerCostsNoEpoch(t *testing.T) {
	eachSize(t, func(_ *testing.T, w *world) {
		for _, p := range w.followers() {
			p.kill()
			w.run(interval - 100*time.Millisecond)
			p.start()
			w.await("it to serve", 2*interval, p.Ready)
			w.seals(1)
		}
		w.gapAtMost(interval + 600*time.Millisecond)
	})
}

func TestLeaderWithHungDiskGivesWay(t *testing.T) {
	w := running(t, 3)
	hung := w.leader()
	hung.Disk.Stalled = true
	w.seals(5)
	if hung.Leading() {
		t.Error("it still leads")
	}
	w.gapAtMost(3 * time.Second)
	hung.Disk.Stalled = false
	w.seals(2)
	hung.servesHistory()
}

func TestBusyMachineCausesNoElection(t *testing.T) {
	w := running(t, 5)
	leader := w.leader()
	w.Blocked = func(from, _ wire.Peer, _ wire.Message) bool {
		if from != leader.ID && from.IsSealer() && w.sealers[from.Number()-1].Leading() {
			t.Fatalf("at %v, %v took over", w.Now(), from)
		}
		return false
	}
	for _, p := range w.sealers {
		p.Disk.SyncTime = 1500 * time.Millisecond
	}
	for range 8 { // The whole machine stalls, and then one follower does.
		for _, p := range w.sealers {
			p.Pause(3*time.Second + w.UpTo(300*time.Millisecond))
		}
		w.run(5 * time.Second)
		w.followers()[w.Rand.IntN(4)].Pause(3 * time.Second)
		w.seals(2)
	}
}

func TestIsolatedLeaderSignsNothing(t *testing.T) {
	w := running(t, 3)
	old := w.leader()
	w.isolate(old.ID)
	w.anyClock = old == w.sealers[1]
	epoch := w.newest
	w.seals(5)
	if got := old.State().Epoch; got > epoch || old.Leading() {
		t.Errorf("cut off at epoch %d, it reached %d; leading: %v", epoch, got, old.Leading())
	}
	w.Blocked = nil
	w.seals(2)
	old.servesHistory()
}

func TestFailedFsyncEndsTheProcess(t *testing.T) {
	w := running(t, 3)
	p := w.leader()
	p.Disk.FailSync, p.mayFail = true, true
	w.seals(3)
	if !errors.Is(p.failure, sim.ErrSync) {
		t.Errorf("it ended with %v, want the fsync's error", p.failure)
	}
}

func TestCreatingARegistryIsExplicit(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 1)
	if err := sealer.Create(w.sealers[0].fs(), dataDir, w.genesis); !errors.Is(err, fs.ErrExist) {
		t.Errorf("a second Create returned %v, want it refused", err)
	}
	for _, p := range w.sealers {
		p.wipe()
		p.start()
	}
	w.stalls()
	w.sealers[0].refuses(&wire.RootRequest{Epoch: wire.NoEpoch}, wire.Unavailable)
}

func TestWipedSealersRejoinInTurn(t *testing.T) {
	eachSize(t, func(_ *testing.T, w *world) {
		w.sealers[0].Amend(wire.Amendment{Pin: []uint64{2}})
		w.seals(window + 5)
		for _, p := range w.sealers {
			p.wipe()
			p.start()
			w.seals(3)
			p.servesHistory(2)
		}
	})
}

// TestHistoryFollowsASnapshot runs until the log has been compacted twice, so
// that the epochs before the snapshot can come only from the others' archives.
func TestHistoryFollowsASnapshot(t *testing.T) {
	w := running(t, 3)
	p := w.followers()[0]
	w.sealers[0].Amend(wire.Amendment{Pin: []uint64{2}})
	w.seals(150)
	if info, err := p.fs().Stat(dataDir + "/raft/log"); err != nil || info.Size() > 100<<10 {
		t.Fatalf("the log was not compacted: %d bytes, %v", info.Size(), err)
	}
	p.wipe()
	p.start()
	w.await("it to serve", 2*interval, func() bool {
		_, err := p.Answer(wire.Node(1), &wire.RootRequest{Epoch: wire.NoEpoch})
		return err == nil
	})
	w.sawRoot(ask[*wire.RootReply](p, &wire.RootRequest{Epoch: 1}).SignedRoot)
	w.await("it to be ready", 2*interval, p.Ready)
	p.servesHistory(2)
}

// Once the log is compacted it cannot give the old roots again, so they must be durable.
func TestRootsOutlastAPowerCutAfterASnapshot(t *testing.T) {
	w := running(t, 3)
	w.seals(150)
	killAll(w.sealers...)
	startAll(w.sealers...)
	w.seals(2)
	for _, p := range w.sealers {
		p.servesHistory()
	}
}

func (p *process) damage(name string, spoil func([]byte) []byte) {
	data, err := durable.ReadFile(p.fs(), dataDir+"/"+name)
	if err == nil {
		err = durable.WriteFile(p.fs(), dataDir+"/"+name, spoil(data))
	}
	if err != nil {
		p.Fatal(err)
	}
}

func TestDamagedFilesDropNoShard(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func([]byte) []byte{
		"flipped at the start":  func(b []byte) []byte { b[20] ^= 1; return b },
		"flipped in the middle": func(b []byte) []byte { b[len(b)/2] ^= 1; return b },
		"cut short":             func(b []byte) []byte { return b[:len(b)*2/3] },
	} {
		t.Run(name, func(t *testing.T) {
			w := running(t, 3)
			w.seals(5)
			p := w.leader()
			p.kill()
			for _, file := range []string{"raft/log", "tables/0", "tables/3"} {
				p.damage(file, spoil)
			}
			p.start()
			w.seals(2)
			for _, file := range []string{"roots/headers", "roots/hashes", "roots/signatures"} {
				p.kill()
				p.damage(file, func(b []byte) []byte { return spoil(append(b, make([]byte, 64)...)) })
				p.start()
				w.seals(2)
			}
			for range 2 { // Each read finds a hole, and another sealer answers meanwhile.
				for epoch := range w.newest - 2 {
					reply := askInAJob[*wire.EpochReply](p, &wire.EpochRequest{Epoch: epoch, Shards: []uint32{0, 1, 2, 3}})
					if w.checkShards(reply.SignedRoot, reply.Shards); len(reply.Shards) != 4 {
						t.Fatalf("epoch %d has %d shards, want 4", epoch, len(reply.Shards))
					}
				}
				w.seals(1)
			}
			p.servesHistory()
		})
	}
}

// TestForgetfulAndLaggingSealersElectNobody is the story that plain raft gets
// wrong. The nodes hide their roots here, so only the sealers' own rule protects.
func TestForgetfulAndLaggingSealersElectNobody(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"old disk", "empty disk"} {
		t.Run(name, func(t *testing.T) {
			w := running(t, 3)
			w.hideRoots()
			leader, forgetful, lagging := w.leader(), w.followers()[0], w.followers()[1]
			old := forgetful.Disk.Files.Clone()
			w.isolate(lagging.ID)
			w.seals(3)
			killAll(leader, forgetful)
			if forgetful.Disk.Files = old; name == "empty disk" {
				forgetful.wipe()
			}
			w.Blocked = nil
			forgetful.start()
			w.stalls()
			forgetful.refuses(&wire.RootRequest{Epoch: wire.NoEpoch}, wire.Unavailable)

			// The leader founds a group, and none of its entries gets through.
			leader.start()
			w.Blocked = func(from, _ wire.Peer, m wire.Message) bool { return from == leader.ID && isRaft(m) }
			w.stalls()
			w.Blocked = nil
			w.seals(3)
			lagging.servesHistory()
		})
	}
}

// TestRestoreAtEachMomentOfASeal kills the leader between computing, committing
// and signing, and brings it back with its disk from before the seal.
func TestRestoreAtEachMomentOfASeal(t *testing.T) {
	w := running(t, 3)
	for wait := time.Duration(0); wait < 16*time.Millisecond; wait += time.Millisecond {
		p := w.leader()
		old, proposed := p.Disk.Files.Clone(), false
		w.Blocked = func(from, _ wire.Peer, m wire.Message) bool {
			c, ok := m.(*wire.Consensus)
			proposed = proposed || from == p.ID && ok && c.Kind == wire.RaftLog && len(c.Raft) > 200
			return false
		}
		w.await("a seal to be proposed", 2*interval, func() bool { return proposed })
		w.run(wait)
		p.kill()
		p.Disk.Files = old
		p.start()
		w.seals(3)
	}
	w.leader().servesHistory()
}

func isRaft(m wire.Message) bool {
	c, ok := m.(*wire.Consensus)
	return ok && len(c.Raft) > 0
}

// A sealer acknowledges a seal and loses it. The leader commits that with one more
// acknowledgement, so only two disks of five hold the epoch, and then both are gone.
func TestAnEpochThatRestsOnAForgottenAcknowledgementIsNotReplaced(t *testing.T) {
	w := running(t, 5)
	leader, forgetful, third := w.leader(), w.followers()[0], w.followers()[1]
	old, epoch := forgetful.Disk.Files.Clone(), w.newest
	linked := func(p wire.Peer) {
		w.Blocked = func(from, to wire.Peer, m wire.Message) bool {
			if from == leader.ID || to == leader.ID {
				return from != p && to != p
			}
			return isRaft(m)
		}
	}
	w.run(interval - 100*time.Millisecond)
	linked(forgetful.ID)
	w.run(200 * time.Millisecond)
	linked(0)
	forgetful.kill()
	forgetful.Disk.Files = old
	forgetful.start()
	w.run(200 * time.Millisecond)
	w.Blocked = func(from, to wire.Peer, m wire.Message) bool { return isRaft(m) && from != third.ID && to != third.ID }
	w.await("the seal", time.Second, func() bool { return leader.State().Epoch > epoch })
	killAll(leader, third)
	w.Blocked = nil
	w.run(10 * interval) // The world fails on a second signature for the epoch.
	third.start()
	w.seals(3)
}

func TestColdStartWithOneEmptyDisk(t *testing.T) {
	w := running(t, 3)
	wiped := w.leader()
	killAll(w.sealers...)
	wiped.wipe()
	startAll(w.sealers...)
	w.seals(3)
	wiped.servesHistory()
}

func TestAForgedRootStopsNobody(t *testing.T) {
	w := running(t, 3)
	forged := w.sawRoot(w.nodes[0].newestRoot)
	forged.Epoch, forged.Checkpoint.Size = forged.Epoch+100, forged.Checkpoint.Size+100
	w.nodes[0].tamper = func(r *wire.Report) { r.ShownRoot = forged.Bytes() }
	w.nodes[1].tamper = func(r *wire.Report) { r.ShownRoot = []byte("nonsense") }
	w.seals(8)
	w.gapAtMost(interval + 50*time.Millisecond)
}

// randomFaults breaks the sealers at random. At most one disk at a time has
// lost what it acknowledged, which is the most that R14 promises to survive.
// Without anyClock most clocks are right, and the roots' dates must then rise.
func randomFaults(t *testing.T, seed uint64, anyClock bool) uint64 {
	w := newWorld(t, 3+2*int(seed%2), seed)
	if w.anyClock = anyClock; !anyClock {
		for _, p := range w.sealers[len(w.sealers)/2:] {
			p.Skew = 0
		}
	}
	w.hideRoots()
	startAll(w.sealers...)
	w.LossPercent, w.MaxDelay = w.Rand.IntN(10), time.Millisecond+w.UpTo(60*time.Millisecond)
	w.DoublePercent, w.ReorderPercent = w.LossPercent, w.Rand.IntN(50)
	var forgetful *process
	copies := map[*process]*sim.Files{}
	for range 60 {
		w.run(w.UpTo([]time.Duration{100 * time.Millisecond, 2 * interval}[w.Rand.IntN(2)]))
		if forgetful != nil && forgetful.up() && forgetful.Ready() {
			forgetful = nil
		}
		p := w.sealers[w.Rand.IntN(len(w.sealers))]
		switch fault := w.Rand.IntN(12); {
		case fault < 3:
			w.Blocked = nil
			for _, p := range w.sealers {
				if p.Disk.Stalled = false; p.Down() {
					p.start()
				}
			}
		case fault == 3:
			p.kill()
		case fault == 4:
			p.kill()
			p.start()
		case fault == 5:
			copies[p] = p.Disk.Files.Clone()
			p.Pause(w.UpTo(2 * interval))
		case fault == 6:
			p.Disk.Stalled = true
		case fault == 7: // Links fail one way at a time.
			mask := w.Rand.Uint64() & w.Rand.Uint64()
			w.Blocked = func(from, to wire.Peer, _ wire.Message) bool {
				return from.IsSealer() && to.IsSealer() && mask>>(8*from.Number()+to.Number())&1 == 1
			}
		case fault == 8:
			w.nodes[w.Rand.IntN(len(w.nodes))].start()
		case forgetful == nil || forgetful == p:
			if p.wipe(); fault > 9 && copies[p] != nil {
				p.Disk.Files = copies[p].Clone()
			}
			forgetful = p
			p.start()
		}
	}
	w.Blocked, w.LossPercent = nil, 0
	for _, p := range w.sealers {
		if p.Disk.Stalled = false; p.Down() {
			p.start()
		}
	}
	w.seals(6)
	seq := w.shard(0).Cut.Seq
	if w.seals(3); w.shard(0).Cut.Seq == seq {
		t.Error("shard 0 seals nothing after the faults")
	}
	w.run(interval / 2)
	w.sealers[seed%3].servesHistory()
	return w.Trace()
}

func TestRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if trace := randomFaults(t, seed, true); seed == 0 && trace != randomFaults(t, seed, true) {
				t.Error("the seed does not replay")
			}
		})
		t.Run(fmt.Sprint(seed, " with most clocks right"), func(t *testing.T) {
			t.Parallel()
			randomFaults(t, seed, false)
		})
	}
}
