package node

import (
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/node/replica"
)

// This file admits the parts of transactions, and gives them their turn in the main round (T2).

// SubmitParts is Submit for parts of transactions. A part gets NotPrimary unless it is for
// exactly the keys that its transaction has in a shard that this node leads.
func (n *Node) SubmitParts(parts []wire.Txn, decided func(i int, r wire.Result)) {
	r := &request{decided: decided, parts: parts}
	for i := range parts {
		r.bytes += int64(parts[i].Size())
	}
	n.submit(r)
}

// takeParts admits or refuses the valid parts of a request.
func (n *Node) takeParts(r *request, busy wire.Reason) {
	for _, i := range r.valid {
		n.admitPart(&replica.Part{Txn: detachPart(&r.parts[i]), Ticket: replica.Ticket{Request: r, Index: i}}, busy)
	}
}

// detachPart copies a part out of its request's body. It may wait for several
// epochs, and would keep all those that came with it.
func detachPart(from *wire.Txn) *wire.Txn {
	part := *from
	part.Ops, part.Proof.Path = slices.Clone(part.Ops), slices.Clone(part.Proof.Path)
	for i := range part.Ops {
		op := &part.Ops[i]
		op.Key, op.Value = slices.Clone(op.Key), slices.Clone(op.Value)
	}
	return &part
}

func (n *Node) admitPart(p *replica.Part, busy wire.Reason) {
	own, size := p.Txn.Own(), p.Txn.Size()
	s := n.route(own[0].Key)
	if s != nil && !p.Txn.Serves(s.State().Lo, s.State().Hi) {
		s = nil
	}
	puts := slices.ContainsFunc(own, func(op wire.Op) bool { return op.Kind == wire.OpPut })
	if n.refuses(s, p.Txn.ID, puts, p.Ticket, busy) || n.holdsBack(readmission{part: p}, p.Txn.ID, size) {
		return
	}
	s.AdmitPart(p)
	if n.countBacklog(s); n.offersEarly(s) {
		n.touch(s)
	}
	s.writes, n.heat.writes = s.writes+uint64(len(own)), n.heat.writes+uint64(len(own))
	work := replica.PartCost * len(own)
	for range work {
		n.writes.speed.Took(size / work)
	}
}

// countBacklog brings the rounds up to date with the parts that wait in s.
func (n *Node) countBacklog(s *shard) {
	n.rounds.Deferred(&s.turn.intake, replica.PartCost*s.Backlog().Operations)
}

// mayOffer reports whether s is to close its waiting parts in this epoch. They give way to a split that
// is ready. It could follow them only after the notice, and would then hold up the shard for a whole epoch.
func (n *Node) mayOffer(s *shard) bool {
	return s.Backlog().Operations > 0 && (s.State().SplitTo == 0 || s.split.at == nil || !n.hasRoomToSplit(s))
}

// offersEarly reports whether s is to close its parts now, without waiting for the main round.
func (n *Node) offersEarly(s *shard) bool {
	return s.turn.offering.Early(n.epoch) && n.rounds.Phase() == pace.Opening && n.mayOffer(s)
}

// partsDue reports whether the batch that s closes next is to have its parts, and if so makes that due.
func (n *Node) partsDue(s *shard) bool {
	if !s.MayClose() {
		return false
	}
	early := n.offersEarly(s)
	if early && len(n.writes.readmitted) > 0 {
		n.touch(s) // Those of the last batch are on their way back.
		return false
	}
	s.due = s.due || early
	return early || s.turn.partsDue
}

// judgeOffers follows each notice of s, and each new generation.
func (n *Node) judgeOffers(s *shard, sameGeneration bool) {
	// Parts of a main round that were closed only now would hold up the shard for a whole epoch.
	if s.turn.partsDue = false; n.session.interim || !sameGeneration {
		s.turn.offering.Excuse()
	}
	s.turn.offering.Sealed(n.epoch, s.State().Cut.Seq)
}
