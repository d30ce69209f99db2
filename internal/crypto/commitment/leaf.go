package commitment

import (
	"math"
	"slices"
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
	family int
	once   sync.Once
	good   atomic.Bool // the fields below are set
	values Vector      // what it was made from, which is vouched for in this family only
	terms  []Point
}

// leafFor returns the terms of a slot's family in v, whose values the caller holds.
func (p *Prover) leafFor(v *version, values Vector, slot int) ([]Point, error) {
	family := slot / p.slice.checker.familySlots()
	if v.live != nil && v.live.leaves[family] != nil {
		return v.live.leaves[family], nil
	}
	made := p.madeLeaves(v)
	if made == nil {
		return p.makeLeaf(v, values, family)
	}
	cell := &made.families[family]
	if cell.Load() == nil && cell.CompareAndSwap(nil, &madeLeaf{family: family}) {
		made.count.Add(1)
	}
	leaf := cell.Load()
	leaf.once.Do(func() {
		if terms, err := p.makeLeaf(v, values, family); err == nil {
			leaf.values, leaf.terms = values, terms
			leaf.good.Store(true)
		}
	})
	if leaf.good.Load() && leaf.values.Get(uint32(slot)) == values.Get(uint32(slot)) {
		return leaf.terms, nil
	}
	// The fault may have been the first reader's alone, so each finds out for itself.
	return p.makeLeaf(v, values, family)
}

// toAdopt returns the leaves that readers of live versions have made for families
// that are bare in v, the newest first.
func (p *Prover) toAdopt(v *version) (leaves []*madeLeaf) {
	if v == nil || !slices.ContainsFunc(v.live.leaves, func(leaf []Point) bool { return leaf == nil }) {
		return nil
	}
	for _, e := range slices.Backward(*p.versions.Load()) {
		if !e.isLive {
			break
		}
		made := e.version.made.Load()
		for family := 0; made != nil && family < min(len(made.families), len(v.live.leaves)); family++ {
			if leaf := made.families[family].Load(); leaf != nil && leaf.good.Load() && v.live.leaves[family] == nil {
				leaves = append(leaves, leaf)
			}
		}
	}
	return leaves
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
	b := batches.Get().(*sumSet)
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
func (b *sumSet) moveLeaf(leaf []Point, d *keyedDifference, lo, hi int) {
	t, keys := split(leaf), d.lastKey()
	for i := lo; i < hi; i++ {
		digit := int(d.slots[i]) % len(t.u)
		b.move(&t.u[digit], d.bases[i:i+1], d.deltas[i:i+1])
		b.move(&t.p[digit], keys[i:i+1], d.deltas[i:i+1])
	}
}
