package schedule

import (
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/node/peers"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/sys/assert"
	"github.com/shardroot/shardroot/verify"
)

// This file follows the seals, and closes batches in the rounds between them.

// A seal that more than one in missedPart of a node's batches missed moves the main round.
const missedPart = 50

// Sealed lines the rounds up with a seal. The notice took some time to come,
// which this node's clock tells if it is right; if not, the error is bounded.
func (sc *Schedule) Sealed(m *wire.Notice) {
	age := min(max(m.Age, 0), sc.session.Interval())
	if root, err := verify.ParseSignedRoot(m.SignedRoot); err == nil {
		age = max(age, min(sc.env.Wall().Sub(root.Time), age+sc.session.Interval()/10))
	}

	expected, missed := 0, 0
	for _, s := range sc.shards.All() {
		if placeOf(s).expectedSeq == 0 {
			continue
		}
		if expected++; s.State().Cut.Seq < placeOf(s).expectedSeq {
			missed++
		}
		placeOf(s).expectedSeq = 0
	}
	sc.lateBatches += uint64(missed)
	if missed*missedPart > expected {
		sc.rounds.Missed()
	}
	sc.rounds.Sealed(sc.env.Now() - age)
	sc.rounds.Noticed(sc.env.Now())
	sc.Plan()
}

// HalfSealed follows the seal in the middle of a halved epoch.
func (sc *Schedule) HalfSealed() {
	sc.rounds.HalfSealed()
	sc.Plan()
}

// Plan follows a seal that ends a round, and again the word on its parts if that comes later.
func (sc *Schedule) Plan() {
	if sc.parts.Halves() {
		sc.rounds.Halve()
	} else {
		sc.rounds.EndHalf()
	}
	sc.restsUntil.Store(int64(sc.rounds.RestsUntil()))
	sc.answerBy.Store(int64(sc.rounds.AnswerBy()))
}

// Due returns when Tick or TickRescue will have something to do.
func (sc *Schedule) Due() time.Duration { return min(sc.rescue.due(), sc.rounds.Due()) }

// Tick has the next pass close the shards whose time has come. Queueing is how long batches now wait for a core.
func (sc *Schedule) Tick(queueing time.Duration) {
	before := sc.rounds.Phase()
	sc.rounds.Take(sc.env.Now(), queueing, sc.closeSoon)
	phase := sc.rounds.Phase()
	if phase == before {
		return
	}
	if phase == pace.Closing {
		sc.parts.ReportBacklog()
	}
	for _, s := range sc.shards.Routes() {
		if phase == pace.Closing && sc.parts.MayOffer(s) {
			sc.closeSoon(s, true)
		}
		if sc.reshapes.Prepare(s, phase) {
			sc.closeSoon(s, true)
			sc.shards.Touch(s)
		}
	}
}

// Took has a write that s has taken closed in time. A shard that has just come to this
// node goes at once, since its terms may have to be made from nothing. So does a batch that
// fills a message: it is sent, checked and applied on one core, so a larger one could miss its seal.
func (sc *Schedule) Took(s *shards.Shard, bytes int) {
	if placeOf(s).due || !placeOf(s).warm || s.IntakeBytes() >= peers.MaxMessageBytes {
		placeOf(s).warm = true
		sc.closeSoon(s, false)
	} else {
		sc.rounds.Took(s, &placeOf(s).intake, bytes, sc.env.Now)
	}
}

// TookPart is Took for a part.
func (sc *Schedule) TookPart(s *shards.Shard) { sc.parts.Took(s) }

// closeSoon has the next pass close what a shard has gathered.
func (sc *Schedule) closeSoon(s *shards.Shard, main bool) {
	p := placeOf(s)
	sc.rounds.Emptied(&p.intake)
	partsDue := sc.parts.Due(s, main)
	if p.due = s.Leads() && (s.IntakeBytes() > 0 || partsDue); !p.due {
		return
	}
	// A shard that has parts has had its main round ahead of the others.
	if main && s.Head() != nil && !s.Offering() {
		p.expectedSeq = s.Head().Seq + 1
	}
	sc.shards.Touch(s)
}

// CloseBatches closes what is due on a shard that this node leads.
func (sc *Schedule) CloseBatches(s *shards.Shard) {
	assert.That(s.Leads(), "only a primary closes batches (R8)")
	rollback, resumedBytes := s.Resume()
	if rollback != nil {
		sc.feed(s, rollback)
	}
	if s.Lapse(); !s.Quorum {
		s.Evict()
		return
	}
	if resumedBytes > 0 {
		sc.Took(s, resumedBytes)
	}
	if sc.reshapes.Imminent(s) {
		s.PutOffKept()
	}
	p, closed := placeOf(s), false
	if partWork, now := sc.parts.Next(s); p.due || now {
		before, batch := s.Head(), s.Close(partWork)
		if closed = batch != nil; closed {
			sc.batches++
			sc.reshapes.Sample(s, before.Version, batch)
			sc.parts.Closed(s, batch)
			sc.followers.ExpectRefunds(s, batch)
			sc.feed(s, batch)
		} else if partWork > 0 && s.IntakeBytes() == 0 {
			p.expectedSeq = 0 // None of its parts has been called.
		}
		p.due = s.IntakeBytes() > 0 || sc.parts.Due(s, false)
	}
	// A split does not wait for the intake to empty, which under a flood it never does.
	if !p.due || closed {
		sc.reshapes.Close(s, sc.feed)
	}
}
