// Command _asm writes the AVX-512 IFMA kernels of package edlanes: arithmetic modulo
// 2^255 - 19 on eight elements at once, each in five limbs of 51 bits.
//
// IFMA reads only 52 bits of a limb, so mul and addSub carry once at their end. That leaves
// each limb below 2^51 + 2^15, which addSub requires of its inputs. mul takes any 52 bits.
package main

import (
	"fmt"
	"log"
	"os"
	"strings"
)

const (
	limbs, limbBits = 5, 51
	// These registers hold 2^51 - 1 and 19 throughout.
	mask, nineteen = "Z30", "Z31"
)

// twiceModulus has its first limb, and each of its others.
var twiceModulus = [2]uint64{2 * (1<<limbBits - 19), 2 * (1<<limbBits - 1)}

type writer struct{ strings.Builder }

func (w *writer) op(format string, args ...any) { fmt.Fprintf(w, "\t"+format+"\n", args...) }

// registers returns n of them, from the number first on.
func registers(first, n int) (names []string) {
	for i := range n {
		names = append(names, fmt.Sprint("Z", first+i))
	}
	return names
}

func (w *writer) broadcast(value uint64, to string) {
	w.op("MOVQ $%#x, AX\n\tVPBROADCASTQ AX, %s", value, to)
}

// begin starts a function of pointers, and loads those into R8, R9 and so on.
func (w *writer) begin(name string, params ...string) {
	fmt.Fprintf(w, "\n// func %s(%s *elements)\nTEXT ·%[1]s(SB), NOSPLIT, $0-%[3]d\n", name, strings.Join(params, ", "), 8*len(params))
	for i, param := range params {
		w.op("MOVQ %s+%d(FP), R%d", param, 8*i, 8+i)
	}
	w.broadcast(1<<limbBits-1, mask)
	w.broadcast(19, nineteen)
}

func (w *writer) load(pointer string, to []string) {
	for i, r := range to {
		w.op("VMOVDQU64 %d(%s), %s", 64*i, pointer, r)
	}
}

// store carries limbs of up to 61 bits, each into the next, and stores them.
func (w *writer) store(r, carries []string, pointer string) {
	for i := range limbs {
		w.op("VPSRLQ $%d, %s, %s\n\tVPANDQ %s, %[2]s, %[2]s", limbBits, r[i], carries[i], mask)
	}
	w.op("VPMADD52LUQ %s, %s, %s", nineteen, carries[limbs-1], r[0])
	for i := range limbs {
		if i > 0 {
			w.op("VPADDQ %s, %s, %[2]s", carries[i-1], r[i])
		}
		w.op("VMOVDQU64 %s, %d(%s)", r[i], 64*i, pointer)
	}
}

func (w *writer) mul() {
	w.begin("mul", "product", "a", "b")
	// The low half of a_i b_j goes to low[i+j]. Its high half has the weight 2^52, so it
	// goes to high[i+j] and from there twice to the next limb.
	a, b, low, high := registers(0, limbs), registers(5, limbs), registers(10, 2*limbs), registers(20, 2*limbs-1)
	w.load("R9", a)
	w.load("R10", b)
	for _, r := range append(low[:len(low):len(low)], high...) {
		w.op("VPXORQ %s, %[1]s, %[1]s", r)
	}
	for i := range limbs {
		for j := range limbs {
			w.op("VPMADD52LUQ %s, %s, %s\n\tVPMADD52HUQ %[1]s, %[2]s, %[4]s", a[i], b[j], low[i+j], high[i+j])
		}
	}
	for i, r := range high {
		w.op("VPADDQ %s, %[1]s, %[1]s\n\tVPADDQ %[1]s, %[2]s, %[2]s", r, low[i+1])
	}
	// Limbs are now below 2^56. The upper five come down times 19, which is 2^255.
	for i := range limbs {
		w.op("VPMULLQ %s, %s, %[2]s\n\tVPADDQ %[2]s, %[3]s, %[3]s", nineteen, low[limbs+i], low[i])
	}
	w.store(low, a, "R8")
	w.op("VZEROUPPER\n\tRET")
}

func (w *writer) addSub() {
	w.begin("addSub", "sum", "difference", "a", "b")
	a, b, sum, twiceP := registers(0, limbs), registers(5, limbs), registers(10, limbs), registers(15, 2)
	w.load("R10", a)
	w.load("R11", b)
	// Twice the modulus keeps each limb of the difference above zero.
	w.broadcast(twiceModulus[0], twiceP[0])
	w.broadcast(twiceModulus[1], twiceP[1])
	for i := range limbs {
		w.op("VPADDQ %s, %s, %s\n\tVPADDQ %s, %[1]s, %[1]s\n\tVPSUBQ %[2]s, %[1]s, %[1]s", a[i], b[i], sum[i], twiceP[min(i, 1)])
	}
	w.store(sum, b, "R8")
	w.store(a, b, "R9")
	w.op("VZEROUPPER\n\tRET")
}

