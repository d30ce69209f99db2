package gather

import (
	"slices"
	"sync"
	"sync/atomic"
	"weak"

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

// A buffer of more than keptBytes is not kept with its user's scratch. There would be as many as have ever had such
// a page, and not as many as have one at once. The last that was used is idleRoom, until the collector takes it.
const keptBytes = 2 << 20

var idleRoom atomic.Pointer[weak.Pointer[rows.Entries]]

// RoomFor returns e with the room for any of the shard's pages, and moreBytes. If it grew by appending, a
// large page would leave several times its size as garbage, faster than that is collected.
func (z *Sizes) RoomFor(e rows.Entries, moreBytes int) rows.Entries {
	largest := int(z.largest.Load())
	if largest == 0 || cap(e) >= largest+moreBytes {
		return e
	}
	if idle := idleRoom.Load(); idle != nil && largest+moreBytes > keptBytes && idleRoom.CompareAndSwap(idle, nil) {
		if room := idle.Value(); room != nil && cap(*room) >= largest+moreBytes {
			return append((*room)[:0], e...)
		}
	}
	return append(make(rows.Entries, 0, largest+max(moreBytes, largest/spareShare)), e...)
}

// Rest returns what to keep of a buffer that is about to lie idle.
func Rest(e rows.Entries) rows.Entries {
	if cap(e) <= keptBytes {
		return e
	}
	idleRoom.Store(new(weak.Make(new(e))))
	return nil
}

// LargestBytes returns the size of the largest page, or zero if none is large.
func (z *Sizes) LargestBytes() int64 { return z.largest.Load() }
