package curve

import (
	"math/big"
	"sync"

	"github.com/consensys/gnark-crypto/ecc/bn254"
	"github.com/consensys/gnark-crypto/ecc/bn254/fp"
)

// The Miller loop merges several steps, after Costello and Stebila. For
// a fixed point of G2 their lines multiply to one polynomial in the x and y of
// the other point. Vertical lines divide out of it, since the final exponentiation
// removes them anyway, and what is left has about 2^steps coefficients. Evaluating
// that and multiplying once costs half as much as multiplying by each line.

// blockSteps is how many steps are merged. The first of blockCount has one more.
const blockSteps, blockCount = 4, 16

// A function is a polynomial on the twist. Entry k is the coefficient of the
// monomial x^i·y^j with 2i + 3j = k and j < 2, so entry 1 is always zero.
type function []bn254.E2

// nonResidue is ξ, with w^6 = ξ.
var nonResidue = bn254.E2{A0: fp.NewElement(9), A1: fp.NewElement(1)}

// A twistConstants has b in y² = x³ + b, and the factors of the Frobenius map.
type twistConstants struct{ b, frobeniusX, frobeniusY bn254.E2 }

var theTwist = sync.OnceValue(func() (t twistConstants) {
	three, e := fp.NewElement(3), new(big.Int).Sub(fp.Modulus(), big.NewInt(1))
	t.b.Inverse(&nonResidue).MulByElement(&t.b, &three)
	t.frobeniusX.Exp(nonResidue, new(big.Int).Div(e, big.NewInt(3)))
	t.frobeniusY.Exp(nonResidue, new(big.Int).Rsh(e, 1))
	return t
})

func frobenius(q bn254.G2Affine) bn254.G2Affine {
	t := theTwist()
	q.X.Conjugate(&q.X).Mul(&q.X, &t.frobeniusX)
	q.Y.Conjugate(&q.Y).Mul(&q.Y, &t.frobeniusY)
	return q
}

func (f function) times(g function) function {
	product, b := make(function, len(f)+len(g)-1), theTwist().b
	for i := range f {
		for j := range g {
			if f[i].IsZero() || g[j].IsZero() {
				continue
			}
			var c bn254.E2
			product[i+j].Add(&product[i+j], c.Mul(&f[i], &g[j]))
			if i%2 == 1 && j%2 == 1 {
				product[i+j-6].Add(&product[i+j-6], c.Mul(&c, &b))
			}
		}
	}
	return product
}

// withoutVerticals divides f by the vertical line through q as often as that is exact.
func (f function) withoutVerticals(q *bn254.G2Affine) function {
	for len(f) > 4 {
		rest := append(function(nil), f...)
		for k := len(f) - 1; k >= 2; k-- {
			var c bn254.E2
			if k != 3 {
				rest[k-2].Add(&rest[k-2], c.Mul(&rest[k], &q.X))
			}
		}
		if !rest[0].IsZero() || !rest[3].IsZero() {
			break
		}
		f = rest[2:]
	}
	return f
}

// A millerWalk follows the multiples of a fixed point, and gathers their lines.
type millerWalk struct {
	fixed, at bn254.G2Affine
	gathered  function // nil if there are no lines yet
}

// add moves the walk on by q, which is not the opposite of where it is.
func (m *millerWalk) add(q bn254.G2Affine) {
	var slope, run bn254.E2
	from := m.at
	if q == from {
		run.Square(&q.X)
		slope.Double(&run).Add(&slope, &run)
		run.Double(&q.Y)
	} else {
		slope.Sub(&q.Y, &from.Y)
		run.Sub(&q.X, &from.X)
	}
	// To divide by an element of Fp2 is to multiply by its conjugate, and divide by its norm.
	var norm, square fp.Element
	norm = inverse(norm.Square(&run.A0).Add(&norm, square.Square(&run.A1)))
	slope.Mul(&slope, run.Conjugate(&run)).MulByElement(&slope, &norm)
	m.at.X.Square(&slope).Sub(&m.at.X, &from.X).Sub(&m.at.X, &q.X)
	m.at.Y.Sub(&from.X, &m.at.X).Mul(&m.at.Y, &slope).Sub(&m.at.Y, &from.Y)

	line := make(function, 4)
	line[0].Mul(&slope, &from.X).Sub(&line[0], &from.Y)
	line[2].Neg(&slope)
	line[3].SetOne()
	if m.gathered != nil {
		line = m.gathered.times(line).withoutVerticals(&from).withoutVerticals(&m.fixed)
	}
	m.gathered = line
}

