package main

import (
	"fmt"
	"log"
	"math"
	"math/big"
	"slices"
	"strings"
)

// A words is where an element lies in memory.
type words struct {
	base   string
	offset int
	bound  float64 // It lies in [0, bound·modulus].
}

func (w words) at(i int) string { return fmt.Sprintf("%d(%s)", w.offset+8*i, w.base) }

const (
	wordCount, wordsBytes = 4, 32
	// wordsRoom is 2^256 divided by the modulus, rounded down.
	wordsRoom = 5.29
	// The table of moduli has the multiples from leastMultiple to mostMultiple, modulo 2^256.
	leastMultiple, mostMultiple = -4, 7
)

var (
	scalarParams = []string{"DI", "SI", "CX"}
	// held is where the result of the last operation is.
	held = [wordCount]string{"R8", "R9", "R10", "R11"}
)

// A scalarProgram is straight-line code. It tracks bounds, and refuses code that could overflow.
type scalarProgram struct {
	kernel     scalarKernel
	resultAt   string
	lines      []string
	frameBytes int
	low, high  float64 // The held value lies between these multiples of the modulus.
}

func (p *scalarProgram) emit(format string, args ...any) {
	p.lines = append(p.lines, fmt.Sprintf(format, args...))
}

// param names a fully reduced element.
func (p *scalarProgram) param(i, element int) words {
	return words{scalarParams[i], element * wordsBytes, 1}
}

func (w words) below(bound float64) words { return words{w.base, w.offset, bound} }

func (p *scalarProgram) argument(i int) string {
	return fmt.Sprintf("%s+%d(FP)", strings.Fields(p.kernel.params[i])[0], 8*i)
}

// These two words come before the multiples.
const negInverseAt, reciprocalAt = "moduli<>+0(SB)", "moduli<>+8(SB)"

// multiple names the words of k times the modulus.
func multiple(k int) func(i int) string {
	return func(i int) string { return fmt.Sprintf("moduli<>+%d(SB)", 16+(k-leastMultiple)*wordsBytes+8*i) }
}

func (p *scalarProgram) hold(low, high float64) {
	if p.low, p.high = low, high; high-min(low, 0) >= wordsRoom {
		log.Panicf("%s: a value may overflow: from %.2f to %.2f", p.kernel.name, low, high)
	}
}

func (p *scalarProgram) load(x words) *scalarProgram {
	p.carried("MOVQ", "MOVQ", x.at)
	p.hold(0, x.bound)
	return p
}

// save stores the held value, and reduces it first if it may be beyond to's bound.
func (p *scalarProgram) save(to words) words {
	if p.low < 0 || p.high > to.bound {
		p.reduce()
	}
	for i, r := range held {
		p.emit("MOVQ %s, %s", r, to.at(i))
	}
	return to.below(p.high)
}

// lift adds a multiple of the modulus to a held value that may be negative.
func (p *scalarProgram) lift() *scalarProgram {
	if k := math.Ceil(-p.low); k > 0 {
		p.carried("ADDQ", "ADCQ", multiple(int(k)))
		p.hold(0, p.high+k)
	}
	return p
}

// keep stores the held value in the frame.
func (p *scalarProgram) keep() words {
	p.lift().frameBytes += wordsBytes
	return p.save(words{"SP", p.frameBytes - wordsBytes, p.high})
}

// carried applies one instruction to the low held word, and its twin with carry to the rest.
func (p *scalarProgram) carried(first, rest string, operand func(i int) string) {
	for i, r := range held {
		p.emit("%s %s, %s", first, operand(i), r)
		first = rest
	}
}

func (p *scalarProgram) add(x words) *scalarProgram {
	p.carried("ADDQ", "ADCQ", x.at)
	p.hold(p.low, p.high+x.bound)
	return p
}

func (p *scalarProgram) subtract(xs ...words) *scalarProgram {
	for _, x := range xs {
		p.carried("SUBQ", "SBBQ", x.at)
		p.hold(p.low-x.bound, p.high)
	}
	return p
}

