package curve

import (
	"math/bits"

	"github.com/consensys/gnark-crypto/ecc/bn254/fp"
)

// The inversion is Bernstein and Yang's, in variable time. Every batch of
// additions and every opening waits for one, and the library's takes twice
// as long, most of it in branches that cannot be predicted.

const (
	stepBits = 62
	stepMask = 1<<stepBits - 1
)

// A signed is an integer in base 2^62, whose last digit alone may be negative.
type signed [5]int64

var (
	signedModulus = signedOf(fp.Element{0x3c208c16d87cfd47, 0x97816a916871ca8d, 0xb85045b68181585d, 0x30644e72e131a029})
	// signedRSquared makes the inverse of a Montgomery form come out as one.
	signedRSquared = signedOf(fp.Element{0xf32cfc5b538afa89, 0xb5e71911d44501fb, 0x47ab1eff0a417ff6, 0x06d89f71cab8351f})
)

// negInverseModulus is -1/modulus, modulo 2^64.
const negInverseModulus = 0x87d20782e4866389

func signedOf(x fp.Element) signed {
	return signed{
		int64(x[0] & stepMask), int64((x[0]>>62 | x[1]<<2) & stepMask), int64((x[1]>>60 | x[2]<<4) & stepMask),
		int64((x[2]>>58 | x[3]<<6) & stepMask), int64(x[3] >> 56),
	}
}

// inverse returns 1/x, or 0 for 0.
func inverse(x *fp.Element) fp.Element {
	// Throughout, f·R² = d·x and g·R² = e·x, and d and e lie in (-2p, p).
	f, g, d, e := signedModulus, signedOf(*x), signed{}, signedRSquared
	for eta := int64(-1); g != (signed{}); {
		var t transition
		t, eta = divisionSteps(eta, f[0], g[0])
		f, g = combine(t.u, &f, t.v, &g), combine(t.q, &f, t.r, &g)
		d, e = combineModulo(t.u, &d, t.v, &e), combineModulo(t.q, &d, t.r, &e)
	}
	// Now f is ±1, unless x is 0 and so d is too.
	d.addModulusIfNegative(1)
	d.addModulusIfNegative(f[4]>>63 | 1)
	d.addModulusIfNegative(1)
	return fp.Element{
		uint64(d[0]) | uint64(d[1])<<62, uint64(d[1])>>2 | uint64(d[2])<<60,
		uint64(d[2])>>4 | uint64(d[3])<<58, uint64(d[3])>>6 | uint64(d[4])<<56,
	}
}

// addModulusIfNegative adds the modulus to a negative x, and multiplies the result by sign.
func (x *signed) addModulusIfNegative(sign int64) {
	negative := x[4] >> 63
	var carry int64
	for i := range x {
		sum := carry + sign*(x[i]+signedModulus[i]&negative)
		x[i], carry = sum&stepMask, sum>>stepBits
	}
	x[4] |= carry << stepBits
}

// A transition takes (f, g) to (u·f + v·g, q·f + r·g)/2^62.
type transition struct{ u, v, q, r int64 }

// divisionSteps takes 62 steps, for which the low words of f and g suffice. It
// skips runs of zeros, and clears up to six bits of g at a time.
func divisionSteps(eta, f, g int64) (transition, int64) {
	u, v, q, r := int64(1), int64(0), int64(0), int64(1)
	for left := int64(stepBits); ; {
		zeros := int64(bits.TrailingZeros64(uint64(g|1<<(left&63)))) & 63
		g, u, v, eta, left = g>>zeros, u<<zeros, v<<zeros, eta-zeros, left-zeros
		if left == 0 {
			return transition{u, v, q, r}, eta
		}
		if eta < 0 {
			eta, f, g, u, v, q, r = -eta, g, -f, q, r, -u, -v
		}
		// f·(f² - 2) is -1/f modulo 64.
		w := g * f * (f*f - 2) & 63 & (1<<(min(eta+1, left)&63) - 1)
		g, q, r = g+f*w, q+u*w, r+v*w
	}
}

// A wide is a signed integer of two words.
type wide struct{ lo, hi uint64 }

// plus returns w + a·b, for a b that is not negative.
func (w wide) plus(a, b int64) wide {
	hi, lo := bits.Mul64(uint64(a), uint64(b))
	lo, carry := bits.Add64(w.lo, lo, 0)
	hi, _ = bits.Add64(w.hi, hi-uint64(a>>63&b), carry)
	return wide{lo, hi}
}

// plusSigned returns w + a·b.
func (w wide) plusSigned(a, b int64) wide {
	w = w.plus(a, b)
	return wide{w.lo, w.hi - uint64(b>>63&a)}
}

// carry returns w/2^62, rounded down.
func (w wide) carry() wide { return wide{w.lo>>stepBits | w.hi<<2, uint64(int64(w.hi) >> stepBits)} }

// combine returns (a·x + b·y)/2^62, which must be whole.
func combine(a int64, x *signed, b int64, y *signed) (z signed) {
	w := wide{}.plus(a, x[0]).plus(b, y[0])
	for i := 1; i < 4; i++ {
		w = w.carry().plus(a, x[i]).plus(b, y[i])
		z[i-1] = int64(w.lo & stepMask)
	}
	w = w.carry().plusSigned(a, x[4]).plusSigned(b, y[4])
	z[3], z[4] = int64(w.lo&stepMask), int64(w.carry().lo)
	return z
}

// combineModulo returns (a·x + b·y)/2^62 modulo p. It adds the multiple of p that
// makes the division exact and keeps the result in (-2p, p), as x and y are.
func combineModulo(a int64, x *signed, b int64, y *signed) (z signed) {
	w := wide{}.plus(a, x[0]).plus(b, y[0])
	m := x[4]>>63&a + y[4]>>63&b
	m -= int64((uint64(m) - w.lo*negInverseModulus) & stepMask)
	w = w.plus(m, signedModulus[0])
	for i := 1; i < 4; i++ {
		w = w.carry().plus(a, x[i]).plus(b, y[i]).plus(m, signedModulus[i])
		z[i-1] = int64(w.lo & stepMask)
	}
	w = w.carry().plusSigned(a, x[4]).plusSigned(b, y[4]).plus(m, signedModulus[4])
	z[3], z[4] = int64(w.lo&stepMask), int64(w.carry().lo)
	return z
}
