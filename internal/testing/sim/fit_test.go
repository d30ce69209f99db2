package sim_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node"
	"github.com/shardroot/shardroot/internal/sealer"
)

// tightBytes is a limit that holds a replica of one page, and not one of many.
const tightBytes = 19 << 10

// restartNodes starts all the nodes again with another limit.
func (c *cluster) restartNodes(maxShardBytes int64) {
	c.maxShardBytes = maxShardBytes
	for _, p := range c.nodes {
		p.Kill()
	}
	c.everyReplicaServes()
	c.seals(2)
}

// writeAtOnce offers writes all at one moment, so that none is refused for what the others take.
func (c *cluster) writeAtOnce(keys [][]byte, changes ...func(*wire.Write)) {
	var last *write
	for _, key := range keys {
		last = c.newWrite(key, changes...)
		c.submit(shardOf(c.current, key).Primary, last)
	}
	c.await("the writes", last.decided)
}

// longKeys returns keys that take a kilobyte of a page each, and make short fences.
func longKeys(from, to int) (list [][]byte) {
	for i := from; i < to; i++ {
		list = append(list, fmt.Appendf(nil, "k%05d%01000d", i, 0))
	}
	return list
}

func TestANodeStartsAgainOnWhatItAcceptedAndTakesDeletes(t *testing.T) {
	l := oneShard
	l.pageRecords, l.maxShardBytes = 2, tightBytes
	t.Parallel()
	c := newCluster(t, 1, l)
	c.everyReplicaServes()
	c.seals(2)
	c.writeAtOnce(keys(0, keyCount))
	c.seals(2)
	if c.outgrown.ShardBytes <= l.maxShardBytes/8*9 {
		t.Fatalf("one batch has taken the nodes only to %d bytes", c.outgrown.ShardBytes)
	}
	c.seals(62) // A checkpoint comes.
	c.restartNodes(l.maxShardBytes)
	c.refuses(c.shard().Primary, wire.MemoryFull)
	c.writeAtOnce(keys(0, keyCount), deleted)
	c.put(keyName(1))
}

func TestOnlyALoweredLimitKeepsANodeFromStarting(t *testing.T) {
	l := oneShard
	l.pageRecords, l.maxShardBytes = 2, 1<<20
	c := scenario(t, l)
	c.put(keys(0, keyCount)...)
	c.seals(2)
	p := c.nodes[2]
	p.stop()
	var err error
	c.maxShardBytes, p.Exited = tightBytes, func(cause error) { err = cause }
	p.Start()
	c.await("the start to end", func() bool { return err != nil || p.Machine != nil })
	need, ok := errors.AsType[*node.OutgrownError](err)
	if !ok {
		t.Fatalf("got %v, want an OutgrownError", err)
	}
	c.maxShardBytes = need.ShardBytes
	p.Start()
	c.everyReplicaServes()
}

func TestLargePagesCountAgainstTheLimit(t *testing.T) {
	const records = 400
	l := oneShard
	l.pageRecords, l.memoryBytes, l.maxShardBytes = 200, 64<<20, 256<<10
	c := scenario(t, l)
	c.writeAtOnce(longKeys(0, records))
	c.seals(2)
	c.refuses(c.shard().Primary, wire.MemoryFull)
	c.restartNodes(l.maxShardBytes)
	c.refuses(c.shard().Primary, wire.MemoryFull)
	c.writeAtOnce(longKeys(0, records), deleted)
	c.put(keyName(1))
}

func TestOutgrownNodesTakeDeletesBesideShardsThatDoNotGrow(t *testing.T) {
	const records = 600
	l := fiveByFive
	l.pageRecords, l.memoryBytes, l.maxShardBytes = 200, 64<<20, 256<<10
	c := scenario(t, l)
	c.writeAtOnce(longKeys(0, records))
	c.seals(4)
	if c.outgrown == nil || c.outgrown.ShardBytes < 2*l.maxShardBytes {
		t.Fatalf("the nodes are not far past their limit: %v", c.outgrown)
	}
	c.writeAtOnce(longKeys(0, records), deleted)
	c.put(longKeys(0, 1)...)
}

func TestAnOutgrownNodeStopsFollowingAShardThatGoesOnGrowing(t *testing.T) {
	l := oneShard
	l.pageRecords, l.memoryBytes = 200, 64<<20
	c := scenario(t, l)
	small := c.nodes[2]
	small.stop()
	c.maxShardBytes = 256 << 10
	small.Start()
	c.everyReplicaServes()
	for i := range 10 {
		c.writeAtOnce(longKeys(400*i, 400*(i+1)))
		c.seals(2)
	}
	if c.outgrown == nil || !small.node().Status().Stuck {
		t.Errorf("the node needs %v, and has %+v", c.outgrown, small.node().Status())
	}
}

