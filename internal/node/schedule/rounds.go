package schedule

import (
	"cmp"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/node/peers"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/sys/assert"
	"github.com/shardroot/shardroot/verify"
)

// This file follows the seals, and closes batches in the rounds between them.

// Sealed lines the rounds up with a seal. The notice took some time to come,
// which this node's clock tells if it is right; if not, the error is bounded.
func (sc *Schedule) Sealed(m *wire.Notice) {
	age := min(max(m.Age, 0), sc.session.Interval())
	if root, err := verify.ParseSignedRoot(m.SignedRoot); err == nil {
		age = max(age, min(sc.env.Wall().Sub(root.Time), age+sc.session.Interval()/10))
	}

	missed := 0
	for _, s := range sc.shards.All() {
		if placeOf(s).alone = false; placeOf(s).expectedSeq == 0 {
			continue
		}
		if s.State().Cut.Seq < placeOf(s).expectedSeq {
			missed++
		}
		placeOf(s).expectedSeq = 0
	}
	if missed > 0 && !sc.rounds.ForNextSeal() {
		sc.lateBatches += uint64(missed)
		sc.Hurry()
	}
	sc.sealedAt = sc.env.Now() - age
	sc.rhythm.sealed(m.Interim, age)
	sc.rounds.Sealed(sc.sealedAt, sc.env.Now())
	sc.enter(pace.Opening)
	sc.rounds.InCrowd(m.Crowd && !sc.reshaping && len(sc.rescue.shards) == 0)
	sc.restsUntil.Store(int64(sc.rounds.RestsUntil()))
	sc.answerBy.Store(int64(sc.rounds.AnswerBy(sc.missed || missed > 0)))
	sc.missed = missed > 0
}

// Due returns when Tick or TickRescue will have something to do.
// An idle node is not woken for its rounds. The first write then finds one overdue.
func (sc *Schedule) Due() time.Duration {
	if sc.rounds.Idle() && !sc.reshaping && !sc.company.holding {
		return min(sc.rescue.due(), sc.company.due())
	}
	return min(sc.rescue.due(), sc.company.due(), sc.rounds.Due())
}

// Tick has the next pass close the shards whose time has come.
func (sc *Schedule) Tick() {
	before := sc.rounds.Phase()
	if sc.rounds.Taking() && sc.lasted != nil {
		sc.lasted(sc.env.Now() - sc.roundAt)
	}
	sc.rounds.Take(sc.env.Now(), sc.turn)
	if phase := sc.rounds.Phase(); phase != before {
		sc.enter(phase)
	}
}

// enter has the parts, splits and merges take their steps for a phase.
func (sc *Schedule) enter(phase pace.Phase) {
	if phase == pace.Closing {
		if sc.roundAt = sc.env.Now(); sc.lasted != nil {
			sc.lasted(sc.rounds.Needed())
		}
		sc.parts.ReportBacklog()
	}
	sc.reshaping = false
	for _, s := range sc.shards.Routes() {
		sc.reshaping = sc.reshaping || s.State().SplitTo != 0 || s.State().Absorbs != nil
		if phase == pace.Closing && sc.parts.MayOffer(s) && !placeOf(s).intake.Paced() && !placeOf(s).alone {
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
		in := &placeOf(s).intake
		in.Route, in.Offers, in.Dated = routeOf(s.State().Members), s.Unanswered().Work > 0, s.HasKept()
		sc.rounds.Took(s, in, bytes)
	}
}

// routeOf returns a number that tells sets of members apart, in whatever order.
func routeOf(members []wire.Peer) (route uint64) {
	for _, id := range members {
		route += uint64(id) * uint64(id) * uint64(id)
	}
	return route
}

// TookPart is Took for a part.
func (sc *Schedule) TookPart(s *shards.Shard) {
	placeOf(s).intake.Offers = true
	sc.parts.Count(s)
}

// turn has the next pass close what the rounds ask of s.
func (sc *Schedule) turn(s *shards.Shard, t pace.Turn) {
	if t != pace.PartsAlone {
		sc.closeSoon(s, t == pace.InRound)
	} else if sc.parts.Due(s, true) {
		placeOf(s).alone = true
		sc.parts.Alone(s)
		sc.shards.Touch(s)
	}
}

// closeSoon has the next pass close what a shard has gathered.
func (sc *Schedule) closeSoon(s *shards.Shard, inRound bool) {
	p := placeOf(s)
	sc.rounds.Emptied(&p.intake)
	partsDue := sc.parts.Due(s, inRound)
	if p.due = s.Leads() && s.IntakeBytes() > 0; !p.due && (!partsDue || !s.Leads()) {
		return
	}
	if inRound && s.Head() != nil {
		p.roundSeq = s.Head().Seq + 1
	}
	// A shard that has parts has had its round ahead of the others.
	if inRound && s.Head() != nil && !s.Offering() {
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
	if resumedBytes > 0 && sc.rounds.Passed() {
		sc.closeSoon(s, false)
	} else if resumedBytes > 0 {
		sc.Took(s, resumedBytes)
	}
	if sc.reshapes.Imminent(s) {
		s.PutOffKept()
	}
	p, closed := placeOf(s), false
	if partWork, now := sc.parts.Next(s, p.due); now {
		// Writes that have come since the shard's turn wait for its next. With the parts they would cost a whole batch's curve work.
		before, closeBatch, alone := s.Head(), s.Close, partWork > 0 && !p.due
		if alone {
			closeBatch = s.CloseParts
		}
		batch := closeBatch(partWork)
		if closed = batch != nil; closed {
			sc.batches, sc.closed = sc.batches+1, true
			sc.rhythm.closedAt = cmp.Or(sc.rhythm.closedAt, sc.env.Now())
			sc.reshapes.Sample(s, before.Version, batch)
			sc.parts.Closed(s, batch)
			sc.followers.ExpectRefunds(s, batch)
			sc.feed(s, batch)
		} else if partWork > 0 && (alone || s.IntakeBytes() == 0) {
			p.expectedSeq = 0 // None of its parts has been called.
		} else if s.IntakeBytes() == 0 && sc.parts.Due(s, false) {
			sc.shards.Touch(s) // All its writes were put off, so no batch's end will bring the parts' turn.
		}
		if !alone {
			p.due = s.IntakeBytes() > 0
			sc.rounds.Emptied(&p.intake)
		}
		p.alone = false
	}
	// A split does not wait for the intake to empty, which under a flood it never does.
	if !p.due && !sc.parts.Due(s, false) || closed {
		sc.reshapes.Close(s, sc.feed)
	}
}
