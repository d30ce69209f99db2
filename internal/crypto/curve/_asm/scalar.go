package main

import (
	"fmt"
	"math/big"
	"strings"
)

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

func (p *scalarProgram) subtractFromHeld(y words) {
	p.carried("SUBQ", "SBBQ", y.at, held)
	p.addMultipleIf("CS", 2)
}

// subtractReduced is subtractFromHeld where neither is over the modulus.
func (p *scalarProgram) subtractReduced(y words) {
	p.carried("ADDQ", "ADCQ", func(i int) string { return multiple(1, i) }, held)
	p.carried("SUBQ", "SBBQ", y.at, held)
}

func (p *scalarProgram) minus(x, y words) words {
	p.load(x)
	p.subtractFromHeld(y)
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
	p.loadNegatedIf(flag, x)
	return p.keep()
}

func (p *scalarProgram) loadNegatedIf(flag int, x words) {
	for i, r := range held {
		p.emit("MOVQ %s, %s", multiple(1, i), r)
	}
	p.carried("SUBQ", "SBBQ", x.at, held)
	p.emit("MOVQ %s, AX", p.argument(flag))
	p.emit("TESTQ AX, AX")
	for i, r := range held {
		p.emit("CMOVQEQ %s, %s", x.at(i), r)
	}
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

func (p *scalarProgram) multiply(x, y words) { p.dot([]words{x}, []words{y}) }

// dot is Montgomery's product, a word of each y at a time. It takes one pair of
// elements, or up to four that are fully reduced. The sum then stays below five
// times the modulus, so five registers hold it, and they take turns.
func (p *scalarProgram) dot(xs, ys []words) {
	t := []string{held[1], held[2], held[3], "R12", held[0]}
	for i := range wordCount {
		for n, x := range xs {
			p.emit("MOVQ %s, DX", ys[n].at(i))
			if i == 0 && n == 0 {
				p.setRow(t, x)
			} else {
				p.addRow(t, x.at)
			}
		}
		p.emit("MOVQ %s, DX", t[0])
		p.emit("IMULQ %s, DX", negInverseAt)
		p.addRow(t, func(j int) string { return multiple(1, j) })
		t = append(t[1:], t[0]) // The low word is zero now, and becomes the high one.
	}
}

// setRow sets the five words of t to DX times x.
func (p *scalarProgram) setRow(t []string, x words) {
	p.emit("MULXQ %s, %s, %s", x.at(0), t[0], t[1])
	add := "ADDQ"
	for j := 1; j < wordCount; j++ {
		p.emit("MULXQ %s, AX, %s", x.at(j), t[j+1])
		p.emit("%s AX, %s", add, t[j])
		add = "ADCQ"
	}
	p.emit("ADCQ $0, %s", t[wordCount])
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
