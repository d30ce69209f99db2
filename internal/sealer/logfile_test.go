package sealer_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardroot/shardroot/internal/format/frame"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/sealer/consensus/logfile"
	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/internal/testing/sim"
	"github.com/shardroot/shardroot/verify"
)

// This file tests what may happen to the file of a sealer's log.

const liveLog, firstLog = dataDir + "/raft/log", dataDir + "/log"

func (p *process) file(path string) []byte {
	p.Helper()
	data, err := durable.ReadFile(p.fs(), path)
	if err != nil {
		p.Fatal(err)
	}
	return data
}

func (p *process) putFile(path string, data []byte) {
	p.Helper()
	if err := durable.WriteFile(p.fs(), path, bytes.Clone(data)); err != nil {
		p.Fatal(err)
	}
}

// failReads has each open of the log fail, or else each of its reads from the nth on,
// for as long as failing says so.
func (p *process) failReads(nth int, cause error, failing func() bool) {
	reads := 0
	p.mount = func(fs vfs.FS) vfs.FS {
		return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			switch {
			case !strings.HasSuffix(op.Path, "/log"):
				return nil
			case op.Kind == errorfs.OpOpen:
				reads = 0
			case op.Kind == errorfs.OpFileRead:
				reads++
			default:
				return nil
			}
			if reads >= nth && failing() {
				return cause
			}
			return nil
		}))
	}
}

func TestLogsThatCannotBeReadForAWhileLoseNothing(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		nth   int
		cause error
	}{{0, syscall.EIO}, {0, syscall.ENOENT}, {1, syscall.EIO}, {3, syscall.EBADMSG}} {
		for _, sealers := range []int{1, 3} {
			t.Run(fmt.Sprint(c, sealers), func(t *testing.T) {
				w := running(t, sealers)
				for _, restart := range []bool{true, false} {
					w.run(interval / 2)
					killAll(w.sealers...)
					failing := true
					var before [][]byte
					for _, p := range w.sealers {
						before = append(before, p.file(liveLog))
						p.failReads(c.nth, c.cause, func() bool { return failing })
						p.start()
					}
					w.stalls()
					for i, p := range w.sealers {
						if !bytes.Equal(p.file(liveLog), before[i]) {
							t.Fatalf("%v changed a log that it could not read", p.ID)
						}
					}
					if failing = false; restart {
						killAll(w.sealers...)
						startAll(w.sealers...)
					}
					w.seals(3)
					w.sealers[0].servesHistory()
				}
			})
		}
	}
}

func TestAFirstStartOutlastsReadErrors(t *testing.T) {
	t.Parallel()
	for _, restart := range []bool{true, false} {
		w, failing := newWorld(t, 3, 1), true
		for _, p := range w.sealers {
			p.failReads(1, syscall.EIO, func() bool { return failing })
			p.start()
		}
		w.stalls()
		for _, p := range w.sealers {
			if restart {
				p.kill()
				p.start()
			}
		}
		failing = false
		w.seals(3)
	}
}

func TestASealerWithABadSectorRejoins(t *testing.T) {
	t.Parallel()
	for _, nth := range []int{1, 3} {
		t.Run(fmt.Sprint("read ", nth), func(t *testing.T) {
			w := running(t, 3)
			p := w.leader()
			killAll(w.sealers...)
			old := p.file(liveLog)
			p.failReads(nth, syscall.EIO, func() bool { return bytes.Equal(p.file(liveLog), old) })
			startAll(w.sealers...)
			w.seals(3)
			// It has a log again, and votes.
			killAll(w.sealers...)
			w.sealers[p.ID.Number()%3].wipe()
			startAll(w.sealers...)
			w.seals(3)
			p.servesHistory()
		})
	}
}

func TestADamagedLogStaysUntilItIsReplaced(t *testing.T) {
	w := running(t, 3)
	killAll(w.sealers...)
	p := w.sealers[0]
	p.damage("raft/log", func(b []byte) []byte { b[20] ^= 1; return b })
	damaged := p.file(liveLog)
	w.sealers[1].wipe()
	startAll(p, w.sealers[1])
	if w.stalls(); !bytes.Equal(p.file(liveLog), damaged) {
		t.Error("the log was replaced before there was another")
	}
	w.sealers[2].start()
	w.seals(3)
	p.servesHistory()
}

