package commitment

import "slices"

// This file keeps an old state of a large shard in a sixteenth of the memory. A coarse
// version lacks the terms of the families, which are most of a thin one. A reader makes
// those of one group: the families that share a parent. That is a sixteenth of deriving them all.

// familyDepth returns the depth of the nodes just above the slots.
func (c *Checker) familyDepth() int { return len(c.lower) - 1 }

// coarsePoints returns how many of v's terms lie above its families.
func (v *version) coarsePoints(c *Checker) int { return 2 * c.nodesAbove(c.familyDepth(), v.span) }

func (v *version) isCoarse(c *Checker) bool { return len(v.upper) == v.coarsePoints(c) }

// coarsened returns v without its families' terms. It returns nil if they are all in one
// group, or if v is coarse already.
func (v *version) coarsened(c *Checker) *version {
	if c.familyDepth() < 2 || !c.hasSiblings(c.familyDepth()-1, v.span) || v.isCoarse(c) {
		return nil
	}
	return &version{seq: v.seq, span: v.span, upper: slices.Clone(v.upper[:v.coarsePoints(c)])}
}

// refined returns a thin version that is good for the group of one slot of a coarse one.
// As with a leaf, the values are right if their U's add up to their parent's.
func (p *Prover) refined(v *version, values Vector, slot int) (*version, error) {
	c := p.slice.checker
	depth := c.familyDepth()
	group, width := slot/c.under(depth-1), c.under(depth-1)
	fine := c.newVersion(v.seq, v.span)
	copy(fine.upper, v.upper)
	b, d := batches.Get(), diffWithin(Vector{}, values, group*width, min((group+1)*width, v.span))
	bases, keys, err := b.leanColumns(p.slice, d.slots, 1)
	if err != nil {
		return nil, err
	}
	families := fine.level(c, depth)
	for lo, hi := range runs(d.slots, c.familySlots()) {
		family := int(d.slots[lo]) / c.familySlots()
		b.move(&families.u[family], bases[lo:hi], d.deltas[lo:hi])
		b.move(&families.p[family], keys[lo:hi], d.deltas[lo:hi])
	}
	b.run()
	batches.Put(b)
	if !addsUp(families.siblings(slot/c.familySlots(), c.lower[depth-1].radix).u, &v.level(c, depth-1).u[group]) {
		return nil, ErrMismatch
	}
	return fine, nil
}
