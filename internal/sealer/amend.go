package sealer

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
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

// tellSeats answers a starting sealer's poll. If that one missed a handover, it
// needs the newcomer's answer too before it may read the log (R14).
func (s *Sealer) tellSeats(to wire.Peer) {
	if slices.ContainsFunc(s.seats, func(p wire.PeerInfo) bool { return p.Tenure > 0 }) {
		s.env.Send(to, &wire.Relay{Seats: s.seats})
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
