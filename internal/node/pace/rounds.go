package pace

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/sys/machine"
)

// The schedule, in percent of the gap between two times at which a seal may come. A write waits
// for at most one gap to be closed, and for at most another, once it is attested, to be sealed.
const (
	// A round begins no sooner than firstPercent after a seal, which leaves the cores to its answers.
	firstPercent = 10
	// It is to be over by lastPercent, and it begins by then without the notice that its parts wait for.
	lastPercent = 60
	// If its computing takes over lightPercent, it takes its shards at that pace, within longestPercent.
	lightPercent, longestPercent = 5, 90
	// Up to roomyPercent, it leaves its batches the time to wait for each other on their way.
	roomyPercent = 45
	// From fullPercent on it leaves some shards to the next round, and mostLeftPercent of them from fullestPercent on. The
	// work that is still under way counts too, up to their difference. A write that it leaves is to be answered within slowestPercent.
	fullPercent, fullestPercent, mostLeftPercent, slowestPercent = 65, 85, 42, 275
	// An attestation needs transitPercent to reach a seal.
	transitPercent = 8
	// Answers may wait for company until answerPercent.
	answerPercent = 30
	// Light nodes of a large registry share machines and clients, which the notices keep busy until crowdFirstPercent. So their rounds
	// take up the rest of the gap, though the last miss its seal, and the answers to those that made it may wait until crowdAnswerPercent.
	crowdFirstPercent, crowdLastPercent, crowdAnswerPercent = 25, 97, 70
	// They take their notices over noticeSpread, but by lastNoticePercent, so that their reports are in time for the next plan.
	noticeSpread, lastNoticePercent = 35, 55
)

// stepTime of work fills the jobs, and shares an fsync and messages. More would only queue ahead of reads.
const stepTime = 3 * machine.TickInterval

// manyWrites in a beat take the cores far longer than the fixed work of its epochs does.
const manyWrites = 2000

// A Phase is how far a gap has come.
type Phase uint8

// The phases, in order.
const (
	Opening Phase = iota
	Closing       // the round has begun
	Midway        // it is over
)

// An Intake is what Rounds knows of the writes that wait in one shard.
type Intake struct {
	// Route is the same for shards that have the same backups.
	Route uint64
	// Offers says that parts of transactions wait in the shard too, and Dated that some of the writes need a date.
	Offers, Dated bool

	bytes  int64
	queued bool
	// paced says that its parts are to wait for its turn in this round, and left that the last had no time for its writes.
	paced, left bool
}

// A Turn says what a shard is to close.
type Turn uint8

// The turns.
const (
	Early      Turn = iota // its writes, outside the round
	InRound                // its writes, and then its parts
	PartsAlone             // its writes stay for the next round
)

type waiting[S any] struct {
	shard S
	since time.Duration // its oldest write came no sooner
	*Intake
}

// Rounds says when each shard, an S, closes its waiting writes into a batch: once in each gap between two beats or
// offbeats, in the node's round. It forecasts nothing, since a batch that misses its seal has the next soon enough.
// A shard closes sooner only if senders would otherwise wait for room, and a gap later only if the cores are nearly full.
// See journal/seal-schedule.md and journal/fewer-batches.md.
type Rounds[S any] struct {
	speed *Speed
	gap   time.Duration
	place float64

	pointAt time.Duration // the beat or offbeat that began this gap
	phase   Phase
	askedAt time.Duration // by the last call of Take
	notice  time.Duration // how long the last took to come
	// awaited says that no notice of that seal has come, and again that it came only after the round.
	awaited, again bool

	queue      []waiting[S] // oldest first
	openBytes  int64
	tookBytes  int64 // since the last round began
	datedBytes int64 // among those
	datedShare float64
	offers     offersAhead
	parts      bool
	partsSince time.Duration
	crowded    bool

	// The round takes the first shards of the queue.
	shards, taken   int
	startAt, spread time.Duration
	step, stepAt    time.Duration // how much work it takes at a time, and when it does so next
	early, ended    bool
	leaves          bool // some shards to the next
	rests           bool // the last round took all that came in its gap, and soon
}

// NewRounds returns the clock of a node that has heard of no seal. Seals are at least a gap apart.
// Nodes that share a machine should differ in their numbers, and then have their rounds at different times.
func NewRounds[S any](speed *Speed, gap time.Duration, node int) *Rounds[S] {
	_, place := math.Modf(float64(node) * math.Phi)
	return &Rounds[S]{speed: speed, gap: gap, place: place}
}

