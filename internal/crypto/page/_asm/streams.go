package main

// This file has the kernel that hashes messages of any length where they lie.

// These follow laneStreams in ../sumall.go.
const (
	startsAt  = 8 * 4 * lanes
	lengthsAt = startsAt + 8*lanes
	hashedAt  = lengthsAt + 4*lanes
	takenAt   = hashedAt + 4*lanes
	sumsAt    = takenAt + 4*lanes
)

func (w *writer) constant(value uint32) string {
	r := w.take()
	w.op("MOVL $%#x, AX\n\tVPBROADCASTD AX, %s", value, r)
	return r
}

// streamLanes masks each load to what is left of its message, and pads in the registers.
func (w *writer) streamLanes() {
	w.WriteString("\n// func streamLanes(s *laneStreams, fresh, busy uint16) (ended uint16)\nTEXT ·streamLanes(SB), NOSPLIT, $0-18\n")
	const fresh, busy, ended = "K2", "K3", "K4"
	w.op("MOVQ s+0(FP), DI\n\tLEAQ constants<>(SB), R8\n\tMOVQ $-1, R9")
	w.op("MOVWLZX fresh+8(FP), AX\n\tKMOVW AX, %s\n\tMOVWLZX busy+10(FP), AX\n\tKMOVW AX, %s", fresh, busy)

	w.WriteString("\nblock:\n")
	left, hashed, taken, blockBytes := w.take(), w.take(), w.constant(0), w.constant(64)
	w.op("VMOVDQU32 %d(DI), %s\n\tVMOVDQU32 %d(DI), %s\n\tVPSUBD %[4]s, %[2]s, %[2]s", lengthsAt, left, hashedAt, hashed)
	w.op("VPMAXSD %s, %s, %[2]s\n\tVPMINSD %s, %[2]s, %[2]s\n\tVMOVDQU32 %[2]s, %[4]d(DI)", left, taken, blockBytes, takenAt)
	var rows [lanes]string
	for i := range rows {
		rows[i] = w.take()
		w.op("MOVL %d(DI), AX\n\tBZHIQ AX, R9, AX\n\tKMOVQ AX, K1", takenAt+4*i)
		w.op("MOVQ %d(DI), SI\n\tMOVL %d(DI), BX", startsAt+8*i, hashedAt+4*i)
		w.op("VMOVDQU8.Z (SI)(BX*1), K1, %s\n\tVPSHUFB %d(R8), %[1]s, %[1]s", rows[i], byteSwapAt)
		w.op("PREFETCHT0 128(SI)(BX*1)")
	}
	w.op("VPADDD %s, %s, %s, %[2]s\n\tVMOVDQU32 %[2]s, %[4]d(DI)", blockBytes, hashed, busy, hashedAt)
	w.release(hashed, taken, blockBytes)
	m := w.transpose(rows)
	w.padStreams(m, left, busy, ended)

	var state [8]string
	for i := range state {
		state[i] = w.take()
		w.op("VMOVDQU32 %d(DI), %s\n\tVPBROADCASTD %d(R8), %s, %[2]s\n\tVMOVDQU32 %[2]s, %[1]d(DI)", 64*i, state[i], firstStateAt+4*i, fresh)
	}
	state = w.rounds(state, m)
	for i, r := range state {
		w.op("VPADDD %d(DI), %s, %[2]s\n\tVMOVDQU32 %[2]s, %[1]d(DI)", 64*i, r)
	}
	w.op("KXORW %s, %[1]s, %[1]s\n\tKORTESTW %s, %[2]s\n\tJZ block", fresh, ended)

	for i, r := range w.digests(state) {
		w.op("VMOVDQU32 Y%s, %d(DI)\n\tVEXTRACTI64X4 $1, Z%[1]s, %[3]d(DI)", r[1:], sumsAt+32*i, sumsAt+32*(i+8))
	}
	w.op("KMOVW %s, AX\n\tMOVW AX, ended+16(FP)\n\tVZEROUPPER\n\tRET", ended)
}

// padStreams adds SHA-256's padding to the words m of one block, given how many bytes each message
// had left before it, which is below zero if only its length is. It marks the busy lanes that end.
func (w *writer) padStreams(m [lanes]string, left, busy, ended string) {
	most, shift, mark, minusOne := w.constant(64-8), w.constant(3), w.constant(1<<31), w.constant(1<<32-1)
	w.op("VPCMPD $1, %s, %s, %s, %s", most, left, busy, ended)
	w.op("VPANDD %s, %s, %[2]s\n\tVPSLLD $3, %[2]s, %[2]s\n\tVPSRLVD %[2]s, %s, %[3]s\n\tVPSRAD $2, %[1]s, %[1]s", left, shift, mark)
	for _, word := range m {
		w.op("VPTESTNMD %s, %[1]s, K1\n\tVPORD %s, %s, K1, %[3]s\n\tVPADDD %s, %[1]s, %[1]s", left, mark, word, minusOne)
	}
	w.op("VPSLLD $3, %d(DI), %s, %s", lengthsAt, ended, m[lanes-1])
	w.release(left, most, shift, mark, minusOne)
}
