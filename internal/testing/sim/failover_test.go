package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// The default rhythm, with five sealers and a shard that each node leads.
var fiveByFive = layout{sealers: 5, nodes: 5, shards: 5, pageRecords: 8, interval: 2 * time.Second, window: 40, memoryBytes: 1 << 20}

func (c *cluster) leadingSealer() *process {
	for _, p := range c.sealers {
		if p.sealer() != nil && p.sealer().Leading() {
			return p
		}
	}
	c.t.Fatalf("no sealer leads\n%s", c.describe())
	return nil
}

// slowestWrite sends a write to each shard ten times a second, around a fault, and
// returns the longest that one waited. Like a client, it follows a change of primary.
func (c *cluster) slowestWrite(faultAt time.Duration, fault func()) time.Duration {
	return slices.Max(c.writeTimes(4, faultAt, fault))
}

// writeTimes sends such writes for any number of beats, and returns how long each took.
func (c *cluster) writeTimes(beats int, faultAt time.Duration, fault func()) (times []time.Duration) {
	type sent struct {
		*write
		at         time.Duration
		generation uint64
		unanswered int // the attempts that were given up when the primary changed
	}
	var open []*sent
	lasts := time.Duration(beats) * c.interval
	c.seals(1)
	c.After(c.interval+faultAt, fault)
	for start, count := c.Now(), 0; c.Now() < start+lasts || len(open) > 0; c.Run(100 * time.Millisecond) {
		if c.Now() > start+patience {
			c.t.Fatalf("%d writes are still open\n%s", len(open), c.describe())
		}
		for _, s := range c.current {
			if count++; c.Now() < start+lasts {
				open = append(open, &sent{write: c.newWrite(fmt.Append(s.Lo[:len(s.Lo):len(s.Lo)], "!", count)), at: c.Now()})
			}
		}
		waiting := open[:0]
		for _, w := range open {
			if w.answer.Epoch != 0 {
				times = append(times, c.Now()-w.at)
				continue
			}
			if s := shardOf(c.current, w.Key); s.Generation != w.generation || w.answers+w.unanswered >= w.attempts {
				w.generation, w.unanswered = s.Generation, w.attempts-w.answers
				c.submit(s.Primary, w.write)
			}
			waiting = append(waiting, w)
		}
		open = waiting
	}
	return times
}

// Times are simulated. Without a fault the slowest write takes under 2 s.
func TestAFaultCostsItsWritesLessThanAnEpoch(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*cluster){
		"a node dies":                     func(c *cluster) { c.nodes[0].stop() },
		"a node dies with the leader":     func(c *cluster) { c.nodes[0].stop(); c.leadingSealer().stop() },
		"a node dies with another sealer": func(c *cluster) { c.nodes[0].stop(); c.sealers[c.leadingSealer().ID.Number()%5].stop() },
		"a disk is slow, but not stuck": func(c *cluster) {
			c.nodes[0].Disk.SyncTime = 480 * time.Millisecond
			c.After(2*c.interval, func() { c.nodes[0].Disk.SyncTime = 0 })
		},
		"a disk crawls": func(c *cluster) { c.nodes[0].Disk.SyncTime = 3 * time.Second },
	} {
		for _, at := range []time.Duration{1300, 1750} {
			t.Run(fmt.Sprint(name, " ", at*time.Millisecond, " into an epoch"), func(t *testing.T) {
				c := scenario(t, fiveByFive)
				c.seals(hurryRest)
				slowest := c.slowestWrite(at*time.Millisecond, func() { fault(c) })
				if t.Log(slowest); slowest > 3200*time.Millisecond {
					t.Errorf("the slowest write took %v", slowest)
				}
			})
		}
	}
}

// hurryRest is enough epochs for the sealers to forget an earlier fault.
const hurryRest = 6

