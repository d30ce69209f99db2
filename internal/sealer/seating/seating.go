// Package seating decides whose word a process takes on who the sealers are, and where.
//
// A word is signed by the sealer that read it in its log, and keeps that signature when others pass
// it on. Present sealers tell the truth, but perhaps late. Each change of a seat raises its tenure, and no seat ends, so of two
// true words one extends the other, and that one is kept.
//
// A retired sealer may say anything, and a process that has missed its retirement cannot tell.
// But its word lapses as soon as another shows that retirement, and is refused from then on.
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

// ErrMisled means that a word was taken, and has shown the one before it to be false. Whoever
// was in those seats may have told other lies, so the process should save its record and start again.
var ErrMisled = errors.New("a retired sealer had told this process of false seats; it has recorded the true ones, and must be started again")

// A Record has the latest seats that a process has heard of. It is safe for concurrent use.
type Record struct {
	hearing sync.Mutex
	known   atomic.Pointer[known]
}

type known struct {
	key   *verify.RegistryKey
	seats []wire.PeerInfo
	word  *wire.Introduction // nil while the seats are those of the settings
}

// New returns the record of a process that has only its settings.
func New(settings *wire.Settings) (*Record, error) {
	key, err := verify.ParseRegistryKey(settings.RegistryKey)
	if err != nil {
		return nil, err
	}
	r := new(Record)
	r.known.Store(&known{key: key, seats: settings.Sealers})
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

// Hear takes a word if it is later than the record's, and does nothing if it is nil. Any
// error but ErrMisled says why the word is not believed.
func (r *Record) Hear(i *wire.Introduction) error {
	if i == nil {
		return nil
	}
	shown, err := verify.ParseRegistryKey(i.RegistryKey)
	if err != nil {
		return err
	}
	return r.hear(shown.Successions(), i.Sealers, i.Signature)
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
	return r.hear(root.Successions, seats, *n.Seats)
}

func (r *Record) hear(chain []verify.Succession, seats []wire.PeerInfo, signature wire.SeatsSignature) error {
	r.hearing.Lock()
	defer r.hearing.Unlock()
	old := r.known.Load()
	key, err := old.key.Follow(chain)
	if err != nil {
		return err
	}
	// Only a succession makes a seat, and that takes most sealers.
	shared := min(len(old.seats), len(seats))
	if len(seats) != len(key.Sealers(signature.Epoch)) || !slices.EqualFunc(old.seats[:shared], seats[:shared], func(a, b wire.PeerInfo) bool { return a.ID == b.ID }) ||
		!numbered(seats, shared) {
		return errors.New("those are not this registry's seats")
	}
	signer := signerOf(key, signature)
	if !seated(key, wire.NoEpoch, signer) || !ed25519.Verify(signer, text(key, signature.Epoch, seats), signature.By.Bytes[:]) {
		return errors.New("no present sealer has signed those seats")
	}
	extends := slices.EqualFunc(old.seats, seats[:shared], func(a, b wire.PeerInfo) bool { return a == b || a.Tenure < b.Tenure })
	later := extends
	if old.word != nil {
		last := old.word.Signature
		lapsed := !seated(key, max(last.Epoch, signature.Epoch), signerOf(old.key, last))
		// A signer that has missed a retirement may have had its log from the retired sealer.
		later = lapsed || extends && (signature.Epoch > last.Epoch || signature.Epoch == last.Epoch && !slices.Equal(old.seats, seats))
	}
	if !later {
		return nil
	}
	r.known.Store(&known{key, seats, &wire.Introduction{RegistryKey: key.Bytes(), Sealers: seats, Signature: signature}})
	if !extends {
		return ErrMisled
	}
	return nil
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
func signerOf(key *verify.RegistryKey, s wire.SeatsSignature) ed25519.PublicKey {
	if sealers := key.Sealers(s.Epoch); int(s.By.Sealer) < len(sealers) {
		return sealers[s.By.Sealer]
	}
	return nil
}

func seated(key *verify.RegistryKey, epoch uint64, signer ed25519.PublicKey) bool {
	return slices.ContainsFunc(key.Sealers(epoch), func(k ed25519.PublicKey) bool { return k.Equal(signer) })
}