// blend works on addends: y+x, y-x, 2z and 2dt. A point's negative has the first two
// exchanged, and the last negated.
func (w *writer) blend() {
	const multiples, addendBytes = 9, 4 * limbs * 64
	w.WriteString("\n// func blend(to *addends, from *[9]addends, chosen *[9]uint8, negative uint8)\nTEXT ·blend(SB), NOSPLIT, $0-25\n")
	w.op("MOVQ to+0(FP), R8\n\tMOVQ from+8(FP), R9\n\tMOVQ chosen+16(FP), R10\n\tMOVBLZX negative+24(FP), AX\n\tKMOVB AX, K2")
	r := registers(0, 4*limbs)
	w.load("R9", r)
	w.op("MOVQ $1, CX\n\nnext:\n\tADDQ $%d, R9\n\tKMOVB (R10)(CX*1), K1", addendBytes)
	for i := range r {
		w.op("VMOVDQU64 %d(R9), K1, %s", 64*i, r[i])
	}
	w.op("INCQ CX\n\tCMPQ CX, $%d\n\tJNE next", multiples)
	w.storeSigned(r)
}

func (w *writer) spread() {
	w.WriteString("\n// func spread(to *addends, first *uint64, negative uint8)\nTEXT ·spread(SB), NOSPLIT, $0-17\n")
	w.op("MOVQ to+0(FP), R8\n\tMOVQ first+8(FP), R9\n\tMOVBLZX negative+16(FP), AX\n\tKMOVB AX, K2")
	r := registers(0, 4*limbs)
	for i := range r {
		w.op("VPBROADCASTQ %d(R9), %s", 64*i, r[i])
	}
	w.storeSigned(r)
}

// buckets writes gather or scatter, which transpose eight limbs at a time.
func (w *writer) buckets(name string, scatter bool) {
	fmt.Fprintf(w, "\n// func %s(p *points, buckets *[8]*bucket)\nTEXT ·%[1]s(SB), NOSPLIT, $0-16\n", name)
	w.op("MOVQ p+0(FP), R8\n\tMOVQ buckets+8(FP), R9")
	pointers := []string{"AX", "BX", "CX", "DX", "SI", "DI", "R10", "R11"}
	for lane, pointer := range pointers {
		w.op("MOVQ %d(R9), %s", 8*lane, pointer)
	}
	for first := 0; first < 4*limbs; first += 8 {
		var from, to []string
		for i, pointer := range pointers {
			if from = append(from, fmt.Sprintf("%d(%s)", 8*first, pointer)); first+i < 4*limbs {
				to = append(to, fmt.Sprintf("%d(R8)", 64*(first+i)))
			}
		}
		if scatter {
			from, to = to, from
		}
		for i, at := range from {
			w.op("VMOVDQU64 %s, Z%d", at, i)
		}
		w.transpose()
		for i, at := range to {
			w.op("VMOVDQU64 Z%d, %s", 24+i, at)
		}
	}
	w.op("VZEROUPPER\n\tRET")
}

// transpose takes Z0 to Z7 through three shuffles, to Z24 to Z31.
func (w *writer) transpose() {
	const even, odd = "VSHUFI64X2 $0x88,", "VSHUFI64X2 $0xdd,"
	for step, picks := range [][2]string{{"VPUNPCKLQDQ", "VPUNPCKHQDQ"}, {even, odd}, {even, odd}} {
		from := registers(8*step, 8)
		for i, to := range registers(8*step+8, 8) {
			w.op("%s %s, %s, %s", picks[i/4], from[i%4*2+1], from[i%4*2], to)
		}
	}
}

// storeSigned ends a function with the addends in r, negated in the lanes of K2.
func (w *writer) storeSigned(r []string) {
	spare := registers(20, limbs)
	for i := range limbs {
		w.op("VPBLENDMQ %s, %s, K2, %s\n\tVMOVDQU64 %[3]s, %[4]d(R8)", r[limbs+i], r[i], spare[i], 64*i)
		w.op("VPBLENDMQ %s, %s, K2, %s\n\tVMOVDQU64 %[3]s, %[4]d(R8)", r[i], r[limbs+i], spare[i], 64*(limbs+i))
		w.op("VMOVDQU64 %s, %d(R8)", r[2*limbs+i], 64*(2*limbs+i))
	}
	// Twice the modulus less a limb is below 2^52, which is enough for mul.
	for i, limb := range r[3*limbs:] {
		w.broadcast(twiceModulus[min(i, 1)], spare[i])
		w.op("VPSUBQ %s, %s, K2, %[1]s\n\tVMOVDQU64 %[1]s, %[3]d(R8)", limb, spare[i], 64*(3*limbs+i))
	}
	w.op("VZEROUPPER\n\tRET")
}

func generate() string {
	w := new(writer)
	w.WriteString("// Code generated by internal/crypto/edlanes/_asm. DO NOT EDIT.\n\n//go:build !purego\n\n#include \"textflag.h\"\n")
	w.mul()
	w.addSub()
	w.blend()
	w.spread()
	w.buckets("gather", false)
	w.buckets("scatter", true)
	return w.String()
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: go run . OUTPUT")
	}
	if err := os.WriteFile(os.Args[1], []byte(generate()), 0o644); err != nil {
		log.Fatal(err)
	}
}
