package lookups

import (
	"crypto/x509"
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// This file answers the questions that only the leader can, since the nodes' health is relayed to it.

// Missing returns the nodes and sealers that this one misses, if it leads.
func (s *Service) Missing(p *Present) []wire.Peer {
	if !p.Informed {
		return nil
	}
	return append(s.config.Health.Down(p.State), p.Idle...)
}

// Status answers a StatusRequest, or asks the leader. Unlike Answer, it may be called before an epoch is shown.
func (s *Service) Status(p *Present, from wire.Peer, r *wire.StatusRequest) (wire.Message, error) {
	self, health := s.config.Self, s.config.Health
	switch {
	case p.Shown == nil && (p.Leader == 0 || p.Leader == self):
		return nil, wire.Failf(wire.Unavailable, "%v is starting", self)
	case p.Informed && p.Shown != nil && r.Sample:
		return &wire.Status{Epoch: p.Shown.State.Epoch, Leader: self, Down: p.Idle, Shards: s.sampleShard(p)}, nil
	case p.Informed && p.Shown != nil:
		nodes := health.Nodes(p.State)
		status := &wire.Status{
			Nodes: nodes,
			Epoch: p.Shown.State.Epoch, Leader: self, Down: s.Missing(p),
			Shards: health.Shards(p.State), SpareShards: uint32(s.config.Scaling.Spare(len(p.State.Shards), len(p.State.Spare))),
			Faulty: p.State.Faults, Unsigned: s.unsignedInForce(p.State), Histories: p.State.Histories,
		}
		health.AddHistory(p.State, status)
		setAbsorbedApart(p.State, status)
		return status, nil
	}
	return s.askLeader(p, from, r)
}

// sampleShard returns a shard that has a quorum, or none. To find that there is none
// means looking at all, which is done once for all who ask about the same Present.
func (s *Service) sampleShard(p *Present) []wire.ShardStatus {
	s.sampleMu.Lock()
	defer s.sampleMu.Unlock()
	if s.sampleOf != p {
		s.sampleOf, s.sample = p, s.config.Health.FirstWithQuorum(p.State)
	}
	return s.sample
}

// askLeader passes a node's question on. A sealer has asked the one that it takes for the leader, and is to try again.
func (s *Service) askLeader(p *Present, from wire.Peer, request wire.Message) (wire.Message, error) {
	if p.Leader == 0 || p.Leader == s.config.Self || from.IsSealer() {
		return nil, wire.Failf(wire.Unavailable, "the sealers are changing their leader")
	}
	return s.env.Call(p.Leader, request)
}

// setAbsorbedApart takes the absorbed shards out of a status's Shards, where their records would count twice.
func setAbsorbedApart(state *ledger.State, status *wire.Status) {
	status.Merges = state.Merges()
	status.Shards = slices.DeleteFunc(status.Shards, func(s wire.ShardStatus) bool {
		absorbed := state.Shard(s.Shard).Absorbed()
		if absorbed {
			status.Absorbed = append(status.Absorbed, s)
		}
		return absorbed
	})
}

// unsignedInForce returns the certificates for unsigned writes that are not withdrawn, revoked or expired.
func (s *Service) unsignedInForce(state *ledger.State) (certificates [][]byte) {
	for _, u := range state.Unsigned {
		if cert, err := x509.ParseCertificate(u.Certificate); err == nil && u.InForce() && !s.config.Revocations.Covers(cert) && cert.NotAfter.UnixMilli() > state.UnixMilli {
			certificates = append(certificates, u.Certificate)
		}
	}
	return certificates
}

// answerSealer answers what only sealers may ask.
func (s *Service) answerSealer(p *Present, request wire.Message) (wire.Message, error) {
	leads, health := p.Leader == s.config.Self, s.config.Health
	switch r := request.(type) {
	case *wire.UnawareRequest:
		if leads && p.State.Epoch >= r.Epoch {
			return &wire.Unaware{Nodes: uint32(health.Unaware(p.State, r.Epoch))}, nil
		}
	case *wire.ExpendableRequest:
		if leads {
			return &wire.Expendable{Epoch: p.State.Epoch, Short: health.Needing(p.State, r.Node), Keeps: health.Keeping(p.State, r.Node)}, nil
		}
	case *wire.UncopiedRequest:
		if leads {
			return health.Uncopied(p.State, r), nil
		}
	default:
		return nil, wire.Failf(wire.Invalid, "a sealer does not answer a %T", request)
	}
	return nil, wire.Failf(wire.Unavailable, "%v does not lead", s.config.Self)
}
