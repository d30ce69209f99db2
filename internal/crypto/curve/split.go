package curve

import "math/bits"

// halfBits bounds the halves of a split weight.
const halfBits = 127

// A wrapped is an integer modulo 2^128.
type wrapped struct{ lo, hi uint64 }

func (x wrapped) times(y wrapped) wrapped {
	hi, lo := bits.Mul64(x.lo, y.lo)
	return wrapped{lo, hi + x.lo*y.hi + x.hi*y.lo}
}

func (x wrapped) minus(y wrapped) wrapped {
	lo, borrow := bits.Sub64(x.lo, y.lo, 0)
	return wrapped{lo, x.hi - y.hi - borrow}
}

// piece returns the low pieceBits of x as a signed digit, and the rest, with x read as signed.
func (x wrapped) piece() (low int64, rest wrapped) {
	low = int64(x.lo<<(64-pieceBits)) >> (64 - pieceBits)
	x = x.minus(wrapped{uint64(low), uint64(low >> 63)})
	return low, wrapped{x.lo>>pieceBits | x.hi<<(64-pieceBits), uint64(int64(x.hi) >> pieceBits)}
}

// weight returns x, read as signed, and negated if sign says so.
func (x wrapped) weight(sign ref) weight {
	mask := uint64(int64(x.hi) >> 63)
	size := wrapped{x.lo ^ mask, x.hi ^ mask}.minus(wrapped{mask, mask})
	return weight{[4]uint64{size.lo, size.hi}, sign ^ ref(mask)&negated}
}

// With the curve's seed x, both short - long·ω and (long + short) + short·ω
// are multiples of the order.
var (
	short         = wrapped{0x89d3256894d213e3, 0x0}                // 2x + 1
	long          = wrapped{0x8211bbeb7d4f1128, 0x6f4d8248eeb859fc} // 6x² + 2x
	longPlusShort = wrapped{0xbe4e1541221250b, 0x6f4d8248eeb859fd}  // 6x² + 4x + 1

	shortOverOrder = [3]uint64{0xd91d232ec7e0b3d7, 0x2, 0x0}                // 2^256·short/order
	longOverOrder  = [3]uint64{0x7a7bd9d4391eb18e, 0x4ccef014a773d2cf, 0x2} // 2^256·long/order
)

// A wordSum is a sum of products of words.
type wordSum struct{ lo, middle, hi uint64 }

func (c wordSum) plus(a, b uint64) wordSum {
	hi, lo := bits.Mul64(a, b)
	lo, carry := bits.Add64(c.lo, lo, 0)
	hi, carry = bits.Add64(c.middle, hi, carry)
	return wordSum{lo, hi, c.hi + carry}
}

// roundedProduct returns k·ratio/2^256, rounded to the nearest integer. It leaves out the
// lowest products of words, which are worth under 2^-62.
func roundedProduct(k *[4]uint64, ratio *[3]uint64) wrapped {
	c := wordSum{middle: 1 << 63}.plus(k[2], ratio[0]).plus(k[1], ratio[1]).plus(k[0], ratio[2])
	c = wordSum{c.middle, c.hi, 0}.plus(k[3], ratio[0]).plus(k[2], ratio[1]).plus(k[1], ratio[2])
	c = wordSum{c.middle, c.hi, 0}.plus(k[3], ratio[1]).plus(k[2], ratio[2])
	return wrapped{c.lo, c.middle + k[3]*ratio[2]}
}

// split returns signed a and b with k = a + bω modulo the order. It subtracts
// from k the nearest multiple of the order among the Eisenstein integers. The
// two quotients are off by under 0.6, so both halves stay below 2^127.
func split(k *[4]uint64) (a, b wrapped) {
	c1, c2 := roundedProduct(k, &shortOverOrder), roundedProduct(k, &longOverOrder)
	return wrapped{k[0], k[1]}.minus(c1.times(short)).minus(c2.times(longPlusShort)), c1.times(long).minus(c2.times(short))
}

// pieceBits is a whole number of digits in every base, and leaves a word room for carries.
const pieceBits = 60

// splitInPieces returns the halves of w in base 2^pieceBits, and how many pieces that takes.
func splitInPieces(w *weight) (pieces [3]eisenstein, count int) {
	a, b := split(&w.size)
	if w.sign == negated {
		a, b = wrapped{}.minus(a), wrapped{}.minus(b)
	}
	for ; a.lo|a.hi|b.lo|b.hi != 0; count++ {
		pieces[count].a, a = a.piece()
		pieces[count].b, b = b.piece()
	}
	return pieces, count
}
