package commitment

import (
	"sync"
	"sync/atomic"
)

// A shareCache keeps the shares that the readers of a recent version have computed. All
// the slots under a node need its share.
type shareCache struct {
	reading sync.Once               // makes the list
	upper   []atomic.Pointer[share] // of the nodes above the slots, in the order of version.upper
	held    atomic.Int32            // how many shares it has
}

const shareBytes = 2*pointBytes + 16

func (v *version) readShares() *shareCache {
	s := v.shares
	s.reading.Do(func() {
		s.upper = make([]atomic.Pointer[share], len(v.upper)/2)
	})
	return s
}

// upperCell returns where v keeps the share of a node above the slots, or nil.
func (v *version) upperCell(c *Checker, depth, node int) *atomic.Pointer[share] {
	if v.shares == nil {
		return nil
	}
	return &v.readShares().upper[c.nodesAbove(depth, v.span)+node]
}

// sharesBytes returns the memory of v's cache of shares.
func (v *version) sharesBytes() int {
	if v.shares == nil {
		return 0
	}
	return int(v.shares.held.Load()) * shareBytes
}
