package pages

import (
	"slices"
	"unsafe"

	"github.com/shardroot/shardroot/internal/sys/assert"
)

// This file keeps the entries of cached pages in an arena, outside Go's heap.
//
// A block belongs to one slot's cached page. Its bytes may be used only by whoever holds that ShardCache's mu or
// applying. An Apply works on them without mu, so a block that leaves the cache meanwhile is freed when it ends.
// Pages that are too large for the arena stay in the heap.

// slotsInATurn bounds how long a pass over a shard's cached pages keeps its readers waiting.
const slotsInATurn = 64

func sameBlock(a, b entries) bool { return unsafe.SliceData(a) == unsafe.SliceData(b) }

// beginApplying takes the lock applying.
func (b *ShardCache) beginApplying() {
	b.applying.Lock()
	b.mu.Lock()
	defer b.mu.Unlock()
	assert.That(!b.lent && b.left == nil, "the last Apply has given back its blocks")
	b.lent = true
	b.reviewCrowns()
}

// endApplying lets it go. What was found in the cache must not be used afterwards.
func (b *ShardCache) endApplying() {
	b.mu.Lock()
	left, moveDue := b.left, b.moveDue
	b.lent, b.left, b.moveDue = false, nil, false
	b.mu.Unlock()
	for _, e := range left {
		b.cache.free(e)
	}
	if moveDue {
		b.moveBlocks()
	}
	b.applying.Unlock()
}

// SpoilFreed has tests overwrite each block as it is freed.
var SpoilFreed bool

func (s *pageCache) free(e entries) {
	if SpoilFreed && s.arena.Holds(e) {
		clear(e[:cap(e)])
	}
	s.arena.Free(e)
}

// release lets go of entries that have left the cache. The caller holds mu.
func (b *ShardCache) release(e entries) {
	if !b.lent {
		b.cache.free(e)
	} else if b.cache.arena.Holds(e) {
		b.left = append(b.left, e)
	}
}

// adopt returns entries that the cache may own. They are e itself only if that is in the heap, and the arena has no room.
func (s *pageCache) adopt(e entries) entries {
	if block := s.arena.Take(len(e)); block != nil {
		return append(block, e...)
	} else if s.arena.Holds(e) {
		return append(entries{}, e...)
	}
	return e
}

// copyOf returns a copy that the cache may own.
func (s *pageCache) copyOf(e entries) entries { return append(s.arena.Take(len(e)), e...) }

// makeRoom files p, which an Apply is about to edit, in a block that suits sizeBytes. The caller holds mu.
func (b *ShardCache) makeRoom(slot uint32, p *cachedPage, sizeBytes int) {
	a, room := b.cache.arena, cap(p.entries)
	filed := b.at(slot) != nil && sameBlock(b.pages[slot].entries, p.entries)
	if filed && sizeBytes <= room && (room <= sizeBytes+sizeBytes/4+growthBytes || !a.Holds(p.entries) && room <= 4*sizeBytes) {
		return
	}
	old, block := p.entries, entries(nil)
	if b.cache.ample.Load() { // It then moves a third as often.
		block = a.Take(sizeBytes + sizeBytes/ampleGrowthShare)
	}
	if block == nil {
		block = a.Take(sizeBytes)
	}
	if block == nil {
		block = slices.Grow(block, sizeBytes+max(sizeBytes/growthShare, growthBytes))
	}
	p.entries = append(block, old...)
	if replaced := b.file(slot, p); filed {
		b.cache.free(replaced) // No draft but p had it.
	} else {
		b.release(replaced)
	}
}

// defragment closes the gaps that evicted and grown pages have left in the arena, and gives that memory back.
func (s *pageCache) defragment() {
	const rounds = 3
	if !s.defragmenting.TryLock() {
		return
	}
	defer s.defragmenting.Unlock()
	for range rounds {
		s.arena.Trim()
		if !s.arena.Plan() {
			return
		}
		for _, b := range s.all() {
			b.moveBlocks()
		}
	}
	s.arena.Trim()
}

// moveBlocks moves the shard's blocks that the arena wants moved, or leaves that to the Apply that is under way.
func (b *ShardCache) moveBlocks() {
	b.visit(func(slot uint32, p *cachedPage) bool {
		if b.moveDue = b.lent; !b.lent && b.cache.arena.Leaving(p.entries) {
			moved, used := *p, p.used
			moved.entries = b.cache.copyOf(p.entries)
			b.release(b.file(slot, &moved))
			p.used = used
		}
		return !b.lent
	})
}

// visit calls f under mu with each cached page, until it returns false.
func (b *ShardCache) visit(f func(slot uint32, p *cachedPage) bool) {
	for slot, more := 0, true; more; {
		b.mu.Lock()
		for end := min(slot+slotsInATurn, len(b.pages)); more && slot < end; slot++ {
			more = b.pages[slot] == nil || f(uint32(slot), b.pages[slot])
		}
		more = more && slot < len(b.pages) && b.count > 0
		b.mu.Unlock()
	}
}
