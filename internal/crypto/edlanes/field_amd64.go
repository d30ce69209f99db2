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

// spread is blend for one lane of some addends, which starts at first.
//
//go:noescape
func spread(to *addends, first *uint64, negative uint8)

// gather and scatter copy each lane of p from its bucket, and to it.
//
//go:noescape
func gather(p *points, buckets *[lanes]*bucket)

//go:noescape
func scatter(p *points, buckets *[lanes]*bucket)
