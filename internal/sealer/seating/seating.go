// Package seating decides whose word a process takes on who the sealers are, and where.
//
// A word is signed by each sealer that reads it in its log, and keeps those signatures when others pass it on. A process
// that has missed a retirement cannot tell the retired sealer from a present one, so it takes a word only from most sealers.
// They tell the truth, but perhaps late. Each change of a seat raises its tenure, and no seat ends, so of two
// true words one extends the other, and that one is kept.
//
// A process may still hold a word with one signature: a sealer has its own, and the releases up to format 4 took any
// sealer's. Such a word gives way to one by most sealers that shows a later succession.
package seating

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/verify"
)

// ErrHandedOver means that a word proves the process's root log to have ended. No process goes on into the next.
var ErrHandedOver = errors.New("the registry has been handed over to a later root log")

// A Record has the latest seats that a process has heard of. It is safe for concurrent use.
type Record struct {
	hearing sync.Mutex
	known   atomic.Pointer[known]
}

type known struct {
	key   *verify.RegistryKey // with every succession that was heard of
	seats []wire.PeerInfo
	since uint64             // the epoch of the last succession that the seats are known to reflect
	word  *wire.Introduction // nil while the seats are those of the settings
}

// New returns the record of a process that has only its settings.
func New(settings *wire.Settings) (*Record, error) {
	key, err := verify.ParseRegistryKey(settings.RegistryKey)
	if err != nil {
		return nil, err
	}
	r := new(Record)
	r.known.Store(&known{key: key, seats: settings.Sealers, since: lastSuccession(key)})
	return r, nil
}

// Seats returns the sealers. The list is never changed.
func (r *Record) Seats() []wire.PeerInfo { return r.known.Load().seats }

// Introduction returns the word that the seats rest on, or nil if they are those of the settings.
func (r *Record) Introduction() *wire.Introduction { return r.known.Load().word }

// Retired reports whether a signing key is no longer a sealer's.
func (r *Record) Retired(signer ed25519.PrivateKey) bool {
	return seatOf(r.known.Load().key, signer) < 0
}

// Successions returns how many of them the process has heard of.
func (r *Record) Successions() int { return len(r.known.Load().key.Successions()) }

// Replaced reports whether a succession has retired the holder that Seats still names for p.
func (r *Record) Replaced(p wire.Peer) bool {
	k := r.known.Load()
	seat, then := slices.IndexFunc(k.seats, func(s wire.PeerInfo) bool { return s.ID == p }), k.key.Sealers(k.since)
	return seat >= 0 && seat < len(then) && !seated(k.key, wire.NoEpoch, then[seat])
}

// Succeeds reports whether seats differ from the record's, and only where successions have given them new holders.
func (r *Record) Succeeds(seats []wire.PeerInfo) bool {
	k := r.known.Load()
	return len(seats) == len(k.key.Sealers(wire.NoEpoch)) && len(seats) >= len(k.seats) && !slices.Equal(seats, k.seats) &&
		slices.EqualFunc(k.seats, seats[:len(k.seats)], func(a, b wire.PeerInfo) bool { return a == b || r.Replaced(a.ID) })
}

// Convinces reports whether a word has as many signatures as Hear asks for. It does not check them.
func (r *Record) Convinces(i *wire.Introduction) bool {
	return len(i.Signature.All()) >= needed(r.known.Load().key, i.Signature.Epoch)
}

// Unconfirmed reports whether the seats rest on a word that most sealers have not signed.
func (r *Record) Unconfirmed() bool {
	word := r.Introduction()
	return word != nil && !r.Convinces(word)
}

func needed(key *verify.RegistryKey, epoch uint64) int {
	return min(len(key.Sealers(epoch)), wire.MaxSealers)/2 + 1
}

// Refutes reports whether a log is not the registry's: it lacks a succession, and has gone on
// past that, or to other seats. The log has so many successions, and has sealed the epoch.
func (r *Record) Refutes(successions int, epoch uint64, seats []wire.PeerInfo) bool {
	k := r.known.Load()
	all := k.key.Successions()
	return successions < len(all) && (epoch > all[successions].Epoch || k.since >= all[successions].Epoch && !extends(k.seats, seats))
}

