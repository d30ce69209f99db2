// Package terms compares three times at which a primary can make the opening
// terms of a shard's lower levels. The product uses Eager.
//
// It holds only the curve work, for shards with 256 slots in use under three
// top levels, and leaves out versions, caches and checks.
//
//	go test -bench . -cpu 1
package terms

import (
	"github.com/shardroot/shardroot/internal/crypto/curve"
)

// A Policy says when terms are made.
type Policy string

// The policies.
const (
	// Eager moves every term with every batch.
	Eager Policy = "eager"
	// Lazy moves a term when a reader needs it.
	Lazy Policy = "lazy"
	// Derived moves the families' terms with every batch, and keeps none for slots.
	Derived Policy = "derived"
)

const (
	radix = 16
	// Slots is how many slots a shard uses.
	Slots = radix * radix
	lcm   = 360360 // of 1 to 15
)

// The columns of a Key. Those before wFamily make the report to the sealers.
const (
	base    = 0
	wFamily = 5
	wSlot   = 6
)

// A Key has h, the tag, three top W's and two lower W's, for every slot.
type Key [7][Slots]curve.Point

// A Shard is one primary's state.
type Shard struct {
	Report           [wFamily]curve.Point
	values           [Slots]curve.Scalar
	familyU, familyP [radix]curve.Point
	slotU, slotP     [Slots]curve.Point
	// Under Lazy, the values that the families' terms and the slots' terms stand for.
	inFamilies, inSlots [Slots]curve.Scalar
}

// A Change gives a slot a new value.
type Change struct {
	Slot  int
	Value curve.Scalar
}

// work collects sums for one call each of curve.Sums and curve.SmallSums.
type work struct {
	key              *Key
	sums             []curve.Sum
	smalls           []curve.SmallSum
	sumsTo, smallsTo []*curve.Point
}

func (w *work) move(to *curve.Point, column int, deltas []Change) {
	if len(deltas) == 0 {
		return
	}
	sum := curve.Sum{Start: *to, Points: make([]curve.Point, len(deltas)), Scalars: make([]curve.Scalar, len(deltas))}
	for i, d := range deltas {
		sum.Points[i], sum.Scalars[i] = w.key[column][d.Slot], d.Value
	}
	w.sums, w.sumsTo = append(w.sums, sum), append(w.sumsTo, to)
}

func (w *work) weigh(to *curve.Point, points []curve.Point, weights []int64) {
	w.smalls, w.smallsTo = append(w.smalls, curve.SmallSum{Points: points, Weights: weights}), append(w.smallsTo, to)
}

func (w *work) run() {
	out := make([]curve.Point, max(len(w.sums), len(w.smalls)))
	curve.Sums(out[:len(w.sums)], w.sums)
	for i, to := range w.sumsTo {
		*to = out[i]
	}
	curve.SmallSums(out[:len(w.smalls)], w.smalls)
	for i, to := range w.smallsTo {
		*to = out[i]
	}
	*w = work{key: w.key}
}

// catchUp makes old equal to now in the given slots, and returns the deltas.
func catchUp(old, now *[Slots]curve.Scalar, from, to int) (deltas []Change) {
	for slot := from; slot < to; slot++ {
		if old[slot] != now[slot] {
			deltas = append(deltas, Change{slot, *new(curve.Scalar).Sub(&now[slot], &old[slot])})
			old[slot] = now[slot]
		}
	}
	return deltas
}

func inFamily(deltas []Change, family int) (some []Change) {
	for _, d := range deltas {
		if d.Slot/radix == family {
			some = append(some, d)
		}
	}
	return some
}

var ones = func() (ones [radix]int64) {
	for i := range ones {
		ones[i] = 1
	}
	return ones
}()

// Write applies one batch to each shard. A batch names a slot once at most.
func (p Policy) Write(key *Key, shards []*Shard, batches [][]Change) {
	w := work{key: key}
	type addition struct {
		to     *curve.Point
		points []curve.Point
	}
	var additions []addition
	for i, s := range shards {
		deltas := make([]Change, len(batches[i]))
		for j, c := range batches[i] {
			deltas[j] = Change{c.Slot, *new(curve.Scalar).Sub(&c.Value, &s.values[c.Slot])}
			s.values[c.Slot] = c.Value
		}
		for column := range s.Report {
			if column != base || p == Lazy {
				w.move(&s.Report[column], column, deltas)
			}
		}
		for family := 0; family < radix && p != Lazy; family++ {
			some := inFamily(deltas, family)
			w.move(&s.familyP[family], wFamily, some)
			if p == Derived {
				w.move(&s.familyU[family], base, some)
			} else if some != nil {
				additions = append(additions, addition{&s.familyU[family], s.slotU[family*radix:][:radix]})
			}
		}
		for j := 0; j < len(deltas) && p == Eager; j++ {
			w.move(&s.slotU[deltas[j].Slot], base, deltas[j:j+1])
			w.move(&s.slotP[deltas[j].Slot], wSlot, deltas[j:j+1])
		}
	}
	w.run()
	for _, a := range additions {
		w.weigh(a.to, a.points, ones[:])
	}
	w.run()
	for i := 0; i < len(shards) && p != Lazy; i++ {
		w.weigh(&shards[i].Report[base], shards[i].familyU[:], ones[:])
	}
	w.run()
}

func weights(digit int) []int64 {
	w := make([]int64, radix)
	for t := range w {
		if t != digit {
			w[t] = lcm / int64(t-digit)
		}
	}
	return w
}

// Open returns the weighted sums of U and of P, for a slot's family and for the slot.
func (p Policy) Open(key *Key, s *Shard, slot int) (sums [4]curve.Point) {
	w, first := work{key: key}, slot-slot%radix
	if p == Lazy {
		behind := catchUp(&s.inFamilies, &s.values, 0, Slots)
		for family := range radix {
			some := inFamily(behind, family)
			w.move(&s.familyU[family], base, some)
			w.move(&s.familyP[family], wFamily, some)
		}
		for _, d := range catchUp(&s.inSlots, &s.values, first, first+radix) {
			w.move(&s.slotU[d.Slot], base, []Change{d})
			w.move(&s.slotP[d.Slot], wSlot, []Change{d})
		}
		w.run()
	}
	w.weigh(&sums[0], s.familyU[:], weights(slot/radix))
	w.weigh(&sums[1], s.familyP[:], weights(slot/radix))
	if p == Derived {
		var weighted []Change
		for t, weight := range weights(slot % radix) {
			v := new(curve.Scalar).SetInt64(weight)
			weighted = append(weighted, Change{first + t, *v.Mul(v, &s.values[first+t])})
		}
		w.move(&sums[2], base, weighted)
		w.move(&sums[3], wSlot, weighted)
	} else {
		w.weigh(&sums[2], s.slotU[first:][:radix], weights(slot%radix))
		w.weigh(&sums[3], s.slotP[first:][:radix], weights(slot%radix))
	}
	w.run()
	return sums
}
