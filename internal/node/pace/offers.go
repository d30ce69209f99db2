package pace

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// A miss adds missScore to a shard's score and a hit takes one, so it grows if over a third miss. At slowScore
// the shard counts as slow for two beats, and each further miss doubles that, up to 32.
const (
	missScore = 2
	slowScore = 2 * missScore
	maxScore  = slowScore + 4*missScore
)

// Strides says how many epochs one shard needs to offer the parts of transactions.
//
// A write that misses its seal gets the next, but an offer is lost. So a shard whose disks or links are too
// slow for the gap between two seals would commit no transaction, if it offered for the next one.
// Only a shard's own lateness counts, never a partner's, and not what a smaller [Budget] may cure.
type Strides [wire.MaxStride / 2]Offers // for the strides 1 and 2

// Sealed says whether a seal, in that beat, has taken a batch of parts that was closed with some stride.
func (s *Strides) Sealed(stride, beat uint64, timely bool) {
	if stride < wire.MaxStride {
		s[stride/2].Sealed(beat, timely)
	}
}

// Stride returns the shortest that is not known to be too short, once that beat is sealed.
func (s *Strides) Stride(beat uint64) uint64 {
	for stride := uint64(wire.MaxStride); stride > 1; stride /= 2 {
		if s[stride/4].Slow(beat) {
			return stride
		}
	}
	return 1
}

// Offers says whether one stride is too short for a shard.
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

// Slow reports whether the shard needs a longer stride, once that beat is sealed.
func (o *Offers) Slow(beat uint64) bool { return beat < o.slowUntil }

// A delay is lasting once it has shown in each of lastingBeats. A disk that is slow alone has lost its primaries by then.
const lastingBeats = 5

// A Passage is the least time that any offer of a node has lately needed, from one seal to being durable for the next.
// No smaller [Budget] shortens that.
type Passage struct {
	append, last time.Duration               // the quickest of this beat, and of the last that had one
	past         [lastingBeats]time.Duration // newest first
}

// Logged says how long an append to the node's log took.
func (p *Passage) Logged(took time.Duration) { p.append = min(took, cmp.Or(p.append, took)) }

// Noticed ends a beat, whose notice has come so long after the seal. An offer may have to wait for the commit batch's append.
func (p *Passage) Noticed(age time.Duration) {
	copy(p.past[1:], p.past[:])
	p.last = cmp.Or(p.append, p.last) // One may take longer than a beat.
	p.past[0], p.append = age+2*p.last, 0
}

// Stride returns the shortest that leaves offers a third of a gap between two seals, beside the passage.
func (p *Passage) Stride(gap time.Duration) (stride uint64) {
	for stride = 1; stride < wire.MaxStride && slices.Min(p.past[:]) > time.Duration(stride)*gap-gap/3; {
		stride *= 2
	}
	return stride
}

// Leaves returns how many gaps that is.
func (p *Passage) Leaves(gap time.Duration) float64 {
	return float64(p.Stride(gap)) - float64(slices.Min(p.past[:]))/float64(gap)
}
