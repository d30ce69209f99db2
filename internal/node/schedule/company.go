package schedule

import (
	"math"
	"time"

	"github.com/shardroot/shardroot/internal/node/pace"
)

// This file lets a light node do the batches of its primaries together. Each that came alone would cost a wake-up,
// an fsync, a job and a report, which is far more than its writes do (journal/quiet-nodes.md).

// After a miss, a node's batches are not kept waiting for impatientGaps.
const impatientGaps = 10

type company struct {
	until       time.Duration // of the wait, or zero while no batch waits
	impatientTo time.Duration
}

// Patient reports whether the batches that this node closes now have time to wait at their backups.
func (sc *Schedule) Patient() bool {
	return sc.rounds.Phase() == pace.Closing && sc.rounds.Plain() && len(sc.rescue.shards) == 0 && sc.env.Now() >= sc.company.impatientTo
}

// Keeps reports whether patient batches are to go on waiting. They do until this node closes some of its own, or its time in the gap comes.
func (sc *Schedule) Keeps(waiting bool) bool {
	c, now := &sc.company, sc.env.Now()
	if c.until == 0 {
		c.until = sc.rounds.CompanyBy(now)
	}
	if !waiting || sc.closed || now >= c.until {
		c.until = 0
	}
	sc.closed = false
	return c.until != 0
}

func (c *company) due() time.Duration {
	if c.until == 0 {
		return math.MaxInt64
	}
	return c.until
}
