// Package pace decides when a node closes its batches, and how many writes it
// holds, from what computing them has lately cost. It does no I/O. Times are
// those of machine.Env.Now.
package pace

import (
	"cmp"
	"time"
)

// A Round is a point of the epoch at which a primary may close its batches.
// One batch an epoch costs least, but its work must fit between Main and the seal.
type Round uint8

// The rounds, in order. The early ones close only the work that the later ones have
// no time for.
const (
	First Round = iota
	Second
	Third
	Main
	none
)

// The schedule, in percent of an epoch. A write that just misses Main is answered
// an epoch, Main's lead on the seal and the notice's delay later.
const (
	// The lead grows with the work, from minLeadPercent until the answers take
	// usualAnswerPercent. It grows further, up to maxAnswerPercent, to keep a third of the
	// work in Main, and after batches have missed their seal.
	minLeadPercent     = 15
	usualAnswerPercent = 21
	maxAnswerPercent   = 40
	// stepPercent is the time from one round to the next.
	stepPercent = 21
	// An attestation needs half a notice's delay to reach a seal, and minTransitPercent at least.
	minTransitPercent = 4
)

const (
	// fillPercent is how much of the time for it the expected work may take.
	fillPercent = 65
	// assumedWriteCost is a core's time for a write and for following two others,
	// until it has been measured at a like rate.
	assumedWriteCost = 200 * time.Microsecond
	// maxWriteGap keeps the part of a round that one tick closes to 500 writes or
	// more, since each costs a pairing, an fsync and messages.
	maxWriteGap = 40 * time.Microsecond
	// The work is expected to be as dear as in the worst of memoryEpochs.
	memoryEpochs = 4
	// The lead that a missed seal adds shrinks by one part in cautionEpochs each epoch.
	cautionEpochs = 16
)

// An effort is the writes that one epoch's rounds closed, and for how long work
// that a seal needed was under way.
type effort struct {
	writes int
	busy   time.Duration
}

// Rounds is a node's clock for closing batches.
type Rounds struct {
	interval time.Duration
	cores    int

	sealedAt time.Duration // the last seal, or when one was due
	delay    time.Duration // from a seal to its answers
	lead     time.Duration
	caution  time.Duration // the part of the lead that misses have added
	next     Round
	wary     int // for how many more epochs every round closes all that waits

	writes, open int // taken since Main, and not yet closed
	current      effort
	past         [memoryEpochs]effort // newest first
	busy         gauge
}

// NewRounds returns the clock of a node that has heard of no seal.
func NewRounds(interval time.Duration, cores int) *Rounds {
	r := &Rounds{interval: interval, cores: cores}
	r.ResetEstimate()
	r.begin(0)
	return r
}

func (r *Rounds) percent(p time.Duration) time.Duration { return r.interval * p / 100 }

// Sealed lines the rounds up with a seal.
func (r *Rounds) Sealed(sealedAt, now time.Duration) {
	r.current.busy = r.busy.take(now)
	copy(r.past[1:], r.past[:])
	r.past[0], r.current = r.current, effort{}
	r.wary, r.caution = max(0, r.wary-1), r.caution-r.caution/cautionEpochs
	r.begin(sealedAt)
}

func (r *Rounds) begin(sealedAt time.Duration) {
	r.sealedAt, r.next = sealedAt, First
	writes := max(1, r.past[0].writes)
	cost, _ := r.cost(writes)
	work := cost * time.Duration(writes) * 100 / fillPercent
	lead := max(min(r.transit()+work, r.percent(usualAnswerPercent)-r.delay), r.transit()+work/3)
	least := r.transit() + r.percent(minLeadPercent-minTransitPercent)
	r.lead = max(min(max(lead, least)+r.caution, r.percent(maxAnswerPercent)-r.delay), least)
}

func (r *Rounds) transit() time.Duration { return max(r.delay/2, r.percent(minTransitPercent)) }

// Answered says that the writes of the last seal have their answers.
func (r *Rounds) Answered(now time.Duration) {
	r.delay += (min(now-r.sealedAt, r.percent(maxAnswerPercent)) - r.delay) / memoryEpochs
}

// Took counts a write that waits for a round.
func (r *Rounds) Took() { r.writes, r.open = r.writes+1, r.open+1 }

