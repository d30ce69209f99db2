// Package cadence decides when the leader seals. The schedule is fixed: a seal on every beat, and one on
// the offbeat between two beats if it has something to seal. See journal/seal-schedule.md.
//
// It knows nothing of what a seal holds. It does no I/O, and its times are those of machine.Env.Now.
package cadence

import (
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/assert"
)

const (
	// takeoverGrace lets the homes repeat their reports to a new leader.
	takeoverGrace = 40 * time.Millisecond
	// A beat that is late by over 1/latePart of the interval starts a new rhythm. An offbeat that is as late is left out.
	latePart = 4
)

// A Kind says why a seal is made.
type Kind uint8

// The kinds of seal.
const (
	None Kind = iota
	// Beat is the regular seal, which is always made.
	Beat
	// Offbeat is the interim seal, which carries only cuts, and is made only if one waits.
	Offbeat
)

// An Outlook is all that a proposer may know of the schedule, at one moment.
type Outlook struct {
	// Due is the seal to make now.
	Due Kind
	// BeatAt is when the next beat is due, and NextAt the next seal of either kind.
	BeatAt, NextAt time.Duration
	// Backdate is how long ago that seal is to be dated. Nodes time their batches by the
	// root's time, so that leaves out how long the check took.
	Backdate time.Duration
}

// A Cadence belongs to the sealer's loop. Every sealer keeps one, so that a new leader goes on in the same rhythm.
type Cadence struct {
	interval, gap time.Duration
	beatAt        time.Duration // when the next is due, whoever leads
	notBefore     time.Duration
	offbeatAhead  bool
}

// New returns the Cadence of a registry.
func New(s *wire.Settings) *Cadence { return &Cadence{interval: s.EpochInterval, gap: s.SealGap()} }

// Start says when the first beat is due.
func (c *Cadence) Start(at time.Duration) { c.beatAt, c.offbeatAhead = at, false }

// TookOver is told that this sealer has begun to lead.
func (c *Cadence) TookOver(now time.Duration) { c.notBefore = now + takeoverGrace }

// Outlook changes nothing.
func (c *Cadence) Outlook(now time.Duration) Outlook {
	o, next := Outlook{BeatAt: c.beatAt, NextAt: c.beatAt}, Beat
	if at := c.beatAt - c.gap; c.offbeatAhead && !c.tooLate(at, now) {
		o.NextAt, next = at, Offbeat
	}
	if now >= max(o.NextAt, c.notBefore) {
		o.Due = next
	}
	if !c.tooLate(o.NextAt, now) {
		o.Backdate = max(0, now-o.NextAt)
	}
	return o
}

func (c *Cadence) tooLate(dueAt, now time.Duration) bool { return now-dueAt > c.interval/latePart }

// Tried is told that the proposer has acted on a seal that was due, and whether that is now in the log.
func (c *Cadence) Tried(kind Kind, proposed bool, now time.Duration) {
	assert.That(kind != None, "a proposer seals only when a seal is due")
	switch {
	case kind == Offbeat:
		c.offbeatAhead = false
	case proposed && c.tooLate(c.beatAt, now):
		c.beaten(now)
	case proposed:
		c.beaten(c.beatAt)
	}
}

// Sealed is told that a seal has been applied, and whether this sealer proposed it. The proposer keeps its
// own schedule, so that the time a commit takes does not add up; the others count from now.
func (c *Cadence) Sealed(interim, own bool, now time.Duration) {
	switch {
	case interim:
		c.offbeatAhead = false
	case !own:
		c.beaten(now)
	}
}

func (c *Cadence) beaten(at time.Duration) {
	c.beatAt, c.offbeatAhead = at+c.interval, c.gap < c.interval
}
