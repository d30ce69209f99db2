package page

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/shardroot/shardroot/internal/scheme"
)

// HashBytes is the length of a hash inside a page. Its 104 bits of collision
// resistance match the curve's strength, and two such hashes and a tag fit in
// one SHA-256 block.
const HashBytes = 26

// A Hash is the start of a SHA-256 digest: a cell's, or an inner node's.
type Hash [HashBytes]byte

// The first bytes of the three kinds of hash input.
const (
	cellTag = 0
	nodeTag = 1
	pageTag = "shardroot page 1"
)

// Digest returns the value that a slot holds for p. It is never zero. It
// allocates nothing unless a key is longer than about 200 bytes.
func Digest(params scheme.Params, shard, slot uint32, p *Page) scheme.Scalar {
	return TreeDigest(params, shard, slot, p.Cells(), p.subtree(0, p.Cells(), nil))
}

// TreeDigest returns the digest of a page from the top of its tree.
func TreeDigest(params scheme.Params, shard, slot uint32, cells int, top Hash) scheme.Scalar {
	in := append(make([]byte, 0, 128), pageTag...)
	in = append(in, params.ID[:]...)
	in = binary.BigEndian.AppendUint32(in, shard)
	in = binary.BigEndian.AppendUint32(in, slot)
	in = binary.BigEndian.AppendUint32(in, uint32(cells))
	return scheme.HashToScalar(append(in, top[:]...))
}

// Middle returns the first cell in the right half of the subtree over the cells
// [from, to).
func Middle(from, to int) int { return from + (to-from+1)/2 }

// subtree returns the hash of the subtree over the cells [from, to) of p, and
// records every hash on the way in keep unless that is nil.
func (p *Page) subtree(from, to int, keep Tree) (h Hash) {
	if to-from == 1 {
		c := p.Cell(from)
		h = c.Hash()
	} else {
		mid := Middle(from, to)
		h = Join(p.subtree(from, mid, keep), p.subtree(mid, to, keep))
	}
	if keep != nil {
		keep[treeIndex(from, to)] = h
	}
	return h
}

// A Tree holds every hash of a page's tree, in order from left to right. Whoever
// makes many proofs from one page keeps it, at 52 bytes a record.
type Tree []Hash

// Tree hashes p.
func (p *Page) Tree() Tree {
	t := make(Tree, 2*p.Cells()-1)
	p.subtree(0, p.Cells(), t)
	return t
}

// Subtree returns the hash of the subtree over the cells [from, to).
func (t Tree) Subtree(from, to int) Hash { return t[treeIndex(from, to)] }

func treeIndex(from, to int) int {
	if to-from == 1 {
		return 2 * from
	}
	return 2*Middle(from, to) - 1
}

// Join returns the hash of an inner node.
func Join(left, right Hash) Hash {
	in := [1 + 2*HashBytes]byte{nodeTag}
	copy(in[1:], left[:])
	copy(in[1+HashBytes:], right[:])
	return hash(in[:])
}

// Hash returns the hash of c as a leaf.
func (c *Cell) Hash() Hash {
	in := append(make([]byte, 0, 256), cellTag)
	in = append(in, c.ValueHash[:]...)
	in = binary.BigEndian.AppendUint16(in, uint16(len(c.Key)))
	in = append(in, c.Key...)
	// Fences are written against the key, so that a long common prefix is hashed once.
	for _, fence := range [2][]byte{c.Lo, c.Hi} {
		shared := Shared(fence, c.Key)
		in = binary.BigEndian.AppendUint16(in, uint16(shared))
		in = binary.BigEndian.AppendUint16(in, uint16(len(fence)-shared))
		in = append(in, fence[shared:]...)
	}
	return hash(in)
}

func hash(in []byte) Hash {
	sum := sha256.Sum256(in)
	return Hash(sum[:HashBytes])
}
