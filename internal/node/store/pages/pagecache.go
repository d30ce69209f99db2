package pages

import (
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/node/store/budget"
	"github.com/shardroot/shardroot/internal/node/store/gather"
	"github.com/shardroot/shardroot/internal/node/store/valuecache"
	"github.com/shardroot/shardroot/internal/sys/arena"
	"github.com/shardroot/shardroot/internal/sys/assert"
	"github.com/shardroot/shardroot/internal/sys/prefetch"
)

// A pageCache holds the cached pages of all shards, in what the rest of the store leaves of a budget.
type pageCache struct {
	*budget.Budget
	// The budget's limit may rise by up to stretchBytes for the favoured pages.
	stretchBytes int64
	byRank       [ranks]budget.Meter // the budget's Pages
	values       *valuecache.Cache
	// favouredBytes is about what all the pages of the favoured shards would take.
	favouredBytes atomic.Int64
	arena         *arena.Arena
	defragmenting sync.Mutex
	aheadBytes    atomic.Int64 // that may yet be read ahead
	ample         atomic.Bool  // the pages of all shards fit, with a quarter of the limit to spare
	ebb
	// misses counts by twos. slots is the length of all the shards' missedAt.
	misses atomic.Uint32
	slots  atomic.Int64

	mu      sync.RWMutex
	byShard map[uint32]*ShardCache
	shards  []*ShardCache

	evicting sync.Mutex
	hand     [ranks]int // in shards
}

// A ShardCache holds one shard's cached pages. Its exported methods are how the disk's half of the store tells it what happens there.
type ShardCache struct {
	cache  *pageCache
	number uint32
	rank   atomic.Int32 // changed under mu
	demand
	// aheadFrom is the next page to read ahead, or -1.
	aheadFrom atomic.Int64
	// applying is held throughout an Apply. Only its holder changes the bytes of
	// cached pages, under mu, so it alone may read them without.
	applying sync.Mutex
	// Most replicas are seldom read, and keep no history. servedAt is one more than the last
	// seq at which readers asked this one first. Otherwise each read earns it the history of a
	// few more writes, and earnedWrites is how many are left.
	servedAt     atomic.Uint64
	earnedWrites atomic.Int64
	// horizon is the batch at which the proof window starts.
	horizon atomic.Uint64
	sizes   gather.Sizes

	mu    pageLock
	pages []*cachedPage // by slot
	// count and sizeBytes are those of the cached pages.
	count, sizeBytes int
	// lent says that an Apply is under way. left has the blocks that it may still use, and moveDue
	// says that it has kept the others from being moved.
	lent, moveDue bool
	left          []entries
	// missedAt has, by slot, the cache's count of misses when the page was last read from disk. It is
	// odd if that came early.
	missedAt []uint32
	// leafSums has, by slot, a digest mixed with the sum of that page's leaves.
	leafSums []uint64
	crownTable
}

const (
	// A shard counts as read for servedBatches batches after it was served, since its readers
	// still come here for those epochs.
	servedBatches = 1024
	// A read earns the history of writesPerRead writes, up to mostEarnedWrites.
	writesPerRead    = 32
	mostEarnedWrites = 1 << 16
	// recentBatches of a past are kept even without a budget, since the sealed
	// version, which most reads ask for, is that far behind at most.
	recentBatches = 12
	// maxRecalledSheets bounds how many cached pages one older page is put together from.
	maxRecalledPages = 64
	// evictBytes is how far under its budget an eviction takes the cache, at most.
	evictBytes = 1 << 20
	// A page is missed again soon if the pages missed since would fill one part in missShare of the cached pages.
	missShare = 4
	// It is missed early at earlyShare times the rate of even traffic.
	earlyShare      = 8
	cachedPageBytes = int(unsafe.Sizeof(cachedPage{}))
)

// hasRoom reports whether a cached page would fit, and leave room for those that there are to grow.
func (s *pageCache) hasRoom(sizeBytes int) bool {
	return s.Bytes()+int64(sizeBytes) <= s.fillBytes()/16*15 || s.Pages.Load()+int64(sizeBytes) <= s.leastBytes()/16*15
}

