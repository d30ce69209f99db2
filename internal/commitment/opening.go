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
type share struct{ a, b Point }

// A level is one digit of a position, with the weights that open it.
//
// L follows the largest radix of the shape, and has 47 bits if that is 32. A
// level of radix 16 needs only 19 of them for its weights to be whole, so it
// adds its siblings with short weights, and scales the one result.
type level struct {
	radix int
	under int // how many shards or slots lie under one node
	// weights[radix-1+d] is L/scale/d for the sibling d places on, and zero for
	// the node itself.
	weights []int64
	scale   []int64 // one number
}

func newLevels(radices []int, l int64) []level {
	levels := make([]level, len(radices))
	under := 1
	for i, radix := range slices.Backward(radices) {
		short := scheme.Shape{Top: []int{radix}, Lower: []int{radix}}.L()
		weights := make([]int64, 2*radix-1)
		for d := 1; d < radix; d++ {
			weights[radix-1+d], weights[radix-1-d] = short/int64(d), -short/int64(d)
		}
		levels[i] = level{radix, under, weights, []int64{l / short}}
		under *= radix
	}
	return levels
}

// An opener computes many shares together.
type opener struct {
	batch  batch
	shares []*share
	levels []*level
}

// open arranges for *to to become the share of a node, given it and its siblings.
func (o *opener) open(to *share, l *level, node int, siblings terms) {
	weights := l.weights[l.radix-1-node%l.radix:][:len(siblings.u)]
	o.batch.weigh(&to.a, siblings.u, weights)
	o.batch.weigh(&to.b, siblings.p, weights)
	o.shares, o.levels = append(o.shares, to), append(o.levels, l)
}

func (o *opener) run() {
	o.batch.run()
	unscaled := make([]Point, 2*len(o.shares))
	for i, s := range o.shares {
		s.b.Neg(&s.b)
		if scale := o.levels[i].scale; scale[0] != 1 {
			unscaled[2*i], unscaled[2*i+1] = s.a, s.b
			o.batch.weigh(&s.a, unscaled[2*i:][:1], scale)
			o.batch.weigh(&s.b, unscaled[2*i+1:][:1], scale)
		}
	}
	o.batch.run()
}
