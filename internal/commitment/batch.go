package commitment

import (
	"iter"
	"slices"
	"sync"

	"github.com/shardroot/shardroot/internal/curve"
)

// A batch collects sums, so that one call of the curve package computes them
// all. No sum may need the result of another in the same batch.
type batch struct {
	sums     []curve.Sum
	sumsTo   []*Point
	smalls   []curve.SmallSum
	smallsTo []*Point
	copies   []Point // the arena of keep
	ones     []int64
	out      []Point
}

// batches holds empty batches for the calls that every write or read makes.
var batches = sync.Pool{New: func() any { return new(batch) }}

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
	for len(b.ones) <= len(points) {
		b.ones = append(b.ones, 1)
	}
	b.weigh(to, b.keep(*to, points...), b.ones[:1+len(points)])
}

// scale arranges for *to *= factor.
func (b *batch) scale(to *Point, factor int64) {
	if factor != 1 {
		b.weigh(to, b.keep(*to), []int64{factor})
	}
}

// keep returns a copy of the points.
func (b *batch) keep(first Point, rest ...Point) []Point {
	const arenaPoints = 256
	n := 1 + len(rest)
	if cap(b.copies)-len(b.copies) < n {
		b.copies = make([]Point, 0, max(n, min(2*cap(b.copies), arenaPoints)))
	}
	b.copies = append(append(b.copies, first), rest...)
	return b.copies[len(b.copies)-n:]
}

// run computes what was arranged, and leaves b empty.
func (b *batch) run() {
	b.out = slices.Grow(b.out[:0], max(len(b.sums), len(b.smalls)))
	out := b.out[:cap(b.out)]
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
	// A pooled batch must not keep old versions alive.
	clear(b.sums)
	clear(b.sumsTo)
	clear(b.smalls)
	clear(b.smallsTo)
	b.copies = b.copies[:0]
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
