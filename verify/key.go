package verify

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/codec"
)

const (
	keyMagic        = "shardroot key 1\n"
	successionMagic = "shardroot succession 1\n"
)

// Limits on a registry key.
const (
	MaxSealers     = 15
	MaxSuccessions = 1024
	maxKeyBytes    = 2 << 20
)

// A RegistryKey is all that a client must get from a source that it trusts: the
// registry's id, radices and verifying key, and the sealers' public keys. It is
// immutable.
type RegistryKey struct {
	params      scheme.Params
	vk          scheme.VerifyingKey
	founders    []ed25519.PublicKey
	successions []Succession
}

// A Succession hands the signing of checkpoints to other sealers. A majority of
// the sealers before it sign it, unless it has a Handover.
type Succession struct {
	Epoch      uint64 // the first epoch whose checkpoint the new sealers sign
	Sealers    []ed25519.PublicKey
	Signatures []Signature
	Handover   *Handover // nil unless it starts a new root log
}

// A Signature is one sealer's.
type Signature struct {
	Sealer uint8 // its index among the sealers entitled to sign
	Bytes  [ed25519.SignatureSize]byte
}

// NewRegistryKey returns the founding key of a registry. Clients use ParseRegistryKey.
func NewRegistryKey(params scheme.Params, vk scheme.VerifyingKey, sealers []ed25519.PublicKey) (*RegistryKey, error) {
	if err := params.Validate(); err != nil {
		return nil, err
	}
	if err := vk.Validate(params.Shape); err != nil {
		return nil, err
	}
	if err := validateSealers(sealers); err != nil {
		return nil, err
	}
	return &RegistryKey{params: params, vk: vk, founders: sealers}, nil
}

// ParseRegistryKey parses and checks the output of [RegistryKey.Bytes].
func ParseRegistryKey(data []byte) (*RegistryKey, error) {
	if len(data) > maxKeyBytes {
		return nil, fmt.Errorf("registry key: over %d bytes", maxKeyBytes)
	}
	var parsed RegistryKey
	if err := codec.Decode(data, codec.Func(parsed.walk)); err != nil {
		return nil, fmt.Errorf("registry key: %w", err)
	}
	key, err := NewRegistryKey(parsed.params, parsed.vk, parsed.founders)
	if err == nil {
		key, err = key.Follow(parsed.successions)
	}
	if err != nil {
		return nil, fmt.Errorf("registry key: %w", err)
	}
	return key, nil
}

// Bytes encodes k with its successions.
func (k *RegistryKey) Bytes() []byte { return codec.Append(nil, codec.Func(k.walk)) }

// ID returns the registry's id.
func (k *RegistryKey) ID() [32]byte { return k.params.ID }

// Params returns the registry's id and radices.
func (k *RegistryKey) Params() scheme.Params { return k.params }

// VerifyingKey returns the G2 points that openings are checked against.
func (k *RegistryKey) VerifyingKey() *scheme.VerifyingKey { return &k.vk }

// Origin returns the first line of the checkpoints of the last root log that k knows,
// which is also the name of each sealer's key in signed notes.
func (k *RegistryKey) Origin() string { return k.OriginAt(k.lastEpoch()) }

// OriginAt is Origin for the checkpoint that ends with an epoch.
func (k *RegistryKey) OriginAt(epoch uint64) string {
	origin := "shardroot/" + hex.EncodeToString(k.params.ID[:])
	if log := LogOf(epoch); log > 0 {
		return fmt.Sprintf("%s/%d", origin, log)
	}
	return origin
}

// lastEpoch returns the first of k's last sealers.
func (k *RegistryKey) lastEpoch() uint64 {
	if n := len(k.successions); n > 0 {
		return k.successions[n-1].Epoch
	}
	return 0
}

// CheckSigned returns nil only if most of an epoch's sealers have signed a text. No sealers have a say in another root log.
func (k *RegistryKey) CheckSigned(epoch uint64, text []byte, signatures []Signature) error {
	if !k.beginsLog(LogOf(epoch)) {
		return fmt.Errorf("no hand-over leads to root log %d", LogOf(epoch))
	}
	return checkMajority(k.Sealers(epoch), text, signatures)
}

// Successions returns the changes of sealers that k knows, oldest first.
func (k *RegistryKey) Successions() []Succession { return slices.Clip(k.successions) }

// Sealers returns who signs the checkpoint that ends with the given epoch, as far as k knows.
func (k *RegistryKey) Sealers(epoch uint64) []ed25519.PublicKey {
	for _, s := range slices.Backward(k.successions) {
		if s.Epoch <= epoch {
			return s.Sealers
		}
	}
	return k.founders
}

// Follow returns k with the successions that it lacks from chain, which starts
// at the registry's founding. It returns k itself if there are none. A client
// that keeps the result no longer believes retired sealers about later epochs.
func (k *RegistryKey) Follow(chain []Succession) (*RegistryKey, error) {
	for i, s := range chain {
		if i < len(k.successions) {
			if known := k.successions[i]; s.Epoch != known.Epoch || !slices.EqualFunc(s.Sealers, known.Sealers, equalKeys) || !s.Handover.hasTermsOf(known.Handover) {
				return nil, invalid("succession %d differs from the one already known", i+1)
			}
			continue
		}
		var err error
		if k, err = k.Succeed(s); err != nil {
			return nil, err
		}
	}
	return k, nil
}

