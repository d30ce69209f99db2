package main

import (
	"fmt"
	"math/big"
	"strings"
)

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
		"mulxFinishChord", []string{"c *chord", "p *Point", "sum *Point", "inverse *fp.Element"}, "",
		"sets sum. Given the inverse of the product after c, it leaves\n// that of the product before c.", mulxFinishChord,
	},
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

// mulxBeginChord keeps the run, and the rise times the product of all earlier runs.
func mulxBeginChord(p *scalarProgram) {
	product := p.param(3, 0)
	rise := p.minus(p.negatedIf(4, p.param(2, 1)), p.param(1, 1))
	p.subtract(p.param(2, 0), p.param(1, 0))
	run := p.save(p.param(0, 0))
	p.multiply(product, rise)
	p.save(p.param(0, 1))
	p.multiply(product, run)
	p.reduceOnce(1)
	p.save(product)
}

func mulxFinishChord(p *scalarProgram) {
	run, x1, y1, inverse := p.param(0, 0), p.param(1, 0), p.param(1, 1), p.param(3, 0)
	slope := p.times(inverse, p.param(0, 1))
	p.multiply(inverse, run)
	p.save(inverse)
	x3 := p.minus(p.times(slope, slope), p.plus(p.plus(x1, x1), run))
	p.set(p.param(2, 1), p.minus(p.times(slope, p.minus(x1, x3)), y1))
	p.set(p.param(2, 0), x3)
}

// A words is where an element lies in memory.
type words struct {
	base   string
	offset int
}

func (w words) at(i int) string { return fmt.Sprintf("%d(%s)", w.offset+8*i, w.base) }

const wordCount, wordsBytes = 4, 32

var (
	scalarParams = []string{"DI", "SI", "CX", "R13"}
	// held is where the result of the last operation is.
	held = [wordCount]string{"R8", "R9", "R10", "R11"}
	// spare registers are free between operations.
	spare = [wordCount]string{"AX", "BX", "DX", "R12"}
)

// A scalarProgram is straight-line code. Each operation takes elements below
// twice the modulus and gives one, since four times the modulus is below 2^256.
type scalarProgram struct {
	kernel     scalarKernel
	resultAt   string
	lines      []string
	frameBytes int
}

func (p *scalarProgram) emit(format string, args ...any) {
	p.lines = append(p.lines, fmt.Sprintf(format, args...))
}

func (p *scalarProgram) param(i, element int) words {
	return words{scalarParams[i], element * wordsBytes}
}

func (p *scalarProgram) argument(i int) string {
	return fmt.Sprintf("%s+%d(FP)", strings.Fields(p.kernel.params[i])[0], 8*i)
}

// multiple names a word of the modulus, times k for k of 1 or 2.
func multiple(k, i int) string { return fmt.Sprintf("moduli<>+%d(SB)", (k-1)*wordsBytes+8*i) }

const negInverseAt = "moduli<>+64(SB)"

func (p *scalarProgram) load(x words) {
	for i, r := range held {
		p.emit("MOVQ %s, %s", x.at(i), r)
	}
}

// save stores the held value.
func (p *scalarProgram) save(to words) words {
	for i, r := range held {
		p.emit("MOVQ %s, %s", r, to.at(i))
	}
	return to
}

// keep stores the held value in the frame.
func (p *scalarProgram) keep() words {
	p.frameBytes += wordsBytes
	return p.save(words{"SP", p.frameBytes - wordsBytes})
}

// carried applies one instruction to the low words of to, and its twin with carry to the rest.
func (p *scalarProgram) carried(first, rest string, operand func(i int) string, to [wordCount]string) {
	for i, r := range to {
		p.emit("%s %s, %s", first, operand(i), r)
		first = rest
	}
}

// reduceOnce subtracts k times the modulus from the held value, if that leaves it positive.
func (p *scalarProgram) reduceOnce(k int) {
	for i, r := range held {
		p.emit("MOVQ %s, %s", r, spare[i])
	}
	p.carried("SUBQ", "SBBQ", func(i int) string { return multiple(k, i) }, held)
	for i, r := range held {
		p.emit("CMOVQCS %s, %s", spare[i], r)
	}
}

// addMultipleIf adds k times the modulus to the held value under a condition of the flags.
func (p *scalarProgram) addMultipleIf(condition string, k int) {
	for i, r := range spare {
		p.emit("MOVQ $0, %s", r) // The assembler leaves the flags alone.
		p.emit("CMOVQ%s %s, %s", condition, multiple(k, i), r)
	}
	p.carried("ADDQ", "ADCQ", func(i int) string { return spare[i] }, held)
}

// set stores x fully reduced, as the library expects.
func (p *scalarProgram) set(to, x words) {
	p.load(x)
	p.reduceOnce(1)
	p.save(to)
}

func (p *scalarProgram) plus(x, y words) words {
	p.load(x)
	p.carried("ADDQ", "ADCQ", y.at, held)
	p.reduceOnce(2)
	return p.keep()
}

