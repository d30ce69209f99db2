package curve

import (
	"fmt"
	"math"
	"testing"
)

// harmonicWeights returns L/1 to L/reach, for the L of radix 32.
func harmonicWeights(reach int) (weights []int64) {
	const l = 72201776446800
	for d := range int64(reach) {
		weights = append(weights, l/(d+1))
	}
	return weights
}

func TestStencilEqualsSmallSums(t *testing.T) {
	eachKernel(t, func(t *testing.T, w *workspace, s *source) {
		for _, weights := range [][]int64{{1}, {2, 1}, {7, 7, math.MaxInt64, 1, 12345}, harmonicWeights(15), harmonicWeights(MaxReach)} {
			var rows []Row
			var sums []SmallSum
			for _, points := range [][]Point{s.points(40), s.relatedPoints(), append(s.points(1), Point{}, Point{})} {
				for range 67 {
					row := Row{draw(s, points, s.IntN(len(weights)+2)), s.IntN(len(weights) + 1)}
					sum := SmallSum{row.Points, make([]int64, len(row.Points))}
					for i := range row.Points {
						if d := i - row.Centre; d > 0 {
							sum.Weights[i] = weights[d-1]
						} else if d < 0 {
							sum.Weights[i] = -weights[-d-1]
						}
					}
					rows, sums = append(rows, row), append(sums, sum)
				}
			}
			results, got, want := make([]Jacobian, len(rows)), make([]Point, len(rows)), make([]Point, len(rows))
			stencil := NewStencil(weights)
			for at, n := 0, 1; at < len(rows); at, n = at+n, n%12+1 {
				w.binary.kernel.applyStencil(results[at:], stencil, rows[at:min(at+n, len(rows))])
			}
			Affine(got, results)
			w.smallSums(want, sums)
			for i, row := range rows {
				if got[i] != want[i] {
					t.Fatalf("weights %v, %d points around %d: got %v, want %v", weights, len(row.Points), row.Centre, &got[i], &want[i])
				}
			}
		}
	})
}

func TestTotalsEqualTheLibrarys(t *testing.T) {
	eachKernel(t, func(t *testing.T, w *workspace, s *source) {
		for _, points := range [][]Point{s.points(40), s.relatedPoints()} {
			lists := [][]Point{nil, draw(s, points, totalsAtOnce+1)}
			for range 400 {
				lists = append(lists, draw(s, points, s.IntN(20)))
			}
			got := make([]Point, len(lists))
			w.buckets.totals(got, lists)
			for i, list := range lists {
				var sum Jacobian
				for j := range list {
					sum.AddMixed(&list[j])
				}
				if want := *new(Point).FromJacobian(&sum); got[i] != want {
					t.Fatalf("list %d of %d points: got %v, want %v", i, len(list), &got[i], &want)
				}
			}
		}
	})
}

func TestAddEqualsTheLibrarys(t *testing.T) {
	points := newSource(2).relatedPoints()
	for _, p := range points {
		for _, q := range points {
			if got, want := Add(&p, &q), *new(Point).Add(&p, &q); got != want {
				t.Fatalf("%v + %v = %v, want %v", &p, &q, &got, &want)
			}
		}
	}
}

func BenchmarkStencil(b *testing.B) {
	s, stencil := newSource(1), NewStencil(harmonicWeights(15))
	for _, n := range []int{2, 4, 6, 48, 512} {
		b.Run(fmt.Sprint(n, "x15"), func(b *testing.B) {
			rows, sums, out := make([]Row, n), make([]Jacobian, n), make([]Point, n)
			for i := range rows {
				rows[i] = Row{s.points(16), s.IntN(16)}
			}
			for b.Loop() {
				stencil.Apply(sums, rows)
				Affine(out, sums)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*n), "ns/row")
		})
	}
}
