package wire

import (
	"crypto/ed25519"
	"crypto/sha256"
	"slices"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/sys/spare"
)

// This file lets nodes pass notices on to one that has started while no sealer is up. A root binds only each
// shard's range and commitment. A replica also goes by the cut's position and holders, so a sealer signs those.

func init() { register(170, &WantHearsay{}, &Hearsay{}) }

// NoticesPerSignature is how many notices share a signature, which costs more than to make and hash one.
const NoticesPerSignature = 8

// A NoticeSignature is one sealer's signature of the digests of a few notices.
type NoticeSignature struct {
	Digests []Hash
	Signer  [ed25519.PublicKeySize]byte
	Bytes   [ed25519.SignatureSize]byte
}

// Walk implements codec.Walker.
func (s *NoticeSignature) Walk(c *codec.C) {
	codec.List(c, &s.Digests)
	c.Fixed(s.Signer[:])
	c.Fixed(s.Bytes[:])
}

// text returns what is signed. Nothing else that a sealer signs starts as it does.
func (s *NoticeSignature) text(origin string) []byte {
	text := []byte("notices of " + origin + "\n")
	for _, digest := range s.Digests {
		text = append(text, digest[:]...)
	}
	return text
}

// Signed returns n with only what a signature covers: its root, and the fields that say what the node holds.
func (n *Notice) Signed() *Notice {
	return &Notice{
		Boot: n.Boot, Epoch: n.Epoch, SignedRoot: n.SignedRoot, Interims: n.Interims, WindowInterims: n.WindowInterims,
		Archives: n.Archives, Shards: n.Shards, Lineage: n.Lineage, Peers: n.Peers, Pins: n.Pins, MapVersion: n.MapVersion, Signature: n.Signature,
	}
}

var digestBuffers spare.List[[]byte]

func (n *Notice) digest() Hash {
	signed := n.Signed()
	signed.SignedRoot, signed.Signature = nil, nil // The root has signatures of its own.
	buffer := digestBuffers.Get()
	defer digestBuffers.Put(buffer)
	*buffer = codec.Append((*buffer)[:0], signed)
	return sha256.Sum256(*buffer)
}

// SignNotices gives some notices of the registry with the given origin one signature.
func SignNotices(origin string, signer ed25519.PrivateKey, notices []*Notice) {
	s := &NoticeSignature{Signer: [ed25519.PublicKeySize]byte(signer.Public().(ed25519.PublicKey))}
	for _, n := range notices {
		s.Digests, n.Signature = append(s.Digests, n.digest()), s
	}
	copy(s.Bytes[:], ed25519.Sign(signer, s.text(origin)))
}

// SignedBy reports whether one of the given sealers has signed n. It does not check the root.
func (n *Notice) SignedBy(origin string, sealers []ed25519.PublicKey) bool {
	s := n.Signature
	return s != nil && slices.ContainsFunc(sealers, func(key ed25519.PublicKey) bool { return key.Equal(ed25519.PublicKey(s.Signer[:])) }) &&
		ed25519.Verify(s.Signer[:], s.text(origin), s.Bytes[:]) && slices.Contains(s.Digests, n.digest())
}

// WantHearsay asks a node for its newest notices. The sender has had none from a sealer since it started.
type WantHearsay struct {
	Stamp Hash // of the last Hearsay from that node
	// Missed lists the shards of which the sender has logged batches that may have been sealed without its knowing.
	Missed []uint32
}

// Walk implements codec.Walker.
func (w *WantHearsay) Walk(c *codec.C) {
	w.Stamp.Walk(c)
	codec.Each(c, &w.Missed, codec.Uint[uint32])
}

// Hearsay answers a WantHearsay.
type Hearsay struct {
	// Stamp names the sender's notices. They are left out if the receiver has said that it has them.
	Stamp   Hash
	Notices []Notice
	Proven  []Proven // for the shards that were asked about
}

// Walk implements codec.Walker.
func (h *Hearsay) Walk(c *codec.C) {
	h.Stamp.Walk(c)
	codec.List(c, &h.Notices)
	codec.List(c, &h.Proven)
}

// Proven says that a node can prove a shard at each pin and each epoch of the window from Epoch on.
type Proven struct {
	Shard uint32
	Epoch uint64
}

// Walk implements codec.Walker.
func (p *Proven) Walk(c *codec.C) {
	codec.Uint(c, &p.Shard)
	codec.Uint(c, &p.Epoch)
}
