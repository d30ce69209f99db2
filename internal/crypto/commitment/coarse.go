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

func (v *version) hasGroups(c *Checker) bool {
	return c.familyDepth() >= 2 && c.hasSiblings(c.familyDepth()-1, v.span)
}

// coarsened returns v without its families' terms. It returns nil if they are all in one
// group, or if v has none already.
func (v *version) coarsened(c *Checker) *version {
	if !v.hasGroups(c) || v.isCoarse(c) && v.groups == nil && v.replaced == nil {
		return nil
	}
	return v.with(slices.Clone(v.upper[:v.coarsePoints(c)]))
}

// groupTerms returns the terms of the families in one slot's group of a coarse version. As
// with a leaf, the values are right if their U's add up to their parent's.
func (p *Prover) groupTerms(v *version, values Vector, slot int) (terms, error) {
	c := p.slice.checker
	depth := c.familyDepth()
	group, width := slot/c.under(depth-1), c.under(depth-1)
	first, end := group*width, min((group+1)*width, v.span)
	name, count := nodeName{p.slice.shard, depth - 1, group, v.level(c, depth-1).u[group]}, ceilDiv(end-first, c.familySlots())
	if made := p.budget.remade.get(name); made != nil && len(made.terms) == 2*count {
		return split(made.terms), nil
	}
	if unpacked := v.group(c, group); len(unpacked.u) > 0 {
		return unpacked, nil
	}
	points := make([]Point, 2*count)
	families := split(points)
	if v.replaced != nil && p.gatherGroup(v, group, families) && addsUp(families.u, &name.u) {
		return families, nil
	}
	clear(points)
	b, d := batches.Get(), diffWithin(Vector{}, values, first, end)
	bases, keys, err := b.leanColumns(p.slice, d.slots, 1)
	if err != nil {
		return terms{}, err
	}
	for lo, hi := range runs(d.slots, c.familySlots()) {
		family := (int(d.slots[lo]) - first) / c.familySlots()
		b.move(&families.u[family], bases[lo:hi], d.deltas[lo:hi])
		b.move(&families.p[family], keys[lo:hi], d.deltas[lo:hi])
	}
	b.run()
	batches.Put(b)
	if !addsUp(families.u, &name.u) {
		return terms{}, ErrMismatch
	}
	p.budget.keepRemade(name, &keptLeaf{terms: points})
	return families, nil
}
