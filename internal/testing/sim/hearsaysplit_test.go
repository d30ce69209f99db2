package sim_test

import (
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/sealer/health"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// Only a node that is leaving the shard hears of its split, and that node's notice has no upper half.
func TestASplitThatIsKnownOnlyByHearsayKeepsItsUpperHalf(t *testing.T) {
	l := oneShard
	l.nodes, l.window = 4, 150
	l.planner = func(c *cluster) sealer.Planner {
		return plannerFunc(func(s *ledger.State, h *health.Tracker) []ledger.Change {
			if shard := s.Shard(0); len(shard.Leaving) > 0 && len(shardsOf(s)) == 1 && shard.SplitTo == 0 {
				return []ledger.Change{{Kind: ledger.ReserveSplit, Generation: shard.Generation}}
			}
			return c.move(s, h)
		})
	}
	c := scenario(t, l)
	c.Blocked = func(_, _ wire.Peer, m wire.Message) bool {
		notice, ok := m.(*wire.Notice)
		return ok && len(notice.Shards) == 2
	}
	c.mover = 3
	c.await("the split", func() bool { return len(c.current) == 2 })
	c.Run(c.interval / 2)
	c.stopSealers()
	for _, id := range c.shard().Members {
		c.process(id).CutPower()
	}
	// They ask whoever speaks to them, as the leaving node would if it shared another shard with them.
	for end := c.Now() + hearsayTime; c.Now() < end; c.Run(c.interval / 2) {
		for _, id := range c.shard().Members {
			c.Send(3, id, new(wire.WantHearsay))
		}
	}
	c.Blocked = nil
	c.finish()
}
