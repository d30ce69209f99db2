// Package amendments follows what committed amendments change about the sealers themselves: the seats, the
// registry key and the revocations. It does no I/O of its own, and its times are those of machine.Env.Now.
//
// A seat keeps its number when another machine takes it. To the log the newcomer is a boot of that
// sealer with an empty disk (R14).
package amendments

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/seating"
	"github.com/shardroot/shardroot/internal/sys/assert"
	"github.com/shardroot/shardroot/verify"
)

// consentInterval is how often a sealer repeats its consent to a reseating, and then its signature of the seats.
const consentInterval = 100 * time.Millisecond

// ErrRetired ends a sealer whose seat another machine has taken.
var ErrRetired = errors.New("this sealer has been replaced by another machine; delete its folder")

// ErrFalseLog ends a sealer whose log has gone on without a change of sealers that the others have made.
var ErrFalseLog = errors.New("this sealer's log is not the one that the present sealers have, as if a retired one had given it; empty its data folder, and start it again")

// Config is what a Follower starts from.
type Config struct {
	// Key and Founded are the registry key and the seats of the sealer's settings.
	Key     *verify.RegistryKey
	Founded []wire.PeerInfo
	Signer  ed25519.PrivateKey
	// Seats is the process's record of them, which may be ahead of the log.
	Seats *seating.Record
	// Unapplied returns the stored entries that follow the ledger. They may never be committed.
	Unapplied func() [][]byte
}

// A Follower belongs to the sealer's loop, but for Key, Revocations and Revoked.
type Follower struct {
	config Config
	ledger *ledger.Ledger // nil until Follow is called

	newestKey   atomic.Pointer[verify.RegistryKey]
	revoked     pki.Revocations
	revokedList atomic.Pointer[[]wire.Revocation]

	// These are the ledger's, when it was last followed.
	logSeats       []wire.PeerInfo
	logSuccessions int
	// signedSeats is this sealer's signature of logSeats, if it has made one.
	signedSeats *wire.SeatsSignature
	// recalled are the seats that RecallKey last looked for.
	recalled             []wire.PeerInfo
	consentAt, canvassAt time.Duration
}

// Work is what a word on the seats leaves the sealer to do.
type Work struct {
	// Learn, unless empty, has the seats for the transport.
	Learn []wire.PeerInfo
	// Recount says that seats may have been added.
	Recount bool
	// Retired says that the sealer is to end with ErrRetired.
	Retired bool
	// Reply, unless nil, goes to the sealer that was heard.
	Reply wire.Message
}

// New signs the seats of the settings, unless the record has another's word for them. They came
// from a log, by the welcome of this sealer or through an earlier release.
func New(config Config) (f *Follower, err error) {
	if config.Seats.Retired(config.Signer) {
		return nil, ErrRetired
	}
	if config.Seats.Introduction() == nil {
		err = config.Seats.Recall(seating.Sign(config.Key, config.Founded, config.Signer))
	}
	f = &Follower{config: config}
	f.newestKey.Store(config.Key)
	f.revokedList.Store(new([]wire.Revocation))
	return f, err
}

// Key returns the registry key with every succession that this sealer knows.
func (f *Follower) Key() *verify.RegistryKey { return f.newestKey.Load() }

// Revocations returns the committed ones, for checks of certificates.
func (f *Follower) Revocations() *pki.Revocations { return &f.revoked }

// Revoked returns the ledger's list of them.
func (f *Follower) Revoked() []wire.Revocation { return *f.revokedList.Load() }

// Follow takes up the revocations, seats and registry key of a ledger that has just been restored or has applied an entry.
func (f *Follower) Follow(l *ledger.Ledger) (w Work, _ error) {
	if l != f.ledger {
		f.ledger, f.recalled = l, nil
	}
	f.revoked.Extend(0, l.Revoked)
	f.revokedList.Store(new(l.Revoked))
	if slices.Equal(f.logSeats, l.Sealers) { // The key changes only with them.
		return w, nil
	}
	committed, err := f.FollowKey(&l.State)
	if err != nil {
		return w, err
	}
	f.logSeats, f.logSuccessions, f.signedSeats = l.Sealers, len(committed.Successions()), nil
	// A sealer cannot sign its own retirement, and so stays until another confirms it. If
	// it led, it may be the only one that knows the entry to be committed.
	if i := seating.Sign(committed, f.logSeats, f.config.Signer); i != nil {
		f.signedSeats = &i.Signature
		f.learn(&w, f.config.Seats.Recall, i)
	}
	return w, nil
}

// FollowKey takes up the successions of a state, without which its roots cannot be checked, and returns its key.
func (f *Follower) FollowKey(state *ledger.State) (*verify.RegistryKey, error) {
	committed, err := verify.ParseRegistryKey(state.RegistryKey)
	if err != nil {
		return nil, err
	}
	// A sealer that has just joined was given a key that is ahead of its log.
	key, err := f.Key().Follow(committed.Successions())
	if err == nil {
		assert.That(len(key.Successions()) >= len(f.Key().Successions()), "a sealer forgets no succession")
		f.newestKey.Store(key)
	}
	return committed, err
}

// CheckLog returns ErrFalseLog if the seats have shown the log to be false.
func (f *Follower) CheckLog() error {
	if f.ledger != nil && f.config.Seats.Refutes(f.logSuccessions, f.ledger.Epoch, f.logSeats) {
		return ErrFalseLog
	}
	return nil
}

// Consent returns this sealer's signature of the reseating that the log has committed, for the leader, or nil if none is due.
func (f *Follower) Consent(now time.Duration) *wire.Amendment {
	if f.ledger.Reseating == nil || now < f.consentAt {
		return nil
	}
	f.consentAt = now + consentInterval
	next := f.ledger.Succession(f.Key())
	signature, err := rootlog.SignSuccession(f.Key(), f.config.Signer, next.Epoch, next.Sealers)
	if err != nil {
		return nil
	}
	return &wire.Amendment{Consent: new(wire.Signature(signature))}
}
