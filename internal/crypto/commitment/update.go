package commitment

import (
	"fmt"
	"slices"
)

// A versionUpdate makes a live version by moving the terms of another by deltas. What
// the other lacks is computed from the values.
type versionUpdate struct {
	prover *Prover
	from   *version // a live version, or nil to start from nothing
	seq    uint64
	values Vector
	report bool        // the report's terms are needed
	adopt  []*madeLeaf // leaves for bare families, which are checked as if they had moved
	bare   bool        // no leaves are kept
	later  bool        // the terms are checked before they are first read, unless they start from nothing
	// combBudget, unless nil, pays for fixed-base tables, and for combs of the slots that have changed since from.
	combBudget *Budget

	to *version
	// The terms that moved are in and above these families, each named by its first slot.
	movedFamilies []uint32
}

// advance applies the updates, and checks those that are not left for later. An update that
// fails is taken again from nothing, with its keys read afresh.
func advance(steps []*versionUpdate) error {
	failed, err := tryAdvance(steps)
	if err != nil || len(failed) == 0 {
		return err
	}
	for _, s := range failed {
		s.prover.slice.unload()
		s.from, s.adopt = nil, nil
	}
	if failed, err = tryAdvance(failed); len(failed) > 0 {
		return fmt.Errorf("shard %d: %w", failed[0].prover.slice.shard, ErrDamaged)
	}
	return err
}

func tryAdvance(steps []*versionUpdate) (failed []*versionUpdate, err error) {
	if len(steps) == 0 {
		return nil, nil
	}
	b := batches.Get()
	for _, s := range steps {
		if err := s.multiply(b); err != nil {
			return nil, err
		}
	}
	b.run()
	for depth := len(steps[0].prover.slice.checker.lower) - 1; depth >= 0; depth-- {
		for _, s := range steps {
			s.addUp(b, depth)
		}
		b.run()
	}
	batches.Put(b)
	var due []*versionUpdate
	for _, s := range steps {
		// The sealers check the reports' terms, so those only have to be undamaged here.
		if !onCurve(s.to.data()) || !onCurve(s.to.live.report...) {
			failed = append(failed, s)
		} else if !s.later || s.from == nil {
			due = append(due, s)
		}
	}
	return append(failed, unfit(due)...), nil
}

// unfit returns the steps whose terms fail the check, found by bisection, and passes the others.
func unfit(steps []*versionUpdate) []*versionUpdate {
	suspects := make([]suspect, len(steps))
	for i, s := range steps {
		if suspects[i] = (suspect{prover: s.prover, version: s.to}); s.from != nil {
			suspects[i].known = s.prover.known.Load()
		}
	}
	switch {
	case termsFit(suspects):
		pass(suspects)
		return nil
	case len(steps) == 1:
		return steps
	}
	return slices.Concat(unfit(steps[:len(steps)/2]), unfit(steps[len(steps)/2:]))
}

// multiply makes s.to, and arranges every product of a delta and a key.
func (s *versionUpdate) multiply(b *sumSet) error {
	c, from := s.prover.slice.checker, s.from
	if from == nil {
		from = c.newVersion(0, 1)
		from.live = &liveTerms{report: make([]Point, 1+len(c.top))}
	}
	slice, changes, span := s.prover.slice, b.diff(from.live.values, s.values), from.span
	if n := len(changes.slots); n > 0 {
		span = max(span, int(changes.slots[n-1])+1)
	}
	var budget *Budget
	if s.from != nil {
		budget = s.combBudget
		slice.demand.changed(len(changes.slots))
	}
	columns := c.movedColumns(make([]fixedBaseColumn, 0, fixedBaseColumns), span, s.report)
	grown, err := slice.growFixedBases(b, budget, len(changes.slots), span, columns...)
	if err != nil {
		return err
	}
	dirty, err := b.keyed(slice, changes, columns...)
	if err != nil {
		return err
	}
	if !grown {
		dirty.combBudget = budget // A comb costs nearly as much as the fixed-base table that would soon replace it.
	}
	if len(dirty.fixedBases[columns[len(columns)-1]]) >= span {
		slice.dropCombs() // Fixed-base tables have taken over.
	}
	keepsUpper, keepsReport := c.levelsWithSiblings(span) == c.levelsWithSiblings(from.span), from.live.report != nil
	all := dirty
	if s.from != nil && (!keepsUpper || s.report && !keepsReport) {
		if all, err = b.keyed(slice, b.diff(Vector{}, s.values), columns...); err != nil {
			return err
		}
	}

	s.to, s.movedFamilies = c.newVersion(s.seq, span), make([]uint32, 0, min(len(all.slots), ceilDiv(span, c.familySlots())))
	s.to.shares = new(shareCache)
	s.to.live = &liveTerms{values: s.values, leaves: make([][]Point, ceilDiv(span, c.familySlots()))}
	switch {
	case s.report && keepsReport:
		s.moveReport(b, from.live.report, &dirty)
	case s.report:
		s.moveReport(b, nil, &all)
	}
	if !s.bare {
		if err := s.moveLeaves(b, from.live.leaves, &dirty); err != nil {
			return err
		}
	}
	if keepsUpper {
		for depth := range c.lower {
			old, next := from.level(c, depth), s.to.level(c, depth)
			copy(next.u, old.u)
			copy(next.p, old.p)
		}
		s.moveUpper(b, &dirty)
	} else {
		s.moveUpper(b, &all)
	}
	slices.Sort(s.movedFamilies)
	return nil
}

