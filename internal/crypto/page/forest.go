package page

import (
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/sys/prefetch"
	"github.com/shardroot/shardroot/internal/sys/spare"
)

// A Forest hashes the trees of several pages together, level by level, so that
// even their top levels fill the lanes of the vector kernel.
//
// Add each page's cells in order and end the page. Then call Hash once.
type Forest struct {
	// Meanwhile, unless nil, goes on while Hash keeps the processor busy and the memory idle.
	Meanwhile *prefetch.Trickle

	// nodes has the pages' Trees one after another, with a spare hash after each.
	// So cell i of the forest is at 2*i, and the node that joins the subtrees
	// before and from that cell at 2*i-1.
	nodes    Tree
	pages    []planted
	next     planted // the page that has not ended
	messages laneGroup
	joins    joiner
	sums     Tree
	digests  []scheme.Scalar
}

// A planted page has the cells [from, to) of its forest.
type planted struct {
	from, to int
	slot     uint32
	// AddCell took none outside [newFrom, newTo).
	newFrom, newTo int
	crown          *Crown // or nil
	// So many boughs at each end are taken from the crown.
	keptBefore, keptAfter int
}

var forests spare.List[Forest]

// NewForest returns an empty Forest.
func NewForest() *Forest { return forests.Get() }

// Reset empties f.
func (f *Forest) Reset() {
	clear(f.pages)
	f.nodes, f.pages, f.next, f.messages.n = f.nodes[:0], f.pages[:0], planted{}, 0
}

// Release lets f be reused, with all that it has returned.
func (f *Forest) Release() {
	f.Reset()
	forests.Put(f)
}

// Cells returns how many cells have been added.
func (f *Forest) Cells() int { return len(f.nodes) / 2 }

// grow adds room for some cells, and returns the index of the first.
func (f *Forest) grow(cells int) (index int) {
	index = len(f.nodes)
	f.nodes = slices.Grow(f.nodes, 2*cells)[:index+2*cells]
	return index
}

// Room returns where to put the hashes of the next cells, up to so many, if they are known.
func (f *Forest) Room(cells int) Tree {
	f.nodes = slices.Grow(f.nodes, 2*cells)
	return f.nodes[len(f.nodes):][:2*cells]
}

// AddLeaves adds the first count cells of the Room.
func (f *Forest) AddLeaves(count int) { f.grow(count) }

// AddCell adds a cell. It keeps no reference to c.
func (f *Forest) AddCell(c *Cell) {
	i := f.newCell()
	f.messages.addCell(f.nodes, i, c)
}

// newCell adds a cell that is yet to be hashed, and returns its index.
func (f *Forest) newCell() int {
	if f.next.newTo == 0 {
		f.next.newFrom = f.Cells()
	}
	f.next.newTo = f.Cells() + 1
	return f.grow(1)
}

// EndPage makes a page of the cells added since the last call, at least one.
func (f *Forest) EndPage(slot uint32) {
	f.next.to, f.next.slot = f.Cells(), slot
	f.pages, f.next = append(f.pages, f.next), planted{from: f.Cells()}
}

// Hash completes all the trees.
func (f *Forest) Hash() {
	f.messages.flush(f.nodes)
	for i := range f.pages {
		p := &f.pages[i]
		f.joins.add(p.from, p.to, p.keptBefore, p.keptAfter)
	}
	f.joins.hash(f.nodes, f.Meanwhile)
}

// Leaf returns, after Hash, the hash of the i'th cell added.
func (f *Forest) Leaf(i int) *Hash { return &f.nodes[2*i] }

// Tree returns, after Hash, the tree of the i'th page.
func (f *Forest) Tree(i int) Tree { return f.nodes[2*f.pages[i].from : 2*f.pages[i].to-1] }

// Digests returns, after Hash, the digest of each page.
func (f *Forest) Digests(params *scheme.Params, shard uint32) []scheme.Scalar {
	f.sums, f.digests = slices.Grow(f.sums[:0], len(f.pages))[:len(f.pages)], f.digests[:0]
	for i := range f.pages {
		p := &f.pages[i]
		top := &f.nodes[treeIndex(p.from, p.to)]
		f.messages.add(f.sums, i, len(appendPageInput(f.messages.next(), params, shard, p.slot, p.to-p.from, top)))
	}
	f.messages.flush(f.sums)
	for i := range f.sums {
		f.digests = append(f.digests, scheme.ScalarOfHash((*[HashBytes]byte)(&f.sums[i])))
	}
	return f.digests
}
