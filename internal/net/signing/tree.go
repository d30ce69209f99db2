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

// A nodeInput is what is hashed to make a node: the salt, the node's number, and its two
// children. The root has the number 1, and node n has the children 2n and 2n+1. The two
// halves of a write's digest stand in for the children of its leaf.
type nodeInput [hashBytes + 2 + 2*hashBytes]byte

func inputOf(h *page.LaneHasher, lane int) *nodeInput { return (*nodeInput)(h.Message(lane)) }

func (in *nodeInput) setSalt(g *wire.Group) { *(*treeHash)(in[:]) = g.Salt }

func (in *nodeInput) set(number int, left, right []byte) {
	binary.BigEndian.PutUint16(in[hashBytes:], uint16(number))
	*(*treeHash)(in[hashBytes+2:]), *(*treeHash)(in[2*hashBytes+2:]) = treeHash(left), treeHash(right)
}

func leafNumber(p *wire.WriteProof) int { return 1<<p.Group.Depth + int(p.Index) }

// wellFormed reports whether a proof names a leaf of its group, and has a path as long.
func wellFormed(p *wire.WriteProof) bool {
	depth := int(p.Group.Depth)
	return depth <= wire.MaxGroupDepth && p.Index>>depth == 0 && len(p.Path) == depth*hashBytes
}

// hashLeaves has h hash the leaves of up to page.Lanes writes.
func hashLeaves(h *page.LaneHasher, writes []*wire.Write) {
	for lane, w := range writes {
		in, digest := inputOf(h, lane), w.Digest()
		in.setSalt(w.Proof.Group)
		in.set(leafNumber(&w.Proof), digest[:], digest[hashBytes:])
	}
	h.Hash(len(writes))
}

// climb returns the root that each write's proof leads to. It takes several paths up
// together, so that they are hashed side by side.
func climb(writes []*wire.Write) []treeHash {
	h := page.NewLaneHasher(len(nodeInput{}))
	defer h.Release()
	roots := make([]treeHash, len(writes))
	for first := 0; first < len(writes); first += page.Lanes {
		some := writes[first:min(len(writes), first+page.Lanes)]
		var numbers [page.Lanes]int // zero once the lane has its root
		var paths [page.Lanes][]byte
		for lane, w := range some {
			if wellFormed(&w.Proof) {
				numbers[lane], paths[lane] = leafNumber(&w.Proof), w.Proof.Path
			}
		}
		for hashLeaves(h, some); ; {
			climbing := 0 // up to which lane
			for lane, number := range numbers[:len(some)] {
				if at := h.Sum(lane)[:]; number == 1 {
					roots[first+lane] = treeHash(at)
				} else if number > 1 {
					sides := [2][]byte{at, paths[lane]}
					inputOf(h, lane).set(number/2, sides[number&1], sides[number&1^1])
					paths[lane], climbing = paths[lane][hashBytes:], lane+1
				}
				numbers[lane] = number / 2
			}
			if climbing == 0 {
				break
			}
			h.Hash(climbing)
		}
	}
	return roots
}

// plant gives each write its place and path in g's tree, and returns the root.
// Leaves without a write are zero.
func plant(g *wire.Group, writes []*wire.Write) treeHash {
	h := page.NewLaneHasher(len(nodeInput{}))
	defer h.Release()
	tree, leaves := make([]treeHash, 2<<g.Depth), 1<<g.Depth
	keep := func(first, n int) {
		for lane := range n {
			tree[first+lane] = treeHash(h.Sum(lane)[:])
		}
	}
	for i, w := range writes {
		w.Proof = wire.WriteProof{Group: g, Index: uint16(i)}
	}
	for first := 0; first < len(writes); first += page.Lanes {
		n := min(page.Lanes, len(writes)-first)
		hashLeaves(h, writes[first:first+n])
		keep(leaves+first, n)
	}
	// No level is wider than the leaves that were hashed, so its lanes have the salt already.
	for width := leaves / 2; width > 0; width /= 2 {
		for first, n := width, min(page.Lanes, width); first < 2*width; first += n {
			for lane := range n {
				inputOf(h, lane).set(first+lane, tree[2*(first+lane)][:], tree[2*(first+lane)+1][:])
			}
			h.Hash(n)
			keep(first, n)
		}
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
