package store

import "github.com/shardroot/shardroot/internal/node/store/rows"

// This file fills the cache of a shard that has become favoured. Its writes would do that too, but at 25
// a second they take a quarter of an hour, and each proof meanwhile waits for the disk.

// Each Lead lets Tidy read aheadBytes more, up to mostAheadBytes. That is a few percent of a core and of a disk.
const aheadBytes, mostAheadBytes = 8 << 20, 64 << 20

// readAhead caches the next few pages of a favoured shard, if there is room to spare, and reports
// whether it did. It passes over each shard once. What it cannot read is left for others to find.
func (s *Store) readAhead() (some bool) {
	c := &s.cache
	if c.aheadBytes.Load() <= 0 || c.hurried.Load() || !c.hasRoomAt(favoured, int(c.limitBytes.Load()/16)) {
		return false
	}
	for _, b := range c.all() {
		first := b.aheadFrom.Load()
		if first < 0 || b.ranked() != favoured {
			continue
		}
		var v *Version
		if s.viewHistory(b.number, func(h *history) {
			if h.rebuilding == nil && !h.unchecked { // Its check caches it too.
				v = h.newest
			}
		}); v == nil {
			continue
		}
		lacked, next := b.lacks(v, int(first))
		if b.aheadFrom.CompareAndSwap(first, int64(next)) && len(lacked) > 0 {
			s.cachePages(b, v, lacked)
			return true
		}
	}
	c.aheadBytes.Store(0)
	return false
}

// lacks returns a group of v's pages, from first on, whose slots have nothing cached. next is where to go on, or -1.
func (b *shardCache) lacks(v *Version, first int) (pages []int, next int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for next = first; next < v.dir.len(); next++ {
		if len(pages) >= b.sizes.together() {
			return pages, next
		}
		if slot := v.dir.slots[next]; int(slot) >= len(b.pages) || b.pages[slot] == nil {
			pages = append(pages, next)
		}
	}
	return pages, -1
}

func (s *Store) cachePages(b *shardCache, v *Version, pages []int) {
	g, h := s.newGatherer(v), newHasher()
	defer g.Release()
	defer h.release()
	g.Yield()
	sound := true
	err := g.each(len(pages), func(k int) int { return pages[k] }, rows.Heads, func(k int, items []rows.Item) bool {
		i := pages[k]
		h.spare = g.page(h.spare[:0], h, i, items)
		s.cache.aheadBytes.Add(-int64(len(h.spare) + cachedPageBytes))
		sound = h.check(&s.params, v, i, h.spare) == nil
		if slot := v.dir.slots[i]; sound && !s.superseded(v, slot) {
			b.offer(slot, newCachedPage(v.values.Get(slot), h.spare, v.Seq()))
		}
		return sound
	})
	if err != nil || !sound {
		b.aheadFrom.Store(-1)
	}
}
