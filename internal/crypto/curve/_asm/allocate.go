package main

import (
	"fmt"
	"math"
	"slices"
	"strings"
)

// reuseDistance is how soon, in instructions, a value in memory must be needed
// again to earn a register instead of being a memory operand.
const reuseDistance = 8

// An allocator maps values to registers. When none is free it spills the
// value whose next use is furthest away.
type allocator struct {
	vectors [32]*value
	masks   [7]*value // K1 to K7.
	spills  []*value
	uses    map[*value][]int // The positions of each value's remaining uses.
	lines   []string
}

// allocate returns the assembly for code and the number of spill slots it needs.
func allocate(code []*instruction) (lines []string, spills int) {
	a := &allocator{uses: map[*value][]int{}}
	for position, in := range code {
		for _, v := range in.args {
			a.uses[v] = append(a.uses[v], position)
		}
	}
	for position, in := range code {
		a.assemble(position, in)
	}
	return a.lines, len(a.spills)
}

func (a *allocator) assemble(position int, in *instruction) {
	args, text := slices.Clone(in.args), in.text
	for _, v := range args {
		a.uses[v] = a.uses[v][1:]
	}
	last := len(args) - 1
	if in.commutes && !args[last].broadcast && !a.held(args[last-1]) && (a.held(args[last]) || a.nextUse(args[last-1]) > a.nextUse(args[last])) {
		args[last-1], args[last] = args[last], args[last-1]
	}
	for i, v := range args {
		switch {
		case in.inPlace && i == 0:
		case in.foldLast && i == last && !a.held(v) && (v.broadcast || a.nextUse(v)-position > reuseDistance):
			text = strings.ReplaceAll(text, fmt.Sprintf("{%d}", i), v.home)
			if v.broadcast {
				text = strings.Replace(text, " ", ".BCST ", 1)
			}
		default:
			if !a.held(v) {
				r := a.freeVector(args)
				a.copyTo(r, v)
				a.vectors[r] = v
			}
			text = a.name(text, fmt.Sprint(i), v)
		}
	}

	switch {
	case in.inPlace:
		r := slices.Index(a.vectors[:], args[0])
		if args[0] == nil || r < 0 || len(a.uses[args[0]]) > 0 {
			r = a.freeVector(args)
			a.copyTo(r, args[0])
		}
		a.vectors[r] = in.result
	case in.result == nil:
	case in.result.mask:
		a.masks[slices.Index(a.masks[:], nil)] = in.result
	default:
		a.release(a.vectors[:], args)
		a.vectors[a.freeVector(nil)] = in.result
	}
	// An argument's spill slot is freed only now: a spill that makes room for
	// the result runs before the instruction reads its memory operand.
	for _, places := range [][]*value{a.vectors[:], a.masks[:], a.spills} {
		a.release(places, args)
	}
	if in.result != nil {
		text = a.name(text, "r", in.result)
	}
	a.lines = append(a.lines, strings.Split(text, "; ")...)
}

func (a *allocator) held(v *value) bool { return v.mask || slices.Contains(a.vectors[:], v) }

func (a *allocator) nextUse(v *value) int {
	if len(a.uses[v]) == 0 {
		return math.MaxInt
	}
	return a.uses[v][0]
}

// name puts the register of v in place of the placeholder key.
func (a *allocator) name(text, key string, v *value) string {
	if v.mask {
		return strings.ReplaceAll(text, "{"+key+"}", fmt.Sprintf("K%d", 1+slices.Index(a.masks[:], v)))
	}
	r := slices.Index(a.vectors[:], v)
	return strings.NewReplacer(
		"{"+key+"}", fmt.Sprintf("Z%d", r), "{y"+key+"}", fmt.Sprintf("Y%d", r), "{x"+key+"}", fmt.Sprintf("X%d", r),
	).Replace(text)
}

func (a *allocator) printf(format string, args ...any) {
	a.lines = append(a.lines, fmt.Sprintf(format, args...))
}

// copyTo fills register r with v, or with zero if v is nil.
func (a *allocator) copyTo(r int, v *value) {
	switch {
	case v == nil:
		a.printf("VPXORQ Z%d, Z%[1]d, Z%[1]d", r)
	case a.held(v):
		a.printf("VMOVDQA64 Z%d, Z%d", slices.Index(a.vectors[:], v), r)
	case v.broadcast:
		a.printf("VPBROADCASTQ %s, Z%d", v.home, r)
	default:
		a.printf("VMOVDQU64 %s, Z%d", v.home, r)
	}
}

// freeVector returns an empty register, without disturbing the values in keep.
func (a *allocator) freeVector(keep []*value) int {
	victim := -1
	for r, v := range a.vectors {
		if v == nil {
			return r
		}
		if !slices.Contains(keep, v) && (victim < 0 || a.nextUse(v) > a.nextUse(a.vectors[victim])) {
			victim = r
		}
	}
	if v := a.vectors[victim]; v.home == "" {
		slot := slices.Index(a.spills, nil)
		if slot < 0 {
			slot, a.spills = len(a.spills), append(a.spills, nil)
		}
		a.spills[slot], v.home = v, fmt.Sprintf("%d(%s)", slot*vectorBytes, spillBase)
		a.printf("VMOVDQA64 Z%d, %s", victim, v.home)
	}
	a.vectors[victim] = nil
	return victim
}

// release frees the places of those values that have no use left.
func (a *allocator) release(places, values []*value) {
	for i, v := range places {
		if slices.Contains(values, v) && len(a.uses[v]) == 0 {
			places[i] = nil
		}
	}
}
