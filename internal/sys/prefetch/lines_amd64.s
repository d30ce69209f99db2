//go:build !purego

#include "textflag.h"

#define LINE_BYTES 64

// func lines(start unsafe.Pointer, bytes uintptr)
TEXT ·lines(SB), NOSPLIT, $0-16
	MOVQ start+0(FP), AX
	MOVQ bytes+8(FP), BX
	ADDQ AX, BX
	ANDQ $-LINE_BYTES, AX

next:
	PREFETCHT0 (AX)
	ADDQ       $LINE_BYTES, AX
	CMPQ       AX, BX
	JB         next
	RET
