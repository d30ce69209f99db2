// Package cadence decides when the leader seals: once an epoch, half way through an epoch that is halved
// for transactions, and more often for a moment after a fault. It knows nothing of what a seal holds.
// It does no I/O, and its times are those of machine.Env.Now.
package cadence

import (
	"time"

	"github.com/shardroot/shardroot/internal/sys/assert"
)

const (
	// takeoverGrace lets the homes repeat their reports to a new leader.
	takeoverGrace = 40 * time.Millisecond
	// A seal that is late by over 1/latePart of an epoch starts a new rhythm.
	latePart = 4
)

// A Kind says why a seal is made. All but Regular are interim seals, which carry only cuts.
type Kind uint8

// The kinds of seal.
const (
	None Kind = iota
	Regular
	// Half ends the first round of a halved epoch (T10).
	Half
	// Hurried follows a fault, and is made only if there is a cut to seal.
	Hurried
)

// An Outlook is all that a proposer may know of the schedule, at one moment.
type Outlook struct {
	// Due is the seal to make now.
	Due Kind
	// MayHurry says that a Hurried seal is allowed, even if another kind has become due.
	MayHurry bool
	// RegularAt is when the next regular seal is due, and RoundEnd the next that the nodes expect.
	RegularAt, RoundEnd time.Duration
	// Backdate is how long ago a regular seal is to be dated. Nodes time their batches by the
	// root's time, so that leaves out how long the check took.
	Backdate time.Duration
	// MayHalve says that epochs are long enough to be halved.
	MayHalve bool
	// WakeAt is when Due may change, if nothing else happens.
	WakeAt time.Duration
}

// A Cadence belongs to the sealer's loop. Every sealer keeps one, so that a new leader goes on in the same rhythm.
type Cadence struct {
	interval  time.Duration
	sealAt    time.Duration // when the next regular seal is due, whoever leads
	notBefore time.Duration
	hurrying
}

// New returns the Cadence of a registry with such epochs.
func New(epochInterval time.Duration) *Cadence { return &Cadence{interval: epochInterval} }

// Start says when the first regular seal is due.
func (c *Cadence) Start(at time.Duration) { c.sealAt = at }

// TookOver is told that this sealer has begun to lead.
func (c *Cadence) TookOver(now time.Duration) { c.notBefore = now + takeoverGrace }

// Outlook changes nothing. It is told whether the present epoch still has two rounds to go.
func (c *Cadence) Outlook(halved bool, now time.Duration) Outlook {
	o := Outlook{MayHurry: c.hurried(now), RegularAt: c.sealAt, RoundEnd: c.sealAt, MayHalve: c.interval >= minHurriedEpoch}
	if halved && now+c.interval/interimPart <= c.sealAt {
		o.RoundEnd -= c.interval / 2
	}
	if !c.tooLate(now) {
		o.Backdate = max(0, now-c.sealAt)
	}
	if now >= c.hurryUntil {
		o.WakeAt = o.RoundEnd
	}
	switch {
	case now >= max(c.sealAt, c.notBefore):
		o.Due = Regular
	case now >= max(o.RoundEnd, c.notBefore):
		o.Due = Half
	case o.MayHurry:
		o.Due = Hurried
	}
	return o
}

func (c *Cadence) tooLate(now time.Duration) bool { return now-c.sealAt > c.interval/latePart }

// Tried is told that the proposer has acted on a seal that was due, and whether that is now in the log.
func (c *Cadence) Tried(kind Kind, proposed bool, now time.Duration) {
	assert.That(kind != None, "a proposer seals only when a seal is due")
	switch {
	case kind == Hurried:
		c.interimAt = now + retryPause
	case kind == Regular && proposed:
		if c.tooLate(now) {
			c.sealAt = now
		}
		c.sealAt += c.interval
	}
}

// Sealed is told that a seal has been applied, and whether this sealer proposed it. The proposer keeps its
// own schedule, so that the time a commit takes does not add up; the others count from now.
func (c *Cadence) Sealed(interim, own bool, now time.Duration) {
	c.interimAt = max(c.interimAt, now+c.interval/interimPart)
	if !own && !interim {
		c.sealAt = now + c.interval
	}
}
