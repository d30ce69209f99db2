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
		"mulxBeginChord", []string{"c *chord", "blocks **Point", "product *fp.Element", "places pair", "later pair"}, "done bool",
		"fills c for the sum of two places, and multiplies product by its denominator. It does\n" +
			"// neither if one may be the identity, or they may share their x. It has the later points fetched.", mulxBeginChord,
	},
	{
		"mulxFinishChords", []string{"c *[2]chord", "sums *[2]Point", "inverse *fp.Element"}, "",
		"sets two sums. Given the inverse of the product after c, it leaves\n// that of the product before c.", mulxFinishChords,
	},
	{
		"mulxRotate", []string{"z *Point", "blocks **Point", "factor *sharedFactor", "places pair", "later pair"}, "",
		"sets z to the first of places, with its x times factor. It has the first later point fetched.", mulxRotate,
	},
	{"mulxDot", []string{"z *bn254.E2", "x *[stretch - 5]bn254.E2", "y *[stretch - 5]fp.Element"}, "", "is a dot.", mulxDot},
}

// mulxDouble gives the usual result with every coordinate's share of the factor
// 1/2 taken out, which saves most additions.
func mulxDouble(p *scalarProgram) {
	x, y, z := p.param(0, 0), p.param(0, 1), p.param(0, 2)
	xx, yy := p.square(x).keep(), p.square(y).keep()
	p.multiply(y, z).save(z)
	s := p.times(x, yy)
	l := p.load(xx).halve().add(xx).keep()
	x3 := p.square(l).subtract(s, s).save(x)
	minusYY := p.negated(yy)
	p.dot([]words{yy, l}, []words{minusYY, p.load(s).subtract(x3).keep()}).save(y)
}

func mulxAddMixed(p *scalarProgram) {
	x1, y1, z1 := p.param(0, 0), p.param(0, 1), p.param(0, 2)
	zz, yz := p.square(z1).keep(), p.times(p.negatedIf(p.argument(2), p.param(1, 1)).keep(), z1)
	p.finishSum(x1, y1, p.times(p.param(1, 0), zz), p.times(yz, zz), z1)
}

func mulxAdd(p *scalarProgram) {
	z1, z2 := p.param(0, 2), p.param(1, 2)
	zz1, zz2 := p.square(z1).keep(), p.square(z2).keep()
	u1, u2 := p.times(p.param(0, 0), zz2), p.times(p.param(1, 0), zz1)
	yz1, yz2 := p.times(p.param(0, 1), z2), p.times(p.param(1, 1), z1)
	p.finishSum(u1, p.times(yz1, zz2), u2, p.times(yz2, zz1), p.times(z1, z2))
}

// finishSum adds two points with the same z, unless the formula fails for them.
func (p *scalarProgram) finishSum(x1, y1, x2, y2, z words) {
	h, r := p.load(x2).subtract(x1).keep(), p.load(y2).subtract(y1).reduce().keep()
	hh, z3 := p.square(h).keep(), p.multiply(z, h).giveUpIfZero().keep()
	// Their difference is h³.
	v1, v2 := p.times(x1, hh), p.times(x2, hh)
	minusHHH := p.load(v1).subtract(v2).keep()
	x3 := p.square(r).subtract(v1, v2).save(p.param(0, 0))
	p.dot([]words{y1, r}, []words{minusHHH, p.load(v1).subtract(x3).keep()}).save(p.param(0, 1))
	p.load(z3).save(p.param(0, 2))
}

// runsBound is the bound of a product of runs, and of its inverse.
const runsBound = 3.25

// chordFields are the run, the rise times the product of all earlier runs, and the points' addresses.
func (p *scalarProgram) chordFields(i int) (run, rise, addresses words) {
	const chordBytes = 2*wordsBytes + 16
	at := func(field int) words { return words{scalarParams[0], i*chordBytes + field*wordsBytes, 1} }
	return at(0).below(2), at(1).below(runsBound), at(2)
}

// The addresses of a chord's points are in these registers.
const firstPoint, secondPoint = "R13", "R14"

