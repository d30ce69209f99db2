package wire

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/verify"
)

// This file holds what a backup needs of the sealers' log beside the roots.

func init() { register(215, &CharterRequest{}, &SignedCharter{}) }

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

// A SignedCharter has the word of an epoch's sealers that a Charter held at some time since that epoch.
type SignedCharter struct {
	Epoch      uint64
	Text       []byte // an encoded Charter
	Signatures []Signature
}

// Walk implements codec.Walker.
func (s *SignedCharter) Walk(c *codec.C) {
	codec.Uint(c, &s.Epoch)
	c.Bytes(&s.Text)
	codec.List(c, &s.Signatures)
}

// Message returns what the sealers sign. Its first line keeps it from passing for anything else that they do.
func (s *SignedCharter) Message(key *verify.RegistryKey) []byte {
	return fmt.Appendf(nil, "shardroot charter 1\n%s\n%d\n%x\n", key.Origin(), s.Epoch, sha256.Sum256(s.Text))
}

// Check returns the Charter if most sealers have signed it. It follows any successions in it.
func (s *SignedCharter) Check(key *verify.RegistryKey) (*Charter, error) {
	charter := new(Charter)
	if err := codec.Decode(s.Text, charter); err != nil {
		return nil, err
	}
	named, err := verify.ParseRegistryKey(charter.RegistryKey)
	if err == nil {
		key, err = key.Follow(named.Successions())
	}
	if err != nil {
		return nil, err
	}
	sealers, message, signed := key.Sealers(s.Epoch), s.Message(key), map[uint8]bool{}
	for _, signature := range s.Signatures[:min(len(s.Signatures), 2*MaxSealers)] {
		if int(signature.Sealer) < len(sealers) && ed25519.Verify(sealers[signature.Sealer], message, signature.Bytes[:]) {
			signed[signature.Sealer] = true
		}
	}
	if len(signed) <= len(sealers)/2 {
		return nil, errors.New("too few sealers have signed the charter")
	}
	return charter, nil
}