// hasRoomAt is hasRoom for a page that may push out those of lower ranks.
func (s *pageCache) hasRoomAt(r rank, sizeBytes int) bool {
	if r == stray {
		return s.hasRoom(sizeBytes)
	}
	limitBytes := s.fillBytes()
	return s.Bytes()+int64(sizeBytes)-max(0, s.yieldingBytes(r)) <= limitBytes-limitBytes/64 || s.hasRoom(sizeBytes)
}

// yieldingBytes returns what the pages below a rank take, beyond what the busiest of them keep.
func (s *pageCache) yieldingBytes(r rank) (sizeBytes int64) {
	for lower := range r {
		sizeBytes += s.byRank[lower].Load()
	}
	return sizeBytes - s.leastBytes()/2
}

// all returns the shards' caches. The caller must not change the list.
func (s *pageCache) all() []*ShardCache {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.shards
}

// leastBytes is what cached pages keep however short memory is. The few that are written in
// every batch are a tenth of the misses, and have the most pending rows to be merged with.
func (s *pageCache) leastBytes() int64 { return s.FullBytes / 16 }

func (s *pageCache) shard(shard uint32) *ShardCache {
	s.mu.RLock()
	b := s.byShard[shard]
	s.mu.RUnlock()
	if b != nil {
		return b
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if b = s.byShard[shard]; b == nil {
		b = &ShardCache{cache: s, number: shard}
		b.rank.Store(int32(whole))
		s.byShard[shard], s.shards = b, append(s.shards, b)
	}
	return b
}

// evict brings the cache back within its budget, lowest rank first and then by the clock rule: a cached
// page that was used since the hand passed gets another round. No ShardCache's mu may be held.
func (s *pageCache) evict() {
	limitBytes := s.LimitBytes.Load()
	if s.Bytes() <= limitBytes || s.Pages.Load() <= s.leastBytes() || !s.evicting.TryLock() {
		return
	}
	defer s.evicting.Unlock()
	shards, goal := s.all(), limitBytes-min(evictBytes, limitBytes/16)
	for r := range ranks {
		over := func() bool {
			return s.Bytes() > goal && s.Pages.Load() > s.leastBytes()/16*15 && (r == favoured || s.yieldingBytes(r+1) > 0)
		}
		for turn := 0; turn < 2*len(shards) && over(); turn++ {
			if s.hand[r] = (s.hand[r] + 1) % len(shards); shards[s.hand[r]].ranked() <= r {
				shards[s.hand[r]].remove(func(_ uint32, p *cachedPage) bool {
					used := p.used != 0
					p.used = 0
					return !used && over()
				})
			}
		}
	}
}

// set replaces a slot's cached page with a copy of p, whose entries may move. The caller holds mu, and evicts afterwards.
func (b *ShardCache) set(slot uint32, p *cachedPage) {
	if old := b.at(slot); old != nil && p.present && sameBlock(old.entries, p.entries) {
		b.file(slot, p)
		return
	}
	if p.present {
		p.entries = b.cache.adopt(p.entries)
	}
	b.release(b.file(slot, p))
}

// file is set for entries that stay where they are. It returns those that the slot had.
func (b *ShardCache) file(slot uint32, p *cachedPage) (replaced entries) {
	b.pages = reach(b.pages, slot, &b.cache.Indexes)
	old, grown := b.pages[slot], 0
	if old == nil {
		old = new(cachedPage)
		b.pages[slot], b.count = old, b.count+1
		grown = cachedPageBytes
	}
	replaced, grown = old.entries, grown+cap(p.entries)-cap(old.entries)
	b.cache.History.Count(cap(p.past) - cap(old.past))
	if *old = *p; p.present {
		old.used = 1
	} else {
		b.pages[slot], b.count = nil, b.count-1
		grown -= cachedPageBytes
	}
	b.sizeBytes += grown
	assert.That(b.count >= 0 && b.sizeBytes >= 0, "no more pages leave a cache than it has taken")
	b.cache.Pages.Count(grown)
	b.cache.byRank[b.ranked()].Count(grown)
	return replaced
}

// reach makes a table long enough to have a slot, and counts what that takes.
func reach[T any](table []T, slot uint32, room *budget.Meter) []T {
	if n, before := int(slot)+1, cap(table); n > len(table) {
		table = slices.Grow(table, n-len(table))[:n]
		room.Count((cap(table) - before) * int(unsafe.Sizeof(table[0])))
	}
	return table
}

// at returns a slot's cached page, or nil. The caller holds mu, at least for reading.
func (b *ShardCache) at(slot uint32) *cachedPage {
	if int(slot) >= len(b.pages) || b.pages[slot] == nil {
		return nil
	}
	p := b.pages[slot]
	if atomic.LoadUint32(&p.used) == 0 {
		atomic.StoreUint32(&p.used, 1)
	}
	return p
}

// put caches a copy of p's entries.
func (b *ShardCache) put(slot uint32, p cachedPage) {
	p.entries = b.cache.copyOf(p.entries)
	b.mu.Lock()
	b.release(b.file(slot, &p))
	b.mu.Unlock()
	b.cache.evict()
}

// offer is put, unless the slot has a cached page that is as new.
func (b *ShardCache) offer(slot uint32, p cachedPage) {
	b.keep(slot, &p)
	b.cache.evict()
}

// keep is offer without the eviction. It gives p entries of its own, which the holder of applying may use.
func (b *ShardCache) keep(slot uint32, p *cachedPage) {
	p.entries = b.cache.copyOf(p.entries)
	b.mu.Lock()
	defer b.mu.Unlock()
	if old := b.at(slot); old == nil || old.asOf < p.asOf {
		b.release(b.file(slot, p))
	} else {
		b.release(p.entries)
	}
}

// remove lets go of the cached pages for which unwanted returns true.
func (b *ShardCache) remove(unwanted func(slot uint32, p *cachedPage) bool) {
	b.visit(func(slot uint32, p *cachedPage) bool {
		if unwanted(slot, p) {
			b.set(slot, &cachedPage{})
		}
		return true
	})
}

// Empty lets go of everything.
func (b *ShardCache) Empty() {
	b.aheadFrom.Store(0)
	b.remove(func(uint32, *cachedPage) bool { return true })
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.count == 0 {
		b.dropCrowns()
		b.cache.Indexes.Count(-cap(b.pages)*int(unsafe.Sizeof(new(cachedPage))) - cap(b.missedAt)*4 - cap(b.leafSums)*8)
		b.cache.slots.Add(-int64(len(b.missedAt)))
		b.pages, b.missedAt, b.leafSums = nil, nil, nil
	}
}

// view lends f what a slot's page probably held after a batch, if memory has any guess. That is
// the cached page itself if it has not changed since, and otherwise put together in spare.
// A hasty caller gets nothing rather than wait for a job, which may be off its core for tens of milliseconds.
func (b *ShardCache) view(slot uint32, after uint64, hasty bool, spare *entries, f func(entries)) {
	if !hasty {
		b.mu.RLock()
	} else if !b.mu.TryRLock() {
		return
	}
	defer b.mu.RUnlock()
	if p := b.at(slot); p != nil && p.asOf <= after && p.cutIn <= after {
		if int(slot) < len(b.crowns) {
			prefetch.Value(&b.crowns[slot])
		}
		prefetch.Slice(p.entries)
		f(p.entries)
		return
	}
	var ok bool
	if *spare, ok = b.recallLocked((*spare)[:0], slot, after); ok {
		f(*spare)
	}
}

// hasOnlyGained reports whether a slot's page is cached, and has lost no record after a batch.
func (b *ShardCache) hasOnlyGained(slot uint32, after uint64) bool {
	b.mu.RLock()
	defer b.mu.RUnlock()
	p := b.at(slot)
	return p != nil && p.leftBy <= after
}

// recall appends to dst what a slot's page probably held after a batch, from the cached pages
// that it has become, and reports whether memory had them.
func (b *ShardCache) recall(dst entries, slot uint32, after uint64) (_ entries, ok bool) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	return b.recallLocked(dst, slot, after)
}

