package sealer_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardroot/shardroot/internal/consensus"
	"github.com/shardroot/shardroot/internal/frame"
	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/wire"
)

var seeds = flag.Uint64("seeds", 6, "how many seeds TestRandomFaults runs")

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
	hung.diskHung = true
	w.seals(5)
	if hung.Leading() {
		t.Error("it still leads")
	}
	w.gapAtMost(3 * time.Second)
	hung.diskHung = false
	w.seals(2)
	hung.servesHistory()
}

func TestBusyMachineCausesNoElection(t *testing.T) {
	w := running(t, 5)
	leader := w.leader()
	w.blocked = func(from, _ wire.Peer, _ wire.Message) bool {
		if from != leader.id && from.IsSealer() && w.sealers[from.Number()-1].Leading() {
			t.Fatalf("at %v, %v took over", w.now, from)
		}
		return false
	}
	for _, p := range w.sealers {
		p.fsync = 1500 * time.Millisecond
	}
	for range 8 { // The whole machine stalls, and then one follower does.
		for _, p := range w.sealers {
			p.pausedUntil = w.now + 3*time.Second + w.upTo(300*time.Millisecond)
		}
		w.run(5 * time.Second)
		w.followers()[w.rand.IntN(4)].pausedUntil = w.now + 3*time.Second
		w.seals(2)
	}
}

func TestIsolatedLeaderSignsNothing(t *testing.T) {
	w := running(t, 3)
	old := w.leader()
	w.isolate(old.id)
	epoch := w.newest
	w.seals(5)
	if got := old.State().Epoch; got > epoch || old.Leading() {
		t.Errorf("cut off at epoch %d, it reached %d; leading: %v", epoch, got, old.Leading())
	}
	w.blocked = nil
	w.seals(2)
	old.servesHistory()
}

func TestFailedFsyncEndsTheProcess(t *testing.T) {
	w := running(t, 3)
	p := w.leader()
	p.diskBroken, p.mayFail = true, true
	w.seals(3)
	if !errors.Is(p.failure, errorfs.ErrInjected) {
		t.Errorf("it ended with %v, want the fsync's error", p.failure)
	}
}