// Working says whether work that a seal needs is waiting or running from now on.
func (r *Rounds) Working(busy bool, now time.Duration) {
	level := 0
	if busy {
		level = 1
	}
	r.busy.set(level, now)
}

// Missed says that batches missed their seal. The cause may be one that the node
// cannot time, such as a slow backup, so Main comes earlier for a while.
func (r *Rounds) Missed() {
	r.caution = min(r.caution+r.percent(minLeadPercent)/2, r.percent(maxAnswerPercent-minLeadPercent))
}

// ResetEstimate says that the past is no guide, because shards have come to this node.
// For the rest of this epoch and the next, every round closes all that waits.
func (r *Rounds) ResetEstimate() { r.wary = 2 }

// Closing reports whether the epoch's Main round has begun.
func (r *Rounds) Closing() bool { return r.next > Main }

// Due returns when Next will have something to do.
func (r *Rounds) Due() time.Duration {
	seal := r.sealedAt + r.interval
	if r.next == none {
		return seal + r.percent(stepPercent) // The rounds begin again without the notice.
	}
	return seal - r.lead - r.beforeMain()
}

// beforeMain returns the time from the next round to Main.
func (r *Rounds) beforeMain() time.Duration {
	return r.percent(stepPercent) * time.Duration(Main-r.next)
}

// A Turn is a round that has come.
type Turn struct {
	Round Round
	// Share is the part of the waiting writes to close, from 0 to 1.
	Share float64
	// Spread is the time over which to close them. The cores could not take them
	// faster, and all at once they would queue ahead of reads in the network.
	Spread time.Duration
}

// Next returns the round that has come, if one has.
func (r *Rounds) Next(now time.Duration) (turn Turn, ok bool) {
	if now < r.Due() {
		return Turn{}, false
	}
	if r.next == none {
		r.begin(now - r.percent(stepPercent))
		return Turn{}, false
	}
	// Writes are expected to go on as they have since Main, and as in the last epoch.
	passed := 100 - stepPercent*int(Main-r.next)
	writes := max(1, r.writes*100/passed, r.current.writes, r.past[0].writes)
	cost, measured := r.cost(max(1, r.writes, r.past[0].writes))
	if !measured && cost*time.Duration(r.open) > r.transit() {
		// A new load finds caches cold, so the rest of this epoch is as careful as can be.
		r.wary, r.lead = max(r.wary, 1), max(r.lead, r.percent(maxAnswerPercent)-r.delay)
	}

	turn = Turn{Round: r.next, Share: r.share(writes*(100-passed)/100, cost)}
	closed := int(turn.Share * float64(r.open))
	turn.Spread = min(min(cost/2, maxWriteGap)*time.Duration(closed), r.lead/3)
	r.current.writes, r.open = r.current.writes+closed, r.open-closed
	if r.next == Main {
		r.writes = 0
	}
	r.next++
	return turn, true
}

// share returns the next round's Share, given how many writes are still to come
// before Main. An early round closes what the later ones have no time for.
func (r *Rounds) share(coming int, cost time.Duration) float64 {
	if r.next == Main || r.wary > 0 {
		return 1
	}
	room := r.lead - r.transit() + r.beforeMain() - r.percent(stepPercent)
	excess := cost*time.Duration(r.open+coming) - room*fillPercent/100
	if excess <= 0 {
		return 0
	}
	return min(1, float64(excess)/float64(cost*time.Duration(r.open)))
}

// cost returns for how long one write keeps the node busy, in an epoch
// of so many. An epoch with far fewer is no guide, since fixed costs weigh more in it.
func (r *Rounds) cost(writes int) (most time.Duration, measured bool) {
	for _, e := range r.past {
		if 2*e.writes >= writes {
			most = max(most, e.busy/time.Duration(e.writes))
		}
	}
	return cmp.Or(most, assumedWriteCost/time.Duration(r.cores)), most > 0
}

// A gauge sums a level over time.
type gauge struct {
	level      int
	since, sum time.Duration
}

func (g *gauge) set(level int, now time.Duration) {
	g.level, g.since, g.sum = level, now, g.total(now)
}

func (g *gauge) total(now time.Duration) time.Duration {
	return g.sum + time.Duration(g.level)*(now-g.since)
}

// take returns the sum since the last take.
func (g *gauge) take(now time.Duration) time.Duration {
	sum := g.total(now)
	g.since, g.sum = now, 0
	return sum
}
