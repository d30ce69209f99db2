package commitment

import (
	"slices"
	"sync/atomic"
)

// This file keeps the last leaf that a backup's readers made of each family. A copy has no
// leaves, and with these a reader multiplies only the slots that have changed since the last one came.

// A keptLeaf has terms that added up to a checked total. It does not change.
type keptLeaf struct {
	seq    uint64
	total  Point
	values []Scalar
	terms  []Point
}

type keptLeaves struct {
	families []atomic.Pointer[keptLeaf]
	count    atomic.Int32
}

const keptSlotBytes = 32 + 2*pointBytes + 8

func (p *Prover) keptLeaf(family int) *keptLeaf {
	if kept := p.kept.Load(); kept != nil {
		return kept.families[family].Load()
	}
	return nil
}

// keepLeaf keeps a leaf of the state after batch seq, unless it has a newer one or no room.
func (p *Prover) keepLeaf(seq uint64, family int, g *gathering, total *Point) {
	c := p.slice.checker
	if old := p.keptLeaf(family); old != nil && old.seq > seq || old == nil && p.budget.isOverdrawn() {
		return
	}
	kept := p.kept.Load()
	if kept == nil {
		kept = &keptLeaves{families: make([]atomic.Pointer[keptLeaf], c.slots()/c.familySlots())}
		p.kept.Store(kept)
	}
	if kept.families[family].Swap(g.kept(seq, total)) == nil {
		kept.count.Add(1)
		p.editCopies(func(*copies) {}) // It charges the budget.
	}
}

func (g *gathering) kept(seq uint64, total *Point) *keptLeaf {
	return &keptLeaf{seq, *total, slices.Clone(g.values[:len(g.leaf)/2]), g.leaf}
}

func (p *Prover) keptBytes() int64 {
	if kept := p.kept.Load(); kept != nil {
		return int64(int(kept.count.Load()) * p.slice.checker.familySlots() * keptSlotBytes)
	}
	return 0
}

// fits reports whether l is the leaf of a family with these values and this total.
func (l *keptLeaf) fits(values Vector, family int, total *Point) bool {
	if l == nil || l.total != *total {
		return false
	}
	for digit := range l.values {
		if values.Get(uint32(family*len(l.values)+digit)) != l.values[digit] {
			return false
		}
	}
	return true
}

func (g *gathering) takeKept(l *keptLeaf) {
	if l == nil {
		return
	}
	t := split(l.terms)
	for digit := range l.values {
		if g.wanted>>digit&1 == 1 && l.values[digit] == g.values[digit] {
			g.take(digit, &t.u[digit], &t.p[digit])
		}
	}
}
