package commitment

import (
	"sync"
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/crypto/curve"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
)

// This file keeps fixed-base tables of the keys of a busy shard, on a node with memory to spare (journal/rakes.md).
// A damaged fixed-base table gives points off the curve, so it is found as a damaged key is.

const (
	// A batch is busy if it changes minBusySlots, and one slot in busySlots. It then makes a fixed-base table for each slot that it
	// changes. So the cost never comes at once, and a shard has them all after it is rewritten some six times.
	minBusySlots, busySlots = 16, 32
	// A budget is ample if it has ampleSlotBytes for each slot of its replicas. With less, a node's pages need the memory more.
	ampleSlotBytes = 2 << 10
	// minCoarseSlots is how many slots a term must sum for coarse fixed-base tables to beat fine ones.
	minCoarseSlots = 64
)

// A fixedBaseColumn names one key of each slot: the tag or a W by its level, or one of these.
type fixedBaseColumn int

const (
	leafBases fixedBaseColumn = 1 + scheme.MaxLevels + iota // h, for the U's of slots and families
	dataBases                                               // h, for the data alone
	fixedBaseColumns
)

// A fixedBaseCache holds the fixed-base tables of one shard. Each column has those of the first so many slots.
type fixedBaseCache struct {
	columns [fixedBaseColumns]atomic.Pointer[[]curve.FixedBase]
	growing atomic.Bool // One caller at a time appends to them, in place.

	mu     sync.Mutex // is never held while computing
	budget *Budget
}

// A fixedBaseBudget is apart from a Budget's limit. Fixed-base tables live on memory that nothing else in the process wants.
type fixedBaseBudget struct {
	usedBytes atomic.Int64
	// Fixed-base tables are made up to roomBytes, and dropped beyond keptBytes.
	roomBytes, keptBytes atomic.Int64
	ample                atomic.Bool
}

// SetSlots says how many slots the replicas that share b use in all.
func (b *Budget) SetSlots(slots int) {
	ample := b.limitBytes >= int64(slots)*ampleSlotBytes
	b.fixedBases.ample.Store(ample)
	b.scarce.Store(!ample && curve.Lanes() > 1)
}

// Spare says how much more memory the process may take. Fixed-base tables leave it as much as b's limit, and
// give way before half of that is gone. So no cache shrinks for them, and they are not made and dropped by turns.
func (b *Budget) Spare(bytes int64) {
	bytes += b.FixedBaseBytes()
	b.fixedBases.roomBytes.Store(bytes - b.limitBytes)
	b.fixedBases.keptBytes.Store(bytes - b.limitBytes/2)
}

// FixedBaseBytes returns the memory that fixed-base tables take. It is no part of UsedBytes.
func (b *Budget) FixedBaseBytes() int64 { return b.fixedBases.usedBytes.Load() }

func (b *Budget) roomForFixedBases() bool {
	return b.keepsFixedBases() && b.FixedBaseBytes() < b.fixedBases.roomBytes.Load()
}

func (b *Budget) keepsFixedBases() bool {
	return b.fixedBases.ample.Load() && !b.pinched.Load() && b.FixedBaseBytes() <= b.fixedBases.keptBytes.Load()
}

// ReviewFixedBases drops p's fixed-base tables if their memory is wanted. Each batch does that too, so this is for idle shards.
func (p *Prover) ReviewFixedBases() {
	if p.budget.FixedBaseBytes() > 0 && !p.budget.keepsFixedBases() {
		p.slice.fixedBases.drop(0, fixedBaseColumns)
	}
}

func (c *fixedBaseCache) column(column fixedBaseColumn) []curve.FixedBase {
	if fixedBases := c.columns[column].Load(); fixedBases != nil {
		return *fixedBases
	}
	return nil
}

func fixedBaseBytes(fixedBases []curve.FixedBase) int64 {
	const sliceBytes = 24
	if len(fixedBases) == 0 {
		return 0
	}
	return int64(len(fixedBases) * (sliceBytes + len(fixedBases[0])*pointBytes))
}

