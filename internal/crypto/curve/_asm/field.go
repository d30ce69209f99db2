package main

import (
	"log"
	"math"
	"math/big"
)

// Elements have five limbs of 52 bits, and products are Montgomery products
// with R = 2^260. R is about 84 times the modulus, so sums need no reduction:
// the generator tracks their bounds and refuses code that could overflow.
const (
	limbs        = 5
	limbBits     = 52
	limbMask     = 1<<limbBits - 1
	elementBytes = limbs * vectorBytes

	// headroom is R divided by the modulus, rounded down.
	headroom = 84
	// maxSlack keeps every limb inside a signed word.
	maxSlack = 1 << (62 - limbBits)
)

var modulus, _ = new(big.Int).SetString("21888242871839275222246405745257275088696311157297823662689037894645226208583", 10)

func powerOfTwo(n uint) *big.Int { return new(big.Int).Lsh(big.NewInt(1), n) }

func limbsOf(x *big.Int) (out [limbs]uint64) {
	for i := range out {
		out[i] = new(big.Int).Rsh(x, uint(i*limbBits)).Uint64() & limbMask
	}
	return out
}

func multipleOfModulus(k int) *big.Int { return new(big.Int).Mul(modulus, big.NewInt(int64(k))) }

// An element is the sum of limb[i]·2^(52i), with signed limbs.
type element struct {
	limb    [limbs]*value
	bound   float64 // The sum lies in [0, bound·modulus].
	slack   int     // Limbs are below slack·2^52 in size. With 1 they are not negative either.
	carried *[limbs]*value
}

func newElement(limb [limbs]*value, bound float64, slack int) *element {
	if bound >= headroom || slack > maxSlack {
		log.Panicf("an element may overflow: bound %.1f, slack %d", bound, slack)
	}
	return &element{limb: limb, bound: bound, slack: slack}
}

func eachLimb(f func(i int) *value) (out [limbs]*value) {
	for i := range out {
		out[i] = f(i)
	}
	return out
}

func (p *program) integer(x *big.Int, bound float64) *element {
	return newElement(eachLimb(func(i int) *value { return p.constant(limbsOf(x)[i]) }), bound, 1)
}

// residue returns the constant x mod the modulus.
func (p *program) residue(x *big.Int) *element { return p.integer(new(big.Int).Mod(x, modulus), 1) }

func (p *program) loadElement(a address, bound float64) *element {
	return newElement(eachLimb(func(i int) *value { return p.load(a.plus(i * vectorBytes)) }), bound, 1)
}

// storeElement stores x for a loadElement with the same bound.
func (p *program) storeElement(a address, x *element, bound float64) {
	if x.bound > bound {
		log.Panicf("stored an element of bound %.2f where %.2f is expected", x.bound, bound)
	}
	for i, limb := range p.normal(x).limb {
		p.storeVector(a.plus(i*vectorBytes), limb)
	}
}

// storeFactor is storeElement for an element that will only be multiplied, and so may keep its stray bits.
func (p *program) storeFactor(a address, x *element, bound float64) {
	p.storeElement(a, newElement(p.digits(x), x.bound, 1), bound)
}

// digits returns the base-2^52 digits of x. All but the last have stray bits
// above the 52nd, which the multiplier ignores.
func (p *program) digits(x *element) [limbs]*value {
	if x.slack == 1 {
		return x.limb
	}
	if x.carried == nil {
		d := x.limb
		for i := 1; i < limbs; i++ {
			d[i] = p.add(d[i], p.shift("VPSRAQ", d[i-1], limbBits))
		}
		x.carried = &d
	}
	return *x.carried
}

func (p *program) normal(x *element) *element {
	if x.slack == 1 {
		return x
	}
	d := p.digits(x)
	for i := range limbs - 1 {
		d[i] = p.and(d[i], p.constant(limbMask))
	}
	return newElement(d, x.bound, 1)
}

func (p *program) plus(x, y *element) *element {
	return newElement(eachLimb(func(i int) *value { return p.add(x.limb[i], y.limb[i]) }), x.bound+y.bound, x.slack+y.slack)
}

// negated subtracts x from a multiple of the modulus.
func (p *program) negated(x *element) *element {
	k := math.Ceil(x.bound)
	offset := p.integer(multipleOfModulus(int(k)), k)
	return newElement(eachLimb(func(i int) *value { return p.sub(offset.limb[i], x.limb[i]) }), k, x.slack+1)
}

