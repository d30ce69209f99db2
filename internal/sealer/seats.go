package sealer

import (
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/sealer/amendments"
	"github.com/shardroot/shardroot/internal/sealer/assurance"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/seating"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file carries amendments to the log, and keeps the parts told of the seats.

// Amend offers a change to the log. It may be called from anywhere. The change
// may be lost: give it an ID, and repeat it until Config.Amended is told of it.
func (s *Sealer) Amend(a wire.Amendment) {
	s.env.Post(func() { s.toLeader(&wire.Relay{Amendment: &a}) })
}

// Revocations returns the committed revocations. It may be called from anywhere.
func (s *Sealer) Revocations() *pki.Revocations { return s.amendments.Revocations() }

// Introduction returns the word that this sealer has on the seats, even before it is current, or
// nil if they have never changed. It may be called from anywhere.
func (s *Sealer) Introduction() *wire.Introduction { return s.Seats.Introduction() }

// Nodes returns the nodes as this sealer last knew them, even before it is current, with
// nil for unused numbers. It may be called from anywhere.
func (s *Sealer) Nodes() []*ledger.Node {
	if state := s.lastSealed.Load(); state != nil {
		return state.Nodes
	}
	return nil
}

// Introduce gives the sealer a word that has come on a visit. It may be called from anywhere.
func (s *Sealer) Introduce(i *wire.Introduction) {
	s.env.Post(func() { s.doSeats(0, s.amendments.Second(i)) })
}

// followSeats takes up the seats that have been added. The process's record of them may hear of that first.
func (s *Sealer) followSeats() {
	if s.log != nil && len(s.Seats.Seats()) > 1+len(s.others) {
		s.log.AddSeats(s.countSeats())
	}
}

// countSeats sets others, and returns all the sealers.
func (s *Sealer) countSeats() (all []wire.Peer) {
	for _, seat := range s.Seats.Seats() {
		all = append(all, seat.ID)
	}
	s.others = slices.DeleteFunc(slices.Clone(all), func(p wire.Peer) bool { return p == s.Self })
	s.clock.Seat(s.others)
	s.presence.Seat(s.others)
	return all
}

// toLog gives the log another sealer's message, if that one is sure to be a present sealer.
func (s *Sealer) toLog(from wire.Peer, m wire.Message) {
	if s.assurance.Heeds(from) {
		s.log.Receive(from, m)
	}
}

// doAssurance sends what the guard against retired sealers has to say.
func (s *Sealer) doAssurance(w assurance.Work) {
	(*replicated)(s).Locate(w.Keepers)
	for _, p := range w.Keepers {
		s.env.Send(p, w.ToKeepers)
	}
	if s.broadcast(w.ToSealers); w.ToLeader != nil {
		s.toLeader(&wire.Relay{Amendment: w.ToLeader})
	}
}

// A seatedEnv is the log's. It marks each message with the seats' tenures.
type seatedEnv struct {
	machine.Env
	seats *seating.Record
}

func (e seatedEnv) Send(to wire.Peer, m wire.Message) {
	if m, ok := m.(*wire.Consensus); ok {
		m.Tenures = wire.Tenures(e.seats.Seats())
	}
	e.Env.Send(to, m)
}

// doSeats does the work that a word on the seats has left.
func (s *Sealer) doSeats(heard wire.Peer, w amendments.Work) {
	if len(w.Learn) > 0 {
		s.env.Learn(w.Learn)
	}
	if w.Recount {
		s.followSeats()
	}
	if w.Retired {
		s.env.Fail(ErrRetired)
	}
	if w.Reply != nil {
		s.env.Send(heard, w.Reply)
	}
}

// watchSealers acts on the sealers that have fallen silent.
func (s *Sealer) watchSealers() {
	for _, p := range s.presence.Tick(s.env.Now()) {
		s.home.TellSilence(p)
	}
}

// callLeader starts a call that shows whether the leader can be reached, if one is due.
func (s *Sealer) callLeader() {
	leader := s.log.Leader()
	if !s.presence.StartCall(leader, s.env.Now()) {
		return
	}
	var err error
	s.env.Go(machine.Urgent, func() { _, err = s.env.Call(leader, &wire.ReadinessRequest{}) }, func() {
		if s.presence.EndCall(leader, err, s.env.Now()) {
			s.env.Send(leader, &wire.CannotCall{})
		}
	})
}
