package sim_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

// eachDamage stops p and damages each of its files in turn, in both ways.
func (c *cluster) eachDamage(p *process, check func()) {
	for _, spoil := range []func(*sim.Files, string){c.flipBit, c.truncate} {
		for _, part := range map[bool][]string{
			false: {".table", ".wal", ".rows", ".steps", ".steps"},
			true:  {"log", "tables/", "roots/", "roots/", "roots/"},
		}[p.ID.IsSealer()] {
			c.put(keys(0, keyCount)...)
			p.stop()
			c.rot(p, part, spoil)
			p.resume()
			check()
		}
	}
}

func TestDamagedReplicaBecomesPrimary(t *testing.T) {
	c := scenario(t, checkpointing())
	p := c.nodes[0]
	c.eachDamage(p, func() {
		// Node 1 is preferred, so it follows whichever other primary dies.
		c.await("it to recover", func() bool { return c.caughtUp(p) })
		c.awaitPrimary(1, 2, 3) // Until then the sealers may still name its last boot.
		if primary := c.shard().Primary; primary != 1 {
			c.process(primary).Kill()
		}
		c.awaitPrimary(1)
		c.proves(p, c.put(keyName(1))[0])
		c.everyReplicaServes()
	})
}

func TestDamagedSealerDropsNoShard(t *testing.T) {
	c := scenario(t, oneShard)
	c.eachDamage(c.sealers[1], c.everyReplicaServes) // It is the home of node 1.
	for _, p := range c.nodes {
		if got := p.node().Status(); p.boots > 0 || got.Repairs > 0 || got.Replicas != 1 {
			t.Errorf("%v restarted %d times, and has %+v; want it untouched", p.ID, p.boots, got)
		}
	}
}

func TestScrubFindsRotThatNobodyReads(t *testing.T) {
	c := scenario(t, checkpointing())
	p := c.nodes[2]
	c.put(keys(0, keyCount)...)
	c.seals(1)
	for range 20 {
		c.rot(p, ".table", c.flipBit)
	}
	c.await("the scrub and a repair", func() bool { return p.node().Status().Repairs > 0 })
	c.finish()
}

// TestForgetfulAndLaggingReplicasMoveNothing is the story that Raft among three
// replicas gets wrong.
func TestForgetfulAndLaggingReplicasMoveNothing(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"old disk", "empty disk"} {
		t.Run(name, func(t *testing.T) {
			c := scenario(t, oneShard)
			primary, forgetful, lagging := c.nodes[0], c.nodes[1], c.nodes[2]
			files := map[string]*sim.Files{"old disk": forgetful.Disk.Files.Clone(), "empty disk": sim.NewFiles()}[name]
			c.isolate(lagging.ID)
			w := c.put(keyName(1))[0]
			primary.stop()
			c.replaceDisk(forgetful, files)
			c.Blocked = nil
			c.startWriting(c.interval)
			c.standsStill()
			for _, p := range c.nodes[1:] {
				c.refuses(p.ID, wire.NoQuorum)
				if c.ask(p, c.keyAt(c.epoch()-1, w.Key)) == nil {
					t.Errorf("%v proves a key without holding the sealed cut", p.ID)
				}
			}
			primary.resume()
			for _, p := range c.nodes {
				c.serves(p, c.recount(c.epoch()-1, c.epochs[c.epoch()-1].shards[0]))
			}
			c.finish()
		})
	}
}

func TestHungFsyncMovesThePrimaryWhileRootsContinue(t *testing.T) {
	c := scenario(t, oneShard)
	c.startWriting(c.interval / 2)
	c.nodes[0].Disk.Stalled = true
	c.rootsKeepTime(4)
	if got := c.shard().Primary; got == 1 {
		t.Fatal("node 1 still leads after four epochs")
	}
	c.put(keyName(1))
	c.rootsKeepTime(10)
	if got := c.shard().Primary; got == 1 {
		t.Error("node 1 got the shard back with its disk hung")
	}
	c.finish()
}

func TestFullDisksRefuseAndRecover(t *testing.T) {
	c := scenario(t, checkpointing())
	c.nodes[0].Disk.Full = true
	c.awaitPrimary(2, 3)
	c.put(keys(0, keyCount)...)
	for _, p := range c.nodes {
		p.Disk.Full = true
	}
	c.standsStill()
	c.refuses(c.shard().Primary, wire.DiskFull)
	c.finish()
	if slices.ContainsFunc(c.nodes, func(p *process) bool { return p.boots > 0 }) {
		t.Error("a full disk ended a node")
	}
}