// minus adds a multiple of the modulus to the difference, as an operand that needs no register.
func (p *program) minus(x, y *element) *element {
	k := math.Ceil(y.bound)
	offset := p.integer(multipleOfModulus(int(k)), k)
	limb := eachLimb(func(i int) *value { return p.add(p.sub(x.limb[i], y.limb[i]), offset.limb[i]) })
	return newElement(limb, x.bound+k, x.slack+y.slack+1)
}

// shifted returns x·2^bits.
func (p *program) shifted(x *element, bits int) *element {
	limb := eachLimb(func(i int) *value { return p.shift("VPSLLQ", x.limb[i], bits) })
	return newElement(limb, x.bound*float64(int(1)<<bits), x.slack<<bits)
}

func (p *program) choose(mask *value, yes, no *element) *element {
	if yes == no {
		return yes
	}
	limb := eachLimb(func(i int) *value { return p.blend(mask, yes.limb[i], no.limb[i]) })
	return newElement(limb, max(yes.bound, no.bound), max(yes.slack, no.slack))
}

// A product is a double-length integer that has not been reduced yet.
type product struct {
	column [2 * limbs]*value
	bound  float64 // The integer lies in [0, bound·modulus·R].
	slack  int
}

func (p *program) accumulate(t *product, column int, a, b *value) {
	t.column[column] = p.multiplyAdd("L", t.column[column], a, b)
	t.column[column+1] = p.multiplyAdd("H", t.column[column+1], a, b)
}

// addProduct returns t + x·y. The zero product is 0.
func (p *program) addProduct(t product, x, y *element) product {
	a, b := p.digits(x), p.digits(y)
	for column := range 2*limbs - 1 {
		for i := max(0, column-limbs+1); i <= min(column, limbs-1); i++ {
			p.accumulate(&t, column, a[i], b[column-i])
		}
	}
	t.bound += x.bound * y.bound / headroom
	t.slack += 2 * limbs
	return t
}

func (p *program) squareProduct(x *element) product {
	t := product{bound: x.bound * x.bound / headroom, slack: 2 * limbs}
	a := p.digits(x)
	for j := range a {
		for i := range j {
			p.accumulate(&t, i+j, a[i], a[j])
		}
	}
	for i, column := range t.column {
		if column != nil {
			t.column[i] = p.add(column, column)
		}
	}
	for i := range a {
		p.accumulate(&t, 2*i, a[i], a[i])
	}
	return t
}

// negatedProduct subtracts t·2^bits from a multiple of modulus·R.
func (p *program) negatedProduct(t product, bits int) product {
	k := math.Ceil(t.bound * float64(int(1)<<bits))
	var offset [2 * limbs]uint64
	high := limbsOf(multipleOfModulus(int(k)))
	copy(offset[limbs:], high[:])
	for i, column := range t.column {
		t.column[i] = p.sub(p.constant(offset[i]), p.shift("VPSLLQ", column, bits))
	}
	t.bound, t.slack = k, t.slack<<bits+1
	return t
}

// reduce returns t/R. To divide by 2^52 it multiplies the lowest column by the inverse of that, which needs
// no quotient and so waits for less. Only the last two steps, which must leave a small result, are Montgomery's.
func (p *program) reduce(t product) *element {
	base := powerOfTwo(limbBits)
	inverse := p.integer(new(big.Int).ModInverse(base, modulus), 1).limb
	for i := range limbs - 2 {
		t.column[i+1] = p.add(t.column[i+1], p.shift("VPSRAQ", t.column[i], limbBits))
		for j := range limbs {
			p.accumulate(&t, i+1+j, t.column[i], inverse[j])
		}
	}
	p.montgomeryStep(&t, limbs-2)
	p.montgomeryStep(&t, limbs-1)
	return newElement([limbs]*value(t.column[limbs:]), t.bound+1, t.slack+2*limbs+1)
}

// montgomeryStep adds to t the multiple of the modulus that clears column i, and carries that into the next.
func (p *program) montgomeryStep(t *product, i int) {
	base, q := powerOfTwo(limbBits), p.integer(modulus, 1).limb
	m := p.multiplyAdd("L", nil, t.column[i], p.constant(new(big.Int).Sub(base, new(big.Int).ModInverse(modulus, base)).Uint64()))
	// Adding m·q[0] rounds the column up to a multiple of 2^52, so its
	// carry is known without waiting for m.
	carry := p.shift("VPSRAQ", p.add(t.column[i], p.constant(limbMask)), limbBits)
	t.column[i+1] = p.multiplyAdd("H", p.add(t.column[i+1], carry), m, q[0])
	for j := 1; j < limbs; j++ {
		p.accumulate(t, i+j, m, q[j])
	}
}