func TestInterimSealsLeaveTheRhythmAlone(t *testing.T) {
	c := scenario(t, fiveByFive)
	c.seals(hurryRest)
	first := c.epoch()
	c.slowestWrite(0, c.nodes[0].stop)
	c.seals(1)
	span := c.epochs[c.epoch()].header.Time.Sub(c.epochs[first].header.Time)
	regular := span.Round(c.interval)
	if interim := int(c.epoch()-first) - int(regular/c.interval); (span-regular).Abs() > 50*time.Millisecond || interim < 1 || interim > int(regular/c.interval) {
		t.Errorf("%d epochs took %v, want whole intervals with at most one interim seal each", c.epoch()-first, span)
	}
}

func TestAPeerThatStallsNowAndThenIsGivenMoreTime(t *testing.T) {
	c := scenario(t, fiveByFive)
	generation := c.shard().Generation
	for stall := 400 * time.Millisecond; stall < 2*time.Second; stall += stall / 4 {
		for range 4 { // Not every stall holds up a pulse.
			c.nodes[0].Pause(stall)
			c.Run(stall + c.interval/2 + c.UpTo(c.interval/2))
		}
	}
	if c.seals(3); c.shard().Generation != generation {
		t.Errorf("the shard failed over, and is in generation %d", c.shard().Generation)
	}
}

func TestPrimariesLeaveASlowDiskAndStayAway(t *testing.T) {
	l := fiveByFive
	l.planner = newPlanner
	c := scenario(t, l)
	c.startWriting(c.interval / 4)
	c.nodes[0].Disk.SyncTime = 450 * time.Millisecond // Too quick to count as stuck.
	c.seals(8)
	for range 10 {
		if c.seals(1); c.nodes[0].node().Status().Primaries > 0 {
			t.Fatalf("the slow node leads\n%s", c.describe())
		}
	}
}

func TestDisksThatAllStallCauseNoFailover(t *testing.T) {
	c := scenario(t, fiveByFive)
	c.startWriting(c.interval / 4)
	generation := c.shard().Generation
	for _, p := range c.nodes {
		p.Disk.SyncTime = 500 * time.Millisecond
	}
	c.seals(2)
	for _, p := range c.nodes {
		p.Disk.SyncTime = 1200 * time.Millisecond
		c.seals(1)
		p.Disk.SyncTime = 500 * time.Millisecond
	}
	if c.seals(2); c.shard().Generation != generation {
		t.Errorf("the shard failed over, and is in generation %d", c.shard().Generation)
	}
}

func TestDeadPrimaryIsNotHandedItsShardBack(t *testing.T) {
	c := scenario(t, fiveByFive)
	c.seals(hurryRest)
	c.Run(c.interval / 10)
	generation := c.shard().Generation
	c.nodes[0].stop()
	if c.seals(4); c.shard().Generation != generation+1 {
		t.Errorf("the shard went through %d generations, want one", c.shard().Generation-generation)
	}
}

func TestBackupGetsADeadPrimarysLastBatchesFromTheOther(t *testing.T) {
	c := scenario(t, fiveByFive)
	c.Blocked = func(from, to wire.Peer, m wire.Message) bool {
		r, ok := m.(*wire.Replicate)
		return ok && from == 1 && to == 3 && len(r.Batches) > 0
	}
	// The primary loses power between its report and the seal, before it can send anything again.
	c.onSend = func(from, _ wire.Peer, m wire.Message) {
		if r, ok := m.(*wire.Report); ok && from == 1 && len(r.Attestations) > 0 {
			c.After(10*time.Millisecond, c.nodes[0].stop)
		}
	}
	cut := c.shard().Cut
	c.submit(1, c.newWrite(keyName(1)))
	c.await("the write's seal", func() bool { return c.shard().Cut != cut })
	c.put(keyName(2))
	if status := c.nodes[2].node().Status(); status.Repairs > 0 || c.leadingSealer().sealer().State().IsFaulty(2) {
		t.Errorf("the backup made %d repairs, or its helper was blamed", status.Repairs)
	}
}

