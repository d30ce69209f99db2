package txn

import (
	"slices"

	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/sys/assert"
)

// This file fits the parts of transactions into the main round (T2).

// Count brings the rounds and the window up to date with the parts of s.
//
// Parts cannot be closed early to make room, and a refund does not say that they are done with. Instead, as many
// as one round has time for take no place in the window. That also leaves it to plain writes while parts wait for a
// dead partner. With more room, a node would run so far ahead of a slower one that their offers never met.
func (f *Flow) Count(s *shards.Shard) {
	own, was, all := loads{s.Backlog(), s.Unanswered(), s.FreeWork()}, &partsOf(s).counted, &f.all
	if own == *was {
		return
	}
	all.freeWork += own.freeWork - was.freeWork
	all.backlog = all.backlog.Plus(1, own.backlog).Plus(-1, was.backlog)
	all.unanswered, *was = all.unanswered.Plus(1, own.unanswered).Plus(-1, was.unanswered), own
	assert.That(all.freeWork >= 0 && all.backlog.Work >= 0 && all.unanswered.Work >= 0, "the node's parts are the sum of its shards'")
	f.rounds.Defer(f.budget.Allows(all.backlog.Work))
	// However slow the node, one transaction must have room for all its parts at once.
	free := min(all.unanswered.Work, max(f.budget.Allows(f.rounds.Capacity()), replica.MaxTxnWork))
	f.allowance.PartsBytes = int64(all.unanswered.Bytes) * int64(free) / int64(max(1, all.unanswered.Work))
}

// MayOffer reports whether s is to close its waiting parts in this epoch. They give way to a split or merge
// that is ready. It could follow them only after the notice, and would then hold up the shard for a whole epoch.
func (f *Flow) MayOffer(s *shards.Shard) bool {
	if f.rounds.Halved() && f.tooSlowForRounds(s) {
		return false // It would be late, and still busy as the next whole epoch began.
	}
	return s.Unanswered().Work > 0 && !f.reshapes(s)
}

func (f *Flow) tooSlowForRounds(s *shards.Shard) bool {
	return partsOf(s).pace.Early(f.session.Epoch()) || f.rounds.DiskOutlastsRounds()
}

// offersEarly reports whether s is to close its parts now, without waiting for the main round.
func (f *Flow) offersEarly(s *shards.Shard) bool {
	return f.tooSlowForRounds(s) && f.rounds.Phase() == pace.Opening && f.MayOffer(s)
}

// Took follows the admission of a part to s.
func (f *Flow) Took(s *shards.Shard) {
	if f.Count(s); f.offersEarly(s) {
		f.shards.Touch(s)
	}
}

// Due reports whether the next batch of s is to have its parts. The main round makes that so, if it may offer.
func (f *Flow) Due(s *shards.Shard, mainRound bool) bool {
	t := partsOf(s)
	t.due = t.due || mainRound && f.MayOffer(s)
	return t.due
}

// Next returns how much work of free parts the batch that s closes next is to have, which is zero only if it is
// to have no parts at all. It also reports whether the parts want that batch closed now.
func (f *Flow) Next(s *shards.Shard) (work int, now bool) {
	early := f.offersEarly(s)
	if !early && !partsOf(s).due || !s.MayClose() {
		return 0, false
	}
	if f.returning() {
		f.shards.Touch(s) // Those of the last batch are on their way back.
		return 0, false
	}
	if s.PlainGoesFirst() {
		return 0, true
	}
	// Others' plain writes go ahead in a batch of their own, which can be sealed though the parts prove too many.
	if t := partsOf(s); !early && !t.yielded && s.IntakeBytes() > 0 && f.rounds.Cramped() {
		t.yielded = true
		return 0, true
	}
	partsOf(s).due, partsOf(s).early = false, early
	return max(1, f.budget.Share(s.FreeWork(), f.all.freeWork)), true
}

// Closed follows each batch of requests that s closes.
func (f *Flow) Closed(s *shards.Shard, batch *replica.Batch) {
	if s.Offering() {
		partsOf(s).seq, partsOf(s).work = batch.Seq, batch.Work()-len(batch.Body.Writes())
	}
}

// NewGeneration forgets the batch that had the parts of s, since no seal can take it now.
func (f *Flow) NewGeneration(s *shards.Shard) { partsOf(s).seq = 0 }

// Sealed learns from a notice which batches with parts were in time, and reports whether its seal ends a round.
// Of the interim seals only the one in the middle of a halved epoch does. Any other gives offers no fair chance.
func (f *Flow) Sealed() (endsRound bool) {
	endsRound = !f.session.Interim() || f.calls.Epoch == f.session.Epoch()
	timely := func(s *shards.Shard) bool {
		unchecked := f.calls.Epoch == f.session.Epoch() && slices.Contains(f.calls.Unchecked, s.Shard())
		return s.State().Cut.Seq >= partsOf(s).seq && !unchecked
	}
	offered := false
	for _, s := range f.shards.Routes() {
		if partsOf(s).seq != 0 && endsRound {
			f.budget.Note(partsOf(s).work, timely(s))
			offered = true
		}
	}
	if offered && f.calls.Epoch == f.session.Epoch() {
		f.rounds.Timed(int(f.calls.TimeFor))
	}
	// A node that has told of no part gets no calls.
	if m := &f.calls; endsRound && (m.Epoch != f.session.Epoch() || f.budget.HadTimeFor(int(m.TimeFor))) {
		f.rounds.Ease()
	}
	cut := f.budget.Sealed()
	for _, s := range f.shards.Routes() {
		t := partsOf(s)
		if t.seq != 0 && endsRound && !t.early && !cut {
			t.pace.Sealed(f.session.Epoch(), timely(s))
		}
		// Parts of a main round that were closed only now would hold up the shard for a whole epoch.
		t.seq, t.due, t.yielded = 0, false, false
	}
	if endsRound {
		f.renewCalls()
	}
	return endsRound
}
