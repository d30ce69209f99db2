package page

import (
	"math/bits"
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/sys/prefetch"
)

// A join makes an inner node of a Tree from its children. It has their offsets in bytes.
type join struct{ left, right, node int }

// maxPlanCells is the size of the largest tree with a plan.
const maxPlanCells = 256

// A plan lists the joins of the trees of one size, by depth from the top. It is small and in
// one piece, since a node finds it cold.
type plan struct {
	edges [boughs + 1]uint16 // the cells at which the boughs start, in a tree that has them
	// starts has, for each depth, where the joins in each bough start, and where the last end.
	// Above the boughs it has only the first and the last.
	starts [8][boughs + 1]uint8
	joins  [maxPlanCells - 1][3]uint16
}

var plans [1 + maxPlanCells]atomic.Pointer[plan]

func planFor(cells int) *plan {
	if p := plans[cells].Load(); p != nil {
		return p
	}
	p, n := new(plan), 0
	offset := func(from, to int) uint16 { return uint16(treeIndex(from, to) * HashBytes) }
	// Subtrees of one cell or none are halved too, so that each bough has as many at every depth.
	edges := []int{0, cells}
	for depth := range p.starts {
		below := []int{0}
		for i := range len(edges) - 1 {
			from, to := edges[i], edges[i+1]
			if i<<boughDepth%(1<<depth) == 0 {
				p.starts[depth][i<<boughDepth>>depth] = uint8(n)
			}
			if depth == boughDepth {
				p.edges[i+1] = uint16(to)
			}
			middle := Middle(from, to)
			if below = append(below, middle, to); middle < to {
				p.joins[n], n = [3]uint16{offset(from, middle), offset(middle, to), offset(from, to)}, n+1
			}
		}
		p.starts[depth][boughs], edges = uint8(n), below
	}
	plans[cells].Store(p)
	return p
}

// A joiner makes the inner nodes of many trees, the deepest first. So the joins that share a
// call of a kernel never need each other.
type joiner struct {
	trees   []plannedTree
	depth   int // of the deepest
	large   [][2]int
	waiting [lanes]join
}

type plannedTree struct {
	*plan
	offset               int
	firstBough, endBough int // the others are known
}

// add takes the tree over the cells [from, to), of which so many boughs at each end are known.
func (j *joiner) add(from, to, keptBefore, keptAfter int) {
	if cells := to - from; cells <= maxPlanCells {
		j.trees = append(j.trees, plannedTree{planFor(cells), 2 * from * HashBytes, keptBefore, boughs - keptAfter})
		j.depth = max(j.depth, bits.Len(uint(cells-1)))
		return
	}
	j.add(from, Middle(from, to), 0, 0)
	j.add(Middle(from, to), to, 0, 0)
	j.large = append(j.large, [2]int{from, to})
}

// hash makes all the nodes in t, and empties j.
func (j *joiner) hash(t Tree, meanwhile *prefetch.Trickle) {
	for depth := j.depth - 1; depth >= 0; depth-- {
		n := 0
		for _, tree := range j.trees {
			if depth < boughDepth {
				tree.firstBough, tree.endBough = 0, boughs
			}
			starts := &tree.starts[depth]
			for joins := tree.joins[starts[tree.firstBough]:starts[tree.endBough]]; len(joins) > 0; {
				taken := place(j.waiting[n:], joins, tree.offset)
				if joins, n = joins[taken:], n+taken; n == lanes {
					meanwhile.Step()
					runJoins(t, &j.waiting, n)
					n = 0
				}
			}
		}
		runJoins(t, &j.waiting, n)
	}
	for _, large := range j.large {
		from, to := large[0], large[1]
		t[treeIndex(from, to)] = Join(t.Subtree(from, Middle(from, to)), t.Subtree(Middle(from, to), to))
	}
	j.trees, j.depth, j.large = j.trees[:0], 0, j.large[:0]
}

// place is copy, for a plan's joins in a tree that starts at the given offset.
func place(to []join, from [][3]uint16, offset int) int {
	n := min(len(to), len(from))
	to, from = to[:n], from[:n]
	for i := range from {
		j := &from[i]
		to[i].left, to[i].right, to[i].node = offset+int(j[0]), offset+int(j[1]), offset+int(j[2])
	}
	return n
}

// runJoins does the first n waiting joins. A kernel's idle lanes repeat one of them.
func runJoins(t Tree, waiting *[lanes]join, n int) {
	switch {
	case worthLanes(n):
		for i := n; i < lanes; i++ {
			waiting[i] = waiting[0]
		}
		joinLanes(&t[0], waiting)
	case haveSHA:
		if n%2 != 0 {
			waiting[n] = waiting[0]
		}
		for i := 0; i < n; i += 2 {
			joinTwo(&t[0], (*[2]join)(waiting[i:]))
		}
	default:
		for _, w := range waiting[:n] {
			t[w.node/HashBytes] = Join(t[w.left/HashBytes], t[w.right/HashBytes])
		}
	}
}
