package sealer

import (
	"crypto/x509"
	"errors"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/chronicle"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/steps"
)

// This file answers requests, off the loop.

// public is what the loop shows to Answer. It is replaced and never changed.
type public struct {
	state  *ledger.State // with the newest grants; nil until the sealer is current
	shown  *epoch
	leader wire.Peer
	// applied is the last entry of the log that state holds.
	applied     uint64
	lack        wire.Lack
	lostRecords int
	// informed is set on a leader that has had time to hear every node.
	informed bool
	silent   []wire.Peer // sealers that say nothing or lag, if informed

	heard         []wire.Peer // the other sealers that are not silent
	silentKeepers []wire.Peer
	clockError    time.Duration
}

type lookups struct {
	history history

	mapsMu sync.Mutex
	maps   map[uint64]wire.Message // of mapsOf, by the version asked from
	mapsOf uint64
}

// maxMaps bounds the cached replies to MapRequests.
const maxMaps = 64

func (s *Sealer) publish() {
	p := &public{state: s.ledger.Freeze(), shown: s.shown, leader: s.log.Leader(), clockError: s.clock.Skew()}
	s.health.NotePins(p.state)
	s.presence.Progress(s.ledger.Epoch, s.env.Now())
	p.heard, p.silentKeepers = s.presence.Heard(s.env.Now()), s.keepers.Silent(s.ledger.Committee)
	p.applied, p.lack, p.lostRecords = s.log.Applied(), s.lack(), s.chronicler.Lost()
	if p.informed = s.proposer.Informed(); p.informed {
		p.silent = s.idleSealers()
	}
	s.public.Store(p)
}

// State returns the committed state as of the last tick, or nil while the sealer
// may show none (R14). It may be called from anywhere.
func (s *Sealer) State() *ledger.State { return s.public.Load().state }

// Probed is told whether a node's ports for clients answered. It may be called from anywhere.
func (s *Sealer) Probed(node wire.Peer, reached bool) { s.health.Probed(node, reached) }

// Leading reports whether this sealer leads. It may be called from anywhere.
func (s *Sealer) Leading() bool { return s.public.Load().leader == s.Self }

// Missing returns the nodes and sealers that this one misses, if it leads. Unlike a
// status, that needs no root. It may be called from anywhere.
func (s *Sealer) Missing() []wire.Peer { return s.missing(s.public.Load()) }

func (s *Sealer) missing(p *public) []wire.Peer {
	if !p.informed {
		return nil
	}
	return append(s.health.Down(p.state), p.silent...)
}

// Unaware returns how many nodes may still take writes without having heard of an
// epoch. It blocks, and must not be called on the loop.
func (s *Sealer) Unaware(epoch uint64) (int, error) {
	reply, err := wire.As[*wire.Unaware](s.Ask(s.public.Load().leader, &wire.UnawareRequest{Epoch: epoch}))
	if err != nil {
		return 0, err
	}
	return int(reply.Nodes), nil
}

// Leader returns the sealer that this one follows or is, or zero. It may be called from anywhere.
func (s *Sealer) Leader() wire.Peer { return s.public.Load().leader }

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
	if to.IsArchive() { // They call the sealers, which otherwise need not know where they are.
		if info, listed := s.State().Peer(to); listed {
			s.env.Learn([]wire.PeerInfo{info})
		}
	}
	return s.env.Call(to, request)
}

