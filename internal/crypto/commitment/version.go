package commitment

import (
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/sys/prefetch"
)

// A version holds the opening terms of one state of a shard. Its terms do not
// change once a Prover holds it.
//
// The nodes of the shard's tree have depths: 0 for the shard itself, down to
// the number of lower levels for slots. Slots that share a parent are a family.
// Every version has the terms of the nodes above the slots, which at radix 16
// are a sixteenth of all, and that is all that a thin version has. A live one
// can be moved to other states, and has a leaf for each family that is read: the
// terms of its slots. A family without one is bare, and a reader makes its leaf.
type version struct {
	seq  uint64
	span int // no slot from here on was ever used
	// upper holds each depth in turn, from 0, in the layout that split reads.
	upper    []Point
	groups   []packedGroup     // nil unless packed
	replaced *replacedFamilies // nil unless sparse
	live     *liveTerms        // nil if thin
	made     atomic.Pointer[madeLeaves]
	shares   *shareCache // nil unless it is live or a recent copy

	sentReport []Point // the Report.Terms that came with a copy, unchecked

	copied  bool        // another replica computed it
	checked atomic.Bool // readers may use it (R15)
	given   atomic.Bool // a Copy has been made of it, or of the version that it is a part of
}

// liveTerms are what a version loses when it is thinned.
type liveTerms struct {
	values Vector
	report []Point // Report.Terms, or nil if nobody asked for them
	// leaves has the layout that split reads, or nil, for each family. Versions
	// share those that are equal.
	leaves    [][]Point
	ownLeaves int // how many this version made
}

func (l *liveTerms) heldLeaves() (n int) {
	for _, leaf := range l.leaves {
		if leaf != nil {
			n++
		}
	}
	return n
}

// appendChanged appends the slots of l's families that have other values in other. It has their
// terms brought into the processor's cache.
func (l *liveTerms) appendChanged(slots []uint32, other *liveTerms, radix int) []uint32 {
	for slot := range other.values.Diff(l.values) {
		if family := int(slot) / radix; family < len(l.leaves) {
			if slots = append(slots, slot); l.leaves[family] != nil {
				t := split(l.leaves[family])
				prefetch.Value(&t.u[int(slot)%radix])
				prefetch.Value(&t.p[int(slot)%radix])
			}
		}
	}
	return slots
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

// levelsWithSiblings counts the depths above the slots that keep their P.
func (c *Checker) levelsWithSiblings(span int) (n int) {
	for depth := len(c.lower) - 1; c.hasSiblings(depth, span); depth-- {
		n++
	}
	return n
}

// nodesAbove returns how many nodes cover span slots at the depths less than depth.
func (c *Checker) nodesAbove(depth, span int) (n int) {
	for d := range depth {
		n += ceilDiv(span, c.under(d))
	}
	return n
}

// newVersion returns a thin version whose terms are all the identity.
func (c *Checker) newVersion(seq uint64, span int) *version {
	return &version{seq: seq, span: span, upper: make([]Point, 2*c.nodesAbove(len(c.lower), span))}
}

// checkValue compares a reader's value of a slot with v's. A thin version has no
// values, and checks a family's when it makes its leaf.
func (v *version) checkValue(values Vector, slot int) error {
	value := values.Get(uint32(slot))
	if slot >= v.span || value.IsZero() || v.live != nil && v.live.values.Get(uint32(slot)) != value {
		return ErrMismatch
	}
	return nil
}

// data returns D_s.
func (v *version) data() Point { return v.upper[0] }

// level returns the terms of a depth above the slots.
func (v *version) level(c *Checker, depth int) terms {
	return split(v.upper[2*c.nodesAbove(depth, v.span) : 2*c.nodesAbove(depth+1, v.span)])
}

// depths returns how many depths above the slots v has terms of.
func (v *version) depths(c *Checker) int {
	if v.isCoarse(c) {
		return c.familyDepth()
	}
	return len(c.lower)
}

func (v *version) thinned() *version { return v.with(v.upper) }

// with returns a version that has only the given terms of v.
func (v *version) with(upper []Point) *version {
	part := &version{seq: v.seq, span: v.span, upper: upper, copied: v.copied}
	part.given.Store(v.given.Load())
	part.checked.Store(v.checked.Load())
	return part
}
