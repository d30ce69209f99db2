package sim_test

import (
	"slices"
	"syscall"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

// checkHold fails the test unless the hold for an archive that needs the epoch first has ended, or has not.
func (c *archived) checkHold(first uint64, ends bool) {
	c.t.Helper()
	if start := c.directory().WindowStart; start > first != ends {
		c.t.Errorf("the archive needs epoch %d, and the window starts at %d", first, start)
	}
}

// beginHold lists an archive that never starts, and returns the first epoch that it needs.
func (c *archived) beginHold() uint64 {
	id := c.admit()
	return c.directory().Find(id).Joined
}

func useUpQuota(c *cluster) { c.failCalls(c.nodes[:1], lapse{sim.Write, syscall.EDQUOT}, "", 100) }

// limitDisk leaves p so many bytes before it is short of room.
func limitDisk(p *process, roomBytes int) {
	sizeBytes := p.Disk.Files.Bytes() + 96<<20 + roomBytes
	p.Disk.FreeBytes = func() uint64 { return uint64(sizeBytes - p.Disk.Files.Bytes()) }
}

// report speaks for an archive that has all epochs before next.
func (c *archived) report(id wire.Peer, next uint64, change func(*wire.ArchiveReport)) {
	r := &wire.ArchiveReport{Seen: c.directory().Epoch, Next: next, Kept: wire.EpochSet{{End: next}}}
	change(r)
	c.leader().Amend(wire.Amendment{Archive: &wire.ArchiveChange{EpochInterval: c.interval, From: id, Report: r}})
}

func TestNoTroubleOfOneMachineEndsAHold(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*cluster){
		"a node lacks descriptors":    func(c *cluster) { c.failCalls(c.nodes[:1], lapse{sim.Create, syscall.EMFILE}, "", 100) },
		"another file fills its disk": func(c *cluster) { c.nodes[0].Disk.FreeBytes = func() uint64 { return 50 << 20 } },
		"another file grows slowly": func(c *cluster) {
			start := c.epoch()
			c.nodes[0].Disk.FreeBytes = func() uint64 { return 96<<20 + 1<<20 - (c.epoch()-start)*64<<10 }
		},
		"another file uses up its quota": useUpQuota,
		"its records outgrow its memory": func(c *cluster) {
			c.maxShardBytes = tightBytes / 2
			c.nodes[0].Kill()
			c.everyReplicaServes()
			c.await("the node to be outgrown", func() bool { return c.outgrown != nil })
		},
		"the hold fills a node's disk": func(c *cluster) { limitDisk(c.nodes[0], 300<<10) },
	} {
		t.Run(name, func(t *testing.T) {
			l := checkpointing()
			l.window = 3
			c := &archived{cluster: scenario(t, l)}
			first := c.beginHold()
			c.seals(6)
			fault(c.cluster)
			for range 20 {
				c.put(keys(0, keyCount)...)
				c.Run(c.interval / 2)
			}
			c.checkHold(first, false)
		})
	}
}

// writeUntilRefused returns why the primary of the first key came to refuse puts.
func (c *cluster) writeUntilRefused(change func(*wire.Write)) wire.Reason {
	c.t.Helper()
	for range 300 {
		var writes []*write
		for _, key := range keys(0, keyCount) {
			writes = append(writes, c.newWrite(key, change))
			c.submit(shardOf(c.current, key).Primary, writes[len(writes)-1])
		}
		if c.seals(1); writes[0].last.Reason == wire.DiskFull || writes[0].last.Reason == wire.MemoryFull {
			return writes[0].last.Reason
		}
	}
	c.t.Fatalf("no put is refused, and the window starts at %d", c.leadingSealer().sealer().State().WindowStart())
	return 0
}

func TestNodesThatAHoldFillsRefusePutsUntilItEnds(t *testing.T) {
	t.Parallel()
	for _, lack := range []wire.Reason{wire.DiskFull, wire.MemoryFull} {
		for _, end := range []string{"the archive catches up", "the operator ends it"} {
			t.Run(lack.String()+", until "+end, func(t *testing.T) {
				l, change := oneShard, func(*wire.Write) {}
				if l.shards, l.window, l.memoryBytes = 4, 3, 64<<10; lack == wire.DiskFull {
					l.shards, l.memoryBytes, change = 1, 64<<20, large
				}
				c := &archived{cluster: scenario(t, l)}
				first := c.beginHold()
				for i := 0; lack == wire.DiskFull && i < len(c.nodes); i++ {
					limitDisk(c.nodes[i], 60<<20)
				}
				if got := c.writeUntilRefused(change); got != lack || c.epoch() < first+3*l.window {
					t.Errorf("puts are refused as %v after %d epochs", got, c.epoch()-first)
				}
				c.seals(20)
				c.checkHold(first, false)
				c.checkProven(first)
				if c.refuses(c.shard().Primary, lack); end == "the operator ends it" {
					c.leader().Amend(wire.Amendment{Archive: &wire.ArchiveChange{EpochInterval: c.interval, Retain: &wire.Retention{For: -1, DiskBytes: -1}}})
				} else {
					c.report(wire.Archive(1), c.directory().Epoch, func(*wire.ArchiveReport) {})
				}
				c.put(keys(0, keyCount)...)
			})
		}
	}
}

