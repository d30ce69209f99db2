package curve

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/consensys/gnark-crypto/ecc/bn254"
	"github.com/consensys/gnark-crypto/ecc/bn254/fp"
	"github.com/consensys/gnark-crypto/ecc/bn254/fr"
)

// omega is the cube root of one that the rotation multiplies by.
var omega, _ = new(big.Int).SetString("4407920970296243842393367215006156084916469457145843978461", 10)

// eachKernel runs test with every kernel that this processor runs.
func eachKernel(t *testing.T, test func(*testing.T, *workspace, *source)) {
	t.Helper()
	for _, k := range kernels() {
		t.Run(fmt.Sprintf("%T", k), func(t *testing.T) { test(t, newWorkspace(k), newSource(1)) })
	}
}

// A source draws test values. It knows the logarithm of each point it makes,
// so that the value of a long sum is one library multiplication away.
type source struct {
	*rand.Rand
	logs map[Point]Scalar
}

func newSource(seed uint64) *source {
	return &source{rand.New(rand.NewPCG(seed, 0)), map[Point]Scalar{}}
}

func (s *source) integer(bits int) *big.Int {
	k := new(big.Int)
	for range 5 {
		k.Lsh(k, 64).Or(k, new(big.Int).SetUint64(s.Uint64()))
	}
	return k.Rsh(k, uint(5*64-bits))
}

func (s *source) scalars(n, bits int) []Scalar {
	out := make([]Scalar, n)
	for i := range out {
		out[i].SetBigInt(s.integer(bits))
	}
	return out
}

// deltas are like the differences of two pages' digests, with halves of 104 bits.
func (s *source) deltas(n int) []Scalar {
	half := func() *big.Int { return new(big.Int).Sub(s.integer(104), s.integer(104)) }
	out := make([]Scalar, n)
	for i := range out {
		b := half()
		out[i].SetBigInt(b.Add(b.Mul(b, omega), half()))
	}
	return out
}

func (s *source) pointsOf(logs []Scalar) []Point {
	_, _, generator, _ := bn254.Generators()
	points := bn254.BatchScalarMultiplicationG1(&generator, logs)
	for i, p := range points {
		s.logs[p] = logs[i]
	}
	return points
}

func (s *source) points(n int) []Point { return s.pointsOf(s.scalars(n, 300)) }

// relatedPoints are the identity and small multiples of one point, so that
// their sums keep meeting equal and opposite points.
func (s *source) relatedPoints() []Point {
	base := s.scalars(1, 300)[0]
	var logs []Scalar
	for a := int64(-4); a <= 4; a++ {
		for b := int64(-1); b <= 1; b++ {
			var k Scalar
			k.SetBigInt(new(big.Int).Add(big.NewInt(a), new(big.Int).Mul(big.NewInt(b), omega)))
			logs = append(logs, *k.Mul(&k, &base))
		}
	}
	return s.pointsOf(logs)
}

func draw[T any](s *source, from []T, n int) []T {
	out := make([]T, n)
	for i := range out {
		out[i] = from[s.IntN(len(from))]
	}
	return out
}

func (s *source) value(sum Sum) (p Point) {
	total := s.logs[sum.Start]
	for i, point := range sum.Points {
		k := s.logs[point]
		total.Add(&total, k.Mul(&k, &sum.Scalars[i]))
	}
	return *p.ScalarMultiplicationBase(total.BigInt(new(big.Int)))
}

func (s *source) check(t *testing.T, got []Point, sums []Sum) {
	t.Helper()
	for i, sum := range sums {
		if want := s.value(sum); got[i] != want {
			t.Fatalf("sum %d of %d, with %d terms: got %v, want %v", i, len(sums), len(sum.Points), &got[i], &want)
		}
	}
}

