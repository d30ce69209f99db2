package pages

import (
	"github.com/shardroot/shardroot/internal/node/store/gather"
	"github.com/shardroot/shardroot/internal/node/store/rows"
)

// This file fills the cache of a shard that has become favoured. Its writes would do that too, but at 25
// a second they take a quarter of an hour, and each proof meanwhile waits for the disk.

// Each Lead lets Tidy read aheadBytes more, up to mostAheadBytes. That is a few percent of a core and of a disk.
const aheadBytes, mostAheadBytes = 8 << 20, 64 << 20

// readAhead caches the next few pages of a favoured shard, if there is room to spare, and reports
// whether it did. It passes over each shard once. What it cannot read is left for others to find.
func (s *Memory) readAhead() (some bool) {
	c := &s.cache
	if c.aheadBytes.Load() <= 0 || !c.hasRoomAt(favoured, int(c.LimitBytes.Load()/16)) {
		return false
	}
	for _, b := range c.all() {
		first := b.aheadFrom.Load()
		if first < 0 || b.ranked() != favoured {
			continue
		}
		v := s.disk.Checked(b.number) // A check or a repair caches the pages itself.
		if v == nil {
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
func (b *ShardCache) lacks(v *Version, first int) (pages []int, next int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for next = first; next < v.Dir().Len(); next++ {
		if len(pages) >= b.sizes.Together() {
			return pages, next
		}
		if slot := v.Dir().Slot(next); int(slot) >= len(b.pages) || b.pages[slot] == nil {
			pages = append(pages, next)
		}
	}
	return pages, -1
}

func (s *Memory) cachePages(b *ShardCache, v *Version, pages []int) {
	g, h := s.source.Gather(v), gather.NewHasher()
	defer g.Release()
	defer h.Release()
	g.Yield()
	sound := true
	err := g.Each(len(pages), func(k int) int { return pages[k] }, rows.Heads, func(k int, items []rows.Item) bool {
		i := pages[k]
		h.Spare = g.Page(h.Spare[:0], i, items)
		s.cache.aheadBytes.Add(-int64(len(h.Spare) + cachedPageBytes))
		sound = h.Check(&s.params, v, i, h.Spare) == nil
		if slot := v.Dir().Slot(i); sound && !s.superseded(v, slot) {
			b.offer(slot, newCachedPage(v.Values().Get(slot), h.Spare, v.Seq()))
		}
		return sound
	})
	if err != nil || !sound {
		b.aheadFrom.Store(-1)
	}
}
