package main

import (
	"fmt"
	"slices"
)

// These kernels use the complete formulas of Renes, Costello and Batina for
// y² = x³ + 3. Their type is declared in ../stencil_amd64.go.
var projectiveKernels = []kernel{
	{"loadProjective", []string{"z *projective", "pool *Point", "refs *[lanes]ref"}, "sets z to the points that refs name.", loadProjective},
	{"storeProjective", []string{"z *[3][lanes]fp.Element", "x *projective"}, "sets z to a multiple of x's coordinates.", storeProjective},
	{"negateProjective", []string{"z *projective"}, "negates z.", negateProjective},
	{"takeProjective", []string{"z *projective", "x *projective", "mask *uint64"}, "sets the bits of z that mask has to x's.", takeProjective},
	{"doubleProjective", []string{"z *projective"}, "doubles z.", doubleProjective(1)},
	{"doubleByHalves", []string{"z *projective"}, "is doubleProjective for lanes that repeat after four.", doubleProjective(2)},
	{"doubleByQuarters", []string{"z *projective"}, "is doubleProjective for lanes that repeat after two.", doubleProjective(4)},
	{"addProjective", []string{"z *projective", "x *projective"}, "adds x, which must not be z, to z.", addProjective(1)},
	{"addByHalves", []string{"z *projective", "x *projective"}, "is addProjective for lanes that repeat after four.", addProjective(2)},
	{"addByQuarters", []string{"z *projective", "x *projective"}, "is addProjective for lanes that repeat after two.", addProjective(4)},
}

// projectiveBounds are those of x, y and z in memory.
var projectiveBounds = [3]float64{7, 7, 3}

func (p *program) coordinate(a address, i int) *element {
	return p.loadElement(a.plus(i*elementBytes), projectiveBounds[i])
}

func (p *program) coordinates(a address) (x, y, z *element) {
	return p.coordinate(a, 0), p.coordinate(a, 1), p.coordinate(a, 2)
}

func (p *program) setCoordinates(xyz ...*element) {
	for i, c := range xyz {
		p.storeElement(param(0).plus(i*elementBytes), c, projectiveBounds[i])
	}
}

func (p *program) thrice(x *element) *element { return p.plus(p.shifted(x, 1), x) }

// timesB3 multiplies by three times the curve's constant.
func (p *program) timesB3(x *element) *element { return p.plus(p.shifted(x, 3), x) }

// sumOfProducts returns a·b + c·d.
func (p *program) sumOfProducts(a, b, c, d *element) *element {
	return p.reduce(p.addProduct(p.addProduct(product{}, a, b), c, d))
}

// loadProjective keeps the library's Montgomery factor, since a factor common
// to all three coordinates does not change the point.
func loadProjective(p *program) {
	xWords, yWords := p.gather(param(1), param(2), 4)
	x, y := p.unpack(xWords, 0), p.unpack(yWords, 0)
	y = p.choose(p.negatedRefs(param(2)), p.negated(y), y)
	nonzero := p.union(xWords)
	finite := p.anyBits(nonzero, nonzero)
	p.setCoordinates(x, p.choose(finite, y, p.one()), p.choose(finite, p.residue(powerOfTwo(256)), p.residue(modulus)))
}

// negatedRefs marks the lanes whose refs have their sign bit.
func (p *program) negatedRefs(refs address) *value {
	wide := p.emit(instruction{text: fmt.Sprintf("VPMOVZXDQ %s, {r}", refs), unit: memory, latency: 8})
	return p.anyBits(wide, p.constant(1))
}

func storeProjective(p *program) {
	for i := range 3 {
		p.storeWords(param(0).plus(i*lanes*32), p.pack(p.coordinate(param(1), i)))
	}
}

func negateProjective(p *program) {
	p.storeElement(param(0).plus(elementBytes), p.negated(p.coordinate(param(0), 1)), projectiveBounds[1])
}

// factors stand for a square, a product, or the sum of two products.
type factors []*element

func (p *program) multiplied(f factors) *element {
	switch len(f) {
	case 1:
		return p.squared(f[0])
	case 2:
		return p.times(f[0], f[1])
	}
	return p.sumOfProducts(f[0], f[1], f[2], f[3])
}

