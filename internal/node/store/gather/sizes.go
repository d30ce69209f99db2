package gather

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/node/store/rows"
)

// This file keeps track of large pages. Whatever works on a page holds a few copies of it,
// and with no slots left a page grows without bound.

// LargeBytes is the size, without values, from which a page is large.
const LargeBytes = 64 << 10

// Copies is how many a Gatherer holds of a page: as it was read, and put together.
const Copies = 2

// The room for a large page has one part in spareShare to spare.
const spareShare = 8

// Sizes has the sizes of one shard's large pages, as they were last hashed.
type Sizes struct {
	largest atomic.Int64 // zero if none is large

	mu     sync.Mutex
	bySlot []int64 // nil if none is large
}

// Note takes the size of a slot's page, or zero if it has none.
func (z *Sizes) Note(slot uint32, sizeBytes int) {
	size := int64(sizeBytes)
	if size < LargeBytes {
		if size = 0; z.largest.Load() == 0 {
			return
		}
	}
	z.mu.Lock()
	defer z.mu.Unlock()
	z.bySlot = append(z.bySlot, make([]int64, max(0, int(slot)+1-len(z.bySlot)))...)
	before, largest := z.bySlot[slot], z.largest.Load()
	if z.bySlot[slot] = size; size >= largest {
		z.largest.Store(size)
	} else if before == largest {
		z.findLargest()
	}
}

// Keep forgets the slots for which used returns false.
func (z *Sizes) Keep(used func(slot uint32) bool) {
	z.mu.Lock()
	defer z.mu.Unlock()
	for slot := range z.bySlot {
		if !used(uint32(slot)) {
			z.bySlot[slot] = 0
		}
	}
	if z.bySlot != nil {
		z.findLargest()
	}
}

func (z *Sizes) findLargest() {
	if z.largest.Store(slices.Max(z.bySlot)); z.largest.Load() == 0 {
		z.bySlot = nil
	}
}

// Together returns how many of the shard's pages to work on at once.
func (z *Sizes) Together() int {
	if largest := z.largest.Load(); largest > 0 {
		return int(max(1, GroupBytes/largest))
	}
	return GroupPages
}

// RoomFor returns e with the room for any of the shard's pages. If it grew by appending, a
// large page would leave several times its size as garbage, faster than that is collected.
func (z *Sizes) RoomFor(e rows.Entries) rows.Entries {
	largest := int(z.largest.Load())
	if cap(e) >= largest {
		return e
	}
	return append(make(rows.Entries, 0, largest+largest/spareShare), e...)
}

// LargestBytes returns the size of the largest page, or zero if none is large.
func (z *Sizes) LargestBytes() int64 { return z.largest.Load() }
