package sim_test

import (
	"slices"
	"syscall"
	"testing"
	"time"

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

func TestTheHoldEndsOnlyForRoomThatItHasTaken(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		fault       func(*cluster)
		sealerBytes int64
		ends        bool
	}{
		"a node lacks descriptors":    {func(c *cluster) { c.failCalls(c.nodes[:1], lapse{sim.Create, syscall.EMFILE}, "", 100) }, 1 << 40, false},
		"another file fills its disk": {func(c *cluster) { c.nodes[0].Disk.FreeBytes = func() uint64 { return 50 << 20 } }, 1 << 40, false},
		"another file grows slowly": {func(c *cluster) {
			start := c.epoch()
			c.nodes[0].Disk.FreeBytes = func() uint64 { return 96<<20 + 1<<20 - (c.epoch()-start)*64<<10 }
		}, 1 << 40, false},
		"another file fills a sealer's":  {func(*cluster) {}, 50 << 20, false},
		"it leaves a sealer no room":     {func(*cluster) {}, 100, false},
		"another file uses up its quota": {useUpQuota, 1 << 40, false},
		"its records outgrow its memory": {func(c *cluster) {
			c.maxShardBytes = tightBytes / 2
			c.nodes[0].Kill()
			c.everyReplicaServes()
			c.await("the node to be outgrown", func() bool { return c.outgrown != nil })
		}, 1 << 40, false},
		"the hold fills a node's disk": {func(c *cluster) {
			disk := &c.nodes[0].Disk
			sizeBytes := disk.Files.Bytes() + 96<<20 + 300<<10
			disk.FreeBytes = func() uint64 { return uint64(sizeBytes - disk.Files.Bytes()) }
		}, 1 << 40, true},
	} {
		t.Run(name, func(t *testing.T) {
			l := checkpointing()
			l.window = 3
			c := &archived{cluster: scenario(t, l)}
			id := c.admit()
			first := c.directory().Find(id).Joined
			c.seals(6)
			test.fault(c.cluster)
			for _, p := range c.sealers {
				p.Disk.FreeBytes = func() uint64 { return uint64(test.sealerBytes) }
			}
			for range 20 {
				c.put(keys(0, keyCount)...)
				c.Run(c.interval / 2)
			}
			c.checkHold(first, test.ends)
		})
	}
}

// Some measurements of the disk then come while a burst is accepted and not yet stored.
func TestTheHoldEndsIfItFillsADiskInBursts(t *testing.T) {
	for _, pause := range []time.Duration{80 * time.Millisecond, time.Second, 3 * time.Second} {
		t.Run(pause.String(), func(t *testing.T) {
			l := usualEpochs(checkpointing())
			l.window = 3
			c := &archived{cluster: scenario(t, l)}
			first := c.beginHold()
			c.seals(6)
			disk := &c.nodes[0].Disk
			sizeBytes := disk.Files.Bytes() + 96<<20 + 300<<10
			disk.FreeBytes = func() uint64 { return uint64(sizeBytes - disk.Files.Bytes()) }
			for range 20 {
				c.put(keys(0, keyCount)...)
				c.Run(pause)
			}
			c.checkHold(first, true)
		})
	}
}

// The hold grows by about a quarter of what the disk loses.
func TestOffbeatsDoNotEndAHoldBesideAFileThatGrows(t *testing.T) {
	l := usualEpochs(checkpointing())
	l.window = 3
	c := &archived{cluster: scenario(t, l)}
	first := c.beginHold()
	c.seals(6)
	start := c.epoch()
	c.nodes[0].Disk.FreeBytes = func() uint64 { return 96<<20 + 1<<20 - (c.epoch()-start)*64<<10 }
	for range 20 {
		c.put(keys(0, keyCount)...)
		c.Run(c.interval / 25)
	}
	c.checkHold(first, false)
}

// The hold has more than the 32 MiB that a full node needs to take batches again.
func TestTheHoldEndsIfItHasUsedUpAQuota(t *testing.T) {
	l := oneShard
	l.window, l.memoryBytes = 3, 64<<20
	c := &archived{cluster: scenario(t, l)}
	id := c.admit()
	first := c.directory().Find(id).Joined
	for range 18 {
		c.writeAtOnce(keys(0, 4), func(w *wire.Write) { w.Value = append(w.Value, make([]byte, 512<<10)...) })
	}
	c.seals(2 * l.window)
	c.checkHold(first, false)
	useUpQuota(c.cluster)
	c.seals(2 * l.window)
	c.checkHold(first, true)
}

