package sealer_test

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/verify"
)

// headerSlot is the size of a slot in the file roots/headers.
const headerSlot = 63

// withHistory returns a world whose sealers have compacted their logs, and have pinned epoch 2.
func withHistory(t *testing.T) *world {
	w := running(t, 3)
	w.sealers[0].Amend(wire.Amendment{Pin: []uint64{2}})
	w.seals(150)
	return w
}

func (p *process) awaitReady() {
	p.Helper()
	if !p.RunUntil(30*time.Second, p.Ready) {
		p.Fatalf("%v is not ready: %v", p.ID, p.Unready())
	}
}

func (p *process) staysUnready(why string) {
	p.Helper()
	if p.RunUntil(20*time.Second, p.Ready) || !strings.Contains(p.Unready().Error(), why) {
		p.Fatalf("%v: got %v, want it to be unready since %s", p.ID, p.Unready(), why)
	}
}

// spoil changes bytes of a file in place, as a bad disk would under a running process.
func (p *process) spoil(name string, offset int64) {
	p.Helper()
	f, err := p.fs().OpenReadWrite(dataDir+"/"+name, vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = f.WriteAt([]byte("damage"), offset)
	}
	if err != nil || f.Sync() != nil {
		p.Fatal(err)
	}
}

// withhold keeps the sealers from fetching roots and tables from each other.
func (w *world) withhold() {
	w.Blocked = func(_, _ wire.Peer, m wire.Message) bool {
		switch m.(type) {
		case *wire.RootsRequest, *wire.TableRequest:
			return true
		}
		return false
	}
}

// servesRoots requires that p alone proves each epoch before 150 but those that are lost.
func (p *process) servesRoots(lost ...uint64) {
	p.Helper()
	newest := p.sawRoot(ask[*wire.RootReply](p, &wire.RootRequest{Epoch: wire.NoEpoch}).SignedRoot)
	for epoch := range uint64(150) {
		if slices.Contains(lost, epoch) {
			continue
		}
		reply := ask[*wire.RootReply](p, &wire.RootRequest{Epoch: epoch, OldSize: epoch + 1, NewSize: newest.Epoch + 1})
		if err := verify.CheckConsistency(p.sawRoot(reply.SignedRoot).Checkpoint, newest.Checkpoint, reply.Consistency); err != nil {
			p.Fatalf("%v: epoch %d: %v", p.ID, epoch, err)
		}
	}
}

func TestSealerIsNotReadyBeforeItHasTheRootLog(t *testing.T) {
	for name, disk := range map[string]func(*process){
		"an empty disk": func(*process) {},
		"its first folder": func(p *process) {
			if err := sealer.Create(p.fs(), dataDir, p.genesis); err != nil {
				p.Fatal(err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := withHistory(t)
			p := w.followers()[0]
			p.wipe()
			disk(p)
			w.withhold()
			p.start()
			p.staysUnready("root")
			w.Blocked = nil
			p.awaitReady()
			p.servesRoots()
		})
	}
}

// Each sealer loses its power at the moment when it is first ready, and then cannot fetch anything.
func TestReadySealerHoldsTheRootLogDurably(t *testing.T) {
	w := withHistory(t)
	for _, p := range w.sealers {
		p.wipe()
		p.start()
		p.awaitReady()
		p.kill()
		w.withhold()
		p.start()
		w.seals(2)
		p.servesRoots()
		w.Blocked = nil
		p.awaitReady()
	}
}

func TestRootLogThatLosesItsNameIsFetchedAgain(t *testing.T) {
	const dir = dataDir + "/roots/"
	for name, displace := range map[string]func(vfs.FS) error{
		"deleted":  func(fs vfs.FS) error { return fs.Remove(dir + "headers") },
		"replaced": func(fs vfs.FS) error { return durable.WriteFile(fs, dir+"signatures", nil) },
	} {
		t.Run(name, func(t *testing.T) {
			w := withHistory(t)
			p := w.followers()[0]
			p.awaitReady()
			p.mayFail = true
			if err := displace(p.fs()); err != nil {
				t.Fatal(err)
			}
			w.await("the sealer to notice", 2*time.Second, func() bool { return p.failure != nil })
			p.start()
			p.awaitReady()
			p.servesRoots()
		})
	}
}

func TestRootsWhoseSyncFailedAreWrittenAgain(t *testing.T) {
	w := withHistory(t)
	p := w.followers()[0]
	p.wipe()
	p.mayFail = true
	var failed bool
	p.faults = errorfs.InjectorFunc(func(op errorfs.Op) error {
		if !failed && op.Kind == errorfs.OpFileSync && strings.HasSuffix(op.Path, "roots/headers") {
			failed, p.Disk.FailSync = true, true
		}
		return nil
	})
	p.start()
	w.await("the failure", 10*interval, func() bool { return p.failure != nil })
	p.start()
	p.awaitReady()
	p.kill()
	w.withhold()
	p.start()
	w.seals(2)
	p.servesRoots()
}

func TestFailedSyncOfAMendEndsTheProcess(t *testing.T) {
	w := running(t, 3)
	p := w.followers()[0]
	p.kill()
	p.mayFail = true
	p.faults = errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync && strings.HasSuffix(op.Path, "roots/whole") {
			return syscall.EIO
		}
		return nil
	})
	p.start()
	w.seals(2 * window)
	p.spoil("roots/headers", 2*headerSlot+20)
	w.await("the failure (R13)", 2*window*interval, func() bool { return errors.Is(p.failure, syscall.EIO) })
	p.faults = nil
	p.start()
	p.awaitReady()
	p.servesHistory()
}

