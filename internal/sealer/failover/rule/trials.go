package rule

import (
	"slices"
	"time"
)

// This file bounds all the generations that complaints begin, whoever gets them and for whatever reason.
//
// A shard may have one in each memory of the Rule, and one after each start of its primary. Any other is on trial: it
// takes one of a few places, until it has sealed a cut or the budget's span has passed. So generations come
// quickly for as long as they help, and slowly when they do not. Shards that find no place wait in line.

const (
	// There are places for one shard in trialPart, for the shards that trialNodes lead, and at least minTrials.
	trialPart, trialNodes, minTrials = 8, 2, 256
	// A shard keeps its turn for as long as its members complain, which they do at least once a second.
	turnLife = 3 * time.Second
	// reviewGap is the least time between two looks at the trials.
	reviewGap = 100 * time.Millisecond
)

type trials struct {
	places   int
	open     []trial  // oldest first
	line     []uint32 // likewise
	shards   map[uint32]*standing
	reviewAt time.Duration
}

// A trial holds a place. Until it has begun, that is kept for a shard whose turn has come.
type trial struct {
	shard  uint32
	begun  bool
	cutSeq uint64
	until  time.Duration
}

// A standing is what the trials know of one shard.
type standing struct {
	allowed        uint64        // the newest generation that was
	freeAt         time.Duration // when it may next have one without a trial
	askedAt        time.Duration
	waits, hasTurn bool
}

// Review ends the trials that are over, and gives their places to those in line. The registry has so many shards,
// and cutSeq returns the seq of one's sealed cut. It is called before any Decide or AllowHandBack.
func (r *Rule) Review(shards func() int, cutSeq func(shard uint32) uint64, now time.Duration) {
	t := &r.trials
	if now < t.reviewAt {
		return
	}
	count := shards()
	t.reviewAt, t.places = now+reviewGap, max(minTrials, count/trialPart, trialNodes*count/max(1, len(r.budget.boots)))
	t.open = slices.DeleteFunc(t.open, func(o trial) bool {
		if o.begun {
			return now >= o.until || cutSeq(o.shard) != o.cutSeq
		}
		s := t.shards[o.shard]
		s.hasTurn = s.hasTurn && now < o.until
		return !s.hasTurn
	})
	for ; len(t.line) > 0; t.line = t.line[1:] {
		s := t.shards[t.line[0]]
		if s.waits && now-s.askedAt < turnLife {
			if len(t.open) >= t.places {
				break
			}
			s.hasTurn, t.open = true, append(t.open, trial{shard: t.line[0], until: now + turnLife})
		}
		s.waits = false
	}
}

// admits reports whether a shard may have its next generation now. If not, it waits in line.
func (t *trials) admits(c *Case, now time.Duration) bool {
	s := t.shards[c.Shard]
	if c.Primary == 0 || s == nil || s.allowed == c.Generation+1 || now >= s.freeAt || s.hasTurn || len(t.line) == 0 && len(t.open) < t.places {
		return true
	}
	if s.askedAt = now; !s.waits {
		s.waits, t.line = true, append(t.line, c.Shard)
	}
	return false
}

// begin counts a generation that admits has allowed.
func (r *Rule) begin(c *Case, now time.Duration) {
	t := &r.trials
	s := t.shards[c.Shard]
	if s == nil {
		s = new(standing)
		t.shards[c.Shard] = s
	}
	switch {
	case c.Primary == 0 || s.allowed == c.Generation+1:
	case now >= s.freeAt:
		s.freeAt = now + r.memory()
	default:
		t.open = append(t.open, trial{c.Shard, true, c.CutSeq, now + r.budget.span})
	}
	s.allowed, s.hasTurn, s.askedAt = c.Generation+1, false, now-turnLife
}

// crowded reports whether generations that nobody needs should wait.
func (t *trials) crowded() bool { return len(t.line) > 0 || 2*len(t.open) > t.places }
