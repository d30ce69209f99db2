package pace

import (
	"time"

	"github.com/shardroot/shardroot/internal/sys/machine"
)

// The schedule, in percent of an epoch. A write that just misses the main round is answered
// an epoch, that round's lead on the seal and the notice's delay later.
const (
	// The lead grows with the waiting work, from minLeadPercent until the answers take
	// usualAnswerPercent. More work than that is closed early. The lead grows further, up to
	// maxAnswerPercent, for work that is too young for that, and after batches have missed their seal.
	minLeadPercent     = 15
	usualAnswerPercent = 22
	maxAnswerPercent   = 40
	// A batch needs transitPercent to get through a backup, beside its computing. Its
	// attestation needs as much to reach a seal, or half a notice's delay if that is more.
	transitPercent = 4
	// A shard closes early only once its writes have gathered for gatherPercent, unless
	// more wait than even the longest lead has time for.
	gatherPercent = 30
	// fillPercent is how much of the time for it the expected work may take.
	fillPercent = 75
)

// The lead that a missed seal adds shrinks by one part in memoryEpochs each epoch. The
// notice's delay is a mean over as many.
const memoryEpochs = 4

// slowestEpochs is the same for the time that a main round has taken.
const slowestEpochs = 32

// The reserve is the time that an epoch's work takes beyond this share of the epoch.
const reserveLoad = 0.3

// manyWrites in an epoch take the cores far longer than its fixed work does.
const manyWrites = 2000

// A Phase is how far an epoch has come.
type Phase uint8

// The phases, in order.
const (
	Opening Phase = iota
	Midway
	Closing // the main round has begun
)

// An Intake is what Rounds knows of the writes that wait in one shard.
type Intake struct {
	bytes  int64
	queued bool
}

// Defer tells r how much work waits that only the main round may close, counted in writes.
func (r *Rounds[S]) Defer(writes int) { r.deferred = writes }

// Capacity returns how many writes the longest main round has time for.
func (r *Rounds[S]) Capacity() int {
	return int(r.speed.PerSecond() * (r.mostLead() - r.transit()).Seconds() * fillPercent / 100)
}

// Emptied tells r that the writes have been closed without it.
func (r *Rounds[S]) Emptied(in *Intake) { r.openBytes, in.bytes = r.openBytes-in.bytes, 0 }

type waiting[S any] struct {
	shard S
	*Intake
	since time.Duration
}

// Rounds says when each shard, an S, closes its waiting writes into a batch.
//
// One batch an epoch costs least, so writes wait for the main round, just before the seal. But
// no more wait than that round has time for. Beyond that, those that have waited longest are
// closed early, and as late as the cores allow.
// The oldest go first in the main round too, so that only young writes can miss the seal.
type Rounds[S any] struct {
	speed *Speed

	sealedAt time.Duration // the last seal, or when one was due
	delay    time.Duration // from a seal to its answers
	news     time.Duration // from a seal to its notice
	caution  time.Duration // the part of the lead that misses have added
	slowest  time.Duration // that a main round has lately taken to be attested
	phase    Phase
	syncs    syncs
	// A halved epoch has two main rounds, each with its seal.
	halved, firstHalf bool

	queue     []waiting[S] // oldest first
	openBytes int64
	deferred  int // writes
	stretch   stretch

	// The main round takes the first shards of the queue, at an even pace.
	shards, taken   int
	startAt, spread time.Duration
	lastStartAt     time.Duration // of the one before
	gathering       bool          // it was a light one, and no tick has come since
	// restingLead is the lead that it needed, or zero if it could not have taken all that came in its epoch.
	restingLead        time.Duration
	closedEarly, ended bool
}

// NewRounds returns the clock of a node that has heard of no seal.
func NewRounds[S any](speed *Speed) *Rounds[S] { return &Rounds[S]{speed: speed} }

func (r *Rounds[S]) percent(p time.Duration) time.Duration { return r.speed.interval * p / 100 }

// Sealed lines the rounds up with a seal.
func (r *Rounds[S]) Sealed(sealedAt time.Duration) {
	r.sealedAt, r.phase, r.caution = sealedAt, Opening, r.caution-r.caution/memoryEpochs
	r.slowest -= r.slowest / slowestEpochs
	r.halved, r.firstHalf = false, false
}

// Halve gives the epoch one more main round, for an interim seal in its middle (T10).
func (r *Rounds[S]) Halve() {
	if r.phase == Opening && !r.halved {
		r.halved, r.firstHalf = true, true
	}
}

// Noticed follows Sealed if the seal's notice has come.
func (r *Rounds[S]) Noticed(now time.Duration) {
	r.news += (now - r.sealedAt - r.news) / memoryEpochs
	r.syncs.endEpoch()
}