func (s *source) checkSums(t *testing.T, w *workspace, sums []Sum) {
	t.Helper()
	got := s.points(1)
	got = slices.Repeat(got, len(sums)) // Stale outputs must be overwritten.
	w.sums(got, sums)
	s.check(t, got, sums)

	// Combs must give the same for the sums that are short enough to be quick.
	var short []Sum
	var combed []CombSum
	for _, sum := range sums {
		if len(sum.Points) > 8 {
			continue
		}
		combs := make([]*Comb, len(sum.Points))
		for i, p := range sum.Points {
			combs[i] = &Comb{p}
		}
		w.fillCombs(combs)
		short, combed = append(short, sum), append(combed, CombSum{sum.Start, combs, sum.Scalars})
	}
	got = slices.Repeat(s.points(1), len(short))
	w.combSums(got, combed)
	s.check(t, got, short)
}

// edgeScalars lie around zero, the powers of two, the cube roots of one and
// half the order, with both signs.
func edgeScalars() (out []Scalar) {
	centres := []*big.Int{new(big.Int), omega, new(big.Int).Lsh(omega, 1), new(big.Int).Rsh(fr.Modulus(), 1)}
	for _, bit := range []uint{2, 3, 44, 45, 63, 64, 65, 90, 125, 126, 127, 128, 191, 192, 252, 253} {
		power := new(big.Int).Lsh(big.NewInt(1), bit)
		centres = append(centres, power, new(big.Int).Mul(power, omega))
	}
	for _, centre := range centres {
		for offset := int64(-1); offset <= 1; offset++ {
			var k, negated Scalar
			k.SetBigInt(new(big.Int).Add(centre, big.NewInt(offset)))
			out = append(out, k, *negated.Neg(&k))
		}
	}
	return out
}

func TestSumsOfEverySize(t *testing.T) {
	eachKernel(t, func(t *testing.T, w *workspace, s *source) {
		points := s.points(5000)
		var sums []Sum
		for _, bits := range []int{0, 1, 7, 19, 64, 65, 128, 300} {
			for _, n := range []int{0, 1, 2, 3, 8, 17, 31, 32, 100, 300, 700, 5000} {
				sums = append(sums, Sum{points[s.IntN(len(points))], points[:n], s.scalars(n, bits)})
			}
		}
		s.checkSums(t, w, sums)
		for i := range sums {
			s.checkSums(t, w, sums[i:i+1])
		}
		s.checkSums(t, w, nil)
	})
}

func TestSumsSpanningManyBatches(t *testing.T) {
	eachKernel(t, func(t *testing.T, w *workspace, s *source) {
		points := s.points(64)
		sums := make([]Sum, 403)
		for i := range sums {
			n := s.IntN(31)
			sums[i] = Sum{Points: draw(s, points, n), Scalars: s.scalars(n, []int{300, 300, 40}[i%3])}
		}
		s.checkSums(t, w, sums)
	})
}

func TestSumsWithEdgeScalars(t *testing.T) {
	eachKernel(t, func(t *testing.T, w *workspace, s *source) {
		scalars, points := edgeScalars(), s.points(2000)
		sums := []Sum{{Points: points, Scalars: draw(s, scalars, len(points))}}
		for i := range scalars {
			sums = append(sums,
				Sum{Points: points[i : i+1], Scalars: scalars[i : i+1]},
				Sum{Points: points[:2], Scalars: []Scalar{scalars[i], s.scalars(1, 300)[0]}})
			if i%7 == 0 {
				sums = append(sums, Sum{Points: points[:600], Scalars: slices.Repeat(scalars[i:i+1], 600)})
			}
		}
		s.checkSums(t, w, sums)
	})
}

func TestSumsWithEqualAndOppositePoints(t *testing.T) {
	eachKernel(t, func(t *testing.T, w *workspace, s *source) {
		points := s.relatedPoints()
		var sums []Sum
		for _, scalars := range [][]Scalar{s.scalars(8, 2), s.scalars(1, 300), edgeScalars()} {
			for i := range 150 {
				n := []int{1, 2, 3, 5, 20}[i%5]
				if i == 0 {
					n = 1500
				}
				sums = append(sums, Sum{draw(s, points, 1)[0], draw(s, points, n), draw(s, scalars, n)})
			}
		}
		s.checkSums(t, w, sums)
		for i := range sums {
			s.checkSums(t, w, sums[i:i+1])
		}
	})
}

