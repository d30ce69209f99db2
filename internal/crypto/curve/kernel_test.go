package curve

import (
	"math/big"
	"slices"
	"testing"

	"github.com/consensys/gnark-crypto/ecc/bn254/fp"
	"github.com/consensys/gnark-crypto/ecc/bn254/fr"
)

// edgeElements have stored words, not values, at the edges of the limbs and of
// the field, since that is what the kernels see.
func edgeElements() (out []fp.Element) {
	p := fp.Modulus()
	for _, bit := range []uint{0, 48, 52, 64, 100, 104, 128, 156, 192, 204, 208, 253} {
		for offset := int64(-1); offset <= 0; offset++ {
			x := new(big.Int).Lsh(big.NewInt(1), bit)
			x.Add(x, big.NewInt(offset))
			for _, x := range []*big.Int{x, new(big.Int).Mod(new(big.Int).Neg(x), p)} {
				var e fp.Element
				for i := range e {
					e[i] = new(big.Int).Rsh(x, uint(64*i)).Uint64()
				}
				out = append(out, e)
			}
		}
	}
	return out
}

// bigChord adds two points with different x's, using math/big alone.
func bigChord(p, q Point) (sum Point) {
	integer := func(e fp.Element) *big.Int { return e.BigInt(new(big.Int)) }
	x1, y1, x2, y2 := integer(p.X), integer(p.Y), integer(q.X), integer(q.Y)
	run := new(big.Int).Sub(x2, x1)
	slope := new(big.Int).Sub(y2, y1)
	slope.Mul(slope, run.ModInverse(run, fp.Modulus()))
	x3 := new(big.Int).Mul(slope, slope)
	x3.Sub(x3, x1).Sub(x3, x2)
	y3 := new(big.Int).Sub(x1, x3)
	sum.X.SetBigInt(x3)
	sum.Y.SetBigInt(y3.Mul(y3, slope).Sub(y3, y1))
	return sum
}

// The formulas do not use the curve's constant, so these tests are free to
// choose coordinates that are not on the curve.
func TestAddPairsOnEdgeCoordinates(t *testing.T) {
	eachKernel(t, func(t *testing.T, w *workspace, s *source) {
		edges, a := edgeElements(), &w.binary.arena
		for len(a.pairs) < 2*maxChords+5 {
			e := draw(s, edges, 4)
			p, q := Point{X: e[0], Y: e[1]}, Point{X: e[2], Y: e[3]}
			if p.X == q.X || p.X.IsZero() || q.X.IsZero() {
				continue
			}
			// Taking p away from p + q again gives a result at the edges.
			sum := bigChord(p, q)
			a.pairs = append(a.pairs, pairOf(a.put(p), a.put(q)))
			if sum.X != p.X && !sum.X.IsZero() {
				a.pairs = append(a.pairs, pairOf(a.put(sum), a.put(p)|negated))
			}
		}
		known, pairs := len(a.pool), a.pairs
		a.addPairs()
		for i, pr := range pairs {
			p, q := pr.first().in(a.pool), pr.second().in(a.pool)
			if got, want := a.pool[known+i], bigChord(p, q); got != want {
				t.Fatalf("%v + %v: got %v, want %v", &p, &q, &got, &want)
			}
		}
	})
}

func TestTwinsAgreeOnEdgeCoordinates(t *testing.T) {
	s, edges := newSource(4), edgeElements()
	nonzero := slices.DeleteFunc(slices.Clone(edges), func(e fp.Element) bool { return e.IsZero() })
	a := newArena(nil)
	ladders := make([]ladder, 1003)
	for i := range ladders {
		height := s.IntN(6)
		ladders[i] = ladder{index: i, first: a.open(height), height: height}
		for n := range height {
			if e := draw(s, nonzero, 2); s.IntN(3) > 0 {
				a.held[ladders[i].first+n] = a.put(Point{X: e[0], Y: e[1]}) | ref(s.IntN(2))
			}
		}
	}
	run := func(k kernel) ([]Point, []fp.Element) {
		n := len(a.pool)
		points, squares := make([]Point, 2*n+len(ladders)), slices.Clone(edges)
		k.rotate(points[:n], points[n:2*n], a.pool)
		k.fold(points[2*n:], &a, ladders, 1)
		k.squareRoots(squares)
		for i := range squares {
			squares[i].Square(&squares[i])
		}
		return points, squares
	}
	wantPoints, wantSquares := run(newPlainKernel())
	for _, k := range kernels() {
		gotPoints, gotSquares := run(k)
		for i := range gotPoints {
			if gotPoints[i] != wantPoints[i] {
				t.Fatalf("%T, point %d: got %v, want %v", k, i, &gotPoints[i], &wantPoints[i])
			}
		}
		if !slices.Equal(gotSquares, wantSquares) {
			t.Errorf("%T, squares of roots: got %v, want %v", k, gotSquares, wantSquares)
		}
	}
}

