package vectoradd

import (
	"fmt"
	"math/big"
	"testing"

	"github.com/consensys/gnark-crypto/ecc"
	"github.com/consensys/gnark-crypto/ecc/bn254"
	"github.com/consensys/gnark-crypto/ecc/bn254/fr"
)

const pairs = 2048

func randomTerms(n int) ([]bn254.G1Affine, fr.Vector) {
	_, _, generator, _ := bn254.Generators()
	scalars := make(fr.Vector, n)
	scalars.MustSetRandom()
	return bn254.BatchScalarMultiplicationG1(&generator, scalars), scalars
}

func randomPoints() ([]bn254.G1Affine, Points) {
	points, _ := randomTerms(pairs)
	columns := NewPoints(pairs)
	for i, p := range points {
		columns.X[i], columns.Y[i] = p.X, p.Y
	}
	return points, columns
}

func TestAddMatchesTheLibrary(t *testing.T) {
	ps, p := randomPoints()
	qs, q := randomPoints()
	out := NewPoints(pairs)
	NewAdder(pairs).Add(out, p, q)
	for i := range ps {
		got, want := bn254.G1Affine{X: out.X[i], Y: out.Y[i]}, *ps[i].Add(&ps[i], &qs[i])
		if got != want {
			t.Fatalf("pair %d: got %v, want %v", i, &got, &want)
		}
	}
}

func BenchmarkAdd(b *testing.B) {
	_, p := randomPoints()
	_, q := randomPoints()
	out, adder := NewPoints(pairs), NewAdder(pairs)
	for b.Loop() {
		adder.Add(out, p, q)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*pairs), "ns/addition")
}

func BenchmarkLibraryScalarMultiplication(b *testing.B) {
	points, scalars := randomTerms(1)
	k := scalars[0].BigInt(new(big.Int))
	for b.Loop() {
		points[0].ScalarMultiplication(&points[0], k)
	}
}

// Run it with -cpu 1, since the library starts goroutines whatever it is told.
func BenchmarkLibraryMultiExp(b *testing.B) {
	for _, n := range []int{4, 30, 4096} {
		points, scalars := randomTerms(n)
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			var sum bn254.G1Affine
			for b.Loop() {
				if _, err := sum.MultiExp(points, scalars, ecc.MultiExpConfig{NbTasks: 1}); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*n), "ns/term")
		})
	}
}

func BenchmarkLibraryHashToG1(b *testing.B) {
	for i := 0; b.Loop(); i++ {
		if _, err := bn254.HashToG1(fmt.Append(nil, i), []byte("benchmark")); err != nil {
			b.Fatal(err)
		}
	}
}
