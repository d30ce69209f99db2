package node

import (
	"github.com/shardroot/shardroot/internal/format/release"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/replica"
)

// This file takes withdrawals (R23). The primary orders one as it does a write, and a backup
// tells the publisher what has become of it. See journal/withdrawals.md.

func (n *Node) admitWithdrawal(w *wire.Write, t replica.Ticket, busy wire.Reason) (taken bool) {
	s, r := n.route(w.Key), t.Request.(*request)
	switch reason := n.refusal(s, w.ID, false, wire.NoReason); {
	case release.InUse() < release.Five:
		r.refuse(int(t.Index), wire.BadInput)
	case !n.session.informed:
		r.refuse(int(t.Index), wire.Recovering)
	case !onlyBusy(reason) || !onlyBusy(busy):
		n.writes.answer(t, n.fateOf(s, w, busy))
		n.soon()
	case n.holdsBack(readmission{ticket: t, write: w}, w.ID, w.Size()):
		return true
	default:
		s.Admit(w, t)
		n.writes.Speed.Took(w.Size())
		n.awaitTurn(s, w.Size())
		return true
	}
	return false
}

// onlyBusy reports whether a reason is none to refuse a withdrawal, which may be of a write that met the same.
func onlyBusy(reason wire.Reason) bool { return reason == wire.NoReason || reason == wire.Overloaded }

// fateOf answers a withdrawal that this node does not order. A refusal without an epoch
// says that s cannot seal it, as far as this node sees. Unknown says that it may.
func (n *Node) fateOf(s *shard, w *wire.Write, busy wire.Reason) wire.Result {
	undecided := wire.Result{Outcome: wire.Unknown, Reason: wire.NotPrimary}
	if s == nil || !s.Member() {
		return undecided
	}
	if result, known := s.OutcomeOf(w.Fingerprint(), w.ID); known {
		return result
	}
	switch {
	case !onlyBusy(busy):
	case !s.quorum:
		busy = wire.NoQuorum
	case w.ID.Epoch < (host{n}).OldestID(n.epoch):
		busy = wire.IDTooOld
	case w.ID.Epoch > n.epoch+n.epochsIn(longestLag):
		busy = wire.BadInput
	default:
		return undecided
	}
	return wire.Result{Outcome: wire.Refused, Reason: busy}
}
