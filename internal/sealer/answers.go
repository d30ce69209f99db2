package sealer

import (
	"errors"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/chronicle"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/lookups"
)

// This file is all of the sealer that runs off the loop. It sees only what the loop has published.

// public is what the loop shows to other goroutines. It is replaced and never changed.
type public struct {
	lookups.Present
	// applied is the last entry of the log that State holds.
	applied       uint64
	lack          wire.Lack
	lostRecords   int
	silentKeepers []wire.Peer
	clockError    time.Duration
}

func (s *Sealer) publish() {
	p := &public{Present: lookups.Present{State: s.ledger.Freeze(), Shown: s.views.Shown(), Leader: s.log.Leader()}, clockError: s.clock.Skew()}
	s.health.NotePins(p.State)
	s.presence.Progress(s.ledger.Epoch, s.env.Now())
	p.Heard, p.silentKeepers = s.presence.Heard(s.env.Now()), s.keepers.Silent(s.ledger.Committee)
	p.applied, p.lack, p.lostRecords = s.log.Applied(), s.lack(), s.chronicler.Lost()
	if p.Informed = s.proposer.Informed(); p.Informed {
		p.Idle = s.idleSealers()
	}
	s.public.Store(p)
}

// State returns the committed state as of the last tick, or nil while the sealer
// may show none (R14). It may be called from anywhere.
func (s *Sealer) State() *ledger.State { return s.public.Load().State }

// ExpectProbes says that Probed will be told of every node. One without shards then gets none before it has answered.
func (s *Sealer) ExpectProbes() { s.health.ExpectProbes() }

// Probed is told what a try of a node's ports has found, and tells the node. It may be called from anywhere.
func (s *Sealer) Probed(r *wire.Reach) {
	s.health.Probed(r)
	s.env.Post(func() {
		for _, home := range append([]wire.Peer{s.Self}, s.others...) {
			s.sendToNode(home, r)
		}
	})
}

// Answers reports whether a node is up, if this sealer leads. It may be called from anywhere.
func (s *Sealer) Answers(node wire.Peer) bool {
	state := s.State()
	return state != nil && s.health.Answers(state, node)
}

// Leading reports whether this sealer leads. It may be called from anywhere.
func (s *Sealer) Leading() bool { return s.public.Load().Leader == s.Self }

// Missing returns the nodes and sealers that this one misses, if it leads. Unlike a
// status, that needs no root. It may be called from anywhere.
func (s *Sealer) Missing() []wire.Peer { return s.lookups.Missing(&s.public.Load().Present) }

// Unaware returns how many nodes may still take writes without having heard of an
// epoch. It blocks, and must not be called on the loop.
func (s *Sealer) Unaware(epoch uint64) (int, error) {
	reply, err := wire.As[*wire.Unaware](s.Ask(s.public.Load().Leader, &wire.UnawareRequest{Epoch: epoch}))
	if err != nil {
		return 0, err
	}
	return int(reply.Nodes), nil
}

// Leader returns the sealer that this one follows or is, or zero. It may be called from anywhere.
func (s *Sealer) Leader() wire.Peer { return s.public.Load().Leader }

// Applied returns the last entry of the log that State holds. It may be called from anywhere.
func (s *Sealer) Applied() uint64 { return s.public.Load().applied }

// Ask puts a sealer's question to one of them, which may be this one, or the zero
// that stands for a missing Leader. It blocks, and must not be called on the loop.
func (s *Sealer) Ask(to wire.Peer, request wire.Message) (wire.Message, error) {
	switch to {
	case 0:
		return nil, wire.Failf(wire.Unavailable, "the sealers are changing their leader")
	case s.Self:
		return s.Answer(to, request)
	}
	if !to.IsSealer() { // They call the sealers, which otherwise need not know where they are.
		if info, listed := s.State().Peer(to); listed {
			s.env.Learn([]wire.PeerInfo{info})
		}
	}
	return s.env.Call(to, request)
}