func (b *ShardCache) recallLocked(dst entries, slot uint32, after uint64) (_ entries, ok bool) {
	for range maxRecalledPages {
		p := b.at(slot)
		if p == nil {
			break
		}
		prefetch.Slice(p.entries)
		if dst, slot = p.recall(dst, after), p.next; p.cutIn <= after {
			return dst, true
		}
	}
	return dst, false
}

// admits is told that a slot's page was read from disk, and reports whether to keep it.
// A full cache takes only a page that is missed again soon, or early twice in a row, since under even traffic
// each new cached page would push out one that is as good, and cost an allocation.
func (b *ShardCache) admits(slot uint32, sizeBytes int) bool {
	s := b.cache
	if s.hasRoomAt(b.ranked(), sizeBytes) {
		return true
	}
	now := s.misses.Add(2)
	b.mu.Lock()
	defer b.mu.Unlock()
	if more := int(slot) + 1 - len(b.missedAt); more > 0 {
		b.missedAt = reach(b.missedAt, slot, &s.Indexes)
		s.slots.Add(int64(more))
	}
	last := b.missedAt[slot]
	since := int64(now-last&^1) / 2
	early, soon := last != 0 && since*earlyShare < s.slots.Load(), last != 0 && since*int64(sizeBytes) < s.Pages.Load()/missShare
	if b.missedAt[slot] = now; early {
		b.missedAt[slot]++
	}
	// A cached page that is there already is out of date, and would be tried in vain each time.
	return soon || early && last&1 == 1 || b.at(slot) != nil
}

