package schedule

import (
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/shards"
)

// This file lets a light node of a crowd take each notice at a time of its own. All the nodes of a machine get
// theirs in the same moment, and would keep its reads waiting while they work (journal/ten-thousand-nodes.md).

// ReviewLeisure follows each pass of the loop.
func (sc *Schedule) ReviewLeisure(settled bool) {
	pressed := func(s *shards.Shard) bool {
		return s.Listed() && s.Follows() && (!s.Ready() || s.Offering() || s.AwaitsCommit())
	}
	sc.leisure.Store(settled && sc.rounds.SpreadsOut() && sc.hasTime() && !slices.ContainsFunc(sc.shards.All(), pressed))
}

// AtLeisure reports whether the node is a light one of a crowd, and has no trouble.
func (sc *Schedule) AtLeisure() bool { return sc.leisure.Load() }

// Postpone returns for how long a notice that has just come may wait. Any goroutine may call it.
func (sc *Schedule) Postpone(m *wire.Notice) time.Duration {
	if !sc.leisure.Load() || len(m.Cached) > 0 {
		return 0
	}
	return sc.rounds.NoticeWait(m.Age)
}
