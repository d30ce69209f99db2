package commitment

import (
	"sync"
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/crypto/curve"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
)

// This file keeps rakes of the keys of a busy shard, on a node with memory to spare (journal/rakes.md).
// A damaged rake gives points off the curve, so it is found as a damaged key is.

const (
	// A batch is busy if it changes minBusySlots, and one slot in busySlots. It then makes a rake for each slot that it
	// changes. So the cost never comes at once, and a shard has them all after it is rewritten some six times.
	minBusySlots, busySlots = 16, 32
	// A budget is ample if it has ampleSlotBytes for each slot of its replicas. With less, a node's pages need the memory more.
	ampleSlotBytes = 2 << 10
	// minCoarseSlots is how many slots a term must sum for coarse rakes to beat fine ones.
	minCoarseSlots = 64
)

// A rakeColumn names one key of each slot: the tag or a W by its level, or one of these.
type rakeColumn int

const (
	leafBases rakeColumn = 1 + scheme.MaxLevels + iota // h, for the U's of slots and families
	dataBases                                          // h, for the data alone
	rakeColumns
)

// A rakeCache holds the rakes of one shard. Each column has those of the first so many slots.
type rakeCache struct {
	columns [rakeColumns]atomic.Pointer[[]curve.Rake]
	growing atomic.Bool // One caller at a time appends to them, in place.

	mu     sync.Mutex // is never held while computing
	budget *Budget
}

// A rakeBudget is apart from a Budget's limit. Rakes live on memory that nothing else in the process wants.
type rakeBudget struct {
	usedBytes atomic.Int64
	// Rakes are made up to roomBytes, and dropped beyond keptBytes.
	roomBytes, keptBytes atomic.Int64
	ample                atomic.Bool
}

// Hold says how many slots the replicas that share b use in all.
func (b *Budget) Hold(slots int) {
	ample := b.limitBytes >= int64(slots)*ampleSlotBytes
	b.rakes.ample.Store(ample)
	b.scarce.Store(!ample && curve.Lanes() > 1)
}

// Spare says how much more memory the process may take. Rakes leave it as much as b's limit, and
// give way before half of that is gone. So no cache shrinks for them, and they are not made and dropped by turns.
func (b *Budget) Spare(bytes int64) {
	bytes += b.RakeBytes()
	b.rakes.roomBytes.Store(bytes - b.limitBytes)
	b.rakes.keptBytes.Store(bytes - b.limitBytes/2)
}

// RakeBytes returns the memory that rakes take. It is no part of UsedBytes.
func (b *Budget) RakeBytes() int64 { return b.rakes.usedBytes.Load() }

func (b *Budget) roomForRakes() bool {
	return b.keepsRakes() && b.RakeBytes() < b.rakes.roomBytes.Load()
}

func (b *Budget) keepsRakes() bool {
	return b.rakes.ample.Load() && !b.pinched.Load() && b.RakeBytes() <= b.rakes.keptBytes.Load()
}

// ReviewRakes drops p's rakes if their memory is wanted. Each batch does that too, so this is for idle shards.
func (p *Prover) ReviewRakes() {
	if p.budget.RakeBytes() > 0 && !p.budget.keepsRakes() {
		p.slice.rakes.drop(0, rakeColumns)
	}
}

func (c *rakeCache) column(column rakeColumn) []curve.Rake {
	if rakes := c.columns[column].Load(); rakes != nil {
		return *rakes
	}
	return nil
}

func rakeBytes(rakes []curve.Rake) int64 {
	const sliceBytes = 24
	if len(rakes) == 0 {
		return 0
	}
	return int64(len(rakes) * (sliceBytes + len(rakes[0])*pointBytes))
}

// replace sets a column, unless it has changed from old meanwhile.
func (c *rakeCache) replace(column rakeColumn, old, next *[]curve.Rake, budget *Budget) {
	c.mu.Lock()
	defer c.mu.Unlock()
	before := rakeBytes(c.column(column))
	if budget != nil {
		c.budget = budget
	}
	if c.columns[column].CompareAndSwap(old, next) {
		c.budget.rakes.usedBytes.Add(rakeBytes(c.column(column)) - before)
	}
}

