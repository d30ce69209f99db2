package curve

import (
	"math/big"
	"slices"
	"testing"
)

func TestFixedBasesGiveTheSameSums(t *testing.T) {
	eachKernel(t, func(t *testing.T, w *workspace, s *source) {
		// The largest differences of digests have a carry for the last tooth.
		var largest []Scalar
		for _, e := range []eisenstein{{1, -1}, {-1, 1}, {1, 1}, {-1, -1}, {0, 1}, {-1, 0}} {
			k := new(big.Int).Mul(big.NewInt(e.b), omega)
			largest = append(largest, *new(Scalar).SetBigInt(k.Lsh(k.Add(k, big.NewInt(e.a)), 104)))
		}
		for _, points := range [][]Point{append(s.points(300), Point{}), s.relatedPoints()} {
			fixedBases := [2][]FixedBase{w.appendFixedBases(nil, points, Fine), w.appendFixedBases(nil, points, Coarse)}
			var sums []Sum
			var byFixedBases []FixedBaseSum
			for i, n := range slices.Concat(slices.Repeat([]int{1, 1, 1, 2, 9}, 30), []int{0, 30, 30, 200, 200, 700}) {
				scalars := [][]Scalar{s.deltas(n), s.deltas(n), s.deltas(n), s.deltas(n), s.scalars(n, 2), draw(s, largest, n), draw(s, edgeScalars(), n)}[i%7]
				for column := range 1 + i%3 {
					sum := Sum{Start: draw(s, points, 1)[0], Scalars: scalars}
					r := FixedBaseSum{Start: sum.Start, Scalars: scalars}
					for range n {
						k := s.IntN(len(points))
						// A few neighbours differ in their pitch.
						sum.Points, r.FixedBases = append(sum.Points, points[k]), append(r.FixedBases, fixedBases[(i+column*(i%11/10))%2][k])
					}
					sums, byFixedBases = append(sums, sum), append(byFixedBases, r)
				}
			}
			got := slices.Repeat(points[:1], len(sums))
			w.fixedBaseSums(got, byFixedBases)
			s.check(t, got, sums)
		}
	})
}

// The other methods would hide a sorter that refused them.
func TestFixedBasesHaveAToothForEveryDelta(t *testing.T) {
	s, w := newSource(2), newFastWorkspace()
	scalars := s.deltas(2000)
	for _, pitch := range []Pitch{Fine, Coarse} {
		sum := FixedBaseSum{FixedBases: slices.Repeat(w.appendFixedBases(nil, s.points(1), pitch), len(scalars)), Scalars: scalars}
		if !newFastWorkspace().sorter.addFixedBase(make([]Point, 1), 0, []FixedBaseSum{sum}) {
			t.Errorf("pitch %d: the sum was refused", pitch)
		}
	}
}
