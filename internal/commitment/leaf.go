package commitment

import (
	"math"
	"sync"
	"sync/atomic"
)

// keepAfter is how many leaves a thin version's readers make before it keeps them.
// Few old epochs are read twice, but an export reads every page of one.
const keepAfter = 6

// madeLeaves are those that a version's readers made for its bare families.
type madeLeaves struct {
	families []atomic.Pointer[madeLeaf]
	count    atomic.Int32
}

// A madeLeaf is computed by the first of its readers, for all of them.
type madeLeaf struct {
	once   sync.Once
	values []Scalar // what it was made from
	terms  []Point
	err    error
}

// leafFor returns the terms of a slot's family in v, whose values the caller holds.
func (p *Prover) leafFor(v *version, values Vector, slot int) ([]Point, error) {
	radix := p.slice.checker.familySlots()
	family := slot / radix
	if v.live != nil {
		if leaf := v.live.leaves[family]; leaf != nil {
			return leaf, nil
		}
		p.wanted[family].Store(true)
	}
	made := p.madeLeaves(v)
	if made == nil {
		return p.makeLeaf(v, values, family)
	}
	cell := &made.families[family]
	if cell.Load() == nil && cell.CompareAndSwap(nil, new(madeLeaf)) {
		made.count.Add(1)
	}
	leaf := cell.Load()
	if leaf != nil {
		leaf.once.Do(func() {
			for t := range radix {
				leaf.values = append(leaf.values, values.Get(uint32(family*radix+t)))
			}
			leaf.terms, leaf.err = p.makeLeaf(v, values, family)
		})
		if leaf.err == nil && leaf.values[slot%radix] == values.Get(uint32(slot)) {
			return leaf.terms, nil
		}
		// The fault may have been that reader's alone.
		if leaf.err != nil && cell.CompareAndSwap(leaf, nil) {
			made.count.Add(-1)
		}
	}
	return p.makeLeaf(v, values, family)
}

// madeLeaves returns where v keeps the leaves that its readers make, or nil if it
// keeps none. Of a Prover's thin versions only the last to be much read does.
func (p *Prover) madeLeaves(v *version) *madeLeaves {
	if made := v.made.Load(); made != nil || v.live == nil && v.derived.Add(1) <= keepAfter {
		return made
	}
	made := &madeLeaves{families: make([]atomic.Pointer[madeLeaf], ceilDiv(v.span, p.slice.checker.familySlots()))}
	if v.made.CompareAndSwap(nil, made) && v.live == nil {
		p.change(func(all []entry) []entry {
			if i, found := search(all, p.muchRead); found && all[i].version != v {
				all[i].version.made.Store(nil)
				all[i].version.derived.Store(0)
			}
			p.muchRead = v.seq
			return all
		})
	}
	return v.made.Load()
}

// makeLeaf multiplies a family's values by keys that were checked. The values are
// right if their U's add up to their parent's, which was checked too. Slots that
// have not changed since take their terms from the newest version.
func (p *Prover) makeLeaf(v *version, values Vector, family int) ([]Point, error) {
	c := p.slice.checker
	radix := c.familySlots()
	leaf := make([]Point, 2*radix)
	var known Vector
	if newest := p.nearest(math.MaxUint64); newest != nil && family < len(newest.live.leaves) && newest.live.leaves[family] != nil {
		known = newest.live.values
		copy(leaf, newest.live.leaves[family])
	}
	b := batches.Get().(*batch)
	d, err := b.keyed(p.slice, diffWithin(known, values, family*radix, (family+1)*radix))
	if err != nil {
		return nil, err
	}
	b.moveLeaf(leaf, &d, 0, len(d.slots))
	b.run()
	var parent Point
	b.total(&parent, split(leaf).u)
	b.run()
	batches.Put(b)
	if parent != v.level(c, len(c.lower)-1).u[family] {
		return nil, ErrMismatch
	}
	return leaf, nil
}

// moveLeaf arranges for the slots of d from lo up to hi to move their leaf.
func (b *batch) moveLeaf(leaf []Point, d *keyedDifference, lo, hi int) {
	t, keys := split(leaf), d.lastKey()
	for i := lo; i < hi; i++ {
		digit := int(d.slots[i]) % len(t.u)
		b.move(&t.u[digit], d.bases[i:i+1], d.deltas[i:i+1])
		b.move(&t.p[digit], keys[i:i+1], d.deltas[i:i+1])
	}
}
