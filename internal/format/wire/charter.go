package wire

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/verify"
)

// This file holds what a backup needs of the sealers' log beside the roots.

func init() { register(215, &CharterRequest{}, &SignedCharter{}, &CharterRelay{}) }

// A Charter is what operators have decided about a registry, and a restored one must keep.
type Charter struct {
	RegistryKey []byte // with every succession
	OpeningKey  Hash   // of its manifest

	PageRecords   int
	EpochInterval time.Duration
	WindowEpochs  uint64
	Merges        bool
	Retention     Retention

	Revoked   []Revocation
	Unsigned  [][]byte // the certificates whose writes need no signature
	Histories Histories

	RecoveryKeys []ed25519.PublicKey
}

// Hash returns the SHA-256 of the charter's encoding.
func (r *Charter) Hash() Hash { return sha256.Sum256(codec.Append(nil, r)) }

// ErrOtherCharter means that a charter names other founders.
var ErrOtherCharter = errors.New("the charter is another registry's")

// Follow returns key with the charter's successions.
func (r *Charter) Follow(key *verify.RegistryKey) (*verify.RegistryKey, error) {
	named, err := verify.ParseRegistryKey(r.RegistryKey)
	if err != nil {
		return nil, err
	} else if named.Fingerprint() != key.Fingerprint() {
		return nil, ErrOtherCharter
	}
	return key.Follow(named.Successions())
}

// Walk implements codec.Walker.
func (r *Charter) Walk(c *codec.C) {
	c.Version(1)
	c.Bytes(&r.RegistryKey)
	r.OpeningKey.Walk(c)
	codec.Int(c, &r.PageRecords)
	codec.Int(c, &r.EpochInterval)
	codec.Uint(c, &r.WindowEpochs)
	c.Bool(&r.Merges)
	r.Retention.Walk(c)
	codec.List(c, &r.Revoked)
	codec.Each(c, &r.Unsigned, (*codec.C).Bytes)
	r.Histories.Walk(c)
	WalkKeys(c, &r.RecoveryKeys)
}

// A CharterRequest asks a sealer to sign the Charter as it has it, which must be as of an epoch or later.
type CharterRequest struct {
	Epoch uint64
	// Have is the hash of the one that the sender has. If that still holds, the reply is empty.
	Have Hash
}

// Walk implements codec.Walker.
func (r *CharterRequest) Walk(c *codec.C) {
	codec.Uint(c, &r.Epoch)
	r.Have.Walk(c)
}

// A CharterRelay asks a sealer to put a CharterRequest to another, which the sender cannot reach.
type CharterRelay struct {
	To Peer
	CharterRequest
}

// Walk implements codec.Walker.
func (r *CharterRelay) Walk(c *codec.C) {
	codec.Uint(c, &r.To)
	r.CharterRequest.Walk(c)
}

// A SignedCharter has the word of an epoch's sealers that a Charter held at some time since that epoch.
type SignedCharter struct {
	Epoch      uint64
	Text       []byte // an encoded Charter
	Signatures []Signature
	// Appointment has the signatures for its recovery keys, by the last sealers of its registry key.
	Appointment []Signature
}

// Walk implements codec.Walker.
func (s *SignedCharter) Walk(c *codec.C) {
	codec.Uint(c, &s.Epoch)
	c.Bytes(&s.Text)
	codec.List(c, &s.Signatures)
	codec.List(c, &s.Appointment)
}

// Message returns what the sealers sign. Its first line keeps it from passing for anything else that they do.
func (s *SignedCharter) Message(key *verify.RegistryKey) []byte {
	return fmt.Appendf(nil, "shardroot charter 1\n%s\n%d\n%x\n", key.OriginAt(s.Epoch), s.Epoch, sha256.Sum256(s.Text))
}

// Sign adds a sealer's signatures of the charter that is its Text. They are sound only for a state that is committed.
func (s *SignedCharter) Sign(charter *Charter, private ed25519.PrivateKey) error {
	key, err := verify.ParseRegistryKey(charter.RegistryKey)
	if err != nil {
		return err
	}
	seat := slices.IndexFunc(key.Sealers(s.Epoch), func(k ed25519.PublicKey) bool { return k.Equal(private.Public()) })
	if seat < 0 {
		return rootlog.ErrNotSealer
	}
	s.Signatures = append(s.Signatures, Signature{Sealer: uint8(seat), Bytes: [ed25519.SignatureSize]byte(ed25519.Sign(private, s.Message(key)))})
	if signature, err := rootlog.SignAppointment(key, private, charter.RecoveryKeys); err == nil && len(charter.RecoveryKeys) > 0 {
		s.Appointment = append(s.Appointment, Signature(signature))
	}
	return nil
}

// Join adds those of another's signatures that are sound, and that s lacks. The other must have the same Text.
func (s *SignedCharter) Join(other *SignedCharter, key *verify.RegistryKey) error {
	charter := new(Charter)
	if err := codec.Decode(s.Text, charter); err != nil {
		return err
	}
	key, err := charter.Follow(key)
	if err != nil {
		return err
	}
	own, _ := verify.ParseRegistryKey(charter.RegistryKey) // It has just passed.
	s.Signatures = withSound(s.Signatures, other.Signatures, key.Sealers(s.Epoch), s.Message(key))
	s.Appointment = withSound(s.Appointment, other.Appointment, own.Sealers(math.MaxUint64), own.AppointmentText(charter.RecoveryKeys))
	return nil
}

func withSound(all, more []Signature, sealers []ed25519.PublicKey, text []byte) []Signature {
	for _, s := range more[:min(len(more), len(sealers))] {
		if int(s.Sealer) < len(sealers) && !slices.ContainsFunc(all, func(had Signature) bool { return had.Sealer == s.Sealer }) &&
			ed25519.Verify(sealers[s.Sealer], text, s.Bytes[:]) {
			all = append(all, s)
		}
	}
	return all
}

// inOrder returns signatures as package verify takes them.
func inOrder(signatures []Signature) (sorted []verify.Signature) {
	for _, s := range signatures {
		sorted = append(sorted, verify.Signature(s))
	}
	return rootlog.Sorted(sorted)
}

// Appointed returns the Appointment as a hand-over has it.
func (s *SignedCharter) Appointed() []verify.Signature { return inOrder(s.Appointment) }

// Check returns the Charter if most sealers have signed it, and for any recovery keys in it. It follows its successions.
func (s *SignedCharter) Check(key *verify.RegistryKey) (*Charter, error) {
	charter := new(Charter)
	if err := codec.Decode(s.Text, charter); err != nil {
		return nil, err
	}
	key, err := charter.Follow(key)
	if err != nil {
		return nil, err
	} else if err := key.CheckSigned(s.Epoch, s.Message(key), inOrder(s.Signatures)); err != nil {
		return nil, fmt.Errorf("too few sealers have signed the charter: %w", err)
	} else if len(charter.RecoveryKeys) == 0 {
		return charter, nil
	}
	own, _ := verify.ParseRegistryKey(charter.RegistryKey) // It has just passed.
	if err := own.CheckAppointment(charter.RecoveryKeys, s.Appointed()); err != nil {
		return nil, err
	}
	return charter, nil
}
