package curve

import "math/bits"

// A weight is a signed integer below 2^253 in size.
type weight struct {
	size [4]uint64 // Least significant word first.
	sign ref       // It is negated or 0.
}

// order is the order of G1.
var order = [4]uint64{0x43e1f593f0000001, 0x2833e84879b97091, 0xb85045b68181585d, 0x30644e72e131a029}

// scalarWeight returns the integer nearest zero that equals s modulo the order.
func scalarWeight(s *Scalar) weight {
	k := s.Bits()
	var rest [4]uint64
	var borrow, restIsLess uint64
	for i := range k {
		rest[i], borrow = bits.Sub64(order[i], k[i], borrow)
		_, restIsLess = bits.Sub64(rest[i], k[i], restIsLess)
	}
	if restIsLess != 0 {
		return weight{rest, negated}
	}
	return weight{k, 0}
}

// weightsOf returns the weights of scalars, in the memory of old.
func weightsOf(old []weight, scalars []Scalar) []weight {
	weights := resized(old, len(scalars))
	for i := range scalars {
		weights[i] = scalarWeight(&scalars[i])
	}
	return weights
}

func smallWeight(k int64) weight {
	return weight{[4]uint64{uint64(max(k, -k))}, ref(k>>63) & negated}
}

// shiftedWeight returns k·2^shift, which must fit.
func shiftedWeight(k uint64, shift int) (w weight) {
	word, offset := shift/64, shift%64
	w.size[word] = k << offset
	if word+1 < len(w.size) {
		w.size[word+1] = k >> (64 - offset)
	}
	return w
}

func (w *weight) isZero() bool { return w.size[0]|w.size[1]|w.size[2]|w.size[3] == 0 }

// longest returns the bit length of the largest weight.
func longest(weights []weight) int {
	var w0, w1, w2, w3 uint64
	for i := range weights {
		k := &weights[i].size
		w0, w1, w2, w3 = w0|k[0], w1|k[1], w2|k[2], w3|k[3]
	}
	length := 0
	for i, word := range [...]uint64{w0, w1, w2, w3} {
		if word != 0 {
			length = 64*i + bits.Len64(word)
		}
	}
	return length
}

// windows sets digits[i] to the signed digit of the size of weights[i] at bits
// [shift, shift+width), which must end within 256 bits. In Booth's recoding a
// digit depends on one lower bit and on no carry.
func windows(digits []int32, weights []weight, shift, width int) {
	// The digit's top bit is moved to the top of a word, which extends its sign.
	top := uint(shift + width - 1)
	word, up := top/64%4, 63-top%64
	down, lowerMask := uint(63-width)%64, -min(uint64(word), 1)
	for i := range digits {
		size := &weights[i].size
		v := size[word]<<up | (size[(word-1)%4]&lowerMask)>>1>>(63-up)
		digits[i] = int32((int64(v)>>down + 1) >> 1)
	}
}