// A block is a function made ready for points of G1. At (x, y), entry k is
// multiplied by its monomial and by w^((length-1-k) mod 6).
type block struct {
	entries function // padded with zeros to a whole number of stretches
	length  int
}

// take returns the lines gathered so far, padded to the given length unless that is zero.
func (m *millerWalk) take(length int) block {
	f := m.gathered
	if length > 0 {
		f = append(f, make(function, length-len(f))...)
	}
	m.gathered = nil
	for k := range f {
		for range (len(f) - 1 - k) / 6 {
			f[k].Mul(&f[k], &nonResidue)
		}
	}
	return block{append(f, make(function, (stretch-len(f)%stretch)%stretch)...), len(f)}
}

// blocksOf returns the Miller function of q: the product of its blocks, with
// blockSteps squarings before each but the first.
func blocksOf(q bn254.G2Affine, length int) (blocks []block) {
	m := millerWalk{fixed: q, at: q}
	for step := len(bn254.LoopCounter) - 2; step >= 0; step-- {
		if m.gathered != nil {
			m.gathered = m.gathered.times(m.gathered)
		}
		m.add(m.at)
		switch bn254.LoopCounter[step] {
		case 1:
			m.add(q)
		case -1:
			m.add(*new(bn254.G2Affine).Neg(&q))
		}
		if step == 0 {
			m.add(frobenius(q))
			m.add(frobenius(frobenius(*q.Neg(&q))))
		}
		if step%blockSteps == 0 && step < blockCount*blockSteps {
			blocks = append(blocks, m.take(length))
		}
	}
	return blocks
}

// blockLoop is the loop for processors without vectors.
func blockLoop(dot dot) (preparer, millerLoop) {
	all, longest := [][]block(nil), 0
	prepare := func(q bn254.G2Affine) {
		all = append(all, blocksOf(q, 0))
		for _, b := range all[len(all)-1] {
			longest = max(longest, b.length)
		}
	}
	return prepare, func(points []Point) (f bn254.GT) {
		// Past a point's monomials come the next one's, or spare ones, which only meet zeros.
		monomials, value := make([]fp.Element, len(points)*longest+stretch), new(bn254.GT)
		for i := range points {
			setMonomials(monomials[i*longest:][:longest], &points[i])
		}
		f.SetOne()
		for n := range all[0] {
			for i := 0; i < blockSteps && n > 0; i++ {
				f.Square(&f)
			}
			for i := range points {
				if !points[i].IsInfinity() {
					*value = bn254.GT{}
					all[i][n].evaluate(value, monomials[i*longest:], dot)
					f.Mul(&f, value)
				}
			}
		}
		return f
	}
}

// setMonomials gives m those of a function, at p.
func setMonomials(m []fp.Element, p *Point) {
	m[0], m[2], m[3] = one, p.X, p.Y
	for k := 4; k < len(m); k++ {
		m[k].Mul(&m[k-2], &p.X)
	}
}

// powersOfW returns the coefficients of w^0 to w^5.
func powersOfW(x *bn254.GT) [6]*bn254.E2 {
	return [...]*bn254.E2{&x.C0.B0, &x.C1.B0, &x.C0.B1, &x.C1.B1, &x.C0.B2, &x.C1.B2}
}

// stretch is how many entries of a block one call of a dot covers. It reads every sixth.
const stretch = 24

// A dot adds to z the products of entries 0, 6, 12 and 18 of x and y.
type dot func(z *bn254.E2, x *[stretch - 5]bn254.E2, y *[stretch - 5]fp.Element)

func plainDot(z *bn254.E2, x *[stretch - 5]bn254.E2, y *[stretch - 5]fp.Element) {
	for k := 0; k < len(x); k += 6 {
		if !x[k].IsZero() {
			z.Add(z, new(bn254.E2).MulByElement(&x[k], &y[k]))
		}
	}
}

// evaluate adds the block's value to value. There are monomials for its padding too.
func (b block) evaluate(value *bn254.GT, monomials []fp.Element, dot dot) {
	for power, to := range powersOfW(value) {
		for k := (b.length - 1 - power + 6) % 6; k < b.length; k += stretch {
			dot(to, (*[stretch - 5]bn254.E2)(b.entries[k:]), (*[stretch - 5]fp.Element)(monomials[k:]))
		}
	}
}
