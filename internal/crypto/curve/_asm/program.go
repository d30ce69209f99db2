package main

import (
	"fmt"
	"slices"
	"strings"
)

const (
	lanes       = 8
	vectorBytes = 64

	constantBase = "R8"
	spillBase    = "R9"
)

var paramRegisters = []string{"DI", "SI", "DX", "CX", "BX"}

// An address is an offset from a pointer parameter.
type address struct{ param, offset int }

func param(i int) address { return address{param: i} }

func (a address) plus(bytes int) address { return address{a.param, a.offset + bytes} }

func (a address) String() string { return fmt.Sprintf("%d(%s)", a.offset, paramRegisters[a.param]) }

// A value is eight 64-bit lanes, or a mask of eight bits. It is assigned once.
type value struct {
	def       *instruction // It is nil if the value starts in memory.
	home      string       // Where memory holds the value, if it does.
	broadcast bool         // The home is one word, the same for all lanes.
	mask      bool
}

// A unit is a kind of execution port.
type unit int

const (
	anyUnit unit = iota
	multiplier
	shifter
	memory
)

// An instruction's text names its arguments {0}, {1}, ... and its result {r};
// {y0} and {yr} are the low halves of the registers, and {x0} is the low quarter.
type instruction struct {
	text     string
	args     []*value
	result   *value
	after    []*instruction // Instructions that read what this one overwrites.
	unit     unit
	latency  int
	stage    int
	inPlace  bool // The result overwrites argument 0, for which nil means zero.
	foldLast bool // The last argument may be a memory operand.
	commutes bool // The last two arguments may trade places.
}

// A program is straight-line code.
type program struct {
	code   []*instruction
	data   *constants
	inputs map[string]*value
	stage  int
}

func newProgram(data *constants) *program {
	return &program{data: data, inputs: map[string]*value{}}
}

// nextStage makes what follows less urgent than all before it. A formula with many
// independent products would otherwise start them all, and run out of registers.
func (p *program) nextStage() { p.stage++ }

func (p *program) emit(in instruction) *value {
	in.result, in.stage = &value{def: &in}, p.stage
	p.code = append(p.code, &in)
	return in.result
}

func (p *program) emitMask(in instruction) *value {
	v := p.emit(in)
	v.mask = true
	return v
}

func (p *program) input(home string, broadcast bool) *value {
	if p.inputs[home] == nil {
		p.inputs[home] = &value{home: home, broadcast: broadcast}
	}
	return p.inputs[home]
}

func (p *program) load(a address) *value { return p.input(a.String(), false) }

func (p *program) constant(word uint64) *value { return p.input(p.data.place(word), true) }

// store writes its first argument with the given move. It must follow every use of what was
// loaded from the same address.
func (p *program) store(move string, a address, args ...*value) {
	in := &instruction{text: fmt.Sprintf("%s, %s", move, a), args: args, unit: memory, latency: 1, stage: p.stage}
	if old := p.inputs[a.String()]; old != nil {
		for _, reader := range p.code {
			if slices.Contains(reader.args, old) {
				in.after = append(in.after, reader)
			}
		}
	}
	p.code = append(p.code, in)
}

func (p *program) storeVector(a address, v *value) { p.store("VMOVDQU64 {0}", a, v) }

func (p *program) binary(op string, commutes bool, a, b *value) *value {
	return p.emit(instruction{text: op + " {1}, {0}, {r}", args: []*value{a, b}, latency: 2, foldLast: true, commutes: commutes})
}

func (p *program) add(a, b *value) *value { return p.binary("VPADDQ", true, a, b) }
func (p *program) sub(a, b *value) *value { return p.binary("VPSUBQ", false, a, b) }
func (p *program) and(a, b *value) *value { return p.binary("VPANDQ", true, a, b) }
func (p *program) or(a, b *value) *value  { return p.binary("VPORQ", true, a, b) }
func (p *program) xor(a, b *value) *value { return p.binary("VPXORQ", true, a, b) }

func (p *program) shift(op string, a *value, bits int) *value {
	return p.emit(instruction{text: fmt.Sprintf("%s $%d, {0}, {r}", op, bits), args: []*value{a}, unit: shifter, latency: 2})
}

// shiftPair returns the low word of (hi:lo) >> bits.
func (p *program) shiftPair(lo, hi *value, bits int) *value {
	return p.shuffle(fmt.Sprintf("VPSHRDQ $%d,", bits), lo, hi)
}

