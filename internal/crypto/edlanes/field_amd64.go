//go:build !purego

package edlanes

import "golang.org/x/sys/cpu"

//go:generate go run -C _asm . ../field_amd64.s

var haveLanes = cpu.X86.HasAVX512IFMA && cpu.X86.HasAVX512DQ

// In mul and addSub an output may be one of the inputs.

//go:noescape
func mul(product, a, b *elements)

//go:noescape
func addSub(sum, difference, a, b *elements)

// blend gives the lanes of to that are in chosen[i] those of from[i], and then negates
// the ones in negative.
//
//go:noescape
func blend(to *addends, from *[maxDigit + 1]addends, chosen *[maxDigit + 1]uint8, negative uint8)
