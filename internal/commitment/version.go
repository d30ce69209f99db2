package commitment

import (
	"sync"
	"sync/atomic"
)

// A version holds the opening terms of one state of a shard. Its terms do not
// change once they have been checked.
//
// The nodes of the shard's tree have depths: 0 for the shard itself, down to
// the number of lower levels for slots. Every version has the terms of the
// nodes above the slots, which at radix 16 are a sixteenth of all. A full
// version has the slots' too; a thin one derives those from values when read.
// All terms are multiplied by the lower levels' scale.
type version struct {
	seq  uint64
	span int // no slot from here on was ever used
	// upper holds each depth in turn, from 0, in the layout that split reads.
	upper []Point
	full  *fullTerms // nil if thin
	// derived counts the openings that were made while thin.
	derived atomic.Int32
}

// fullTerms are what a version loses when it is thinned.
type fullTerms struct {
	values Vector
	report []Point // Report.Terms
	// leaves hold the slots' terms, a family of siblings in each, in the layout
	// that split reads. Versions share those that are equal.
	leaves    [][]Point
	ownLeaves int // how many this version made

	reading  sync.Once // makes the three caches
	shares   []atomic.Pointer[share]
	openings []atomic.Pointer[cachedOpening]
	opened   atomic.Int32 // how many openings are cached

	families       []atomic.Pointer[familyShares]
	familiesOpened atomic.Int32
}

// familyShares are computed by the first reader of any of their slots.
type familyShares struct {
	once   sync.Once
	shares []share
}

// A cachedOpening is computed by the first of its readers, for all of them.
type cachedOpening struct {
	once sync.Once
	Opening
}

// under returns how many slots lie under a node of the given depth.
func (c *Checker) under(depth int) int {
	if depth == 0 {
		return c.slots()
	}
	return c.lower[depth-1].under
}

// familySlots returns how many slots share a parent.
func (c *Checker) familySlots() int { return c.lower[len(c.lower)-1].radix }

// hasSiblings reports whether the first span slots lie under several nodes of the
// given depth. If not, no opening needs that depth's P, and it is not kept.
func (c *Checker) hasSiblings(depth, span int) bool { return span > c.under(depth) }

// nodesAbove returns how many nodes cover span slots at the depths less than depth.
func (c *Checker) nodesAbove(depth, span int) (n int) {
	for d := range depth {
		n += ceilDiv(span, c.under(d))
	}
	return n
}

// newVersion returns a version whose terms are all the identity.
func (c *Checker) newVersion(seq uint64, span int) *version {
	return &version{seq: seq, span: span, upper: make([]Point, 2*c.nodesAbove(len(c.lower), span))}
}

// data returns D_s. The shard's own node has no P, so D_s is kept in its place.
func (v *version) data() Point { return v.upper[1] }

// level returns the terms of a depth above the slots.
func (v *version) level(c *Checker, depth int) terms {
	return split(v.upper[2*c.nodesAbove(depth, v.span) : 2*c.nodesAbove(depth+1, v.span)])
}

// term returns where a node's U and P are kept.
func (v *version) term(c *Checker, depth, node int) (u, p *Point) {
	if depth < len(c.lower) {
		t := v.level(c, depth)
		return &t.u[node], &t.p[node]
	}
	radix := c.familySlots()
	t := split(v.full.leaves[node/radix])
	return &t.u[node%radix], &t.p[node%radix]
}

func (v *version) thinned() *version { return &version{seq: v.seq, span: v.span, upper: v.upper} }
