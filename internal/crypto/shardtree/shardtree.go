// Package shardtree builds the tree whose root is a statement's Shards, and the paths that verify.Statement.CheckShard takes.
//
// A sealer has the whole tree. It sends a node only the branches that the node cannot compute from its own
// shards. Those are at most a path for each shard, and none for a node that holds them all.
package shardtree

import (
	"errors"
	"math/bits"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/shardroot/shardroot/verify"
)

// A Tree is that of RFC 6962, or the part of it that lies on the paths of some leaves. It does not change.
type Tree struct {
	slots uint32
	top   *branch
}

// A branch is a subtree. One without halves is a leaf, or has no leaf of interest.
type branch struct {
	hash   tlog.Hash
	halves *[2]branch
}

// noShard is the hash of a number that owns no keys.
var noShard = tlog.RecordHash(nil)

// New returns the tree of all the shards that own keys. There is at least one, and their numbers ascend.
func New(leaves []verify.ShardLeaf) *Tree {
	t := &Tree{slots: leaves[len(leaves)-1].Number + 1, top: new(branch)}
	g := grower{other: vacant, room: make([][2]branch, 0, len(leaves))}
	g.grow(t.top, 0, t.slots, leaves)
	return t
}

// vacant returns the hash of so many numbers that own no keys.
func vacant(slots uint32) tlog.Hash {
	if slots == 1 {
		return noShard
	}
	left := leftSlots(slots)
	hash := vacant(left)
	if left == slots-left {
		return tlog.NodeHash(hash, hash)
	}
	return tlog.NodeHash(hash, vacant(slots-left))
}

// Root returns a statement's ShardSlots and Shards.
func (t *Tree) Root() (slots uint32, hash tlog.Hash) { return t.slots, t.top.hash }

// Branches returns what Graft needs beside the leaves with the given numbers, which ascend and are all in t.
func (t *Tree) Branches(numbers []uint32) (hashes []tlog.Hash) {
	var visit func(b *branch, first, slots uint32, numbers []uint32)
	visit = func(b *branch, first, slots uint32, numbers []uint32) {
		if len(numbers) == 0 {
			hashes = append(hashes, b.hash)
		} else if slots > 1 {
			left := leftSlots(slots)
			i, _ := slices.BinarySearch(numbers, first+left)
			visit(&b.halves[0], first, left, numbers[:i])
			visit(&b.halves[1], first+left, slots-left, numbers[i:])
		}
	}
	hashes = make([]tlog.Hash, 0, 1+len(numbers)*bits.Len32(t.slots/uint32(max(1, len(numbers)))))
	visit(t.top, 0, t.slots, numbers)
	return hashes
}

// Graft returns the part of the tree of s that has the paths of some leaves, from those and their Branches.
func Graft(s *verify.Statement, leaves []verify.ShardLeaf, branches []tlog.Hash) (*Tree, error) {
	for i := range leaves {
		if leaves[i].Number >= s.ShardSlots || i > 0 && leaves[i].Number <= leaves[i-1].Number {
			return nil, errors.New("the shards are out of order, or not in the statement's tree")
		}
	}
	t, taken := &Tree{slots: s.ShardSlots, top: new(branch)}, 0
	g := grower{room: make([][2]branch, 0, len(leaves)+len(branches)), other: func(uint32) (hash tlog.Hash) {
		if taken++; taken <= len(branches) {
			hash = branches[taken-1]
		}
		return hash
	}}
	if g.grow(t.top, 0, t.slots, leaves); taken != len(branches) || t.top.hash != s.Shards {
		return nil, errors.New("the shards and the branches do not make the statement's tree")
	}
	return t, nil
}

// Path returns the path of one of the leaves that t was made from.
func (t *Tree) Path(number uint32) (path []tlog.Hash) {
	for b, slots := t.top, t.slots; b.halves != nil; {
		if left := leftSlots(slots); number < left {
			path, b, slots = append(path, b.halves[1].hash), &b.halves[0], left
		} else {
			path, b, slots, number = append(path, b.halves[0].hash), &b.halves[1], slots-left, number-left
		}
	}
	slices.Reverse(path)
	return path
}

// A grower builds a tree from the left.
type grower struct {
	other func(slots uint32) tlog.Hash // gives the next subtree that has none of the leaves
	room  [][2]branch                  // spares the collector an object for each branch
}

// grow makes b the subtree of the numbers from first on, which has the given leaves.
func (g *grower) grow(b *branch, first, slots uint32, leaves []verify.ShardLeaf) {
	switch {
	case len(leaves) == 0:
		b.hash = g.other(slots)
	case slots == 1:
		b.hash = leaves[0].Hash()
	default:
		left := leftSlots(slots)
		i, _ := slices.BinarySearchFunc(leaves, first+left, func(l verify.ShardLeaf, n uint32) int { return int(l.Number) - int(n) })
		g.room = append(g.room, [2]branch{})
		b.halves = &g.room[len(g.room)-1]
		g.grow(&b.halves[0], first, left, leaves[:i])
		g.grow(&b.halves[1], first+left, slots-left, leaves[i:])
		b.hash = tlog.NodeHash(b.halves[0].hash, b.halves[1].hash)
	}
}

// leftSlots returns the greatest power of two below slots, which is at least 2.
func leftSlots(slots uint32) uint32 { return 1 << (bits.Len32(slots-1) - 1) }