// remember notes the sum of the leaves from which a digest was computed. The caller holds mu.
func (b *ShardCache) remember(slot uint32, digest *scheme.Scalar, leafSum uint64) {
	b.leafSums = reach(b.leafSums, slot, &b.cache.Indexes)
	b.leafSums[slot] = digest[0] ^ leafSum
}

// knows reports whether leaves with that sum have given the digest before, so that their tree
// need not be hashed again. Leaves are hashes, so a page that has lost or gained a record
// by a fault of the disk passes with a chance of one in 2^64.
func (b *ShardCache) knows(slot uint32, digest *scheme.Scalar, leafSum uint64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return int(slot) < len(b.leafSums) && b.leafSums[slot] == digest[0]^leafSum
}

func (b *ShardCache) noteRead() {
	if b.reads.Load() < mostCountedReads {
		b.reads.Add(1)
	}
	if b.earnedWrites.Load() < mostEarnedWrites {
		b.earnedWrites.Add(writesPerRead)
	}
}

// noteEdit is told of the writes in each committed version edit, and reports whether to keep their history.
func (b *ShardCache) noteEdit(seq uint64, writes int, served bool) (read bool) {
	if served {
		b.servedAt.Store(seq + 1)
	}
	if read = b.isRead(seq); b.earnedWrites.Load() > 0 {
		b.earnedWrites.Add(-int64(writes))
	}
	return read
}

// isRead reports whether the shard, which has reached seq, is read enough for its history to be worth keeping.
func (b *ShardCache) isRead(seq uint64) bool {
	at := b.servedAt.Load()
	return at > 0 && seq < at+servedBatches || b.earnedWrites.Load() > 0
}

// pastHorizon returns the batch up to which pasts are not worth keeping at seq.
func (b *ShardCache) pastHorizon(seq uint64) uint64 {
	switch {
	case !b.isRead(seq):
		return seq
	case b.cache.ShortOfPasts():
		return max(b.horizon.Load(), seq-min(seq, recentBatches))
	}
	return b.horizon.Load()
}

// Age moves the start of the window, and frees the pasts that end before it.
func (b *ShardCache) Age(horizon, newestSeq uint64) {
	b.horizon.Store(horizon)
	end := b.pastHorizon(newestSeq)
	b.visit(func(_ uint32, p *cachedPage) bool {
		if p.past != nil && p.pastEnd <= end {
			b.cache.History.Count(-cap(p.past))
			p.past = nil
		}
		return true
	})
}
