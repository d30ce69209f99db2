package main

// These scalar kernels are for secrets. They are the formulas of projective.go, and have no branch, and no address that
// depends on a value. So they never call reduce, and save only what lies within its bound already.
var completeKernels = []scalarKernel{
	{"mulxCompleteDouble", []string{"p *homogeneous[limbs]", "b3 *limbs"}, "", "doubles p, given three times the curve's constant.", mulxCompleteDouble},
	{"mulxCompleteAdd", []string{"p *homogeneous[limbs]", "q *homogeneous[limbs]", "b3 *limbs"}, "", "adds q, which is not p, to p.", mulxCompleteAdd},
}

// narrow brings the held value, which lies below four times the modulus, below that.
func (p *scalarProgram) narrow() *scalarProgram {
	spare := [wordCount]string{"R12", "R13", "R14", "R15"}
	for _, k := range []int{2, 1} {
		for i, r := range held {
			p.emit("MOVQ %s, %s", r, spare[i])
		}
		p.carried("SUBQ", "SBBQ", multiple(k))
		p.carried("CMOVQCS", "CMOVQCS", func(i int) string { return spare[i] })
		p.hold(0, max(float64(k), p.high-float64(k)))
	}
	return p
}

// negated returns a multiple of the modulus less x, which lies below twice that.
func (p *scalarProgram) negated(x words) words {
	p.carried("MOVQ", "MOVQ", multiple(2))
	p.hold(2, 2)
	return p.subtract(x).keep()
}

func (p *scalarProgram) thrice(x words) words { return p.load(x).add(x).add(x).keep() }

func mulxCompleteDouble(p *scalarProgram) {
	x, y, z := p.param(0, 0), p.param(0, 1), p.param(0, 2)
	yy, bzz := p.square(y).narrow().keep(), p.multiply(p.square(z).keep(), p.param(1, 0)).narrow().keep()
	twoY, fourYY, bzz3 := p.load(y).add(y).keep(), p.load(yy).add(yy).add(yy).add(yy).keep(), p.thrice(bzz)
	xy, yz := p.times(x, twoY), p.times(z, twoY)
	p.multiply(xy, p.load(yy).subtract(bzz3).keep()).narrow().save(x)
	p.multiply(yz, fourYY).narrow().save(z)
	p.dot([]words{yy, bzz3}, []words{yy, p.load(yy).add(yy).subtract(bzz).keep()}).narrow().save(y)
}

func mulxCompleteAdd(p *scalarProgram) {
	times := func(i int) words { return p.times(p.param(0, i), p.param(1, i)) }
	cross := func(i, j int) words {
		return p.dot([]words{p.param(0, i), p.param(0, j)}, []words{p.param(1, j), p.param(1, i)}).keep()
	}
	xx, yy, zz, xy, yz, xz := times(0), times(1), times(2), cross(0, 1), cross(1, 2), cross(0, 2)
	bzz, bxz, xx3 := p.times(zz, p.param(2, 0)), p.times(xz, p.param(2, 0)), p.thrice(xx)
	more, less := p.load(yy).add(bzz).keep(), p.load(yy).subtract(bzz).keep()
	p.dot([]words{xy, yz}, []words{less, p.negated(bxz)}).narrow().save(p.param(0, 0))
	p.dot([]words{more, bxz}, []words{less, xx3}).narrow().save(p.param(0, 1))
	p.dot([]words{yz, xy}, []words{more, xx3}).narrow().save(p.param(0, 2))
}