// drop gives back the columns from first up to end.
func (c *rakeCache) drop(first, end rakeColumn) {
	for column := first; column < end; column++ {
		for old := c.columns[column].Load(); old != nil; old = c.columns[column].Load() {
			c.replace(column, old, nil, nil)
		}
	}
}

// growRakes follows a batch that changes so many of a shard's first span slots. It fills the columns in order,
// and reports whether it made any rake.
func (s *Slice) growRakes(b *sumSet, budget *Budget, changed, span int, columns ...rakeColumn) (grown bool, _ error) {
	if budget != nil && !budget.keepsRakes() {
		s.rakes.drop(0, rakeColumns)
	}
	if budget == nil || changed < max(minBusySlots, span/busySlots) || s.rakes.growing.Swap(true) {
		return false, nil
	}
	defer s.rakes.growing.Store(false)
	for _, column := range columns {
		old, rakes := s.rakes.columns[column].Load(), s.rakes.column(column)
		var slots []uint32
		for slot := len(rakes); slot < span && changed > 0 && budget.roomForRakes(); slot, changed = slot+1, changed-1 {
			slots = append(slots, uint32(slot))
		}
		if slots == nil {
			continue
		}
		part, first := Bases, 0
		if column < leafBases {
			part, first = Keys, int(column)*len(slots)
		}
		points, err := b.columns(s, part, slots)
		if err != nil {
			return false, err
		}
		rakes = curve.AppendRakes(rakes, points[first:][:len(slots)], s.checker.pitch(column))
		s.rakes.replace(column, old, &rakes, budget)
		grown = true
	}
	return grown, nil
}

func (c *Checker) pitch(column rakeColumn) curve.Pitch {
	if depth := int(column) - len(c.top); column == leafBases || column != dataBases && c.under(max(0, depth)) < minCoarseSlots {
		return curve.Fine
	}
	return curve.Coarse
}

// leafKeys is the column of the slots' own P's.
func (c *Checker) leafKeys() rakeColumn { return rakeColumn(len(c.top) + len(c.lower)) }

// movedColumns appends the columns that a version's terms sum. The shortest sums gain most from rakes, and come first.
func (c *Checker) movedColumns(columns []rakeColumn, span int, report bool) []rakeColumn {
	columns = append(columns, leafBases, c.leafKeys())
	for depth := len(c.lower) - 1; depth > 0 && c.hasSiblings(depth, span); depth-- {
		columns = append(columns, rakeColumn(len(c.top)+depth))
	}
	for level := 0; report && level <= len(c.top); level++ {
		columns = append(columns, rakeColumn(level))
	}
	return columns
}

// rakeSums are the sums of a sumSet that use rakes.
type rakeSums struct {
	sums  []curve.RakeSum
	to    []*Point
	rakes []curve.Rake // of all the sums
}

// move arranges for the slots of d from lo up to hi to move a term, if the column has their rakes, and reports that.
func (r *rakeSums) move(to *Point, column []curve.Rake, d *difference, lo, hi int) bool {
	if lo == hi || int(d.slots[hi-1]) >= len(column) {
		return false
	}
	first := len(r.rakes)
	for _, slot := range d.slots[lo:hi] {
		r.rakes = append(r.rakes, column[slot])
	}
	r.sums, r.to = append(r.sums, curve.RakeSum{Start: *to, Rakes: r.rakes[first:], Scalars: d.deltas[lo:hi]}), append(r.to, to)
	return true
}

// run computes the sums, with room for their values in out, and leaves r empty.
func (r *rakeSums) run(out []Point) {
	if len(r.sums) == 0 {
		return
	}
	curve.RakeSums(out[:len(r.sums)], r.sums)
	for i, to := range r.to {
		*to = out[i]
	}
	*r = rakeSums{emptied(r.sums), emptied(r.to), emptied(r.rakes)}
}