func TestNeighboursWithTheSameScalars(t *testing.T) {
	eachKernel(t, func(t *testing.T, w *workspace, s *source) {
		var sums []Sum
		for _, points := range [][]Point{s.points(500), s.relatedPoints()} {
			for i, n := range []int{0, 1, 1, 1, 2, 6, 40, 100, 300, maxColumnTerms + 1, 1, 3, 90} {
				for _, scalars := range [][]Scalar{s.deltas(n), s.scalars(n, 9), draw(s, edgeScalars(), n)} {
					for range 1 + i%(maxColumns+2) {
						sums = append(sums, Sum{draw(s, append(points[:3:3], Point{}), 1)[0], draw(s, points, n), scalars})
					}
				}
			}
		}
		s.checkSums(t, w, sums)
	})
}

func TestDigitSetsAreComplete(t *testing.T) {
	for _, s := range []*digitSet{octal, hexadecimal, newDigitSet(5)} {
		for i := 1; i < 1<<(2*s.bits); i++ {
			r := &s.residues[i]
			digit := eisenstein{int64(r.a), int64(r.b)}
			var sparse eisenstein
			for _, u := range s.sparse[r.orbit] {
				sparse = sparse.plus(r.times(u.times(eisenstein{1 << u.shift, 0})))
			}
			if s.residueOf(digit) != r || s.value(r.multiple) != digit || sparse != digit {
				t.Errorf("base 2^%d, residue %d: the digit %v is %v as a multiple and %v as shifted units", s.bits, i, digit, s.value(r.multiple), sparse)
			}
		}
	}
}

func TestSumsThatCancel(t *testing.T) {
	eachKernel(t, func(t *testing.T, w *workspace, s *source) {
		for _, n := range []int{1, 9, 600} {
			sum := Sum{Points: s.points(n), Scalars: s.scalars(n, 300)}
			total := s.value(sum)
			sum.Start.Neg(&total)
			got := []Point{total}
			if w.sums(got, []Sum{sum}); got[0] != (Point{}) {
				t.Errorf("%d terms: got %v, want the identity", n, &got[0])
			}
		}
	})
}

func TestSmallSums(t *testing.T) {
	eachKernel(t, func(t *testing.T, w *workspace, s *source) {
		edges := []int64{0, 1, -1, 2, 3, -3, math.MaxInt64, math.MinInt64, math.MinInt64 + 1, 0x5555555555555555, 0x6aaaaaaaaaaaaaab}
		var small []SmallSum
		var sums []Sum
		for _, points := range [][]Point{s.points(300), s.relatedPoints()} {
			for _, weights := range [][]int64{{1}, {-1, 1}, openingWeights(5), edges} {
				for _, n := range []int{0, 1, 1, 2, 2, 15, 45, 3000} {
					sum := SmallSum{draw(s, points, n), draw(s, weights, n)}
					scalars := make([]Scalar, n)
					for i, k := range sum.Weights {
						scalars[i].SetBigInt(big.NewInt(k))
					}
					small, sums = append(small, sum), append(sums, Sum{Points: sum.Points, Scalars: scalars})
				}
			}
		}
		got := make([]Point, len(small))
		w.smallSums(got, small)
		s.check(t, got, sums)
	})
}

// openingWeights returns L/(t-digit) for the 15 siblings t of a digit in radix 16.
func openingWeights(digit int64) (weights []int64) {
	for t := range int64(16) {
		if t != digit {
			weights = append(weights, 360360/(t-digit))
		}
	}
	return weights
}

