package schedule

import (
	"math"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/node/shards"
)

// This file gets the writes of a failed primary into the next seal.

// rescueInterval is how often a shard that was taken over closes a batch, in its first epoch.
const rescueInterval = 60 * time.Millisecond

// rescue has the shards that this node has just taken from a failed primary. Their
// writes come again from the clients, and have waited for up to an epoch already.
type rescue struct {
	shards    []*shards.Shard
	at, until time.Duration
}

// Rescue is called when this node has become the primary of s in place of one that has failed.
// For an epoch the shard's writes are then closed without waiting for a round.
func (sc *Schedule) Rescue(s *shards.Shard) {
	sc.rescue.shards, sc.rescue.until = append(sc.rescue.shards, s), sc.env.Now()+sc.session.Interval()
}

func (r *rescue) due() time.Duration {
	if len(r.shards) == 0 {
		return math.MaxInt64
	}
	return r.at
}

// TickRescue has the next pass close what those shards have taken.
func (sc *Schedule) TickRescue() {
	r, now := &sc.rescue, sc.env.Now()
	if now < r.due() {
		return
	}
	r.at = now + rescueInterval
	r.shards = slices.DeleteFunc(r.shards, func(s *shards.Shard) bool { return now >= r.until || !s.Leads() })
	for _, s := range r.shards {
		if s.IntakeBytes() > 0 {
			placeOf(s).due = true
			sc.shards.Touch(s)
		}
	}
}