// Answer implements machine.Machine.
func (s *Sealer) Answer(from wire.Peer, request wire.Message) (wire.Message, error) {
	p := s.public.Load()
	if r, ok := request.(*wire.StatusRequest); ok {
		if waiting := s.Waiting(); waiting != "" {
			return nil, wire.Failf(wire.Waiting, "%s", waiting)
		}
		return s.lookups.Status(&p.Present, from, r)
	} else if p.Shown == nil && (!from.IsSealer() || !asksForThePast(request)) {
		return nil, wire.Failf(wire.Unavailable, "%v is starting", s.Self)
	}
	reply, err := s.answer(p, from, request)
	if !errors.Is(err, chronicle.ErrMissing) {
		return reply, err
	}
	if from.IsSealer() && errors.Is(err, chronicle.ErrUnread) {
		return nil, wire.Failf(wire.Unavailable, "%v: %v", s.Self, err)
	} else if from.IsSealer() {
		return nil, wire.Failf(wire.NotHeld, "%v: %v", s.Self, err)
	}
	// The backfill will fetch it; until then another sealer answers.
	for _, other := range s.Seats.Seats() {
		if other.ID == s.Self {
			continue
		}
		if reply, err := s.env.Call(other.ID, request); err == nil {
			return reply, nil
		}
	}
	if from.IsArchive() && !errors.Is(err, chronicle.ErrUnread) { // It leaves a gap if every sealer says so.
		return nil, wire.Failf(wire.NotHeld, "%v: %v", s.Self, err)
	}
	return nil, wire.Failf(wire.Unavailable, "%v: %v", s.Self, err)
}

// asksForThePast reports whether a request is one that a sealer may need answered before it can vote.
func asksForThePast(request wire.Message) bool {
	switch request.(type) {
	case *wire.RootsRequest, *wire.TableRequest, *wire.RevokedRequest:
		return true
	}
	return false
}

// answer gives a request to the part that can answer it.
func (s *Sealer) answer(p *public, from wire.Peer, request wire.Message) (reply wire.Message, err error) {
	if from.IsSealer() {
		switch r := request.(type) {
		case *wire.ReadinessRequest:
			return &wire.Readiness{Applied: p.applied, Lack: s.allLacks(p)}, nil
		case *wire.RootsRequest:
			return s.chronicler.AnswerRoots(r), nil
		case *wire.TableRequest:
			return s.chronicler.AnswerTable(r)
		case *wire.RevokedRequest:
			return wire.RevokedPiece(s.amendments.Revoked(), r.From), nil
		}
	}
	switch r := request.(type) {
	case *wire.ArchiveReport:
		return s.answerReport(p, from, r)
	case *wire.RootsRequest:
		if from.IsArchive() {
			return s.chronicler.AnswerRoots(r), nil
		}
	case *wire.CharterRequest:
		if from.IsArchive() || from.IsSealer() {
			return s.archiving.SignCharter(p.State, r)
		}
	case *wire.CharterRelay:
		if _, known := p.State.Peer(r.To); from.IsArchive() && r.To.IsSealer() && known {
			return s.Ask(r.To, &r.CharterRequest)
		}
	case *wire.EpochRequest:
		if s.Aside == nil {
			break
		}
		// Only readers ask by key.
		if refusal := s.Aside(len(r.Key) > 0, func() { reply, err = s.lookups.Answer(&p.Present, from, r) }); refusal != nil {
			return nil, refusal
		}
		return reply, err
	}
	return s.lookups.Answer(&p.Present, from, request)
}

// ClockError returns how far this machine's clock is ahead of the time that the
// sealers agree on. It may be called from anywhere.
func (s *Sealer) ClockError() time.Duration { return s.public.Load().clockError }

// answerReport offers an archive's report to the log, and returns the list of archives.
func (s *Sealer) answerReport(p *public, from wire.Peer, report *wire.ArchiveReport) (wire.Message, error) {
	d, err := s.archiving.TakeReport(p.State, from, report)
	if err != nil {
		return nil, err
	}
	d.Seats = s.Introduction()
	return d, nil
}
