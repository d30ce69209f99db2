package store

import (
	"slices"
	"sync"
	"sync/atomic"
)

// This file keeps track of large pages. Whatever works on a page holds a few copies of it,
// and with no slots left a page grows without bound.

// largeBytes is the size, without values, from which a page is large.
const largeBytes = 64 << 10

// sizeTable has the sizes of one shard's large pages, as they were last hashed.
type sizeTable struct {
	largest atomic.Int64 // zero if none is large

	mu     sync.Mutex
	bySlot []int64 // nil if none is large
}

// note takes the size of a slot's page, or zero if it has none.
func (z *sizeTable) note(slot uint32, sizeBytes int) {
	size := int64(sizeBytes)
	if size < largeBytes {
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

// keep forgets the slots for which used returns false.
func (z *sizeTable) keep(used func(slot uint32) bool) {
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

func (z *sizeTable) findLargest() {
	if z.largest.Store(slices.Max(z.bySlot)); z.largest.Load() == 0 {
		z.bySlot = nil
	}
}

// together returns how many of the shard's pages to work on at once.
func (z *sizeTable) together() int {
	if largest := z.largest.Load(); largest > 0 {
		return int(max(1, groupBytes/largest))
	}
	return groupPages
}

// roomFor returns e with the room for any of the shard's pages. If it grew by appending, a
// large page would leave several times its size as garbage, faster than that is collected.
func (z *sizeTable) roomFor(e entries) entries {
	largest := int(z.largest.Load())
	if cap(e) >= largest {
		return e
	}
	return append(make(entries, 0, largest+largest/growthShare), e...)
}

// LargestPageBytes returns the size without values of a shard's largest page, or zero if all are small.
// It knows the pages that have been loaded, repaired or changed, and never waits for the disk.
func (s *Store) LargestPageBytes(shard uint32) int64 {
	return s.cache.shard(shard).sizes.largest.Load()
}
