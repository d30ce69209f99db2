package node

import (
	"slices"

	"github.com/shardroot/shardroot/internal/node/offers"
	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/node/replica"
)

// This file gives the parts of transactions their turn in the main round (T2).

// partsFlow is a node's flow control for parts.
type partsFlow struct {
	*pace.Budget
	partLoads // of all shards
	calling
}

type partLoads struct {
	backlog, unanswered replica.Load
	freeWork            int
}

// countParts brings the rounds and the window up to date with the parts of s.
//
// Parts cannot be closed early to make room, and a refund does not say that they are done with. Instead, as many
// as one round has time for take no place in the window. That also leaves it to plain writes while parts wait for a
// dead partner. With more room, a node would run so far ahead of a slower one that their offers never met.
func (n *Node) countParts(s *shard) {
	own, was, all := partLoads{s.Backlog(), s.Unanswered(), s.FreeWork()}, &tracked(s).turn.parts.counted, &n.offers
	if own == *was {
		return
	}
	all.freeWork += own.freeWork - was.freeWork
	all.backlog = all.backlog.Plus(1, own.backlog).Plus(-1, was.backlog)
	all.unanswered, *was = all.unanswered.Plus(1, own.unanswered).Plus(-1, was.unanswered), own
	n.rounds.Defer(all.Allows(all.backlog.Work))
	// However slow the node, one transaction must have room for all its parts at once.
	free := min(all.unanswered.Work, max(all.Allows(n.rounds.Capacity()), replica.MaxTxnWork))
	n.allowance.PartsBytes = int64(all.unanswered.Bytes) * int64(free) / int64(max(1, all.unanswered.Work))
}

// mayOffer reports whether s is to close its waiting parts in this epoch. They give way to a split or merge
// that is ready. It could follow them only after the notice, and would then hold up the shard for a whole epoch.
func (n *Node) mayOffer(s *shard) bool {
	if n.rounds.Halved() && n.tooSlowForRounds(s) {
		return false // It would be late, and still busy as the next whole epoch began.
	}
	return s.Unanswered().Work > 0 && !readyToMerge(s) &&
		(s.State().SplitTo == 0 || tracked(s).split.at == nil || !n.room.HasRoomToSplit(s, tracked(s).split.halfBytes))
}

func (n *Node) tooSlowForRounds(s *shard) bool {
	return tracked(s).turn.parts.pace.Early(n.session.Epoch()) || n.rounds.DiskOutlastsRounds()
}

// offersEarly reports whether s is to close its parts now, without waiting for the main round.
func (n *Node) offersEarly(s *shard) bool {
	return n.tooSlowForRounds(s) && n.rounds.Phase() == pace.Opening && n.mayOffer(s)
}

// A partsTurn is where the parts of a shard stand in an epoch.
type partsTurn struct {
	pace      pace.Offers
	contested offers.Contested
	counted   partLoads
	due       bool // the next batch is that of the main round, and is to have them
	yielded   bool // a batch of plain writes has gone before them
	// seq, unless zero, is the batch that has them, and work what they make.
	seq   uint64
	work  int
	early bool
}

// partsDue returns how much work of free parts the batch that s closes next is to have, and makes that due.
// It is zero only if the batch is to have no parts at all.
func (n *Node) partsDue(s *shard) (work int) {
	early := n.offersEarly(s)
	if !early && !tracked(s).turn.parts.due || !s.MayClose() {
		return 0
	}
	if n.intake.Returned() {
		n.shards.Touch(s) // Those of the last batch are on their way back.
		return 0
	}
	// Others' plain writes go ahead in a batch of their own, which can be sealed though the parts prove too many.
	if t := &tracked(s).turn.parts; !early && !t.yielded && s.IntakeBytes() > 0 && n.rounds.Cramped() {
		tracked(s).due, t.yielded = true, true
		return 0
	}
	tracked(s).due, tracked(s).turn.parts.due, tracked(s).turn.parts.early = true, false, early
	return max(1, n.offers.Share(s.FreeWork(), n.offers.freeWork))
}

// judgeOffers learns from a notice which batches with parts were in time. A seal that ends no round gives them no fair chance.
func (n *Node) judgeOffers(endsRound bool) {
	timely := func(s *shard) bool {
		unchecked := n.offers.turns.Epoch == n.session.Epoch() && slices.Contains(n.offers.turns.Unchecked, s.Shard())
		return s.State().Cut.Seq >= tracked(s).turn.parts.seq && !unchecked
	}
	for _, s := range n.shards.Routes() {
		if tracked(s).turn.parts.seq != 0 && endsRound {
			n.offers.Note(tracked(s).turn.parts.work, timely(s))
		}
	}
	// A node that has told of no part gets no turns.
	if m := &n.offers.turns; endsRound && (m.Epoch != n.session.Epoch() || n.offers.HadTimeFor(int(m.TimeFor))) {
		n.rounds.Ease()
	}
	cut := n.offers.Sealed()
	for _, s := range n.shards.Routes() {
		t := &tracked(s).turn.parts
		if t.seq != 0 && endsRound && !t.early && !cut {
			t.pace.Sealed(n.session.Epoch(), timely(s))
		}
		// Parts of a main round that were closed only now would hold up the shard for a whole epoch.
		t.seq, t.due, t.yielded = 0, false, false
	}
	if endsRound {
		n.renewTurns()
	}
}
