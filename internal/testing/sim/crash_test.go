package sim_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/statements"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

// checkpointing is oneShard with so little memory that a cut of every key is
// followed by a flush and a trim of the WAL.
func checkpointing() layout {
	l := oneShard
	l.memoryBytes = 64 << 10
	return l
}

// crashAtEachStep has p die before each change to its disk in turn, from a
// batch's append to the end of the checkpoint after its seal.
func (c *cluster) crashAtEachStep(p *process, crash func(), recovered func()) {
	for step := 1; ; step++ {
		boots := p.boots
		p.Disk.CrashAfter(step, crash)
		c.put(keys(0, keyCount)...)
		if c.Run(c.interval / 2); p.boots == boots {
			p.Disk.CrashAfter(0, nil)
			if step < 12 {
				c.t.Errorf("only %d steps were tried, so no checkpoint was among them", step-1)
			}
			return
		}
		c.await("it to recover", func() bool { return c.caughtUp(p) })
		recovered()
	}
}

func TestCrashAtEachStepOfAWrite(t *testing.T) {
	t.Parallel()
	for _, id := range []wire.Peer{1, 2} {
		for _, how := range []string{"kill", "power cut"} {
			t.Run(fmt.Sprint(id, " ", how), func(t *testing.T) {
				c := scenario(t, checkpointing())
				p := c.process(id)
				crash := map[string]func(){"kill": p.Kill, "power cut": p.CutPower}[how]
				c.crashAtEachStep(p, crash, func() { c.serves(p, c.recount(c.epoch(), c.shard())) })
				c.finish()
			})
		}
	}
}

// TestCrashAtEachStepOfALogTrim keeps an unsealed batch of shard 1 in node 3's
// WAL, while shard 0 drives checkpoints there.
func TestCrashAtEachStepOfALogTrim(t *testing.T) {
	l := checkpointing()
	l.nodes, l.shards = 4, 2
	c := scenario(t, l)
	p := c.nodes[2]
	// Node 3 attests shard 1's batches, which no seal takes: node 2 cannot attest
	// that shard, and node 4 is down.
	c.nodes[3].stop()
	c.Blocked = func(from, _ wire.Peer, m wire.Message) bool {
		r, ok := m.(*wire.Report)
		return ok && from == 2 && slices.ContainsFunc(r.Attestations, func(a wire.Attestation) bool { return a.Shard == 1 })
	}
	for step := 1; step < 30; {
		if c.epoch() > 1000 {
			t.Fatalf("step %d was never tried", step)
		}
		c.await("node 3 to recover", func() bool { return c.caughtUp(p) })
		w, generation := c.newWrite(keyName(keyCount-1)), c.current[1].Generation
		c.submit(c.current[1].Primary, w)
		logged := func() bool { return p.Disk.Files.HoldsDurably(w.ID.Nonce[:tagBytes]) }
		if !c.RunUntil(c.interval, logged) {
			continue
		}
		p.Disk.CrashAfter(step, p.CutPower)
		c.put(keys(0, keyCount/2)...)
		c.Run(c.interval / 2)
		p.Disk.CrashAfter(0, nil)
		// A new generation lets the batch go, and the step is tried again.
		if c.current[1].Generation == generation {
			if step++; !logged() {
				t.Fatalf("step %d: the log lost a batch that may yet be sealed (R9)", step)
			}
		}
	}
	if slices.Contains(p.walNumbers(), 1) {
		t.Error("the lagging shard held the first segment back")
	}
	c.finish()
}

func TestPowerCutJustAfterAnAcknowledgement(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"the primary", "a backup", "everything"} {
		t.Run(name, func(t *testing.T) {
			c := scenario(t, oneShard)
			for _, lost := range c.nodes {
				w := c.put(keyName(1))[0]
				for _, p := range map[string][]*process{"the primary": c.nodes[:1], "a backup": c.nodes[1:2], "everything": c.all()}[name] {
					p.CutPower()
				}
				// Any one node may then stay away. Sealers that have all restarted must be told so.
				lost.stop()
				c.lost = []wire.Peer{lost.ID}
				for _, p := range c.nodes {
					if p != lost {
						c.proves(p, w)
					}
				}
				lost.resume()
				c.everyReplicaServes()
			}
		})
	}
}