func TestDamagedArchiveIsMendedUnasked(t *testing.T) {
	for _, restart := range []bool{true, false} {
		t.Run(map[bool]string{true: "before ready", false: "by the scrub"}[restart], func(t *testing.T) {
			w := withHistory(t)
			p := w.followers()[0]
			if p.kill(); !restart {
				p.start() // It now has no old epoch in memory.
				p.awaitReady()
			}
			for _, name := range []string{"roots/headers", "roots/hashes", "roots/signatures"} {
				p.spoil(name, 1000)
			}
			p.spoil("tables/2", 20)
			if restart {
				p.start()
				p.awaitReady()
			} else {
				w.seals(2 * window)
			}
			p.servesRoots()
			ask[*wire.EpochReply](p, &wire.EpochRequest{Epoch: 2, All: true})
		})
	}
}

func TestScrubReachesOldBlocks(t *testing.T) {
	if testing.Short() {
		t.Skip("it seals over a thousand epochs")
	}
	w := running(t, 3)
	w.writing = false
	w.seals(1100)
	p := w.followers()[0]
	p.spoil("roots/headers", 7*headerSlot+20)
	w.seals(10)
	w.sawRoot(ask[*wire.RootReply](p, &wire.RootRequest{Epoch: 7}).SignedRoot)
	p.wipe()
	p.start()
	p.awaitReady()
	for epoch := range uint64(1100) {
		w.sawRoot(ask[*wire.RootReply](p, &wire.RootRequest{Epoch: epoch}).SignedRoot)
	}
}

func TestRootThatAllHaveLostCostsNoOther(t *testing.T) {
	for name, c := range map[string]struct {
		spoiled map[string]int64
		lost    []uint64
	}{
		"its header": {map[string]int64{"roots/headers": 5*headerSlot + 20}, []uint64{5}},
		// Epoch 5's leaf is the ninth hash. It is in the proof from epoch 4 to the newest.
		"its header and its leaf": {map[string]int64{"roots/headers": 5*headerSlot + 20, "roots/hashes": 8*53 + 20}, []uint64{4, 5}},
	} {
		t.Run(name, func(t *testing.T) {
			w := withHistory(t)
			for _, p := range w.sealers {
				for name, offset := range c.spoiled {
					p.spoil(name, offset)
				}
			}
			for _, p := range w.sealers {
				p.wipe()
				p.start()
				p.awaitReady()
				if p.servesRoots(c.lost...); p.LostRecords() != 1 {
					t.Errorf("%v counts %d as lost, want 1", p.ID, p.LostRecords())
				}
			}
		})
	}
}

// For a while no read of the archive works on two sealers, and the third has an empty disk.
func TestFailedReadOfTheArchiveIsNotAbsence(t *testing.T) {
	for _, part := range []string{"roots/", "tables/"} {
		t.Run(part, func(t *testing.T) {
			w := withHistory(t)
			failing := false
			for _, p := range w.sealers[1:] {
				p.faults = errorfs.InjectorFunc(func(op errorfs.Op) error {
					if failing && strings.Contains(op.Path, part) && (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt) {
						return syscall.EIO
					}
					return nil
				})
				p.kill()
				p.start()
				p.awaitReady()
			}
			failing = true
			p := w.sealers[0]
			p.wipe()
			p.start()
			p.staysUnready("it lacks")
			failing = false
			for _, p := range w.sealers {
				p.awaitReady()
				p.servesRoots()
				ask[*wire.EpochReply](p, &wire.EpochRequest{Epoch: 2, All: true})
			}
		})
	}
}

func TestSealerWithHungDiskIsNeitherReadyNorUp(t *testing.T) {
	w := running(t, 3)
	p := w.followers()[0]
	down := func() []wire.Peer { return ask[*wire.Status](w.leader(), &wire.StatusRequest{}).Down }
	if p.awaitReady(); len(down()) > 0 {
		t.Fatalf("%v are down", down())
	}
	p.Disk.Stalled = true
	w.seals(4)
	if p.staysUnready("disk"); !slices.Equal(down(), []wire.Peer{p.ID}) {
		t.Errorf("%v are down, want %v", down(), p.ID)
	}
	p.Disk.Stalled = false
	p.awaitReady()
	if w.seals(1); len(down()) > 0 {
		t.Errorf("%v are still down", down())
	}
}

// Three sealers of five are up, so each root needs the signatures of two that cannot reach each other.
func TestSealersThatReachOnlyTheLeaderGetTheRoots(t *testing.T) {
	t.Parallel()
	w := agreeingOf(t, 5, 4, 1)
	rest := w.followers()
	killAll(rest[2:]...)
	apart := []wire.Peer{rest[0].ID, rest[1].ID}
	w.Blocked = func(from, to wire.Peer, _ wire.Message) bool {
		return slices.Contains(apart, from) && slices.Contains(apart, to)
	}
	for range 15 {
		w.seals(1)
		w.run(interval / 2)
		for _, p := range rest[:2] {
			if waiting := p.Waiting(); waiting != "" {
				t.Fatalf("at epoch %d, %v says %q", w.newest, p.ID, waiting)
			}
		}
	}
	rest[0].servesHistory(2)
}
