// Package edlanes does the two costly steps of verifying Ed25519 signatures in a batch,
// on eight points at once. Its plain twin is package edwards25519, which it calls where
// the processor lacks AVX-512 IFMA or the points are few. Nothing here takes constant
// time, so it is for public values only.
package edlanes

import (
	"slices"
	"sync"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// minDecoded and minSummed are the fewest points for which lanes are faster.
const minDecoded, minSummed = 2, 5

var (
	one = new(field.Element).One()
	// curveD is the curve's constant, -121665/121666.
	curveD = new(field.Element).Multiply(new(field.Element).Negate(small(121665)), new(field.Element).Invert(small(121666)))
	twiceD = broadcast(new(field.Element).Add(curveD, curveD))
	// sqrtMinusOne is either of the two.
	sqrtMinusOne, _ = new(field.Element).SqrtRatio(new(field.Element).Negate(one), one)
)

func small(n uint32) *field.Element { return new(field.Element).Mult32(one, n) }

// Decode is edwards25519.Point.SetBytes for each encoding. It reports whether all are points.
func Decode(points []edwards25519.Point, encodings []*[32]byte) bool {
	for first := 0; first < len(points); first += chains * lanes {
		some := encodings[first:min(len(points), first+chains*lanes)]
		if haveLanes && len(some) >= minDecoded {
			if !decodeLanes(points[first:], some) {
				return false
			}
			continue
		}
		for i, encoding := range some {
			if _, err := points[first+i].SetBytes(encoding[:]); err != nil {
				return false
			}
		}
	}
	return true
}

// decodeLanes solves x² = u/v as RFC 8032 does. The lanes only propose an x, and
// the library tests that it lies on the curve.
func decodeLanes(points []edwards25519.Point, encodings []*[32]byte) bool {
	var ys, us [chains * lanes]field.Element
	var powers [chains]elements
	for lane, encoding := range encodings {
		var v field.Element
		y, _ := ys[lane].SetBytes(encoding[:]) // It takes any 32 bytes, and ignores the sign of x.
		us[lane].Subtract(v.Square(y), one)
		v.Add(v.Multiply(&v, curveD), one)
		powers[lane/lanes].set(lane%lanes, v.Multiply(&v, &us[lane]))
	}
	pow22523(powers[:(len(encodings)+lanes-1)/lanes])
	for lane, encoding := range encodings {
		x, y := powers[lane/lanes].get(lane%lanes), &ys[lane]
		x.Multiply(&x, &us[lane])
		fits := func() bool {
			if x.IsNegative() != int(encoding[31]>>7) {
				x.Negate(&x)
			}
			_, err := points[lane].SetExtendedCoordinates(&x, y, one, new(field.Element).Multiply(&x, y))
			return err == nil
		}
		if !fits() {
			if x.Multiply(&x, sqrtMinusOne); !fits() {
				return false
			}
		}
	}
	return true
}

// A scalar is read in digits of four bits, from -8 to 7.
const digits, maxDigit = 64, 8

// A column is eight terms of a sum: their scalars' digits, and their points' multiples.
type column struct {
	digits    [digits][lanes]int8
	multiples [maxDigit + 1]addends
}

var columnPool = sync.Pool{New: func() any { return new(column) }}

// Sum is edwards25519.Point.VarTimeMultiScalarMult. It is fastest if short scalars lie
// together. Unless the terms are many, each lane sums every eighth term by Straus's method.
func Sum(scalars []*edwards25519.Scalar, terms []*edwards25519.Point) *edwards25519.Point {
	if len(terms) >= minBucketed() {
		if haveLanes {
			return sumInBuckets(byteTerms(scalars, terms), laneTotals)
		}
		return sumInBuckets(byteTerms(scalars, terms), plainTotals)
	}
	if !haveLanes || len(terms) < minSummed {
		return new(edwards25519.Point).VarTimeMultiScalarMult(scalars, terms)
	}
	var columns []*column
	for some := range slices.Chunk(terms, lanes) {
		c := columnPool.Get().(*column)
		defer columnPool.Put(c)
		c.set(scalars[len(columns)*lanes:], some)
		columns = append(columns, c)
	}
	sums := identities
	var next addends
	var room ratios
	for place := digits - 1; place >= 0; place-- {
		for range 4 {
			sums.double(&room)
		}
		for _, c := range columns {
			if chosen := &c.digits[place]; *chosen != [lanes]int8{} {
				next.choose(&c.multiples, chosen)
				sums.add(&next, &room)
			}
		}
	}
	total := edwards25519.NewIdentityPoint()
	for lane := range lanes {
		total.Add(total, sums.get(lane))
	}
	return total
}

func (c *column) set(scalars []*edwards25519.Scalar, terms []*edwards25519.Point) {
	base := identities
	c.digits = [digits][lanes]int8{}
	for lane, term := range terms {
		base.set(lane, term)
		// A scalar is below 2^253, so its last digit takes the carry.
		bytes, carry := scalars[lane].Bytes(), int8(0)
		for place := range digits {
			digit := int8(bytes[place/2]>>(place%2*4)&15) + carry
			carry = (digit + maxDigit) >> 4
			c.digits[place][lane] = digit - carry<<4
		}
	}
	c.multiples[0] = noAddends
	c.multiples[1].set(&base)
	var room ratios
	for i := 2; i <= maxDigit; i++ {
		base.add(&c.multiples[1], &room)
		c.multiples[i].set(&base)
	}
}