// reduce brings the held value below the modulus. Its top word gives the quotient, or one less about
// once in 2^59 times, so the branch that follows is always predicted.
func (p *scalarProgram) reduce() *scalarProgram {
	top, lift := held[wordCount-1], 0
	p.emit("MOVQ %s, AX", top)
	if p.low < 0 {
		lift = 1 + int(-p.low)
		p.hold(0, p.high+float64(lift))
		p.emit("ADDQ %s, AX", multiple(lift)(wordCount-1))
	}
	p.emit("MULQ %s", reciprocalAt)
	p.emit("SHRQ $%d, DX", reciprocalBits-64)
	p.emit("SHLQ $5, DX")
	p.emit("LEAQ %s, AX", multiple(-lift)(0))
	p.carried("SUBQ", "SBBQ", func(i int) string { return fmt.Sprintf("%d(AX)(DX*1)", 8*i) })
	done := fmt.Sprint("reduced", len(p.lines))
	p.emit("CMPQ %s, %s", top, multiple(1)(wordCount-1))
	p.emit("JCS %s", done)
	p.carried("SUBQ", "SBBQ", multiple(1))
	p.emit("JCC %s", done)
	p.carried("ADDQ", "ADCQ", multiple(1))
	p.emit("%s:", done)
	p.hold(0, 1)
	return p
}

// The reciprocal is 2^reciprocalBits divided by one more than the modulus's top word.
const reciprocalBits = 125

// halve divides the held value, which is not negative, by two.
func (p *scalarProgram) halve() *scalarProgram {
	p.emit("MOVL %s, DX", held[0])
	p.emit("ANDL $1, DX")
	p.emit("SHLL $5, DX")
	p.emit("LEAQ %s, AX", multiple(0)(0))
	p.carried("ADDQ", "ADCQ", func(i int) string { return fmt.Sprintf("%d(AX)(DX*1)", 8*i) })
	p.hold(0, p.high+1)
	for i := range wordCount - 1 {
		p.emit("SHRQ $1, %s, %s", held[i+1], held[i])
	}
	p.emit("SHRQ $1, %s", held[wordCount-1])
	p.hold(0, p.high/2)
	return p
}

// negatedIf negates x, which is fully reduced, if flag is odd.
func (p *scalarProgram) negatedIf(flag string, x words) *scalarProgram {
	p.carried("MOVQ", "MOVQ", multiple(1))
	p.carried("SUBQ", "SBBQ", x.at)
	p.emit("TESTQ $1, %s", flag)
	p.carried("CMOVQEQ", "CMOVQEQ", x.at)
	p.hold(0, 1)
	return p
}

// giveUpIfZero returns false if the held value is a multiple of the modulus.
func (p *scalarProgram) giveUpIfZero() *scalarProgram {
	p.reduce()
	p.emit("MOVQ %s, AX", held[0])
	for _, r := range held[1:] {
		p.emit("ORQ %s, AX", r)
	}
	p.emit("JEQ special")
	return p
}

func (p *scalarProgram) times(x, y words) words { return p.multiply(x, y).keep() }

func (p *scalarProgram) multiply(x, y words) *scalarProgram { return p.dot([]words{x}, []words{y}) }

// dot is Montgomery's product, a word of each y at a time. The sum stays within
// five registers, which take turns.
func (p *scalarProgram) dot(xs, ys []words) *scalarProgram {
	t := []string{held[1], held[2], held[3], "R12", held[0]}
	for i := range wordCount {
		for n, x := range xs {
			p.row(t, x, ys[n].at(i), i == 0 && n == 0)
		}
		t = p.shiftOut(t)
	}
	partial, whole := 1.0, 1.0
	for n, x := range xs {
		partial, whole = partial+x.bound, whole+x.bound*ys[n].bound/wordsRoom
	}
	p.hold(0, partial)
	p.hold(0, whole)
	return p
}

// row adds x times a word to t, or if it is the first sets t to that.
func (p *scalarProgram) row(t []string, x words, word string, first bool) {
	if p.emit("MOVQ %s, DX", word); first {
		p.setRow(t, x)
	} else {
		p.addRow(t, x.at)
	}
}

// shiftOut divides t by 2^64. Its low word is then zero, and becomes the high one.
func (p *scalarProgram) shiftOut(t []string) []string {
	p.emit("MOVQ %s, DX", t[0])
	p.emit("IMULQ %s, DX", negInverseAt)
	p.addRow(t, multiple(1))
	return append(t[1:], t[0])
}

// shifted returns x divided by 2^128. That takes two rows, and saves two in each product with x.
func (p *scalarProgram) shifted(x words) words {
	t := []string{held[3], "R12", held[0], held[1], held[2]}
	for i := range wordCount {
		p.emit("MOVQ %s, %s", x.at(i), t[i])
	}
	p.emit("XORL %s, %[1]s", t[wordCount])
	p.shiftOut(p.shiftOut(t))
	p.hold(0, 1.001) // It is below the modulus plus 2^128.
	return p.keep()
}