func TestForgedStoreIsRepairedBeforeItAttestsOrLeads(t *testing.T) {
	c := scenario(t, checkpointing())
	p := c.nodes[0]
	c.put(keys(0, keyCount)...)
	c.seals(1)
	p.stop()
	c.forge(p)
	// With node 3 away, nothing can be sealed without node 1's attestation.
	c.nodes[2].stop()
	p.resume()
	c.put(keyName(1))
	if got := p.node().Status(); got.Damaged != 1 || got.Repairs != 1 {
		t.Errorf("it found damage %d times and made %d repairs, want one of each", got.Damaged, got.Repairs)
	}
	c.finish()
}

// afterCheck calls f with each batch that a backup takes, once it has checked the batch's
// signatures and before it computes it. The check shows in that the node lets go of the proofs.
func (c *cluster) afterCheck(p *process, f func(raw []byte)) {
	var waiting []func() bool
	c.Received = func(by *sim.Process, m wire.Message) {
		if r, ok := m.(*wire.Replicate); ok && by.ID == p.ID && len(r.Batches) > 0 && len(r.Batches[0].Proofs.Runs) > 0 {
			b := r.Batches[0]
			waiting = append(waiting, func() bool {
				checked := b.Proofs.Runs[0].Group == nil
				if checked {
					f(b.Raw)
				}
				return checked
			})
		}
	}
	p.Stepped = func() { waiting = slices.DeleteFunc(waiting, func(try func() bool) bool { return try() }) }
}

// TestFlippedDeltaIsNeverSealed flips a bit of a write in one replica's memory, after
// every check. In a key it gives a wrong commitment. A value has been hashed by then,
// so there it gives a right one, and a value that does not match its hash.
func TestFlippedDeltaIsNeverSealed(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		id   wire.Peer
		part string
	}{{1, "key"}, {2, "key"}, {1, "value"}, {2, "value"}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			c, id := scenario(t, oneShard), test.id
			w := c.newWrite(keyName(1))
			c.miscomputes[id], c.process(id).harmedAt = true, c.Now()
			flipped, target := false, map[string][]byte{"key": w.Key, "value": w.Value}[test.part]
			flip := func(memory []byte) {
				if i := bytes.LastIndex(memory, target); i >= 0 && !flipped {
					memory[i] ^= 1
					flipped = true
				}
			}
			c.afterCheck(c.process(id), flip)
			c.onSend = func(from, _ wire.Peer, m wire.Message) {
				if r, ok := m.(*wire.Replicate); ok && from == id && len(r.Batches) > 0 {
					flip(w.sent.Key)
					flip(w.sent.Value)
				}
			}
			c.submit(1, w)
			c.await("the flip", func() bool { return flipped })
			c.put(keyName(2))
			c.finish()
			if got := c.process(id).node().Status().Repairs; id != 1 && got != 1 {
				t.Errorf("the backup made %d repairs, want 1", got)
			}
		})
	}
}

// TestSlowRepairCostsOtherShardsNoBatches has one shard's repair outlast the room
// that its node has for batches.
func TestSlowRepairCostsOtherShardsNoBatches(t *testing.T) {
	l := oneShard
	l.shards, l.interval, l.memoryBytes = 2, 500*time.Millisecond, 80<<20
	c := scenario(t, l)
	p := c.nodes[2]
	c.Blocked = func(_, _ wire.Peer, m wire.Message) bool {
		r, ok := m.(*wire.RepairRequest)
		return ok && r.Shard == 1
	}
	c.replaceDisk(p, sim.NewFiles())
	c.await("the repair of shard 0", func() bool { return p.node() != nil && p.node().Status().Repairs == 1 })
	for range 16 {
		for range 30 {
			w := c.newWrite(keyName(keyCount-1), func(w *wire.Write) { w.Value = append(w.Value, make([]byte, 100<<10)...) })
			c.submit(c.current[1].Primary, w)
		}
		c.put(keyName(0))
	}
	c.seals(4)
	if repairs := p.node().Status().Repairs; repairs != 1 {
		t.Errorf("shard 0 was repaired %d times, want once", repairs)
	}
	c.finish()
}
