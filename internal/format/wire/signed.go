package wire

import (
	"bytes"

	"github.com/shardroot/shardroot/internal/format/codec"
)

// This file holds the bytes that show who made a write. Package signing makes and
// checks them, and docs/signed-writes.md specifies them.

const (
	// MaxGroupDepth lets one signature cover 4,096 writes.
	MaxGroupDepth = 12
	// GroupHashBytes is the length of a hash in a group's tree.
	GroupHashBytes = 16

	maxPathBytes = MaxGroupDepth * GroupHashBytes
)

// A Signer is a publisher's certificate, and the key that signs its writes.
type Signer struct {
	Certificate []byte // in DER
	// Key is an Ed25519 key, and Voucher is the signature on it of the certificate's
	// own key. Without a Voucher the writes are unsigned.
	Key     [32]byte
	Voucher []byte

	checked any
}

// SetChecked has a checker's own copy lead to what that found, which spares a search for each write. It is not sent.
func (s *Signer) SetChecked(found any) { s.checked = found }

// Checked returns that, or nil.
func (s *Signer) Checked() any { return s.checked }

// Equal reports whether two signers have the same bytes.
func (s *Signer) Equal(other *Signer) bool {
	return s.Key == other.Key && bytes.Equal(s.Certificate, other.Certificate) && bytes.Equal(s.Voucher, other.Voucher)
}

// Walk implements codec.Walker.
func (s *Signer) Walk(c *codec.C) {
	c.Bytes(&s.Certificate)
	c.Fixed(s.Key[:])
	c.Bytes(&s.Voucher)
}

// A Group is one signature on the root of a hash tree, whose leaves are writes.
// The root itself is not sent, since each write's path leads to it.
type Group struct {
	Signer    *Signer
	Salt      [GroupHashBytes]byte
	Depth     uint8
	Signature [64]byte
	// Deadline is the last beat by whose epochs a batch may judge the writes (R17). Zero leaves that to their ids' life.
	Deadline uint64
}

// deadlineBit is added to a group's depth if a deadline follows.
const deadlineBit = 64

// Allows reports whether a batch that is judged in the given beat may have the group's writes.
func (g *Group) Allows(beat uint64) bool { return g.Deadline == 0 || beat <= g.Deadline }

func (g *Group) walkDepthAndDeadline(c *codec.C) {
	depth := g.Depth
	if g.Deadline != 0 {
		depth |= deadlineBit
	}
	if codec.Uint(c, &depth); c.Decoding() {
		g.Depth = depth &^ deadlineBit
	}
	if depth&deadlineBit != 0 {
		if codec.Uint(c, &g.Deadline); g.Deadline == 0 {
			c.Fail("a deadline is zero")
		}
	}
}

// A WriteProof leads from one write to the root that its Group signs.
type WriteProof struct {
	Group *Group
	Index uint16 // of its leaf
	Path  []byte // Group.Depth hashes, from the leaf's sibling upward
}

// A ProofMeter adds up at least as many bytes as a run of proofs takes when encoded.
type ProofMeter struct {
	Bytes int
	last  *Signer
}

// Add counts the next proof.
func (m *ProofMeter) Add(p *WriteProof) {
	const groupBytes = 112 // with the numbers around it
	if m.Bytes += len(p.Path) + groupBytes; p.Group.Signer != m.last {
		m.last = p.Group.Signer
		m.Bytes += len(m.last.Certificate) + len(m.last.Key) + len(m.last.Voucher)
	}
}

// A ProofCodec walks the proofs of one message. Many of them share a group, and
// many groups a signer, so each of those is spelled out only at its first use. The paths
// of neighbouring leaves differ only near the leaves, so each is told from the one before.
type ProofCodec struct {
	groups  shared[Group]
	signers shared[Signer]
	path    []byte // of the last proof
}

// Walk walks the message's next proof.
func (pc *ProofCodec) Walk(c *codec.C, p *WriteProof) {
	pc.walkGroup(c, &p.Group)
	codec.Uint(c, &p.Index)
	// A few bytes repeat a whole path, so without a bound a small message could fill megabytes.
	if c.BytesAfter(&p.Path, pc.path); c.Decoding() && len(p.Path) > maxPathBytes {
		c.Fail("a path is longer than any group is deep")
	}
	pc.path = p.Path
}

func (pc *ProofCodec) walkGroup(c *codec.C, group **Group) {
	if pc.groups.walk(c, group) {
		g := *group
		if pc.signers.walk(c, &g.Signer) {
			g.Signer.Walk(c)
		}
		c.Fixed(g.Salt[:])
		g.walkDepthAndDeadline(c)
		c.Fixed(g.Signature[:])
	}
}

// shared numbers the values that a message refers to, in order of first use.
// Many messages have only one, and most references repeat the one before.
type shared[T any] struct {
	count, lastNumber uint32
	first, last       *T
	later             []*T          // when decoding
	numbers           map[*T]uint32 // of the later ones, when encoding
}

// walk walks the number of *v, and reports whether the value itself must follow.
func (s *shared[T]) walk(c *codec.C, v **T) (isNew bool) {
	before := s.count
	if c.Decoding() {
		var number uint32
		if codec.Uint(c, &number); number > s.count {
			c.Fail("a reference to a later value")
		}
		*v = s.valueOf(number)
	} else {
		if *v != s.last {
			s.last, s.lastNumber = *v, s.numberOf(*v)
		}
		codec.Uint(c, &s.lastNumber)
	}
	return s.count > before
}

func (s *shared[T]) valueOf(number uint32) *T {
	switch {
	case s.count == 0:
		s.first, s.count = new(T), 1
		return s.first
	case number == 0:
		return s.first
	case number < s.count:
		return s.later[number-1]
	}
	s.later, s.count = append(s.later, new(T)), s.count+1
	return s.later[len(s.later)-1]
}

func (s *shared[T]) numberOf(v *T) uint32 {
	if s.count == 0 {
		s.first, s.count = v, 1
	}
	number, known := s.numbers[v]
	if !known && v != s.first {
		if s.numbers == nil {
			s.numbers = map[*T]uint32{}
		}
		number, s.numbers[v], s.count = s.count, s.count, s.count+1
	}
	return number
}