func (s *versionUpdate) moveReport(b *sumSet, old []Point, d *keyedDifference) {
	report := make([]Point, 1+len(s.prover.slice.checker.top))
	copy(report, old)
	for level := range report {
		if !b.byFixedBases.move(&report[level], d.fixedBases[level], &d.difference, 0, len(d.slots)) {
			b.move(&report[level], d.key(level), d.deltas)
		}
	}
	s.to.live.report = report
}

// moveLeaves shares the leaves that do not change, moves the others, and adopts new ones.
func (s *versionUpdate) moveLeaves(b *sumSet, old [][]Point, dirty *keyedDifference) error {
	radix, leaves := s.prover.slice.checker.familySlots(), s.to.live.leaves
	copy(leaves, old)
	for lo, hi := range runs(dirty.slots, radix) {
		if family := int(dirty.slots[lo]) / radix; leaves[family] != nil {
			b.moveLeaf(s.ownLeaf(family, leaves[family]), dirty, lo, hi)
		}
	}
	for _, made := range s.adopt {
		lo, hi := made.family*radix, (made.family+1)*radix
		if made.family >= len(leaves) || leaves[made.family] != nil {
			continue
		}
		d, err := b.keyed(s.prover.slice, diffWithin(made.values, s.values, lo, hi), leafBases, s.prover.slice.checker.leafKeys())
		if err != nil {
			return err
		}
		b.moveLeaf(s.ownLeaf(made.family, made.terms), &d, 0, len(d.slots))
		s.movedFamilies = append(s.movedFamilies, uint32(lo))
	}
	return nil
}

// ownLeaf gives a family a copy of a leaf, and returns that.
func (s *versionUpdate) ownLeaf(family int, leaf []Point) []Point {
	l := s.to.live
	l.leaves[family] = slices.Clone(leaf)
	l.ownLeaves++
	return l.leaves[family]
}

// moveUpper moves the P's above the slots, and the U's of bare families.
func (s *versionUpdate) moveUpper(b *sumSet, d *keyedDifference) {
	c := s.prover.slice.checker
	last := len(c.lower) - 1
	for depth := 1; depth <= last; depth++ {
		if !c.hasSiblings(depth, s.to.span) {
			continue
		}
		under, ps := c.under(depth), s.to.level(c, depth).p
		for lo, hi := range runs(d.slots, under) {
			b.moveLower(&ps[int(d.slots[lo])/under], d, depth, lo, hi)
		}
	}
	radix, us := c.familySlots(), s.to.level(c, last).u
	for lo, hi := range runs(d.slots, radix) {
		family := int(d.slots[lo]) / radix
		if s.to.live.leaves[family] == nil {
			b.moveLower(&us[family], d, baseColumn, lo, hi)
		}
		s.movedFamilies = append(s.movedFamilies, uint32(family*radix))
	}
}

// addUp arranges for each moved U of a depth to become the sum of its children's.
// So a delta meets its base point once, however many levels there are, and the
// data that is attested vouches for the U's that are served.
func (s *versionUpdate) addUp(b *sumSet, depth int) {
	c := s.prover.slice.checker
	under, radix, us := c.under(depth), c.lower[depth].radix, s.to.level(c, depth).u
	for lo := range runs(s.movedFamilies, under) {
		node := int(s.movedFamilies[lo]) / under
		if depth < len(c.lower)-1 {
			b.total(&us[node], s.to.level(c, depth+1).siblings(node*radix, radix).u)
		} else if leaf := s.to.live.leaves[node]; leaf != nil {
			b.total(&us[node], split(leaf).u)
		}
	}
}
