// Package curve does BN254 G1 arithmetic in batches.
//
// Every call runs on the caller's goroutine and is safe for concurrent use.
// The identity, equal points and opposite points are handled exactly. Running
// time depends on the scalars. Points must be on the curve.
package curve

import (
	"math/big"

	"github.com/consensys/gnark-crypto/ecc/bn254"
	"github.com/consensys/gnark-crypto/ecc/bn254/fp"
	"github.com/consensys/gnark-crypto/ecc/bn254/fr"
)

// Point is a point of G1. The zero value is the identity.
type Point = bn254.G1Affine

// Scalar is an integer modulo the order of G1.
type Scalar = fr.Element

// Sum stands for Start + Σ Scalars[i]·Points[i].
type Sum struct {
	Start   Point
	Points  []Point
	Scalars []Scalar
}

// SmallSum stands for Σ Weights[i]·Points[i].
type SmallSum struct {
	Points  []Point
	Weights []int64
}

// Sums sets out[i] to the value of sums[i].
func Sums(out []Point, sums []Sum) {
	var k big.Int
	for i := range sums {
		var acc, term bn254.G1Jac
		acc.FromAffine(&sums[i].Start)
		for j := range sums[i].Points {
			term.FromAffine(&sums[i].Points[j])
			acc.AddAssign(term.ScalarMultiplication(&term, sums[i].Scalars[j].BigInt(&k)))
		}
		out[i].FromJacobian(&acc)
	}
}

// SmallSums sets out[i] to the value of sums[i].
func SmallSums(out []Point, sums []SmallSum) {
	var k big.Int
	for i := range sums {
		var acc, term bn254.G1Jac
		for j := range sums[i].Points {
			term.FromAffine(&sums[i].Points[j])
			acc.AddAssign(term.ScalarMultiplication(&term, k.SetInt64(sums[i].Weights[j])))
		}
		out[i].FromJacobian(&acc)
	}
}

// ScaleAll sets out[i] to s·points[i]. The two slices may be the same.
func ScaleAll(out, points []Point, s *Scalar) {
	k := s.BigInt(new(big.Int))
	for i := range points {
		out[i].ScalarMultiplication(&points[i], k)
	}
}

// MapToG1 sets out[i] to the sum of the RFC 9380 images of u[i][0] and u[i][1].
func MapToG1(out []Point, u [][2]fp.Element) {
	for i := range u {
		p, q := bn254.MapToG1(u[i][0]), bn254.MapToG1(u[i][1])
		out[i].Add(&p, &q)
	}
}
