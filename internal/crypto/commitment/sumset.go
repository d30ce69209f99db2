package commitment

import (
	"iter"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/curve"
	"github.com/shardroot/shardroot/internal/sys/spare"
)

// A sumSet collects sums, so that one call of the curve package computes them
// all. No sum may need the result of another in the same set.
type sumSet struct {
	sums         []curve.Sum
	sumsTo       []*Point
	smalls       []curve.SmallSum
	smallsTo     []*Point
	lists        [][]Point
	listsTo      []*Point
	combed       combSums
	byFixedBases fixedBaseSums
	arena        []Point    // what room has given out
	differences  difference // what diff has given out
	out          []Point
}

// batches holds empty batches for the calls that every write or read makes.
var batches spare.List[sumSet]

// move arranges for *to += sum of scalars[i]*points[i].
func (b *sumSet) move(to *Point, points []Point, scalars []Scalar) {
	b.sums = append(b.sums, curve.Sum{Start: *to, Points: points, Scalars: scalars})
	b.sumsTo = append(b.sumsTo, to)
}

// weigh arranges for *to = sum of weights[i]*points[i].
func (b *sumSet) weigh(to *Point, points []Point, weights []int64) {
	b.smalls = append(b.smalls, curve.SmallSum{Points: points, Weights: weights})
	b.smallsTo = append(b.smallsTo, to)
}

// total arranges for *to = sum of points.
func (b *sumSet) total(to *Point, points []Point) {
	if len(points) == 1 {
		*to = points[0]
		return
	}
	b.lists, b.listsTo = append(b.lists, points), append(b.listsTo, to)
}

// add arranges for *to += p.
func (b *sumSet) add(to *Point, p Point) {
	both := b.room(2)
	both[0], both[1] = *to, p
	b.total(to, both)
}

// room returns n points that are the caller's until b has run.
func (b *sumSet) room(n int) []Point {
	const maxArenaPoints = 1 << 14
	if cap(b.arena)-len(b.arena) < n {
		b.arena = make([]Point, 0, max(n, min(2*cap(b.arena), maxArenaPoints)))
	}
	b.arena = b.arena[:len(b.arena)+n]
	return b.arena[len(b.arena)-n:]
}

// run computes what was arranged, and leaves b empty.
func (b *sumSet) run() {
	b.out = slices.Grow(b.out[:0], max(len(b.sums), len(b.smalls), len(b.lists), len(b.combed.sums), len(b.byFixedBases.sums)))
	out := b.out[:cap(b.out)]
	b.combed.run(out)
	b.byFixedBases.run(out)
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
	if len(b.lists) > 0 {
		curve.Totals(out[:len(b.lists)], b.lists)
		for i, to := range b.listsTo {
			*to = out[i]
		}
	}
	b.lists, b.listsTo = emptied(b.lists), emptied(b.listsTo)
	b.arena, b.differences = b.arena[:0], difference{b.differences.slots[:0], b.differences.deltas[:0]}
	b.sums, b.sumsTo, b.smalls, b.smallsTo = emptied(b.sums), emptied(b.sumsTo), emptied(b.smalls), emptied(b.smallsTo)
}

// emptied clears s, since a pooled set must not keep old versions alive.
func emptied[T any](s []T) []T {
	clear(s)
	return s[:0]
}

// onCurve reports whether all points lie on the curve. A point with a flipped
// bit does not, nor does any sum that it went into, so this is a checksum that
// costs three field multiplications and needs no storage.
func onCurve(points ...Point) bool {
	for i := range points {
		if !points[i].IsOnCurve() {
			return false
		}
	}
	return true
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
