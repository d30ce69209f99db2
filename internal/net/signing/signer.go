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

// Sign sets the Proof of each write. A node verifies one signature for each call
// that it gets writes of, so the more that are signed together the better.
func (s *Signer) Sign(writes []*wire.Write) { sign(s, writes) }

// SignTxns is Sign for transactions. Cut their parts afterwards, so that each has the Proof.
func (s *Signer) SignTxns(txns []*wire.Txn) { sign(s, txns) }

func sign[L wire.Leaf](s *Signer, writes []L) {
	for group := range slices.Chunk(writes, 1<<wire.MaxGroupDepth) {
		var salt treeHash
		_, _ = rand.Read(salt[:]) // It never fails.
		signGroup(s, group, salt)
	}
}

// SignGroup is Sign for 1 to 4,096 writes, with a salt that nobody could foresee.
func (s *Signer) SignGroup(writes []*wire.Write, salt [wire.GroupHashBytes]byte) {
	signGroup(s, writes, salt)
}

// SignTxnGroup is SignGroup for transactions.
func (s *Signer) SignTxnGroup(txns []*wire.Txn, salt [wire.GroupHashBytes]byte) {
	signGroup(s, txns, salt)
}

func signGroup[L wire.Leaf](s *Signer, writes []L, salt treeHash) {
	g := &wire.Group{Signer: &s.public, Salt: salt, Depth: uint8(bits.Len(uint(len(writes) - 1)))}
	root := plant(g, writes)
	g.Signature = [ed25519.SignatureSize]byte(ed25519.Sign(s.key, appendGroupMessage(nil, &s.registry, g, &root)))
}

// Unsigned returns the proof of a write that came without a signature, from a
// connection with the given certificate. It shows only what its sender claims.
func Unsigned(certificate []byte) wire.WriteProof {
	return wire.WriteProof{Group: &wire.Group{Signer: &wire.Signer{Certificate: certificate}}}
}
