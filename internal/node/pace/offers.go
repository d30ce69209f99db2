package pace

import (
	"cmp"
	"slices"
	"time"
)

// A miss adds missScore to a shard's score and a hit takes one, so it grows if over a third miss. At slowScore
// the shard counts as slow for two beats, and each further miss doubles that, up to 32.
const (
	missScore = 2
	slowScore = 2 * missScore
	maxScore  = slowScore + 4*missScore
)

// Offers says whether one shard needs more than a gap between two seals to offer the parts of transactions.
//
// A write that misses its seal gets the next, but an offer is lost. So a shard whose disks or links are too
// slow for half a beat would commit no transaction, while others' writes have every offbeat sealed.
// Only a shard's own lateness counts, never a partner's, and not what a smaller [Budget] may cure.
type Offers struct {
	score     int
	slowUntil uint64
}

// Sealed says whether a seal, in that beat, has taken the batch in which the shard closed its parts.
func (o *Offers) Sealed(beat uint64, timely bool) {
	if timely {
		o.score = max(0, o.score-1)
	} else if o.score = min(o.score+missScore, maxScore); o.score >= slowScore {
		o.slowUntil = beat + 2<<((o.score-slowScore)/missScore)
	}
}

// Slow reports whether the shard needs the whole time until the next beat, once that beat is sealed.
func (o *Offers) Slow(beat uint64) bool { return beat < o.slowUntil }

// A delay is lasting once it has shown in each of lastingBeats. A disk that is slow alone has lost its primaries by then.
const lastingBeats = 5

// A Passage is the least time that any offer of a node has lately needed, from one seal to being durable for the next.
// No smaller [Budget] shortens that.
type Passage struct {
	append time.Duration               // the quickest of this beat
	past   [lastingBeats]time.Duration // newest first
}

// Logged says how long an append to the node's log took.
func (p *Passage) Logged(took time.Duration) { p.append = min(took, cmp.Or(p.append, took)) }

// Noticed ends a beat, whose notice has come so long after the seal. An offer may have to wait for the commit batch's append.
func (p *Passage) Noticed(age time.Duration) {
	copy(p.past[1:], p.past[:])
	p.past[0], p.append = age+2*p.append, 0
}

// Outlasts reports whether a gap between two seals leaves offers too little time beside it.
func (p *Passage) Outlasts(gap time.Duration) bool { return slices.Min(p.past[:]) > gap*2/3 }
