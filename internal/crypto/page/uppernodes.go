package page

import "github.com/shardroot/shardroot/internal/crypto/scheme"

// UpperNodes are the upper Merkle nodes of a page's tree, down to its boughs. Whoever has them proves a cell by hashing
// its bough alone, which is an eighth of the page. The zero value is that of no page.
type UpperNodes struct {
	digest scheme.Scalar
	cells  int
	// nodes[i] has the children nodes[2*i+2] and nodes[2*i+3]. The top itself is left out.
	nodes [2*boughs - 2]Hash
}

// MinUpperNodesCells is the size from which UpperNodes save more than they cost.
const MinUpperNodesCells = 6 * boughs

// Take makes c the UpperNodes of a tree of at least MinUpperNodesCells, which has been checked against a digest.
func (c *UpperNodes) Take(t Tree, digest scheme.Scalar) {
	c.digest, c.cells = digest, t.Cells()
	c.takeBelow(t, -1, 0, c.cells)
}

func (c *UpperNodes) takeBelow(t Tree, node, from, to int) {
	if left, middle := 2*node+2, Middle(from, to); left < len(c.nodes) {
		c.nodes[left], c.nodes[left+1] = t.Subtree(from, middle), t.Subtree(middle, to)
		c.takeBelow(t, left, from, middle)
		c.takeBelow(t, left+1, middle, to)
	}
}

// TakeCrown makes c the UpperNodes of a slot's page from a Crown, and reports whether that leads to the page's digest.
func (c *UpperNodes) TakeCrown(crown *Crown, params *scheme.Params, shard, slot uint32, digest scheme.Scalar) bool {
	if crown.digest != digest || crown.cells < MinUpperNodesCells || crown.cells > maxPlanCells {
		return false
	}
	var t [1 + len(c.nodes)]Hash // t[i] has the children t[2*i+1] and t[2*i+2]
	var joins [lanes]join
	copy(t[boughs-1:], crown.boughs[:])
	for width := boughs / 2; width > 0; width /= 2 {
		for k := range width {
			i := width - 1 + k
			joins[k] = join{(2*i + 1) * HashBytes, (2*i + 2) * HashBytes, i * HashBytes}
		}
		runJoins(t[:], &joins, width)
	}
	if TreeDigest(*params, shard, slot, crown.cells, t[0]) != digest {
		return false
	}
	c.digest, c.cells = digest, crown.cells
	copy(c.nodes[:], t[1:])
	return true
}

// IsOf reports whether c, which may be nil, is that of the page with a digest.
func (c *UpperNodes) IsOf(digest scheme.Scalar) bool {
	return c != nil && c.cells > 0 && c.digest == digest
}

// descend returns the bough that holds a cell, and its cells [from, to). Unless t is nil,
// it puts there the siblings that it passes.
func (c *UpperNodes) descend(t Tree, cell int) (node, from, to int) {
	node, to = -1, c.cells
	for range boughDepth {
		middle := Middle(from, to)
		var sibling int
		if node = 2*node + 2; cell < middle {
			sibling, to = treeIndex(middle, to), middle
		} else {
			sibling, from, node = treeIndex(from, middle), middle, node+1
		}
		if t != nil {
			t[sibling].set(&c.nodes[node^1])
		}
	}
	return node, from, to
}

// Bough returns the cells [from, to) of the bough that holds a cell.
func (c *UpperNodes) Bough(cell int) (from, to int) {
	_, from, to = c.descend(nil, cell)
	return from, to
}

// TreeLength returns the length of the page's Tree.
func (c *UpperNodes) TreeLength() int { return 2*c.cells - 1 }

// Graft reports whether bough is the tree of the bough that holds a cell. If so t, which has
// TreeLength, gets that cell's leaf and every hash of its path. The rest of t means nothing.
func (c *UpperNodes) Graft(t Tree, cell int, bough Tree) bool {
	node, from, to := c.descend(t, cell)
	if cell >= to || bough.Cells() != to-from || bough.Subtree(0, to-from) != c.nodes[node] {
		return false
	}
	copy(t[2*from:], bough)
	return true
}
