package commitment

import (
	"fmt"
	"slices"
)

// A step makes a version by moving the terms of another by deltas.
type step struct {
	slice  *Slice
	from   *version // a full version, or nil to start from nothing
	seq    uint64
	values Vector
	thin   bool

	to    *version
	dirty difference
	// The dirty nodes of the deepest level that to keeps: the first dirty slot
	// under each, and what is added to its U.
	firstSlots []uint32
	addedU     []Point
}

// advance takes the steps, and checks every term that moved (R15). A step that
// fails is taken again from nothing, with its keys read afresh.
func advance(steps []*step) error {
	failed, err := tryAdvance(steps)
	if err != nil || len(failed) == 0 {
		return err
	}
	for _, s := range failed {
		s.slice.unload()
		s.from = nil
	}
	if failed, err = tryAdvance(failed); len(failed) > 0 {
		return fmt.Errorf("shard %d: %w", failed[0].slice.shard, ErrDamaged)
	}
	return err
}

func tryAdvance(steps []*step) (failed []*step, err error) {
	b := batches.Get().(*batch)
	for _, s := range steps {
		if err := s.multiply(b); err != nil {
			return nil, err
		}
	}
	b.run()
	for _, s := range steps {
		s.addUp(b)
	}
	b.run()
	for _, s := range steps {
		c := s.slice.checker
		_, data := s.to.term(c, 0, 0)
		*data = Point{}
		b.move(data, s.to.level(c, 0).u, []Scalar{c.unscale})
	}
	b.run()
	batches.Put(b)
	return unfit(steps), nil
}

// depth returns the deepest level that s moves.
func (s *step) depth() int {
	if s.thin {
		return len(s.slice.checker.lower) - 1
	}
	return len(s.slice.checker.lower)
}

// multiply makes s.to, and arranges every product of a delta and a key.
func (s *step) multiply(b *batch) error {
	c, from := s.slice.checker, s.from
	if from == nil {
		from = c.newVersion(0, 1)
		from.full = &fullTerms{report: make([]Point, 1+len(c.top))}
	}
	s.dirty = diff(from.full.values, s.values)
	span := from.span
	if n := len(s.dirty.slots); n > 0 {
		span = max(span, int(s.dirty.slots[n-1])+1)
	}
	for depth := 1; depth <= len(c.lower) && s.from != nil; depth++ {
		if c.hasSiblings(depth, span) && !c.hasSiblings(depth, from.span) {
			s.from = nil // It lacks this depth's P.
			return s.multiply(b)
		}
	}
	columns, err := s.dirty.columns(s.slice, Keys)
	if err != nil {
		return err
	}
	s.copyTerms(from, span)

	slots, deltas := s.dirty.slots, s.dirty.deltas
	n := len(slots)
	bases, keys := columns[:n], columns[n:]
	if !s.thin {
		for j := range s.to.full.report {
			b.move(&s.to.full.report[j], keys[j*n:][:n], deltas)
		}
	}
	for depth := 1; depth <= s.depth(); depth++ {
		if !c.hasSiblings(depth, span) {
			continue
		}
		under, column := c.under(depth), keys[(len(c.top)+depth)*n:]
		for lo, hi := range runs(slots, under) {
			_, p := s.to.term(c, depth, int(slots[lo])/under)
			b.move(p, column[lo:hi], deltas[lo:hi])
		}
	}
	s.firstSlots, s.addedU = make([]uint32, 0, n), make([]Point, n)
	for lo, hi := range runs(slots, c.under(s.depth())) {
		b.move(&s.addedU[len(s.firstSlots)], bases[lo:hi], deltas[lo:hi])
		s.firstSlots = append(s.firstSlots, slots[lo])
	}
	return nil
}

// copyTerms sets s.to to a copy of from in which the dirty slots' terms may be written.
func (s *step) copyTerms(from *version, span int) {
	c, slots := s.slice.checker, s.dirty.slots
	s.to = c.newVersion(s.seq, span)
	for depth := range c.lower {
		old, next := from.level(c, depth), s.to.level(c, depth)
		copy(next.u, old.u)
		copy(next.p, old.p)
	}
	if s.thin {
		return
	}
	radix := c.familySlots()
	full := &fullTerms{values: s.values, report: slices.Clone(from.full.report), leaves: make([][]Point, ceilDiv(span, radix))}
	copy(full.leaves, from.full.leaves)
	for lo := range runs(slots, radix) {
		leaf := &full.leaves[int(slots[lo])/radix]
		own := make([]Point, 2*radix)
		copy(own, *leaf)
		*leaf = own
		full.ownLeaves++
	}
	s.to.full = full
}

// addUp arranges for the change in each deepest U to reach it and its ancestors.
// So a slot's delta meets its base point once, however many levels there are.
func (s *step) addUp(b *batch) {
	c := s.slice.checker
	for depth := range s.depth() + 1 {
		under := c.under(depth)
		for lo, hi := range runs(s.firstSlots, under) {
			u, _ := s.to.term(c, depth, int(s.firstSlots[lo])/under)
			b.add(u, s.addedU[lo:hi]...)
		}
	}
}

// unfit returns the steps whose terms fail the check, found by bisection.
func unfit(steps []*step) []*step {
	switch {
	case len(steps) == 0 || termsFit(steps):
		return nil
	case len(steps) == 1:
		return steps
	}
	return slices.Concat(unfit(steps[:len(steps)/2]), unfit(steps[len(steps)/2:]))
}

// termsFit tests P = (a_i - digit*b)*U for every lower term that the steps
// moved, as one random sum. The sealers test the reports' terms in that way, so
// those only have to be undamaged here.
func termsFit(steps []*step) bool {
	c := steps[0].slice.checker
	var us byDigit
	var ps weighted
	for _, s := range steps {
		if !onCurve(s.to.upper[:2]...) || (!s.thin && !onCurve(s.to.full.report...)) {
			return false
		}
		for depth := 1; depth <= s.depth(); depth++ {
			if !c.hasSiblings(depth, s.to.span) {
				continue
			}
			l := &c.lower[depth-1]
			for lo := range runs(s.firstSlots, l.under) {
				node, r := int(s.firstSlots[lo])/l.under, faultWeight()
				u, p := s.to.term(c, depth, node)
				us[len(c.top)+depth-1][node%l.radix].put(*u, r)
				ps.put(*p, r)
			}
		}
	}
	var e equation
	var b batch
	b.weigh(&e.one, ps.points, ps.weights)
	e.b = us.sum(&b, &e)
	return c.holds(&e)
}
