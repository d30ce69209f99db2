package page

import (
	"math/bits"
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/shardroot/shardroot/internal/crypto/scheme"
)

// This file hashes a page before and after a change, from only the cells that change
// and the tops of the subtrees that both trees have.

// MaxSparseCells is the size of the largest page that can be hashed in this way.
const MaxSparseCells = 1 << maxSparseDepth

const maxSparseDepth = 10

// A Patch replaces the Old cells from At on with New others.
type Patch struct{ At, Old, New int }

// An outline describes the trees of one size, by cell.
type outline []struct {
	// reach is the size of the largest subtree that starts at the cell.
	reach uint16
	// The others are of the node that joins the cell to the one before: its depth, and its children's places in a Tree.
	depth, left, right uint16
}

var outlines [1 + MaxSparseCells]atomic.Pointer[outline]

func outlineFor(cells int) outline {
	if o := outlines[cells].Load(); o != nil {
		return *o
	}
	o := make(outline, cells)
	o[0].reach = uint16(cells)
	o.describe(0, cells, 0)
	outlines[cells].Store(&o)
	return o
}

func (o outline) describe(from, to int, depth uint16) {
	if middle := Middle(from, to); middle < to {
		c := &o[middle]
		c.reach, c.depth = uint16(to-middle), depth
		c.left, c.right = uint16(treeIndex(from, middle)), uint16(treeIndex(middle, to))
		o.describe(from, middle, depth+1)
		o.describe(middle, to, depth+1)
	}
}

// A subtree starts at a cell of the old tree and one of the new. In each Tree, its top is so far after that cell.
type subtree struct{ oldAt, newAt, top uint16 }

// appendShared appends the largest subtrees that the patches leave alone, and that both trees have.
// The trees are balanced by count, so after an insertion those are about a third as many as the cells.
func appendShared(shared []subtree, oldCells, newCells int, patches []Patch) []subtree {
	before, after := outlineFor(oldCells), outlineFor(newCells)
	for at, shift := 0, 0; ; patches = patches[1:] {
		end := oldCells
		if len(patches) > 0 {
			end = patches[0].At
		}
		for at < end {
			a, b := uint(before[at].reach), uint(after[at+shift].reach)
			for a != b || at+int(a) > end {
				a, b = (max(a, b)+1)/2, min(a, b)
			}
			shared = append(shared, subtree{uint16(at), uint16(at + shift), uint16(min((a-1)|1, 2*(a-1)))})
			at += int(a)
		}
		if len(patches) == 0 {
			return shared
		}
		at, shift = at+patches[0].Old, shift+patches[0].New-patches[0].Old
	}
}

// AppendShared appends the tops of the subtrees that t shares with the tree of oldCells from which the patches made it.
func (t Tree) AppendShared(dst []byte, oldCells int, patches []Patch) []byte {
	var room [128]subtree
	shared, at := appendShared(room[:0], oldCells, t.Cells(), patches), len(dst)
	dst = slices.Grow(dst, len(shared)*HashBytes)[:at+len(shared)*HashBytes]
	for i, s := range shared {
		(*Hash)(dst[at+i*HashBytes:]).set(&t[2*s.newAt+s.top])
	}
	return dst
}

// A Sparse hashes the old and new trees of several pages together. For each page add
// the old cells of all its patches, then the new ones, and end the page.
type Sparse struct {
	nodes    Tree // in no order
	first    int  // the first node of the page that has not ended
	trees    []sparseTree
	byDepth  [maxSparseDepth][]join
	depth    int
	messages laneGroup
	waiting  [lanes]join
	sums     Tree
	digests  []scheme.Scalar

	// These serve one tree at a time. placed gives the node for a place in its Tree.
	shared []subtree
	starts []uint16
	placed [2 * MaxSparseCells]int32
}

type sparseTree struct {
	slot       uint32
	cells, top int
}

// Reset empties s.
func (s *Sparse) Reset() {
	for i := range s.byDepth[:s.depth] {
		s.byDepth[i] = s.byDepth[i][:0]
	}
	s.nodes, s.trees, s.first, s.depth, s.messages.n = s.nodes[:0], s.trees[:0], 0, 0, 0
}

