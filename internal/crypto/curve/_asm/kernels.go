package main

import "fmt"

// A kernel is one assembly function. All its parameters are pointers; their
// types are declared in ../kernel_amd64.go.
type kernel struct {
	name   string
	params []string
	doc    string
	build  func(*program)
}

var kernels = []kernel{
	{"loadElements", []string{"z *vector", "x *[lanes]fp.Element"}, "sets z to x.", loadElements},
	{"storeElements", []string{"z *[lanes]fp.Element", "x *vector"}, "sets z to x.", storeElements},
	{"mulVectors", []string{"z *[2]vector", "x *[2]vector"}, "multiplies z by x, which must not be z.", mulVectors},
	{"squareVectors", []string{"z *[2]vector"}, "squares z.", squareVectors},
	{
		"beginInverses", []string{"z *vector", "total *fp.Element", "scale *vector"},
		"sets total to the product of z's lanes, and each lane to scale times the others.", beginInverses,
	},
	{"finishInverses", []string{"z *vector", "inverse *fp.Element"}, "multiplies each lane of z by the words of inverse.", finishInverses},
	{
		"beginChords", []string{"c *chords", "product *vector", "pool *Point", "pairs *[2 * lanes]pair"},
		"fills c and multiplies product by its denominators.", beginChords,
	},
	{
		"finishChords", []string{"c *chords", "inverse *vector", "out *[2 * lanes]Point"},
		"adds the pairs of c. Given a quarter of the inverse of the product\n// after c, it leaves that of the product before c.", finishChords,
	},
	{
		"rotatePoints", []string{"once *[lanes]Point", "twice *[lanes]Point", "points *[lanes]Point"},
		"multiplies points by ω and by ω².", rotatePoints,
	},
	{"doubleLanes", []string{"acc *accumulator"}, "doubles acc.", doubleLanes},
	{
		"addLanes", []string{"acc *accumulator", "pool *Point", "refs *[lanes]ref"},
		"adds a point to each lane. A lane that meets an equal or opposite\n// point has z = 0 from then on.", addLanes,
	},
	{
		"beginAffine", []string{"acc *accumulator", "product *vector"},
		"saves product in acc, and multiplies it by the z's that are not 0.", beginAffine,
	},
	{
		"finishAffine", []string{"acc *accumulator", "inverse *vector", "out *[lanes]Point"},
		"writes the finite lanes of acc, and takes its z's out of inverse.", finishAffine,
	},
}

// The bounds of elements in memory, in multiples of the modulus.
const (
	productBound = 2
	loadedBound  = 1.2 // of what loadElements makes
	runBound     = 2
	xyBound      = 16
	zBound       = 4
)

// The library's Montgomery factor is 2^256, which is R/16.
const libraryShift = 4

func (p *program) one() *element { return p.residue(powerOfTwo(260)) }

func (p *program) toLibrary(x *element) *element { return p.times(x, p.residue(powerOfTwo(256))) }

// gather returns the words of the eight points named by 32-bit refs that lie
// stride bytes apart. A ref is eight times an index, plus a sign bit.
func (p *program) gather(pool, refs address, stride int) (x, y []*value) {
	rows := make([]*value, lanes)
	for i := range rows {
		text := fmt.Sprintf("MOVL %s, AX; ANDL $-8, AX; VMOVDQU64 %s(AX*8), {r}", refs.plus(i*stride), pool)
		rows[i] = p.emit(instruction{text: text, unit: memory, latency: 8})
	}
	words := p.transpose(rows)
	return words[:4], words[4:]
}

func (p *program) storePoints(a address, x, y []*value) {
	for i, row := range p.transpose(append(x[:4:4], y...)) {
		p.storeVector(a.plus(i*vectorBytes), row)
	}
}

// union is zero in the lanes where all four words are.
func (p *program) union(words []*value) *value {
	return p.or3(p.or(words[0], words[1]), words[2], words[3])
}

func loadElements(p *program) {
	rows := make([]*value, lanes)
	for i := range rows {
		rows[i] = p.emit(instruction{text: fmt.Sprintf("VMOVDQU64 %s, {yr}", param(1).plus(32*i)), unit: memory, latency: 8})
	}
	p.storeElement(param(0), p.times(p.unpack(p.transpose(rows), libraryShift), p.one()), loadedBound)
}

func storeElements(p *program) {
	p.storeWords(param(0), p.pack(p.toLibrary(p.loadElement(param(1), productBound))))
}

// storeWords stores eight of the library's elements.
func (p *program) storeWords(a address, words []*value) {
	for i, row := range p.transpose(append(words, words...)) {
		p.store("VMOVDQU64 {y0}", a.plus(32*i), row)
	}
}

