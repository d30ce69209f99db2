package main

import (
	"cmp"
	"slices"
)

// The model is a Zen 5 core: four vector pipes, of which two multiply and two
// shift or shuffle.
const issueWidth = 4

var unitWidth = map[unit]int{anyUnit: 4, multiplier: 2, shifter: 2, memory: 2}

// lookahead bounds how far an instruction may run ahead of more urgent ones.
// A larger one fills more idle cycles and spills more registers.
const lookahead = 40

// schedule orders code by simulating the core. Each cycle issues the ready
// instructions with the longest chains of latency still hanging on them.
func schedule(code []*instruction) []*instruction {
	chain := map[*instruction]int{}
	for _, in := range slices.Backward(code) {
		chain[in] += in.latency
		for _, need := range in.needs() {
			chain[need] = max(chain[need], chain[in])
		}
	}
	waiting := slices.Clone(code)
	slices.SortStableFunc(waiting, func(a, b *instruction) int {
		return cmp.Or(cmp.Compare(a.stage, b.stage), cmp.Compare(chain[b], chain[a]))
	})

	var ordered []*instruction
	doneAt := map[*instruction]int{}
	for cycle := 0; len(waiting) > 0; cycle++ {
		pending := func(in *instruction) bool {
			at, issued := doneAt[in]
			return !issued || at > cycle
		}
		busy, issued := map[unit]int{}, 0
		for i := 0; i < min(len(waiting), lookahead) && issued < issueWidth; i++ {
			in := waiting[i]
			if busy[in.unit] == unitWidth[in.unit] || slices.ContainsFunc(in.needs(), pending) {
				continue
			}
			busy[in.unit]++
			issued++
			doneAt[in] = cycle + in.latency
			ordered = append(ordered, in)
			waiting = slices.Delete(waiting, i, i+1)
			i--
		}
	}
	return ordered
}
