package txn

import (
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/sys/assert"
)

// This file fits the parts of transactions into the rounds (T2).

// After a batch of plain writes, more are expected for plainEpochs.
const plainEpochs = 3

// Count brings the rounds and the window up to date with the parts of s.
//
// Parts cannot be closed early to make room, and a refund does not say that they are done with. Instead, as many as two
// rounds have time for take no place in the window, since one gathers while the last waits for its seal. That also leaves it to plain writes while parts wait for a
// dead partner. With more room, a node would run so far ahead of a slower one that their offers never met.
func (f *Flow) Count(s *shards.Shard) {
	own, was, all := loads{s.Backlog(), s.Unanswered(), s.FreeWork()}, &partsOf(s).counted, &f.all
	if own == *was && own.unanswered.Work == 0 { // Otherwise a batch may have shown that the node has time for more.
		return
	}
	all.freeWork += own.freeWork - was.freeWork
	all.backlog = all.backlog.Plus(1, own.backlog).Plus(-1, was.backlog)
	all.unanswered, *was = all.unanswered.Plus(1, own.unanswered).Plus(-1, was.unanswered), own
	assert.That(all.freeWork >= 0 && all.backlog.Work >= 0 && all.unanswered.Work >= 0, "the node's parts are the sum of its shards'")
	f.rounds.HasParts(all.unanswered.Work > 0, f.now())
	f.rounds.ExpectOffers(f.budget.Allows(all.unanswered.Work), all.unanswered.Bytes)
	// However slow the node, one transaction must have room for all its parts at once.
	free := min(all.unanswered.Work, max(2*f.budget.Allows(f.rounds.Capacity()), replica.MaxTxnWork))
	f.allowance.PartsBytes = int64(all.unanswered.Bytes) * int64(free) / int64(max(1, all.unanswered.Work))
}

// MayOffer reports whether s is to close its waiting parts in this epoch. They give way to a split or merge
// that is ready. It could follow them only after the notice, and would then hold up the shard for a whole epoch.
func (f *Flow) MayOffer(s *shards.Shard) bool {
	if stride := f.stride(s); stride > 1 && (f.session.Epoch()%stride != 0 || !f.rounds.Noticed()) {
		return false // It would be late, and still busy as its next stride began.
	}
	return s.Unanswered().Work > 0 && !f.reshapes(s)
}

// stride returns how many epochs the offers of s need.
func (f *Flow) stride(s *shards.Shard) uint64 {
	return max(partsOf(s).pace.Stride(f.beat()), f.passage.Stride(f.session.Settings().SealGap()))
}

// cutoffOf returns by when a new part must have come to s. A slow shard takes all, since its partners offer theirs again and again.
func (f *Flow) cutoffOf(s *shards.Shard) time.Duration {
	if f.stride(s) > 1 {
		return 0
	}
	return f.cutoff
}

func (f *Flow) beat() uint64 { return f.session.BeatOf(f.session.Epoch()) }

// Logged tells how long an append to the node's log took.
func (f *Flow) Logged(took time.Duration) { f.passage.Logged(took) }

// Due reports whether the next batch of s is to have its parts. The round makes that so, if it may offer.
func (f *Flow) Due(s *shards.Shard, inRound bool) bool {
	t := partsOf(s)
	t.due = t.due || inRound && f.MayOffer(s)
	return t.due
}

// Alone has the parts of s go without a batch of writes before them, since the round has no time left for that.
func (f *Flow) Alone(s *shards.Shard) { partsOf(s).yielded = true }

// Next returns how much work of free parts the batch that s closes next is to have, which is zero only if it is
// to have no parts at all. It is told whether writes are due, and reports whether that batch is to be closed now.
func (f *Flow) Next(s *shards.Shard, writesDue bool) (work int, now bool) {
	if !partsOf(s).due || !s.MayClose() {
		return 0, writesDue
	}
	if f.returning() {
		f.shards.Touch(s) // Those of the last batch are on their way back.
		return 0, false
	}
	if writesDue && s.PlainGoesFirst() {
		return 0, true
	}
	// Plain writes go ahead in a batch of their own, which can be sealed though the parts prove too many.
	if t := partsOf(s); !t.yielded && s.IntakeBytes() > 0 {
		t.yielded = true
		return 0, true
	}
	partsOf(s).due, partsOf(s).stride = false, f.stride(s)
	s.SetRound(partsOf(s).stride, f.cutoffOf(s))
	return max(1, f.budget.Share(s.FreeWork(), f.all.freeWork)), true
}

// Closed follows each batch of requests that s closes.
func (f *Flow) Closed(s *shards.Shard, batch *replica.Batch) {
	if len(batch.Body.Writes()) > 0 {
		f.plainUntil, f.plain = f.session.Epoch()+plainEpochs, f.plain+len(batch.Body.Writes())
	}
	if s.Offering() {
		t := partsOf(s)
		t.seq, t.work, t.early = batch.Seq, batch.Work()-len(batch.Body.Writes()), !f.rounds.HeldBack(f.now())
	}
}

// NewGeneration forgets the batch that had the parts of s, since no seal can take it now.
func (f *Flow) NewGeneration(s *shards.Shard) { partsOf(s).seq = 0 }

// Sealed learns from a notice, of a seal that is so old, which batches with parts were in time.
func (f *Flow) Sealed(age time.Duration) {
	if f.lastPlain, f.plain = f.plain, 0; !f.session.Interim() {
		f.passage.Noticed(age)
	}
	called := f.calls.Epoch == f.session.Epoch() // A node that has told of no part gets no calls.
	timely := func(s *shards.Shard) bool {
		return s.State().Cut.Seq >= partsOf(s).seq && (!called || !slices.Contains(f.calls.Unchecked, s.Shard()))
	}
	for _, s := range f.shards.Routes() {
		if partsOf(s).seq != 0 && !s.Offering() {
			f.budget.Note(partsOf(s).work, timely(s))
		}
	}
	if called {
		f.budget.HadTimeFor(int(f.calls.TimeFor))
	}
	cut := f.budget.Sealed()
	for _, s := range f.shards.Routes() {
		t := partsOf(s)
		if t.seq != 0 && s.Offering() {
			continue // for a later seal
		}
		if t.seq != 0 && !cut && (t.early || timely(s)) {
			t.pace.Sealed(t.stride, f.beat(), timely(s))
		}
		// Parts of a round that were closed only now would hold up the shard for a whole epoch.
		// A slow shard's go with the first batch after the notice, since each append before theirs takes long.
		if t.seq, t.due, t.yielded = 0, f.stride(s) > 1 && f.MayOffer(s), false; t.due {
			f.shards.Touch(s)
		}
	}
	f.budget.Beside(f.lastPlain)
	f.budget.SetGaps(f.passage.Leaves(f.session.Settings().SealGap()))
	f.renewCalls()
}
