package commitment

import "github.com/shardroot/shardroot/internal/crypto/curve"

// OpenOnce is OpenSlowly for a state that will probably not be read again. It opens a single slot without
// deriving the terms, which takes about half the time and leaves nothing for the next read.
func OpenOnce(r *Request) {
	if p := r.Prover; len(r.Slots) == 1 && p.find(r.Seq, r.Data) == nil {
		if opening, ok := p.slice.openDirectly(r.Values, r.Data, r.Slots[0]); ok {
			opening.B = curve.Add(&opening.B, &r.TopB)
			r.Openings, r.Err = []Opening{opening}, nil
			return
		}
	}
	OpenSlowly(r) // It also says what is wrong.
}

// openDirectly makes the lower levels' opening as sums over the values, and reports whether it fits data.
// Each other slot adds to the level at which its digits first differ, with the weight L/d of its sibling there.
func (s *Slice) openDirectly(values Vector, data Point, slot uint32) (_ Opening, ok bool) {
	var b sumSet
	c, value := s.checker, values.Get(slot)
	d, err := b.keyed(s, b.diff(Vector{}, values))
	if err != nil || value.IsZero() {
		return Opening{}, false
	}
	opening, own := Opening{A: make([]Point, len(c.lower))}, data
	bases, weights := make([][]Point, len(c.lower)), make([][]Scalar, len(c.lower))
	keys, minusWeights := make([]Point, 0, len(d.slots)), make([]Scalar, 0, len(d.slots))
	for n, other := range d.slots {
		if other == slot {
			b.move(&own, d.bases[n:n+1], []Scalar{*new(Scalar).Neg(&value)})
		}
		for i, l := range c.lower {
			if distance := int(other)/l.under - int(slot)/l.under; distance != 0 {
				var weight Scalar
				weight.SetInt64(c.l/int64(distance)).Mul(&weight, &d.deltas[n])
				bases[i], weights[i] = append(bases[i], d.bases[n]), append(weights[i], weight)
				keys, minusWeights = append(keys, d.key(1 + len(c.top) + i)[n]), append(minusWeights, *weight.Neg(&weight))
				break
			}
		}
	}
	for i := range c.lower {
		b.move(&opening.A[i], bases[i], weights[i])
	}
	b.move(&opening.B, keys, minusWeights)
	b.run()

	var e equation
	all := weighted{[]Point{own}, []int64{c.l}}
	for i, l := range c.lower {
		e.a[1+len(c.top)+i] = opening.A[i]
		all.put(opening.A[i], int64(int(slot)/l.under%l.radix))
	}
	e.one.Neg(&opening.B)
	b.weigh(&e.b, all.points, all.weights)
	b.run()
	return opening, c.holds(&e)
}
