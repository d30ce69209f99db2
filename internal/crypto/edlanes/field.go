package edlanes

import (
	"encoding/binary"

	"filippo.io/edwards25519/field"
)

const (
	lanes    = 8
	limbs    = 5
	limbBits = 51
	limbMask = 1<<limbBits - 1
)

// elements are eight numbers modulo 2^255 - 19, limb by limb. A limb may exceed its
// 51 bits by up to 2^15.
type elements [limbs][lanes]uint64

func (e *elements) set(lane int, v *field.Element) {
	b := v.Bytes()
	for i := range limbs {
		at := min(i*limbBits/8, len(b)-8)
		e[i][lane] = binary.LittleEndian.Uint64(b[at:]) >> (i*limbBits - 8*at) & limbMask
	}
}

func (e *elements) get(lane int) (v field.Element) {
	// The limbs' own bits and their excess each make a number of 255 bits.
	var own, excess [limbs]uint64
	for i := range limbs {
		own[i], excess[(i+1)%limbs] = e[i][lane]&limbMask, e[i][lane]>>limbBits
	}
	excess[0] *= 19
	a, b := pack(&own), pack(&excess)
	return *v.Add(&a, &b)
}

func pack(l *[limbs]uint64) (v field.Element) {
	var b [32]byte
	for i := range limbs - 1 {
		shift := i * (64 - limbBits)
		binary.LittleEndian.PutUint64(b[8*i:], l[i]>>shift|l[i+1]<<(limbBits-shift))
	}
	_, _ = v.SetBytes(b[:]) // It takes any 32 bytes.
	return v
}

func broadcast(v *field.Element) (e elements) {
	for lane := range lanes {
		e.set(lane, v)
	}
	return e
}

// chains is how many powers are raised in step. Each product in one waits for the one before.
const chains = 4

// pow22523 raises up to chains elements to the power 2^252 - 3, which is (p-5)/8.
func pow22523(es []elements) {
	// ones is es to the power 2^n - 1. Each bit of 250 doubles n, and then perhaps adds one.
	const goal = 250
	var ones [chains]elements
	copy(ones[:], es)
	times := func(factors []elements) {
		for i := range es {
			mul(&ones[i], &ones[i], &factors[i])
		}
	}
	for bit, n := 6, 1; bit >= 0; bit-- {
		half := ones
		for range n {
			times(ones[:])
		}
		times(half[:])
		if n *= 2; goal>>bit&1 == 1 {
			times(ones[:])
			times(es)
			n++
		}
	}
	times(ones[:])
	times(ones[:])
	times(es)
	copy(es, ones[:])
}
