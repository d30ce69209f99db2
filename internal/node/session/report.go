package session

import (
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file is the node's talk with its home, the sealer that it reports to. When one of these
// methods reports that the home has moved, the node must attest again whatever is not sealed.

// Home returns the sealer that the node reports to.
func (s *Session) Home() wire.Peer { return s.link.Home() }

// Settled reports whether notices come in time, and from the sealer at which the others expect this node.
func (s *Session) Settled() bool { return s.informed && !s.Late() && s.link.AtHome() }

// Report returns what is being gathered for the sealers. Each part of the node adds its own fields.
func (s *Session) Report() *wire.Report { return &s.report }

// SpareHealth is for a light node of a crowd that has reported on a notice. The next plan goes by the reports on the offbeat. So
// while those come, good health on a beat rides with the next attestation, which spares the sealers a fifth of their packets.
func (s *Session) SpareHealth() {
	if r := &s.report; !s.interim && s.HalfBeat() && !r.Stuck && len(r.Unready)+len(r.Found)+len(r.Gaps) == 0 {
		s.link.PutOffHealth()
	}
}

// Due returns when Tick or Send will have something to do.
func (s *Session) Due() time.Duration {
	if s.late {
		return s.link.Due(&s.report)
	}
	return min(s.link.Due(&s.report), s.lateAt())
}

// Tick leaves a home that has been silent for too long.
func (s *Session) Tick() (moved bool) { return s.link.Tick(s.env.Now()) }

// PeerDown takes word of a broken connection.
func (s *Session) PeerDown(id wire.Peer) (moved bool) { return s.link.PeerDown(id, s.env.Now()) }

// HearPulse takes any node's pulse, or nil. The last notice before an outage may have reached only some.
func (s *Session) HearPulse(pulse *wire.Pulse) {
	if pulse != nil && (!s.informed || pulse.Epoch > s.epoch+1) {
		s.link.OthersHear()
	}
	if pulse != nil && s.informed && pulse.Epoch > s.epoch {
		s.link.PeerAhead(s.env.Now())
	}
}

// SealerDown takes another's word that a sealer is silent.
func (s *Session) SealerDown(id wire.Peer) (moved bool) {
	if moved = s.link.SealerDown(id, s.env.Now()); moved {
		s.env.Abandon(id) // Clients may be waiting for the map that was asked of it.
	}
	return moved
}

// BootIs takes a sealer's word on the node's boots. An error says that this one must end.
func (s *Session) BootIs(m *wire.BootIs) error { return s.link.BootIs(m, s.env.Now()) }

// Send sends what has gathered for the sealers, or a sign of life.
func (s *Session) Send(slowDisk bool) {
	to, m := s.link.Next(&s.report, s.root.Signed, s.env.Now())
	if r, ok := m.(*wire.Report); ok {
		r.Epoch, r.Uptime, r.Revocations, r.SlowDisk = wire.NoEpoch, s.env.Uptime(), s.revoked.Len(), slowDisk
		if s.informed {
			r.Epoch = s.epoch
		}
		if s.root.Epoch > s.epoch {
			r.ShownRoot = s.root.Signed
		}
	}
	if m != nil {
		s.env.Send(to, m)
	}
	if to, m := s.link.Standby(s.env.Now()); m != nil {
		s.env.Send(to, m)
	}
}

// Ask sends a request to the home sealer, and to the others if that one cannot
// answer. It blocks, and must not be called on the loop.
func (s *Session) Ask(request wire.Message) (reply wire.Message, err error) {
	reply, err = s.link.Ask(func(sealer wire.Peer) (wire.Message, error) { return s.env.Call(sealer, request) })
	if packed, ok := reply.(*wire.PackedMap); ok {
		return packed.Unpack()
	}
	return reply, err
}