func TestBackupGetsTheLastBatchesOfAPrimaryKilledAfterTheirSeal(t *testing.T) {
	c := scenario(t, fiveByFive)
	c.Blocked = func(from, to wire.Peer, m wire.Message) bool {
		r, ok := m.(*wire.Replicate)
		return ok && from == 1 && to == 3 && len(r.Batches) > 0
	}
	cut := c.shard().Cut
	c.submit(1, c.newWrite(keyName(1)))
	c.await("the write's seal", func() bool { return c.shard().Cut != cut })
	c.nodes[0].heldDown = true
	c.nodes[0].Kill()
	c.put(keyName(2))
	if status := c.nodes[2].node().Status(); status.Repairs > 0 || c.leadingSealer().sealer().State().IsFaulty(2) {
		t.Errorf("the backup made %d repairs, or its helper was blamed", status.Repairs)
	}
}

func TestBackupsShareADeadNodesShards(t *testing.T) {
	l := oneShard
	l.shards = 8
	c := scenario(t, l)
	c.nodes[1].stop() // It leads the shards 1, 4 and 7.
	c.put(keys(0, keyCount)...)
	if a, b := c.current[1].Primary, c.current[4].Primary; a == b {
		t.Errorf("%v got both", a)
	}
}

// Their batches grow too old to be sealed, so the shards need new generations. New
// primaries would have terms to make too, and be later still.
func TestNodesThatAreAllBehindKeepTheirPrimaries(t *testing.T) {
	l := oneShard
	l.shards = 6
	c := scenario(t, l)
	c.seals(hurryRest)
	for _, p := range c.nodes {
		p.CoreCount, p.BatchTime = 1, 12*time.Second
	}
	c.startWriting(c.interval / 16)
	generation := c.shard().Generation
	for range 20 {
		c.seals(1)
		for _, s := range c.current {
			if s.Primary != s.Members[0] {
				t.Fatalf("shard %d failed over\n%s", s.Shard, c.describe())
			}
		}
	}
	if c.shard().Generation == generation {
		t.Error("no batch grew too old")
	}
	for _, p := range c.nodes {
		p.BatchTime = 0
	}
	c.writeGap = 0
	c.finish()
}

func TestAPrimaryThatAloneIsBehindFailsOver(t *testing.T) {
	c := scenario(t, oneShard)
	c.nodes[0].BatchTime = patience
	c.startWriting(c.interval / 4)
	c.awaitPrimary(2, 3)
}

func TestOneBadLinkDoesNotSlowALaterFailover(t *testing.T) {
	c := scenario(t, fiveByFive)
	c.seals(hurryRest)
	c.Blocked = func(from, to wire.Peer, _ wire.Message) bool { return from == 1 && to == 2 }
	c.Run(2 * time.Second)
	c.Blocked = nil
	c.seals(hurryRest)
	if slowest := c.slowestWrite(1750*time.Millisecond, c.nodes[0].stop); slowest > 3200*time.Millisecond {
		t.Errorf("the slowest write took %v", slowest)
	}
}

// Whoever leads is too busy to send its heartbeats in time, so replacing it cannot help.
func TestSealersGrowPatientWithBusyLeaders(t *testing.T) {
	const stall = 1100 * time.Millisecond
	c := scenario(t, fiveByFive)
	var leader *process
	changes, busyAt := 0, map[*process]time.Duration{}
	for start := c.Now(); c.Now() < start+30*time.Second; c.Run(50 * time.Millisecond) {
		for _, p := range c.sealers {
			if p.sealer().Leading() && c.Now() >= busyAt[p] {
				if p != leader {
					leader, changes = p, changes+1
				}
				p.Pause(stall)
				busyAt[p] = c.Now() + stall + 200*time.Millisecond
			}
		}
	}
	if changes > 10 {
		t.Errorf("the leader changed %d times in half a minute", changes)
	}
}
