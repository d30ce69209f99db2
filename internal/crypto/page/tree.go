package page

import "slices"

// A Tree holds every hash of a page's tree, in order from left to right. Whoever
// makes many proofs from one page keeps it, at 52 bytes a record.
type Tree []Hash

// Tree hashes p.
func (p *Page) Tree() Tree {
	f := p.forest()
	defer f.Release()
	return slices.Clone(f.Tree(0))
}

// forest returns a hashed Forest of p alone.
func (p *Page) forest() *Forest {
	f := NewForest()
	c := Cell{Hi: p.Lo}
	for i := range p.Cells() {
		c.Lo, c.Hi = c.Hi, p.fence(i+1)
		if len(p.Records) > 0 {
			c.Record = p.Records[i]
		}
		f.AddCell(&c)
	}
	f.EndPage(0)
	f.Hash()
	return f
}

// Cells returns how many cells the page has.
func (t Tree) Cells() int { return (len(t) + 1) / 2 }

// SetLeaf gives a cell its hash.
func (t Tree) SetLeaf(cell int, leaf *Hash) { t[2*cell].set(leaf) }

// Subtree returns the hash of the subtree over the cells [from, to).
func (t Tree) Subtree(from, to int) Hash { return t[treeIndex(from, to)] }

// Middle returns the first cell in the right half of the subtree over the cells
// [from, to).
func Middle(from, to int) int { return from + (to-from+1)/2 }

func treeIndex(from, to int) int {
	if to-from == 1 {
		return 2 * from
	}
	return 2*Middle(from, to) - 1
}