func (p *scalarProgram) subtract(x, y words) {
	p.load(x)
	p.carried("SUBQ", "SBBQ", y.at, held)
	p.addMultipleIf("CS", 2)
}

func (p *scalarProgram) minus(x, y words) words {
	p.subtract(x, y)
	return p.keep()
}

func (p *scalarProgram) half(x words) words {
	p.load(x)
	p.emit("TESTQ $1, %s", held[0])
	p.addMultipleIf("NE", 1)
	for i := range wordCount - 1 {
		p.emit("SHRQ $1, %s, %s", held[i+1], held[i])
	}
	p.emit("SHRQ $1, %s", held[wordCount-1])
	return p.keep()
}

// negatedIf negates x, which is fully reduced, if a parameter is not zero.
func (p *scalarProgram) negatedIf(flag int, x words) words {
	for i, r := range held {
		p.emit("MOVQ %s, %s", multiple(1, i), r)
	}
	p.carried("SUBQ", "SBBQ", x.at, held)
	p.emit("MOVQ %s, AX", p.argument(flag))
	p.emit("TESTQ AX, AX")
	for i, r := range held {
		p.emit("CMOVQEQ %s, %s", x.at(i), r)
	}
	return p.keep()
}

// giveUpIfZero returns false if x is a multiple of the modulus.
func (p *scalarProgram) giveUpIfZero(x words) {
	p.load(x)
	p.reduceOnce(1)
	for _, r := range held[1:] {
		p.emit("ORQ %s, %s", r, held[0])
	}
	p.emit("JNE ordinary")
	p.emit("MOVB $0, %s", p.resultAt)
	p.emit("RET")
	p.emit("ordinary:")
}

func (p *scalarProgram) times(x, y words) words {
	p.multiply(x, y)
	return p.keep()
}

// multiply is Montgomery's product, a word of y at a time. The sum stays below
// three times the modulus, so five registers hold it, and they take turns.
func (p *scalarProgram) multiply(x, y words) {
	t := []string{held[1], held[2], held[3], "R12", held[0]}
	for i := range wordCount {
		p.emit("MOVQ %s, DX", y.at(i))
		if i == 0 {
			p.emit("MULXQ %s, %s, %s", x.at(0), t[0], t[1])
			add := "ADDQ"
			for j := 1; j < wordCount; j++ {
				p.emit("MULXQ %s, AX, %s", x.at(j), t[j+1])
				p.emit("%s AX, %s", add, t[j])
				add = "ADCQ"
			}
			p.emit("ADCQ $0, %s", t[wordCount])
		} else {
			p.addRow(t, x.at)
		}
		p.emit("MOVQ %s, DX", t[0])
		p.emit("IMULQ %s, DX", negInverseAt)
		p.addRow(t, func(j int) string { return multiple(1, j) })
		t = append(t[1:], t[0]) // The low word is zero now, and becomes the high one.
	}
}

// addRow adds DX times an element to the five words of t.
func (p *scalarProgram) addRow(t []string, word func(j int) string) {
	p.emit("XORL R15, R15")
	for j := range wordCount {
		p.emit("MULXQ %s, AX, BX", word(j))
		p.emit("ADOXQ AX, %s", t[j])
		p.emit("ADCXQ BX, %s", t[j+1])
	}
	p.emit("ADOXQ R15, %s", t[wordCount])
}

// generateScalar returns the assembly of the scalar kernels, and their Go declarations.
func generateScalar() (assembly, goCode string) {
	var text, declarations strings.Builder
	for _, k := range scalarKernels {
		signature, argumentBytes := fmt.Sprintf("func %s(%s)", k.name, strings.Join(k.params, ", ")), 8*len(k.params)
		p := &scalarProgram{kernel: k}
		if k.result != "" {
			signature += " (" + k.result + ")"
			p.resultAt = fmt.Sprintf("%s+%d(FP)", strings.Fields(k.result)[0], argumentBytes)
			argumentBytes++
		}
		for i, param := range k.params {
			if strings.Contains(param, "*") {
				p.emit("MOVQ %s, %s", p.argument(i), scalarParams[i])
			}
		}
		k.build(p)
		fmt.Fprintf(&declarations, declaration, k.name, k.doc, signature)
		fmt.Fprintf(&text, "\n// %s\nTEXT ·%s(SB), 0, $%d-%d\n\t%s\n\tRET\n", signature, k.name, p.frameBytes, argumentBytes, strings.Join(p.lines, "\n\t"))
	}

	base := powerOfTwo(64)
	table := new(big.Int).Sub(base, new(big.Int).ModInverse(modulus, base))
	table.Lsh(table, 256).Add(table, multipleOfModulus(2)).Lsh(table, 256).Add(table, modulus)
	data := new(constants)
	for ; table.Sign() > 0; table.Rsh(table, 64) {
		data.words = append(data.words, table.Uint64())
	}
	data.write(&text, "moduli")
	return text.String(), declarations.String()
}