func (p *program) times(x, y *element) *element { return p.reduce(p.addProduct(product{}, x, y)) }

func (p *program) squared(x *element) *element { return p.reduce(p.squareProduct(x)) }

// timesBoth returns x·y and x·z. It divides x by each power of 2^52 once, after which a product needs
// one step of a reduction and not five. x must not come from storeFactor.
func (p *program) timesBoth(x, y, z *element) (_, _ *element) {
	var sums [2]product
	part := x
	for i := limbs - 1; i >= 0; i-- {
		for n, other := range []*element{y, z} {
			for j := range limbs {
				p.accumulate(&sums[n], j, p.digits(part)[j], p.digits(other)[i])
			}
		}
		var t product
		copy(t.column[:], part.limb[:])
		p.montgomeryStep(&t, 0)
		part = newElement([limbs]*value(t.column[1:]), 1, part.slack+3)
	}
	result := func(t product, other *element) *element {
		p.montgomeryStep(&t, 0)
		return newElement([limbs]*value(t.column[1:]), limbs+0.01+x.bound*other.bound/headroom, 2*limbs+3)
	}
	return result(sums[0], y), result(sums[1], z)
}

// unpack returns the reduced integer in four 64-bit words, times 2^bits.
func (p *program) unpack(words []*value, bits int) *element {
	limb := eachLimb(func(i int) *value {
		from := i*limbBits - bits
		if i == limbs-1 {
			return p.shift("VPSRLQ", words[3], from%64)
		}
		v := words[0]
		if from > 0 {
			v = p.shiftPair(words[from/64], words[from/64+1], from%64)
		} else if from < 0 {
			v = p.shift("VPSLLQ", v, bits)
		}
		return p.and(v, p.constant(limbMask))
	})
	return newElement(limb, float64(int(1)<<bits), 1)
}

// pack returns x, fully reduced, as four 64-bit words.
func (p *program) pack(x *element) []*value {
	if x.bound >= 2 {
		x = p.nearlyReduced(x)
	}
	q := p.integer(modulus, 1).limb
	kept := p.digits(x)
	less := p.digits(&element{limb: eachLimb(func(i int) *value { return p.sub(x.limb[i], q[i]) }), slack: x.slack + 1})
	negative := p.anyBits(less[limbs-1], p.constant(1<<63))
	return p.words(eachLimb(func(i int) *value { return p.blend(negative, kept[i], less[i]) }))
}

// words returns digits of a number below 2^256 as four 64-bit words.
func (p *program) words(d [limbs]*value) []*value {
	const spare = 64 - limbBits
	words := make([]*value, 4)
	for i := range words {
		words[i] = p.shiftPair(p.shift("VPSLLQ", d[i], spare), d[i+1], spare*(i+1))
	}
	return words
}

// nearlyReduced brings x below twice the modulus. The top limb gives the
// quotient or one less: rounding headroom down loses 0.7%, which far outweighs
// the carries that the limb has not received. Adding the slack keeps it positive.
func (p *program) nearlyReduced(x *element) *element {
	if x.bound >= lanes {
		log.Panicf("bound %.1f is beyond the table of multiples", x.bound)
	}
	quotient := p.multiplyAdd("H", nil, p.add(x.limb[limbs-1], p.constant(2*maxSlack)), p.constant(headroom))
	multiple := p.timesModulus(quotient)
	return newElement(eachLimb(func(i int) *value { return p.sub(x.limb[i], multiple[i]) }), 1.1, x.slack+1)
}

// timesModulus returns the limbs of k times the modulus, for a k below 8.
func (p *program) timesModulus(k *value) [limbs]*value {
	return eachLimb(func(i int) *value {
		var table [lanes]uint64
		for n := range table {
			table[n] = limbsOf(multipleOfModulus(n))[i]
		}
		return p.lookUp(k, table)
	})
}

// lookUp returns the entries of table at the low three bits of index.
func (p *program) lookUp(index *value, table [lanes]uint64) *value {
	return p.shuffle("VPERMQ", index, p.input(p.data.place(table[:]...), false))
}