// The values are replaced before the hold begins, and the disks then take no more puts.
func TestTheHoldEndsIfThatGivesShortDisksTheirRoomBack(t *testing.T) {
	t.Parallel()
	const replacedBytes, shortBytes, roomyBytes = keyCount * largeBytes, 96 << 20, 128 << 20
	for name, test := range map[string]struct {
		spareBytes                                       int64
		pinned, shared, twice, restarted, repaired, ends bool
	}{
		"they would go on refusing":        {spareBytes: shortBytes - replacedBytes/2},
		"it has what ends their refusals":  {spareBytes: roomyBytes - replacedBytes/2, ends: true},
		"the nodes have restarted":         {spareBytes: roomyBytes - replacedBytes/2, restarted: true, ends: true},
		"they lack more":                   {spareBytes: roomyBytes - replacedBytes*4},
		"a pin has the values, and not it": {spareBytes: roomyBytes - replacedBytes/2, pinned: true},
		"a pin has the values too":         {spareBytes: roomyBytes - replacedBytes/2, shared: true},
		"a pin has them, after a restart":  {spareBytes: roomyBytes - replacedBytes/2, pinned: true, restarted: true},
		"both have them, after a restart":  {spareBytes: roomyBytes - replacedBytes/2, shared: true, restarted: true},
		"both have them, after a repair":   {spareBytes: roomyBytes - replacedBytes/2, shared: true, repaired: true},
		"it has as many again as a pin":    {spareBytes: roomyBytes - replacedBytes/2, shared: true, twice: true, ends: true},
		"the same, after a restart":        {spareBytes: roomyBytes - replacedBytes/2, shared: true, twice: true, restarted: true, ends: true},
	} {
		t.Run(name, func(t *testing.T) {
			l := checkpointing()
			l.window = 20
			c := &archived{cluster: scenario(t, l)}
			c.writeAll(large)
			if test.pinned {
				c.pin(c.epoch())
				c.put(keys(0, keyCount)...)
				c.seals(l.window + 2)
			} else if test.shared {
				c.pin(c.epoch())
			}
			id := c.admit()
			first := c.directory().Find(id).Joined
			if c.seals(2); test.twice {
				c.writeAll(large)
			}
			c.put(keys(0, keyCount)...)
			if c.seals(2); test.restarted {
				c.restartNodes(0)
			} else if test.repaired {
				c.wipe(c.nodes[0])
				c.awaitPins()
				c.put(keyName(0))
			}
			for _, spareBytes := range []int64{shortBytes / 2, test.spareBytes} {
				for _, p := range c.nodes {
					p.Disk.FreeBytes = func() uint64 { return uint64(spareBytes) }
				}
				c.seals(4)
			}
			c.seals(l.window)
			c.checkHold(first, test.ends)
		})
	}
}

func TestASealerEndsOnlyAHoldThatFillsItsDisk(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		freeBytes, epochBytes int64
		ends                  bool
	}{
		"another file fills it":          {1 << 20, 256 << 10, false},
		"another file has left it a bit": {4 << 10, 512, false},
		"it fills as the hold grows":     {96 << 10, 1 << 10, true},
	} {
		for role, leads := range map[string]bool{"the leader": true, "a follower": false} {
			t.Run(name+", on "+role, func(t *testing.T) {
				l := oneShard
				l.window = 3
				c := &archived{cluster: scenario(t, l)}
				first := c.beginHold()
				c.seals(3 * l.window)
				short := c.sealers[slices.IndexFunc(c.sealers, func(p *process) bool { return p == c.leadingSealer() == leads })]
				for freeBytes := test.freeBytes; freeBytes >= -4*test.epochBytes; freeBytes -= test.epochBytes {
					short.Disk.FreeBytes = func() uint64 { return uint64(max(0, freeBytes)) }
					c.seals(1)
				}
				c.checkHold(first, test.ends)
			})
		}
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

// No shard is written, so all that the hold keeps on a node is a file of openings for each epoch.
func TestTheHoldEndsIfTheFilesOfItsEpochsFillANodesDisk(t *testing.T) {
	l := oneShard
	l.window = 3
	c := &archived{cluster: scenario(t, l)}
	first := c.beginHold()
	c.seals(2 * l.window)
	start := c.epoch()
	c.nodes[0].Disk.FreeBytes = func() uint64 { return 96<<20 + 400<<10 - (c.epoch()-start)*4<<10 }
	keepPastFor := func(epochs int) {
		for range epochs {
			c.seals(1)
			c.keepPast()
		}
	}
	keepPastFor(20)
	c.checkHold(first, false)
	keepPastFor(60)
	c.checkHold(first, true)
}

func TestTheHoldEndsBeforeItsStepsFillANodesMemory(t *testing.T) {
	l := oneShard
	l.shards, l.window, l.memoryBytes = 4, 3, 64<<10
	c := &archived{cluster: scenario(t, l)}
	first := c.beginHold()
	writeFor := func(epochs uint64) {
		for end := c.epoch() + epochs; c.epoch() < end; {
			c.put(keys(0, keyCount)...)
		}
	}
	writeFor(20)
	c.checkHold(first, false)
	writeFor(120)
	c.checkHold(first, true)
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
