package reads

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
)

// This file keeps the opened pages of shards that are read often. Most shards
// are not: nobody asks for one of their pages twice before it changes, and
// caching it would only feed the garbage collector.

// hotReads is how many reads in one epoch make a shard hot.
const hotReads = 64

// An opened page is ready to prove any of its keys at one epoch. It is immutable.
type opened struct {
	proof.Opened
	epoch  uint64
	digest scheme.Scalar
	ahead  bool // it was loaded before its epoch was sealed, and has no opening
}

func (o *opened) covers(key []byte) bool { return page.Within(key, o.Page.Lo, o.Page.Hi) }

// heat is a shard's recent popularity, and its cache while it has one.
type heat struct {
	readsBefore atomic.Uint64 // its holding's reads at the last Publish
	cache       atomic.Pointer[hotCache]
}

type hotCache struct {
	slots   []hotSlot
	guesses atomic.Uint64 // calls of Anticipate

	mu    sync.Mutex // orders charges with the cache's end
	bytes int64
	ended bool
}

// A hotSlot holds the newest even epoch and the newest odd one, so that readers
// who name the epoch before the latest do not evict the others' page.
type hotSlot struct {
	ways  [2]atomic.Pointer[opened]
	mu    sync.Mutex // lets one reader open the page while the rest wait
	bytes int64      // of the ways
	// reread is the last epoch in which a reader found its page open.
	reread atomic.Uint64
}

const hotSlotBytes = 40

type hotBudget struct {
	limit, used atomic.Int64
}

// charge changes a cache's size, and reports whether the budget allows that.
func (b *hotBudget) charge(c *hotCache, bytes int64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ended {
		return false
	}
	if b.used.Add(bytes) > b.limit.Load() && bytes > 0 {
		b.used.Add(-bytes)
		return false
	}
	c.bytes += bytes
	return true
}

func (b *hotBudget) drop(h *holding) {
	if c := h.heat.cache.Swap(nil); c != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		b.used.Add(-c.bytes)
		c.ended = true
	}
}

// count counts a read of h, and returns its cache if it is hot.
func (b *hotBudget) count(h *holding, slots int) *hotCache {
	if h == nil {
		return nil
	}
	before := h.heat.readsBefore.Load()
	if h.reads.Add(1)-before == hotReads && h.heat.cache.Load() == nil {
		c := &hotCache{slots: make([]hotSlot, slots)}
		if size := int64(slots) * hotSlotBytes; b.charge(c, size) && !h.heat.cache.CompareAndSwap(nil, c) {
			b.charge(c, -size)
		}
	}
	return h.heat.cache.Load()
}

// rebalance drops the caches of shards that have cooled or gone. When memory is
// short it drops the coolest too, and then the hottest's unread pages.
func (b *hotBudget) rebalance(old, next *view, limitBytes int64) {
	b.limit.Store(limitBytes)
	type ranked struct {
		h     *holding
		reads uint64
	}
	var hot []ranked
	for _, h := range old.holdings {
		total := h.reads.Load()
		reads := total - h.heat.readsBefore.Swap(total)
		if reads < hotReads/2 || next.holdingOf(h.shard) == nil {
			b.drop(h)
		} else if h.heat.cache.Load() != nil {
			hot = append(hot, ranked{h, reads})
		}
	}
	slices.SortFunc(hot, func(a, b ranked) int { return cmp.Compare(a.reads, b.reads) })
	short := func() bool { return b.used.Load() > limitBytes/4*3 }
	for ; len(hot) > 1 && short(); hot = hot[1:] {
		b.drop(hot[0].h)
	}
	if len(hot) > 0 && short() {
		b.sweep(hot[0].h.heat.cache.Load(), old.epoch)
	}
}

// sweep empties the slots that nobody has read since epoch. Clients give a holder
// another part of the keys whenever the shard's mirrors change.
func (b *hotBudget) sweep(c *hotCache, epoch uint64) {
	var freed int64
	for i := range c.slots {
		if s := &c.slots[i]; s.at(epoch) == nil && s.mu.TryLock() {
			freed, s.bytes = freed+s.bytes, 0
			s.ways[0].Store(nil)
			s.ways[1].Store(nil)
			s.mu.Unlock()
		}
	}
	b.charge(c, -freed)
}

// at returns the slot's page if it is open at epoch.
func (s *hotSlot) at(epoch uint64) *opened {
	if o := s.ways[epoch%2].Load(); o != nil && o.epoch == epoch && !o.ahead {
		return o
	}
	return nil
}

// hit returns the slot's page if it is open at epoch and holds key, and notes that.
func (s *hotSlot) hit(epoch uint64, key []byte) *opened {
	o := s.at(epoch)
	if o == nil || !o.covers(key) {
		return nil
	}
	raise(&s.reread, epoch)
	return o
}

// popular returns the slot's page at epoch if several readers wanted it. One that
// was read once will probably not be read in the next epoch.
func (s *hotSlot) popular(epoch uint64) *opened {
	if s.reread.Load() < epoch {
		return nil
	}
	return s.at(epoch)
}

// withDigest returns the slot's page of any epoch, if it has the given digest.
func (s *hotSlot) withDigest(digest *scheme.Scalar) *opened {
	for i := range s.ways {
		if o := s.ways[i].Load(); o != nil && o.digest == *digest {
			return o
		}
	}
	return nil
}

// keep stores o unless a newer epoch has its place or memory is short. The
// caller holds s.mu.
func (s *hotSlot) keep(o *opened, b *hotBudget, c *hotCache) {
	way, other := &s.ways[o.epoch%2], s.ways[1-o.epoch%2].Load()
	if old := way.Load(); old != nil && old.epoch > o.epoch {
		return
	}
	const openedBytes = 704
	bytes := openedBytes + o.pageBytes()
	if other != nil {
		if bytes += openedBytes; other.Page != o.Page {
			bytes += other.pageBytes()
		}
	}
	if b.charge(c, bytes-s.bytes) {
		s.bytes = bytes
		way.Store(o)
	}
}

func (o *opened) pageBytes() int64 {
	const recordBytes = 56 + 52 // in the page, and in its tree
	n := len(o.Page.Lo) + len(o.Page.Hi) + recordBytes*o.Page.Cells()
	for i := range o.Page.Records {
		n += len(o.Page.Records[i].Key)
	}
	return int64(n)
}
