package store

// Caches reports whether memory has nearly all of a shard's pages, or has room for more. It never waits for the disk.
func (s *Store) Caches(shard uint32) bool {
	pages := 0
	s.viewHistory(shard, func(h *history) {
		if h.newest != nil {
			pages = h.newest.SlotsUsed()
		}
	})
	b := s.cache.shard(shard)
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.count >= pages-pages/8 || s.cache.hasRoom(largeBytes)
}
