package commitment

import (
	"sync"
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/curve"
)

// muchRead is how many openings a live version gives, beside one for every two
// families, before it also opens a slot's neighbours. Most will then be read.
const muchRead = 32

// openSlot returns a slot's opening in v, whose values the caller holds.
func (p *Prover) openSlot(v *version, values Vector, slot int) (Opening, error) {
	if slot >= v.span || v.live != nil && v.live.values.Get(uint32(slot)) != values.Get(uint32(slot)) {
		return Opening{}, ErrMismatch
	}
	opening := v.cachedOpening(slot)
	if opening == nil {
		o := slotOpeners.Get().(*slotOpener)
		o.begin(p.slice.checker, v, slot)
		family := slot / p.slice.checker.familySlots()
		if leaf := v.leaf(family); leaf != nil {
			o.addLeaf(leaf, slot)
		} else {
			v.derived.Add(1)
			if v.live != nil {
				p.wanted[family].Store(true)
			}
			if err := o.addBare(p.slice, values, slot); err != nil {
				return Opening{}, err
			}
		}
		opening = o.finish()
		slotOpeners.Put(o)
	}
	if !onCurve(opening.B) || !onCurve(opening.A...) {
		return Opening{}, ErrDamaged
	}
	return *opening, nil
}

func (v *version) cachedOpening(slot int) *Opening {
	l := v.live
	if l == nil {
		return nil
	}
	l.reading.Do(func() {
		l.shares = make([]atomic.Pointer[share], len(v.upper)/2)
		l.openings = make([]atomic.Pointer[Opening], v.span)
	})
	return l.openings[slot].Load()
}

// A slotOpener opens slots of one family, with one pass of the stencil and one inversion.
type slotOpener struct {
	weighing
	c *Checker
	v *version
	// upper has the share of each level above the slots. Those in missed are the
	// first of the weighing, and then come those of the slots.
	upper  []share
	missed []int
	slots  []int
	bare   []curve.Jacobian // the slot's share, if it came from values
}

var slotOpeners = sync.Pool{New: func() any { return new(slotOpener) }}

// begin finds or arranges the shares above a slot.
func (o *slotOpener) begin(c *Checker, v *version, slot int) {
	o.c, o.v, o.upper, o.missed, o.bare = c, v, o.upper[:0], o.missed[:0], o.bare[:0]
	o.slots = append(o.slots[:0], slot)
	for i := range len(c.lower) - 1 {
		o.upper = append(o.upper, share{})
		if !c.hasSiblings(i+1, v.span) {
			continue
		}
		if v.live != nil {
			if cached := o.cell(i).Load(); cached != nil {
				o.upper[i] = *cached
				continue
			}
		}
		l := &c.lower[i]
		o.add(v.level(c, i+1), slot/l.under, l.radix)
		o.missed = append(o.missed, i)
	}
}

// cell returns where a live version caches the share of a level above the slots.
func (o *slotOpener) cell(level int) *atomic.Pointer[share] {
	return &o.v.live.shares[o.c.nodesAbove(level+1, o.v.span)+o.slots[0]/o.c.lower[level].under]
}

// addLeaf arranges a slot's share. In a much-read version, its neighbours take
// the lanes that would be idle.
func (o *slotOpener) addLeaf(leaf []Point, slot int) {
	t, l := split(leaf), o.v.live
	radix := len(t.u)
	o.add(t, slot%radix, radix)
	if int(l.opened.Load()) <= muchRead+len(l.leaves)/2 {
		return
	}
	for digit := 0; digit < radix && len(o.rows)%curve.Lanes() != 0; digit++ {
		if other := slot - slot%radix + digit; other != slot && other < o.v.span && !t.u[digit].IsInfinity() && l.openings[other].Load() == nil {
			o.add(t, digit, radix)
			o.slots = append(o.slots, other)
		}
	}
}

// addBare derives a slot's share from its family's values. Those are right if
// their U's add up to their parent's, which was checked. Weighting the values
// first gives the share without making the terms one by one.
func (o *slotOpener) addBare(s *Slice, values Vector, slot int) error {
	c, b := o.c, batches.Get().(*batch)
	radix := c.familySlots()
	first := slot - slot%radix
	family, err := b.keyed(s, values.between(first, first+radix))
	if err != nil {
		return err
	}
	weighted := make([]Scalar, len(family.slots))
	for i, t := range family.slots {
		if distance := int64(t) - int64(slot); distance != 0 {
			weighted[i].SetInt64(c.l/distance).Mul(&weighted[i], &family.deltas[i])
		}
	}
	var parent Point
	var last share
	b.move(&parent, family.bases, family.deltas)
	b.move(&last.a, family.bases, weighted)
	b.move(&last.minusB, family.key(c.params.Levels()), weighted)
	b.run()
	batches.Put(b)
	if parent != o.v.level(c, len(c.lower)-1).u[slot/radix] {
		return ErrMismatch
	}
	o.bare = append(o.bare, *new(curve.Jacobian).FromAffine(&last.a), *new(curve.Jacobian).FromAffine(&last.minusB))
	return nil
}

// finish returns the first slot's opening. A live version caches all that was made.
func (o *slotOpener) finish() (first *Opening) {
	o.run(o.c.stencil)
	o.sums = append(o.sums, o.bare...)
	var minusB curve.Jacobian
	for i := range o.upper {
		minusB.AddMixed(&o.upper[i].minusB)
	}
	for n := range o.missed {
		minusB.AddAssign(&o.sums[2*n+1])
	}
	for n := range o.slots {
		o.sums[2*(len(o.missed)+n)+1].AddAssign(&minusB)
	}
	o.divide()

	l := o.v.live
	for n, i := range o.missed {
		if o.upper[i] = o.share(n); l != nil {
			o.cell(i).Store(new(o.upper[i]))
		}
	}
	for n, slot := range o.slots {
		last, opening := o.share(len(o.missed)+n), &Opening{A: make([]Point, 0, len(o.c.lower))}
		for i := range o.upper {
			opening.A = append(opening.A, o.upper[i].a)
		}
		opening.A = append(opening.A, last.a)
		opening.B.Neg(&last.minusB)
		if l != nil && l.openings[slot].Swap(opening) == nil {
			l.opened.Add(1)
		}
		if n == 0 {
			first = opening
		}
	}
	o.v = nil // The pool must not keep it alive.
	return first
}
