package main

// The scalar kernels are for processors that have MULX, ADCX and ADOX but no
// IFMA. Elements keep the library's four words and its Montgomery factor. They
// live in memory, and inside a kernel are only reduced below twice the modulus,
// which spares most products their final subtraction. Nothing branches on a value.

// A scalarKernel is one assembly function, whose parameters are one word each.
// Their types are declared in ../mulx_amd64.go.
type scalarKernel struct {
	name   string
	params []string
	result string
	doc    string
	build  func(*scalarProgram)
}

var scalarKernels = []scalarKernel{
	{"mulxDouble", []string{"p *Jacobian"}, "", "doubles p.", mulxDouble},
	{
		"mulxAddMixed", []string{"p *Jacobian", "q *Point", "negate uint64"}, "done bool",
		"adds q, which is not the identity, or its negation to p.\n// It does nothing if p is the identity or has q's x.", mulxAddMixed,
	},
	{
		"mulxAdd", []string{"p *Jacobian", "q *Jacobian"}, "done bool",
		"adds q to p. It does nothing if either is the identity, or they share their x.", mulxAdd,
	},
	{
		"mulxBeginChord", []string{"c *chord", "p *Point", "q *Point", "product *fp.Element", "negate uint64"}, "",
		"fills c for the sum of p and q or its negation, and multiplies\n// product by its denominator.", mulxBeginChord,
	},
	{
		"mulxFinishChords", []string{"c *[2]chord", "sums *[2]Point", "inverse *fp.Element"}, "",
		"sets two sums. Given the inverse of the product after c, it leaves\n// that of the product before c.", mulxFinishChords,
	},
	{"mulxDot", []string{"z *bn254.E2", "x *[stretch - 5]bn254.E2", "y *[stretch - 5]fp.Element"}, "", "is a dot.", mulxDot},
}

// mulxDouble gives the usual result with every coordinate's share of the factor
// 1/2 taken out, which saves most additions.
func mulxDouble(p *scalarProgram) {
	x, y, z := p.param(0, 0), p.param(0, 1), p.param(0, 2)
	xx, yy := p.times(x, x), p.times(y, y)
	z3, s := p.times(y, z), p.times(x, yy)
	l := p.plus(xx, p.half(xx))
	yyyy := p.times(yy, yy)
	x3 := p.minus(p.times(l, l), p.plus(s, s))
	y3 := p.minus(p.times(l, p.minus(s, x3)), yyyy)
	p.setJacobian(x3, y3, z3)
}

func mulxAddMixed(p *scalarProgram) {
	x1, y1, z1 := p.param(0, 0), p.param(0, 1), p.param(0, 2)
	zz, yz := p.times(z1, z1), p.times(p.negatedIf(2, p.param(1, 1)), z1)
	u2, s2 := p.times(p.param(1, 0), zz), p.times(yz, zz)
	p.finishSum(x1, y1, p.minus(u2, x1), p.minus(s2, y1), z1)
}

func mulxAdd(p *scalarProgram) {
	z1, z2 := p.param(0, 2), p.param(1, 2)
	zz1, zz2 := p.times(z1, z1), p.times(z2, z2)
	u1, u2 := p.times(p.param(0, 0), zz2), p.times(p.param(1, 0), zz1)
	yz1, yz2 := p.times(p.param(0, 1), z2), p.times(p.param(1, 1), z1)
	s1, s2 := p.times(yz1, zz2), p.times(yz2, zz1)
	p.finishSum(u1, s1, p.minus(u2, u1), p.minus(s2, s1), p.times(z1, z2))
}

// finishSum adds (x, y, z) and (x + h, y + r, z), unless the formula fails for them.
func (p *scalarProgram) finishSum(x, y, h, r, z words) {
	z3, hh := p.times(z, h), p.times(h, h)
	p.giveUpIfZero(z3)
	v, hhh := p.times(x, hh), p.times(h, hh)
	x3 := p.minus(p.times(r, r), p.plus(hhh, p.plus(v, v)))
	y3 := p.minus(p.times(r, p.minus(v, x3)), p.times(y, hhh))
	p.setJacobian(x3, y3, z3)
	p.emit("MOVB $1, %s", p.resultAt)
}

func (p *scalarProgram) setJacobian(xyz ...words) {
	for i, c := range xyz {
		p.set(p.param(0, i), c)
	}
}

// chordFields are the run, the rise times the product of all earlier runs, the sum of
// the x's, and the first point.
func (p *scalarProgram) chordFields(i int) (run, rise, xs, x1, y1 words) {
	at := func(field int) words { return p.param(0, 5*i+field) }
	return at(0), at(1), at(2), at(3), at(4)
}

// Points are fully reduced, so their sums, and their differences plus the modulus, need no test.
func mulxBeginChord(p *scalarProgram) {
	run, scaledRise, xs, x1, _ := p.chordFields(0)
	product := p.param(3, 0)
	for i := 0; i < 2*wordCount; i += 2 {
		p.emit("MOVOU %s, X0", p.param(1, 0).at(i))
		p.emit("MOVOU X0, %s", x1.at(i))
	}
	p.load(p.param(2, 0))
	p.carried("ADDQ", "ADCQ", p.param(1, 0).at, held)
	p.save(xs)
	p.load(p.param(2, 0))
	p.subtractReduced(p.param(1, 0))
	p.save(run)
	p.loadNegatedIf(4, p.param(2, 1))
	p.subtractReduced(p.param(1, 1))
	rise := p.keep()
	p.multiply(product, rise)
	p.save(scaledRise)
	p.multiply(product, run)
	p.reduceOnce(1)
	p.save(product)
}

// mulxFinishChords takes turns between two sums. Each product of one waits for the
// product before it, and the processor cannot look past it to the next sum.
func mulxFinishChords(p *scalarProgram) {
	inverse := p.param(2, 0)
	var slopes, widths [2]words
	for i := 1; i >= 0; i-- {
		run, rise, _, _, _ := p.chordFields(i)
		slopes[i] = p.times(inverse, rise)
		p.multiply(inverse, run)
		p.save(inverse)
	}
	for i := 1; i >= 0; i-- {
		_, _, xs, x1, _ := p.chordFields(i)
		p.multiply(slopes[i], slopes[i])
		p.subtractFromHeld(xs)
		p.reduceOnce(1)
		x3 := p.save(p.param(1, 2*i))
		p.load(x1)
		p.subtractReduced(x3)
		widths[i] = p.keep()
	}
	for i := 1; i >= 0; i-- {
		_, _, _, _, y1 := p.chordFields(i)
		p.multiply(slopes[i], widths[i])
		p.subtractFromHeld(y1)
		p.reduceOnce(1)
		p.save(p.param(1, 2*i+1))
	}
}

func mulxDot(p *scalarProgram) {
	for part := range 2 {
		var xs, ys []words
		for k := 0; k < 24; k += 6 {
			xs, ys = append(xs, p.param(1, 2*k+part)), append(ys, p.param(2, k))
		}
		p.dot(xs, ys)
		p.set(p.param(0, part), p.plus(p.keep(), p.param(0, part)))
	}
}
