package node

import (
	"math"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/replica"
)

// This file tells the leading sealer which parts wait here, and takes its word on which to offer (T10).

// A calling is what a node has told and heard of turns.
type calling struct {
	told     []wire.WaitingPart // the last backlog
	toldRoom int
	turns    wire.Turns // empty unless they are of sealedEpoch, or the coming one
	// sealedEpoch is that of the last seal that ended a round.
	sealedEpoch uint64
}

// reportBacklog comes as the main round begins, so the leader has it even if all the round's offers are late.
func (n *Node) reportBacklog() {
	if n.offers.told = nil; n.offers.unanswered.Work == 0 {
		return
	}
	var waiting []*shard
	for _, s := range n.shards.Routes() {
		if s.Leads() && s.Unanswered().Work > 0 {
			waiting = append(waiting, s)
		}
	}
	room := n.offers.Allows(math.MaxInt32)
	backlog, senders := &wire.Backlog{Home: n.session.Home(), Room: uint32(room), WasLate: n.offers.WasLate()}, replica.Senders{}
	backlog.Cramped, backlog.Slow = n.rounds.Cramped(), n.rounds.NeedsWholeEpochs()
	for i, s := range waiting {
		backlog.Slow = backlog.Slow || tracked(s).turn.parts.pace.Early(n.session.Epoch())
		most := (wire.MaxBacklog - len(backlog.Parts)) / (len(waiting) - i)
		backlog.Parts = s.AppendBacklog(backlog.Parts, senders, most, n.offers.Share(s.FreeWork(), n.offers.freeWork))
	}
	work := 0
	for _, p := range backlog.Parts {
		if p.InRound {
			work += int(p.Work)
		}
	}
	backlog.LateRoom = uint32(n.offers.AllowsIfLate(room, work))
	n.session.Report().Backlog, n.offers.told, n.offers.toldRoom = backlog, backlog.Parts, room
}

func (n *Node) onTurns(from wire.Peer, m *wire.Turns) {
	if from == n.session.Home() && m.Epoch >= n.offers.sealedEpoch && m.Epoch <= n.session.Epoch()+n.config.Settings.JudgedLag() {
		n.offers.turns = *m
		if n.giveTurns(); m.Epoch == n.session.Epoch() {
			n.planRound()
		}
	}
}

// renewTurns follows a seal that ends a round, once that has moved the budget.
func (n *Node) renewTurns() {
	if n.offers.sealedEpoch = n.session.Epoch(); n.offers.turns.Epoch == 0 {
		return
	}
	if n.offers.turns.Epoch < n.session.Epoch() {
		n.offers.turns = wire.Turns{}
	}
	n.giveTurns()
}

// endHalf follows the seal in the middle of a halved epoch.
func (n *Node) endHalf() {
	n.appeals.HalfSealed()
	n.rounds.HalfSealed()
	n.planRound()
}

// giveTurns passes the turns to the shards.
func (n *Node) giveTurns() {
	m, work := &n.offers.turns, map[wire.Fingerprint]int{}
	for _, p := range n.offers.told {
		work[p.Fingerprint] += int(p.Work)
	}
	of, room, called, queued := map[wire.Fingerprint]replica.Turn{}, n.offers.Allows(math.MaxInt32), 0, 0
	for _, f := range m.Called {
		of[f], called = replica.Called, called+work[f]
	}
	for _, f := range m.Queued {
		of[f], queued = replica.Queued, queued+work[f]
	}
	for _, f := range m.Incomplete {
		of[f] = replica.Incomplete
	}
	n.offers.Reserve(called, queued)
	n.rounds.Called(called, queued > 0 && called >= min(room, n.offers.toldRoom))
	for _, s := range n.shards.All() {
		s.SetTurns(replica.Turns{Of: of, Full: called >= room || m.Crowded})
		n.countParts(s)
	}
}
