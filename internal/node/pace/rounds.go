// Package pace decides when a node closes its batches, and how many writes it
// takes, from what its curve work has lately cost. It does no I/O. Times are
// those of machine.Env.Now.
package pace

import (
	"cmp"
	"time"
)

// A Round is a point of the epoch at which a primary may close its batches.
// One batch an epoch costs least, but its work must fit between Main and the seal.
type Round uint8

// The rounds, in order.
const (
	First  Round = iota // used for the work that Second and Main have no time for
	Second              // used for the work that Main has no time for
	Main                // always used
	Late                // used by a lightly loaded node, to answer sooner
	none
)

// The schedule, in percent of an epoch.
const (
	// A write that just misses Main is answered an epoch and answerPercent later.
	// What the notice's delay leaves of that is Main's lead on the seal.
	answerPercent  = 40
	minLeadPercent = 24
	maxLeadPercent = 34
	// First and Second come this long before Main, and Late this long before the seal.
	firstPercent  = 58
	secondPercent = 30
	latePercent   = 10
	// An attestation needs half a notice's delay to reach a seal, and minTransitPercent at least.
	minTransitPercent = 6
	// maxSpreadPercent bounds the time over which a round closes its batches.
	maxSpreadPercent = 10
	// The rounds begin again without a notice that is overduePercent late.
	overduePercent = 25
)

const (
	// fillPercent is how much of the time for it the expected work may take.
	fillPercent = 55
	// lightWritesPerSecond is the most with which a node is lightly loaded. A
	// round then costs mostly its pairing, fsyncs and messages.
	lightWritesPerSecond = 256
	// assumedWriteCost is a core's time for a write and for following two others,
	// until it has been measured at a like rate.
	assumedWriteCost = 200 * time.Microsecond
	// maxWriteGap keeps the part of a round that one tick closes to 500 writes or
	// more, since each costs a pairing, an fsync and messages.
	maxWriteGap = 40 * time.Microsecond
	// The work is expected to be as dear as in the worst of memoryEpochs.
	memoryEpochs = 4
	// waryEpochs is how long after a surprise the work is spread as far as it can be.
	waryEpochs = 5
	// A delay counts for one part in delayMemory of the mean.
	delayMemory = 4
)

// An effort is the writes that one epoch's rounds closed, and for how long after
// Main work that the seal needed was under way.
type effort struct {
	writes, early int // early are those closed before Main
	busy          time.Duration
}

// Rounds is a node's clock for closing batches.
type Rounds struct {
	interval time.Duration
	cores    int

	sealedAt time.Duration // the last seal, or when one was due
	delay    time.Duration // from a seal to its answers
	lead     time.Duration
	next     Round
	wary     int // epochs

	writes, open int // taken since Main, and not yet closed
	current      effort
	past         [memoryEpochs]effort // newest first
	busy         gauge
}

// NewRounds returns the clock of a node that has heard of no seal.
func NewRounds(interval time.Duration, cores int) *Rounds {
	r := &Rounds{interval: interval, cores: cores, wary: waryEpochs}
	r.begin(0)
	return r
}

func (r *Rounds) percent(p time.Duration) time.Duration { return r.interval * p / 100 }

// Sealed lines the rounds up with a seal.
func (r *Rounds) Sealed(sealedAt, now time.Duration) {
	r.current.busy = r.busy.take(now)
	copy(r.past[1:], r.past[:])
	r.past[0], r.current = r.current, effort{}
	r.wary = max(0, r.wary-1)
	r.begin(sealedAt)
}

func (r *Rounds) begin(sealedAt time.Duration) {
	r.sealedAt, r.next = sealedAt, First
	r.lead = min(max(r.percent(answerPercent)-r.delay, r.percent(minLeadPercent)), r.percent(maxLeadPercent))
}

// Answered says that the writes of the last seal have their answers.
func (r *Rounds) Answered(now time.Duration) {
	r.delay += (min(now-r.sealedAt, r.percent(answerPercent)) - r.delay) / delayMemory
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

// ResetEstimate says that the past is no guide: batches missed their seal, or shards
// have come to this node.
func (r *Rounds) ResetEstimate() { r.wary = waryEpochs }

// Closing reports whether the epoch's Main round has begun.
func (r *Rounds) Closing() bool { return r.next > Main }

// Due returns when Next will have something to do.
func (r *Rounds) Due() time.Duration {
	seal := r.sealedAt + r.interval
	return [...]time.Duration{
		First:  seal - r.lead - r.percent(firstPercent),
		Second: seal - r.lead - r.percent(secondPercent),
		Main:   seal - r.lead,
		Late:   seal - r.percent(latePercent),
		none:   seal + r.percent(overduePercent),
	}[r.next]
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
		r.begin(now - r.percent(overduePercent))
		return Turn{}, false
	}
	// Writes are expected to go on as they have since Main, and as in the last epoch.
	passed := [...]int{First: 100 - firstPercent, Second: 100 - secondPercent, Main: 100, Late: 100}[r.next]
	writes := max(1, r.writes*100/passed, r.current.writes, r.past[0].writes)
	cost := r.cost(writes)

	turn = Turn{Round: r.next, Share: r.share(writes, writes*(100-passed)/100, cost)}
	closed := int(turn.Share * float64(r.open))
	turn.Spread = min(min(cost/2, maxWriteGap)*time.Duration(closed), r.percent(maxSpreadPercent))
	r.current.writes, r.open = r.current.writes+closed, r.open-closed
	if r.next < Main {
		r.current.early += closed
	} else if r.next == Main {
		r.writes = 0
		r.busy.take(now)
	}
	r.next++
	return turn, true
}

// share returns the next round's Share in an epoch of so many writes, some of
// them still to come. An early round closes what the later ones have no time for.
func (r *Rounds) share(writes, coming int, cost time.Duration) float64 {
	light := float64(writes) <= lightWritesPerSecond*r.interval.Seconds()
	switch {
	case r.next == First && light, r.next == Late && !light:
		return 0
	case r.next >= Main, r.wary > 0:
		return 1
	}
	room := r.lead - max(r.delay/2, r.percent(minTransitPercent))
	if r.next == First {
		room += r.percent(secondPercent)
	}
	excess := cost*time.Duration(r.open+coming) - room*fillPercent/100
	if excess <= 0 {
		return 0
	}
	return min(1, float64(excess)/float64(cost*time.Duration(r.open)))
}

// cost returns for how long one write keeps the node busy after Main, in an epoch
// of so many. An epoch with far fewer is no guide, since fixed costs weigh more in it.
func (r *Rounds) cost(writes int) (most time.Duration) {
	for _, e := range r.past {
		if e.writes > e.early && 2*e.writes >= writes {
			most = max(most, e.busy/time.Duration(e.writes-e.early))
		}
	}
	return cmp.Or(most, assumedWriteCost/time.Duration(r.cores))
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
