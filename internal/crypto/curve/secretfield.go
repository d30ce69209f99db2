package curve

import (
	"math/bits"

	"github.com/consensys/gnark-crypto/ecc/bn254"
)

// This file is modular arithmetic without a branch. The library's reduces a sum only if it has to.

// limbs are a residue in Montgomery form, as the library's elements are. Unlike an array, they stay in registers.
type limbs struct{ w0, w1, w2, w3 uint64 }

func limbsOf(x [4]uint64) limbs { return limbs{x[0], x[1], x[2], x[3]} }

func (x limbs) words() [4]uint64 { return [4]uint64{x.w0, x.w1, x.w2, x.w3} }

// A primeField is the integers modulo a prime below 2^254.
type primeField struct {
	prime      limbs
	negInverse uint64 // -1/prime, modulo 2^64
}

var (
	baseField   = &primeField{limbs{0x3c208c16d87cfd47, 0x97816a916871ca8d, 0xb85045b68181585d, 0x30644e72e131a029}, 0x87d20782e4866389}
	scalarField = &primeField{limbs{0x43e1f593f0000001, 0x2833e84879b97091, 0xb85045b68181585d, 0x30644e72e131a029}, 0xc2e1f593efffffff}
)

// minus returns a - b, plus the prime if that is negative.
func (f *primeField) minus(a, b limbs) limbs {
	var borrow, carry uint64
	a.w0, borrow = bits.Sub64(a.w0, b.w0, 0)
	a.w1, borrow = bits.Sub64(a.w1, b.w1, borrow)
	a.w2, borrow = bits.Sub64(a.w2, b.w2, borrow)
	a.w3, borrow = bits.Sub64(a.w3, b.w3, borrow)
	b = limbs{f.prime.w0 & -borrow, f.prime.w1 & -borrow, f.prime.w2 & -borrow, f.prime.w3 & -borrow}
	a.w0, carry = bits.Add64(a.w0, b.w0, 0)
	a.w1, carry = bits.Add64(a.w1, b.w1, carry)
	a.w2, carry = bits.Add64(a.w2, b.w2, carry)
	a.w3, _ = bits.Add64(a.w3, b.w3, carry)
	return a
}

func (f *primeField) plus(a, b limbs) limbs {
	var carry uint64
	a.w0, carry = bits.Add64(a.w0, b.w0, 0)
	a.w1, carry = bits.Add64(a.w1, b.w1, carry)
	a.w2, carry = bits.Add64(a.w2, b.w2, carry)
	a.w3, _ = bits.Add64(a.w3, b.w3, carry)
	return f.minus(a, f.prime)
}

// addProductRow returns t + x·w in five words.
func addProductRow(t limbs, x *limbs, w uint64) (low uint64, rest limbs) {
	h0, l0 := bits.Mul64(x.w0, w)
	h1, l1 := bits.Mul64(x.w1, w)
	h2, l2 := bits.Mul64(x.w2, w)
	h3, l3 := bits.Mul64(x.w3, w)
	low, carry := bits.Add64(t.w0, l0, 0)
	l1, carry = bits.Add64(t.w1, l1, carry)
	l2, carry = bits.Add64(t.w2, l2, carry)
	l3, carry = bits.Add64(t.w3, l3, carry)
	h3, _ = bits.Add64(h3, 0, carry)
	rest.w0, carry = bits.Add64(l1, h0, 0)
	rest.w1, carry = bits.Add64(l2, h1, carry)
	rest.w2, carry = bits.Add64(l3, h2, carry)
	rest.w3, _ = bits.Add64(h3, 0, carry)
	return low, rest
}

func (f *primeField) times(a, b limbs) (t limbs) {
	for _, w := range b.words() {
		low, rest := addProductRow(t, &a, w)
		_, t = addProductRow(limbs{low, rest.w0, rest.w1, rest.w2}, &f.prime, low*f.negInverse)
		t.w3 += rest.w3
	}
	return f.minus(t, f.prime)
}

// plain takes a out of Montgomery form.
func (f *primeField) plain(a limbs) [4]uint64 { return f.times(a, limbs{w0: 1}).words() }

// timesB3 is for G1, whose constant is 3.
func (f *primeField) timesB3(a limbs) limbs {
	thrice := f.plus(f.plus(a, a), a)
	return f.plus(f.plus(thrice, thrice), thrice)
}

// A limbsPair is a + b·i, with i² = -1.
type limbsPair [2]limbs

func limbsPairOf(x bn254.E2) limbsPair { return limbsPair{limbsOf(x.A0), limbsOf(x.A1)} }

func (x limbsPair) element() bn254.E2 { return bn254.E2{A0: x[0].words(), A1: x[1].words()} }

// quadraticField is that of G2.
type quadraticField struct{ b3 limbsPair }

func (quadraticField) plus(a, b limbsPair) limbsPair {
	return limbsPair{baseField.plus(a[0], b[0]), baseField.plus(a[1], b[1])}
}

func (quadraticField) minus(a, b limbsPair) limbsPair {
	return limbsPair{baseField.minus(a[0], b[0]), baseField.minus(a[1], b[1])}
}

func (quadraticField) times(a, b limbsPair) limbsPair {
	f := baseField
	return limbsPair{f.minus(f.times(a[0], b[0]), f.times(a[1], b[1])), f.plus(f.times(a[0], b[1]), f.times(a[1], b[0]))}
}

func (f quadraticField) timesB3(a limbsPair) limbsPair { return f.times(a, f.b3) }