func mulVectors(p *program) {
	for i := range 2 {
		z, x := param(0).plus(i*elementBytes), param(1).plus(i*elementBytes)
		p.storeElement(z, p.times(p.loadElement(z, productBound), p.loadElement(x, productBound)), productBound)
	}
}

func squareVectors(p *program) {
	for i := range 2 {
		z := param(0).plus(i * elementBytes)
		p.storeElement(z, p.squared(p.loadElement(z, productBound)), productBound)
	}
}

func beginInverses(p *program) {
	total, others := p.loadElement(param(0), rowRunsBound), p.loadElement(param(2), 1)
	for _, swap := range []string{"VSHUFPD $0x55,", "VSHUFI64X2 $0xb1,", "VSHUFI64X2 $0x4e,"} {
		d := p.digits(total)
		partner := newElement(eachLimb(func(i int) *value { return p.shuffle(swap, d[i], d[i]) }), total.bound, 1)
		total, others = p.times(total, partner), p.times(others, partner)
	}
	p.storeFactor(param(0), others, productBound)
	for i, word := range p.pack(total) {
		p.store("VMOVQ {x0}", param(1).plus(8*i), word)
	}
}

func finishInverses(p *program) {
	words := make([]*value, 4)
	for i := range words {
		words[i] = p.emit(instruction{text: fmt.Sprintf("VPBROADCASTQ %s, {r}", param(1).plus(8*i)), unit: memory, latency: 8})
	}
	p.storeElement(param(0), p.times(p.loadElement(param(0), productBound), p.unpack(words, 0)), productBound)
}

// The fields of one half of a chords structure.
func chordFields(half int) (x, y, run, rise address) {
	at := func(i int) address { return param(0).plus((4*half + i) * elementBytes) }
	return at(0), at(1), at(2), at(3)
}

// beginChords is the forward pass of Montgomery's simultaneous inversion. It
// keeps each rise already multiplied by the product of all earlier runs.
func beginChords(p *program) {
	product := p.loadElement(param(1), productBound)
	for half := range 2 {
		pairs := param(3).plus(half * vectorBytes)
		x1Words, y1Words := p.gather(param(2), pairs, 8)
		x2Words, y2Words := p.gather(param(2), pairs.plus(4), 8)
		x1, y1, x2, y2 := p.unpack(x1Words, 0), p.unpack(y1Words, 0), p.unpack(x2Words, 0), p.unpack(y2Words, 0)

		// Only the identity has x = 0, and only equal or opposite points share an x.
		differences := make([]*value, 4)
		for i := range differences {
			differences[i] = p.xor(x1Words[i], x2Words[i])
		}
		least := p.binary("VPMINUQ", true, p.union(differences), p.binary("VPMINUQ", true, p.union(x1Words), p.union(x2Words)))
		ordinary := p.anyBits(least, least)

		subtract := p.anyBits(p.load(pairs), p.constant(1<<32))
		rise := p.minus(p.choose(subtract, p.negated(y2), y2), y1)
		run := p.choose(ordinary, p.minus(x2, x1), p.one())

		xAt, yAt, runAt, riseAt := chordFields(half)
		p.storeElement(xAt, x1, 1)
		p.storeElement(yAt, y1, 1)
		p.storeElement(runAt, run, runBound)
		p.storeFactor(riseAt, p.times(product, rise), productBound)
		p.store("KMOVB {0}", param(0).plus(8*elementBytes+half), ordinary)
		product = p.times(product, run)
		p.nextStage()
	}
	p.storeFactor(param(1), product, productBound)
}

// finishChords works on coordinates that keep the library's factor of 2^256.
// The slope carries 2^258, so that its square comes out with 2^256 too.
func finishChords(p *program) {
	inverse := p.loadElement(param(1), productBound)
	for half := 1; half >= 0; half-- {
		xAt, yAt, runAt, riseAt := chordFields(half)
		x1, y1, run := p.loadElement(xAt, 1), p.loadElement(yAt, 1), p.loadElement(runAt, runBound)
		slope := p.times(inverse, p.loadElement(riseAt, productBound))
		inverse = p.times(inverse, run)

		x3 := p.minus(p.squared(slope), p.plus(p.plus(x1, x1), run))
		y3 := p.minus(p.times(slope, p.shifted(p.minus(x1, x3), 2)), y1)
		p.storePoints(param(2).plus(half*lanes*vectorBytes), p.pack(x3), p.pack(y3))
	}
	p.storeFactor(param(1), inverse, productBound)
}