func TestFilesPutOverALiveLogLoseNothing(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(p *process, first []byte){
		"the first folder": func(p *process, first []byte) { p.putFile(firstLog, first) },
		"an old copy":      func(p *process, first []byte) { p.putFile(liveLog, first) },
		"nothing":          func(p *process, _ []byte) { _ = p.fs().RemoveAll(dataDir + "/raft") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 3, 1)
			first := w.sealers[0].file(firstLog)
			startAll(w.sealers...)
			w.seals(3)
			w.run(interval / 2)
			for _, p := range w.sealers {
				spoil(p, first)
			}
			if name != "the first folder" { // These are noticed at the next write.
				w.seals(1)
			}
			killAll(w.sealers...)
			startAll(w.sealers...)
			w.seals(3)
			w.sealers[0].servesHistory()
		})
	}
}

// Two of the three sealers that committed a pin come back from their first folders.
func TestFirstFoldersDoNotVoteInARegistryThatHasMovedOn(t *testing.T) {
	w := running(t, 5)
	leader, lost, behind := w.leader(), w.followers()[:2], w.followers()[2:]
	w.run(interval / 10)
	killAll(behind...)
	leader.Amend(wire.Amendment{Pin: []uint64{2}})
	w.await("the pin", interval/2, func() bool { return len(leader.State().Pins) > 0 })
	leader.kill()
	w.refound(lost...)
	startAll(slices.Concat(lost, behind)...)
	w.run(10 * time.Second)
	leader.start()
	w.seals(3)
	if pins := behind[0].State().Pins; len(pins) != 1 {
		t.Errorf("the pins are %v, want the one that was committed", pins)
	}
}

// A reused disk that loses a write gives what an earlier registry had in that place.
func TestALogThatStartsAsAnotherRegistrysIsDamaged(t *testing.T) {
	w := running(t, 3)
	p := w.sealers[0]
	p.kill()
	key, err := verify.ParseRegistryKey(w.genesis.RegistryKey)
	if err != nil {
		t.Fatal(err)
	}
	params, earlier := key.Params(), *w.genesis
	params.ID[0]++
	if key, err = verify.NewRegistryKey(params, *key.VerifyingKey(), key.Sealers(0)); err != nil {
		t.Fatal(err)
	}
	earlier.RegistryKey = key.Bytes()
	if err := sealer.Create(p.fs(), "earlier", &earlier); err != nil {
		t.Fatal(err)
	}
	stale := p.file("earlier/log")
	damaged := append(stale, p.file(liveLog)[100:]...)
	p.putFile(liveLog, damaged)
	p.start()
	w.seals(3)
	if p.servesHistory(); !bytes.Equal(p.file(liveLog+".aside-1"), damaged) {
		t.Error("the file was not set aside")
	}
	if got := p.State().RegistryKey; !bytes.Equal(got, w.genesis.RegistryKey) {
		t.Error("the sealer has the other registry's ledger")
	}
}

func TestADamagedLogBesideAnotherRegistrysRootsIsRefused(t *testing.T) {
	theirs := running(t, 3)
	theirs.run(interval / 2)
	ours := smallRegistry(t, 3)
	params := ours.key.Params()
	params.ID[0]++
	key, err := verify.NewRegistryKey(params, *ours.key.VerifyingKey(), ours.key.Sealers(0))
	if err != nil {
		t.Fatal(err)
	}
	ours.genesis.RegistryKey = key.Bytes()
	log := theirs.sealers[0].file(liveLog)
	snapshotEnd, _ := frame.Size(log)
	for _, at := range []int64{100, snapshotEnd + frame.Overhead} {
		p := newWorldOf(t, ours, 1).sealers[0]
		p.Disk.Files, p.mayFail = theirs.copyDisks()[0], true
		damaged := bytes.Clone(log)
		damaged[at]++
		p.putFile(liveLog, damaged)
		if p.start(); !errors.Is(p.failure, logfile.ErrForeign) || !bytes.Equal(p.file(liveLog), damaged) {
			t.Errorf("with damage at %d, the start ended with %v", at, p.failure)
		}
	}
}

// refound leaves the sealers down, each with the disk of its first folder.
func (w *world) refound(sealers ...*process) {
	w.Helper()
	for _, p := range sealers {
		p.kill()
		p.Disk.Files = sim.NewFiles()
		if err := sealer.Create(p.fs(), dataDir, w.genesis); err != nil {
			w.Fatal(err)
		}
	}
}

func TestFirstFoldersWaitForTheLastLog(t *testing.T) {
	w := running(t, 5)
	w.hideRoots()
	killAll(w.sealers...)
	w.refound(w.sealers[:4]...)
	startAll(w.sealers[:4]...)
	w.waitsForTheLog()
	w.sealers[4].start()
	w.seals(3)
}