// extends reports whether later can have followed earlier in one log.
func extends(later, earlier []wire.PeerInfo) bool {
	return slices.EqualFunc(earlier, later[:min(len(later), len(earlier))], func(a, b wire.PeerInfo) bool { return a == b || a.Tenure < b.Tenure })
}

func seatOf(key *verify.RegistryKey, signer ed25519.PrivateKey) int {
	return slices.IndexFunc(key.Sealers(wire.NoEpoch), func(k ed25519.PublicKey) bool { return k.Equal(signer.Public()) })
}

// Sign returns a sealer's word for seats, which must reflect exactly the successions of key. It
// returns nil if they are the founding seats, which every process knows, or if the sealer has none of them.
func Sign(key *verify.RegistryKey, seats []wire.PeerInfo, signer ed25519.PrivateKey) *wire.Introduction {
	seat := seatOf(key, signer)
	if seat < 0 || wire.Tenures(seats) == nil {
		return nil
	}
	epoch := lastSuccession(key)
	by := wire.Signature{Sealer: uint8(seat), Bytes: [ed25519.SignatureSize]byte(ed25519.Sign(signer, text(key, epoch, seats)))}
	return &wire.Introduction{RegistryKey: key.Bytes(), Sealers: seats, Signature: wire.SeatsSignature{Epoch: epoch, By: by}}
}

// Signable reports whether a successor may sign a word's seats in turn: they reflect all
// the successions of its key, and those make the successor a sealer.
func Signable(i *wire.Introduction, successor ed25519.PublicKey) bool {
	key, err := verify.ParseRegistryKey(i.RegistryKey)
	return err == nil && lastSuccession(key) == i.Signature.Epoch && seated(key, wire.NoEpoch, successor)
}

func lastSuccession(key *verify.RegistryKey) (epoch uint64) {
	if past := key.Successions(); len(past) > 0 {
		epoch = past[len(past)-1].Epoch
	}
	return epoch
}

// text returns what is signed. No checkpoint or succession starts as it does.
func text(key *verify.RegistryKey, epoch uint64, seats []wire.PeerInfo) []byte {
	return codec.Append([]byte("seats of "+key.Fingerprint()+"\n"), codec.Func(func(c *codec.C) {
		codec.Uint(c, &epoch)
		codec.List(c, &seats)
	}))
}

// Hear takes another's word if it is later than the record's and has enough signatures, and does nothing if it is nil.
// Of the record's own seats it gathers the signatures. An error says why the word is not believed.
func (r *Record) Hear(i *wire.Introduction) error { return r.take(i, false) }

// Recall is Hear for a word from the process's own log or folder, for which one signature is enough.
func (r *Record) Recall(i *wire.Introduction) error { return r.take(i, true) }

func (r *Record) take(i *wire.Introduction, own bool) error {
	if i == nil {
		return nil
	}
	shown, err := verify.ParseRegistryKey(i.RegistryKey)
	if err != nil {
		return err
	}
	return r.hear(shown.Successions(), i.Sealers, i.Signature, own)
}

// HearRoot takes the successions in a signed root, which prove themselves. It ignores one that is none.
func (r *Record) HearRoot(signedRoot []byte) {
	if root, err := verify.ParseSignedRoot(signedRoot); err == nil {
		r.hearing.Lock()
		defer r.hearing.Unlock()
		_, _ = r.follow(root.Successions)
	}
}

// follow is called with hearing held.
func (r *Record) follow(chain []verify.Succession) (_ *known, err error) {
	k := *r.known.Load()
	log := k.key.Log()
	if k.key, err = k.key.Follow(chain); err == nil && k.key.Log() != log {
		err = ErrHandedOver
	} else if err == nil {
		r.known.Store(&k)
	}
	return &k, err
}

