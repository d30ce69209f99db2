package pace

import (
	"math"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

const (
	// A Budget is cut when a round is late. It is then keptPercent of what was in time, but at least one part in deepestCut of all.
	keptPercent = 85
	deepestCut  = 3
	// It grows by growth times the square of the epochs since, so it is slow to cause the next cut, and yet soon recovers.
	growth = 0.003
	// It never falls below floorPercent of an epoch's work, at the assumed cost.
	floorPercent = 3
	// Work is usual up to usualFloors times that, or usualPercent of what has been in time.
	usualFloors  = 10
	usualPercent = 125
	// lateMemoryEpochs is for how long an appealed part is pursued (R22).
	lateMemoryEpochs = 16
)

// A Budget is how much work the parts of transactions may give a node in one epoch, counted in writes.
//
// Offers that miss their seal are lost, and so are those that depend on them in other shards. A backlog that
// is too much for one round would therefore never shrink. The backups' time counts as well as this node's,
// so the limit is found by trying. The parts that the leading sealer has called come first. Of what those
// leave, each shard gets the same share of its backlog.
//
// A stall makes an epoch late whatever its work, and a cut only prolongs the backlog that it leaves. So one late epoch
// cuts no further than to a little under what has been in time, and nothing if it had usual work and no limit. Any
// cut is undone as soon as the leading sealer finds time to spare. See journal/turns.md.
type Budget struct {
	least                    float64 // the floor of a round that has one gap between seals
	floor, limit, calmEpochs float64
	beside                   float64 // the floor that plain writes give
	proven                   float64 // the most work that has been in time, and has not been late since
	wasLate                  bool    // the last epoch with any work

	// These are of the current epoch.
	backlog      int // the most that has waited in all shards
	timely, late int
	timeFor      int
	// called is the work that has its turn, and queued that which waits for one. Neither is in backlog.
	called, queued int
}

// NewBudget returns a Budget that limits nothing until some offers are late.
func NewBudget(interval time.Duration, cores int) *Budget {
	least := float64(cores) * LeastBudget(interval)
	return &Budget{least: least, floor: least, limit: math.Inf(1)}
}

// SetGaps says for how many gaps between seals a round can work. The floor is for each of them.
func (b *Budget) SetGaps(gaps float64) {
	b.floor = max(b.least*max(1, gaps), b.beside)
	b.limit = max(b.limit, b.floor)
}

// LeastBudget returns the work that a Budget always allows for each core.
func LeastBudget(interval time.Duration) float64 {
	return float64(interval*floorPercent/100) / float64(assumedWriteCost)
}

// Beside says how many plain writes the last round had. To cut the parts to less than a third as much work
// would gain little time, and leave a backlog of them that never drains.
func (b *Budget) Beside(plain int) { b.beside = float64(plain) / 3 }

// Restrain keeps a round from trying much more than has been in time. It is for a round that plain writes may have to follow.
// It may have as much work as the last round's plain writes were, which shows what the links carry, if the cores have the capacity.
func (b *Budget) Restrain(plain, capacity int) {
	b.limit = min(b.limit, max(wire.MostGrowth*max(b.floor, b.proven), float64(min(plain, capacity-plain))))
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

// HadTimeFor says how much work the epoch's round had time for.
func (b *Budget) HadTimeFor(work int) { b.timeFor = work }

// AllowsIfLate is what Allows will be at the least, if this epoch has so much work and that is late.
func (b *Budget) AllowsIfLate(work, noted int) int {
	return int(min(float64(work), b.afterLate(float64(noted))))
}

// WasLate reports whether a round has been late, or the node has started, in the last few epochs.
func (b *Budget) WasLate() bool { return b.calmEpochs < lateMemoryEpochs }

func (b *Budget) limited() bool { return float64(b.backlog+b.called+b.queued) > b.limit }

func (b *Budget) afterLate(all float64) float64 {
	deepest := max(b.floor, min(all, b.limit)/deepestCut)
	switch {
	case b.wasLate:
		return deepest
	case !b.limited() && all <= max(usualFloors*b.floor, b.proven*usualPercent/100):
		return b.limit
	}
	return max(deepest, min(b.proven, b.limit)*keptPercent/100)
}

// Sealed ends an epoch whose batches have been noted. It reports whether a cut of the limit may cure their lateness.
func (b *Budget) Sealed() (cut bool) {
	timely, all := float64(b.timely), float64(b.timely+b.late)
	late := wire.LateRound(b.timely+b.late, b.timely)
	if cut = late && min(all, b.limit) > b.floor; late {
		b.limit, b.calmEpochs = max(b.afterLate(all), timely*keptPercent/100), 0
		b.proven = min(b.proven, b.limit)
	} else if all > 0 || !b.limited() {
		b.calmEpochs++
		b.limit, b.proven = max(b.limit*(1+growth*b.calmEpochs*b.calmEpochs), float64(b.timeFor)), max(b.proven, timely)
	}
	b.wasLate = late || b.wasLate && all == 0
	b.backlog, b.timely, b.late, b.timeFor = 0, 0, 0, 0
	return cut
}
