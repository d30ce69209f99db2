package commitment

import (
	"iter"
	"slices"
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/crypto/curve"
	"github.com/shardroot/shardroot/internal/sys/spare"
)

// A slotOpener opens slots of any number of states, with one pass of the stencil
// and one inversion. One opening has only four or six sums, for eight lanes.
type slotOpener struct {
	weighing
	// paths has an entry for each slot and lower level.
	paths []pathStep
	// results are the sums that become points: the A and B of each share, and then for
	// each slot its lower B and its whole B.
	results []curve.Jacobian
}

// A pathStep says where one level's share of an opening comes from.
type pathStep struct {
	known  *share // or if that is nil,
	number int    // which of the weighing it is,
	// and where to cache it, unless that is nil.
	cell *atomic.Pointer[share]
}

// noShare is the share of a node without siblings.
var noShare share

var slotOpeners spare.List[slotOpener]

// arrange adds the shares of r's slots in v, or none if it fails. A slot reuses
// what it has in common with the one before.
func (o *slotOpener) arrange(r *Request, v *version) error {
	c, rows, steps := r.Prover.slice.checker, len(o.rows), len(o.paths)
	last, before := len(c.lower)-1, -1
	var leaf []Point
	var group terms // the families around the slot's, if v is coarse
	coarse := v.isCoarse(c)
	for _, number := range r.Slots {
		slot := int(number)
		shared := func(under int) bool { return before >= 0 && before/under == slot/under }
		err := v.checkValue(r.Values, slot)
		if err == nil && coarse && !shared(c.under(last-1)) {
			group, err = r.Prover.groupTerms(v, r.Values, slot)
		}
		switch family := slot / c.familySlots(); {
		case err != nil || shared(c.familySlots()):
		case coarse:
			leaf, err = r.Prover.makeLeaf(v.seq, r.Values, family, &group.u[family%c.lower[last-1].radix])
		default:
			leaf, err = r.Prover.leafFor(v, r.Values, slot)
		}
		if err != nil {
			clear(o.rows[rows:])
			clear(o.paths[steps:])
			o.rows, o.paths = o.rows[:rows], o.paths[:steps]
			return err
		}
		for i, l := range c.lower[:last] {
			switch {
			case shared(l.under):
				o.paths = append(o.paths, o.paths[len(o.paths)-len(c.lower)])
			case coarse && i == last-1:
				o.weighAmong(group, slot/l.under%l.radix, l.radix)
			default:
				o.paths = append(o.paths, o.upperStep(c, v, i, slot/l.under))
			}
		}
		o.weighAmong(split(leaf), slot%c.familySlots(), c.familySlots())
		before = slot
	}
	return nil
}

// weighAmong adds a step for the share of one of some siblings.
func (o *slotOpener) weighAmong(siblings terms, digit, radix int) {
	o.paths = append(o.paths, pathStep{number: len(o.rows) / 2})
	o.add(siblings, digit, radix)
}

// upperStep finds or arranges the share of a node above the slots. All the slots under
// it have the same, so a live version keeps it.
func (o *slotOpener) upperStep(c *Checker, v *version, level, node int) pathStep {
	if !c.hasSiblings(level+1, v.span) {
		return pathStep{known: &noShare}
	}
	step := pathStep{number: len(o.rows) / 2}
	if l := v.live; l != nil {
		l.reading.Do(func() { l.shares = make([]atomic.Pointer[share], len(v.upper)/2) })
		step.cell = &l.shares[c.nodesAbove(level+1, v.span)+node]
		if known := step.cell.Load(); known != nil {
			return pathStep{known: known}
		}
	}
	o.add(v.level(c, level+1), node, c.lower[level].radix)
	return step
}

// finish computes what was arranged, and fills in the requests that have no error.
func (o *slotOpener) finish(c *Checker, requests []Request) {
	o.run(c.stencil)
	levels := len(c.lower)
	o.results = append(o.results[:0], o.sums...)
	for r, paths := range o.arranged(requests, levels) {
		for path := range slices.Chunk(paths, levels) {
			var b curve.Jacobian
			for _, step := range path {
				if step.known != nil {
					b.AddMixed(&step.known.minusB)
				} else {
					b.AddAssign(&o.sums[2*step.number+1])
				}
			}
			whole := *b.Neg(&b)
			o.results = append(o.results, b, *whole.AddMixed(&r.Top.B))
		}
	}
	o.points = slices.Grow(o.points[:0], len(o.results))[:len(o.results)]
	curve.Affine(o.points, o.results)

	bs := o.points[len(o.sums):]
	for r, paths := range o.arranged(requests, levels) {
		for path := range slices.Chunk(paths, levels) {
			a := append(make([]Point, 0, len(r.Top.A)+levels), r.Top.A...)
			for _, step := range path {
				a = append(a, o.resolve(step))
			}
			opened := SlotOpening{Lower: Opening{A: a[len(r.Top.A):], B: bs[0]}}
			opened.Whole.A, opened.Whole.B, bs = a, bs[1], bs[2:]
			if !onCurve(opened.Lower.B) || !onCurve(opened.Lower.A...) {
				r.Err = ErrDamaged
			}
			r.Openings = append(r.Openings, opened)
		}
	}
	clear(o.paths) // The pool must not keep old versions alive.
	o.paths = o.paths[:0]
}

// resolve returns the A of a step, and caches its share.
func (o *slotOpener) resolve(step pathStep) Point {
	if step.known != nil {
		return step.known.a
	}
	if step.cell != nil && step.cell.Load() == nil {
		step.cell.Store(new(o.share(step.number)))
	}
	return o.points[2*step.number]
}

// arranged yields each request that has no error, with the paths of its slots.
func (o *slotOpener) arranged(requests []Request, levels int) iter.Seq2[*Request, []pathStep] {
	return func(yield func(*Request, []pathStep) bool) {
		rest := o.paths
		for i := range requests {
			if r := &requests[i]; r.Err == nil {
				if !yield(r, rest[:len(r.Slots)*levels]) {
					return
				}
				rest = rest[len(r.Slots)*levels:]
			}
		}
	}
}
