package commitment

import (
	"math/bits"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/scheme"
)

// This file keeps the terms that writes replace, so that a reader of an old state
// need not multiply them again. A term is found by its slot and its value, never by
// its place in the history, so any of them may be dropped and none can be misapplied.

// A termName stands for a term: its slot, above the first nameBits of its value. Values are
// hashes, and a leaf with a term of another value would not add up.
type termName uint64

const nameBits = 40

func nameOf(slot uint32, value *Scalar) termName {
	return termName(slot)<<nameBits | termName(value[0]&(1<<nameBits-1))
}

func (m termName) slot() int { return int(m >> nameBits) }

// replacedTerms are those of a state's slots that the next state changed.
type replacedTerms struct {
	names  []termName // ascending
	points []Point    // for each name its U and its P
}

const replacedTermBytes = 8 + 2*pointBytes

// With scarce memory, terms are kept only if no more than one slot in scarceReplacedSlots has changed. More
// writes take more memory, but never cost a reader more than one leaf.
const scarceReplacedSlots = 32

// replacedBy returns the terms in l's leaves that next does not have, or nil if l has no leaves
// or more than most slots have changed.
func (l *liveTerms) replacedBy(next *liveTerms, radix, most int) *replacedTerms {
	if l.heldLeaves() == 0 {
		return nil
	}
	var room [256]uint32
	slots := l.appendChanged(room[:0], next, radix)
	if len(slots) > most {
		return nil
	}
	names := make([]termName, 0, len(slots))
	for _, slot := range slots {
		if value := l.values.Get(slot); !value.IsZero() && l.leaves[int(slot)/radix] != nil {
			names = append(names, nameOf(slot, &value))
		}
	}
	r := &replacedTerms{names, make([]Point, 0, 2*len(names))}
	for _, m := range names {
		t := split(l.leaves[m.slot()/radix])
		r.points = append(r.points, t.u[m.slot()%radix], t.p[m.slot()%radix])
	}
	return r
}

// A gathering fills a leaf with terms that have been computed before.
type gathering struct {
	first  int // the family's first slot
	values [scheme.MaxRadix]Scalar
	wanted uint32 // a bit for each slot in use that has no term yet
	leaf   []Point
}

func newGathering(values Vector, family, radix int) gathering {
	g := gathering{first: family * radix, leaf: make([]Point, 2*radix)}
	for digit := range radix {
		if g.values[digit] = values.Get(uint32(g.first + digit)); !g.values[digit].IsZero() {
			g.wanted |= 1 << digit
		}
	}
	return g
}

// search looks for the terms of the state after batch seq. Those that have not
// changed are in a live version, and each other was replaced at seq or later.
func (g *gathering) search(all []entry, seq uint64) {
	for i := len(all) - 1; i >= 0 && g.wanted != 0 && all[i].isLive; i-- {
		if v := all[i].version; v.checked.Load() {
			g.takeLive(v.live)
		}
	}
	for i, _ := search(all, seq); i < len(all) && g.wanted != 0; i++ {
		if all[i].replaced != nil {
			g.takeReplaced(all[i].replaced)
		}
	}
}

func (g *gathering) takeLive(l *liveTerms) {
	family := g.first / (len(g.leaf) / 2)
	if family >= len(l.leaves) || l.leaves[family] == nil {
		return
	}
	t := split(l.leaves[family])
	for rest := g.wanted; rest != 0; rest &= rest - 1 {
		if digit := bits.TrailingZeros32(rest); l.values.Get(uint32(g.first+digit)) == g.values[digit] {
			g.take(digit, &t.u[digit], &t.p[digit])
		}
	}
}

func (g *gathering) takeReplaced(r *replacedTerms) {
	i, _ := slices.BinarySearch(r.names, termName(g.first)<<nameBits)
	for ; i < len(r.names) && r.names[i].slot() < g.first+len(g.leaf)/2; i++ {
		slot := r.names[i].slot()
		if digit := slot - g.first; g.wanted>>digit&1 == 1 && r.names[i] == nameOf(uint32(slot), &g.values[digit]) {
			g.take(digit, &r.points[2*i], &r.points[2*i+1])
		}
	}
}

func (g *gathering) take(digit int, u, p *Point) {
	t := split(g.leaf)
	t.u[digit], t.p[digit] = *u, *p
	g.wanted &^= 1 << digit
}

// missing returns the slots whose terms were not found, with their values.
func (g *gathering) missing() (d difference) {
	for rest := g.wanted; rest != 0; rest &= rest - 1 {
		digit := bits.TrailingZeros32(rest)
		d.slots, d.deltas = append(d.slots, uint32(g.first+digit)), append(d.deltas, g.values[digit])
	}
	return d
}