func TestCreatingARegistryIsExplicit(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 1)
	if err := sealer.Create(w.sealers[0].disk, dataDir, w.genesis); !errors.Is(err, fs.ErrExist) {
		t.Errorf("a second Create returned %v, want it refused", err)
	}
	for _, p := range w.sealers {
		p.wipe()
		p.override = true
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
	if info, err := p.disk.Stat(dataDir + "/log"); err != nil || info.Size() > 100<<10 {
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

func (p *process) damage(name string, spoil func([]byte) []byte) {
	data, err := frame.ReadFile(p.disk, dataDir+"/"+name)
	if err == nil {
		_, err = frame.WriteFile(p.disk, dataDir+"/"+name, spoil(data))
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
			for _, file := range []string{"log", "tables/0", "tables/3"} {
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
					reply := ask[*wire.EpochReply](p, &wire.EpochRequest{Epoch: epoch, Shards: []uint32{0, 1, 2, 3}})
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
// wrong. The nodes keep no root here, so only the sealers' own rule protects.
func TestForgetfulAndLaggingSealersElectNobody(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"old disk", "empty disk"} {
		t.Run(name, func(t *testing.T) {
			w := running(t, 3)
			for _, n := range w.nodes {
				n.tamper = func(r *wire.Report) { r.Witness = nil }
			}
			leader, forgetful, lagging := w.leader(), w.followers()[0], w.followers()[1]
			old := forgetful.copyDisk()
			w.isolate(lagging.id)
			w.seals(3)
			killAll(leader, forgetful)
			if forgetful.disk = old; name == "empty disk" {
				forgetful.wipe()
			}
			w.blocked = nil
			forgetful.start()
			w.stalls()
			forgetful.refuses(&wire.RootRequest{Epoch: wire.NoEpoch}, wire.Unavailable)

			// The leader answers the poll and dies before it can campaign.
			leader.start()
			w.blocked = func(from, _ wire.Peer, m wire.Message) bool { return from == leader.id && isRaft(m) }
			w.stalls()
			w.blocked = nil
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
		old, proposed := p.copyDisk(), false
		w.blocked = func(from, _ wire.Peer, m wire.Message) bool {
			c, ok := m.(*wire.Consensus)
			proposed = proposed || from == p.id && ok && c.Kind == wire.RaftLog && len(c.Raft) > 200
			return false
		}
		w.await("a seal to be proposed", 2*interval, func() bool { return proposed })
		w.run(wait)
		p.kill()
		p.disk = old
		p.start()
		w.seals(3)
	}
	w.leader().servesHistory()
}

func isRaft(m wire.Message) bool {
	c, ok := m.(*wire.Consensus)
	return ok && len(c.Raft) > 0
}

// TestForgottenAcknowledgementIsNotCounted has a sealer acknowledge a seal, lose
// it, and be admitted by three that never saw it. If the leader then committed
// with one more acknowledgement, only two disks of five would hold the epoch.
func TestForgottenAcknowledgementIsNotCounted(t *testing.T) {
	w := running(t, 5)
	leader, forgetful, third := w.leader(), w.followers()[0], w.followers()[1]
	old, epoch := forgetful.copyDisk(), w.newest
	linked := func(p *process) {
		w.blocked = func(from, to wire.Peer, m wire.Message) bool {
			if from == leader.id || to == leader.id {
				return from != p.id && to != p.id
			}
			return isRaft(m)
		}
	}
	w.run(interval - 100*time.Millisecond)
	linked(forgetful)
	w.run(200 * time.Millisecond)
	linked(&process{})
	forgetful.kill()
	forgetful.disk = old
	forgetful.start()
	w.run(200 * time.Millisecond)
	linked(third)
	if w.run(time.Second); leader.State().Epoch != epoch {
		t.Error("the leader counted the acknowledgement of a replaced boot")
	}
	w.blocked = nil
	w.seals(3)
}

// TestFloorFallsWhenItsHolderDies admits a sealer whose furthest answer came from
// a leader with an uncommitted seal, which then dies for good.
func TestFloorFallsWhenItsHolderDies(t *testing.T) {
	w := running(t, 5)
	leader, rest := w.leader(), w.followers()
	w.run(interval - 100*time.Millisecond)
	w.blocked = func(_, _ wire.Peer, m wire.Message) bool { return isRaft(m) }
	w.run(200 * time.Millisecond)
	killAll(rest...)
	startAll(rest[:3]...)
	w.run(time.Second)
	leader.kill()
	w.blocked = nil
	w.stalls()
	rest[3].start()
	w.seals(3)
}

func TestTwinOfASealerIsOutlivedOrStopsIt(t *testing.T) {
	w := running(t, 3)
	p, peer := w.sealers[0], w.sealers[1]
	p.mayFail = true
	var boots []wire.SealerBoot
	w.blocked = func(from, _ wire.Peer, m wire.Message) bool {
		if c, ok := m.(*wire.Consensus); ok && from == peer.id {
			boots = slices.Clone(c.Boots)
		}
		return false
	}
	for twins := 1; p.failure == nil; twins++ {
		w.seals(2)
		if !p.Ready() || twins > 10 {
			t.Fatalf("before the twin's poll %d, ready = %v", twins, p.Ready())
		}
		boots[0].Count++
		w.send(p.id, peer.id, &wire.Consensus{Kind: wire.Poll, Boots: boots})
		if w.seals(1); twins == 1 && p.failure != nil {
			t.Fatal("one late poll stopped it")
		}
	}
	if !errors.Is(p.failure, consensus.ErrTwin) {
		t.Errorf("it ended with %v, want ErrTwin", p.failure)
	}
}

func TestColdStartNeedsAllButOneOfFive(t *testing.T) {
	eachSize(t, func(_ *testing.T, w *world) {
		killAll(w.sealers...)
		majority := len(w.sealers)/2 + 1
		startAll(w.sealers[:majority]...)
		w.stalls()
		w.sealers[majority].start()
		w.seals(3)
		w.sealers[0].servesHistory()
	})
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

func TestOverrideStartsABareMajority(t *testing.T) {
	eachSize(t, func(_ *testing.T, w *world) {
		w.run(interval / 2)
		killAll(w.sealers...)
		for _, p := range w.sealers[:len(w.sealers)/2+1] {
			p.override = true
			p.start()
		}
		w.seals(3)
		w.sealers[0].servesHistory()
	})
}

func TestTwoEmptyDisksNeedTheOverride(t *testing.T) {
	w := running(t, 3)
	w.run(interval / 2)
	for _, p := range w.sealers[1:] {
		p.wipe()
		p.start()
	}
	w.stalls()
	for _, p := range w.sealers[1:] {
		p.kill()
		p.override = true
		p.start()
	}
	w.seals(3)
	w.sealers[1].servesHistory()
}

func TestSealersStopWhenANodeShowsARootTheyLack(t *testing.T) {
	eachSize(t, func(t *testing.T, w *world) {
		var old []*vfs.MemFS
		for _, p := range w.sealers {
			old = append(old, p.copyDisk())
		}
		w.seals(3)
		killAll(w.sealers...)
		for i, p := range w.sealers {
			p.disk, p.mayFail = old[i], true
			p.start()
		}
		w.stalls() // The world would also fail on a second signature for an epoch.
		if !slices.ContainsFunc(w.sealers, func(p *process) bool { return errors.Is(p.failure, sealer.ErrHistoryLost) }) {
			t.Error("no sealer stopped with ErrHistoryLost")
		}
	})
}

func TestForgedWitnessStopsNobody(t *testing.T) {
	w := running(t, 3)
	forged := w.sawRoot(w.nodes[0].witness)
	forged.Epoch, forged.Checkpoint.Size = forged.Epoch+100, forged.Checkpoint.Size+100
	w.nodes[0].tamper = func(r *wire.Report) { r.Witness = forged.Bytes() }
	w.nodes[1].tamper = func(r *wire.Report) { r.Witness = []byte("nonsense") }
	w.seals(8)
	w.gapAtMost(interval + 50*time.Millisecond)
}

// randomFaults breaks the sealers at random. At most one disk at a time has
// lost what it acknowledged, which is the most that R14 promises to survive.
func randomFaults(t *testing.T, seed uint64) []byte {
	w := newWorld(t, 3+2*int(seed%2), seed)
	for _, n := range w.nodes {
		n.tamper = func(r *wire.Report) { r.Witness = nil }
	}
	startAll(w.sealers...)
	w.lossPercent, w.maxDelay = w.rand.IntN(10), time.Millisecond+w.upTo(60*time.Millisecond)
	var forgetful *process
	copies := map[*process]*vfs.MemFS{}
	for range 60 {
		w.run(w.upTo([]time.Duration{100 * time.Millisecond, 2 * interval}[w.rand.IntN(2)]))
		if forgetful != nil && forgetful.boot != nil && forgetful.Ready() {
			forgetful = nil
		}
		p := w.sealers[w.rand.IntN(len(w.sealers))]
		switch fault := w.rand.IntN(12); {
		case fault < 3:
			w.blocked = nil
			for _, p := range w.sealers {
				if p.diskHung = false; p.boot == nil {
					p.start()
				}
			}
		case fault == 3:
			p.kill()
		case fault == 4:
			p.kill()
			p.start()
		case fault == 5:
			copies[p] = p.copyDisk()
			p.pausedUntil = w.now + w.upTo(2*interval)
		case fault == 6:
			p.diskHung = true
		case fault == 7: // Links fail one way at a time.
			mask := w.rand.Uint64() & w.rand.Uint64()
			w.blocked = func(from, to wire.Peer, _ wire.Message) bool {
				return from.IsSealer() && to.IsSealer() && mask>>(8*from.Number()+to.Number())&1 == 1
			}
		case fault == 8:
			w.nodes[w.rand.IntN(len(w.nodes))].start()
		case forgetful == nil || forgetful == p:
			if p.wipe(); fault > 9 && copies[p] != nil {
				p.disk = copies[p].CrashClone(vfs.CrashCloneCfg{})
			}
			forgetful = p
			p.start()
		}
	}
	w.blocked, w.lossPercent = nil, 0
	for _, p := range w.sealers {
		if p.diskHung = false; p.boot == nil {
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
	return w.trace.Sum(nil)
}

func TestRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if trace := randomFaults(t, seed); seed == 0 && !bytes.Equal(trace, randomFaults(t, seed)) {
				t.Error("the seed does not replay")
			}
		})
	}
}
