package commitment

import (
	"slices"

	"github.com/shardroot/shardroot/internal/scheme"
)

// Join returns a slot's opening from its shard's top levels and its own lower levels.
func Join(top, lower Opening) scheme.Opening {
	whole := scheme.Opening{A: slices.Concat(top.A, lower.A)}
	whole.B.Add(&top.B, &lower.B)
	return whole
}

// terms are the U and P of neighbouring nodes of one level.
type terms struct{ u, p []Point }

// split returns the terms that points hold: every U, then every P.
func split(points []Point) terms {
	n := len(points) / 2
	return terms{points[:n], points[n:]}
}

// siblings returns the nodes of t that share a parent with the given one.
func (t terms) siblings(node, radix int) terms {
	lo := node - node%radix
	hi := min(lo+radix, len(t.u))
	return terms{t.u[lo:hi], t.p[lo:hi]}
}

// A share is one level's part of an opening.
type share struct{ a, minusB Point }

// A level is one digit of a position, with the weights that open it.
//
// L follows the largest radix of the shape, and has 47 bits if that is 32. The
// weights of radix 16 are whole with 19. So a level has short weights, and a
// scale by which either its terms or the sums of them are multiplied.
type level struct {
	radix int
	under int // how many shards or slots lie under one node
	// weights[radix-1+d] is L/scale/d for the sibling d places on, and zero for
	// the node itself.
	weights []int64
	scale   int64
}

// newLevels returns the levels of the given radices. Each has the shortest
// weights that are whole for its own radix and for widest.
func newLevels(radices []int, widest int, l int64) []level {
	levels := make([]level, len(radices))
	under := 1
	for i, radix := range slices.Backward(radices) {
		short := scheme.Shape{Top: []int{radix}, Lower: []int{widest}}.L()
		weights := make([]int64, 2*radix-1)
		for d := 1; d < radix; d++ {
			weights[radix-1+d], weights[radix-1-d] = short/int64(d), -short/int64(d)
		}
		levels[i] = level{radix, under, weights, l / short}
		under *= radix
	}
	return levels
}

func topLevels(shape scheme.Shape) []level { return newLevels(shape.Top, 0, shape.L()) }

// lowerLevels share one scale, because their U's add up into each other.
func lowerLevels(shape scheme.Shape) []level {
	return newLevels(shape.Lower, slices.Max(shape.Lower), shape.L())
}

// open arranges for *to to become a node's share, given it and its siblings.
func (l *level) open(b *batch, to *share, node int, siblings terms) {
	weights := l.weights[l.radix-1-node%l.radix:][:len(siblings.u)]
	b.weigh(&to.a, siblings.u, weights)
	b.weigh(&to.minusB, siblings.p, weights)
}