func (r *Rounds[S]) percent(p time.Duration) time.Duration { return r.gap * p / 100 }

// Capacity returns how many writes a round has time for.
func (r *Rounds[S]) Capacity() int {
	return int(r.speed.PerSecond() * r.percent(lastPercent).Seconds())
}

// HasParts tells r whether parts of transactions wait. All nodes then begin their rounds together, since
// a transaction that came between two of those would be offered in vain.
func (r *Rounds[S]) HasParts(has bool, now time.Duration) {
	if has && !r.parts {
		r.partsSince = now
	}
	r.parts = has
}

// Cutoff returns by when a new part must have come, for the round that begins now. It is the same on all nodes that had parts
// then, though their notices come at different times, and their shards are ready at different times after those.
// It is zero if there is none, so that an idle node keeps no transaction waiting.
func (r *Rounds[S]) Cutoff(now time.Duration) time.Duration {
	if at := r.pointAt + r.percent(firstPercent); r.partsSince <= at {
		return min(at, now)
	}
	return 0
}

// InCrowd tells r whether the registry is large, and the node has only plain writes to do, with no trouble.
func (r *Rounds[S]) InCrowd(is bool) { r.crowded = is }

// NoticeWait returns for how long a node that spreads out may leave a notice of some age waiting. Any goroutine may call it.
func (r *Rounds[S]) NoticeWait(age time.Duration) time.Duration {
	return time.Duration(r.place * float64(min(r.percent(noticeSpread), r.percent(lastNoticePercent)-age)))
}

// SpreadsOut reports whether the node is a light one of a crowd.
func (r *Rounds[S]) SpreadsOut() bool { return r.crowded && r.Plain() }

// Took counts a write that waits in a shard.
func (r *Rounds[S]) Took(shard S, in *Intake, bytes int) {
	if r.tookBytes += int64(bytes); in.Dated {
		r.datedBytes += int64(bytes)
	}
	if in.bytes, r.openBytes = in.bytes+int64(bytes), r.openBytes+int64(bytes); !in.queued {
		in.queued, r.queue = true, append(r.queue, waiting[S]{shard, r.askedAt, in})
	}
}

// Emptied tells r that the writes have been closed without it.
func (r *Rounds[S]) Emptied(in *Intake) {
	r.openBytes, in.bytes, in.left = r.openBytes-in.bytes, 0, false
}

// Sealed lines the rounds up with the seal of a notice that has just come.
func (r *Rounds[S]) Sealed(sealedAt, now time.Duration) {
	pointAt := sealedAt + max(0, now-sealedAt).Truncate(r.gap)
	r.again = (r.again || r.phase != Opening) && (pointAt-r.pointAt).Abs() < r.gap/2
	r.pointAt, r.phase, r.awaited, r.notice = pointAt, Opening, false, max(0, now-sealedAt)
}

// Noticed reports whether a notice has come in this gap.
func (r *Rounds[S]) Noticed() bool { return !r.awaited }

// Phase returns the phase as of the last call of Take.
func (r *Rounds[S]) Phase() Phase { return r.phase }

// Backlog returns how long the node needs for the writes that have been closed, or are about to be, and are not finished.
func (r *Rounds[S]) Backlog() time.Duration {
	return r.speed.timeFor(max(0, r.speed.unfinishedBytes-r.openBytes))
}

// DatedBacklog returns about how much of that is for dated batches, which go ahead of the others.
func (r *Rounds[S]) DatedBacklog() time.Duration {
	return time.Duration(r.datedShare * float64(r.plainBacklog()))
}

// Passed reports whether the round of this gap has begun already, as it does if the notice is late.
func (r *Rounds[S]) Passed() bool { return r.again || r.phase != Opening }

// offset returns how long after a beat or offbeat the round begins. The less time it takes, the more it has to choose from.
func (r *Rounds[S]) offset() time.Duration {
	if r.parts {
		return r.percent(firstPercent)
	} else if r.SpreadsOut() {
		return r.percent(crowdFirstPercent) + time.Duration(r.place*float64(r.percent(crowdLastPercent-crowdFirstPercent)))
	}
	offset := r.percent(firstPercent) + time.Duration(r.place*float64(max(0, r.percent(lastPercent-firstPercent)-r.spread)))
	if r.spread > 0 && r.Roomy() {
		offset += r.step - machine.TickInterval // Longer steps close their shards earlier, and the writes that just miss them would wait longer.
	}
	return offset
}

