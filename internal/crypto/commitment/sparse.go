package commitment

import "slices"

// This file keeps an old state of a large shard with few writes in a seventh of the memory. A sparse version is
// a coarse one that still has the terms of the families which the next state changed. A reader
// gathers those of one group from it and from the later versions (journal/full-shards.md).

// replacedFamilies are the terms that a sparse version does not share with the next.
type replacedFamilies struct {
	numbers []uint32 // ascending
	points  []Point  // for each its U and its P
}

const replacedFamilyBytes = 4 + 2*pointBytes

// sparse returns v as a sparse version, or nil if that would be no smaller than a packed one.
// Both versions have passed their checks.
func (v *version) sparse(c *Checker, next *version) *version {
	if !v.hasGroups(c) || len(next.upper) != len(v.upper) {
		return nil
	}
	own, later := v.level(c, c.familyDepth()), next.level(c, c.familyDepth())
	var room [256]uint32
	numbers := room[:0]
	for i := range own.u {
		if own.u[i] != later.u[i] { // A U commits to the values, and they give the P.
			numbers = append(numbers, uint32(i))
		}
	}
	if len(numbers) > len(own.u)/2 {
		return nil
	}
	sparse := v.coarsened(c)
	sparse.replaced = &replacedFamilies{slices.Clone(numbers), make([]Point, 0, 2*len(numbers))}
	for _, i := range numbers {
		sparse.replaced.points = append(sparse.replaced.points, own.u[i], own.p[i])
	}
	return sparse
}

// gatherGroup gives the families of a group their terms in the sparse version v, unless a version that is needed for
// that has gone. It may give them those of other states, and so the caller adds up their U's.
func (p *Prover) gatherGroup(v *version, group int, families terms) bool {
	c, all := p.slice.checker, *p.versions.Load()
	first := group * c.lower[c.familyDepth()-1].radix
	wanted := uint64(1)<<len(families.u) - 1
	take := func(i int, u, p *Point) {
		if wanted>>i&1 == 1 {
			families.u[i], families.p[i], wanted = *u, *p, wanted&^(1<<i)
		}
	}
	at, _ := search(all, v.seq)
	for ; at < len(all) && wanted != 0; at++ {
		switch later := all[at].version; {
		case !later.checked.Load():
		case later.replaced != nil:
			r := later.replaced
			i, _ := slices.BinarySearch(r.numbers, uint32(first))
			for ; i < len(r.numbers) && int(r.numbers[i]) < first+len(families.u); i++ {
				take(int(r.numbers[i])-first, &r.points[2*i], &r.points[2*i+1])
			}
		default:
			rest := later.group(c, group)
			for i := range min(len(rest.u), len(families.u)) {
				take(i, &rest.u[i], &rest.p[i])
			}
			return wanted == 0
		}
	}
	return wanted == 0
}

// group returns the terms of one group's families, or none unless v has them all.
func (v *version) group(c *Checker, group int) terms {
	radix := c.lower[c.familyDepth()-1].radix
	switch {
	case group*c.under(c.familyDepth()-1) >= v.span:
	case !v.isCoarse(c):
		return v.level(c, c.familyDepth()).siblings(group*radix, radix)
	case v.groups != nil:
		return v.groups[group].unpack()
	}
	return terms{}
}
