// Package pagecache keeps encoded pages in memory, within a budget.
//
// A page is found by its digest, which binds its position and content. An entry
// is therefore never stale, whichever version of a shard asks for it.
package pagecache

import (
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/scheme"
)

const (
	stripes    = 64
	minEntries = 16
	// entryBytes is about what a page costs in a table that is never full.
	entryBytes = 128
	// handStride is odd, so that the hand visits every entry, and large, because
	// evicting neighbours in turn would leave the rest of the table crowded.
	handStride = 0x278dde6d
)

// A Cache is safe for concurrent use. Pages are shared and must not be changed.
type Cache struct {
	stripeBytes int
	stripes     [stripes]stripe
}

// A stripe is a hash table with linear probing, so that an operation misses the
// processor's cache about once; a map and a list beside it took three misses. It
// evicts by the clock rule: a page read since the hand passed gets another round.
type stripe struct {
	mu      sync.Mutex
	entries []entry // a power of two, at most three quarters used
	// view is entries again, for Warm.
	view  atomic.Pointer[[]entry]
	used  int
	hand  int
	bytes int
}

type entry struct {
	digest     scheme.Scalar
	data       []byte
	used, read bool
}

// New returns a cache that holds about budgetBytes.
func New(budgetBytes int64) *Cache {
	c := &Cache{stripeBytes: int(budgetBytes / stripes)}
	for i := range c.stripes {
		c.stripes[i].resize(minEntries)
	}
	return c
}

func (c *Cache) lock(digest *scheme.Scalar) *stripe {
	s := &c.stripes[digest[1]%stripes]
	s.mu.Lock()
	return s
}

// find returns the index of digest's entry, or of the free one it would take.
func (s *stripe) find(digest *scheme.Scalar) int {
	mask := len(s.entries) - 1
	i := int(digest[0]) & mask
	for s.entries[i].used && s.entries[i].digest != *digest {
		i = (i + 1) & mask
	}
	return i
}

// Warm brings the entries for a few dozen digests into the processor's cache, all
// at once. Locks would make the misses wait for each other, so it takes none,
// and uses nothing that it reads.
//
//go:norace
func (c *Cache) Warm(digests []scheme.Scalar) {
	var sum uint64
	for i := range digests {
		entries := *c.stripes[digests[i][1]%stripes].view.Load()
		for probe := range 2 {
			sum += entries[(int(digests[i][0])+probe)&(len(entries)-1)].digest[0]
		}
	}
	runtime.KeepAlive(uint8(sum))
}

// Get returns the page with the given digest, if the cache has it.
func (c *Cache) Get(digest scheme.Scalar) ([]byte, bool) {
	s := c.lock(&digest)
	defer s.mu.Unlock()
	e := &s.entries[s.find(&digest)]
	e.read = e.used
	return e.data, e.used
}

// Put offers the cache a page.
func (c *Cache) Put(digest scheme.Scalar, data []byte) {
	size := cap(data) + entryBytes
	if size > c.stripeBytes {
		return
	}
	s := c.lock(&digest)
	defer s.mu.Unlock()
	s.remove(s.find(&digest))
	for s.bytes+size > c.stripeBytes {
		s.hand = (s.hand + handStride) & (len(s.entries) - 1)
		if e := &s.entries[s.hand]; e.read {
			e.read = false
		} else {
			s.remove(s.hand)
		}
	}
	if s.used++; s.used*4 > len(s.entries)*3 {
		s.resize(2 * len(s.entries))
	}
	s.entries[s.find(&digest)] = entry{digest: digest, data: data, used: true}
	s.bytes += size
}

func (s *stripe) resize(n int) {
	old := s.entries
	s.entries = make([]entry, n)
	s.view.Store(new(s.entries))
	for i := range old {
		if old[i].used {
			s.entries[s.find(&old[i].digest)] = old[i]
		}
	}
}

// Remove forgets a page that is unlikely to be asked for again.
func (c *Cache) Remove(digest scheme.Scalar) {
	s := c.lock(&digest)
	defer s.mu.Unlock()
	s.remove(s.find(&digest))
}

// remove frees entry i, and moves back the entries that probed past it.
func (s *stripe) remove(i int) {
	if !s.entries[i].used {
		return
	}
	s.used--
	s.bytes -= cap(s.entries[i].data) + entryBytes
	mask := len(s.entries) - 1
	for j := (i + 1) & mask; s.entries[j].used; j = (j + 1) & mask {
		if home := int(s.entries[j].digest[0]); (j-home)&mask >= (j-i)&mask {
			s.entries[i], i = s.entries[j], j
		}
	}
	s.entries[i] = entry{}
}

// Bytes returns how much of its budget the cache uses.
func (c *Cache) Bytes() (total int64) {
	for i := range c.stripes {
		s := &c.stripes[i]
		s.mu.Lock()
		total += int64(s.bytes)
		s.mu.Unlock()
	}
	return total
}
