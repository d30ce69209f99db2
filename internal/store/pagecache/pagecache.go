// Package pagecache keeps encoded pages in memory, within a budget.
//
// A page is found by its digest, which binds its position and content. An entry
// is therefore never stale, whichever version of a shard asks for it.
package pagecache

import (
	"sync"

	"github.com/shardroot/shardroot/internal/scheme"
)

const (
	stripes = 64
	// entryBytes is about what the cache spends on a page beyond its bytes.
	entryBytes = 112
)

// A Cache is safe for concurrent use. Pages are shared and must not be changed.
type Cache struct {
	stripeBytes int
	stripes     [stripes]stripe
}

// A stripe evicts by the clock rule: a page that was read since the hand last
// passed gets another round.
type stripe struct {
	mu      sync.Mutex
	index   map[uint64]int32 // by the digest's first word
	entries []entry
	hand    int
	bytes   int
}

type entry struct {
	digest scheme.Scalar
	data   []byte
	read   bool
}

// New returns a cache that holds about budgetBytes.
func New(budgetBytes int64) *Cache {
	c := &Cache{stripeBytes: int(budgetBytes / stripes)}
	for i := range c.stripes {
		c.stripes[i].index = map[uint64]int32{}
	}
	return c
}

func (c *Cache) lock(digest *scheme.Scalar) *stripe {
	s := &c.stripes[digest[1]%stripes]
	s.mu.Lock()
	return s
}

// Get returns the page with the given digest, if the cache has it.
func (c *Cache) Get(digest scheme.Scalar) ([]byte, bool) {
	s := c.lock(&digest)
	defer s.mu.Unlock()
	i, ok := s.index[digest[0]]
	if !ok || s.entries[i].digest != digest {
		return nil, false
	}
	s.entries[i].read = true
	return s.entries[i].data, true
}

// Put offers the cache a page.
func (c *Cache) Put(digest scheme.Scalar, data []byte) {
	size := cap(data) + entryBytes
	if size > c.stripeBytes {
		return
	}
	s := c.lock(&digest)
	defer s.mu.Unlock()
	if i, ok := s.index[digest[0]]; ok {
		s.remove(int(i))
	}
	for s.bytes+size > c.stripeBytes {
		s.hand = (s.hand + 1) % len(s.entries)
		if e := &s.entries[s.hand]; e.read {
			e.read = false
		} else {
			s.remove(s.hand)
		}
	}
	s.index[digest[0]] = int32(len(s.entries))
	s.entries = append(s.entries, entry{digest: digest, data: data})
	s.bytes += size
}

// Remove forgets a page that is unlikely to be asked for again.
func (c *Cache) Remove(digest scheme.Scalar) {
	s := c.lock(&digest)
	defer s.mu.Unlock()
	if i, ok := s.index[digest[0]]; ok {
		s.remove(int(i))
	}
}

func (s *stripe) remove(i int) {
	last := len(s.entries) - 1
	gone := s.entries[i]
	s.entries[i] = s.entries[last]
	s.index[s.entries[i].digest[0]] = int32(i)
	s.entries[last] = entry{}
	s.entries = s.entries[:last]
	delete(s.index, gone.digest[0])
	s.bytes -= cap(gone.data) + entryBytes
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
