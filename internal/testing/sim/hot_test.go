package sim_test

import (
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestAHotShardsPrimaryNamesEachCutBeforeItsSeal(t *testing.T) {
	c := mirrored(t)
	// Jobs that take a while have the main round spread over several ticks.
	primary := c.process(c.shard().Primary)
	primary.JobTime = c.interval / 25
	c.startWriting(c.interval / 100)
	c.seals(3)
	late := primary.node().Status().LateBatches
	for range 4 {
		named := map[wire.Peer]uint64{}
		c.onSend = func(_, to wire.Peer, m wire.Message) {
			if likely, ok := m.(*wire.LikelyCut); ok {
				named[to] = likely.Seq
			}
		}
		before := c.shard().Cut.Seq
		c.seals(1)
		for _, id := range c.shard().Followers() {
			if cut := c.shard().Cut.Seq; id != c.shard().Primary && (named[id] != cut || cut == before) {
				t.Errorf("%v was told of batch %d, and the cut went from %d to %d", id, named[id], before, cut)
			}
		}
	}
	if got := primary.node().Status().LateBatches - late; got > 0 {
		t.Errorf("%d batches count as late", got)
	}
	c.onSend = nil
	c.Send(c.shard().Primary, c.shard().Members[1], &wire.LikelyCut{Shard: 99})
	c.seals(1)
	c.finish()
}
