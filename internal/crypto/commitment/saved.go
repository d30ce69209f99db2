package commitment

// This file lets the terms of past states outlast a restart. A coarse version is small enough
// to save in every epoch, and spares its reader nearly all of deriving.

// leastSavedSlots is up to where a state is about as quick to derive as its saved terms are to check.
const leastSavedSlots = 512

// Saved is the terms above the families of one state.
type Saved struct {
	Span   uint32
	Points []Point
}

// Save returns what is worth saving of a state whose terms p has computed or was sent, if anything.
// The caller must not change it.
func (p *Prover) Save(seq uint64, data Point) (Saved, bool) {
	c, v := p.slice.checker, p.lookUp(seq, data)
	if v == nil || v.span <= leastSavedSlots || !v.hasGroups(c) || !v.checked.Load() && !onCurve(v.upper[:v.coarsePoints(c)]...) {
		return Saved{}, false
	}
	return Saved{uint32(v.span), v.upper[:v.coarsePoints(c)]}, true
}

// Restore gives p the saved terms of a sealed state, unless it has some. They count as
// a copy, which no reader uses before its check (R15).
func (p *Prover) Restore(seq uint64, saved Saved) {
	c := p.slice.checker
	v := &version{seq: seq, span: int(min(saved.Span, uint32(c.slots()))), upper: saved.Points, copied: true}
	if !v.hasGroups(c) || !v.isCoarse(c) {
		return
	}
	p.change(func(d *draft) {
		if d.offer(v) {
			p.sealed.Store(max(p.sealed.Load(), seq))
		}
	})
}
