package sealer

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/seating"
	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/verify"
)

// This file carries amendments to the log, and follows what they change about
// the sealers themselves. A seat keeps its number when another machine takes
// it. To the log the newcomer is a boot of that sealer with an empty disk (R14).

// consentInterval is how often a sealer repeats its consent to a handover, and then its signature of the seats.
const consentInterval = 100 * time.Millisecond

// ErrRetired ends a sealer whose seat another machine has taken.
var ErrRetired = errors.New("this sealer has been replaced by another machine; delete its folder")

// ErrFalseLog ends a sealer whose log has gone on without a change of sealers that the others have made.
var ErrFalseLog = errors.New("this sealer's log is not the one that the present sealers have, as if a retired one had given it; empty its data folder, and start it again")

type amending struct {
	// These are the ledger's, when it was last followed.
	logSeats       []wire.PeerInfo
	logSuccessions int
	// signedSeats is this sealer's signature of logSeats, if it has made one.
	signedSeats *wire.SeatsSignature
	// recalled are the seats that recallKey last looked for.
	recalled []wire.PeerInfo
	// lastSealed is for Nodes.
	lastSealed           atomic.Pointer[ledger.State]
	consentAt, canvassAt time.Duration
	revoked              pki.Revocations
	revokedList          atomic.Pointer[[]wire.Revocation] // the ledger's, for Answer
}

// Amend offers a change to the log. It may be called from anywhere. The change
// may be lost: give it an ID, and repeat it until Config.Amended is told of it.
func (s *Sealer) Amend(a wire.Amendment) {
	s.env.Post(func() { s.toLeader(&wire.Relay{Amendment: &a}) })
}

// Revocations returns the committed revocations. It may be called from anywhere.
func (s *Sealer) Revocations() *pki.Revocations { return &s.revoked }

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

// followLedger takes up the ledger's revocations, seats and registry key.
func (s *Sealer) followLedger() error {
	s.revoked.Extend(0, s.ledger.Revoked)
	s.revokedList.Store(new(s.ledger.Revoked))
	if slices.Equal(s.logSeats, s.ledger.Sealers) { // The key changes only with them.
		return s.checkLog()
	}
	committed, err := s.followKey(&s.ledger.State)
	if err != nil {
		return err
	}
	s.logSeats, s.logSuccessions, s.signedSeats = s.ledger.Sealers, len(committed.Successions()), nil
	// A sealer cannot sign its own retirement, and so stays until another confirms it. If
	// it led, it may be the only one that knows the entry to be committed.
	if i := seating.Sign(committed, s.logSeats, s.Signer); i != nil {
		s.signedSeats = &i.Signature
		s.learnSeats(s.Seats.Recall, i)
	}
	return s.checkLog()
}

func (s *Sealer) key() *verify.RegistryKey { return s.newestKey.Load() }

// openSeats signs the seats of the settings, unless the record has another's word for them. They came
// from a log, by the welcome of this sealer or through an earlier release.
func (s *Sealer) openSeats(key *verify.RegistryKey) (err error) {
	if s.Seats == nil {
		if s.Seats, err = seating.New(&s.Settings); err != nil {
			return err
		}
	}
	if s.Seats.Retired(s.Signer) {
		return ErrRetired
	}
	if s.Seats.Introduction() == nil {
		err = s.Seats.Recall(seating.Sign(key, s.Settings.Sealers, s.Signer))
	}
	s.env.Learn(s.Seats.Seats())
	return err
}

// recallKey signs the recorded seats with the registry key that the stored log has for them. An earlier
// release recorded new seats without their successions, which a successor needs, and this sealer's start may
// wait for that successor. The log may end in entries that were never committed, so no seats are taken from it.
func (s *Sealer) recallKey() {
	seats := s.Seats.Seats()
	if s.ledger == nil || slices.Equal(seats, s.logSeats) || slices.Equal(seats, s.recalled) {
		return
	}
	s.recalled = seats
	s.signAhead(seats)
}

