package commitment

import (
	"slices"
	"sync/atomic"
)

// CachedPoints returns every point that p holds in memory, other than the identity.
func (p *Prover) CachedPoints() (points []*Point) {
	seen := map[*Point]bool{}
	add := func(list []Point) {
		for i := range list {
			if q := &list[i]; !q.IsInfinity() && !seen[q] {
				seen[q], points = true, append(points, q)
			}
		}
	}
	addShares := func(cells []atomic.Pointer[share]) {
		for i := range cells {
			if s := cells[i].Load(); s != nil {
				points = append(points, &s.a, &s.minusB)
			}
		}
	}
	for _, e := range *p.versions.Load() {
		v := e.version
		add(v.upper)
		if v.replaced != nil {
			add(v.replaced.points)
		}
		if e.replaced != nil {
			add(e.replaced.points)
		}
		if made := v.made.Load(); made != nil {
			for i := range made.families {
				if leaf := made.families[i].Load(); leaf != nil {
					add(leaf.terms)
				}
			}
		}
		if v.live == nil {
			continue
		}
		add(v.live.report)
		for _, leaf := range v.live.leaves {
			add(leaf)
		}
		addShares(v.shares.upper)
	}
	for _, v := range slices.Concat(p.copies.sealed, p.copies.waiting) {
		add(v.upper)
	}
	for family := range p.slice.checker.slots() / p.slice.checker.familySlots() {
		if kept := p.keptLeaf(family); kept != nil {
			add(kept.terms)
		}
	}
	for column := range fixedBaseColumns {
		for _, fixedBase := range p.slice.fixedBases.column(column) {
			add(fixedBase)
		}
	}
	for i := range p.slice.chunks {
		if combs := p.slice.combs.chunks[i].Load(); combs != nil {
			for j := range *combs {
				if comb := (*combs)[j].Load(); comb != nil {
					add(comb[:])
				}
			}
		}
		for part := range Parts {
			if chunk := p.slice.chunks[i][part].Load(); chunk != nil {
				add(*chunk)
			}
		}
	}
	return points
}

// SlotTerm returns where the newest version keeps a slot's U and P.
func (p *Prover) SlotTerm(slot int) (_, _ *Point) {
	all, c := *p.versions.Load(), p.slice.checker
	v := all[len(all)-1].version
	leaf, _ := p.leafFor(v, v.live.values, slot)
	t := split(leaf)
	return &t.u[slot%c.familySlots()], &t.p[slot%c.familySlots()]
}

// Leaves returns how many leaves the newest version has.
func (p *Prover) Leaves() int {
	all := *p.versions.Load()
	return all[len(all)-1].version.live.heldLeaves()
}

// ReplacedTerms returns how many replaced terms each version has kept.
func (p *Prover) ReplacedTerms() (counts []int) {
	for _, e := range *p.versions.Load() {
		counts = append(counts, int(e.replacedBytes)/replacedTermBytes)
	}
	return counts
}

// ReadAll makes every leaf of the newest version, as its readers would.
func (p *Prover) ReadAll() error {
	all := *p.versions.Load()
	v := all[len(all)-1].version
	for slot := 0; slot < v.span; slot += p.slice.checker.familySlots() {
		if _, err := p.leafFor(v, v.live.values, slot); err != nil {
			return err
		}
	}
	return nil
}

// Held returns the seqs of p's live and thin versions.
func (p *Prover) Held() (live, thin []uint64) {
	for _, e := range *p.versions.Load() {
		v := e.version
		if v.live != nil {
			live = append(live, v.seq)
		} else {
			thin = append(thin, v.seq)
		}
	}
	return live, thin
}

// Unload makes s load its keys again.
func (s *Slice) Unload() { s.unload() }

// CombBytes returns how much of the budget combs take.
func (b *Budget) CombBytes() int64 { return b.combBytes.Load() }

// Coarse returns the seqs of p's coarse versions.
func (p *Prover) Coarse() (seqs []uint64) {
	for _, e := range *p.versions.Load() {
		if e.version.isCoarse(p.slice.checker) {
			seqs = append(seqs, e.seq)
		}
	}
	return seqs
}

// Gathers reports whether the state after batch seq is sparse, and has every group gathered rightly.
func (p *Prover) Gathers(seq uint64) bool {
	all, c := *p.versions.Load(), p.slice.checker
	i, found := search(all, seq)
	if !found || all[i].version.replaced == nil {
		return false
	}
	v, radix := all[i].version, c.lower[c.familyDepth()-1].radix
	for group, total := range v.level(c, c.familyDepth()-1).u {
		families := split(make([]Point, 2*min(radix, ceilDiv(v.span, c.familySlots())-group*radix)))
		if !p.gatherGroup(v, group, families) || !addsUp(families.u, &total) {
			return false
		}
	}
	return true
}

// Drop takes one version from among the others.
func (p *Prover) Drop(seq uint64) {
	p.change(func(d *draft) { d.remove(d.after(seq)-1, d.after(seq)) })
}

// Packed returns the seqs of those coarse versions that are packed.
func (p *Prover) Packed() (seqs []uint64) {
	for _, e := range *p.versions.Load() {
		if e.version.groups != nil {
			seqs = append(seqs, e.seq)
		}
	}
	return seqs
}

// PackedPoints returns the compressed terms of a packed version's first group.
func (p *Prover) PackedPoints(seq uint64) [][32]byte {
	all := *p.versions.Load()
	i, _ := search(all, seq)
	return all[i].version.groups[0].points
}

// Slice returns the keys that p uses.
func (p *Prover) Slice() *Slice { return p.slice }

// RemadePoints returns the terms that p's Budget keeps for the readers of old states.
func (p *Prover) RemadePoints() (points []*Point) {
	for _, name := range p.budget.remade.names {
		terms := p.budget.remade.all[name].terms
		for i := range terms {
			points = append(points, &terms[i])
		}
	}
	return points
}