// Answer implements machine.Machine.
func (s *Sealer) Answer(from wire.Peer, request wire.Message) (wire.Message, error) {
	p := s.public.Load()
	if _, ok := request.(*wire.StatusRequest); ok {
		return s.answerStatus(p, from)
	} else if p.shown == nil && (!from.IsSealer() || !asksForThePast(request)) {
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

func (s *Sealer) answer(p *public, from wire.Peer, request wire.Message) (wire.Message, error) {
	switch r := request.(type) {
	case *wire.EpochRequest:
		return s.answerAside(p, r)
	case *wire.RootRequest:
		return s.answerRoot(p, r)
	case *wire.CutsRequest:
		return s.answerCuts(p, r)
	case *wire.ArchivesRequest:
		return p.state.Directory(), nil
	case *wire.ArchiveReport:
		return s.answerReport(p, from, r)
	case *wire.TileRequest:
		return s.answerTile(p, r)
	case *wire.StepsBackRequest:
		return steps.Answer(s.env, s.signer, p.shown.state, p.heard, r)
	case *wire.StatementRequest:
		return p.shown.statement.Answer(r, p.shown.byKey)
	case *wire.ScarceRequest:
		return s.answerScarce(p, from, r)
	case *wire.MapRequest:
		return s.answerMap(p.state, r.Since), nil
	}
	if !from.IsSealer() {
		return nil, wire.Failf(wire.Denied, "a node may not send a %T to a sealer", request)
	}
	switch r := request.(type) {
	case *wire.UnawareRequest:
		if p.leader == s.Self && p.state.Epoch >= r.Epoch {
			return &wire.Unaware{Nodes: uint32(s.health.Unaware(p.state, r.Epoch))}, nil
		}
		return nil, wire.Failf(wire.Unavailable, "%v does not lead", s.Self)
	case *wire.ReadinessRequest:
		return &wire.Readiness{Applied: p.applied, Lack: s.allLacks(p)}, nil
	case *wire.ExpendableRequest:
		if p.leader == s.Self {
			return &wire.Expendable{Epoch: p.state.Epoch, Short: s.health.Needing(p.state, r.Node), Keeps: s.health.Keeping(p.state, r.Node)}, nil
		}
		return nil, wire.Failf(wire.Unavailable, "%v does not lead", s.Self)
	case *wire.UncopiedRequest:
		if p.leader == s.Self {
			return s.health.Uncopied(p.state, r), nil
		}
		return nil, wire.Failf(wire.Unavailable, "%v does not lead", s.Self)
	case *wire.RootsRequest:
		return s.chronicler.AnswerRoots(r), nil
	case *wire.RevokedRequest:
		return wire.RevokedPiece(s.amendments.Revoked(), r.From), nil
	case *wire.TableRequest:
		return s.chronicler.AnswerTable(r)
	}
	return nil, wire.Failf(wire.Invalid, "a sealer does not answer a %T", request)
}

func (p *public) tooNew(epoch uint64) error {
	if epoch <= p.shown.state.Epoch {
		return nil
	}
	return wire.Failf(wire.TooNew, "epoch %d is not sealed; the newest is %d", epoch, p.shown.state.Epoch)
}

func (p *public) unprovable(epoch uint64) error {
	if err := p.tooNew(epoch); err != nil || p.shown.state.Provable(epoch) || p.state.Provable(epoch) {
		return err
	}
	return wire.Failf(wire.TooOld, "epoch %d has left the proof window", epoch)
}

func (s *Sealer) provableEpoch(p *public, epoch uint64) (*pastEpoch, error) {
	if err := p.unprovable(epoch); err != nil {
		return nil, err
	}
	return s.recall(p, epoch)
}

// answerAside is answerEpoch in a turn. Only readers ask by key.
func (s *Sealer) answerAside(p *public, r *wire.EpochRequest) (reply wire.Message, err error) {
	if s.Aside == nil {
		return s.answerEpoch(p, r)
	} else if refusal := s.Aside(len(r.Key) > 0, func() { reply, err = s.answerEpoch(p, r) }); refusal != nil {
		return nil, refusal
	}
	return reply, err
}

func (s *Sealer) answerEpoch(p *public, r *wire.EpochRequest) (wire.Message, error) {
	if err := p.unprovable(r.Epoch); err != nil {
		return nil, err
	} else if !r.All {
		return s.answerSome(p, r)
	}
	e, err := s.recall(p, r.Epoch)
	if err != nil {
		return nil, err
	}
	reply := &wire.EpochReply{SignedRoot: e.signedRoot}
	for _, shard := range e.byKey() {
		reply.Shards = append(reply.Shards, wire.SealedShard{ShardState: shard.ShardState})
	}
	return reply, nil
}

func (s *Sealer) answerRoot(p *public, r *wire.RootRequest) (wire.Message, error) {
	reply := &wire.RootReply{SignedRoot: p.shown.signedRoot}
	var err error
	if r.Epoch != wire.NoEpoch && r.Epoch != p.shown.state.Epoch {
		if err = p.tooNew(r.Epoch); err == nil {
			reply.SignedRoot, err = s.signedRootOf(r.Epoch)
		}
	}
	if err != nil || r.OldSize == 0 {
		return reply, err
	}
	if r.OldSize > r.NewSize {
		return nil, wire.Failf(wire.Invalid, "no log shrinks from %d to %d epochs", r.OldSize, r.NewSize)
	}
	if err := p.tooNew(r.NewSize - 1); err != nil {
		return nil, err
	}
	reply.Consistency, err = rootlog.ProveConsistency(r.OldSize, r.NewSize, eitherHashes{s.history.tail, s.chronicler.Roots()})
	return reply, err
}

// answerMap scans the whole map, but once for all who ask the same.
func (s *Sealer) answerMap(state *ledger.State, since uint64) wire.Message {
	if since >= state.MapVersion {
		return &wire.Map{Version: state.MapVersion}
	}
	s.mapsMu.Lock()
	defer s.mapsMu.Unlock()
	if s.mapsOf != state.MapVersion || len(s.maps) >= maxMaps {
		s.mapsOf, s.maps = state.MapVersion, map[uint64]wire.Message{}
	}
	if m := s.maps[since]; m != nil {
		return m
	}
	m := &wire.Map{Version: state.MapVersion}
	for _, shard := range state.Shards {
		if shard.InRoot() && shard.MapVersion > since {
			m.Routes = append(m.Routes, wire.Route{
				Shard: shard.Shard, Lo: shard.Lo, Hi: shard.Hi, Primary: shard.Primary, Members: shard.Members, Mirrors: shard.Mirrors,
			})
		}
	}
	for _, n := range state.Nodes {
		if n != nil && n.MapVersion > since {
			m.Peers = append(m.Peers, n.PeerInfo)
		}
	}
	if state.SealersVersion > since {
		m.Peers = append(m.Peers, state.Sealers...)
	}
	if s.maps[since] = m; since == 0 {
		s.maps[since] = m.Pack()
	}
	return s.maps[since]
}

func (s *Sealer) answerStatus(p *public, from wire.Peer) (wire.Message, error) {
	switch waiting := s.Waiting(); {
	case waiting != "":
		return nil, wire.Failf(wire.Waiting, "%s", waiting)
	case p.shown == nil && (p.leader == 0 || p.leader == s.Self):
		return nil, wire.Failf(wire.Unavailable, "%v is starting", s.Self)
	case p.informed && p.shown != nil:
		nodes, _ := s.health.Nodes(p.state)
		status := &wire.Status{
			Nodes: nodes,
			Epoch: p.shown.state.Epoch, Leader: s.Self, Down: s.missing(p),
			Shards: s.health.Shards(p.state), SpareShards: uint32(s.Settings.Scaling.Spare(len(p.state.Shards), len(p.state.Spare))),
			Faulty: p.state.Faults, Unsigned: s.unsignedInForce(p.state), Histories: p.state.Histories,
		}
		s.health.AddHistory(p.state, status)
		setAbsorbedApart(p.state, status)
		return status, nil
	case p.leader == 0 || p.leader == s.Self || from.IsSealer():
		return nil, wire.Failf(wire.Unavailable, "the sealers are changing their leader")
	}
	return s.env.Call(p.leader, &wire.StatusRequest{})
}

// unsignedInForce returns the certificates for unsigned writes that are not withdrawn, revoked or expired.
func (s *Sealer) unsignedInForce(state *ledger.State) (certificates [][]byte) {
	for _, u := range state.Unsigned {
		if cert, err := x509.ParseCertificate(u.Certificate); err == nil && u.InForce() && !s.amendments.Revocations().Covers(cert) && cert.NotAfter.UnixMilli() > state.UnixMilli {
			certificates = append(certificates, u.Certificate)
		}
	}
	return certificates
}

// ClockError returns how far this machine's clock is ahead of the time that the
// sealers agree on. It may be called from anywhere.
func (s *Sealer) ClockError() time.Duration { return s.public.Load().clockError }
