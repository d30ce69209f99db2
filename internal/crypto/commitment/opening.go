package commitment

import (
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/curve"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/sys/prefetch"
)

// Join returns a slot's opening from its shard's top levels and its own lower levels.
func Join(top, lower Opening) scheme.Opening {
	whole := scheme.Opening{A: slices.Concat(top.A, lower.A)}
	whole.B = curve.Add(&top.B, &lower.B)
	return whole
}

// Rejoin returns the B of a slot's opening under another top opening, given its B under an
// old one. The rest of its lower levels stays good until the shard changes.
func Rejoin(b, oldTopB, topB *Point) Point {
	var sum [1]curve.Jacobian
	var point [1]Point
	sum[0].FromAffine(oldTopB).Neg(&sum[0]).AddMixed(b).AddMixed(topB)
	curve.Affine(point[:], sum[:])
	return point[0]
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

// A level is one digit of a position.
type level struct {
	radix int
	under int // how many shards or slots lie under one node
}

func newLevels(radices []int) []level {
	levels := make([]level, len(radices))
	under := 1
	for i, radix := range slices.Backward(radices) {
		levels[i] = level{radix, under}
		under *= radix
	}
	return levels
}

// newStencil returns the weights of every opening: L/d for the sibling d places on.
func newStencil(shape scheme.Shape) *curve.Stencil {
	weights, l := make([]int64, slices.Max(shape.Radices())-1), shape.L()
	for i := range weights {
		weights[i] = l / int64(i+1)
	}
	return curve.NewStencil(weights)
}

// A weighing computes the shares of some nodes side by side. Share n is the pair
// at 2n and 2n+1 of rows, then of sums, then of points.
type weighing struct {
	rows   []curve.Row
	sums   []curve.Jacobian
	points []Point
}

// add arranges the share of one of a level's nodes.
func (w *weighing) add(level terms, node, radix int) {
	siblings := level.siblings(node, radix)
	prefetch.Slice(siblings.u)
	prefetch.Slice(siblings.p)
	w.rows = append(w.rows, curve.Row{Points: siblings.u, Centre: node % radix}, curve.Row{Points: siblings.p, Centre: node % radix})
}

// run turns the rows into sums.
func (w *weighing) run(stencil *curve.Stencil) {
	w.sums = slices.Grow(w.sums[:0], len(w.rows))[:len(w.rows)]
	stencil.Apply(w.sums, w.rows)
	clear(w.rows)
	w.rows = w.rows[:0]
}

// divide turns the sums into points.
func (w *weighing) divide() {
	w.points = slices.Grow(w.points[:0], len(w.sums))[:len(w.sums)]
	curve.Affine(w.points, w.sums)
}

func (w *weighing) share(n int) share { return share{w.points[2*n], w.points[2*n+1]} }
