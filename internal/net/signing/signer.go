package signing

import (
	"crypto/ed25519"
	"crypto/rand"
	"math/bits"
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
)

// A Signer signs writes for one publisher. It is safe for concurrent use.
type Signer struct {
	registry wire.Hash
	key      ed25519.PrivateKey
	public   wire.Signer
}

// NewSigner reads an authority's certificate and a publisher's pki.KeyPair.PEM.
//
// Certificates have P-256 keys, which every TLS client takes, but Ed25519 signatures
// can be verified in batches. So the certificate's key vouches for an Ed25519 key.
// That key is derived from it, which leaves a publisher only one secret to keep.
func NewSigner(authority, keyPair []byte) (*Signer, error) {
	root, err := pki.ParseCertificate(authority)
	if err != nil {
		return nil, err
	}
	cert, err := pki.ParseCertificate(keyPair)
	if err != nil {
		return nil, err
	}
	key, err := pki.ParseKey(keyPair)
	if err != nil {
		return nil, err
	}
	seed, err := key.Derive(voucherTag, ed25519.SeedSize)
	if err != nil {
		return nil, err
	}
	s := &Signer{registry: pki.Fingerprint(root), key: ed25519.NewKeyFromSeed(seed)}
	s.public = wire.Signer{Certificate: cert.Raw, Key: [32]byte(s.key.Public().(ed25519.PublicKey))}
	s.public.Voucher, err = key.Sign(voucherMessage(&s.public.Key))
	return s, err
}

// NewID returns a request id that only s can sign. No other write with the same content may have both its arguments.
func (s *Signer) NewID(epoch uint64, random [8]byte) wire.RequestID {
	id := wire.RequestID{Epoch: epoch, Bound: true}
	copy(id.Nonce[copy(id.Nonce[:], s.public.Key[:wire.OwnerBytes]):], random[:])
	return id
}

// Owns reports whether id is bound to the write key of s.
func (s *Signer) Owns(id wire.RequestID) bool { return owns(&s.public, &id) }

func owns(s *wire.Signer, id *wire.RequestID) bool {
	return id.Bound && [wire.OwnerBytes]byte(id.Nonce[:]) == [wire.OwnerBytes]byte(s.Key[:])
}

// SignUntil sets the Proof of each write, which is good until the given beat. A node verifies one
// signature for each call that it gets writes of, so the more that are signed together the better.
func (s *Signer) SignUntil(deadline uint64, writes []*wire.Write) { sign(s, deadline, writes) }

// SignTxnsUntil is SignUntil for transactions. Cut their parts afterwards, so that each has the Proof.
func (s *Signer) SignTxnsUntil(deadline uint64, txns []*wire.Txn) { sign(s, deadline, txns) }

// Sign is SignUntil without a deadline, for ids that are not bound. No refusal of such a write can be proven.
func (s *Signer) Sign(writes []*wire.Write) { sign(s, 0, writes) }

// SignTxns is Sign for transactions.
func (s *Signer) SignTxns(txns []*wire.Txn) { sign(s, 0, txns) }

func sign[L wire.Leaf](s *Signer, deadline uint64, writes []L) {
	for group := range slices.Chunk(writes, 1<<wire.MaxGroupDepth) {
		var salt treeHash
		_, _ = rand.Read(salt[:]) // It never fails.
		SignGroup(s, deadline, group, salt)
	}
}

// SignGroup is Sign for 1 to 4,096 writes, with a salt that nobody could foresee.
func (s *Signer) SignGroup(writes []*wire.Write, salt [wire.GroupHashBytes]byte) {
	SignGroup(s, 0, writes, salt)
}

// SignTxnGroup is SignGroup for transactions.
func (s *Signer) SignTxnGroup(txns []*wire.Txn, salt [wire.GroupHashBytes]byte) {
	SignGroup(s, 0, txns, salt)
}

// SignGroup is the methods of that name with a deadline, unless that is zero.
func SignGroup[L wire.Leaf](s *Signer, deadline uint64, writes []L, salt [wire.GroupHashBytes]byte) {
	g := &wire.Group{Signer: &s.public, Salt: salt, Depth: uint8(bits.Len(uint(len(writes) - 1))), Deadline: deadline}
	root := plant(g, writes)
	g.Signature = [ed25519.SignatureSize]byte(ed25519.Sign(s.key, appendGroupMessage(nil, &s.registry, g, &root)))
}

// Unsigned returns the proof of a write that came without a signature, from a
// connection with the given certificate. It shows only what its sender claims.
func Unsigned(certificate []byte) wire.WriteProof {
	return wire.WriteProof{Group: &wire.Group{Signer: &wire.Signer{Certificate: certificate}}}
}
