package commitment

import (
	"sync"
	"sync/atomic"
)

// A shareCache keeps the shares that the readers of a recent version have computed. All
// the slots under a node need its share, and a slot's own may be made in lanes that would idle.
type shareCache struct {
	reading  sync.Once               // makes the two lists
	upper    []atomic.Pointer[share] // of the nodes above the slots, in the order of version.upper
	families []atomic.Pointer[[]atomic.Pointer[share]]
	opened   atomic.Int32 // how many slots have been
	held     atomic.Int32 // how many shares it has
}

const shareBytes = 2*pointBytes + 16

func (v *version) readShares(c *Checker) *shareCache {
	s := v.shares
	s.reading.Do(func() {
		s.upper = make([]atomic.Pointer[share], len(v.upper)/2)
		s.families = make([]atomic.Pointer[[]atomic.Pointer[share]], ceilDiv(v.span, c.familySlots()))
	})
	return s
}

// upperCell returns where v keeps the share of a node above the slots, or nil.
func (v *version) upperCell(c *Checker, depth, node int) *atomic.Pointer[share] {
	if v.shares == nil {
		return nil
	}
	return &v.readShares(c).upper[c.nodesAbove(depth, v.span)+node]
}

// busyPart says when a version is read so often that a share made ahead will probably repay its
// conversion and its memory: once one slot in so many has been opened.
const busyPart = 24

// familyCells counts an opening, and returns where v keeps the shares of a family's slots, or nil.
func (v *version) familyCells(c *Checker, family int) []atomic.Pointer[share] {
	if v.shares == nil || int(v.shares.opened.Load()) <= v.span/busyPart && int(v.shares.opened.Add(1)) <= v.span/busyPart {
		return nil
	}
	cells := &v.readShares(c).families[family]
	if cells.Load() == nil {
		cells.CompareAndSwap(nil, new(make([]atomic.Pointer[share], c.familySlots())))
	}
	return *cells.Load()
}

// sharesBytes returns the memory of v's cache of shares.
func (v *version) sharesBytes() int {
	if v.shares == nil {
		return 0
	}
	return int(v.shares.held.Load()) * shareBytes
}