func (p *program) shuffle(op string, a, b *value) *value {
	return p.emit(instruction{text: op + " {1}, {0}, {r}", args: []*value{a, b}, unit: shifter, latency: 3, foldLast: true})
}

// multiplyAdd adds to sum the low ("L") or high ("H") 52 bits of the product
// of the low 52 bits of a and b.
func (p *program) multiplyAdd(half string, sum, a, b *value) *value {
	return p.emit(instruction{
		text: "VPMADD52" + half + "UQ {2}, {1}, {r}", args: []*value{sum, a, b},
		unit: multiplier, latency: 4, inPlace: true, foldLast: true, commutes: true,
	})
}

// anyBits marks the lanes where a and b share a set bit.
func (p *program) anyBits(a, b *value) *value {
	return p.emitMask(instruction{text: "VPTESTMQ {1}, {0}, {r}", args: []*value{a, b}, latency: 4, foldLast: true})
}

func (p *program) anyBitsAmong(mask, a, b *value) *value {
	return p.emitMask(instruction{text: "VPTESTMQ {2}, {1}, {0}, {r}", args: []*value{mask, a, b}, latency: 4, foldLast: true})
}

func (p *program) or3(a, b, c *value) *value {
	return p.emit(instruction{text: "VPTERNLOGQ $0xfe, {2}, {1}, {r}", args: []*value{a, b, c}, latency: 2, inPlace: true, foldLast: true})
}

// blend takes yes in the lanes of mask and no in the others.
func (p *program) blend(mask, yes, no *value) *value {
	return p.emit(instruction{text: "VPBLENDMQ {2}, {1}, {0}, {r}", args: []*value{mask, no, yes}, latency: 2, foldLast: true})
}

// transpose turns eight rows of eight words into eight columns.
func (p *program) transpose(rows []*value) []*value {
	columns := make([]*value, lanes)
	for parity, unpack := range []string{"VPUNPCKLQDQ", "VPUNPCKHQDQ"} {
		var t [4]*value
		for i := range t {
			t[i] = p.shuffle(unpack, rows[2*i], rows[2*i+1])
		}
		const even, odd = "VSHUFI64X2 $0x88,", "VSHUFI64X2 $0xdd,"
		for i, pick := range []string{even, odd} {
			low, high := p.shuffle(pick, t[0], t[1]), p.shuffle(pick, t[2], t[3])
			columns[parity+2*i] = p.shuffle(even, low, high)
			columns[parity+2*i+4] = p.shuffle(odd, low, high)
		}
	}
	return columns
}

// needs lists the instructions that must run before in.
func (in *instruction) needs() []*instruction {
	needs := slices.Clone(in.after)
	for _, v := range in.args {
		if v != nil && v.def != nil {
			needs = append(needs, v.def)
		}
	}
	return needs
}

// live returns the code without instructions whose results are never stored.
func (p *program) live() []*instruction {
	used := map[*instruction]bool{}
	for _, in := range slices.Backward(p.code) {
		if in.result != nil && !used[in] {
			continue
		}
		used[in] = true
		for _, v := range in.args {
			if v != nil {
				used[v.def] = true
			}
		}
	}
	dead := func(in *instruction) bool { return !used[in] }
	for _, in := range p.code {
		in.after = slices.DeleteFunc(in.after, dead)
	}
	return slices.DeleteFunc(p.code, dead)
}

// constants is the read-only data that all kernels share.
type constants struct{ words []uint64 }

// place returns the address of words, adding them if they are new. A table is aligned, so that it lies in one cache line.
func (c *constants) place(words ...uint64) string {
	at := 0
	for at+len(words) <= len(c.words) && !slices.Equal(c.words[at:at+len(words)], words) {
		at += len(words)
	}
	if at+len(words) > len(c.words) {
		at = (len(c.words) + len(words) - 1) / len(words) * len(words)
		c.words = append(c.words, make([]uint64, at-len(c.words))...)
		c.words = append(c.words, words...)
	}
	return fmt.Sprintf("%d(%s)", 8*at, constantBase)
}

func (c *constants) write(w *strings.Builder, name string) {
	w.WriteString("\n")
	for i, word := range c.words {
		fmt.Fprintf(w, "DATA %s<>+%d(SB)/8, $%#016x\n", name, 8*i, word)
	}
	fmt.Fprintf(w, "GLOBL %s<>(SB), RODATA|NOPTR, $%d\n", name, 8*len(c.words))
}
