package page

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/shardroot/shardroot/internal/crypto/scheme"
)

// HashBytes is the length of a hash inside a page. Its 104 bits of collision
// resistance match the curve's strength, and two such hashes and a tag fit in
// one SHA-256 block.
const HashBytes = 26

// A Hash is the start of a SHA-256 digest: a cell's, or an inner node's.
type Hash [HashBytes]byte

// set is *h = *from in two overlapping moves. The compiler would call memmove.
func (h *Hash) set(from *Hash) {
	const move = 16
	*(*[move]byte)(h[:]) = [move]byte(from[:])
	*(*[move]byte)(h[HashBytes-move:]) = [move]byte(from[HashBytes-move:])
}

// The first bytes of the three kinds of hash input.
const (
	cellTag = 0
	nodeTag = 1
	pageTag = "shardroot page 1"
)

// Digest returns the value that a slot holds for p. It is never zero.
func Digest(params scheme.Params, shard, slot uint32, p *Page) scheme.Scalar {
	f := p.forest()
	defer f.Release()
	return TreeDigest(params, shard, slot, p.Cells(), f.Tree(0).Subtree(0, p.Cells()))
}

// TreeDigest returns the digest of a page from the top of its tree.
func TreeDigest(params scheme.Params, shard, slot uint32, cells int, top Hash) scheme.Scalar {
	return scheme.HashToScalar(appendPageInput(make([]byte, 0, 128), &params, shard, slot, cells, &top))
}

func appendPageInput(in []byte, params *scheme.Params, shard, slot uint32, cells int, top *Hash) []byte {
	in = append(append(in, pageTag...), params.ID[:]...)
	in = binary.BigEndian.AppendUint32(in, shard)
	in = binary.BigEndian.AppendUint32(in, slot)
	in = binary.BigEndian.AppendUint32(in, uint32(cells))
	return append(in, top[:]...)
}

const nodeBytes = 1 + 2*HashBytes

// Join returns the hash of an inner node.
func Join(left, right Hash) Hash {
	in := [nodeBytes]byte{nodeTag}
	(*Hash)(in[1:]).set(&left)
	(*Hash)(in[1+HashBytes:]).set(&right)
	return hash(in[:])
}

// cellFixedBytes is the length of a leaf's input without its key and fences.
const cellFixedBytes = 1 + sha256.Size + 5*2

// Hash returns the hash of c as a leaf.
func (c *Cell) Hash() Hash {
	return hash(c.appendInput(make([]byte, 0, cellFixedBytes+3*MaxKeyBytes)))
}

func (c *Cell) appendInput(in []byte) []byte {
	in = append(append(in, cellTag), c.ValueHash[:]...)
	in = binary.BigEndian.AppendUint16(in, uint16(len(c.Key)))
	return appendFence(appendFence(append(in, c.Key...), c.Lo, c.Key), c.Hi, c.Key)
}

// appendFence writes a fence against its cell's key, so that a long common prefix is hashed once.
func appendFence(in, fence, key []byte) []byte {
	shared := Shared(fence, key)
	in = binary.BigEndian.AppendUint32(in, uint32(shared<<16|(len(fence)-shared)))
	return append(in, fence[shared:]...)
}

func hash(in []byte) Hash {
	sum := sha256.Sum256(in)
	return Hash(sum[:HashBytes])
}
