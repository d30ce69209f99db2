package pace

import (
	"cmp"
	"slices"
	"time"
)

// This file keeps plain writes from making offers late. A shard's offers follow its writes, and are lost if they miss
// their seal, while writes have a gap to spare. So the writes give way when a round runs out of time (journal/offers-first.md).

const (
	// The work of a round with offers is to be done by offeredPercent of its gap. Little of it is left from storePercent on.
	offeredPercent, storePercent = 95, 75
	// Writes that have given way get owedPercent of the next gap in any case.
	owedPercent = 20
)

// offersAhead is what the parts of transactions add to a round.
type offersAhead struct {
	work  int   // that a round may offer
	bytes int64 // of all that are unanswered
	// paced says that the writes of this round are more work than that. Each shard's parts then wait for its turn.
	paced bool
	// plainSpread is how long that round would have been without them.
	plainSpread time.Duration
}

// ExpectOffers tells r how much work of parts a round would have, and the size of all the parts that are unanswered.
func (r *Rounds[S]) ExpectOffers(work, bytes int) { r.offers.work, r.offers.bytes = work, int64(bytes) }

// Paced reports whether the shard is to keep its parts until its turn, which is yet to come in this round.
func (in *Intake) Paced() bool { return in.paced }

// Needed returns how long the round would be if no last call could cut it short, or zero if none can.
func (r *Rounds[S]) Needed() time.Duration {
	if !r.offers.paced {
		return 0
	}
	return r.offers.plainSpread
}

// OfferedBy returns when most offers of this gap should be made, or zero if the last round paced none.
func (r *Rounds[S]) OfferedBy() time.Duration {
	if !r.offers.paced {
		return 0
	}
	return r.pointAt + r.percent(storePercent)
}

// HeldBack reports whether parts that are closed now have waited for their turn behind much of the round's writes.
func (r *Rounds[S]) HeldBack(now time.Duration) bool {
	return r.offers.paced && (r.taken > 0 || now-r.startAt > r.percent(transitPercent))
}

func (r *Rounds[S]) offersTime() time.Duration {
	return time.Duration(float64(r.offers.work) / r.speed.PerSecond() * float64(time.Second))
}

// plainBacklog is Backlog without the parts.
func (r *Rounds[S]) plainBacklog() time.Duration {
	return r.speed.timeFor(max(0, r.speed.unfinishedBytes-r.openBytes-r.offers.bytes))
}

// paceOffers follows the planning of a round.
func (r *Rounds[S]) paceOffers() {
	writes := r.speed.timeFor(r.openBytes)
	if r.offers.paced = r.parts && r.spread > 0 && writes > r.offersTime(); r.offers.paced {
		r.offers.plainSpread, r.spread = r.spread, writes+r.offersTime()
		r.gatherRoutes()
	}
	for _, w := range r.queue {
		w.paced = r.offers.paced && w.Offers
	}
}

// gatherRoutes has each route's shards follow its oldest. Each step then sends to two backups, and not to all of them.
// The routes keep their order from round to round, so the writes that a last call leaves are the youngest.
func (r *Rounds[S]) gatherRoutes() {
	places := map[uint64]int{}
	for _, w := range r.queue {
		if _, known := places[w.Route]; !known {
			places[w.Route] = len(places)
		}
	}
	place := func(w waiting[S]) int {
		if w.left {
			return -1
		}
		return places[w.Route]
	}
	slices.SortStableFunc(r.queue, func(a, b waiting[S]) int { return cmp.Compare(place(a), place(b)) })
}

// runsOut reports whether another step of writes would leave the remaining offers too little time.
func (r *Rounds[S]) runsOut(now time.Duration) bool {
	ahead := r.offersTime() * time.Duration(r.shards-r.taken) / time.Duration(r.shards)
	return r.offers.paced && now+r.plainBacklog()+r.step+ahead > r.pointAt+r.percent(offeredPercent)
}

// lastCall gives its turn to each shard of the round that has parts. Those whose writes stay are the first of the next round.
func (r *Rounds[S]) lastCall(turn func(S, Turn)) {
	each := r.spread / time.Duration(r.shards)
	owed := r.percent(owedPercent) - time.Duration(r.taken)*each
	for i := 0; r.taken+i < r.shards && owed > 0; {
		if w := r.queue[i]; w.paced && (w.left || w.Dated) {
			owed -= each
			turn(r.pop(i), InRound)
		} else {
			i++
		}
	}
	var staying []waiting[S]
	round := r.queue[:r.shards-r.taken]
	going := slices.DeleteFunc(round, func(w waiting[S]) bool {
		if w.paced {
			staying = append(staying, w)
		}
		return w.paced
	})
	copy(round[len(going):], staying)
	r.shards -= len(staying)
	r.spread -= time.Duration(len(staying)) * each
	for _, w := range staying {
		w.paced, w.left = false, true
		turn(w.shard, PartsAlone)
	}
}