// NeedsWholeEpochs reports whether notices come so late that half an epoch has no time for a round after one.
func (r *Rounds[S]) NeedsWholeEpochs() bool { return r.news+r.leastLead() > r.speed.interval/2 }

// Halved reports whether this epoch has two.
func (r *Rounds[S]) Halved() bool { return r.halved }

// EndHalf follows the seal of the first.
func (r *Rounds[S]) EndHalf() {
	if r.firstHalf {
		r.firstHalf, r.phase = false, Opening
	}
}

// HalfSealed follows the notice of that seal. If it is late, the second round may have begun without it, and so without parts.
func (r *Rounds[S]) HalfSealed() {
	if r.halved {
		r.firstHalf, r.phase = false, Opening
	}
}

// nextSeal returns when the seal that ends the next main round is due.
func (r *Rounds[S]) nextSeal() time.Duration {
	if r.firstHalf {
		return r.sealedAt + r.speed.interval/2
	}
	return r.sealedAt + r.speed.interval
}

// SealedAt returns the time of the last seal, or when one was due.
func (r *Rounds[S]) SealedAt() time.Duration { return r.sealedAt }

// Answered says that the writes of the last seal have their answers.
func (r *Rounds[S]) Answered(now time.Duration) {
	r.delay += (min(now-r.sealedAt, r.percent(maxAnswerPercent)) - r.delay) / memoryEpochs
}

// Missed says that batches missed their seal. The cause may be one that the node
// cannot time, such as a slow backup, so the main round comes earlier for a while.
func (r *Rounds[S]) Missed() {
	r.caution = min(r.caution+r.percent(minLeadPercent)/2, r.percent(maxAnswerPercent-minLeadPercent))
}

// Attested says that a batch of the main round has been attested. On a machine that has other work
// at the same moment, that takes far longer than the computing. The round then leaves twice that
// time for a while, since the backups start later. That costs its writes much less than a missed seal would.
func (r *Rounds[S]) Attested(now time.Duration) {
	if r.phase == Closing && r.restingLead > 0 { // Under more load the queue for the cores says as much.
		r.slowest = max(r.slowest, min(now-r.startAt-r.spread, r.percent(usualAnswerPercent)))
	}
}

// Took counts a write that waits in a shard.
func (r *Rounds[S]) Took(shard S, in *Intake, bytes int, now func() time.Duration) {
	if in.bytes, r.openBytes = in.bytes+int64(bytes), r.openBytes+int64(bytes); !in.queued {
		in.queued, r.queue = true, append(r.queue, waiting[S]{shard, in, now()})
		r.stretch.plainUntil = r.sealedAt + companyMemory
	}
}

// Phase returns the phase as of the last call of Take.
func (r *Rounds[S]) Phase() Phase { return r.phase }

// Near reports whether the main round has begun, or is about to.
func (r *Rounds[S]) Near(now time.Duration) bool {
	return r.phase == Closing || r.phase == Midway && now+r.percent(transitPercent) >= r.phaseEnd()
}

func (r *Rounds[S]) transit() time.Duration { return max(r.delay/2, r.percent(transitPercent)) }

func (r *Rounds[S]) leastLead() time.Duration {
	return r.transit() + r.passage() + r.percent(minLeadPercent-2*transitPercent)
}

// needed returns how long before a seal the waiting writes must be closed.
func (r *Rounds[S]) needed() time.Duration { return r.neededFor(r.work()) }

func (r *Rounds[S]) neededFor(work time.Duration) time.Duration {
	return r.transit() + r.passage() + work*100/fillPercent
}

// workWithin is the inverse of neededFor.
func (r *Rounds[S]) workWithin(lead time.Duration) time.Duration {
	return (lead - r.neededFor(0)) * fillPercent / 100
}

// work returns how long the main round would take to compute.
func (r *Rounds[S]) work() time.Duration {
	return r.speed.timeFor(r.openBytes + int64(float64(r.deferred)*r.speed.WriteBytes()))
}

func (r *Rounds[S]) lead() time.Duration { return max(r.leadFor(r.work()), r.partsLead()) }

// leadFor returns how long before the seal a main round with so much work begins.
func (r *Rounds[S]) leadFor(work time.Duration) time.Duration {
	if r.speed.busy() {
		return r.mostLead()
	}
	usual := max(r.neededFor(work), r.leastLead(), r.transit()+min(2*r.slowest, r.percent(usualAnswerPercent)))
	return min(usual+max(r.caution, r.reserve()), r.mostLead())
}

// reserve returns the part of the lead that a node with many writes keeps for an epoch that is slower than the last, as with
// a collection or a compaction. Its idle time then comes before the seal, where late work can use it (journal/peak.md).
func (r *Rounds[S]) reserve() time.Duration {
	if r.speed.led < manyWrites {
		return 0
	}
	return time.Duration(max(0, r.speed.load()-reserveLoad) * float64(r.speed.interval))
}

