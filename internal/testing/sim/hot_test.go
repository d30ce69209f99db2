package sim_test

import (
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestAHotShardsPrimaryNamesEachCutBeforeItsSeal(t *testing.T) {
	c := mirrored(t)
	for range 5 {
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
	c.onSend = nil
	c.Send(c.shard().Primary, c.shard().Mirrors[0], &wire.LikelyCut{Shard: 99})
	c.seals(1)
	c.finish()
}
