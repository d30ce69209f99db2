package commitment

import (
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/shardroot/shardroot/internal/crypto/curve"
)

// This file keeps combs of the keys of slots that are written. The lower terms are
// sums of one product or a few, in which doublings are most of the work.

const combBytes = int64(unsafe.Sizeof(curve.Comb{}))

// maxCombTerms is the longest sum that is quicker with combs. Vector doublings are cheaper (journal/combs.md).
var maxCombTerms = 6 / min(curve.Lanes(), 2)

// baseColumn names a slot's h. The other columns are its W of each lower level, by depth.
const baseColumn = 0

// A combCache holds the combs of one shard. Nothing is evicted, since writes fall on
// slots almost evenly, and any part of them gains as much as another. A damaged comb
// gives points off the curve, so it is found as a damaged key is.
type combCache struct {
	chunks []atomic.Pointer[[]atomic.Pointer[curve.Comb]] // by slot, then by column

	mu           sync.Mutex
	budget       *Budget
	chargedBytes int64
}

// A combPlace names one key of one shard.
type combPlace struct {
	slice  *Slice
	slot   uint32
	column int
}

func (at combPlace) columns() int { return 1 + len(at.slice.checker.lower) }

func (at combPlace) index() int { return int(at.slot%ChunkSlots)*at.columns() + at.column }

func (at combPlace) get() *curve.Comb {
	if chunk := at.slice.combs.chunks[at.slot/ChunkSlots].Load(); chunk != nil {
		return (*chunk)[at.index()].Load()
	}
	return nil
}

func (at combPlace) put(comb *curve.Comb, budget *Budget) {
	c := &at.slice.combs
	c.mu.Lock()
	defer c.mu.Unlock()
	chunk := &c.chunks[at.slot/ChunkSlots]
	if chunk.Load() == nil {
		chunk.Store(new(make([]atomic.Pointer[curve.Comb], ChunkSlots*at.columns())))
	}
	if (*chunk.Load())[at.index()].Swap(comb) == nil {
		c.budget, c.chargedBytes = budget, c.chargedBytes+combBytes
		budget.chargeCombs(combBytes)
	}
}

// dropCombs gives back the memory that makes the shard's lower terms quicker to
// move. It is for a replica that no longer moves them.
func (s *Slice) dropCombs() {
	c := &s.combs
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.chargedBytes == 0 {
		return
	}
	for i := range c.chunks {
		c.chunks[i].Store(nil)
	}
	c.budget.chargeCombs(-c.chargedBytes)
	c.chargedBytes = 0
}

func (b *Budget) chargeCombs(bytes int64) {
	b.combBytes.Add(bytes)
	b.usedBytes.Add(bytes)
}

// roomForCombs leaves half of the budget to the terms of old epochs, and all of it if they
// need that. The margin keeps combs from being made and dropped by turns.
func (b *Budget) roomForCombs() bool {
	return !b.pinched.Load() && !b.scarce.Load() && b.combBytes.Load() < b.limitBytes/2 && b.firmBytes() < b.limitBytes/4*3
}

// combSums are the sums of a sumSet that use combs.
type combSums struct {
	sums  []curve.CombSum
	to    []*Point
	combs []*curve.Comb // of all the sums
	// fresh are the combs that have only their first point yet.
	fresh []*curve.Comb
	homes []combHome
}

type combHome struct {
	combPlace
	budget *Budget
}

// moveLower arranges for the slots of d from lo up to hi to move a lower term,
// which sums the given column.
func (b *sumSet) moveLower(to *Point, d *keyedDifference, column, lo, hi int) {
	level, byFixedBases := len(d.slice.checker.top)+column, leafBases
	if column != baseColumn {
		byFixedBases = fixedBaseColumn(level)
	}
	if b.byFixedBases.move(to, d.fixedBases[byFixedBases], &d.difference, lo, hi) {
		return
	}
	points := d.bases
	if column != baseColumn {
		points = d.key(level)
	}
	if hi-lo > maxCombTerms {
		b.move(to, points[lo:hi], d.deltas[lo:hi])
		return
	}
	c, first := &b.combed, len(b.combed.combs)
	makes := d.combBudget != nil && d.combBudget.roomForCombs()
	for i := lo; i < hi; i++ {
		at := combPlace{d.slice, d.slots[i], column}
		comb := at.get()
		if comb == nil && !makes {
			clear(c.combs[first:])
			c.combs = c.combs[:first]
			b.move(to, points[lo:hi], d.deltas[lo:hi])
			return
		}
		if comb == nil {
			comb = &curve.Comb{points[i]}
			c.fresh, c.homes = append(c.fresh, comb), append(c.homes, combHome{at, d.combBudget})
		}
		c.combs = append(c.combs, comb)
	}
	c.sums, c.to = append(c.sums, curve.CombSum{Start: *to, Combs: c.combs[first:], Scalars: d.deltas[lo:hi]}), append(c.to, to)
}

// run computes the sums, with room for their values in out, and leaves c empty.
func (c *combSums) run(out []Point) {
	if len(c.sums) == 0 {
		return
	}
	curve.FillCombs(c.fresh)
	for i, home := range c.homes {
		home.put(c.fresh[i], home.budget)
	}
	curve.CombSums(out[:len(c.sums)], c.sums)
	for i, to := range c.to {
		*to = out[i]
	}
	*c = combSums{emptied(c.sums), emptied(c.to), emptied(c.combs), emptied(c.fresh), emptied(c.homes)}
}
