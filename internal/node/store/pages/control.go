package pages

import (
	"github.com/shardroot/shardroot/internal/node/store/rows"
)

// A Control is for the store that owns a Memory. It has the upkeep that must be interleaved with the disk's.
type Control struct{ s *Memory }

// Shard returns a shard's cache.
func (c Control) Shard(shard uint32) *ShardCache { return c.s.cache.shard(shard) }

// Start ranks the shards that a start has found, given the size of each one's keys and hashes, so
// that their loads cache no more than fits.
func (c Control) Start(shards []uint32, headBytes func(shard uint32) int64) {
	for _, shard := range shards {
		b := c.Shard(shard)
		b.entryBytes.Store(rows.EntryBytes + usualKeyBytes)
		b.records.Store(headBytes(shard) / b.entryBytes.Load())
	}
	c.s.Lead(func(uint32) bool { return false })
	c.s.limitPending()
}

// Tidy shares the budget out anew, and defragments the arena.
func (c Control) Tidy() {
	c.s.returnValueRoom()
	c.s.limitPending()
	c.Defragment()
}

// Defragment gives back the memory that evicted pages have left.
func (c Control) Defragment() { c.s.cache.defragment() }

// ReadAhead caches a few more pages of a favoured shard, and reports whether it did.
func (c Control) ReadAhead() bool { return c.s.readAhead() }

// Misses returns how many pages and values have been read from the disk.
func (c Control) Misses() (pages, values uint64) { return c.s.pageReads.Load(), c.s.valueReads.Load() }

// Close lets go of all cached pages.
func (c Control) Close() {
	for _, b := range c.s.cache.all() {
		b.Empty()
	}
	c.s.cache.arena.Trim()
}

// Squeeze moves the budget's limit as Store.Squeeze says, and evicts what is over it. Defragment should follow.
func (c Control) Squeeze(bytes, slackBytes int64) (spareBytes int64) {
	s := c.s
	heldBytes := s.cache.Bytes()
	mostBytes := s.cache.FullBytes + min(s.cache.favouredBytes.Load(), s.cache.stretchBytes)
	// Without its favoured pages, a store would hold firmBytes.
	firmBytes := heldBytes - s.cache.Pages.Load() - s.cache.Values.Load() + s.cache.leastBytes()
	wantedBytes := min(firmBytes+s.cache.favouredBytes.Load(), heldBytes-bytes+slackBytes*2/3)
	limitBytes := min(max(heldBytes-bytes, wantedBytes, s.cache.FullBytes/3), mostBytes)
	s.cache.LimitBytes.Store(limitBytes)
	s.cache.noteLimit(limitBytes, heldBytes)
	s.squeezedPendingBytes.Store(max(heldBytes-bytes+slackBytes, limitBytes) * 9 / 16)
	s.limitPending()
	s.returnValueRoom()
	s.cache.evict()
	return max(0, heldBytes-s.cache.FullBytes/3)
}

// limitPending gives the pending rows most of what indexes and history leave. Only a store
// that is far larger than its memory has so many, and it seldom uses a cached page again.
func (s *Memory) limitPending() {
	_, indexBytes := s.source.DB.MemoryBytes()
	roomBytes := max(s.cache.FullBytes-indexBytes-s.cache.Indexes.Load()-s.cache.History.Load(), s.cache.FullBytes/4)
	// The favoured pages come before all but the first of them.
	leftBytes := roomBytes + s.cache.LimitBytes.Load() - s.cache.FullBytes - s.cache.leastBytes()
	leftBytes -= max(s.cache.favouredBytes.Load(), s.cache.byRank[favoured].Load())
	firstBytes := s.cache.FullBytes / 7
	if !s.cache.mostlyFits(false) { // The rows of those that are read from the disk cannot be spilled.
		firstBytes = s.cache.FullBytes / 4
	}
	goalBytes := s.squeezedPendingBytes.Load()
	s.source.DB.Limit(roomBytes*3/4, min(goalBytes, max(leftBytes, firstBytes, goalBytes-s.cache.favouredBytes.Load())))
}

// returnValueRoom takes back what cached values have borrowed, once the cached pages may need it.
func (s *Memory) returnValueRoom() {
	for s.cache.Values.Load() > 0 && s.cache.Bytes() > s.cache.LimitBytes.Load()/16*13 {
		if !s.values.Shrink() {
			return
		}
	}
}
