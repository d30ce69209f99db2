// Package cache keeps byte strings in memory under hashes of their content,
// within a budget. An entry is therefore never stale, whichever version of a
// shard asks for it.
package cache

import "sync"

const (
	stripes    = 64
	minEntries = 16
	// entryBytes is about what an entry costs in a table that is never full.
	entryBytes = 128
	// handStride is odd, so that the hand visits every entry, and large, because
	// evicting neighbours in turn would leave the rest of the table crowded.
	handStride = 0x278dde6d
)

// A Key is a hash, whose words are evenly spread.
type Key interface{ ~[4]uint64 }

// A Cache is safe for concurrent use. Its strings are shared and must not be changed.
type Cache[K Key] struct {
	stripeBytes int
	stripes     [stripes]stripe[K]
}

// A stripe is a hash table with linear probing, so that an operation misses the
// processor's cache about once; a map and a list beside it took three misses. It
// evicts by the clock rule: an entry read since the hand passed gets another round.
type stripe[K Key] struct {
	mu      sync.Mutex
	entries []entry[K] // a power of two, at most three quarters used
	used    int
	hand    int
	bytes   int
}

type entry[K Key] struct {
	key        K
	data       []byte
	used, read bool
}

// New returns a cache that holds about budgetBytes.
func New[K Key](budgetBytes int64) *Cache[K] {
	c := &Cache[K]{stripeBytes: int(budgetBytes / stripes)}
	for i := range c.stripes {
		c.stripes[i].resize(minEntries)
	}
	return c
}

func (c *Cache[K]) lock(key *K) *stripe[K] {
	s := &c.stripes[(*key)[1]%stripes]
	s.mu.Lock()
	return s
}

// find returns the index of key's entry, or of the free one it would take.
func (s *stripe[K]) find(key *K) int {
	mask := len(s.entries) - 1
	i := int((*key)[0]) & mask
	for s.entries[i].used && s.entries[i].key != *key {
		i = (i + 1) & mask
	}
	return i
}

// Get returns the string with the given key, if the cache has it.
func (c *Cache[K]) Get(key K) ([]byte, bool) {
	s := c.lock(&key)
	defer s.mu.Unlock()
	e := &s.entries[s.find(&key)]
	e.read = e.used
	return e.data, e.used
}

// Put offers the cache a string.
func (c *Cache[K]) Put(key K, data []byte) {
	size := cap(data) + entryBytes
	if size > c.stripeBytes {
		return
	}
	s := c.lock(&key)
	defer s.mu.Unlock()
	s.remove(s.find(&key))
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
	s.entries[s.find(&key)] = entry[K]{key: key, data: data, used: true}
	s.bytes += size
}

func (s *stripe[K]) resize(n int) {
	old := s.entries
	s.entries = make([]entry[K], n)
	for i := range old {
		if old[i].used {
			s.entries[s.find(&old[i].key)] = old[i]
		}
	}
}

// remove frees entry i, and moves back the entries that probed past it.
func (s *stripe[K]) remove(i int) {
	if !s.entries[i].used {
		return
	}
	s.used--
	s.bytes -= cap(s.entries[i].data) + entryBytes
	mask := len(s.entries) - 1
	for j := (i + 1) & mask; s.entries[j].used; j = (j + 1) & mask {
		if home := int(s.entries[j].key[0]); (j-home)&mask >= (j-i)&mask {
			s.entries[i], i = s.entries[j], j
		}
	}
	s.entries[i] = entry[K]{}
}

// Bytes returns how much of its budget the cache uses.
func (c *Cache[K]) Bytes() (total int64) {
	for i := range c.stripes {
		s := &c.stripes[i]
		s.mu.Lock()
		total += int64(s.bytes)
		s.mu.Unlock()
	}
	return total
}