// shared multiplies factors whose lanes are so many equal parts. Each part takes another of
// them, and then gets the others' results.
func (p *program) shared(parts int, all ...factors) (results []*element) {
	for some := range slices.Chunk(all, parts) {
		packed := make(factors, len(slices.MaxFunc(some, func(a, b factors) int { return len(a) - len(b) })))
		for i := range packed {
			packed[i] = some[0][i%len(some[0])]
			for part := 1; part < len(some); part++ {
				packed[i] = p.choose(p.lanesFrom(part*lanes/parts), some[part][i%len(some[part])], packed[i])
			}
		}
		product := p.multiplied(packed)
		for part, f := range some {
			own := p.multiplied(f) // Only its bounds are used.
			spread := fmt.Sprintf("VSHUFI64X2 $%#x,", map[int]int{2: 0x44 + 0xaa*part, 4: 0x55 * part}[parts])
			limb := product.limb
			if parts > 1 {
				limb = eachLimb(func(i int) *value { return p.shuffle(spread, limb[i], limb[i]) })
			}
			results = append(results, newElement(limb, own.bound, product.slack))
		}
		if len(results)%(2*parts) == 0 {
			p.nextStage()
		}
	}
	return results
}

// lanesFrom marks the lanes from first on.
func (p *program) lanesFrom(first int) *value { return p.lanesOf(0xff << first) }

func (p *program) lanesOf(bits uint64) *value {
	text := fmt.Sprintf("KMOVB %s, {r}", p.data.place(bits))
	if p.inputs[text] == nil {
		p.inputs[text] = p.emitMask(instruction{text: text, unit: memory, latency: 6})
	}
	return p.inputs[text]
}

func doubleProjective(parts int) func(*program) {
	return func(p *program) {
		x, y, z := p.coordinates(param(0))
		t := p.shared(parts, factors{y}, factors{z}, factors{x, y}, factors{z, y})
		yy, bzz, xy, yz := t[0], p.timesB3(t[1]), t[2], t[3]
		bzz3, rest := p.thrice(bzz), p.minus(p.plus(yy, yy), bzz)
		x3, z3 := factors{p.minus(yy, bzz3), p.shifted(xy, 1)}, factors{p.shifted(yz, 3), yy}
		if parts == 1 {
			p.setCoordinates(p.multiplied(x3), p.reduce(p.addProduct(p.squareProduct(yy), bzz3, rest)), p.multiplied(z3))
			return
		}
		t = p.shared(parts, factors{yy}, z3, x3, factors{bzz3, rest})
		p.setCoordinates(t[2], p.plus(t[0], t[3]), t[1])
	}
}

func addProjective(parts int) func(*program) {
	return func(p *program) {
		x1, y1, z1 := p.coordinates(param(0))
		x2, y2, z2 := p.coordinates(param(1))
		t := p.shared(parts, factors{z1, z2}, factors{x1, x2}, factors{y1, y2},
			factors{p.plus(x1, z1), p.plus(x2, z2)}, factors{p.plus(x1, y1), p.plus(x2, y2)}, factors{p.plus(y1, z1), p.plus(y2, z2)})
		zz, xx, yy := t[0], t[1], t[2]
		bxz, xy, yz := p.timesB3(p.minus(t[3], p.plus(xx, zz))), p.minus(t[4], p.plus(xx, yy)), p.minus(t[5], p.plus(yy, zz))
		bzz, xx3 := p.timesB3(zz), p.thrice(xx)
		more, less := p.plus(yy, bzz), p.minus(yy, bzz)
		t = p.shared(parts, factors{more, less, bxz, xx3}, factors{more, yz, xy, xx3}, factors{xy, less, bxz, p.negated(yz)})
		p.setCoordinates(t[2], t[0], t[1])
	}
}

func takeProjective(p *program) {
	mask := p.and(p.constant(1<<64-1), p.input(param(2).String(), true))
	for at := 0; at < len(projectiveBounds)*elementBytes; at += vectorBytes {
		z := p.load(param(0).plus(at))
		p.storeVector(param(0).plus(at), p.xor(z, p.and(mask, p.xor(z, p.load(param(1).plus(at))))))
	}
}
