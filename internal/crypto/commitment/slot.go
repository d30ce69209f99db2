package commitment

import (
	"sync"
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/crypto/curve"
)

// neighboursAfter is how many openings a live version gives, beside one for every two
// families, before it also opens a slot's neighbours. Most will then be read.
const neighboursAfter = 32

// openSlot returns a slot's opening in v, whose values the caller holds.
func (p *Prover) openSlot(v *version, values Vector, slot int) (Opening, error) {
	if slot >= v.span || v.live != nil && v.live.values.Get(uint32(slot)) != values.Get(uint32(slot)) {
		return Opening{}, ErrMismatch
	}
	opening := v.cachedOpening(slot)
	if opening == nil {
		leaf, err := p.leafFor(v, values, slot)
		if err != nil {
			return Opening{}, err
		}
		o := slotOpeners.Get().(*slotOpener)
		o.begin(p.slice.checker, v, slot)
		o.addLeaf(leaf, slot)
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
}

var slotOpeners = sync.Pool{New: func() any { return new(slotOpener) }}

// begin finds or arranges the shares above a slot.
func (o *slotOpener) begin(c *Checker, v *version, slot int) {
	o.c, o.v, o.upper, o.missed = c, v, o.upper[:0], o.missed[:0]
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
	if l == nil || int(l.opened.Load()) <= neighboursAfter+len(l.leaves)/2 {
		return
	}
	for digit := 0; digit < radix && len(o.rows)%curve.Lanes() != 0; digit++ {
		if other := slot - slot%radix + digit; other != slot && other < o.v.span && !t.u[digit].IsInfinity() && l.openings[other].Load() == nil {
			o.add(t, digit, radix)
			o.slots = append(o.slots, other)
		}
	}
}

// finish returns the first slot's opening. A live version caches all that was made.
func (o *slotOpener) finish() (first *Opening) {
	o.run(o.c.stencil)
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
