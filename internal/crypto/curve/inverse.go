package curve

import (
	"math/big"
	"math/bits"

	"github.com/consensys/gnark-crypto/ecc/bn254/fp"
)

// The inversion is Euclid's, with Lehmer's steps on the top words. Every batch of additions and every opening
// waits for one. It takes about 150 divisions, and has few branches that cannot be predicted.

// A natural is an integer below 2^256. Its words are fields, so that they can stay in registers.
type natural struct{ w0, w1, w2, w3 uint64 }

var (
	fieldModulus = natural{0x3c208c16d87cfd47, 0x97816a916871ca8d, 0xb85045b68181585d, 0x30644e72e131a029}
	// montgomerySquare makes the inverse of a Montgomery form into one.
	montgomerySquare = *new(fp.Element).SetBigInt(new(big.Int).Lsh(big.NewInt(1), 512))
)

// inverse returns 1/x, or 0 for 0.
func inverse(x *fp.Element) fp.Element {
	z := inverseOfWords(x)
	return *z.Mul(&z, &montgomerySquare)
}

// inverseOfWords is inverse for words that are not in Montgomery form.
func inverseOfWords(x *fp.Element) fp.Element {
	// Throughout, a·t + b·s is the modulus. Modulo that, a = -s·x and b = t·x, or if flipped the opposite.
	a, b, s, t, flipped := fieldModulus, natural{x[0], x[1], x[2], x[3]}, natural{}, natural{w0: 1}, false
	for b != (natural{}) {
		if _, borrow := a.minus(b); borrow != 0 {
			a, b, s, t, flipped = b, a, t, s, !flipped
			continue
		}
		m, steps := euclidSteps(tops(a, b))
		if steps == 0 {
			a, s = subtractMultiple(a, b, s, t)
			continue
		}
		a, b = difference(m.u, a, m.v, b), difference(m.r, b, m.q, a)
		s, t = s.times(m.u).plus(t.times(m.v)), s.times(m.q).plus(t.times(m.r))
	}
	if !flipped && s != (natural{}) {
		s, _ = fieldModulus.minus(s)
	}
	return fp.Element{s.w0, s.w1, s.w2, s.w3}
}

// A transition takes (a, b) to (u·a - v·b, r·b - q·a).
type transition struct{ u, v, q, r uint64 }

// tops returns the top word of a, and the same bits of the lesser b. A remainder of those that
// is at least floor has factors below 2^31, so the bits that are left out cannot make it negative.
func tops(a, b natural) (x, y, floor uint64) {
	if a.w3|a.w2|a.w1 == 0 {
		return a.w0, b.w0, 0
	}
	for a.w3 == 0 {
		a, b = natural{0, a.w0, a.w1, a.w2}, natural{0, b.w0, b.w1, b.w2}
	}
	shift := uint(bits.LeadingZeros64(a.w3)) % 64
	return a.w3<<shift | a.w2>>1>>(63-shift), b.w3<<shift | b.w2>>1>>(63-shift), 1 << 33
}

// euclidSteps divides x and y by each other in turn, for as long as the remainders are at least floor.
func euclidSteps(x, y, floor uint64) (m transition, steps int) {
	for m = (transition{u: 1, r: 1}); y != 0; steps++ {
		k := x / y
		if x %= y; x < floor {
			break
		}
		if m.u, m.v, steps = m.u+k*m.q, m.v+k*m.r, steps+1; x == 0 {
			break
		}
		k = y / x
		if y %= x; y < floor {
			break
		}
		m.q, m.r = m.q+k*m.u, m.r+k*m.v
	}
	return m, steps
}

// subtractMultiple is for the rare quotient that the top words cannot tell. It takes from a
// the most that is b times a power of two, and adds as many t's to s.
func subtractMultiple(a, b, s, t natural) (_, _ natural) {
	for {
		rest, _ := a.minus(b)
		if _, borrow := rest.minus(b); borrow != 0 {
			return rest, s.plus(t)
		}
		b, t = b.plus(b), t.plus(t)
	}
}

// difference returns j·x - k·y.
func difference(j uint64, x natural, k uint64, y natural) natural {
	z, _ := x.times(j).minus(y.times(k))
	return z
}

func (x natural) times(k uint64) (z natural) {
	h0, w0 := bits.Mul64(x.w0, k)
	h1, w1 := bits.Mul64(x.w1, k)
	h2, w2 := bits.Mul64(x.w2, k)
	w1, carry := bits.Add64(w1, h0, 0)
	w2, carry = bits.Add64(w2, h1, carry)
	return natural{w0, w1, w2, x.w3*k + h2 + carry}
}

func (x natural) plus(y natural) natural {
	w0, carry := bits.Add64(x.w0, y.w0, 0)
	w1, carry := bits.Add64(x.w1, y.w1, carry)
	w2, carry := bits.Add64(x.w2, y.w2, carry)
	return natural{w0, w1, w2, x.w3 + y.w3 + carry}
}

func (x natural) minus(y natural) (z natural, borrow uint64) {
	z.w0, borrow = bits.Sub64(x.w0, y.w0, 0)
	z.w1, borrow = bits.Sub64(x.w1, y.w1, borrow)
	z.w2, borrow = bits.Sub64(x.w2, y.w2, borrow)
	z.w3, borrow = bits.Sub64(x.w3, y.w3, borrow)
	return z, borrow
}
