package sim_test

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file gives work a cost, so that a failover loads the nodes that take it on, and can cause the next.

var stormNodes = flag.Int("storm-nodes", 12, "the nodes in the tests of storms, from 12 to 32; each leads three shards")

// The costs are chosen, and not measured. Each of these few shards stands for many real ones.
const (
	batchCoreTime, batchDiskTime = 150 * time.Millisecond, 30 * time.Millisecond // at each member, for a shard's writes of one epoch
	// A new primary makes terms, and reads pages that are not cached.
	takeoverCoreTime, takeoverDiskTime = 1500 * time.Millisecond, 300 * time.Millisecond
	costStep                           = 50 * time.Millisecond
)

// A costly is a cluster whose nodes each have one core and one disk, which are about 70% and 15% busy.
type costly struct {
	*cluster
	owed       map[wire.Peer]*backlog
	led        []wire.ShardState // as last charged for
	moves      int               // of shards to another primary
	sent       []*write
	loadFactor time.Duration
}

type backlog struct{ core, disk, stalledUntil time.Duration }

func newCostly(t *testing.T) *costly {
	l := fiveByFive
	l.sealers, l.nodes, l.shards, l.top, l.memoryBytes = 3, *stormNodes, 3**stormNodes, []int{3, *stormNodes}, 32<<20
	c := &costly{cluster: scenario(t, l), owed: map[wire.Peer]*backlog{}, loadFactor: 1}
	for _, p := range c.nodes {
		c.owed[p.ID] = new(backlog)
	}
	for i, s := range c.current {
		c.led = append(c.led, s.ShardState)
		c.After(c.UpTo(c.interval), func() { c.keepWriting(i) })
	}
	c.work()
	return c
}

func (c *costly) keepWriting(shard int) {
	w := c.newWrite(keyName(shard * keyCount / c.shards))
	c.sent = append(c.sent, w)
	c.follow(w, shard, 0)
	for _, member := range c.current[shard].Members {
		c.owed[member].core += c.loadFactor * batchCoreTime
		c.owed[member].disk += c.loadFactor * batchDiskTime
	}
	c.After(c.interval, func() { c.keepWriting(shard) })
}

// follow sends a write again after each refusal and change of generation, for as long as a client would.
func (c *costly) follow(w *write, shard int, generation uint64) {
	s := c.current[shard]
	if w.decided() || c.Now()-w.bornAt > 30*time.Second {
		return
	}
	if s.Generation != generation || w.answers > 0 {
		c.submit(s.Primary, w)
	}
	c.After(c.interval/2, func() { c.follow(w, shard, s.Generation) })
}

// work has jobs and fsyncs wait behind what their node owes. The loop shares the core, so it stalls now and then on a node
// that is over an epoch behind. Flow control keeps the backlog from growing without end.
func (c *costly) work() {
	for i, s := range c.current {
		if s.Primary != c.led[i].Primary || s.PrimaryBoot != c.led[i].PrimaryBoot {
			c.owed[s.Primary].core += takeoverCoreTime
			c.owed[s.Primary].disk += takeoverDiskTime
			c.led[i], c.moves = s.ShardState, c.moves+1
		}
	}
	for _, p := range c.nodes {
		b := c.owed[p.ID]
		b.core, b.disk = min(max(0, b.core-costStep), 4*c.interval), max(0, b.disk-costStep)
		p.BatchTime, p.Disk.SyncTime = b.core/2, b.disk/2
		if b.core > c.interval && c.Now() >= b.stalledUntil && c.Chance(1) {
			stall := c.UpTo(b.core)
			b.stalledUntil = c.Now() + stall
			p.Pause(stall)
		}
	}
	c.After(costStep, c.work)
}

func TestFailoversDoNotFeedThemselves(t *testing.T) {
	t.Parallel()
	everyThird := func(c *costly, do func(*process)) {
		for three := range slices.Chunk(c.nodes, 3) {
			do(three[0])
		}
	}
	for name, trigger := range map[string]func(*costly){
		"a power cut everywhere": func(c *costly) {
			for _, p := range c.all() {
				p.stop()
				c.After(5*time.Second+c.UpTo(5*time.Second), p.resume)
			}
			c.Run(10 * time.Second)
		},
		"three times the load": func(c *costly) {
			c.loadFactor = 3
			c.Run(20 * time.Second)
			c.loadFactor = 1
		},
		"a third of the nodes are paused": func(c *costly) {
			everyThird(c, func(p *process) { p.Pause(10 * time.Second) })
			c.Run(10 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCostly(t)
			if c.Run(10 * time.Second); c.moves > 0 {
				t.Fatalf("%d shards moved without a fault", c.moves)
			}
			trigger(c)
			c.Run(time.Minute)
			moves, first := c.moves, len(c.sent)
			c.Run(20 * time.Second)
			judged, late := c.sent[first:], 0
			c.Run(3 * c.interval)
			for _, w := range judged {
				if !w.decided() || w.answeredAt-w.bornAt > 5*time.Second {
					late++
				}
			}
			t.Logf("%d shards moved until a minute after it, and %d later; %d of %d writes were then late", moves, c.moves-moves, late, len(judged))
			if late*100 > len(judged) {
				t.Errorf("%d of %d writes are still late", late, len(judged))
			}
		})
	}
}