// phaseEnd returns when the next phase begins.
func (r *Rounds[S]) phaseEnd() time.Duration {
	switch {
	case r.phase == Midway:
		return r.pointAt + r.gap
	case r.phase == Closing:
		return min(r.startAt+2*r.spread+r.percent(2*transitPercent), r.pointAt+r.gap)
	case r.awaited && r.parts:
		return r.pointAt + r.percent(lastPercent)
	}
	return r.pointAt + r.offset()
}

// Ends reports, once in a gap of many writes, that nothing which is computed from now on will make the seal.
func (r *Rounds[S]) Ends(now time.Duration) bool {
	if r.ended || r.phase == Opening || now < r.pointAt+r.percent(100-transitPercent) || r.speed.led < manyWrites {
		return false
	}
	r.ended = true
	return true
}

// RestsUntil returns when the round of this gap begins, if the node needs no writes between rounds. Otherwise it is zero.
func (r *Rounds[S]) RestsUntil() time.Duration {
	if !r.rests {
		return 0
	}
	return r.pointAt + r.offset()
}

// AnswerBy returns until when the answers of the last seal may wait, given whether some batch may have waited for two.
func (r *Rounds[S]) AnswerBy(delayed bool) time.Duration {
	if r.SpreadsOut() && !delayed {
		return r.pointAt + r.percent(crowdAnswerPercent)
	}
	return r.pointAt + r.percent(answerPercent)
}

// ForNextSeal reports whether the round is too near the end of its gap to count on that seal.
func (r *Rounds[S]) ForNextSeal() bool { return r.offset() > r.percent(100-3*transitPercent) }

// A light backup does the batches that it has kept at a time of its own, from companyPercent of a gap to companySpread later.
const companyPercent, companySpread = 45, 25

// CompanyBy returns that time in the present gap.
func (r *Rounds[S]) CompanyBy(now time.Duration) time.Duration {
	return now - max(0, now-r.pointAt)%r.gap + r.percent(companyPercent) + time.Duration(r.place*float64(r.percent(companySpread)))
}

// Plain reports whether the round is of a few plain writes.
func (r *Rounds[S]) Plain() bool { return !r.parts && r.spread == 0 }

// Roomy reports whether it is of plain writes, and takes only a small part of its gap.
func (r *Rounds[S]) Roomy() bool { return !r.parts && !r.early && r.spread <= r.percent(roomyPercent) }

// Idle reports whether nothing waits for a round.
func (r *Rounds[S]) Idle() bool { return len(r.queue) == 0 && !r.parts }

// Due returns when Take will have something to do.
func (r *Rounds[S]) Due() time.Duration {
	if r.fillsWindow() && r.nextEarly() >= 0 {
		return 0
	} else if r.Taking() {
		return min(r.stepAt, r.phaseEnd())
	}
	return r.phaseEnd()
}

// fillsWindow reports whether senders would soon wait for room that only closing can make.
// Large writes get that far with little work.
func (r *Rounds[S]) fillsWindow() bool {
	window := max(0, r.speed.Window())
	if r.leaves {
		return 4*r.openBytes > 3*window
	}
	return 2*r.openBytes > window && 4*max(r.openBytes, r.speed.unfinishedBytes) > 3*window
}

// nextEarly returns the place of the first shard that may close to make room, or -1. One that has parts to offer
// may not, if the round paces those. It could close only after the notice, and all such would then go ahead of the offers.
func (r *Rounds[S]) nextEarly() int {
	return slices.IndexFunc(r.queue, func(w waiting[S]) bool { return !w.Offers || !r.offers.paced })
}

// Take calls turn for each shard that is to close now.
func (r *Rounds[S]) Take(now time.Duration, turn func(S, Turn)) {
	if r.askedAt = now; now >= r.phaseEnd() {
		r.nextPhase(now)
	}
	if now >= r.stepAt && r.Taking() {
		if r.runsOut(now) {
			r.lastCall(turn)
		}
		end := r.shards
		if passed := now - r.startAt + r.step; passed < r.spread {
			end = r.withRoute(int(time.Duration(end) * passed / r.spread))
		}
		for r.stepAt = now + r.step - machine.TickInterval/2; r.taken < end; {
			turn(r.pop(0), InRound)
		}
	}
	if r.fillsWindow() {
		for left := r.openBytes - r.speed.bytesIn(stepTime); r.openBytes > left; {
			i := r.nextEarly()
			if i < 0 {
				break
			}
			r.early = r.early || r.taken+i >= r.shards
			turn(r.pop(i), Early)
		}
	}
}