func TestScaleAllInPlace(t *testing.T) {
	s := newSource(2)
	points := append(s.points(400), s.relatedPoints()...)
	for _, k := range append(s.scalars(1, 300), Scalar{}, fr.One(), fr.NewElement(200560490)) {
		sums := make([]Sum, len(points))
		for i := range sums {
			sums[i] = Sum{Points: points[i : i+1], Scalars: []Scalar{k}}
		}
		got := slices.Clone(points)
		ScaleAll(got, got, &k)
		s.check(t, got, sums)
	}
}

func TestMapToG1MatchesTheLibrary(t *testing.T) {
	eachKernel(t, func(t *testing.T, w *workspace, _ *source) {
		var u [][2]fp.Element
		var want []Point
		tag := []byte("curve test")
		for i := range 2*mapBatch + 3 {
			message := fmt.Append(nil, i)
			field, err := fp.Hash(message, tag, 2)
			if err != nil {
				t.Fatal(err)
			}
			p, err := bn254.HashToG1(message, tag)
			if err != nil {
				t.Fatal(err)
			}
			u, want = append(u, [2]fp.Element(field)), append(want, p)
		}
		// The map divides by zero at ±1/2, and ±u have opposite images.
		edges := []fp.Element{{}, one, fraction(-1, 1), fraction(1, 2), fraction(-1, 2), u[0][0]}
		for _, a := range edges {
			for _, b := range edges {
				p, q := bn254.MapToG1(a), bn254.MapToG1(b)
				u, want = append(u, [2]fp.Element{a, b}), append(want, *p.Add(&p, &q))
			}
		}
		got := make([]Point, len(u))
		w.mapper.mapToG1(got, u)
		for i := range got {
			if got[i] != want[i] {
				t.Fatalf("input %d: got %v, want %v", i, &got[i], &want[i])
			}
		}
	})
}

func TestConcurrentCalls(t *testing.T) {
	var group sync.WaitGroup
	for seed := range uint64(4) {
		group.Go(func() {
			s := newSource(seed)
			sums := []Sum{{Points: s.points(20), Scalars: s.scalars(20, 300)}}
			want := s.value(sums[0])
			for range 50 {
				var got [1]Point
				if Sums(got[:], sums); got[0] != want {
					t.Errorf("seed %d: got %v, want %v", seed, &got[0], &want)
					return
				}
			}
		})
	}
	group.Wait()
}

func TestWarmWorkspaceAllocatesNothing(t *testing.T) {
	eachKernel(t, func(t *testing.T, w *workspace, s *source) {
		points, scalars := s.points(600), s.scalars(600, 300)
		sums := []Sum{{Points: points, Scalars: scalars}, {Points: points[:9], Scalars: scalars[:9]}}
		small := []SmallSum{{points[:15], openingWeights(3)}}
		out, u := make([]Point, 20), [][2]fp.Element{{points[0].X, points[1].X}}
		allocations := testing.AllocsPerRun(3, func() {
			w.sums(out, sums)
			w.smallSums(out, small)
			w.mapper.mapToG1(out, u)
		})
		if allocations != 0 {
			t.Errorf("got %v allocations, want 0", allocations)
		}
	})
}

// FuzzSums reads its input as terms over related points, with scalars of any length.
func FuzzSums(f *testing.F) {
	f.Add([]byte{3, 1, 2, 3, 1, 2})
	f.Add(slices.Repeat([]byte{200, 32, 255, 17}, 60))
	s := newSource(3)
	points := s.relatedPoints()
	var all []*workspace
	for _, k := range kernels() {
		all = append(all, newWorkspace(k))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		var sum Sum
		for len(input) > 2 {
			end := min(2+int(input[1])%33, len(input))
			sum.Points = append(sum.Points, points[int(input[0])%len(points)])
			sum.Scalars = append(sum.Scalars, *new(Scalar).SetBytes(input[2:end]))
			input = input[end:]
		}
		for _, w := range all {
			got := make([]Point, 1)
			w.sums(got, []Sum{sum})
			s.check(t, got, []Sum{sum})
		}
	})
}
