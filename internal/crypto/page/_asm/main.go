// Command _asm writes the kernels of package page: SHA-256 (FIPS 180-4) of sixteen
// messages at once, one in each 32-bit lane of AVX-512, and of two with the SHA extensions.
package main

import (
	"encoding/binary"
	"fmt"
	"log"
	"math/big"
	"os"
	"slices"
	"strings"
)

const (
	lanes     = 16
	laneBytes = 256 // from one message to the next

	// The truth tables of VPTERNLOGD.
	xor3     = 0x96
	choose   = 0xb8 // The operand that is overwritten, or where the second has ones the third.
	majority = 0xe8
)

// A writer holds the text so far, and the vector registers that are not in use.
type writer struct {
	strings.Builder
	free []string
}

func (w *writer) op(format string, args ...any) { fmt.Fprintf(w, "\t"+format+"\n", args...) }

func (w *writer) take() string {
	r := w.free[0]
	w.free = w.free[1:]
	return r
}

func (w *writer) release(registers ...string) { w.free = append(w.free, registers...) }

// butterflies runs the first stages of a transposition.
func (w *writer) butterflies(r []string, stages int) {
	const even, odd = "VSHUFI32X4 $0x88,", "VSHUFI32X4 $0xdd,"
	for stage, ops := range [][2]string{{"VPUNPCKLDQ", "VPUNPCKHDQ"}, {"VPUNPCKLQDQ", "VPUNPCKHQDQ"}, {even, odd}, {even, odd}}[:stages] {
		for i := range r {
			if j := i | 1<<stage; j != i {
				low := w.take()
				w.op("%s %s, %s, %s", ops[0], r[j], r[i], low)
				w.op("%s %s, %s, %[2]s", ops[1], r[j], r[i])
				w.release(r[i])
				r[i] = low
			}
		}
	}
}

// swapped is where the first two stages leave each of four columns.
var swapped = [4]int{0, 2, 1, 3}

// transpose turns sixteen rows into sixteen columns, and releases the rows.
func (w *writer) transpose(r [lanes]string) (columns [lanes]string) {
	w.butterflies(r[:], 4)
	for i := range columns {
		columns[i] = r[i&^3+swapped[i&3]]
	}
	return columns
}

// addSigma adds to sum the exclusive or of two rotations of x and a third
// rotation or shift.
func (w *writer) addSigma(sum, x string, a, b int, third string, c int) {
	t, u, v := w.take(), w.take(), w.take()
	w.op("VPRORD $%d, %s, %s", a, x, t)
	w.op("VPRORD $%d, %s, %s", b, x, u)
	w.op("%s $%d, %s, %s", third, c, x, v)
	w.op("VPTERNLOGD $%#x, %s, %s, %s", xor3, v, u, t)
	w.op("VPADDD %s, %s, %[2]s", t, sum)
	w.release(t, u, v)
}

// rounds runs the 64 rounds on state, with the schedule in m, and returns the new state.
func (w *writer) rounds(state [8]string, m [lanes]string) [8]string {
	addInput := func(sum, x string, i int) {
		w.op("VPADDD.BCST %d(R8), %s, %s\n\tVPADDD %s, %[3]s, %[3]s", 4*i, x, sum, m[i&15])
	}
	addInput(state[7], state[7], 0)
	for i := range 64 {
		a, b, c, d, e, f, g, h := state[0], state[1], state[2], state[3], state[4], state[5], state[6], state[7]
		// The next round only adds g to its input. With that done, the choice may overwrite g.
		nextH, t := w.take(), w.take()
		if i < 63 {
			addInput(nextH, g, i+1)
		} else {
			w.op("VMOVDQA32 %s, %s", g, nextH)
		}
		w.op("VPTERNLOGD $%#x, %s, %s, %s\n\tVPADDD %[4]s, %[5]s, %[5]s", choose, f, e, g, h)
		w.release(g)
		w.addSigma(h, e, 6, 11, "VPRORD", 25)
		w.op("VPADDD %s, %s, %[2]s", h, d)
		w.op("VMOVDQA32 %s, %s\n\tVPTERNLOGD $%#x, %s, %s, %[2]s\n\tVPADDD %[2]s, %[6]s, %[6]s", c, t, majority, b, a, h)
		w.release(t)
		w.addSigma(h, a, 2, 13, "VPRORD", 22)
		if i < 48 {
			w.op("VPADDD %s, %s, %[2]s", m[(i+9)&15], m[i&15])
			w.addSigma(m[i&15], m[(i+1)&15], 7, 18, "VPSRLD", 3)
			w.addSigma(m[i&15], m[(i+14)&15], 17, 19, "VPSRLD", 10)
		}
		state = [8]string{h, a, b, c, d, e, f, nextH}
	}
	w.release(m[:]...)
	return state
}

// digests turns a state into the digests' bytes, and releases it. Each register that it
// returns has one lane's digest in its low half, and in its high half that of the lane eight on.
func (w *writer) digests(state [8]string) (pairs [8]string) {
	for _, r := range state {
		w.op("VPSHUFB %d(R8), %s, %[2]s", byteSwapAt, r)
	}
	w.butterflies(state[:], 2)
	for i := range 4 {
		// Quarter q of low has the first four words of lane 4q + i, and that of high the others.
		low, high, first := state[swapped[i]], state[4+swapped[i]], w.take()
		w.op("VMOVDQU64 %d(R8), %s\n\tVPERMI2Q %s, %s, %[2]s", evenQuartersAt, first, high, low)
		second := w.take()
		w.op("VMOVDQU64 %d(R8), %s\n\tVPERMI2Q %s, %s, %[2]s", oddQuartersAt, second, high, low)
		w.release(low, high)
		pairs[i], pairs[4+i] = first, second
	}
	return pairs
}

