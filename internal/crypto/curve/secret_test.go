package curve

import (
	"fmt"
	"math/big"
	"slices"
	"testing"

	"github.com/consensys/gnark-crypto/ecc/bn254"
	"github.com/consensys/gnark-crypto/ecc/bn254/fp"
	"github.com/consensys/gnark-crypto/ecc/bn254/fr"
)

func edgeSecrets(s *source) []Scalar {
	secrets := append(s.scalars(12, 300), Scalar{}, fr.One(), fr.NewElement(8), fr.NewElement(0x8888888888888888), fr.NewElement(1<<64-1))
	for _, k := range secrets {
		secrets = append(secrets, *k.Neg(&k))
	}
	return secrets
}

func checkScaling(t *testing.T, scale scaler, points []Point, secrets ...*Scalar) {
	t.Helper()
	got := make([]Point, len(secrets)*len(points))
	scaleAll(scale, got, points, secrets)
	for j := range got {
		k, p := secrets[j/len(points)], &points[j%len(points)]
		if want := *new(Point).ScalarMultiplication(p, k.BigInt(new(big.Int))); got[j] != want {
			t.Fatalf("%v times %v, among %d secrets: got %v, want %v", k, p, len(secrets), &got[j], &want)
		}
	}
}

func FuzzScaleAll(f *testing.F) {
	f.Add([]byte{0x88, 0x88, 0x88, 0x88}, []byte{1, 0, 0, 0, 0})
	points := append(newSource(5).points(2), Point{})
	f.Fuzz(func(t *testing.T, a, b []byte) {
		checkScaling(t, fastestScaler(), points, new(Scalar).SetBytes(a), new(Scalar).SetBytes(b))
	})
}

func TestSecretArithmeticMatchesTheLibrary(t *testing.T) {
	s := newSource(3)
	points, secrets := append(s.points(9), Point{}), edgeSecrets(s)
	for i, k := range secrets {
		for _, scale := range []scaler{plainScaler, fastestScaler()} {
			checkScaling(t, scale, points, &k)
			checkScaling(t, scale, points, &k, &secrets[(i+1)%len(secrets)])
		}
		if got, want := ScaleG2Generator(&k), *new(bn254.G2Affine).ScalarMultiplicationBase(k.BigInt(new(big.Int))); got != want {
			t.Fatalf("secret %d in G2: got %v, want %v", i, &got, &want)
		}
		for _, other := range secrets {
			var want Scalar
			if got := MulAdd(&k, &other, &k); got != *want.Mul(&k, &other).Add(&want, &k) {
				t.Fatalf("%v·(%v + 1): got %v", &k, &other, &got)
			}
		}
	}
}

func TestTheSecretFieldMatchesTheLibraryAtItsEdges(t *testing.T) {
	top := fp.Element(baseField.prime.words())
	top[0]--
	edges := []fp.Element{{}, {1}, one, top, {1<<64 - 1, 1<<64 - 1, 1<<64 - 1, top[3] - 1}, {3: top[3]}}
	for _, a := range edges {
		for _, b := range edges {
			x, y := limbsOf(a), limbsOf(b)
			got := [3]fp.Element{baseField.plus(x, y).words(), baseField.minus(x, y).words(), baseField.times(x, y).words()}
			if want := [3]fp.Element{*new(fp.Element).Add(&a, &b), *new(fp.Element).Sub(&a, &b), *new(fp.Element).Mul(&a, &b)}; got != want {
				t.Errorf("%x and %x: got %x, want %x", a, b, got, want)
			}
		}
	}
}

// wrappingIntegers is a group that notes each step, with the addresses that it was given.
type wrappingIntegers struct{ steps *[]string }

func (g wrappingIntegers) note(step ...any) { *g.steps = append(*g.steps, fmt.Sprint(step...)) }
func (g wrappingIntegers) Double(p *uint64) { *p *= 2; g.note("double", p) }
func (g wrappingIntegers) Add(p, q *uint64) { *p += *q; g.note("add", p, q) }
func (g wrappingIntegers) Negate(p *uint64) { *p = -*p; g.note("negate", p) }
func (g wrappingIntegers) Take(p, q, mask *uint64) {
	takeWords(p, q, mask)
	g.note("take", p, q, mask)
}

func TestEverySecretTakesTheSameSteps(t *testing.T) {
	l := newSecretLadder[uint64](2)
	l.tables[0][1], l.tables[1][1] = 1, 3
	var want []string
	for _, k := range edgeSecrets(newSource(4)) {
		var got []string
		a, b := split(new(k.Bits()))
		l.fill(wrappingIntegers{&got})
		if l.run(wrappingIntegers{&got}, secretDigits(a.lo, a.hi), secretDigits(b.lo, b.hi)); l.sum != a.lo+3*b.lo {
			t.Errorf("%v: got %d, want %d", &k, l.sum, a.lo+3*b.lo)
		}
		if want == nil {
			want = got
		} else if !slices.Equal(got, want) {
			t.Errorf("%v takes other steps than the first secret", &k)
		}
	}
}
