package main

// The scalar kernels are for processors that have MULX, ADCX and ADOX but no
// IFMA. Elements keep the library's four words and its Montgomery factor. They
// live in memory, and inside a kernel are reduced only where their bounds demand it.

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
	p.multiply(y, z).save(z)
	s := p.times(x, yy)
	l := p.load(xx).halve().add(xx).keep()
	x3 := p.multiply(l, l).subtract(s, s).save(x)
	p.carried("MOVQ", "MOVQ", multiple(2))
	p.hold(2, 2)
	minusYY := p.subtract(yy).keep()
	p.dot([]words{yy, l}, []words{minusYY, p.load(s).subtract(x3).keep()}).save(y)
}

func mulxAddMixed(p *scalarProgram) {
	x1, y1, z1 := p.param(0, 0), p.param(0, 1), p.param(0, 2)
	zz, yz := p.times(z1, z1), p.times(p.negatedIf(2, p.param(1, 1)).keep(), z1)
	p.finishSum(x1, y1, p.times(p.param(1, 0), zz), p.times(yz, zz), z1)
}

func mulxAdd(p *scalarProgram) {
	z1, z2 := p.param(0, 2), p.param(1, 2)
	zz1, zz2 := p.times(z1, z1), p.times(z2, z2)
	u1, u2 := p.times(p.param(0, 0), zz2), p.times(p.param(1, 0), zz1)
	yz1, yz2 := p.times(p.param(0, 1), z2), p.times(p.param(1, 1), z1)
	p.finishSum(u1, p.times(yz1, zz2), u2, p.times(yz2, zz1), p.times(z1, z2))
}

// finishSum adds two points with the same z, unless the formula fails for them.
func (p *scalarProgram) finishSum(x1, y1, x2, y2, z words) {
	h, r := p.load(x2).subtract(x1).keep(), p.load(y2).subtract(y1).reduce().keep()
	hh, z3 := p.times(h, h), p.multiply(z, h).giveUpIfZero().keep()
	// Their difference is h³.
	v1, v2 := p.times(x1, hh), p.times(x2, hh)
	minusHHH := p.load(v1).subtract(v2).keep()
	x3 := p.multiply(r, r).subtract(v1, v2).save(p.param(0, 0))
	p.dot([]words{y1, r}, []words{minusHHH, p.load(v1).subtract(x3).keep()}).save(p.param(0, 1))
	p.load(z3).save(p.param(0, 2))
	p.emit("MOVB $1, %s", p.resultAt)
}

// runsBound is the bound of a product of runs, and of its inverse.
const runsBound = 5

// chordFields are the run, the rise times the product of all earlier runs, the sum of
// the x's, and the first point.
func (p *scalarProgram) chordFields(i int) (run, rise, xs, x1, y1 words) {
	at := func(field int) words { return p.param(0, 5*i+field) }
	return at(0), at(1), at(2).below(2), at(3), at(4)
}

func mulxBeginChord(p *scalarProgram) {
	run, scaledRise, xs, x1, _ := p.chordFields(0)
	product := p.param(3, 0).below(runsBound)
	for i := 0; i < 2*wordCount; i += 2 {
		p.emit("MOVOU %s, X0", p.param(1, 0).at(i))
		p.emit("MOVOU X0, %s", x1.at(i))
	}
	p.load(p.param(2, 0)).subtract(p.param(1, 0)).save(run)
	earlier := p.share(product)
	p.load(p.param(2, 0)).add(p.param(1, 0)).save(xs)
	rise := p.negatedIf(4, p.param(2, 1)).subtract(p.param(1, 1)).reduce().keep()
	p.multiplyShared(earlier, run).save(product)
	p.multiplyShared(earlier, rise).save(scaledRise)
}

// mulxFinishChords takes turns between two sums. Each product of one waits for the
// product before it, and the processor cannot look past it to the next sum.
func mulxFinishChords(p *scalarProgram) {
	inverse := p.param(2, 0).below(runsBound)
	var slopes, widths [2]words
	for i := 1; i >= 0; i-- {
		run, rise, _, _, _ := p.chordFields(i)
		later := p.share(inverse)
		p.multiplyShared(later, run).save(inverse)
		slopes[i] = p.multiplyShared(later, rise).reduce().keep()
	}
	for i := 1; i >= 0; i-- {
		_, _, xs, x1, _ := p.chordFields(i)
		x3 := p.multiply(slopes[i], slopes[i]).subtract(xs).save(p.param(1, 2*i))
		widths[i] = p.load(x1).subtract(x3).keep()
	}
	for i := 1; i >= 0; i-- {
		_, _, _, _, y1 := p.chordFields(i)
		p.multiply(slopes[i], widths[i]).subtract(y1).save(p.param(1, 2*i+1))
	}
}

func mulxDot(p *scalarProgram) {
	for part := range 2 {
		var xs, ys []words
		for k := 0; k < 24; k += 6 {
			xs, ys = append(xs, p.param(1, 2*k+part)), append(ys, p.param(2, k))
		}
		p.dot(xs, ys).add(p.param(0, part)).save(p.param(0, part))
	}
}
