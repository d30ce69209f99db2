package commitment

import (
	"slices"
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/crypto/curve"
	"github.com/shardroot/shardroot/internal/sys/prefetch"
	"github.com/shardroot/shardroot/internal/sys/spare"
)

// A slotOpener opens slots of any number of states, with one pass of the stencil
// and one inversion.
type slotOpener struct {
	weighing
	// paths has an entry for each slot and lower level.
	paths []pathStep
	// cells has, for each share of the weighing, where to cache it, or nil.
	cells []*atomic.Pointer[share]
	// results are the sums that become points: each share's A, each slot's B, and then
	// the B of each share that is cached.
	results []curve.Jacobian
}

// A pathStep says where one level's share of an opening comes from.
type pathStep struct {
	known  *share // or if that is nil,
	number int    // which of the weighing it is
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
			leaf, err = r.Prover.makeLeaf(v, r.Values, family, &group.u[family%c.lower[last-1].radix])
		default:
			r.Prover.slice.demand.opened()
			leaf, err = r.Prover.leafFor(v, r.Values, slot)
		}
		if err != nil {
			clear(o.rows[rows:])
			clear(o.cells[rows/2:])
			clear(o.paths[steps:])
			o.rows, o.cells, o.paths = o.rows[:rows], o.cells[:rows/2], o.paths[:steps]
			return err
		}
		for i, l := range c.lower[:last] {
			switch {
			case shared(l.under):
				o.paths = append(o.paths, o.paths[len(o.paths)-len(c.lower)])
			case coarse && i == last-1:
				o.weigh(group, slot/l.under%l.radix, l.radix, nil)
			default:
				o.upperStep(c, v, i, slot/l.under)
			}
		}
		// A slot's own share is not kept, since the caller keeps the opening.
		o.weigh(split(leaf), slot%c.familySlots(), c.familySlots(), nil)
		before = slot
	}
	return nil
}

// weigh adds a step for the share of one of a level's nodes.
func (o *slotOpener) weigh(level terms, node, radix int, cell *atomic.Pointer[share]) {
	o.paths, o.cells = append(o.paths, pathStep{number: len(o.cells)}), append(o.cells, cell)
	o.add(level, node, radix)
}

// upperStep adds the step of a node above the slots.
func (o *slotOpener) upperStep(c *Checker, v *version, level, node int) {
	if !c.hasSiblings(level+1, v.span) {
		o.paths = append(o.paths, pathStep{known: &noShare})
		return
	}
	cell := v.upperCell(c, level+1, node)
	if cell != nil {
		if known := cell.Load(); known != nil {
			prefetch.Value(known)
			o.paths = append(o.paths, pathStep{known: known})
			return
		}
		v.shares.held.Add(1)
	}
	o.weigh(v.level(c, level+1), node, c.lower[level].radix, cell)
}

// finish computes what was arranged, and fills in the requests that have no error.
func (o *slotOpener) finish(c *Checker, requests []Request) {
	levels := len(c.lower)
	o.run(c.stencil)
	o.addUp(requests, levels)
	o.points = slices.Grow(o.points[:0], len(o.results))[:len(o.results)]
	curve.Affine(o.points, o.results)

	paths, bs := o.paths, o.points[len(o.cells):]
	for i := range requests {
		r := &requests[i]
		if r.Err != nil {
			continue
		}
		r.makeRoom(levels)
		for k := range r.Openings {
			opening := &r.Openings[k]
			for level, step := range paths[:levels] {
				if step.known != nil {
					opening.A[level] = step.known.a
				} else {
					opening.A[level] = o.points[step.number]
				}
			}
			if opening.B, paths, bs = bs[0], paths[levels:], bs[1:]; !opening.B.IsOnCurve() || !onCurve(opening.A...) {
				r.Err = ErrDamaged
			}
		}
	}
	for n, cell := range o.cells {
		if cell != nil {
			cell.Store(&share{o.points[n], bs[0]})
			bs = bs[1:]
		}
	}
	o.paths, o.cells = emptied(o.paths), emptied(o.cells)
}

// makeRoom gives r an opening for each slot, in the memory of its earlier ones if it had any.
func (r *Request) makeRoom(levels int) {
	r.Openings = slices.Grow(r.Openings[:0], len(r.Slots))[:len(r.Slots)]
	var as []Point
	for k := range r.Openings {
		if opening := &r.Openings[k]; len(opening.A) != levels {
			if len(as) == 0 {
				as = make([]Point, (len(r.Slots)-k)*levels)
			}
			opening.A, as = as[:levels:levels], as[levels:]
		}
	}
}

// addUp turns the sums of the weighing into results.
func (o *slotOpener) addUp(requests []Request, levels int) {
	o.results = o.results[:0]
	for n := range o.cells {
		o.results = append(o.results, o.sums[2*n])
	}
	paths := o.paths
	for i := range requests {
		for k := 0; requests[i].Err == nil && k < len(requests[i].Slots); k++ {
			var b curve.Jacobian
			// The slot's own share comes first. It is seldom known, and to start with it saves a full addition.
			for _, step := range slices.Backward(paths[:levels]) {
				if step.known != nil {
					b.AddMixed(&step.known.minusB)
				} else {
					b.AddAssign(&o.sums[2*step.number+1])
				}
			}
			o.results, paths = append(o.results, *b.Neg(&b).AddMixed(&requests[i].TopB)), paths[levels:]
		}
	}
	for n, cell := range o.cells {
		if cell != nil {
			o.results = append(o.results, o.sums[2*n+1])
		}
	}
}
