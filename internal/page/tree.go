package page

import "math/bits"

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

// Middle returns the first cell in the right half of the subtree over the cells
// [from, to).
func Middle(from, to int) int { return from + (to-from+1)/2 }

func treeIndex(from, to int) int {
	if to-from == 1 {
		return 2 * from
	}
	return 2*Middle(from, to) - 1
}

// maxLevelled is the most cells in a subtree that is hashed level by level. It
// bounds the stack that hashing takes.
const maxLevelled = 128

// subtree returns the hash of the subtree over the cells [from, to) of p, and
// records every hash on the way in keep unless that is nil.
func (p *Page) subtree(from, to int, keep Tree) Hash {
	if to-from <= maxLevelled {
		if keep != nil {
			return p.levels(from, to-from, keep[2*from:])
		}
		var scratch [2*maxLevelled - 1]Hash
		return p.levels(from, to-from, scratch[:])
	}
	mid := Middle(from, to)
	h := Join(p.subtree(from, mid, keep), p.subtree(mid, to, keep))
	if keep != nil {
		keep[treeIndex(from, to)] = h
	}
	return h
}

// levels fills t with the tree over the n cells from first on, and returns its
// top. It goes level by level, so that each level's hashes can run side by side.
func (p *Page) levels(first, n int, t Tree) Hash {
	var b batch
	c := Cell{Hi: p.fence(first)}
	for i := range n {
		c.Lo, c.Hi = c.Hi, p.fence(first+i+1)
		if len(p.Records) > 0 {
			c.Record = p.Records[first+i]
		}
		if cellFixedBytes+len(c.Key)+len(c.Lo)+len(c.Hi) > maxMessageBytes {
			t[2*i] = c.Hash()
		} else {
			b.add(t, 2*i, len(c.appendInput(b.next())))
		}
	}
	b.flush(t)

	// A subtree that is step wide in a perfect tree has the cells from edge[i] to
	// edge[i+step]. Only at step 2 may that be a single cell.
	var edge [maxLevelled + 1]uint8
	width := 1 << bits.Len(uint(n-1))
	edge[width] = uint8(n)
	for step := width; step > 2; step /= 2 {
		for i := 0; i < width; i += step {
			edge[i+step/2] = uint8(Middle(int(edge[i]), int(edge[i+step])))
		}
	}
	for step := 2; step <= width; step *= 2 {
		for i := 0; i < width; i += step {
			if from, to := int(edge[i]), int(edge[i+step]); to-from > 1 {
				mid := Middle(from, to)
				putNode((*[nodeBytes]byte)(b.next()[:nodeBytes]), &t[treeIndex(from, mid)], &t[treeIndex(mid, to)])
				b.add(t, treeIndex(from, to), nodeBytes)
			}
		}
		b.flush(t)
	}
	return t.Subtree(0, n)
}
