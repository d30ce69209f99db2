package commitment

import (
	"sync"

	"github.com/consensys/gnark-crypto/ecc/bn254/fp"

	"github.com/shardroot/shardroot/internal/crypto/curve"
)

// This file checks the lower levels of openings that another node has made. It needs no opening key.

// An OpenedSlot is what somebody says of one slot in a state of a shard.
type OpenedSlot struct {
	Shard, Slot uint32
	Data        *Point // the state's D_s; neighbours that share the pointer share work
	Value       Scalar
	Lower       Opening
}

// SlotBases remembers the base points of slots, each of which costs as much as the rest of its check.
// The zero value is empty, and it is safe for concurrent use.
type SlotBases struct {
	mu    sync.Mutex
	known map[[2]uint32]Point
}

// maxSlotBases is enough for sixteen full shards.
const maxSlotBases = 1 << 16

// Forget lets go of all the points.
func (b *SlotBases) Forget() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.known = nil
}

func (b *SlotBases) of(c *Checker, slots []OpenedSlot) []Point {
	bases := make([]Point, len(slots))
	var missing []int
	b.mu.Lock()
	for i := range slots {
		if bases[i] = b.known[[2]uint32{slots[i].Shard, slots[i].Slot}]; bases[i].IsInfinity() || !onCurve(bases[i]) {
			missing = append(missing, i)
		}
	}
	b.mu.Unlock()
	fields, made := make([][2]fp.Element, len(missing)), make([]Point, len(missing))
	for k, i := range missing {
		fields[k] = c.params.SlotField(slots[i].Shard, slots[i].Slot)
	}
	curve.MapToG1(made, fields)
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.known == nil || len(b.known) > maxSlotBases {
		b.known = map[[2]uint32]Point{}
	}
	for k, i := range missing {
		bases[i], b.known[[2]uint32{slots[i].Shard, slots[i].Slot}] = made[k], made[k]
	}
	return bases
}

// CheckSlots reports whether each slot's lower levels open its shard's data to its value, with one pairing for all.
//
// The equation of a whole opening is the sum of this one and that of CheckTops. So Join makes a good opening of such a
// slot and any checked top opening with the same data, under whatever root comes to hold that.
func (c *Checker) CheckSlots(slots []OpenedSlot, known *SlotBases) bool {
	for i := range slots {
		s := &slots[i]
		if int64(s.Shard) >= int64(c.params.Shards()) || int64(s.Slot) >= int64(c.slots()) || len(s.Lower.A) != len(c.lower) {
			return false
		}
	}
	if len(slots) == 0 {
		return true
	}
	var (
		a      byDigit
		b      weighted
		weight Scalar
	)
	// These give the sum of each weight times its slot's data, less its value's term.
	points, scalars := known.of(c, slots), make([]Scalar, len(slots), len(slots)+1)
	for i := range slots {
		s, r := &slots[i], checkWeight()
		for j, l := range c.lower {
			a[len(c.top)+j][int(s.Slot)/l.under%l.radix].put(s.Lower.A[j], r)
		}
		b.put(s.Lower.B, -r)
		scalars[i].Mul(weight.SetInt64(r), &s.Value).Neg(&scalars[i])
		if i == 0 || s.Data != slots[i-1].Data {
			points, scalars = append(points, *s.Data), append(scalars, Scalar{})
		}
		scalars[len(scalars)-1].Add(&scalars[len(scalars)-1], &weight)
	}
	var (
		e    equation
		work sumSet
		rest Point
	)
	work.move(&rest, points, scalars)
	work.weigh(&e.one, b.points, b.weights)
	timesDigits := a.sum(&work, &e)
	work.weigh(&e.b, []Point{rest, timesDigits}, []int64{c.l, 1})
	work.run()
	return c.holds(&e)
}
