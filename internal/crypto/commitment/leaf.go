package commitment

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/crypto/curve"
)

// madeLeaves are those that a live version's readers made for its bare families.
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
	c := p.slice.checker
	family := slot / c.familySlots()
	total := &v.level(c, c.familyDepth()).u[family]
	if v.live == nil {
		return p.makeLeaf(v, values, family, total)
	}
	if leaf := v.live.leaves[family]; leaf != nil {
		return leaf, nil
	}
	if v.made.Load() == nil {
		v.made.CompareAndSwap(nil, &madeLeaves{families: make([]atomic.Pointer[madeLeaf], len(v.live.leaves))})
	}
	made := v.made.Load()
	cell := &made.families[family]
	if cell.Load() == nil && cell.CompareAndSwap(nil, &madeLeaf{family: family}) {
		made.count.Add(1)
	}
	leaf := cell.Load()
	leaf.once.Do(func() {
		if terms, err := p.makeLeaf(v, v.live.values, family, total); err == nil {
			leaf.values, leaf.terms = v.live.values, terms
			leaf.good.Store(true)
		}
	})
	if !leaf.good.Load() {
		// The fault may have passed, so each reader finds out for itself.
		return p.makeLeaf(v, v.live.values, family, total)
	}
	return leaf.terms, nil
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

// makeLeaf gathers a family's terms from wherever the Prover still has them for
// these values, and multiplies the other values by their keys. The values are
// right if their U's add up to the family's total, which was checked.
func (p *Prover) makeLeaf(v *version, values Vector, family int, total *Point) ([]Point, error) {
	c, kept := p.slice.checker, p.keptLeaf(family)
	if kept.fits(values, family, total) {
		return kept.terms, nil
	}
	name := nodeName{p.slice.shard, c.familyDepth(), family, *total}
	if made := p.budget.remade.get(name); made.fits(values, family, total) {
		return made.terms, nil
	}
	g := newGathering(values, family, c.familySlots())
	g.takeKept(kept)
	g.search(*p.versions.Load(), v.seq)
	missing := g.missing()
	if len(missing.slots) > 0 {
		b := batches.Get()
		if err := b.fillLeaf(g.leaf, p.slice, missing); err != nil {
			return nil, err
		}
		b.run()
		batches.Put(b)
	}
	if !addsUp(split(g.leaf).u, total) {
		return nil, ErrMismatch
	}
	if v.copied {
		p.keepLeaf(v.seq, family, &g, total)
	}
	if v.live == nil && len(missing.slots) > 0 {
		p.budget.keepRemade(name, g.kept(v.seq, total))
	}
	return g.leaf, nil
}

// fillLeaf arranges for some slots of a leaf to get the terms of their values.
func (b *sumSet) fillLeaf(leaf []Point, s *Slice, missing difference) error {
	if s.hasKeys(missing.slots[0]) {
		d, err := b.keyed(s, missing, leafBases, s.checker.leafKeys())
		if err == nil {
			b.moveLeaf(leaf, &d, 0, len(d.slots))
		}
		return err
	}
	t := split(leaf)
	bases, keys, err := b.leanColumns(s, missing.slots, 0)
	for i, slot := range missing.slots {
		b.move(&t.u[int(slot)%len(t.u)], bases[i:i+1], missing.deltas[i:i+1])
		b.move(&t.p[int(slot)%len(t.u)], keys[i:i+1], missing.deltas[i:i+1])
	}
	return err
}

// addsUp reports whether total is the sum of points. It needs no inversion.
func addsUp(points []Point, total *Point) bool {
	var sum, want curve.Jacobian
	for i := range points {
		sum.AddMixed(&points[i])
	}
	return sum.Equal(want.FromAffine(total))
}

// moveLeaf arranges for the slots of d from lo up to hi to move their leaf.
func (b *sumSet) moveLeaf(leaf []Point, d *keyedDifference, lo, hi int) {
	t, last := split(leaf), len(d.slice.checker.lower)
	for i := lo; i < hi; i++ {
		digit := int(d.slots[i]) % len(t.u)
		b.moveLower(&t.u[digit], d, baseColumn, i, i+1)
		b.moveLower(&t.p[digit], d, last, i, i+1)
	}
}
