package page

import (
	"math/bits"
	"sync/atomic"
)

// A join makes an inner node of a Tree from its children. It has their offsets in bytes.
type join struct{ left, right, node int }

// maxPlanCells is the size of the largest tree with a plan.
const maxPlanCells = 256

// A plan lists the joins of the trees of one size, by depth from the top. It is small and in
// one piece, since a node finds it cold.
type plan struct {
	starts [10]uint8 // of each depth's joins
	joins  [maxPlanCells - 1][3]uint16
}

var plans [1 + maxPlanCells]atomic.Pointer[plan]

func planFor(cells int) *plan {
	if p := plans[cells].Load(); p != nil {
		return p
	}
	p, n := new(plan), 0
	level := [][2]int{{0, cells}}
	for depth := range p.starts {
		p.starts[depth] = uint8(n)
		var below [][2]int
		for _, subtree := range level {
			if from, to := subtree[0], subtree[1]; to-from > 1 {
				middle := Middle(from, to)
				offset := func(from, to int) uint16 { return uint16(treeIndex(from, to) * HashBytes) }
				p.joins[n], n = [3]uint16{offset(from, middle), offset(middle, to), offset(from, to)}, n+1
				below = append(below, [2]int{from, middle}, [2]int{middle, to})
			}
		}
		level = below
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
	offset int
}

// add takes the tree over the cells [from, to).
func (j *joiner) add(from, to int) {
	if cells := to - from; cells <= maxPlanCells {
		j.trees, j.depth = append(j.trees, plannedTree{planFor(cells), 2 * from * HashBytes}), max(j.depth, bits.Len(uint(cells-1)))
		return
	}
	j.add(from, Middle(from, to))
	j.add(Middle(from, to), to)
	j.large = append(j.large, [2]int{from, to})
}

// hash makes all the nodes in t, and empties j.
func (j *joiner) hash(t Tree) {
	for depth := j.depth - 1; depth >= 0; depth-- {
		n := 0
		for _, tree := range j.trees {
			for joins := tree.joins[tree.starts[depth]:tree.starts[depth+1]]; len(joins) > 0; {
				taken := place(j.waiting[n:], joins, tree.offset)
				if joins, n = joins[taken:], n+taken; n == lanes {
					j.run(t, n)
					n = 0
				}
			}
		}
		j.run(t, n)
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

// minJoinLanes is the fewest joins for which a call of joinLanes beats joinTwo.
const minJoinLanes = 10

// run does the first n waiting joins. A kernel's idle lanes repeat one of them.
func (j *joiner) run(t Tree, n int) {
	switch {
	case haveLanes && (n >= minJoinLanes || n >= minLanes && !haveSHA):
		for i := n; i < lanes; i++ {
			j.waiting[i] = j.waiting[0]
		}
		joinLanes(&t[0], &j.waiting)
	case haveSHA:
		if n%2 != 0 {
			j.waiting[n] = j.waiting[0]
		}
		for i := 0; i < n; i += 2 {
			joinTwo(&t[0], (*[2]join)(j.waiting[i:]))
		}
	default:
		for _, w := range j.waiting[:n] {
			t[w.node/HashBytes] = Join(t[w.left/HashBytes], t[w.right/HashBytes])
		}
	}
}