// Succeed returns k with s as its next succession, if its last sealers signed s, or the recovery keys that they appointed.
func (k *RegistryKey) Succeed(s Succession) (*RegistryKey, error) {
	n := len(k.successions)
	if n == MaxSuccessions {
		return nil, invalid("a registry key has at most %d successions", MaxSuccessions)
	}
	if s.Epoch <= k.lastEpoch() || s.Epoch > maxLogSize {
		return nil, invalid("succession %d starts no later than the sealers before it", n+1)
	}
	err := validateSealers(s.Sealers)
	if err == nil && s.Handover != nil {
		err = k.checkHandover(&s)
	} else if err == nil {
		err = k.CheckSigned(s.Epoch, k.SuccessionText(s.Epoch, s.Sealers), s.Signatures)
	}
	if err != nil {
		return nil, invalid("succession %d: %w", n+1, err)
	}
	next := *k
	next.successions = append(k.Successions(), s)
	return &next, nil
}

// SuccessionText returns what k's last sealers sign to give way to sealers from
// the given epoch. It covers the founding key and every succession so far, but
// not their signatures, of which different holders may have different majorities.
func (k *RegistryKey) SuccessionText(epoch uint64, sealers []ed25519.PublicKey) []byte {
	return k.textAfterChain(successionMagic, (&Succession{Epoch: epoch, Sealers: sealers}).walkTerms)
}

func (k *RegistryKey) textAfterChain(magic string, terms func(*codec.C)) []byte {
	history := sha256.Sum256(codec.Append(nil, codec.Func(func(c *codec.C) {
		k.walkFounding(c)
		for i := range k.successions {
			k.successions[i].walkTerms(c)
		}
	})))
	return codec.Append(append([]byte(magic), history[:]...), codec.Func(terms))
}

func equalKeys(a, b ed25519.PublicKey) bool { return bytes.Equal(a, b) }

func validateSealers(sealers []ed25519.PublicKey) error {
	if len(sealers) < 1 || len(sealers) > MaxSealers {
		return fmt.Errorf("a registry has 1 to %d sealers, not %d", MaxSealers, len(sealers))
	}
	for i, s := range sealers {
		if len(s) != ed25519.PublicKeySize || slices.ContainsFunc(sealers[:i], func(o ed25519.PublicKey) bool { return equalKeys(s, o) }) {
			return fmt.Errorf("sealer key %d is not a distinct Ed25519 key", i)
		}
	}
	return nil
}

// checkMajority returns nil if signatures are in ascending order, all good, and
// from more than half of sealers.
func checkMajority(sealers []ed25519.PublicKey, text []byte, signatures []Signature) error {
	if len(signatures) <= len(sealers)/2 {
		return fmt.Errorf("signed by %d of %d sealers", len(signatures), len(sealers))
	}
	for i, s := range signatures {
		if int(s.Sealer) >= len(sealers) || (i > 0 && s.Sealer <= signatures[i-1].Sealer) {
			return fmt.Errorf("signature %d names an unknown sealer, or is out of order", i)
		}
		if !ed25519.Verify(sealers[s.Sealer], text, s.Bytes[:]) {
			return fmt.Errorf("bad signature by the sealer with index %d", s.Sealer)
		}
	}
	return nil
}

func (k *RegistryKey) walk(c *codec.C) {
	k.walkFounding(c)
	walkSuccessions(c, &k.successions)
}

func (k *RegistryKey) walkFounding(c *codec.C) {
	c.Magic(keyMagic)
	c.Fixed(k.params.ID[:])
	codec.Each(c, &k.params.Top, codec.Int[int])
	codec.Each(c, &k.params.Lower, codec.Int[int])
	walkG2(c, &k.vk.B)
	codec.Each(c, &k.vk.A, walkG2)
	walkSealers(c, &k.founders)
}

func walkG2(c *codec.C, q *scheme.G2) {
	raw := q.RawBytes()
	c.Fixed(raw[:])
	if c.Decoding() {
		if _, err := q.SetBytes(raw[:]); err != nil || q.RawBytes() != raw {
			c.Fail("not an uncompressed point of G2")
		}
	}
}

func walkSealers(c *codec.C, sealers *[]ed25519.PublicKey) {
	codec.Each(c, sealers, func(c *codec.C, key *ed25519.PublicKey) {
		if c.Decoding() {
			*key = make([]byte, ed25519.PublicKeySize)
		}
		c.Fixed(*key)
	})
}

// walkTerms starts a hand-over with an empty list of sealers, which every release without hand-overs refuses.
func (s *Succession) walkTerms(c *codec.C) {
	codec.Uint(c, &s.Epoch)
	if s.Handover != nil {
		walkSealers(c, new([]ed25519.PublicKey))
	}
	if walkSealers(c, &s.Sealers); c.Decoding() && len(s.Sealers) == 0 {
		s.Handover = new(Handover)
		walkSealers(c, &s.Sealers)
	}
	if s.Handover != nil {
		s.Handover.walkTerms(c)
	}
}

func walkSuccessions(c *codec.C, successions *[]Succession) {
	codec.Each(c, successions, func(c *codec.C, s *Succession) {
		s.walkTerms(c)
		if len(s.Sealers) == 0 {
			c.Fail("a succession without sealers")
		}
		if walkSignatures(c, &s.Signatures); s.Handover != nil {
			walkSignatures(c, &s.Handover.Appointment)
		}
	})
}

func walkSignatures(c *codec.C, signatures *[]Signature) {
	codec.Each(c, signatures, func(c *codec.C, s *Signature) {
		codec.Uint(c, &s.Sealer)
		c.Fixed(s.Bytes[:])
	})
}
