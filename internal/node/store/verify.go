package store

import (
	"errors"

	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/node/store/rows"
)

// This file recomputes pages from their stored keys and value hashes (R10). That is most of
// what a start costs a large node (journal/restart-cost.md).

// verify reads, checks and counts all the pages of v, and caches those that there is room for.
func (s *Store) verify(v *Version) (found totals, err error) {
	b, h, g := s.cache.shard(v.shard), newHasher(), s.newGatherer(v)
	defer h.release()
	defer g.Release()
	b.empty()
	b.aheadFrom.Store(-1)
	var headBytes int64
	var failure error
	err = g.eachAs(g.Stretches, v.dir.len(), func(i int) int { return i }, rows.Heads, func(i int, items []rows.Item) bool {
		h.spare = g.page(h.spare[:0], h, i, items)
		t, ok := h.matchesAfresh(&s.params, v, i, h.spare)
		if !ok {
			failure = errBadPage(v, i)
			return false
		}
		b.keepChecked(h, v, i, h.spare)
		found.add(t.records, t.bytes)
		headBytes += int64(len(h.spare))
		return true
	})
	s.withHistory(v.shard, func(h *history) { h.unchecked = false })
	b.aheadFrom.Store(0) // It may have become favoured meanwhile.
	b.pageCount.Store(int64(v.SlotsUsed()))
	b.records.Store(found.records)
	b.entryBytes.Store(headBytes / max(found.records, 1))
	return found, g.explain(errors.Join(err, failure))
}

// Hurry says whether writes are waiting for checks. Those then cache nothing, and nothing is read ahead.
// On a virtual machine, the first touch of that memory can cost twice as much as the check.
func (s *Store) Hurry(waiting bool) { s.cache.hurried.Store(waiting) }

// matchesAfresh is matches with no stored leaf. It also counts e, and does not change it.
func (h *hasher) matchesAfresh(params *scheme.Params, v *Version, i int, e entries) (t totals, ok bool) {
	h.Reset()
	slot := v.dir.slots[i]
	t.add(h.AddAfresh(slot, v.dir.fence(i), v.dir.fence(i+1), e))
	return t, h.Digests(params, v.shard)[0] == v.values.Get(slot)
}

// keepChecked follows a matchesAfresh that has accepted e. It caches the page if the shard's rank
// earns it the room, and otherwise only what spares the next reader its tree.
func (b *shardCache) keepChecked(h *hasher, v *Version, i int, e entries) {
	slot := v.dir.slots[i]
	digest := v.values.Get(slot)
	if b.sizes.note(slot, len(e)); b.ranked() != stray && !b.cache.hurried.Load() && b.cache.hasRoomAt(b.ranked(), len(e)) {
		h.GiveAllLeaves(e)
		b.put(slot, newCachedPage(digest, e, v.Seq()))
		return
	}
	var sum uint64
	if len(e) > 0 {
		sum = h.LeafSum()
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if old := b.at(slot); old != nil && old.digest != digest {
		b.set(slot, &cachedPage{})
	}
	b.remember(slot, &digest, sum)
}
