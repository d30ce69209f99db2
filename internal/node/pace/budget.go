package pace

import (
	"math"
	"time"
)

const (
	// A Budget is cut when more than one part in lateShare of the work has missed its seal. It is then
	// keptPercent of what was in time, but at least one part in deepestCut of all.
	lateShare   = 8
	keptPercent = 85
	deepestCut  = 3
	// It grows by growth times the square of the epochs since, so it is slow to cause the next cut, and yet soon recovers.
	growth = 0.003
	// It never falls below floorPercent of an epoch's work, at the assumed cost.
	floorPercent = 3
	// Work is usual up to usualFloors times that, or usualPercent of the last whole backlog that was in time.
	usualFloors  = 10
	usualPercent = 125
)

// A Budget is how much work the parts of transactions may give a node in one epoch, counted in writes.
//
// Offers that miss their seal are lost, and so are those that depend on them in other shards. A backlog that
// is too much for one round would therefore never shrink. The backups' time counts as well as this node's,
// so the limit is found by trying. The parts that the leading sealer has called come first. Of what those
// leave, each shard gets the same share of its backlog.
//
// Lateness that begins with usual work, while it limits nothing, is taken for a stall. One late epoch then cuts
// nothing, and the cuts for more are undone as fast as they were made. Only if that is late again is it believed.
type Budget struct {
	floor, limit, calmEpochs float64
	proven                   float64 // that backlog, or -1 if there has been none since the last lateness
	wasLate                  bool    // the last epoch with any work
	stalled                  bool    // the last lateness is taken for a stall

	// These are of the current epoch.
	backlog      int // the most that has waited in all shards
	timely, late int
	// called is the work that has its turn, and queued that which waits for one. Neither is in backlog.
	called, queued int
}

// NewBudget returns a Budget that limits nothing until some offers are late.
func NewBudget(interval time.Duration, cores int) *Budget {
	floor := float64(cores) * float64(interval*floorPercent/100) / float64(assumedWriteCost)
	return &Budget{floor: floor, limit: math.Inf(1)}
}

// Share returns how much of its backlog a shard may close now, given that of all shards.
func (b *Budget) Share(own, all int) int {
	b.backlog = max(b.backlog, all, own, 1)
	return int(math.Ceil(float64(own) * min(1, max(0, b.limit-float64(b.called))/float64(b.backlog))))
}

// Reserve says how much work has its turn in this epoch, and how much has to wait for one.
func (b *Budget) Reserve(called, queued int) { b.called, b.queued = called, queued }

// Allows returns how much of some work one epoch may have.
func (b *Budget) Allows(work int) int { return int(min(float64(work), b.limit)) }

// Note counts the work of one batch with parts, which the seal has taken or not.
func (b *Budget) Note(work int, timely bool) {
	if timely {
		b.timely += work
	} else {
		b.late += work
	}
}

// Sealed ends an epoch whose batches have been noted. It reports whether a cut of the limit may cure their lateness.
func (b *Budget) Sealed() (cut bool) {
	all := float64(b.timely + b.late)
	late := float64(b.late*lateShare) > all
	begins := late && !b.wasLate
	if begins {
		b.stalled, b.proven = b.proven >= 0 && all <= max(usualFloors*b.floor, b.proven*usualPercent/100), -1
	} else if !late && all > 0 && float64(b.backlog+b.called+b.queued) <= b.limit {
		b.proven = all
	}
	switch cut = late && min(all, b.limit) > b.floor; {
	case !late && b.stalled && all > 0:
		b.limit *= deepestCut
	case !late:
		b.calmEpochs++
		b.limit *= 1 + growth*b.calmEpochs*b.calmEpochs
	case cut && (!begins || !b.stalled):
		b.limit, b.calmEpochs = max(b.floor, float64(b.timely)*keptPercent/100, min(all, b.limit)/deepestCut), 0
	}
	b.wasLate = late || b.wasLate && all == 0
	b.backlog, b.timely, b.late = 0, 0, 0
	return cut
}
