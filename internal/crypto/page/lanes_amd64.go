//go:build !purego

package page

import "golang.org/x/sys/cpu"

//go:generate go run -C _asm . ../lanes_amd64.s

var haveLanes = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL

// sumLanes sets sums[i] to the SHA-256 of the padded message in the first
// blocks[i] blocks of in[i].
//
//go:noescape
func sumLanes(sums *[lanes][32]byte, in *[lanes][laneBytes]byte, blocks *[lanes]uint32)