// leftFor returns how many shards a round of so much work leaves to the next. They are the last of the queue, and then go
// first, so they have more slack than before. A batch of twice the writes changes fewer pages and slots than two do, and has
// half their fixed costs. So a node whose cores are nearly full turns the time that its answers can spare into more writes.
func (r *Rounds[S]) leftFor(work time.Duration) (left int) {
	span := r.percent(fullestPercent - fullPercent)
	over := min(work+min(r.Backlog(), span)-r.percent(fullPercent), span)
	if r.parts || over <= 0 {
		return 0
	}
	most := int(time.Duration(len(r.queue)) * mostLeftPercent * over / span / 100)
	for answerAt := r.pointAt + 2*r.gap + r.notice; left < most; left++ {
		if w := r.queue[len(r.queue)-1-left]; w.Dated || answerAt-w.since > r.percent(slowestPercent) {
			break
		}
	}
	return left
}

// sortByRoute returns how many routes there are, or one if there is none.
func (r *Rounds[S]) sortByRoute() (routes int) {
	slices.SortStableFunc(r.queue, func(a, b waiting[S]) int { return cmp.Compare(a.Route, b.Route) })
	for i := range r.queue {
		if i == 0 || r.queue[i].Route != r.queue[i-1].Route {
			routes++
		}
	}
	return max(1, routes)
}

// withRoute returns how many shards the round is to have taken, if it is due to have taken so many. The rest of
// the last one's route goes along, unless that is more than a step ahead.
func (r *Rounds[S]) withRoute(due int) int {
	if due <= r.taken || !r.Roomy() && !r.offers.paced {
		return due
	}
	route, most := r.queue[due-r.taken-1].Route, due+int(time.Duration(r.shards)*stepTime/r.spread)
	for end := due; end <= most; end++ {
		if end == r.shards || r.queue[end-r.taken].Route != route {
			return end
		}
	}
	return due
}

// Taking reports whether the round has begun, and has shards left to take.
func (r *Rounds[S]) Taking() bool { return r.taken < r.shards }

func (r *Rounds[S]) nextPhase(now time.Duration) {
	switch r.phase {
	case Opening:
		if r.phase = Closing; r.again {
			return // Only the parts have waited for the notice.
		}
		work := r.speed.timeFor(r.tookBytes)
		r.datedShare, r.datedBytes = float64(r.datedBytes)/float64(max(1, r.tookBytes)), 0
		left := r.leftFor(work)
		r.shards, r.taken, r.tookBytes, r.startAt, r.spread = len(r.queue)-left, 0, 0, now, 0
		r.leaves = left > 0
		if work > r.percent(lightPercent) {
			r.spread = min(work, r.percent(longestPercent))
		}
		r.rests, r.early, r.ended = !r.early && work < r.percent(lastPercent-firstPercent), false, false
		// Each backup then gets one message, and not one in every tick. In a long round that would be a burst for it.
		if r.step = stepTime; r.spread > 0 && r.Roomy() {
			r.step = min(stepTime, max(machine.TickInterval, r.spread/time.Duration(2*r.sortByRoute())))
		}
		r.paceOffers()
		// A dated batch that misses its seal is made again, and holds up its shard.
		slices.SortStableFunc(r.queue[:r.shards], func(a, b waiting[S]) int { return cmp.Compare(a.rank(), b.rank()) })
	case Closing:
		r.phase = Midway
	case Midway:
		r.pointAt += (now - r.pointAt).Truncate(r.gap)
		r.phase, r.awaited, r.again = Opening, true, false
	}
}

func (in *Intake) rank() int {
	if in.Dated {
		return 0
	}
	return 1
}

// pop takes a shard out of the queue.
func (r *Rounds[S]) pop(i int) S {
	w := r.queue[i]
	copy(r.queue[1:], r.queue[:i])
	r.queue[0], r.queue = waiting[S]{}, r.queue[1:]
	r.Emptied(w.Intake)
	if w.queued, w.paced = false, false; r.taken+i < r.shards {
		r.taken++
	}
	return w.shard
}
