package commitment

import (
	cryptorand "crypto/rand"
	"math/rand/v2"
)

// This file lets a replica that takes a shard over go on from the terms that its last primary sent it.
// To check those costs a small part of making them from nothing. See journal/successors-terms.md.

// A Legacy is a state from which a Prover is about to be moved.
type Legacy struct {
	State
	Values Vector
}

// Inherit makes each Prover Ready at its state, if it holds a Copy of that which passes its check.
// Any other is left as it is. All share one pairing, unless some copy is wrong.
func Inherit(legacies []Legacy) {
	var copies []bequest
	for _, l := range legacies {
		if v := l.copy(); v != nil {
			copies = append(copies, bequest{l, v})
		}
	}
	inherit(copies)
}

// A bequest is a Legacy with its copy.
type bequest struct {
	Legacy
	copied *version
}

func inherit(some []bequest) {
	switch {
	case len(some) == 0:
	case copiesFit(some):
		for _, b := range some {
			b.accept()
		}
	case len(some) > 1:
		inherit(some[:len(some)/2])
		inherit(some[len(some)/2:])
	}
}

// copy returns the copy of the state, if that has all the terms which a primary keeps.
func (l Legacy) copy() *version {
	s, v := l.Prover.slice, l.Prover.findCopy(l.Seq, l.Data)
	if v == nil || !s.checker.wellFormed(s.shard, Report{l.Data, v.sentReport}) {
		return nil
	}
	for slot := range l.Values.All() {
		if int(slot) >= v.span {
			return nil // Too short a span would leave out terms that the check rests on.
		}
	}
	return v
}

// copiesFit checks copies as their readers would, and their reports as the sealers would.
func copiesFit(some []bequest) bool {
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // It never fails.
	var e equation
	c := some[0].Prover.slice.checker
	e.include(rand.NewChaCha8(seed), len(some), 0, 1+len(c.top), func(i int, digits []int) (Point, []Point) {
		putDigits(digits[1:], c.top, int(some[i].Prover.slice.shard))
		return some[i].Data, some[i].copied.sentReport
	})
	var suspects []suspect
	for _, b := range some {
		if !b.copied.checked.Load() {
			suspects = append(suspects, suspect{b.Prover, b.copied, b.Prover.known.Load()})
		}
	}
	return e.includeTerms(suspects) && c.holds(&e)
}

// accept makes a live version of a copy that has passed. One that the Prover has made for its readers keeps its leaves.
func (l bequest) accept() {
	p, c, copied := l.Prover, l.Prover.slice.checker, l.copied
	v := &version{seq: l.Seq, span: copied.span, upper: copied.upper, shares: new(shareCache)}
	v.live = &liveTerms{values: l.Values, report: copied.sentReport, leaves: make([][]Point, ceilDiv(v.span, c.familySlots()))}
	if own := p.find(l.Seq, l.Data); own != nil && own.live != nil {
		v.span, v.upper = own.span, own.upper
		v.live.leaves, v.live.ownLeaves = own.live.leaves, own.live.ownLeaves
	}
	pass([]suspect{{prover: p, version: v}})
	p.change(func(d *draft) { d.put(v) })
}