func TestAnOutgrownNodeCopiesItsPins(t *testing.T) {
	l := shortWindow()
	l.pageRecords, l.memoryBytes, l.maxShardBytes = 200, 64<<20, 256<<10
	c := scenario(t, l)
	pins := []uint64{c.pinNew(keyName(1)), c.pinNew(keyName(2))}
	c.writeAtOnce(longKeys(0, 400))
	c.seals(2)
	for _, p := range c.nodes {
		c.wipe(p)
		c.awaitPins()
	}
	c.refuses(c.shard().Primary, wire.MemoryFull)
	c.membersProve(pins...)
}

// Nodes 2 and 3 are small. They share shards 0 and 1, and each has one with two large nodes, which goes on growing.
func TestOutgrownNodesKeepTheQuorumOfAShardThatTheyShare(t *testing.T) {
	c := scenario(t, fiveByFive)
	small := c.nodes[1:3]
	c.maxShardBytes = 4 * tightBytes
	for _, p := range small {
		p.stop()
		p.Start()
		c.everyReplicaServes()
	}
	fill := func(round int) {
		for _, s := range []int{2, 4} {
			for i := range 6 { // These keys make long fences.
				c.submit(c.current[s].Primary, c.newWrite(fmt.Appendf(nil, "%s%01000d", c.current[s].Lo, 6*round+i)))
			}
		}
		c.seals(3)
	}
	for round := range 6 {
		fill(round)
	}
	stored := c.outgrown
	fill(6)
	fill(7)
	if c.outgrown != stored || !small[0].node().Status().Stuck || !small[1].node().Status().Stuck {
		t.Fatalf("the small nodes have gone on from %v to %v\n%s", stored, c.outgrown, c.describe())
	}
	c.refuses(c.shard().Primary, wire.MemoryFull)
	for _, s := range c.current {
		if got := c.attempt(s.Primary, c.newWrite(fmt.Appendf(nil, "%s0", s.Lo), deleted)); got.Outcome != wire.Sealed {
			t.Errorf("a delete in shard %d was %v/%v", s.Shard, got.Outcome, got.Reason)
		}
	}
	c.put(keyName(keyCount - 1))
	// Without node 4, shard 2 needs node 3 again.
	c.nodes[3].stop()
	c.seals(6)
	c.writeAtOnce([][]byte{c.current[2].Lo}, deleted)
	if _, stays := c.epochs[c.epoch()].records[string(c.current[2].Lo)]; stays {
		t.Error("shard 2 takes no deletes with one large node down")
	}
}

func TestAnOutgrownNodeFollowsAShardAgainOnceItHasShrunk(t *testing.T) {
	l := oneShard
	l.pageRecords, l.memoryBytes = 24, 64<<20
	c := scenario(t, l)
	small := c.nodes[2]
	small.stop()
	c.maxShardBytes = tightBytes * 3 / 2
	small.Start()
	c.everyReplicaServes()
	var written [][]byte
	for i := range 120 { // These keys make long fences.
		if written = append(written, fmt.Appendf(nil, "k%01000d", i)); i%12 == 11 {
			c.put(written[i-11:]...)
		}
	}
	c.seals(3)
	behind := c.outgrown
	c.writeAtOnce(written[:1], deleted)
	if c.seals(10); c.outgrown != behind || !small.node().Status().Stuck {
		t.Fatalf("the node has gone on from %v to %v\n%s", behind, c.outgrown, c.describe())
	}
	c.writeAtOnce(written[1:], deleted)
	c.await("the node to catch up", func() bool { return c.caughtUp(small) && !small.node().Status().Stuck && c.outgrown == nil })
}

// The shard grows far past a small node while that is away, so it has had no chance to find itself outgrown.
func TestANodeRepairsNoShardThatItsMemoryCannotHold(t *testing.T) {
	const limitBytes = tightBytes * 3 / 2
	for name, away := range map[string]func(*cluster, *process) (back func()){
		"switched off": func(_ *cluster, p *process) func() { p.stop(); return p.resume },
		"cut off":      func(c *cluster, p *process) func() { c.isolate(p.ID); return func() { c.Blocked = nil } },
		"new disk":     func(c *cluster, p *process) func() { p.stop(); return func() { c.wipe(p); p.resume() } },
	} {
		t.Run(name, func(t *testing.T) {
			l := oneShard
			l.pageRecords, l.memoryBytes = 24, 64<<20
			c := scenario(t, l)
			small := c.nodes[2]
			small.stop()
			c.maxShardBytes = limitBytes
			small.resume()
			c.everyReplicaServes()
			back := away(c, small)
			written := longFences(120)
			c.put(written...)
			c.seals(10)
			back()
			if c.seals(20); c.outgrown != nil || !small.node().Status().Stuck {
				t.Fatalf("with a limit of %d bytes, the node has %+v\n%s", limitBytes, c.outgrown, c.describe())
			}
			c.writeAtOnce(written, deleted)
			c.await("the node to catch up", func() bool { return c.caughtUp(small) && !small.node().Status().Stuck })
		})
	}
}