// HearNotice is Hear for the seats in a notice. It costs little while they stay the same.
func (r *Record) HearNotice(n *wire.Notice) error {
	if n.Seats == nil {
		return nil
	}
	var seats []wire.PeerInfo
	for _, p := range n.Peers {
		if p.ID.IsSealer() {
			seats = append(seats, p)
		}
	}
	if word := r.Introduction(); word != nil && word.Signature.Epoch == n.Seats.Epoch && slices.Equal(word.Sealers, seats) {
		return nil
	}
	root, err := verify.ParseSignedRoot(n.SignedRoot)
	if err != nil {
		return err
	}
	return r.hear(root.Successions, seats, *n.Seats, false)
}

func (r *Record) hear(chain []verify.Succession, seats []wire.PeerInfo, signature wire.SeatsSignature, own bool) error {
	r.hearing.Lock()
	defer r.hearing.Unlock()
	old, err := r.follow(chain)
	if err != nil {
		return err
	}
	key, epoch := old.key, signature.Epoch
	// Only a succession makes a seat, and that takes most sealers.
	shared := min(len(old.seats), len(seats))
	if len(seats) != len(key.Sealers(signature.Epoch)) || !slices.EqualFunc(old.seats[:shared], seats[:shared], func(a, b wire.PeerInfo) bool { return a.ID == b.ID }) ||
		!numbered(seats, shared) {
		return errors.New("those are not this registry's seats")
	}
	good := slices.DeleteFunc(signature.All(), func(s wire.Signature) bool {
		signer := signerOf(key, epoch, s)
		return !seated(key, wire.NoEpoch, signer) || !ed25519.Verify(signer, text(key, epoch, seats), s.Bytes[:])
	})
	if len(good) == 0 {
		return errors.New("no present sealer has signed those seats")
	}
	var had []wire.Signature
	if old.word != nil && old.word.Signature.Epoch == epoch && slices.Equal(old.seats, seats) {
		had = old.word.Signature.All()
	}
	enough := needed(key, epoch)
	good = distinct(slices.Concat(had, good), enough)
	if len(good) <= len(had) || had == nil && (!own && len(good) < enough || !old.yields(epoch, seats, len(good) >= enough)) {
		return nil
	}
	signature = wire.SeatsSignature{Epoch: epoch, By: good[0]}
	copy(signature.Also[:], good[1:])
	r.known.Store(&known{key, seats, max(old.since, epoch), &wire.Introduction{RegistryKey: key.Bytes(), Sealers: seats, Signature: signature}})
	return nil
}

// yields reports whether k gives way to seats that reflect the successions up to an epoch.
// ofMost says that most sealers have signed those.
func (k *known) yields(epoch uint64, seats []wire.PeerInfo, ofMost bool) bool {
	if k.word == nil {
		return extends(seats, k.seats)
	}
	last := k.word.Signature
	// A signer that has missed a retirement may have had its log from the retired sealer. But a folder of an earlier
	// release has true seats without their successions, and only a word of most is sure to be later than that.
	return epoch >= last.Epoch && extends(seats, k.seats) || epoch > last.Epoch && ofMost
}

// distinct returns the first signature of each sealer, up to a limit.
func distinct(all []wire.Signature, limit int) (some []wire.Signature) {
	for _, s := range all {
		if len(some) < limit && !slices.ContainsFunc(some, func(other wire.Signature) bool { return other.Sealer == s.Sealer }) {
			some = append(some, s)
		}
	}
	return some
}

// numbered reports whether the seats from an index on have the names that added ones are given.
func numbered(seats []wire.PeerInfo, from int) bool {
	for i := from; i < len(seats); i++ {
		if seats[i].ID != wire.Sealer(i+1) || i >= wire.MaxSealers {
			return false
		}
	}
	return true
}

// signerOf returns the key that s claims to be by, or nil.
func signerOf(key *verify.RegistryKey, epoch uint64, s wire.Signature) ed25519.PublicKey {
	if sealers := key.Sealers(epoch); int(s.Sealer) < len(sealers) {
		return sealers[s.Sealer]
	}
	return nil
}

func seated(key *verify.RegistryKey, epoch uint64, signer ed25519.PublicKey) bool {
	return slices.ContainsFunc(key.Sealers(epoch), func(k ed25519.PublicKey) bool { return k.Equal(signer) })
}
