package pace

import (
	"time"

	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file begins the main round earlier while transactions are left over from earlier epochs (T10).
//
// Only the main round computes parts, and it has about a quarter of an epoch. A load that fills most of that
// leaves little room to make up for a lost epoch, though the cores are mostly idle. But a shard closes nothing after
// its parts (T4), so an earlier round delays as much the plain writes that just miss it. See journal/turns.md.

const (
	// longestLeadPercent leaves the opening of an epoch to the commits of the last one.
	longestLeadPercent = 100 - maxAnswerPercent
	// The lead shrinks by easePercent of an epoch at a time, since the next round has that much more to do.
	easePercent = 5
)

type stretch struct {
	called int           // work
	full   bool          // the Budget had no room for more
	least  time.Duration // the lead that follows from the last round's
	// The last main round began lead before its seal. The last that was timed had time for timeFor work in timedLead.
	lead, timedLead time.Duration
	timeFor         int
	// plainUntil is for how long more plain writes are expected.
	plainUntil time.Duration
}

// Called tells r how much work the leading sealer has called for this epoch, and whether that fills the [Budget].
func (r *Rounds[S]) Called(work int, full bool) { r.stretch.called, r.stretch.full = work, full }

// Timed tells r how much work the leading sealer found that the last main round had time for.
func (r *Rounds[S]) Timed(work int) { r.stretch.timedLead, r.stretch.timeFor = r.stretch.lead, work }

// timedLead returns the lead that the waiting parts need by that measure, which unlike the node's own includes the
// links and the backups. A late offer is lost, so without a measure they get all that costs plain writes no promise.
func (r *Rounds[S]) timedLead() time.Duration {
	if r.stretch.timeFor == 0 {
		return r.mostLead()
	}
	// The round begins at a tick, and parts that follow plain writes may wait for another.
	const slack = 2 * machine.TickInterval
	return min(slack+r.stretch.timedLead*time.Duration(r.deferred)/time.Duration(r.stretch.timeFor), r.mostLead())
}

// Ease shortens a lead that a backlog has lengthened.
func (r *Rounds[S]) Ease() { r.stretch.least -= r.percent(easePercent) }

// Cramped reports whether the round may not come forward. One publisher's transactions must not make another's plain writes late.
func (r *Rounds[S]) Cramped() bool { return r.sealedAt < r.stretch.plainUntil && !r.speed.alone }

// partsLead returns the least lead of the next main round.
func (r *Rounds[S]) partsLead() time.Duration {
	if r.deferred == 0 {
		return 0
	}
	return max(r.timedLead(), r.stretchedLead())
}

// stretchedLead returns the lead that a backlog calls for.
func (r *Rounds[S]) stretchedLead() time.Duration {
	s, longest := &r.stretch, r.percent(longestLeadPercent)
	if r.deferred == 0 {
		return 0
	}
	if r.Cramped() {
		longest = r.mostLead()
	}
	if s.full {
		return longest
	}
	called := r.speed.timeFor(int64(float64(s.called) * r.speed.WriteBytes()))
	return min(max(s.least, min(r.needed(), r.mostLead()+called*100/fillPercent)), longest)
}
