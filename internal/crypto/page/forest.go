package page

import (
	"math/bits"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/sys/spare"
)

// A Forest hashes the trees of several pages together, level by level, so that
// even their top levels fill the lanes of the vector kernel.
//
// Add each page's cells in order and end the page. Then call Hash once.
type Forest struct {
	// nodes has the pages' Trees one after another, with a spare hash after each.
	// So cell i of the forest is at 2*i, and the node that joins the subtrees
	// before and from that cell at 2*i-1.
	nodes Tree
	pages []planted
	// level has each unfinished page's subtrees of one height, a power of two of them.
	level    []subtree
	messages laneGroup
	joins    nodeLanes
	sums     Tree
	digests  []scheme.Scalar
}

// A planted page has the cells [from, to) of its forest.
type planted struct {
	from, to int
	slot     uint32
}

// width returns how many subtrees of one or two cells the page has.
func (p planted) width() int { return max(1, 1<<bits.Len(uint(p.to-p.from-1))/2) }

type subtree struct{ firstCell, top int }

var forests = spare.List[Forest]{New: func() *Forest {
	f := new(Forest)
	f.joins.pad()
	return f
}}

// NewForest returns an empty Forest.
func NewForest() *Forest { return forests.Get() }

// Reset empties f.
func (f *Forest) Reset() { f.nodes, f.pages, f.messages.n = f.nodes[:0], f.pages[:0], 0 }

// Release lets f be reused, with all that it has returned.
func (f *Forest) Release() {
	f.Reset()
	forests.Put(f)
}

// Cells returns how many cells have been added.
func (f *Forest) Cells() int { return len(f.nodes) / 2 }

func (f *Forest) grow() (index int) {
	index = len(f.nodes)
	f.nodes = slices.Grow(f.nodes, 2)[:index+2]
	return index
}

// AddLeaf adds a cell whose hash is known.
func (f *Forest) AddLeaf(h *Hash) {
	i := f.grow()
	f.nodes[i].set(h)
}

// AddCell adds a cell. It keeps no reference to c.
func (f *Forest) AddCell(c *Cell) {
	if i := f.grow(); cellFixedBytes+len(c.Key)+len(c.Lo)+len(c.Hi) > maxMessageBytes {
		f.nodes[i] = c.Hash()
	} else {
		f.messages.add(f.nodes, i, len(c.appendInput(f.messages.next())))
	}
}

// EndPage makes a page of the cells added since the last call, at least one.
func (f *Forest) EndPage(slot uint32) {
	p := planted{to: f.Cells(), slot: slot}
	if n := len(f.pages); n > 0 {
		p.from = f.pages[n-1].to
	}
	f.pages = append(f.pages, p)
}

// Hash completes all the trees.
func (f *Forest) Hash() {
	f.messages.flush(f.nodes)
	f.level = f.level[:0]
	for _, p := range f.pages {
		f.joinCells(p)
	}
	for shift := 0; len(f.level) > 0; shift++ {
		f.joins.flush(f.nodes)
		below, above := f.level, f.level[:0]
		for _, p := range f.pages {
			width := p.width() >> shift
			for i := 0; i+1 < width; i += 2 {
				left, right := below[i], below[i+1]
				f.joins.join(f.nodes, 2*right.firstCell-1, left.top, right.top)
				above = append(above, subtree{left.firstCell, 2*right.firstCell - 1})
			}
			below = below[width:]
		}
		f.level = above
	}
}

// joinCells adds to f.level the lowest subtrees of p, above which its tree is
// perfect. Since each left half gets the odd cell (see Middle), those of two cells
// are the first in the order of their reversed numbers.
func (f *Forest) joinCells(p planted) {
	width := p.width()
	pairs, shift := p.to-p.from-width, bits.LeadingZeros32(uint32(width))+1
	for i, cell := 0, p.from; i < width; i++ {
		if int(bits.Reverse32(uint32(i))>>shift) < pairs {
			f.joins.join(f.nodes, 2*cell+1, 2*cell, 2*cell+2)
			f.level, cell = append(f.level, subtree{cell, 2*cell + 1}), cell+2
		} else {
			f.level, cell = append(f.level, subtree{cell, 2 * cell}), cell+1
		}
	}
}

// Leaf returns, after Hash, the hash of the i'th cell added.
func (f *Forest) Leaf(i int) *Hash { return &f.nodes[2*i] }

// Tree returns, after Hash, the tree of the i'th page.
func (f *Forest) Tree(i int) Tree { return f.nodes[2*f.pages[i].from : 2*f.pages[i].to-1] }

// Digests returns, after Hash, the digest of each page.
func (f *Forest) Digests(params *scheme.Params, shard uint32) []scheme.Scalar {
	f.sums, f.digests = slices.Grow(f.sums[:0], len(f.pages))[:len(f.pages)], f.digests[:0]
	for i, p := range f.pages {
		top := &f.nodes[treeIndex(p.from, p.to)]
		f.messages.add(f.sums, i, len(appendPageInput(f.messages.next(), params, shard, p.slot, p.to-p.from, top)))
	}
	f.messages.flush(f.sums)
	for i := range f.sums {
		f.digests = append(f.digests, scheme.ScalarOfHash((*[HashBytes]byte)(&f.sums[i])))
	}
	return f.digests
}
