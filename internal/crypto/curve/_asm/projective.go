package main

import "fmt"

// These kernels use the complete formulas of Renes, Costello and Batina for
// y² = x³ + 3. Their type is declared in ../stencil_amd64.go.
var projectiveKernels = []kernel{
	{"loadProjective", []string{"z *projective", "pool *Point", "refs *[lanes]ref"}, "sets z to the points that refs name.", loadProjective},
	{"storeProjective", []string{"z *[3][lanes]fp.Element", "x *projective"}, "sets z to a multiple of x's coordinates.", storeProjective},
	{"negateProjective", []string{"z *projective"}, "negates z.", negateProjective},
	{"takeProjective", []string{"z *projective", "x *projective", "mask *uint64"}, "sets the bits of z that mask has to x's.", takeProjective},
	{"doubleProjective", []string{"z *projective"}, "doubles z.", doubleProjective},
	{"addProjective", []string{"z *projective", "x *projective"}, "adds x, which must not be z, to z.", addProjective},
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

func doubleProjective(p *program) {
	x, y, z := p.coordinates(param(0))
	yy, bzz := p.normal(p.squared(y)), p.timesB3(p.normal(p.squared(z)))
	p.nextStage()
	xy, yz := p.times(x, y), p.times(y, z)
	eightYY, less := p.shifted(yy, 3), p.minus(yy, p.thrice(bzz))
	p.nextStage()
	y3 := p.sumOfProducts(less, p.plus(yy, bzz), bzz, eightYY)
	p.setCoordinates(p.times(less, p.shifted(xy, 1)), y3, p.times(yz, eightYY))
}

func addProjective(p *program) {
	x1, y1, z1 := p.coordinates(param(0))
	x2, y2, z2 := p.coordinates(param(1))
	zz, xx := p.times(z1, z2), p.times(x1, x2)
	// cross returns a1·b2 + a2·b1, given a1·a2 and b1·b2.
	cross := func(a1, b1, a2, b2, aa, bb *element) *element {
		return p.minus(p.times(p.plus(a1, b1), p.plus(a2, b2)), p.plus(aa, bb))
	}
	p.nextStage()
	yy, bxz := p.times(y1, y2), p.timesB3(cross(x1, z1, x2, z2, xx, zz))
	p.nextStage()
	xy, yz := cross(x1, y1, x2, y2, xx, yy), cross(y1, z1, y2, z2, yy, zz)
	bzz, xx3 := p.timesB3(zz), p.thrice(xx)
	more, less := p.plus(yy, bzz), p.minus(yy, bzz)
	p.nextStage()
	y3 := p.sumOfProducts(more, less, bxz, xx3)
	p.nextStage()
	p.setCoordinates(p.sumOfProducts(xy, less, p.negated(yz), bxz), y3, p.sumOfProducts(more, yz, xx3, xy))
}

func takeProjective(p *program) {
	mask := p.and(p.constant(1<<64-1), p.input(param(2).String(), true))
	for at := 0; at < len(projectiveBounds)*elementBytes; at += vectorBytes {
		z := p.load(param(0).plus(at))
		p.storeVector(param(0).plus(at), p.xor(z, p.and(mask, p.xor(z, p.load(param(1).plus(at))))))
	}
}