// signAhead signs seats that are known to be committed, if the stored log leads to them.
func (s *Sealer) signAhead(seats []wire.PeerInfo) {
	trial, err := s.ledger.Try(s.log.Unapplied(), func(state *ledger.State) bool { return slices.Equal(state.Sealers, seats) })
	if err != nil || !slices.Equal(trial.Sealers, seats) {
		return // Restore and Apply report what is damaged.
	}
	if key, err := verify.ParseRegistryKey(trial.RegistryKey); err == nil {
		s.learnSeats(s.Seats.Recall, seating.Sign(key, seats, s.Signer))
	}
}

// learnSeats has the record hear or recall a word on the seats. It may be ahead of the log.
func (s *Sealer) learnSeats(take func(*wire.Introduction) error, i *wire.Introduction) {
	before := s.Seats.Introduction()
	_ = take(i) // It may be old, or false.
	if s.Seats.Introduction() != before {
		s.env.Learn(s.Seats.Seats())
	}
	if s.followSeats(); s.Seats.Retired(s.Signer) {
		s.env.Fail(ErrRetired)
	}
}

// Introduce gives the sealer a word that has come on a visit. It may be called from anywhere.
func (s *Sealer) Introduce(i *wire.Introduction) { s.env.Post(func() { s.second(i) }) }

// second takes another's word on the seats. A successor may have only its own signature, while the log waits for
// it. Its succession shows the handover to be committed, so this sealer signs too if its log has that.
func (s *Sealer) second(i *wire.Introduction) {
	if s.learnSeats(s.Seats.Hear, i); s.ledger != nil && s.Seats.Succeeds(i.Sealers) {
		s.signAhead(i.Sealers)
	}
}

// hearSeats takes a sealer's word on the seats, and answers one that lacks signatures with the whole.
func (s *Sealer) hearSeats(from wire.Peer, i *wire.Introduction) {
	s.second(i)
	if word := s.Seats.Introduction(); word != nil && s.Seats.Convinces(word) && !s.Seats.Convinces(i) {
		s.env.Send(from, &wire.Relay{Seats: word})
	}
}

// canvass shows the others this sealer's word on the seats, until it has the signatures of most.
func (s *Sealer) canvass() {
	if word := s.Seats.Introduction(); word != nil && !s.Seats.Convinces(word) && s.env.Now() >= s.canvassAt {
		s.canvassAt = s.env.Now() + consentInterval
		for _, p := range s.others {
			s.env.Send(p, &wire.Relay{Seats: word})
		}
	}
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

// majority is that of the seats which this sealer knows.
func (s *Sealer) majority() int { return (1+len(s.others))/2 + 1 }

// seatsSignature returns the signature for a notice of state. One whose seats have changed since gets none.
func (s *Sealer) seatsSignature(state *ledger.State) *wire.SeatsSignature {
	if !slices.Equal(state.Sealers, s.logSeats) {
		return nil
	}
	if word := s.Seats.Introduction(); word != nil && s.signedSeats != nil && word.Signature.Epoch == s.signedSeats.Epoch &&
		slices.Equal(word.Sealers, s.logSeats) {
		return &word.Signature // It has the others' too.
	}
	return s.signedSeats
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

// hearLog gives the log a message. A sender that is troubled is told the seats if it has others, since its
// transport may be refusing a successor that leads, or that a founding needs.
func (s *Sealer) hearLog(from wire.Peer, m *wire.Consensus) {
	if word := s.Seats.Introduction(); word != nil && m.Kind == wire.Survey && !slices.Equal(m.Tenures, wire.Tenures(word.Sealers)) {
		s.env.Send(from, &wire.Relay{Seats: word})
	}
	s.toLog(from, m)
}

// consent signs the handover that the log has committed, if there is one.
func (s *Sealer) consent() {
	if s.ledger.Handover == nil || s.env.Now() < s.consentAt {
		return
	}
	s.consentAt = s.env.Now() + consentInterval
	next := s.ledger.Succession(s.key())
	if signature, err := rootlog.SignSuccession(s.key(), s.Signer, next.Epoch, next.Sealers); err == nil {
		s.toLeader(&wire.Relay{Amendment: &wire.Amendment{Consent: new(wire.Signature(signature))}})
	}
}
