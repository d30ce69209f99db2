package sim_test

import (
	"strings"
	"syscall"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

// checkHold fails the test unless the hold for an archive that needs the epoch first has ended, or has not.
func (c *archived) checkHold(first uint64, ends bool) {
	c.t.Helper()
	if start := c.directory().WindowStart; start > first != ends {
		c.t.Errorf("the archive needs epoch %d, and the window starts at %d", first, start)
	}
}

func (c *archived) reviewHoldFor(epochs uint64) {
	for range epochs {
		c.seals(1)
		c.leader().ReviewHold(1 << 40)
	}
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
			for range 20 {
				c.put(keys(0, keyCount)...)
				c.Run(c.interval / 2)
				c.leader().ReviewHold(test.sealerBytes)
			}
			c.checkHold(first, test.ends)
		})
	}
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
	c.reviewHoldFor(2 * l.window)
	c.checkHold(first, false)
	useUpQuota(c.cluster)
	c.reviewHoldFor(2 * l.window)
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
			c.reviewHoldFor(l.window)
			c.checkHold(first, test.ends)
		})
	}
}

// The node has not restarted since the shard was written and pinned.
func TestTheHoldEndsIfThatFreesAShardThatHasLeftAShortDisk(t *testing.T) {
	t.Parallel()
	const roomyBytes = 128 << 20
	for _, pin := range []string{"no pin", "an earlier pin", "an earlier pin that it missed", "a later pin"} {
		t.Run(pin, func(t *testing.T) {
			l, pinned := oneShard, strings.HasPrefix(pin, "an earlier pin")
			l.nodes, l.window = 4, 3
			l.planner = func(c *cluster) sealer.Planner { return plannerFunc(c.move) }
			c := &archived{cluster: scenario(t, l)}
			if c.writeAll(large); pin == "an earlier pin that it missed" {
				c.seals(2)
				c.nodes[2].stop()
				c.put(keyName(0))
			}
			if pinned {
				c.pin(c.epoch())
			}
			id := c.admit()
			first := c.directory().Find(id).Joined
			c.mover = 3
			c.await("the move", func() bool { return len(c.shard().Leaving) > 0 })
			c.mover = 0
			c.heal()
			if c.seals(3); pin == "a later pin" {
				c.pin(c.epoch())
			}
			for _, spareBytes := range []uint64{48 << 20, roomyBytes - keyCount*largeBytes/2} {
				c.nodes[2].Disk.FreeBytes = func() uint64 { return spareBytes }
				c.seals(4)
			}
			c.reviewHoldFor(4 * l.window)
			c.checkHold(first, !pinned)
		})
	}
}

// Node 3 gives up its only shard, which it keeps until the window has passed that moment.
func TestTheHoldEndsIfThatGivesAnOutgrownNodeItsMemoryBack(t *testing.T) {
	t.Parallel()
	for name, pinned := range map[string]bool{"only the hold keeps the shard": false, "a pin keeps it too": true} {
		t.Run(name, func(t *testing.T) {
			l := oneShard
			l.nodes, l.window = 4, 3
			l.planner = func(c *cluster) sealer.Planner { return plannerFunc(c.move) }
			c := &archived{cluster: scenario(t, l)}
			if c.put(keys(0, keyCount)...); pinned {
				c.pin(c.epoch())
			}
			id := c.admit()
			first := c.directory().Find(id).Joined
			c.mover = 3
			c.await("the move", func() bool { return len(c.shard().Leaving) > 0 })
			c.mover, c.maxShardBytes = 0, tightBytes/2
			c.nodes[2].Kill()
			c.await("the node to be outgrown", func() bool { return c.outgrown != nil })
			c.reviewHoldFor(4 * l.window)
			c.checkHold(first, !pinned)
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
		t.Run(name, func(t *testing.T) {
			l := oneShard
			l.window = 3
			c := &archived{cluster: scenario(t, l)}
			id := c.admit()
			first := c.directory().Find(id).Joined
			c.reviewHoldFor(3 * l.window)
			for freeBytes := test.freeBytes; freeBytes >= -4*test.epochBytes; freeBytes -= test.epochBytes {
				c.leader().ReviewHold(max(0, freeBytes))
				c.seals(1)
			}
			c.checkHold(first, test.ends)
		})
	}
}