func TestFailedFsyncEndsTheProcessAndAcknowledgesNothing(t *testing.T) {
	c := scenario(t, oneShard)
	c.nodes[2].stop()
	for _, p := range c.nodes[:2] {
		c.awaitPrimary(1)
		c.seals(1)
		c.Run(c.interval / 20) // The epoch's own record is synced by now.
		w := c.newWrite(keyName(1))
		p.Disk.FailSync, p.heldDown = true, true
		c.submit(1, w)
		c.standsStill()
		if p.exit == nil || !causedBy(p.exit, sim.ErrSync) || w.decided() {
			t.Errorf("%v ended with %v, and the write with %v; want the fsync's error and no answer", p.ID, p.exit, w.answer.Outcome)
		}
		p.resume()
		c.put(keyName(1))
	}
	c.finish()
}

func TestAFailedFsyncOfTheStatementEndsTheNode(t *testing.T) {
	t.Parallel()
	c := newCluster(t, *firstSeed, oneShard)
	p, failed := c.nodes[0], false
	p.Disk.Fault = func(call sim.Call, path string) error {
		if call == sim.Sync && !failed && strings.Contains(path, statements.FileName) {
			failed = true
			return sim.ErrSync
		}
		return nil
	}
	c.await("the fsync", func() bool { return failed })
	if c.Run(c.interval); p.exit == nil {
		t.Error("the node went on")
	}
	c.finish()
}

// TestBatchWhoseFsyncFailedIsWrittenAgain restarts a backup that finds the batch
// in the operating system's cache, where no fsync will ever write it.
func TestBatchWhoseFsyncFailedIsWrittenAgain(t *testing.T) {
	c := scenario(t, oneShard)
	p := c.nodes[1]
	c.nodes[2].stop()
	c.seals(1)
	c.Run(c.interval / 20)
	p.Disk.FailSync = true
	w := c.newWrite(keyName(1))
	c.submit(1, w)
	c.await("it to exit", p.Down)
	p.Start()
	c.await("its disk to have the batch", func() bool { return p.Machine != nil })
	if !p.Disk.Files.HoldsDurably(w.Value) {
		t.Error("the batch was replayed, and is not durable")
	}
	c.finish()
}

func TestCrashLoopCostsOnlyTime(t *testing.T) {
	c := scenario(t, checkpointing())
	c.startWriting(c.interval / 2)
	c.startReading(c.interval / 4)
	stop := crashLoop(c, c.nodes[0])
	for range 15 {
		c.put(keyName(1))
	}
	stop()
	c.finish()
}

func TestWindowOutlastsRestartsAndOlderEpochsAreRefused(t *testing.T) {
	l := checkpointing()
	l.window = 20
	c := scenario(t, l)
	pinned := c.put(keyName(1))[0]
	c.sealers[0].sealer().Amend(wire.Amendment{Pin: []uint64{pinned.answer.Epoch}})
	var writes []*write
	for round := range 50 {
		writes = append(writes, c.put(keys(0, 20)...)[1])
		if round%20 == 19 {
			crashEverything(c, nil)
		}
	}
	c.everyReplicaServes()
	for _, p := range c.nodes {
		c.proves(p, pinned)
		for _, w := range writes[len(writes)-12:] {
			c.proves(p, w)
		}
		if err := c.ask(p, c.keyAt(writes[5].answer.Epoch, keyName(1))); err == nil || !strings.HasPrefix(err.Error(), "outside_window") {
			t.Errorf("%v answered %v for an epoch before the window", p.ID, err)
		}
	}
}

func TestRetryAfterACrashIsAppliedOnce(t *testing.T) {
	c := scenario(t, oneShard)
	for _, victims := range [][]*process{c.nodes[:1], c.all()} {
		for wait := time.Duration(0); wait <= c.interval; wait += c.interval / 4 {
			c.awaitPrimary(1)
			c.seals(1)
			w := c.newWrite(fmt.Append(nil, "new", c.epoch()), func(w *wire.Write) { w.Condition = wire.IfAbsent })
			c.submit(1, w)
			c.Run(wait)
			for _, p := range victims {
				p.CutPower()
			}
			c.everyReplicaServes()
			c.put(keyName(0))
			// The model fails a second application, and an answer that is not the first's.
			if got := c.attempt(c.shard().Primary, w); got.Outcome != wire.Sealed && got.Reason != wire.NotPrimary {
				t.Errorf("after %v: the retry got %v/%v", wait, got.Outcome, got.Reason)
			}
		}
	}
}

func TestR7ARetryIsAnsweredAfterEveryReplicaWasRepaired(t *testing.T) {
	l := oneShard
	l.window = 150
	c := scenario(t, l)
	w := c.put(keyName(1))[0]
	first := w.answer
	for _, p := range c.nodes {
		c.replaceDisk(p, sim.NewFiles())
		c.finish()
		c.seals(2)
	}
	c.awaitPrimary(1)
	if got := c.attempt(1, w); got != first {
		t.Errorf("the retry got %+v, want %+v", got, first)
	}
}
