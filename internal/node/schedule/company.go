package schedule

import (
	"math"
	"time"

	"github.com/shardroot/shardroot/internal/node/pace"
)

// This file lets a node with time to spare do the batches of its primaries together. Each that came alone would cost a
// wake-up, an fsync, a job and a report, which is more than a hundred writes do (journal/writes-in-company.md).

// After a miss or other trouble, no batch is kept waiting for impatientGaps.
const impatientGaps = 10

type company struct {
	until       time.Duration // of the wait, or zero while no batch waits
	impatientTo time.Duration
	holding     bool // some batch of the node's own has yet to leave
}

// Hurry tells of trouble, in which batches may need all the time that they have.
func (sc *Schedule) Hurry() {
	sc.company.impatientTo = sc.env.Now() + impatientGaps*sc.session.Settings().SealGap()
}

func (sc *Schedule) hasTime() bool {
	return sc.rounds.Roomy() && len(sc.rescue.shards) == 0 && sc.env.Now() >= sc.company.impatientTo
}

// Holding tells whether any batches wait to leave, as they may while they are Patient.
func (sc *Schedule) Holding(some bool) { sc.company.holding = some }

// Patient reports whether the batches that this node closes now have time to wait at their backups.
func (sc *Schedule) Patient() bool { return sc.rounds.Phase() == pace.Closing && sc.hasTime() }

// MoreToCome reports whether the node's round has yet to close more such batches, which can share an fsync and a report.
func (sc *Schedule) MoreToCome() bool { return sc.rounds.Taking() && sc.Patient() }

// Keeps reports whether patient batches are to go on waiting. They do until this node has closed its own, or its time in the gap comes.
func (sc *Schedule) Keeps(waiting bool) bool {
	c, now := &sc.company, sc.env.Now()
	if c.until == 0 {
		c.until = sc.rounds.CompanyBy(now)
	}
	if !waiting || !sc.hasTime() || sc.closed && !sc.rounds.Taking() || now >= c.until {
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
