package main

import "fmt"

// This file has the kernels that hash inner nodes straight from their children, and in place.

// These follow ../digest.go and ../joins.go.
const (
	hashBytes = 26
	nodeTag   = 1
	nodeBytes = 1 + 2*hashBytes

	joinBytes               = 24
	leftAt, rightAt, nodeAt = 0, 8, 16
)

func (w *writer) beginJoins(name, count string) {
	fmt.Fprintf(w, "\n// func %s(t *Hash, joins *[%s]join)\nTEXT ·%[1]s(SB), NOSPLIT, $0-16\n", name, count)
	w.op("MOVQ t+0(FP), DI\n\tMOVQ joins+8(FP), SI\n\tLEAQ constants<>(SB), R8")
}

// joinLanes masks each load and store to the bytes of one hash. The others are not touched, and cannot fault.
func (w *writer) joinLanes() {
	w.beginJoins("joinLanes", "lanes")
	const hashMask = uint64(1<<hashBytes - 1)
	for i, mask := range []uint64{hashMask << 1, hashMask << (1 + hashBytes), hashMask} {
		w.op("MOVQ $%#x, AX\n\tKMOVQ AX, K%d", mask, 1+i)
	}
	var rows [lanes]string
	for i := range rows {
		rows[i] = w.take()
		w.op("MOVQ %d(SI), AX\n\tMOVQ %d(SI), BX\n\tVMOVDQU64 %d(R8), %s", i*joinBytes+leftAt, i*joinBytes+rightAt, nodeFrameAt, rows[i])
		w.op("VMOVDQU8 -1(DI)(AX*1), K1, %s\n\tVMOVDQU8 %d(DI)(BX*1), K2, %[1]s", rows[i], -1-hashBytes)
		w.op("VPSHUFB %d(R8), %s, %[2]s", byteSwapAt, rows[i])
	}
	m := w.transpose(rows)
	state := w.rounds(w.firstState(), m)
	for i, r := range state {
		w.op("VPADDD.BCST %d(R8), %s, %[2]s", firstStateAt+4*i, r)
	}
	for i, r := range w.digests(state) {
		w.op("MOVQ %d(SI), AX\n\tVMOVDQU8 Y%s, K3, (DI)(AX*1)", i*joinBytes+nodeAt, r[1:])
		w.op("VEXTRACTI64X4 $1, %s, Y%s", r, r[1:])
		w.op("MOVQ %d(SI), AX\n\tVMOVDQU8 Y%s, K3, (DI)(AX*1)", (i+8)*joinBytes+nodeAt, r[1:])
	}
	w.op("VZEROUPPER\n\tRET")
}

// joinTwo interleaves two hashes, since each round instruction waits for the one before.
func (w *writer) joinTwo() {
	w.beginJoins("joinTwo", "2")
	const tailAt = hashBytes - 16 // where the last 16 bytes of a hash start
	w.op("VMOVDQU %d(R8), %s", byteSwapAt, byteSwap)
	for i, s := range streams {
		w.op("MOVQ %d(SI), AX\n\tMOVQ %d(SI), BX", i*joinBytes+leftAt, i*joinBytes+rightAt)
		w.op("VMOVDQU (DI)(AX*1), %s\n\tVPSLLDQ $1, %[1]s, %[1]s\n\tVPOR %d(R8), %[1]s, %[1]s", s.m[0], nodeFrameAt)
		w.op("VMOVDQU (DI)(BX*1), %s\n\tVPALIGNR $%d, %d(DI)(AX*1), %[1]s, %[1]s", s.m[1], 15-tailAt, tailAt)
		w.op("VMOVDQU %d(DI)(BX*1), %s", 31-hashBytes, s.m[2])
		w.op("VMOVDQU %d(DI)(BX*1), %s\n\tVPSRLDQ $%d, %[2]s, %[2]s\n\tVPOR %[4]d(R8), %[2]s, %[2]s", tailAt, s.m[3], 64-nodeBytes, nodeFrameAt+48)
		for _, m := range s.m {
			w.op("VPSHUFB %s, %s, %[2]s", byteSwap, m)
		}
		w.op("VMOVDQU %d(R8), %s\n\tVMOVDQU %d(R8), %s", firstHalvesAt, s.abef, firstHalvesAt+16, s.cdgh)
	}
	w.pairedRounds()
	for i, s := range streams {
		w.op("VPADDD %d(R8), %s, %[2]s\n\tVPADDD %[3]d(R8), %[4]s, %[4]s", firstHalvesAt, s.abef, firstHalvesAt+16, s.cdgh)
		first, second := w.pairedDigest(s)
		w.op("VPALIGNR $%d, %s, %s, %[3]s", tailAt, first, second)
		w.op("MOVQ %d(SI), AX\n\tVMOVDQU %s, (DI)(AX*1)\n\tVMOVDQU %s, %d(DI)(AX*1)", i*joinBytes+nodeAt, first, second, tailAt)
	}
	w.op("RET")
}

func (w *writer) extendedFeatures() {
	w.WriteString("\n// func extendedFeatures() uint32\nTEXT ·extendedFeatures(SB), NOSPLIT, $0-4\n")
	w.op("MOVL $7, AX\n\tXORL CX, CX\n\tCPUID\n\tMOVL BX, ret+0(FP)\n\tRET")
}