// replace sets a column, unless it has changed from old meanwhile.
func (c *fixedBaseCache) replace(column fixedBaseColumn, old, next *[]curve.FixedBase, budget *Budget) {
	c.mu.Lock()
	defer c.mu.Unlock()
	before := fixedBaseBytes(c.column(column))
	if budget != nil {
		c.budget = budget
	}
	if c.columns[column].CompareAndSwap(old, next) {
		c.budget.fixedBases.usedBytes.Add(fixedBaseBytes(c.column(column)) - before)
	}
}

// drop gives back the columns from first up to end.
func (c *fixedBaseCache) drop(first, end fixedBaseColumn) {
	for column := first; column < end; column++ {
		for old := c.columns[column].Load(); old != nil; old = c.columns[column].Load() {
			c.replace(column, old, nil, nil)
		}
	}
}

// growFixedBases follows a batch that changes so many of a shard's first span slots. It fills the columns in order,
// and reports whether it made any fixed-base table.
func (s *Slice) growFixedBases(b *sumSet, budget *Budget, changed, span int, columns ...fixedBaseColumn) (grown bool, _ error) {
	if budget != nil && !budget.keepsFixedBases() {
		s.fixedBases.drop(0, fixedBaseColumns)
	}
	if budget == nil || changed < max(minBusySlots, span/busySlots) || s.fixedBases.growing.Swap(true) {
		return false, nil
	}
	defer s.fixedBases.growing.Store(false)
	for _, column := range columns {
		old, fixedBases := s.fixedBases.columns[column].Load(), s.fixedBases.column(column)
		var slots []uint32
		for slot := len(fixedBases); slot < span && changed > 0 && budget.roomForFixedBases(); slot, changed = slot+1, changed-1 {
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
		fixedBases = curve.AppendFixedBases(fixedBases, points[first:][:len(slots)], s.checker.pitch(column))
		s.fixedBases.replace(column, old, &fixedBases, budget)
		grown = true
	}
	return grown, nil
}

func (c *Checker) pitch(column fixedBaseColumn) curve.Pitch {
	if depth := int(column) - len(c.top); column == leafBases || column != dataBases && c.under(max(0, depth)) < minCoarseSlots {
		return curve.Fine
	}
	return curve.Coarse
}

// leafKeys is the column of the slots' own P's.
func (c *Checker) leafKeys() fixedBaseColumn { return fixedBaseColumn(len(c.top) + len(c.lower)) }

// movedColumns appends the columns that a version's terms sum. The shortest sums gain most from fixed-base tables, and come first.
func (c *Checker) movedColumns(columns []fixedBaseColumn, span int, report bool) []fixedBaseColumn {
	columns = append(columns, leafBases, c.leafKeys())
	for depth := len(c.lower) - 1; depth > 0 && c.hasSiblings(depth, span); depth-- {
		columns = append(columns, fixedBaseColumn(len(c.top)+depth))
	}
	for level := 0; report && level <= len(c.top); level++ {
		columns = append(columns, fixedBaseColumn(level))
	}
	return columns
}

// fixedBaseSums are the sums of a sumSet that use fixed-base tables.
type fixedBaseSums struct {
	sums       []curve.FixedBaseSum
	to         []*Point
	fixedBases []curve.FixedBase // of all the sums
}

// move arranges for the slots of d from lo up to hi to move a term, if the column has their fixed-base tables, and reports that.
func (r *fixedBaseSums) move(to *Point, column []curve.FixedBase, d *difference, lo, hi int) bool {
	if lo == hi || int(d.slots[hi-1]) >= len(column) {
		return false
	}
	first := len(r.fixedBases)
	for _, slot := range d.slots[lo:hi] {
		r.fixedBases = append(r.fixedBases, column[slot])
	}
	r.sums, r.to = append(r.sums, curve.FixedBaseSum{Start: *to, FixedBases: r.fixedBases[first:], Scalars: d.deltas[lo:hi]}), append(r.to, to)
	return true
}

// run computes the sums, with room for their values in out, and leaves r empty.
func (r *fixedBaseSums) run(out []Point) {
	if len(r.sums) == 0 {
		return
	}
	curve.FixedBaseSums(out[:len(r.sums)], r.sums)
	for i, to := range r.to {
		*to = out[i]
	}
	*r = fixedBaseSums{emptied(r.sums), emptied(r.to), emptied(r.fixedBases)}
}
