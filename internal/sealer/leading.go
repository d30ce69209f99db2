package sealer

import (
	"slices"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// This file wires the parts that do the leader's work.

func (s *Sealer) toLeader(r *wire.Relay) {
	switch leader := s.log.Leader(); leader {
	case 0:
	case s.Self:
		s.gather(r)
	default:
		s.env.Send(leader, r)
	}
}

// gather takes what a home relayed. It may come just before this sealer knows
// that it leads.
func (s *Sealer) gather(r *wire.Relay) {
	if s.ledger == nil {
		return
	}
	if r.Amendment != nil {
		s.proposer.Amend(*r.Amendment)
	}
	for _, m := range r.Messages {
		node := s.ledger.Node(m.Node)
		switch {
		case node == nil:
		case m.Hello != nil:
			s.proposer.HearHello(node, m.Hello)
		case m.Report != nil && m.Report.Boot == node.Boot:
			now := s.env.Now()
			s.health.Hear(node.CurrentBoot(), m.Report)
			if m.Report.HasHealth {
				s.archiving.Hear(node.ID, m.Report.Hold)
			}
			missed := s.proposer.HearReport(node, m.Report)
			s.proposer.Queue(s.failover.Hear(node, m.Report.Complaints, missed, now))
		}
	}
}

// reviewKeepers proposes the next change of the committee, if one is needed.
func (s *Sealer) reviewKeepers() {
	review := s.keepers.Review(&s.ledger.State, s.env.Now())
	if review == nil {
		return
	}
	s.log.Try(review.Try)
	if next := review.Next; next != nil && s.log.Propose(codec.Append(nil, &ledger.Entry{Committee: next})) && len(next.Former) > 0 {
		s.env.Log().Info("the keepers change", "to", wire.Names(next.Keepers))
	}
}

// noteGrants logs the failovers of an entry that is about to be applied.
func (s *Sealer) noteGrants(grants []ledger.Grant) {
	from, late := s.failover.Applying(grants)
	if len(from) > 0 && s.current && s.proposer.Leading() {
		s.env.Log().Info("primaries fail over", "shards", len(from), "from", slices.Compact(slices.Sorted(slices.Values(from))), "only_late", late)
	}
}

func (s *Sealer) sendToNode(home wire.Peer, m wire.ForNode) {
	if home == s.Self {
		s.passToNode(s.Self, m)
	} else if slices.Contains(s.others, home) {
		s.env.Send(home, m)
	}
}

// offerOldSteps gives a converted ledger the clocks' steps among its old roots, once the chronicle has them all.
func (s *Sealer) offerOldSteps(seal *ledger.Seal) {
	if s.ledger.StepsOwed && s.chronicler.HasThrough(s.ledger.StepsFrom) {
		s.oldSteps.Offer(s.env, seal, &s.ledger.State, s.chronicler.Roots(), s.interval())
	}
}

func (s *Sealer) passToNode(from wire.Peer, m wire.ForNode) {
	if from == s.log.Leader() && s.home.Hosts(m.Addressee()) {
		s.env.Send(m.Addressee(), m)
	}
}
