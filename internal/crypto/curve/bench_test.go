package curve

import (
	"fmt"
	"testing"

	"github.com/consensys/gnark-crypto/ecc/bn254/fp"
)

// measure runs call and reports its time for each of n units.
func measure(b *testing.B, n int, unit string, call func()) {
	b.Helper()
	call()
	for b.Loop() {
		call()
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*n), "ns/"+unit)
}

func fieldPairs(n int) [][2]fp.Element {
	u := make([][2]fp.Element, n)
	for i := range u {
		u[i][0].SetInt64(int64(i))
		u[i][1].SetInt64(int64(n + i))
	}
	return u
}

func manyPoints(n int) []Point {
	points := make([]Point, n)
	MapToG1(points, fieldPairs(n))
	return points
}

func BenchmarkSums(b *testing.B) {
	s := newSource(1)
	points := manyPoints(50000)
	for _, shape := range []struct{ sums, terms, bits int }{
		{1, 1, 254}, {8, 4, 254}, {512, 1, 254}, {512, 4, 254}, {256, 30, 254},
		{8, 256, 254}, {8, 512, 254}, {1, 4096, 254},
		{4, 100, 128}, {1, 10000, 128}, {1, 50000, 128}, {1, 50000, 64},
	} {
		sums, out := make([]Sum, shape.sums), make([]Point, shape.sums)
		for i := range sums {
			sums[i] = Sum{points[len(points)-1-i], points[i*shape.terms:][:shape.terms], s.scalars(shape.terms, shape.bits)}
		}
		b.Run(fmt.Sprintf("%dx%d/%dbit", shape.sums, shape.terms, shape.bits), func(b *testing.B) {
			measure(b, shape.sums*shape.terms, "term", func() { Sums(out, sums) })
		})
	}
}

// BenchmarkOpenings adds 15 siblings with 19-bit weights, then scales the
// results by a 27-bit factor, as the levels of an opening do.
func BenchmarkOpenings(b *testing.B) {
	points, factor := manyPoints(15*600), []int64{72201776446800 / 360360}
	for _, count := range []int{2, 6, 600} {
		sums, scalings := make([]SmallSum, count), make([]SmallSum, count)
		unscaled, out := make([]Point, count), make([]Point, count)
		for i := range sums {
			sums[i] = SmallSum{points[15*i:][:15], openingWeights(int64(3+i/2*5) % 16)}
			scalings[i] = SmallSum{unscaled[i : i+1], factor}
		}
		b.Run(fmt.Sprintf("%dx15", count), func(b *testing.B) {
			measure(b, count, "sum", func() {
				SmallSums(unscaled, sums)
				SmallSums(out, scalings)
			})
		})
	}
}

func BenchmarkScaleAll(b *testing.B) {
	s := newSource(1)
	points, k := manyPoints(4096), s.scalars(1, 254)
	measure(b, len(points), "point", func() { ScaleAll(points, points, &k[0]) })
}

func BenchmarkMapToG1(b *testing.B) {
	points, u := make([]Point, 4096), fieldPairs(4096)
	measure(b, len(points), "point", func() { MapToG1(points, u) })
}

func BenchmarkAddPairs(b *testing.B) {
	k, pool := fastestKernel(), append([]Point{{}}, manyPoints(2*maxChords)...)
	pairs, out := make([]pair, maxChords), make([]Point, maxChords)
	for i := range pairs {
		pairs[i] = pairOf(refTo(1+2*i), refTo(2+2*i)|ref(i%2))
	}
	measure(b, len(pairs), "addition", func() { k.addPairs(out, pool, pairs) })
}

// BenchmarkDeltas moves commitments as a job does: the scalars are differences of digests,
// and the columns of a shard share them.
func BenchmarkDeltas(b *testing.B) {
	s := newSource(1)
	points := manyPoints(20000)
	deltas := s.deltas(len(points))
	for _, shape := range []struct{ shards, columns, terms int }{
		{1, 1, 4}, {1, 1, 25}, {1, 4, 25}, {3, 1, 25}, {5, 1, 25}, {11, 1, 25}, {1, 1, 70}, {2, 1, 70}, {1, 4, 70}, {1, 1, 150},
		{600, 2, 1}, {100, 1, 6}, {40, 1, 14}, {40, 4, 14}, {24, 1, 30}, {12, 1, 50}, {6, 1, 100}, {6, 4, 100}, {3, 4, 200},
		{2, 3, 350}, {2, 1, 500}, {2, 4, 500}, {2, 1, 900}, {2, 3, 900}, {1, 3, 2000}, {1, 1, 4096},
	} {
		var sums []Sum
		for i := range shape.shards * shape.columns {
			sums = append(sums, Sum{points[len(points)-1-i], points[i*shape.terms:][:shape.terms], deltas[i/shape.columns*shape.terms:][:shape.terms]})
		}
		out := make([]Point, len(sums))
		b.Run(fmt.Sprintf("%dx%dx%d", shape.shards, shape.columns, shape.terms), func(b *testing.B) {
			measure(b, len(sums)*shape.terms, "term", func() { Sums(out, sums) })
		})
		b.Run(fmt.Sprintf("%dx%dx%d-fixed-base", shape.shards, shape.columns, shape.terms), func(b *testing.B) {
			pitch := Fine
			if shape.terms >= minSortedTerms {
				pitch = Coarse
			}
			// A node finds its fixed-base tables cold, so there are several copies.
			copies, n := make([][]FixedBaseSum, 60000/(len(sums)*shape.terms)), 0
			for i := range copies {
				for _, sum := range sums {
					copies[i] = append(copies[i], FixedBaseSum{sum.Start, AppendFixedBases(nil, sum.Points, pitch), sum.Scalars})
				}
			}
			measure(b, len(sums)*shape.terms, "term", func() { n++; FixedBaseSums(out, copies[n%len(copies)]) })
		})
	}
	combs, sums := make([]*Comb, 1200), make([]CombSum, 1200)
	for i := range combs {
		combs[i] = &Comb{points[i]}
		sums[i] = CombSum{points[len(points)-1-i], combs[i : i+1], deltas[i/2:][:1]}
	}
	FillCombs(combs)
	out := make([]Point, len(sums))
	b.Run("combs", func(b *testing.B) { measure(b, len(sums), "term", func() { CombSums(out, sums) }) })
}