func (r *Rounds[S]) mostLead() time.Duration {
	return max(r.percent(maxAnswerPercent)-r.delay, r.leastLead())
}

// phaseEnd returns when the next phase begins. After Closing, that is without the notice.
func (r *Rounds[S]) phaseEnd() time.Duration {
	switch seal := r.nextSeal(); r.phase {
	case Opening:
		return seal - r.percent(longestLeadPercent)
	case Midway:
		return seal - r.lead()
	default:
		return seal + r.percent(usualAnswerPercent)
	}
}

// light reports whether the waiting writes could be computed twice over, a tick late.
func (r *Rounds[S]) light() bool {
	return r.caution < machine.TickInterval && r.slowest < r.leastLead()/2 &&
		r.needed()+r.work()+machine.TickInterval <= r.leastLead()
}

// Gathering reports whether batches are worth keeping for company until the next tick. All nodes have
// their main round at about the same time, so a light one can then log and compute its own
// batches and its peers' with one fsync and one job, and attest them in one report.
func (r *Rounds[S]) Gathering(now time.Duration) bool {
	return r.gathering || r.phase != Closing && now+machine.TickInterval >= r.nextSeal()-r.lead() && r.light()
}

// Ends reports, once in an epoch of many writes, that nothing which is computed from now on will make the seal.
func (r *Rounds[S]) Ends(now time.Duration) bool {
	if r.ended || r.phase != Closing || now < r.nextSeal()-r.transit() || r.speed.led < manyWrites {
		return false
	}
	r.ended = true
	return true
}

// RestsUntil returns when the next main round is expected, if the node needs no earlier one. Otherwise it is zero.
func (r *Rounds[S]) RestsUntil() time.Duration {
	if r.restingLead == 0 {
		return 0
	}
	return r.nextSeal() - max(r.lead(), r.restingLead+r.caution)
}

// AnswerBy returns until when the answers of the last seal may wait. Its oldest write just missed the main round of the seal before.
func (r *Rounds[S]) AnswerBy() time.Duration {
	return r.lastStartAt + r.speed.interval + r.percent(maxAnswerPercent)
}

// Due returns when Take will have something to do.
func (r *Rounds[S]) Due() time.Duration {
	if r.taken < r.shards || r.gathering {
		return 0
	}
	return min(r.phaseEnd(), r.earlyAt(r.speed.changedAt, 0))
}

// Take calls turn for each shard that is to close now, and says whether that is in the main
// round. Queueing is how long batches now wait for a core.
func (r *Rounds[S]) Take(now, queueing time.Duration, turn func(shard S, main bool)) {
	if r.gathering = false; now >= r.phaseEnd() {
		r.nextPhase(now)
	}
	seal := r.nextSeal()
	r.speed.closeAt, r.speed.dueAt = seal-r.mostLead(), seal-r.transit()-r.passage()
	if r.taken < r.shards {
		end := r.shards
		if passed := now - r.startAt + machine.TickInterval; passed < r.spread {
			end = int(time.Duration(end) * passed / r.spread)
		}
		for ; r.taken < end; r.taken++ {
			turn(r.pop(), true)
		}
		r.speed.closedAt = now
		return
	}
	// A tick's work at a time fills the jobs, and shares an fsync and messages. More would only queue ahead of reads.
	if now < r.earlyAt(now, queueing) {
		return
	}
	left := r.openBytes - r.speed.bytesIn(machine.TickInterval*100/fillPercent)
	for r.openBytes > left && len(r.queue) > 0 && now >= r.ripeAt(queueing) {
		r.closedEarly = true
		turn(r.pop(), false)
	}
}

func (r *Rounds[S]) nextPhase(now time.Duration) {
	switch r.phase {
	case Opening:
		r.phase++
	case Midway:
		r.lastStartAt = r.startAt
		r.stretch.least, r.stretch.lead = r.stretchedLead(), r.nextSeal()-now
		r.phase, r.shards, r.taken, r.startAt, r.spread = Closing, len(r.queue), 0, now, 0
		r.ended = false
		if r.restingLead = r.needed(); r.closedEarly || r.overfull() {
			r.restingLead, r.closedEarly = 0, false
		}
		if r.gathering = r.light(); !r.gathering {
			r.spread = min(r.speed.timeFor(r.openBytes), r.lead()/2)
		}
	case Closing:
		if r.firstHalf {
			r.EndHalf()
		} else {
			r.Sealed(now - r.percent(usualAnswerPercent))
		}
	}
}

func (r *Rounds[S]) pop() S {
	w := r.queue[0]
	r.queue[0], r.queue = waiting[S]{}, r.queue[1:]
	r.Emptied(w.Intake)
	w.queued = false
	return w.shard
}
