package curve

import "math/bits"

// halfBits bounds the halves of a split weight.
const halfBits = 127

// A wrapped is an integer modulo 2^128.
type wrapped struct{ lo, hi uint64 }

func product(a, b uint64) wrapped {
	hi, lo := bits.Mul64(a, b)
	return wrapped{lo, hi}
}

func (x wrapped) plus(y uint64) wrapped {
	lo, carry := bits.Add64(x.lo, y, 0)
	hi, _ := bits.Add64(x.hi, 0, carry)
	return wrapped{lo, hi}
}

// highSize returns the high word of x, or of -1 - x if x is negative.
func (x wrapped) highSize() uint64 { return x.hi ^ uint64(int64(x.hi)>>63) }

func (x wrapped) minus(y wrapped) wrapped {
	lo, borrow := bits.Sub64(x.lo, y.lo, 0)
	hi, _ := bits.Sub64(x.hi, y.hi, borrow)
	return wrapped{lo, hi}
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
const (
	short          = 0x89d3256894d213e3                     // 2x + 1
	longLo, longHi = 0x8211bbeb7d4f1128, 0x6f4d8248eeb859fc // 6x² + 2x
	bothLo, bothHi = 0xbe4e1541221250b, 0x6f4d8248eeb859fd  // 6x² + 4x + 1

	// These are the lower words of 2^256·short/order and 2^256·long/order. Above them each has a 2.
	shortRatio               = 0xd91d232ec7e0b3d7
	longRatioLo, longRatioHi = 0x7a7bd9d4391eb18e, 0x4ccef014a773d2cf
)

// quotients returns k·short/order and k·long/order, rounded to the nearest integers. It leaves out the
// lowest products of words, which are worth under 2^-60.
func quotients(k *[4]uint64) (first uint64, second wrapped) {
	fraction := product(k[3], shortRatio).plus(product(k[2], shortRatio).hi).plus(k[2]).plus(k[2]).plus(1 << 63)
	first = fraction.hi + 2*k[3]
	middle := product(k[2], longRatioHi)
	fraction = product(k[3], longRatioLo).plus(middle.lo).plus(k[1]).plus(k[1]).plus(1 << 63)
	fraction = fraction.plus(product(k[2], longRatioLo).hi).plus(product(k[1], longRatioHi).hi)
	second = product(k[3], longRatioHi).plus(fraction.hi + middle.hi).plus(k[2]).plus(k[2])
	return first, wrapped{second.lo, second.hi + 2*k[3]}
}

// split returns signed a and b with k = a + bω modulo the order. It subtracts
// from k the nearest multiple of the order among the Eisenstein integers. The
// two quotients are off by under 0.7, so both halves stay below 2^127.
func split(k *[4]uint64) (a, b wrapped) {
	c1, c2 := quotients(k)
	a = wrapped{k[0], k[1]}.minus(product(c1, short)).minus(product(c2.lo, bothLo))
	b = product(c1, longLo).minus(product(c2.lo, short))
	return wrapped{a.lo, a.hi - c2.lo*bothHi - c2.hi*bothLo}, wrapped{b.lo, b.hi + c1*longHi - c2.hi*short}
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
