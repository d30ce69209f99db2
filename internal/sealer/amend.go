package sealer

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/verify"
)

// This file carries amendments to the log, and follows what they change about
// the sealers themselves. A seat keeps its number when another machine takes
// it. To raft the newcomer is that sealer with an empty disk, which R14 covers.

// consentInterval is how often a sealer repeats its consent to a handover.
const consentInterval = 100 * time.Millisecond

// ErrRetired ends a sealer whose seat another machine has taken.
var ErrRetired = errors.New("this sealer has been replaced by another machine; delete its folder")

type amending struct {
	// seats are the newest that this sealer has heard of. They may be ahead of its log.
	seats     []wire.PeerInfo
	keyBytes  []byte // the ledger's registry key, when it was last followed
	consentAt time.Duration
	revoked   pki.Revocations
}

// Amend offers a change to the log. It may be called from anywhere. The change
// may be lost: give it an ID, and repeat it until Config.Amended is told of it.
func (s *Sealer) Amend(a wire.Amendment) {
	s.env.Post(func() { s.toLeader(&wire.Relay{Amendment: &a}) })
}

// Revocations returns the committed revocations. It may be called from anywhere.
func (s *Sealer) Revocations() *pki.Revocations { return &s.revoked }

// followLedger takes up the ledger's revocations, seats and registry key.
func (s *Sealer) followLedger() error {
	s.revoked.Extend(0, s.ledger.Revoked)
	// A sealer that reads of its own retirement stays until another confirms it. If
	// it led, it may be the only one that knows the entry to be committed.
	s.learnSeats(slices.DeleteFunc(slices.Clone(s.ledger.Sealers), s.succeeds))
	if bytes.Equal(s.keyBytes, s.ledger.RegistryKey) {
		return nil
	}
	committed, err := verify.ParseRegistryKey(s.ledger.RegistryKey)
	if err != nil {
		return err
	}
	// A sealer that has just joined was given a key that is ahead of its log.
	key, err := s.key().Follow(committed.Successions())
	if err != nil {
		return err
	}
	s.keyBytes = s.ledger.RegistryKey
	s.newestKey.Store(key)
	return nil
}

func (s *Sealer) key() *verify.RegistryKey { return s.newestKey.Load() }

// RegistryKey returns the key with every succession that this sealer knows. It may be called from anywhere.
func (s *Sealer) RegistryKey() *verify.RegistryKey { return s.key() }

// succeeds reports whether p is another machine in this sealer's seat, and not
// this one at another address.
func (s *Sealer) succeeds(p wire.PeerInfo) bool {
	return p.ID == s.Self && !slices.ContainsFunc(s.seats, func(seat wire.PeerInfo) bool { return seat.ID == p.ID && seat.Key == p.Key })
}

// learnSeats takes committed seats, from the log or from another sealer.
func (s *Sealer) learnSeats(heard []wire.PeerInfo) {
	seats, changed := wire.NewerSeats(s.seats, heard)
	if !changed {
		return
	}
	if slices.ContainsFunc(seats, s.succeeds) {
		s.env.Fail(ErrRetired)
		return
	}
	s.seats = seats
	s.env.Learn(seats)
}

// A seatedEnv is the log's. It marks each message with the seats' tenures.
type seatedEnv struct {
	machine.Env
	*amending
}

func (e seatedEnv) Send(to wire.Peer, m wire.Message) {
	if m, ok := m.(*wire.Consensus); ok {
		m.Tenures = wire.Tenures(e.seats)
	}
	e.Env.Send(to, m)
}

// hearLog gives the log a message, unless only one of the two sealers knows of a successor that has started.
// The other is told the seats first. So none hears of a successor's boot while it still admits the retired
// sealer, which would outrank that boot.
//
// Before the successor has started, only a sealer that polls is told, since it needs the newcomer's answer (R14).
// Any other may yet need the retired one to learn that the handover is committed, and to welcome the newcomer.
func (s *Sealer) hearLog(from wire.Peer, m *wire.Consensus) {
	boots := s.group.Boots()
	if len(m.Boots) != len(boots) {
		return
	}
	var tell, ask, drop bool
	for i, seat := range s.seats {
		var tenure uint32
		if i < len(m.Tenures) {
			tenure = m.Tenures[i]
		}
		switch {
		case tenure < seat.Tenure && boots[i].After(m.Boots[i]):
			tell, drop = true, true
		case tenure < seat.Tenure && m.Kind == wire.Poll:
			tell = true
		case tenure > seat.Tenure && m.Boots[i].After(boots[i]):
			ask, drop = true, true
		case tenure > seat.Tenure && s.group.Leading() != 0 && seat.ID != s.Self:
			drop = true // The sender was misled. Once it is missed, it is visited and corrected.
		}
	}
	if tell {
		s.env.Send(from, &wire.Relay{Seats: s.seats})
	} else if ask {
		s.env.Send(from, &wire.Consensus{Kind: wire.BootsOnly, Boots: boots, Tenures: wire.Tenures(s.seats)})
	}
	if !drop {
		s.group.Receive(from, m)
	}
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
