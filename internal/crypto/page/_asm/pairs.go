package main

// This file has what the kernels with the SHA extensions share, and the one for messages of any length.

const spare, byteSwap = "X13", "X14" // X0 is the rounds' input, and Go wants X15 to stay zero.

// A stream is the registers of one message.
type stream struct {
	abef, cdgh string
	m          [4]string
}

var streams = [2]stream{{"X1", "X2", [4]string{"X3", "X4", "X5", "X6"}}, {"X7", "X8", [4]string{"X9", "X10", "X11", "X12"}}}

// pairedRounds runs the 64 rounds of both streams.
func (w *writer) pairedRounds() {
	for i := range 16 {
		for _, s := range streams {
			m := func(ahead int) string { return s.m[(i+ahead)%4] }
			w.op("VPADDD %d(R8), %s, X0\n\tSHA256RNDS2 X0, %s, %s", 16*i, m(0), s.abef, s.cdgh)
			w.op("VPSHUFD $0x0e, X0, X0\n\tSHA256RNDS2 X0, %s, %s", s.cdgh, s.abef)
			if i < 12 {
				w.op("SHA256MSG1 %s, %s\n\tVPALIGNR $4, %s, %s, %s", m(1), m(0), m(2), m(3), spare)
				w.op("VPADDD %s, %s, %[2]s\n\tSHA256MSG2 %s, %[2]s", spare, m(0), m(3))
			}
		}
	}
}

// pairedDigest turns a stream's state into the two halves of its hash.
func (w *writer) pairedDigest(s stream) (first, second string) {
	for _, r := range []string{s.abef, s.cdgh} {
		w.op("VPSHUFD $0x1b, %s, %[1]s\n\tVPSHUFB %[2]s, %[1]s, %[1]s", r, byteSwap)
	}
	w.op("VPUNPCKLQDQ %s, %s, %s\n\tVPUNPCKHQDQ %[1]s, %[2]s, %[4]s", s.cdgh, s.abef, s.m[0], s.m[1])
	return s.m[0], s.m[1]
}

func (w *writer) streamTwo() {
	const streamBytes, sumAt, nextAt = 72, 32, 64 // as in ../pairs.go
	next := [2]string{"AX", "BX"}
	w.WriteString("\n// func streamTwo(s *[2]stream, length int)\nTEXT ·streamTwo(SB), NOSPLIT, $0-16\n")
	w.op("MOVQ s+0(FP), DI\n\tMOVQ length+8(FP), DX\n\tLEAQ constants<>(SB), R8\n\tXORL CX, CX")
	w.op("VMOVDQU %d(R8), %s", byteSwapAt, byteSwap)
	for i, s := range streams {
		at := i * streamBytes
		w.op("MOVQ %d(DI), %s\n\tVMOVDQU %d(DI), %s\n\tVMOVDQU %d(DI), %s", at+nextAt, next[i], at, s.abef, at+16, s.cdgh)
	}
	w.WriteString("\nblock:\n")
	for i, s := range streams {
		for k, m := range s.m {
			w.op("VMOVDQU %d(%s)(CX*1), %s\n\tVPSHUFB %s, %[3]s, %[3]s", 16*k, next[i], m, byteSwap)
		}
	}
	w.pairedRounds()
	for i, s := range streams {
		for half, r := range []string{s.abef, s.cdgh} {
			w.op("VPADDD %d(DI), %s, %[2]s\n\tVMOVDQU %[2]s, %[1]d(DI)", i*streamBytes+16*half, r)
		}
	}
	w.op("ADDQ $64, CX\n\tCMPQ CX, DX\n\tJB block")
	for i, s := range streams {
		first, second := w.pairedDigest(s)
		w.op("VMOVDQU %s, %d(DI)\n\tVMOVDQU %s, %d(DI)", first, i*streamBytes+sumAt, second, i*streamBytes+sumAt+16)
	}
	w.op("RET")
}
