// Package curve does BN254 G1 arithmetic in batches, and checks pairings against
// fixed points of G2.
//
// A sum is first spread over buckets of points, one bucket for each power of two.
// The buckets are added up in affine coordinates, with thousands of additions
// sharing one inversion, and Horner's rule then folds them together. The more
// sums a call carries, the less each costs.
//
// That plan is the same on every processor. The few loops under it are a
// kernel: generated AVX-512 IFMA assembly where the processor has it, generated
// scalar assembly on other amd64 processors, and plain Go elsewhere or with the
// purego build tag. All give the same results.
//
// Every call runs on the caller's goroutine and is safe for concurrent use.
// Points must be on the curve; the identity, equal points and opposite points
// are handled exactly. Running time depends on the scalars, except in
// ScaleAll, ScaleG2Generator and MulAdd, which are for secrets.
package curve

//go:generate go run -C _asm . ..

import (
	"github.com/consensys/gnark-crypto/ecc/bn254"
	"github.com/consensys/gnark-crypto/ecc/bn254/fp"
	"github.com/consensys/gnark-crypto/ecc/bn254/fr"
)

// Point is a point of G1. The zero value is the identity.
type Point = bn254.G1Affine

// Scalar is an integer modulo the order of G1.
type Scalar = fr.Element

// Sum stands for Start + Σ Scalars[i]·Points[i]. The slices have equal lengths.
type Sum struct {
	Start   Point
	Points  []Point
	Scalars []Scalar
}

// SmallSum stands for Σ Weights[i]·Points[i]. The slices have equal lengths.
type SmallSum struct {
	Points  []Point
	Weights []int64
}

// Sums sets out[i] to the value of sums[i]. A sum costs less when all its
// scalars, or their negations, are short, and when a neighbour has the same scalars.
// out must not overlap any Points.
func Sums(out []Point, sums []Sum) {
	withWorkspace(termsOf(sums, func(s *Sum) int { return len(s.Points) }), func(w *workspace) { w.sums(out, sums) })
}

// SmallSums sets out[i] to the value of sums[i]. out must not overlap any Points.
func SmallSums(out []Point, sums []SmallSum) {
	withWorkspace(termsOf(sums, func(s *SmallSum) int { return len(s.Points) }), func(w *workspace) { w.smallSums(out, sums) })
}

// Totals sets out[i] to the sum of lists[i]. out must not overlap them.
func Totals(out []Point, lists [][]Point) {
	w := workspaces.Get()
	w.buckets.totals(out, lists)
	workspaces.Put(w)
}

// Add returns p + q.
func Add(p, q *Point) Point {
	w := workspaces.Get()
	sum := w.plus(p, q)
	workspaces.Put(w)
	return sum
}

// MapToG1 sets out[i] to the sum of the RFC 9380 images of u[i][0] and
// u[i][1]. After hash_to_field, that is the rest of bn254.HashToG1.
func MapToG1(out []Point, u [][2]fp.Element) {
	withWorkspace(len(u), func(w *workspace) { w.mapper.mapToG1(out, u) })
}