var (
	chordX1, chordY1 = words{firstPoint, 0, 1}, words{firstPoint, wordsBytes, 1}
	chordX2, chordY2 = words{secondPoint, 0, 1}, words{secondPoint, wordsBytes, 1}
)

// locatePair finds the points of the pair in an argument. The blocks are the second parameter.
func (p *scalarProgram) locatePair(argument int, registers ...string) {
	p.emit("MOVQ %s, BX", p.argument(argument))
	for _, to := range registers {
		if to == secondPoint {
			p.emit("SHRQ $32, BX")
		}
		p.emit("MOVL BX, AX; SHRL $16, AX; MOVQ (%s)(AX*8), %s", scalarParams[1], to)
		p.emit("MOVL BX, AX; ANDL $0xfff8, AX; LEAQ (%s)(AX*8), %s", to, to)
	}
}

func mulxBeginChord(p *scalarProgram) {
	run, scaledRise, addresses := p.chordFields(0)
	product := p.param(2, 0).below(runsBound)
	p.locatePair(4, firstPoint, secondPoint)
	p.emit("PREFETCHT0 (%s); PREFETCHT0 (%s)", firstPoint, secondPoint)
	p.locatePair(3, firstPoint, secondPoint)
	// One word tells nearly all ordinary pairs, and the rest are only slower.
	p.emit("MOVQ %s, AX; MOVQ %s, DX", chordX1.at(0), chordX2.at(0))
	p.emit("CMPQ AX, DX; JEQ special; TESTQ AX, AX; JEQ special; TESTQ DX, DX; JEQ special")
	p.emit("MOVQ %s, %s; MOVQ %s, %s", firstPoint, addresses.at(0), secondPoint, addresses.at(1))
	p.emit("MOVL BX, R15") // The second place.
	earlier := p.shifted(product)
	rise := p.negatedIf("R15", chordY2).subtract(chordY1).keep()
	p.load(chordX2).subtract(chordX1).lift().save(run)
	p.multiplyParts(rise, earlier, product).save(scaledRise)
	p.multiplyParts(run, earlier, product).save(product)
}

// mulxFinishChords takes turns between two sums. Each product of one waits for the
// product before it, and the processor cannot look past it to the next sum.
func mulxFinishChords(p *scalarProgram) {
	inverse := p.param(2, 0).below(runsBound)
	var slopes, widths [2]words
	for i := 1; i >= 0; i-- {
		run, rise, addresses := p.chordFields(i)
		p.emit("MOVQ %s, AX; PREFETCHT0 (AX); MOVQ %s, AX; PREFETCHT0 (AX)", addresses.at(0), addresses.at(1))
		later := p.shifted(inverse)
		slopes[i] = p.multiplyParts(rise, later, inverse).reduce().keep()
		p.multiplyParts(run, later, inverse).save(inverse)
	}
	for i := 1; i >= 0; i-- {
		_, _, addresses := p.chordFields(i)
		p.square(slopes[i]).emit("MOVQ %s, %s; MOVQ %s, %s", addresses.at(0), firstPoint, addresses.at(1), secondPoint)
		x3 := p.subtract(chordX1, chordX2).save(p.param(1, 2*i))
		widths[i] = p.load(chordX1).subtract(x3).keep()
	}
	for i := 1; i >= 0; i-- {
		_, _, addresses := p.chordFields(i)
		p.emit("MOVQ %s, %s", addresses.at(0), firstPoint)
		p.multiply(slopes[i], widths[i]).subtract(chordY1).save(p.param(1, 2*i+1))
	}
}

func mulxRotate(p *scalarProgram) {
	p.locatePair(4, firstPoint)
	p.emit("PREFETCHT0 (%s)", firstPoint)
	p.locatePair(3, firstPoint)
	p.load(chordY1).save(p.param(0, 1))
	p.multiplyParts(chordX1, p.param(2, 0), p.param(2, 1), p.param(2, 2), p.param(2, 3)).save(p.param(0, 0))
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