// Callers find damaged memory by testing whether a result is on the curve.
func TestDamagedPointsGiveResultsOffTheCurve(t *testing.T) {
	eachKernel(t, func(t *testing.T, w *workspace, s *source) {
		// Each length takes another method.
		for _, c := range []struct{ terms, step int }{{1, 1}, {3, 1}, {30, 3}, {100, 17}} {
			points, scalars := s.points(c.terms), s.scalars(c.terms, 300)
			for bit := 511; bit >= 0; bit -= c.step {
				damaged := slices.Clone(points)
				coordinate := []*fp.Element{&damaged[c.terms/2].X, &damaged[c.terms/2].Y}[bit/256]
				coordinate[bit/64%4] ^= 1 << (bit % 64)
				got := make([]Point, 1)
				if w.sums(got, []Sum{{Points: damaged, Scalars: scalars}}); got[0].IsOnCurve() {
					t.Errorf("%d terms, bit %d: got %v, which is on the curve", c.terms, bit, &got[0])
				}
			}
		}
	})
}

func TestSplitMatchesBigIntegers(t *testing.T) {
	signed := func(w weight) *big.Int {
		k := new(big.Int)
		for _, word := range slices.Backward(w.size[:]) {
			k.Lsh(k, 64).Or(k, new(big.Int).SetUint64(word))
		}
		if w.sign == negated {
			k.Neg(k)
		}
		return k
	}
	for _, scalar := range append(edgeScalars(), newSource(5).scalars(20000, 300)...) {
		w := scalarWeight(&scalar)
		x, y := split(&w.size)
		a, b := signed(x.weight(w.sign)), signed(y.weight(w.sign))
		if length := max(a.BitLen(), b.BitLen()); length > halfBits {
			t.Fatalf("%v: got a half of %d bits, want at most %d", &scalar, length, halfBits)
		}
		got := a.Add(a, b.Mul(b, omega))
		if want := scalar.BigInt(new(big.Int)); got.Mod(got, fr.Modulus()).Cmp(want) != 0 {
			t.Fatalf("got %v, want %v", got, want)
		}
	}
}

// Each product is steered to an edge, where a reduction's guess of the quotient is one short.
func TestPlacesAndFormulasAgreeWithTheLibraryOnEdges(t *testing.T) {
	eachKernel(t, func(t *testing.T, w *workspace, s *source) {
		k, ok := w.binary.kernel.(interface {
			formulas
			placeKernel
		})
		if !ok {
			return // It has lanes.
		}
		edges, related := edgeElements(), s.relatedPoints()
		for i := range 20000 {
			e := draw(s, edges, 6)
			p, q := Jacobian{X: e[0], Y: e[1], Z: e[2]}, Jacobian{X: e[3], Y: e[4], Z: e[5]}
			if i%10 == 0 { // These are often equal, opposite or the identity.
				p.FromAffine(&draw(s, related, 1)[0]).DoubleAssign()
				q.FromAffine(&draw(s, related, 1)[0])
			}
			got, want := [2]Jacobian{p, p}, [2]Jacobian{p, p}
			k.double(&got[0])
			if k.add(&got[1], &q); !got[0].Equal(want[0].DoubleAssign()) || !got[1].Equal(want[1].AddAssign(&q)) {
				t.Fatalf("twice %v, and that plus %v: got %v, want %v", p, q, got, want)
			}
			rotated, pool := make([]Point, 1), []Point{{Y: e[1]}}
			pool[0].X.Div(&e[0], &rotations[i%2])
			if k.rotatePlaces(rotated, []*Point{&pool[0]}, []pair{pairOf(negated, ref(i%2))}); rotated[0] != (Point{X: e[0], Y: e[1]}) {
				t.Fatalf("%v rotated: got %v, want x = %v", &pool[0], &rotated[0], &e[0])
			}
		}
	})
}