func (s *Sparse) grow(nodes int) (index int) {
	index = len(s.nodes)
	s.nodes = slices.Grow(s.nodes, nodes)[:index+nodes]
	return index
}

// AddCell adds a cell. It keeps no reference to c.
func (s *Sparse) AddCell(c *Cell) {
	i := s.grow(1)
	s.messages.addCell(s.nodes, i, c)
}

// EndPage takes what AppendShared gave for a page, and reports whether that fits the patches
// and the cells that were added. If not, s must be Reset.
func (s *Sparse) EndPage(slot uint32, oldCells int, patches []Patch, tops []byte) bool {
	end, removed, added := 0, 0, 0
	for _, p := range patches {
		if p.At < end || p.Old < 0 || p.New < 0 {
			return false
		}
		end, removed, added = p.At+p.Old, removed+p.Old, added+p.New
	}
	newCells := oldCells - removed + added
	if end > oldCells || min(oldCells, newCells) < 1 || max(oldCells, newCells) > MaxSparseCells ||
		len(s.nodes)-s.first != removed+added {
		return false
	}
	if s.shared = appendShared(s.shared[:0], oldCells, newCells, patches); len(tops) != len(s.shared)*HashBytes {
		return false
	}
	firstTop := s.grow(len(s.shared))
	copy(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(s.nodes[firstTop:]))), len(tops)), tops)
	s.plan(slot, false, oldCells, patches, s.first, firstTop)
	s.plan(slot, true, newCells, patches, s.first+removed, firstTop)
	s.first = len(s.nodes)
	return true
}

// plan lists the joins of the old tree or the new. There is one wherever two of its known nodes meet.
func (s *Sparse) plan(slot uint32, isNew bool, cells int, patches []Patch, cell, top int) {
	const places = uint16(len(s.placed)) // The remainder spares a check of bounds.
	starts, shift := slices.Grow(s.starts[:0], len(s.shared))[:len(s.shared)], 0
	for i, known := range s.shared {
		at := known.oldAt
		if isNew {
			at = known.newAt
		}
		starts[i], s.placed[(2*at+known.top)%places] = at, int32(top+i)
	}
	for _, p := range patches {
		at, count := p.At, p.Old
		if isNew {
			at, count, shift = at+shift, p.New, shift+p.New-p.Old
		}
		for end := at + count; at < end; at, cell = at+1, cell+1 {
			starts, s.placed[2*at] = append(starts, uint16(at)), int32(cell)
		}
	}
	first, o := s.grow(len(starts)), outlineFor(cells)
	for i, at := range starts {
		s.placed[(2*at-1)%places] = int32(first + i) // The last place takes that of the first cell, which has no join.
	}
	for i, at := range starts {
		if c := o[at]; at > 0 {
			left, right := int(s.placed[c.left%places]), int(s.placed[c.right%places])
			s.byDepth[c.depth] = append(s.byDepth[c.depth], join{left * HashBytes, right * HashBytes, (first + i) * HashBytes})
		}
	}
	s.starts, s.depth = starts, max(s.depth, bits.Len(uint(cells-1)))
	s.trees = append(s.trees, sparseTree{slot, cells, int(s.placed[treeIndex(0, cells)])})
}

// Digests returns the old digest and the new of each page in turn. They are valid until the next call.
func (s *Sparse) Digests(params *scheme.Params, shard uint32) []scheme.Scalar {
	s.messages.flush(s.nodes)
	for _, joins := range slices.Backward(s.byDepth[:s.depth]) {
		for ; len(joins) >= lanes; joins = joins[lanes:] {
			runJoins(s.nodes, (*[lanes]join)(joins), lanes)
		}
		runJoins(s.nodes, &s.waiting, copy(s.waiting[:], joins))
	}
	s.sums, s.digests = slices.Grow(s.sums[:0], len(s.trees))[:len(s.trees)], s.digests[:0]
	for i, t := range s.trees {
		s.messages.add(s.sums, i, len(appendPageInput(s.messages.next(), params, shard, t.slot, t.cells, &s.nodes[t.top])))
	}
	s.messages.flush(s.sums)
	for i := range s.sums {
		s.digests = append(s.digests, scheme.ScalarOfHash((*[HashBytes]byte)(&s.sums[i])))
	}
	return s.digests
}
