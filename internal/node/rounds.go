package node

import (
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/verify"
)

// A seal that more than one in missedPart of a node's batches missed moves the main round.
const missedPart = 50

// A turn is a shard's place in the rounds.
type turn struct {
	intake      pace.Intake
	expectedSeq uint64        // the batch that the next seal should take, or zero
	warm        bool          // it has taken a write since this node came to lead it
	enqueuedAt  time.Duration // when its computing was last asked for
	parts       partsTurn
}

// phaseRounds lines the rounds up with a seal. The notice took some time to come,
// which this node's clock tells if it is right; if not, the error is bounded.
func (n *Node) phaseRounds(m *wire.Notice) {
	age := min(max(m.Age, 0), n.config.Settings.EpochInterval)
	if root, err := verify.ParseSignedRoot(m.SignedRoot); err == nil {
		age = max(age, min(n.env.Wall().Sub(root.Time), age+n.config.Settings.EpochInterval/10))
	}

	expected, missed := 0, 0
	for _, s := range n.shards.All() {
		if tracked(s).turn.expectedSeq == 0 {
			continue
		}
		if expected++; s.State().Cut.Seq < tracked(s).turn.expectedSeq {
			missed++
		}
		tracked(s).turn.expectedSeq = 0
	}
	n.counts.LateBatches += uint64(missed)
	if missed*missedPart > expected {
		n.rounds.Missed()
	}
	n.rounds.Sealed(n.env.Now() - age)
	n.rounds.Noticed(n.env.Now())
	n.commits.Lull(n.env.Now() + n.config.Settings.EpochInterval/10)
	n.planRound()
}

// planRound follows a seal that ends a round, and again its turns if those come later.
func (n *Node) planRound() {
	if n.offers.turns.Halved {
		n.rounds.Halve()
	} else {
		n.rounds.EndHalf()
	}
	n.restsUntil.Store(int64(n.rounds.RestsUntil()))
	n.answerBy.Store(int64(n.rounds.AnswerBy()))
}

func (n *Node) tickRounds() {
	before := n.rounds.Phase()
	n.rounds.Take(n.env.Now(), n.computer.delayOf(n.computer.needed), n.takeTurn)
	if n.rounds.Phase() == before {
		return
	}
	if n.rounds.Phase() == pace.Closing {
		n.reportBacklog()
	}
	for _, s := range n.shards.Routes() {
		if n.rounds.Phase() == pace.Closing && n.mayOffer(s) {
			n.takeTurn(s, true)
		}
		if !s.Leads() || s.State().SplitTo == 0 && s.State().Absorbs == nil {
			continue
		}
		switch phase, splits := n.rounds.Phase(), s.State().SplitTo != 0; {
		case phase != pace.Closing && !splits:
			n.fetchNeighbour(s)
		case phase == pace.Midway:
			n.chooseSplit(s)
		case phase == pace.Closing:
			// A split or a merge ends its generation, so it comes after the epoch's last writes.
			tracked(s).split.due, tracked(s).merge.due = splits, readyToMerge(s)
			n.takeTurn(s, true)
			n.shards.Touch(s)
		}
	}
}

// awaitTurn has a write that s has taken closed in time. A shard that has just come to this
// node goes at once, since its terms may have to be made from nothing. So does a batch that
// fills a message: it is sent, checked and applied on one core, so a larger one could miss its seal.
func (n *Node) awaitTurn(s *shard, bytes int) {
	if tracked(s).due || !tracked(s).turn.warm || s.IntakeBytes() >= maxReplicateBytes {
		tracked(s).turn.warm = true
		n.takeTurn(s, false)
	} else {
		n.rounds.Took(s, &tracked(s).turn.intake, bytes, n.env.Now)
	}
}

// takeTurn has the next pass close what a shard has gathered.
func (n *Node) takeTurn(s *shard, main bool) {
	n.rounds.Emptied(&tracked(s).turn.intake)
	tracked(s).turn.parts.due = tracked(s).turn.parts.due || main && n.mayOffer(s)
	if tracked(s).due = s.Leads() && (s.IntakeBytes() > 0 || tracked(s).turn.parts.due); !tracked(s).due {
		return
	}
	// A shard that has parts has had its main turn ahead of the others.
	if main && s.Head() != nil && !s.Offering() {
		tracked(s).turn.expectedSeq = s.Head().Seq + 1
	}
	n.shards.Touch(s)
}

// closeBatches closes what is due on a shard that this node leads.
func (n *Node) closeBatches(s *shard) {
	if s.Lapse(); !s.Quorum {
		s.Evict()
		return
	}
	closed := false
	if partWork := n.partsDue(s); tracked(s).due {
		batch := n.closeBatch(s, partWork)
		if batch != nil && s.Offering() {
			tracked(s).turn.parts.seq, tracked(s).turn.parts.work = batch.Seq, batch.Work()-len(batch.Body.Writes())
		}
		if closed = batch != nil; closed {
			n.counts.Batches++
			n.expectRefunds(s, batch)
		} else if partWork > 0 && s.IntakeBytes() == 0 {
			tracked(s).turn.expectedSeq = 0 // None of its parts has its turn.
		}
		n.feed(s, batch)
		tracked(s).due = s.IntakeBytes() > 0 || tracked(s).turn.parts.due
	}
	// A split does not wait for the intake to empty, which under a flood it never does.
	if tracked(s).split.due && tracked(s).split.at != nil && (!tracked(s).due || closed) && n.room.HasRoomToSplit(s, tracked(s).split.halfBytes) {
		n.feed(s, s.CloseSplit(tracked(s).split.at))
	}
	if tracked(s).merge.due && (!tracked(s).due || closed) && readyToMerge(s) {
		n.feed(s, s.CloseMerge(tracked(s).merge.checked))
	}
}