// longFences returns keys that make long fences.
func longFences(count int) (list [][]byte) {
	for i := range count {
		list = append(list, fmt.Appendf(nil, "k%01000d", i))
	}
	return list
}

// One small member has not kept the shard from growing, so it says nothing of what fits a learner.
func TestASmallLearnerCopiesNoShardThatASmallMemberHasLeft(t *testing.T) {
	l := oneShard
	l.nodes, l.pageRecords, l.memoryBytes = 4, 24, 64<<20
	l.planner = func(c *cluster) sealer.Planner { return plannerFunc(c.move) }
	c := scenario(t, l)
	small, learner := c.nodes[2], c.nodes[3]
	small.stop()
	learner.stop()
	c.put(longFences(120)...)
	c.seals(10)
	c.maxShardBytes = tightBytes * 3 / 2
	small.resume()
	learner.resume()
	c.seals(10)
	c.mover = small.ID
	c.seals(20)
	if status := learner.node().Status(); c.outgrown != nil || status.Repairs > 0 || status.FailedRecoveries == 0 {
		t.Fatalf("the learner has %+v\n%s", c.outgrown, c.describe())
	}
}

// A second small member does not show that the pin fits, since that is from before.
func TestANodeThatCannotHoldAPinSaysSoUntilThatEnds(t *testing.T) {
	for name, test := range map[string]struct {
		count    int
		oldStore bool
	}{"one small member": {1, false}, "two": {2, false}, "one with an old store": {1, true}} {
		t.Run(name, func(t *testing.T) {
			l := shortWindow()
			l.pageRecords, l.memoryBytes = 24, 64<<20
			c := scenario(t, l)
			small, written := c.nodes[3-test.count:], longFences(120)
			if test.oldStore {
				small[0].stop()
			}
			pin := c.pinNew(written...)
			c.writeAtOnce(written, deleted)
			c.seals(10)
			c.maxShardBytes = tightBytes * 3 / 2
			for _, p := range small {
				if test.oldStore {
					p.resume()
				} else {
					c.wipe(p)
				}
				c.await("the node to catch up", func() bool { return c.caughtUp(p) })
			}
			stalled := map[wire.Peer]bool{}
			c.onSend = func(from, _ wire.Peer, m wire.Message) {
				if r, ok := m.(*wire.Report); ok && r.HasHealth {
					stalled[from] = len(r.Stalled) > 0
				}
			}
			c.seals(10)
			for _, p := range small {
				if c.ask(p, c.keyAt(pin, written[0])) == nil || !stalled[p.ID] {
					t.Fatalf("%v has copied the pin, or does not ask to be replaced\n%s", p.ID, c.describe())
				}
			}
			if status := c.health(); status.Shards[0].Healthy != 3 || !status.Shards[0].CopiesPin {
				t.Errorf("all members take writes and one lacks the pin, but the shard is said to be %+v", status.Shards[0])
			}
			c.nodes[0].stop()
			c.put(keyName(1)) // It still serves the shard.
			c.leadingSealer().sealer().Amend(wire.Amendment{Unpin: []uint64{pin}})
			c.await("the node to be fit", func() bool { return !stalled[3] })
		})
	}
}

func TestSmallNodesCopyAPinThatTheyMadeThemselves(t *testing.T) {
	l := shortWindow()
	l.pageRecords, l.memoryBytes = 24, 64<<20
	c := scenario(t, l)
	c.restartNodes(tightBytes * 3 / 2)
	var written [][]byte
	for all := longFences(120); c.outgrown == nil; written = all[:len(written)+12] {
		c.writeAtOnce(all[len(written):][:12])
		c.seals(2)
	}
	pin := c.pin(c.epoch())
	c.writeAtOnce(written, deleted)
	c.seals(10)
	for _, p := range c.nodes {
		c.wipe(p)
		c.awaitPins()
	}
	c.membersProve(pin)
}
