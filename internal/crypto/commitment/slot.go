package commitment

import (
	"iter"
	"slices"
	"sync"

	"github.com/shardroot/shardroot/internal/crypto/curve"
)

// A slotOpener opens slots of any number of states, with one pass of the stencil
// and one inversion. One opening has only four or six sums, for eight lanes.
type slotOpener struct {
	weighing
	// shares has an entry for each slot and lower level: the share that belongs
	// there, or noShare.
	shares []int
	// results are the sums that become points: the A of each share, and then for
	// each slot its lower B and its whole B.
	results []curve.Jacobian
}

// noShare stands for the share of a node without siblings, which is the identity.
const noShare = -1

var slotOpeners = sync.Pool{New: func() any { return new(slotOpener) }}

// arrange adds the shares of r's slots in v, or none if it fails. A slot reuses
// what it has in common with the one before.
func (o *slotOpener) arrange(r *Request, v *version) error {
	c, rows, shares := r.Prover.slice.checker, len(o.rows), len(o.shares)
	last, before := len(c.lower)-1, -1
	var leaf []Point
	for _, number := range r.Slots {
		slot := int(number)
		shared := func(under int) bool { return before >= 0 && before/under == slot/under }
		err := v.checkValue(r.Values, slot)
		if err == nil && !shared(c.familySlots()) {
			leaf, err = r.Prover.leafFor(v, r.Values, slot)
		}
		if err != nil {
			clear(o.rows[rows:])
			o.rows, o.shares = o.rows[:rows], o.shares[:shares]
			return err
		}
		for i, l := range c.lower[:last] {
			switch {
			case !c.hasSiblings(i+1, v.span):
				o.shares = append(o.shares, noShare)
			case shared(l.under):
				o.shares = append(o.shares, o.shares[len(o.shares)-len(c.lower)])
			default:
				o.addShare(v.level(c, i+1), slot/l.under, l.radix)
			}
		}
		o.addShare(split(leaf), slot%c.familySlots(), c.familySlots())
		before = slot
	}
	return nil
}

func (o *slotOpener) addShare(level terms, node, radix int) {
	o.shares = append(o.shares, len(o.rows)/2)
	o.add(level, node, radix)
}

// finish computes what was arranged, and fills in the requests that have no error.
func (o *slotOpener) finish(c *Checker, requests []Request) {
	o.run(c.stencil)
	o.results = o.results[:0]
	for n := 0; n < len(o.sums); n += 2 {
		o.results = append(o.results, o.sums[n])
	}
	firstB, levels := len(o.results), len(c.lower)
	for r, shares := range o.arranged(requests, levels) {
		for path := range slices.Chunk(shares, levels) {
			var b curve.Jacobian
			for _, n := range path {
				if n != noShare {
					b.SubAssign(&o.sums[2*n+1])
				}
			}
			whole := b
			o.results = append(o.results, b, *whole.AddMixed(&r.Top.B))
		}
	}
	o.points = slices.Grow(o.points[:0], len(o.results))[:len(o.results)]
	curve.Affine(o.points, o.results)

	bs := o.points[firstB:]
	for r, shares := range o.arranged(requests, levels) {
		for path := range slices.Chunk(shares, levels) {
			a := append(make([]Point, 0, len(r.Top.A)+levels), r.Top.A...)[:len(r.Top.A)+levels]
			opened := SlotOpening{Lower: Opening{A: a[len(r.Top.A):], B: bs[0]}}
			opened.Whole.A, opened.Whole.B, bs = a, bs[1], bs[2:]
			for i, n := range path {
				if n != noShare {
					opened.Lower.A[i] = o.points[n]
				}
			}
			if !onCurve(opened.Lower.B) || !onCurve(opened.Lower.A...) {
				r.Err = ErrDamaged
			}
			r.Openings = append(r.Openings, opened)
		}
	}
	o.shares = o.shares[:0]
}

// arranged yields each request that has no error, with the shares of its slots.
func (o *slotOpener) arranged(requests []Request, levels int) iter.Seq2[*Request, []int] {
	return func(yield func(*Request, []int) bool) {
		rest := o.shares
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