// multiplyParts multiplies y by the last of xs. Each of those meets one part of y's words, and is
// divided in advance by as much as that part lies below the last.
func (p *scalarProgram) multiplyParts(y words, xs ...words) *scalarProgram {
	each, t := wordCount/len(xs), append(held[:], "R12")
	t = slices.Concat(t[len(t)-each:], t[:len(t)-each])
	for i := range each {
		for n, x := range slices.Backward(xs) {
			p.row(t, x, y.at(n*each+i), i == 0 && n == len(xs)-1)
		}
		t = p.shiftOut(t)
	}
	lower, x := 1.0, xs[len(xs)-1]
	for _, part := range xs[:len(xs)-1] {
		lower += part.bound
	}
	p.hold(0, lower+x.bound)
	p.hold(0, lower+x.bound*y.bound/wordsRoom)
	return p
}

// square takes ten products of words where multiply takes sixteen. It overwrites R13 and R14 too.
func (p *scalarProgram) square(x words) *scalarProgram {
	t := append([]string{"R12", "R13", "R14", "R15"}, held[:]...)
	p.emit("MOVQ %s, DX; MULXQ %s, %s, %s", x.at(0), x.at(1), t[1], t[2])
	for i, pair := range [][2]int{{0, 2}, {0, 3}, {3, 1}, {3, 2}} {
		if i == 2 {
			p.emit("MOVQ %s, DX", x.at(pair[0]))
		}
		p.emit("MULXQ %s, AX, %s; %s AX, %s", x.at(pair[1]), t[3+i], []string{"ADDQ", "ADCQ"}[min(i, 1)], t[2+i])
	}
	p.emit("ADCQ $0, %s; MOVQ %s, DX; MULXQ %s, AX, BX", t[6], x.at(1), x.at(2))
	p.emit("ADDQ AX, %s; ADCQ BX, %s; ADCQ $0, %s; ADCQ $0, %s", t[3], t[4], t[5], t[6])

	// One chain of carries doubles those products, and the other adds the squares.
	p.emit("XORL %s, %[1]s", t[7])
	for i := range wordCount {
		if p.emit("MOVQ %s, DX", x.at(i)); i == 0 {
			p.emit("MULXQ DX, %s, BX", t[0])
		} else {
			p.emit("MULXQ DX, AX, BX; ADCXQ %s, %[1]s; ADOXQ AX, %[1]s", t[2*i])
		}
		p.emit("ADCXQ %s, %[1]s; ADOXQ BX, %[1]s", t[2*i+1])
	}
	low := t[:wordCount:wordCount]
	for range wordCount {
		low = p.shiftOut(append(low, low[0]))[:wordCount:wordCount] // The lowest word is zero by the time it is the highest.
	}
	p.carried("ADDQ", "ADCQ", func(i int) string { return low[i] })
	p.hold(0, 1+x.bound*x.bound/wordsRoom)
	return p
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
	p.emit("XORL AX, AX")
	for j := range wordCount {
		p.emit("MULXQ %s, AX, BX", word(j))
		p.emit("ADOXQ AX, %s", t[j])
		p.emit("ADCXQ BX, %s", t[j+1])
	}
	p.emit("ADOXQ %s, %s", multiple(0)(0), t[wordCount])
}

// generateScalar returns the assembly of the scalar kernels, and their Go declarations.
func generateScalar() (assembly, goCode string) {
	var text, declarations strings.Builder
	for _, k := range slices.Concat(scalarKernels, completeKernels) {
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
		if k.build(p); k.result != "" {
			p.emit("MOVB $1, %s; RET", p.resultAt)
			p.emit("special: MOVB $0, %s", p.resultAt)
		}
		fmt.Fprintf(&declarations, declaration, k.name, k.doc, signature)
		fmt.Fprintf(&text, "\n// %s\nTEXT ·%s(SB), 0, $%d-%d\n\t%s\n\tRET\n", signature, k.name, p.frameBytes, argumentBytes, strings.Join(p.lines, "\n\t"))
	}

	base, top := powerOfTwo(64), new(big.Int).Rsh(modulus, 192)
	data := &constants{words: []uint64{
		-new(big.Int).ModInverse(modulus, base).Uint64(),
		new(big.Int).Div(powerOfTwo(reciprocalBits), top.Add(top, big.NewInt(1))).Uint64(),
	}}
	for k := leastMultiple; k <= mostMultiple; k++ {
		for i := range uint(wordCount) {
			word := new(big.Int).Rsh(multipleOfModulus(k), 64*i)
			data.words = append(data.words, word.Mod(word, base).Uint64())
		}
	}
	data.write(&text, "moduli")
	return text.String(), declarations.String()
}
