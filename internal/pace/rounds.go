// Package pace decides when a node closes its batches, and how many writes it
// takes, from what its curve work has lately cost. It does no I/O. Times are
// those of machine.Env.Now.
package pace

import "time"

// A Round is a point of the epoch at which a primary may close its batches.
// One batch an epoch costs least, but its work must fit between Main and the seal.
type Round uint8

// The rounds, in order.
const (
	First  Round = iota // used when two rounds would not spread the work enough
	Second              // used when one would not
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
	fillPercent = 70
	// roundPercent is about what each further round adds to an epoch's work.
	roundPercent = 15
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

// An effort is the writes that one epoch's rounds closed, and for how long work
// that the seal needed was under way.
type effort struct {
	writes, rounds int
	busy           time.Duration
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

	writes, open int // taken since Main, and since the last round that was used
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

// Surprise says that the past is no guide: batches missed their seal, or shards
// have come to this node.
func (r *Rounds) Surprise() { r.wary = waryEpochs }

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
	// Used says to close the batches, evenly over Spread. The cores could not take
	// them faster, and all at once they would queue ahead of reads in the network.
	Used   bool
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
	writes := r.expectedWrites()
	work := r.work(writes)
	turn = Turn{Round: r.next, Used: r.uses(writes, work)}
	if turn.Used {
		r.current.rounds++
		gap := min(work/time.Duration(2*writes+1), maxWriteGap)
		turn.Spread = min(gap*time.Duration(r.open), r.percent(maxSpreadPercent))
		r.current.writes, r.open = r.current.writes+r.open, 0
	}
	if r.next == Main {
		r.writes = 0
	}
	r.next++
	return turn, true
}

func (r *Rounds) light(writes int) bool {
	return float64(writes) <= lightWritesPerSecond*r.interval.Seconds()
}

// uses reports whether the next round is used in an epoch of so many writes and so much work.
func (r *Rounds) uses(writes int, work time.Duration) bool {
	window := r.lead - max(r.delay/2, r.percent(minTransitPercent))
	fits := func(room time.Duration) bool { return r.wary == 0 && work <= room*fillPercent/100 }
	switch r.next {
	case First:
		return !r.light(writes) && !fits(window+r.percent(secondPercent))
	case Second:
		return !fits(window)
	case Late:
		return r.light(writes)
	default:
		return true
	}
}

// expectedWrites returns how many writes this epoch will close, if they go on
// coming as they have since Main, and no fewer than the last one closed.
func (r *Rounds) expectedWrites() int {
	passed := [...]int{First: 100 - firstPercent, Second: 100 - secondPercent, Main: 100, Late: 100}[r.next]
	return max(r.writes*100/passed, r.current.writes, r.past[0].writes)
}

// work returns for how long so many writes would keep the node busy in one round.
// An epoch with far fewer is no guide, since fixed costs weigh more in it.
func (r *Rounds) work(writes int) (most time.Duration) {
	guided := false
	for _, e := range r.past {
		if e.writes > 0 && 2*e.writes >= writes {
			busy := e.busy * 100 / time.Duration(100+roundPercent*(e.rounds-1))
			guided, most = true, max(most, busy*time.Duration(writes)/time.Duration(e.writes))
		}
	}
	if !guided {
		return assumedWriteCost * time.Duration(writes) / time.Duration(r.cores)
	}
	return most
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
