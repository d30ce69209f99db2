package sim_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node"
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
