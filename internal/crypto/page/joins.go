package page

import (
	"slices"
	"sync/atomic"
)

// A join makes an inner node of a Tree from its children. It has their offsets in bytes.
type join struct{ left, right, node int }

// levels has the joins of some trees by height, so that each needs only those of earlier levels.
type levels [][]join

// plan adds the joins of the tree over the cells [from, to), and returns its height.
func (l *levels) plan(from, to int) (height int) {
	if to-from == 1 {
		return 0
	}
	middle := Middle(from, to)
	height = max(l.plan(from, middle), l.plan(middle, to))
	l.reach(height + 1)
	(*l)[height] = append((*l)[height], join{treeIndex(from, middle) * HashBytes, treeIndex(middle, to) * HashBytes, treeIndex(from, to) * HashBytes})
	return height + 1
}

func (l *levels) reach(height int) {
	for len(*l) < height {
		*l = append(*l, nil)
	}
}

// plans has the joins of a tree, by its number of cells, once they have been needed.
var plans [257]atomic.Pointer[levels]

// add is plan, by a copy for all but large trees.
func (l *levels) add(from, to int) {
	if to-from >= len(plans) {
		l.plan(from, to)
		return
	}
	known := plans[to-from].Load()
	if known == nil {
		known = new(levels)
		known.plan(0, to-from)
		plans[to-from].Store(known)
	}
	l.reach(len(*known))
	offset := 2 * from * HashBytes
	for height, joins := range *known {
		n := len((*l)[height])
		all := slices.Grow((*l)[height], len(joins))[:n+len(joins)]
		added := all[n:][:len(joins)]
		for i, j := range joins {
			added[i] = join{j.left + offset, j.right + offset, j.node + offset}
		}
		(*l)[height] = all
	}
}

// hash makes all the nodes in t, and empties l.
func (l levels) hash(t Tree) {
	for height, joins := range l {
		joinAll(t, joins)
		l[height] = joins[:0]
	}
}

// minJoinLanes is the fewest joins for which a call of joinLanes beats joinTwo.
const minJoinLanes = 7

// joinAll does joins that do not depend on each other. A kernel's last call is filled up with copies of a join.
func joinAll(t Tree, joins []join) {
	for haveLanes && len(joins) >= lanes {
		joinLanes(&t[0], (*[lanes]join)(joins))
		joins = joins[lanes:]
	}
	switch {
	case haveLanes && (len(joins) >= minJoinLanes || len(joins) >= minLanes && !haveSHA):
		var last [lanes]join
		for i := copy(last[:], joins); i < lanes; i++ {
			last[i] = joins[0]
		}
		joinLanes(&t[0], &last)
	case haveSHA:
		for ; len(joins) >= 2; joins = joins[2:] {
			joinTwo(&t[0], (*[2]join)(joins))
		}
		if len(joins) > 0 {
			joinTwo(&t[0], &[2]join{joins[0], joins[0]})
		}
	default:
		for _, j := range joins {
			t[j.node/HashBytes] = Join(t[j.left/HashBytes], t[j.right/HashBytes])
		}
	}
}
