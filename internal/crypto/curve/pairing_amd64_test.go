//go:build !purego

package curve

import (
	"math/big"
	"testing"

	"github.com/consensys/gnark-crypto/ecc/bn254"
	"github.com/consensys/gnark-crypto/ecc/bn254/fp"
)

func elementOf(coordinates []fp.Element) (x bn254.GT) {
	for k, c := range powersOfW(&x) {
		c.A0, c.A1 = coordinates[2*k], coordinates[2*k+1]
	}
	return x
}

// checkSpreads runs each kernel on what the last has left, so that its inputs are not reduced.
func checkSpreads(t *testing.T, x, y bn254.GT) {
	t.Helper()
	var z, factor spread
	z.set(&x)
	factor.set(&y)
	want := x
	for range 3 {
		multiplySpread(&z, &factor)
		squareSpread(&z)
		if want.Mul(&want, &y).Square(&want); z.element() != want {
			t.Fatalf("from %v and %v: got %v, want %v", &x, &y, z.element(), &want)
		}
	}
	if got, want := finalExponentiation(&x), bn254.FinalExponentiation(&x); got != want {
		t.Fatalf("%v: its final exponentiation is %v, want %v", &x, &got, &want)
	}
}

func TestSpreadElementsAgreeWithTheLibraryOnEdges(t *testing.T) {
	if !haveVectors {
		t.Skip("the processor has no AVX-512 IFMA")
	}
	s, edges := newSource(8), edgeElements()
	for i := range 1500 {
		some := edges
		if i%2 == 0 {
			some = draw(s, edges, 1+i%3) // Sums are largest when all their terms are alike.
		}
		checkSpreads(t, elementOf(draw(s, some, 12)), elementOf(draw(s, some, 12)))
	}
}

func FuzzPairing(f *testing.F) {
	f.Add([]byte{})
	f.Add([]byte("some coordinates, and the multiples of the generator that are paired with the fixed points"))
	_, fixed := balancedPairs(3)
	loop := loopsOf(fixed)[2]
	f.Fuzz(func(t *testing.T, input []byte) {
		coordinates, points := make([]fp.Element, 24), make([]Point, len(fixed))
		for i := range coordinates {
			coordinates[i].SetBytes(input[len(input)*i/24 : len(input)*(i+1)/24])
			if len(input)%2 == 1 {
				coordinates[i].Neg(&coordinates[i])
			}
		}
		if haveVectors {
			checkSpreads(t, elementOf(coordinates), elementOf(coordinates[12:]))
		}
		for i := range points {
			points[i].ScalarMultiplicationBase(coordinates[i].BigInt(new(big.Int)))
		}
		if want, err := bn254.Pair(points, fixed); err != nil || finalExponentiation(new(loop(points))) != want {
			t.Errorf("the pairing of %v is not the library's: %v", points, err)
		}
	})
}
