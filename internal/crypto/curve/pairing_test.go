package curve

import (
	"math/big"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/consensys/gnark-crypto/ecc/bn254"
	"github.com/consensys/gnark-crypto/ecc/bn254/fp"
)

// balancedPairs returns n pairs whose pairings multiply to 1. Every third point of G1 is the identity.
func balancedPairs(n int) (points []Point, fixed []bn254.G2Affine) {
	random := rand.New(rand.NewPCG(uint64(n), 1))
	points, fixed = make([]Point, n), make([]bn254.G2Affine, n)
	total := new(big.Int)
	for i := range n {
		a, b := big.NewInt(random.Int64()*int64(min(1, (i+1)%3))), big.NewInt(random.Int64())
		if i == n-1 {
			a, b = total, big.NewInt(-1)
		}
		points[i].ScalarMultiplicationBase(a)
		fixed[i].ScalarMultiplicationBase(b)
		total.Add(total, new(big.Int).Mul(a, b))
	}
	return points, fixed
}

// loopsOf returns the plain loop, the one without vectors and the fastest.
func loopsOf(fixed []bn254.G2Affine) (loops []millerLoop) {
	add := func(prepare preparer, loop millerLoop) {
		for _, q := range fixed {
			prepare(q)
		}
		loops = append(loops, loop)
	}
	add(blockLoop(plainDot))
	add(blockLoop(fastestDot()))
	add(fastestLoop())
	return loops
}

func TestACheckPreparesOnePointAtMost(t *testing.T) {
	points, fixed := balancedPairs(4)
	p := NewPairing(fixed, 2)
	for i, want := range []int64{4, 4, 3, 2, 1, 0, 0} {
		if holds := p.IsOne(points); !holds || p.unprepared.Load() != want {
			t.Errorf("check %d gives %v and leaves %d points unprepared, want %d", i, holds, p.unprepared.Load(), want)
		}
	}
}

func TestChecksSideBySideAgreeWhilePointsArePrepared(t *testing.T) {
	points, fixed := balancedPairs(4)
	p := NewPairing(fixed, 0)
	var all sync.WaitGroup
	for range 4 {
		all.Go(func() {
			for range 6 {
				if !p.IsOne(points) {
					t.Error("a product of 1 is refused")
				}
			}
		})
	}
	all.Wait()
}

func TestPairingMatchesTheLibrary(t *testing.T) {
	for n := 2; n <= 2*lanes+1; n++ {
		points, fixed := balancedPairs(n)
		p := NewPairing(fixed, 2)
		loops := loopsOf(fixed)
		for range 2 + n { // The first checks take another way than the later.
			if !p.IsOne(points) || !p.IsOne(make([]Point, n)) {
				t.Errorf("%d pairs: a product of 1 is refused", n)
			}
		}
		for i := range points {
			kept := points[i]
			points[i].ScalarMultiplicationBase(big.NewInt(int64(i + 1)))
			want, err := bn254.Pair(points, fixed)
			for kind, loop := range loops {
				if got := bn254.FinalExponentiation(new(loop(points))); err != nil || got != want || finalExponentiation(new(loop(points))) != want {
					t.Errorf("%d pairs, point %d changed: loop %d gives %v, want %v, %v", n, i, kind, got, want, err)
				}
			}
			if p.IsOne(points) || NewPairing(fixed, 1).IsOne(points) {
				t.Errorf("%d pairs: a change to point %d goes unnoticed", n, i)
			}
			points[i] = kept
		}
	}
}

func TestDotsAgreeOnEdgeElements(t *testing.T) {
	s, edges := newSource(6), edgeElements()
	for range 20000 {
		var x [stretch - 5]bn254.E2
		e := draw(s, edges, 3*len(x)+2)
		for i := range x {
			x[i] = bn254.E2{A0: e[len(x)+i], A1: e[2*len(x)+i]}
		}
		got := bn254.E2{A0: e[len(e)-2], A1: e[len(e)-1]}
		want, y := got, (*[len(x)]fp.Element)(e)
		fastestDot()(&got, &x, y)
		if plainDot(&want, &x, y); got != want {
			t.Fatalf("got %v, want %v", &got, &want)
		}
	}
}

func BenchmarkMillerLoopOf8(b *testing.B) {
	points, fixed := balancedPairs(8)
	for i, loop := range loopsOf(fixed) {
		b.Run([]string{"plain", "scalar", "fastest"}[i], func(b *testing.B) {
			for b.Loop() {
				loop(points)
			}
		})
	}
}

func BenchmarkPairing(b *testing.B) {
	points, fixed := balancedPairs(8)
	for i := range points {
		points[i].ScalarMultiplicationBase(big.NewInt(int64(i + 1)))
	}
	prepare, _ := fastestLoop()
	b.Run("prepare", func(b *testing.B) { measure(b, 1, "point", func() { prepare(fixed[0]) }) })
	b.Run("first", func(b *testing.B) { measure(b, 1, "check", func() { NewPairing(fixed, 1).IsOne(points) }) })
	p := NewPairing(fixed, 0)
	for range fixed {
		p.IsOne(points)
	}
	b.Run("later", func(b *testing.B) { measure(b, 1, "check", func() { p.IsOne(points) }) })
}