// The other two members have room, so the puts go on.
func TestANodeWhoseMemoryAHoldFillsStopsFollowing(t *testing.T) {
	l := oneShard
	l.shards, l.window = 4, 3
	c := &archived{cluster: scenario(t, l)}
	first, small := c.beginHold(), c.nodes[2]
	c.memoryBytes = 64 << 10
	small.Kill()
	c.everyReplicaServes()
	for end := c.epoch() + 200; c.epoch() < end; {
		c.put(keys(0, keyCount)...)
	}
	if status := small.node().Status(); !status.ShortOfMemory || !status.Stuck {
		t.Errorf("it is short of memory: %v, and stuck: %v", status.ShortOfMemory, status.Stuck)
	}
	c.checkHold(first, false)
	c.report(wire.Archive(1), c.directory().Epoch, func(*wire.ArchiveReport) {})
	c.everyReplicaServes()
}

// Archive 1 is down, and archive 2 reports in every epoch.
func TestAHoldGivesWayOnlyIfARunningArchiveHasItsEpochs(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		change             func(*wire.ArchiveReport)
		roomy, stops, ends bool
	}{
		"it has them":             {ends: true},
		"the nodes have room":     {roomy: true},
		"it has stopped":          {stops: true},
		"it is damaged":           {change: func(r *wire.ArchiveReport) { r.DamagedVolumes = 1 }},
		"it lacks a shard of one": {change: func(r *wire.ArchiveReport) { r.Partial = wire.EpochSet{{First: 20, End: 21}} }},
		"it is behind too":        {change: func(r *wire.ArchiveReport) { r.Next, r.Kept[0].End = r.Next-10, r.Next-10 }},
	} {
		t.Run(name, func(t *testing.T) {
			l := oneShard
			l.window = 8
			c := &archived{cluster: scenario(t, l)}
			first := c.beginHold()
			c.archives = append(c.archives, nil)
			second := c.admit()
			if c.seals(20); test.change == nil {
				test.change = func(*wire.ArchiveReport) {}
			}
			for i := range 60 {
				if i == 40 && !test.roomy {
					limitDisk(c.nodes[0], 1<<30)
				}
				if c.seals(1); i < 35 || !test.stops {
					c.report(second, c.directory().Epoch, test.change)
				}
				if i == 35 && test.stops {
					c.seals(30)
				}
			}
			c.checkHold(first, test.ends)
			if d := c.directory(); d.HoldsWindow(&d.All[0], l.window) == (test.ends || test.roomy) {
				t.Errorf("archive 1 is named for the hold: %v", d.HoldsWindow(&d.All[0], l.window))
			}
		})
	}
}

func TestSealersEndAHoldOnlyIfItWouldStopTheirLog(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		heldEpochs  uint64
		freeBytes   uint64
		short, down int
		ends        bool
	}{
		"it fills the leader's disk":     {heldEpochs: 100, freeBytes: 50 << 10, short: 1},
		"it fills those of a majority":   {heldEpochs: 100, freeBytes: 50 << 10, short: 2, ends: true},
		"it fills one, and one is down":  {heldEpochs: 100, freeBytes: 50 << 10, short: 1, down: 1, ends: true},
		"one is down":                    {heldEpochs: 100, down: 1},
		"it has half of all their room":  {heldEpochs: 100, freeBytes: 400 << 10, short: 3},
		"another file fills all of them": {heldEpochs: 10, freeBytes: 100, short: 3},
	} {
		t.Run(name, func(t *testing.T) {
			l := oneShard
			l.window = 3
			c := &archived{cluster: scenario(t, l)}
			first := c.beginHold()
			c.seals(test.heldEpochs)
			leader := slices.Index(c.sealers, c.leadingSealer())
			for i := range test.short + test.down {
				if p := c.sealers[(leader+i+1-min(1, test.short))%len(c.sealers)]; i < test.short {
					p.Disk.FreeBytes = func() uint64 { return test.freeBytes }
				} else {
					p.stop()
				}
			}
			c.seals(20)
			c.checkHold(first, test.ends)
		})
	}
}

// The ledger is large, and little of it is in the tables that a sealer keeps for each epoch.
func TestASealerKeepsAHoldWhoseTablesAreSmall(t *testing.T) {
	l := oneShard
	l.window = 3
	c := &archived{cluster: scenario(t, l)}
	revoked := make([]wire.Hash, 20_000)
	for i := range revoked {
		revoked[i] = wire.Hash{9, byte(i), byte(i >> 8)}
	}
	for part := range slices.Chunk(revoked, 1000) {
		c.leader().Amend(wire.Amendment{Revoke: part})
		c.seals(1)
	}
	if got := len(c.leader().State().Revoked); got != len(revoked) {
		t.Fatalf("got %d revocations, want %d", got, len(revoked))
	}
	first := c.beginHold()
	c.seals(60)
	for _, p := range c.sealers {
		p.Disk.FreeBytes = func() uint64 { return 16 << 20 }
	}
	c.seals(10)
	c.checkHold(first, false)
}

// The archive returns half way through its hold, and says that it is to go on from long before that.
func TestAnArchiveThatReturnsWithAnOldDiskKeepsItsHold(t *testing.T) {
	l := oneShard
	l.window = 3
	c := &archived{cluster: scenario(t, l)}
	id := c.admit()
	report := func(next uint64) {
		c.leader().Amend(wire.Amendment{Archive: &wire.ArchiveChange{
			EpochInterval: c.interval, From: id, Report: &wire.ArchiveReport{Seen: c.directory().Epoch, Next: next},
			Retain: &wire.Retention{For: -1, Hold: 20 * c.interval, DiskBytes: -1},
		}})
		c.await("the report", func() bool { return c.directory().Find(id).Next == next })
	}
	c.seals(40)
	first := c.directory().Epoch
	report(first)
	c.seals(10)
	report(2)
	c.seals(5)
	c.checkHold(first, false)
	c.seals(15)
	c.checkHold(first, true)
}
