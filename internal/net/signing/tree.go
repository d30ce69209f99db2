// Package signing lets every replica see that a publisher made a write, so that
// no node has to be believed. docs/signed-writes.md specifies the bytes.
//
// A Signer signs thousands of writes at once, as the root of a hash tree. The
// writes then part ways, each with its own path to that root. A node's Checker
// follows the paths, and verifies each root's signature only once.
package signing

import (
	"encoding/binary"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// What is signed starts with one of these, so that no signature serves two purposes.
const (
	groupTag   = "shardroot writes 1\n"
	voucherTag = "shardroot write key 1\n"
)

const hashBytes = wire.GroupHashBytes

// A treeHash is a node of a group's tree. Sixteen bytes are enough because a forger
// needs a second preimage, and the salt and the node's number give it one target only.
type treeHash = [hashBytes]byte

// appendNode appends what is hashed to make a node. The root has the number 1, and
// node n has the children 2n and 2n+1. The two halves of a write's digest stand in
// for the children of its leaf.
func appendNode(in []byte, g *wire.Group, number int, left, right []byte) []byte {
	in = binary.BigEndian.AppendUint16(append(in, g.Salt[:]...), uint16(number))
	return append(append(in, left[:hashBytes]...), right[:hashBytes]...)
}

func leafNumber(p *wire.WriteProof) int { return 1<<p.Group.Depth + int(p.Index) }

// wellFormed reports whether a proof names a leaf of its group, and has a path as long.
func wellFormed(p *wire.WriteProof) bool {
	depth := int(p.Group.Depth)
	return depth <= wire.MaxGroupDepth && p.Index>>depth == 0 && len(p.Path) == depth*hashBytes
}

// hashLeaves calls set with each write's leaf.
func hashLeaves(writes []*wire.Write, set func(i int, sum *[32]byte)) {
	page.SumEach(len(writes), func(i int, in []byte) []byte {
		p, digest := &writes[i].Proof, writes[i].Digest()
		return appendNode(in, p.Group, leafNumber(p), digest[:], digest[hashBytes:])
	}, set)
}

// climb returns the root that each write's proof leads to. It takes all the paths
// up one level at a time, so that they are hashed side by side.
func climb(writes []*wire.Write) []treeHash {
	at := make([]treeHash, len(writes))
	set := func(i int, sum *[32]byte) { at[i] = treeHash(sum[:]) }
	hashLeaves(writes, set)
	for level := range wire.MaxGroupDepth {
		page.SumEach(len(writes), func(i int, in []byte) []byte {
			p := &writes[i].Proof
			if level >= len(p.Path)/hashBytes {
				return nil
			}
			number, left, right := leafNumber(p)>>level, at[i][:], p.Path[level*hashBytes:]
			if number%2 == 1 {
				left, right = right, left
			}
			return appendNode(in, p.Group, number/2, left, right)
		}, set)
	}
	return at
}

// plant gives each write its place and path in g's tree, and returns the root.
// Leaves without a write are zero.
func plant(g *wire.Group, writes []*wire.Write) treeHash {
	tree, leaves := make([]treeHash, 2<<g.Depth), 1<<g.Depth
	for i, w := range writes {
		w.Proof = wire.WriteProof{Group: g, Index: uint16(i)}
	}
	hashLeaves(writes, func(i int, sum *[32]byte) { tree[leaves+i] = treeHash(sum[:]) })
	for first := leaves / 2; first > 0; first /= 2 {
		page.SumEach(first, func(i int, in []byte) []byte {
			return appendNode(in, g, first+i, tree[2*(first+i)][:], tree[2*(first+i)+1][:])
		}, func(i int, sum *[32]byte) { tree[first+i] = treeHash(sum[:]) })
	}
	paths := make([]byte, 0, len(writes)*int(g.Depth)*hashBytes)
	for i, w := range writes {
		start := len(paths)
		for number := leaves + i; number > 1; number /= 2 {
			paths = append(paths, tree[number^1][:]...)
		}
		w.Proof.Path = paths[start:len(paths):len(paths)]
	}
	return tree[1]
}

// appendGroupMessage appends what a group's signature is on. The registry is named
// by the fingerprint of its certificate authority.
func appendGroupMessage(in []byte, registry *wire.Hash, g *wire.Group, root *treeHash) []byte {
	in = append(append(in, groupTag...), registry[:]...)
	return append(append(append(in, g.Salt[:]...), g.Depth), root[:]...)
}

// voucherMessage returns what a certificate's key signs to vouch for a write key.
func voucherMessage(key *[32]byte) []byte { return append([]byte(voucherTag), key[:]...) }