// Where the constants lie. The round constants come first.
const (
	byteSwapAt     = 4*64 + 64*iota // the shuffle that reverses the bytes of each word
	evenQuartersAt                  // and those that interleave quarters of two registers
	oddQuartersAt
	nodeFrameAt // the block of an inner node, with zeros for its children
	firstStateAt
	// The SHA extensions keep a state as the words ABEF and CDGH, from the top down.
	firstHalvesAt = firstStateAt + 32
)

func constants() (words []uint64) {
	var primes []int64
	for n := int64(2); len(primes) < 64; n++ {
		if big.NewInt(n).ProbablyPrime(0) {
			primes = append(primes, n)
		}
	}
	for _, p := range primes {
		words = append(words, fraction(p, 3))
	}
	for i := range uint64(lanes) {
		words = append(words, 0x00010203+i%4*0x04040404)
	}
	for odd := range uint64(2) {
		for _, quadword := range []uint64{0, 1, 8, 9, 4, 5, 12, 13} {
			words = append(words, quadword+2*odd, 0)
		}
	}
	frame := [64]byte{0: nodeTag, nodeBytes: 0x80}
	binary.BigEndian.PutUint64(frame[56:], 8*nodeBytes)
	for word := range slices.Chunk(frame[:], 4) {
		words = append(words, uint64(binary.LittleEndian.Uint32(word)))
	}
	for _, i := range []int{0, 1, 2, 3, 4, 5, 6, 7, 5, 4, 1, 0, 7, 6, 3, 2} {
		words = append(words, fraction(primes[i], 2))
	}
	return words
}

// fraction returns the first 32 bits after the point in the given root of p.
func fraction(p, root int64) (x uint64) {
	target := new(big.Int).Lsh(big.NewInt(p), uint(32*root))
	for bit := uint64(1) << 40; bit > 0; bit >>= 1 {
		if new(big.Int).Exp(new(big.Int).SetUint64(x|bit), big.NewInt(root), nil).Cmp(target) <= 0 {
			x |= bit
		}
	}
	return x & 0xffffffff
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: go run . OUTPUT")
	}
	if err := os.WriteFile(os.Args[1], []byte(generate()), 0o644); err != nil {
		log.Fatal(err)
	}
}

func generate() string {
	w := new(writer)
	w.WriteString("// Code generated by internal/crypto/page/_asm. DO NOT EDIT.\n\n//go:build !purego\n\n#include \"textflag.h\"\n")
	for _, function := range []func(){w.sumLanes, w.streamLanes, w.joinLanes, w.joinTwo, w.streamTwo, w.extendedFeatures} {
		w.free = nil
		for i := range 32 {
			w.release(fmt.Sprintf("Z%d", i))
		}
		function()
	}
	w.WriteString("\n")
	words := constants()
	for i, word := range words {
		fmt.Fprintf(w, "DATA constants<>+%d(SB)/4, $%#08x\n", 4*i, word)
	}
	fmt.Fprintf(w, "GLOBL constants<>(SB), RODATA|NOPTR, $%d\n", 4*len(words))
	return w.String()
}

func (w *writer) firstState() (state [8]string) {
	for i := range state {
		state[i] = w.take()
		w.op("VPBROADCASTD %d(R8), %s", firstStateAt+4*i, state[i])
	}
	return state
}

func (w *writer) sumLanes() {
	w.WriteString("\n// func sumLanes(sums *[lanes][32]byte, in *[lanes][laneBytes]byte, blocks *[lanes]uint32)\n")
	w.WriteString("TEXT ·sumLanes(SB), NOSPLIT, $0-24\n")
	w.op("MOVQ sums+0(FP), DI\n\tMOVQ in+8(FP), SI\n\tMOVQ blocks+16(FP), DX\n\tLEAQ constants<>(SB), R8\n\tXORL CX, CX")

	// Until the end, sums holds the state from before the current block.
	state := w.firstState()
	for i, r := range state {
		w.op("VMOVDQU32 %s, %d(DI)", r, 64*i)
	}

	// K1 marks the lanes that have a block number CX.
	w.WriteString("\nblock:\n")
	count := w.take()
	w.op("VPBROADCASTD CX, %s\n\tVPCMPUD $1, (DX), %[1]s, K1\n\tKORTESTW K1, K1\n\tJZ done", count)
	w.release(count)
	var rows [lanes]string
	for i := range rows {
		rows[i] = w.take()
		w.op("VMOVDQU32 %d(SI), %s\n\tVPSHUFB %d(R8), %[2]s, %[2]s", laneBytes*i, rows[i], byteSwapAt)
	}
	for i, r := range w.rounds(state, w.transpose(rows)) {
		w.op("VPADDD %d(DI), %s, %[2]s\n\tVMOVDQU32 %[2]s, K1, %[1]d(DI)", 64*i, r)
		w.release(r)
	}
	w.free = slices.DeleteFunc(w.free, func(r string) bool { return slices.Contains(state[:], r) })
	for i, r := range state {
		w.op("VMOVDQU32 %d(DI), %s", 64*i, r)
	}
	w.op("ADDQ $64, SI\n\tINCL CX\n\tJMP block")

	w.WriteString("\ndone:\n")
	for i, r := range w.digests(state) {
		w.op("VMOVDQU32 Y%s, %d(DI)\n\tVEXTRACTI64X4 $1, Z%[1]s, %[3]d(DI)", r[1:], 32*i, 32*(i+8))
	}
	w.op("VZEROUPPER\n\tRET")
}