func rotatePoints(p *program) {
	rows := make([]*value, lanes)
	for i := range rows {
		rows[i] = p.load(param(2).plus(i * vectorBytes))
	}
	words := p.transpose(rows)
	x := p.unpack(words[:4], 0)
	once := p.times(x, p.beta())
	p.storePoints(param(0), p.pack(once), words[4:])
	p.storePoints(param(1), p.pack(p.negated(p.plus(x, once))), words[4:]) // 1 + β + β² = 0.
}

// The fields of an accumulator after its coordinates.
var (
	startedAt = param(0).plus(3 * elementBytes)
	beforeAt  = startedAt.plus(vectorBytes)
	finiteAt  = beforeAt.plus(elementBytes)
)

func (p *program) loadAccumulator() (x, y, z *element) {
	acc := param(0)
	return p.loadElement(acc, xyBound), p.loadElement(acc.plus(elementBytes), xyBound), p.loadElement(acc.plus(2*elementBytes), zBound)
}

func (p *program) storeAccumulator(x, y, z *element) {
	acc := param(0)
	p.storeElement(acc, x, xyBound)
	p.storeElement(acc.plus(elementBytes), y, xyBound)
	p.storeElement(acc.plus(2*elementBytes), z, zBound)
}

// doubleLanes is Jacobian doubling on a curve with a = 0. The two products in
// the new y share one reduction.
func doubleLanes(p *program) {
	x, y, z := p.loadAccumulator()
	yy, xx := p.squared(y), p.squared(x)
	z3 := p.times(p.plus(y, y), z)
	s := p.times(x, p.shifted(yy, 2))
	m := p.plus(p.plus(xx, xx), xx)
	x3 := p.minus(p.squared(m), p.plus(s, s))
	y3 := p.reduce(p.addProduct(p.negatedProduct(p.squareProduct(yy), 3), m, p.minus(s, x3)))
	p.storeAccumulator(x3, y3, z3)
}

func addLanes(p *program) {
	p.addToAccumulator(func() (x, y *element, present *value) {
		xWords, yWords := p.gather(param(1), param(2), 4)
		x, y = p.unpack(xWords, libraryShift), p.unpack(yWords, libraryShift)
		return x, p.choose(p.negatedRefs(param(2)), p.negated(y), y), p.union(xWords)
	})
}

// addToAccumulator is mixed Jacobian addition, with the identity on either side
// handled by masks. present is zero where the operand is the identity.
func (p *program) addToAccumulator(operand func() (x, y *element, present *value)) {
	x1, y1, z1 := p.loadAccumulator()
	zz := p.squared(z1)
	x2, y2, present := operand()

	zzz := p.times(zz, z1)
	h := p.minus(p.times(x2, zz), x1)
	r := p.minus(p.times(y2, zzz), y1)
	hh := p.squared(h)
	z3 := p.times(z1, h)
	v, hhh := p.times(x1, hh), p.times(h, hh)
	x3 := p.minus(p.squared(r), p.plus(hhh, p.plus(v, v)))
	y3 := p.sumOfProducts(p.negated(y1), hhh, r, p.minus(v, x3))

	started := p.load(startedAt)
	isPresent := p.anyBits(present, present)
	both := p.binary("VPMINUQ", true, started, present)
	isSum := p.anyBits(both, both)
	pick := func(sum, first, second *element) *element {
		return p.choose(isSum, sum, p.choose(isPresent, second, first))
	}
	x3, y3, z3 = pick(x3, x1, x2), pick(y3, y1, y2), pick(z3, z1, p.one())
	p.storeVector(startedAt, p.or(started, present))
	p.storeAccumulator(x3, y3, z3)
}

func beginAffine(p *program) {
	_, _, z := p.loadAccumulator()
	product := p.loadElement(param(1), productBound)
	nonzero := p.union(p.pack(z))
	finite := p.anyBits(nonzero, nonzero)
	z = p.choose(finite, z, p.one())
	p.storeElement(beforeAt, product, productBound)
	p.storeElement(param(1), p.times(product, z), productBound)
	p.storeElement(param(0).plus(2*elementBytes), z, zBound)
	p.store("KMOVB {0}", finiteAt, finite)
}

func finishAffine(p *program) {
	x, y, z := p.loadAccumulator()
	inverse := p.loadElement(param(1), productBound)
	zInverse := p.times(inverse, p.loadElement(beforeAt, productBound))
	zz := p.times(zInverse, p.toLibrary(zInverse))
	p.storePoints(param(2), p.pack(p.times(x, zz)), p.pack(p.times(p.times(y, zInverse), zz)))
	p.storeElement(param(1), p.times(inverse, z), productBound)
}
