package pace

import (
	"math"
	"time"

	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file decides which writes do not wait for the main round.
//
// They close as late as the cores allow, since a later batch takes more writes out of that round for the same fixed
// cost. A node that is half busy thus rests after the seal, closes each shard once, and goes straight on to the main
// round. The rest falls where the seal's own work, the commits and the collector need the cores (journal/late-batches.md).

const (
	// earlyPercent is how much of the time before the main round its excess may take.
	earlyPercent = 90
	// A node with little load begins its early round up to slackPercent of an epoch sooner, and one that is half busy no
	// sooner. Batches also cost signatures, fsyncs and messages, so a small node cannot do an epoch's work in one burst.
	slackPercent = 30
	// Writes that have gathered for mostGatherPercent take their place in the queue for the cores, however long it is.
	mostGatherPercent = 55

	never = time.Duration(math.MaxInt64)
)

// earlyAt returns when the oldest shard should close, if batches wait so long for a core.
//
// A load that is new may find the caches cold, so it is tried early, while there is time to make up for that.
// A few writes wait for as long as any lead has time for them. They are slow only because the
// core is crowded, and more batches, with senders that no longer rest, would crowd it further.
func (r *Rounds[S]) earlyAt(now, queueing time.Duration) time.Duration {
	switch {
	case r.openBytes == 0:
		return never
	case r.backedUp(queueing):
		return r.queue[0].since + r.percent(mostGatherPercent)
	case r.fillsWindow() || !r.speed.knows(r.openBytes):
		return r.ripeAt(queueing)
	case r.speed.few(r.openBytes) && r.needed() <= r.mostLead():
		return never
	}
	load := r.speed.load()
	share, seal := r.mainShare(load), r.nextSeal()
	if r.phase == Closing {
		seal += r.speed.interval
	}
	mainAt := seal - r.leadFor(share)
	excess := r.work() + time.Duration(load*float64(max(0, mainAt-now))) - share
	if excess <= 0 {
		return never
	}
	// Misses may come from a link or a disk, which the cores' speed says nothing of. The work then spreads out again.
	excess += excess * (4 * r.caution / r.percent(1)) / 100
	slack := time.Duration(max(0, 1-2*load) * float64(r.percent(slackPercent)))
	// The excess must also be gone before it would bring the main round forward.
	return max(r.ripeAt(queueing), min(mainAt-slack-queueing-excess*100/earlyPercent, seal-r.lead()-3*machine.TickInterval))
}

// backedUp reports whether more batches would only queue behind the node's own. Their writes then gather for free.
func (r *Rounds[S]) backedUp(queueing time.Duration) bool {
	return queueing > machine.TickInterval && r.speed.timeFor(r.speed.unfinishedBytes-r.openBytes) > 2*r.transit()
}

// mainShare returns how much work should wait when the main round begins. That is what gathers behind
// one early round, so that no shard needs two, or what leaves the answers their usual time if that is more.
func (r *Rounds[S]) mainShare(load float64) time.Duration {
	gathered := time.Duration(min(1, load*load) * float64(r.speed.interval) / 2)
	return min(max(gathered, r.workWithin(r.usualLead())), r.workWithin(r.mostLead()))
}

func (r *Rounds[S]) usualLead() time.Duration {
	return max(r.percent(usualAnswerPercent)-r.delay, r.leastLead())
}

// overfull reports whether a main round that begins now has more than it should.
func (r *Rounds[S]) overfull() bool {
	if r.speed.few(r.openBytes) && r.speed.knows(r.openBytes) {
		return r.fillsWindow() || r.needed() > r.mostLead()
	}
	return r.fillsWindow() || !r.speed.knows(r.openBytes) || r.needed() > r.usualLead()
}

// ripeAt returns when the oldest shard may close early, if batches wait so long for a core.
// Writes can gather that much longer for free.
func (r *Rounds[S]) ripeAt(queueing time.Duration) time.Duration {
	if r.fillsWindow() || !r.speed.knows(r.openBytes) && r.needed() > r.mostLead() {
		return 0
	}
	// The main round finds half of a gathering's work, and a slow notice leaves it little time.
	fitting := time.Duration(2 * float64(r.workWithin(r.mostLead())) / min(max(r.speed.load(), 0.1), 1))
	return r.queue[0].since + min(r.percent(gatherPercent)+queueing, fitting)
}

// fillsWindow reports whether senders would soon wait for room that only closing can make.
// Large writes get that far with little work.
func (r *Rounds[S]) fillsWindow() bool {
	window := max(0, r.speed.Window())
	return 2*r.openBytes > window && 4*max(r.openBytes, r.speed.unfinishedBytes) > 3*window
}
