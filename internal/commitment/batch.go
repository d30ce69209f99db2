package commitment

import (
	"iter"
	"slices"

	"github.com/shardroot/shardroot/internal/curve"
)

// A batch collects sums, so that one call of the curve package computes them
// all. No sum may need the result of another in the same batch.
type batch struct {
	sums      []curve.Sum
	sumsTo    []*Point
	smalls    []curve.SmallSum
	smallsTo  []*Point
	additions []Point // the arena of the points that add copies
	ones      []int64
}

// move arranges for *to += sum of scalars[i]*points[i].
func (b *batch) move(to *Point, points []Point, scalars []Scalar) {
	b.sums = append(b.sums, curve.Sum{Start: *to, Points: points, Scalars: scalars})
	b.sumsTo = append(b.sumsTo, to)
}

// weigh arranges for *to = sum of weights[i]*points[i].
func (b *batch) weigh(to *Point, points []Point, weights []int64) {
	b.smalls = append(b.smalls, curve.SmallSum{Points: points, Weights: weights})
	b.smallsTo = append(b.smallsTo, to)
}

// add arranges for *to += sum of points.
func (b *batch) add(to *Point, points ...Point) {
	const arenaPoints = 256
	n := 1 + len(points)
	if cap(b.additions)-len(b.additions) < n {
		b.additions = make([]Point, 0, max(n, min(2*cap(b.additions), arenaPoints)))
	}
	b.additions = append(append(b.additions, *to), points...)
	for len(b.ones) < n {
		b.ones = append(b.ones, 1)
	}
	b.weigh(to, b.additions[len(b.additions)-n:], b.ones[:n])
}

// run computes what was arranged, and leaves b empty.
func (b *batch) run() {
	out := make([]Point, max(len(b.sums), len(b.smalls)))
	if len(b.sums) > 0 {
		curve.Sums(out[:len(b.sums)], b.sums)
		for i, to := range b.sumsTo {
			*to = out[i]
		}
	}
	if len(b.smalls) > 0 {
		curve.SmallSums(out[:len(b.smalls)], b.smalls)
		for i, to := range b.smallsTo {
			*to = out[i]
		}
	}
	b.sums, b.sumsTo, b.smalls, b.smallsTo = b.sums[:0], b.sumsTo[:0], b.smalls[:0], b.smallsTo[:0]
}

// onCurve reports whether all points lie on the curve. A point with a flipped
// bit does not, nor does any sum that it went into, so this is a checksum that
// costs three field multiplications and needs no storage.
func onCurve(points ...Point) bool {
	return !slices.ContainsFunc(points, func(p Point) bool { return !p.IsOnCurve() })
}

// runs yields the bounds of each stretch of ascending numbers that have the
// same quotient by width: the positions under one node of a tree.
func runs(numbers []uint32, width int) iter.Seq2[int, int] {
	return func(yield func(int, int) bool) {
		for lo, hi := 0, 0; lo < len(numbers); lo = hi {
			end := (int(numbers[lo])/width + 1) * width
			for hi < len(numbers) && int(numbers[hi]) < end {
				hi++
			}
			if !yield(lo, hi) {
				return
			}
		}
	}
}
