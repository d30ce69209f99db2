//go:build !purego

package curve

import (
	"math/big"
	"slices"
	"testing"
	"unsafe"
)

func TestLayoutsThatTheAssemblyAssumes(t *testing.T) {
	const line, element = 64, 5 * 64
	for _, c := range []struct {
		name      string
		got, want uintptr
	}{
		{"size of Point", unsafe.Sizeof(Point{}), line},
		{"size of pair", unsafe.Sizeof(pair(0)), 8},
		{"size of chords", unsafe.Sizeof(chords{}), 8*element + line},
		{"chords.ordinary", unsafe.Offsetof(chords{}.ordinary), 8 * element},
		{"size of row", unsafe.Sizeof(row{}), 2 * element},
		{"size of rowChord", unsafe.Sizeof(rowChord{}), 2*element + line},
		{"rowChord.ordinary", unsafe.Offsetof(rowChord{}.ordinary), 2 * element},
		{"rowChord.both", unsafe.Offsetof(rowChord{}.both), 2*element + 1},
		{"size of codeRows", unsafe.Sizeof(codeRows{}), 54 * 8 * 4},
		{"orbits of a selection", uintptr(len(selection{}.orbits)), uintptr(len(octal.orbits))},
		{"size of accumulator", unsafe.Sizeof(accumulator{}), 4*element + 2*line},
		{"accumulator.started", unsafe.Offsetof(accumulator{}.started), 3 * element},
		{"accumulator.before", unsafe.Offsetof(accumulator{}.before), 3*element + line},
		{"accumulator.finite", unsafe.Offsetof(accumulator{}.finite), 4*element + line},
	} {
		if c.got != c.want {
			t.Errorf("%s: got %d, want %d", c.name, c.got, c.want)
		}
	}
}

// An evaluation would hide a striper that gave up on everything.
func TestStripesComputeTheSumsOfWrites(t *testing.T) {
	if !haveVectors {
		t.Skip("the processor has no AVX-512 IFMA")
	}
	s, summer := newSource(6), fastestKernel().laneSummer()
	points := s.points(1024)
	for _, lengths := range [][]int{{1}, {6, 7, 5}, {minSortedTerms - 1, 22}, {64}} {
		for _, count := range []int{1, 2, 3, 5, 8, 11, 24, 272} {
			var sums []Sum
			for i := range count * len(lengths) {
				n := lengths[i%len(lengths)]
				scalars := [][]Scalar{s.deltas(n), s.scalars(n, 300)}[i%5/4]
				sums = append(sums, Sum{[]Point{points[i%len(points)], {}}[i%3/2], points[len(points)-n:], scalars})
			}
			got, done := make([]Point, len(sums)), make([]bool, len(sums))
			summer.sums(got, sums, done)
			left := 0
			for i := range sums {
				if done[i] {
					s.check(t, got[i:i+1], sums[i:i+1])
				} else {
					left++
				}
			}
			if left > 0 {
				t.Errorf("lengths %v: got %d of %d sums left, want none", lengths, left, len(sums))
			}
		}
	}
}

func TestStripesComputeTheCombSumsOfWrites(t *testing.T) {
	if !haveVectors {
		t.Skip("the processor has no AVX-512 IFMA")
	}
	s := newSource(7)
	points := append(s.points(99), Point{})
	combs := make([]*Comb, len(points))
	for i := range combs {
		combs[i] = &Comb{points[i]}
	}
	FillCombs(combs)
	// The first are the largest that a comb is said to fit.
	var scalars []Scalar
	for _, e := range []eisenstein{{1, -1}, {-1, 1}, {1, 1}, {-1, -1}, {0, 1}, {0, -1}} {
		k := new(big.Int).Mul(big.NewInt(e.b), omega)
		scalars = append(scalars, *new(Scalar).SetBigInt(k.Lsh(k.Add(k, big.NewInt(e.a)), 105)))
	}
	scalars = append(scalars, s.deltas(1000)...)
	var sums []Sum
	var combed []CombSum
	for i := range 960 {
		n := 1 + i/320
		at, start := i%(len(points)-n+1), points[i*7%len(points)]
		sums, combed = append(sums, Sum{start, points[at:][:n], scalars[i:][:n]}), append(combed, CombSum{start, combs[at:][:n], scalars[i:][:n]})
	}
	got, done := make([]Point, len(sums)), make([]bool, len(sums))
	if fastestKernel().laneSummer().combSums(got, combed, done); slices.Contains(done, false) {
		t.Fatalf("sum %d was left", slices.Index(done, false))
	}
	s.check(t, got, sums)
}
