//go:build !purego

package page

import "golang.org/x/sys/cpu"

//go:generate go run -C _asm . ../lanes_amd64.s

var haveLanes = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL

// Package cpu does not report the SHA extensions. A processor with AVX2 has the leaf that does.
var haveSHA = cpu.X86.HasAVX2 && extendedFeatures()>>29&1 != 0

// extendedFeatures returns EBX of CPUID's leaf 7.
func extendedFeatures() uint32

// sumLanes sets sums[i] to the SHA-256 of the padded message in the first
// blocks[i] blocks of in[i].
//
//go:noescape
func sumLanes(sums *[lanes][32]byte, in *[lanes][laneBytes]byte, blocks *[lanes]uint32)

// joinLanes does sixteen joins in the Tree that starts at t.
//
//go:noescape
func joinLanes(t *Hash, joins *[lanes]join)

// joinTwo is joinLanes for two, with the SHA extensions.
//
//go:noescape
func joinTwo(t *Hash, joins *[2]join)

// streamTwo hashes some whole blocks of two messages, and sets the sums that they would have if they ended there.
//
//go:noescape
func streamTwo(s *[2]stream, length int)

// streamLanes hashes a block of each busy lane's message, again and again until some have ended, and
// sets the sums of those. Fresh lanes are at their first block. Each argument has a bit for each lane.
//
//go:noescape
func streamLanes(s *laneStreams, fresh, busy uint16) (ended uint16)
