// Package signing lets every replica see that a publisher made a write, so that
// no node has to be believed. docs/signed-writes.md specifies the bytes.
//
// A Signer signs thousands of writes at once, as the root of a hash tree. The
// writes then part ways, each with its own path to that root. A node's Checker
// follows the paths, and verifies each root's signature only once.
package signing

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/prefetch"
	"github.com/shardroot/shardroot/internal/sys/spare"
)

// What is signed starts with one of these, so that no signature serves two purposes.
const (
	groupTag   = "shardroot writes 1\n"
	datedTag   = "shardroot writes 2\n" // for a group with a deadline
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
func hashLeaves[L wire.Leaf](h *page.LaneHasher, writes []L) {
	for lane, w := range writes {
		in, digest := inputOf(h, lane), w.Digest()
		in.setSalt(w.LeafProof().Group)
		in.set(leafNumber(w.LeafProof()), digest[:], digest[hashBytes:])
	}
	h.Hash(len(writes))
}

// climbersAtOnce is how many paths are taken up together. Their climbers fit in the processor's cache.
const climbersAtOnce = 256

// A climber is a write on its way to its root. It has reached one node, whose hash
// comes from the two halves of below.
type climber struct {
	write, number int
	group         *wire.Group
	below         [2 * hashBytes]byte
	path          []byte // what is left of it
}

var climberRooms spare.List[[climbersAtOnce]climber]

// joins reports whether c and other have the same hashing left to do.
func (c *climber) joins(other *climber) bool {
	return c.number == other.number && c.group == other.group && c.below == other.below && bytes.Equal(c.path, other.path)
}

// climb returns the root that each write's proof leads to. It takes the paths up level by
// level, so that they are hashed side by side. A path that has joined the one before it gets
// that one's root, so a run of neighbouring leaves costs two hashes each, whatever the depth.
func climb[L wire.Leaf](writes []L) []treeHash {
	h := page.NewLaneHasher(len(nodeInput{}))
	defer h.Release()
	roots := make([]treeHash, len(writes))
	room := climberRooms.Get()
	defer climberRooms.Put(room)
	defer clear(room[:min(len(writes), climbersAtOnce)])
	for first := 0; first < len(writes); first += climbersAtOnce {
		end := min(len(writes), first+climbersAtOnce)
		climbSome(h, writes[first:end], roots[first:end], room[:0])
	}
	return roots
}

func climbSome[L wire.Leaf](h *page.LaneHasher, writes []L, roots []treeHash, climbers []climber) {
	var leaders [climbersAtOnce]int // the earlier write whose root each gets, or else itself
	for i, w := range writes {
		leaders[i] = i
		if p := w.LeafProof(); wellFormed(p) {
			prefetch.Slice(p.Path)
			climbers = append(climbers, climber{i, leafNumber(p), p.Group, w.Digest(), p.Path})
		}
	}
	for len(climbers) > 0 {
		higher := climbers[:0]
		for some := range slices.Chunk(climbers, page.Lanes) {
			for lane := range some {
				c, in := &some[lane], inputOf(h, lane)
				in.setSalt(c.group)
				in.set(c.number, c.below[:], c.below[hashBytes:])
			}
			h.Hash(len(some))
			for lane := range some {
				c, at := &some[lane], treeHash(h.Sum(lane)[:])
				if c.number == 1 {
					roots[c.write] = at
					continue
				}
				side := c.number & 1
				*(*treeHash)(c.below[side*hashBytes:]), *(*treeHash)(c.below[(side^1)*hashBytes:]) = at, treeHash(c.path)
				c.number, c.path = c.number/2, c.path[hashBytes:]
				if last := len(higher) - 1; last >= 0 && c.joins(&higher[last]) {
					leaders[c.write] = higher[last].write
				} else {
					higher = append(higher, *c)
				}
			}
		}
		climbers = higher
	}
	for i := range roots {
		roots[i] = roots[leaders[i]]
	}
}

// plant gives each write its place and path in g's tree, and returns the root.
// Leaves without a write are zero.
func plant[L wire.Leaf](g *wire.Group, writes []L) treeHash {
	h := page.NewLaneHasher(len(nodeInput{}))
	defer h.Release()
	tree, leaves := make([]treeHash, 2<<g.Depth), 1<<g.Depth
	keep := func(first, n int) {
		for lane := range n {
			tree[first+lane] = treeHash(h.Sum(lane)[:])
		}
	}
	for i, w := range writes {
		*w.LeafProof() = wire.WriteProof{Group: g, Index: uint16(i)}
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
		w.LeafProof().Path = paths[start:len(paths):len(paths)]
	}
	return tree[1]
}

// appendGroupMessage appends what a group's signature is on. The registry is named
// by the fingerprint of its certificate authority.
func appendGroupMessage(in []byte, registry *wire.Hash, g *wire.Group, root *treeHash) []byte {
	tag := groupTag
	if g.Deadline != 0 {
		tag = datedTag
	}
	in = append(append(in, tag...), registry[:]...)
	if in = append(append(append(in, g.Salt[:]...), g.Depth), root[:]...); g.Deadline != 0 {
		in = binary.BigEndian.AppendUint64(in, g.Deadline)
	}
	return in
}

// voucherMessage returns what a certificate's key signs to vouch for a write key.
func voucherMessage(key *[32]byte) []byte { return append([]byte(voucherTag), key[:]...) }
