// Package vectoradd is the rival of internal/crypto/curve's assembly: affine additions
// that share an inversion, built only from gnark-crypto's fp.Vector calls.
// journal/curve-kernel.md has the comparison.
package vectoradd

import "github.com/consensys/gnark-crypto/ecc/bn254/fp"

// chains is how many running products advance side by side. More chains make
// longer vector calls, and leave more products to invert one by one.
const chains = 64

// Points holds coordinates in columns, as vector calls need them.
type Points struct{ X, Y fp.Vector }

// NewPoints returns n points.
func NewPoints(n int) Points { return Points{make(fp.Vector, n), make(fp.Vector, n)} }

// An Adder holds the scratch memory of additions of one length.
type Adder struct{ run, products, slope fp.Vector }

// NewAdder returns an Adder for n pairs. n must be a multiple of 64.
func NewAdder(n int) *Adder {
	return &Adder{make(fp.Vector, n), make(fp.Vector, n), make(fp.Vector, n)}
}

// Add sets out to p + q. No point is the identity, and no pair shares an x.
func (a *Adder) Add(out, p, q Points) {
	row := func(v fp.Vector, i int) *fp.Vector { return new(v[i*chains : (i+1)*chains]) }
	rows := len(a.run) / chains

	a.run.Sub(q.X, p.X)
	copy(a.products, *row(a.run, 0))
	for i := 1; i < rows; i++ {
		row(a.products, i).Mul(*row(a.products, i-1), *row(a.run, i))
	}
	inverse := fp.Vector(fp.BatchInvert(*row(a.products, rows-1)))
	for i := rows - 1; i > 0; i-- {
		row(a.products, i).Mul(inverse, *row(a.products, i-1))
		inverse.Mul(inverse, *row(a.run, i))
	}
	copy(a.products, inverse)

	a.slope.Sub(q.Y, p.Y)
	a.slope.Mul(a.slope, a.products)
	out.X.Mul(a.slope, a.slope)
	out.X.Sub(out.X, p.X)
	out.X.Sub(out.X, q.X)
	out.Y.Sub(p.X, out.X)
	out.Y.Mul(out.Y, a.slope)
	out.Y.Sub(out.Y, p.Y)
}
