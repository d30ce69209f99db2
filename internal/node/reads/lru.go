package reads

import "sync"

// An lru keeps what was used lately, within a number of bytes. What is used moves to
// the newer of its two generations. Room is made in the older, oldest first, and all of that goes
// when the owner ages the cache.
type lru[K comparable, V any] struct {
	mu                     sync.Mutex
	newer, older           map[K]sized[V]
	newerBytes, olderBytes int64
	// The keys in the order in which they came. Those of the older may have moved since.
	newerKeys, olderKeys []K
	// limitBytes is shareBytes, unless the cache is stretched.
	limitBytes, shareBytes int64
}

type sized[V any] struct {
	value V
	bytes int64
}

func newLRU[K comparable, V any](limitBytes int64) *lru[K, V] {
	return &lru[K, V]{newer: map[K]sized[V]{}, limitBytes: limitBytes, shareBytes: limitBytes}
}

// stretch lets c hold extraBytes beyond its share.
func (c *lru[K, V]) stretch(extraBytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.limitBytes = c.shareBytes + extraBytes
	c.makeRoom(0)
}

func (c *lru[K, V]) get(key K) (V, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	entry, ok := c.newer[key]
	if !ok {
		if entry, ok = c.older[key]; ok {
			delete(c.older, key)
			c.newer[key], c.newerBytes, c.olderBytes = entry, c.newerBytes+entry.bytes, c.olderBytes-entry.bytes
			c.newerKeys = append(c.newerKeys, key)
		}
	}
	return entry.value, ok
}

func (c *lru[K, V]) put(key K, value V, bytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.makeRoom(bytes)
	old, had := c.newer[key]
	if c.newerBytes += bytes - old.bytes; !had {
		c.newerKeys = append(c.newerKeys, key)
	}
	c.newer[key] = sized[V]{value, bytes}
}

func (c *lru[K, V]) makeRoom(bytes int64) {
	for !c.fits(bytes) && len(c.newer)+len(c.older) > 0 {
		if len(c.older) == 0 {
			c.turn(make(map[K]sized[V], len(c.newer)), make([]K, 0, len(c.newer)))
		}
		oldest := c.olderKeys[0]
		c.olderKeys, c.olderBytes = c.olderKeys[1:], c.olderBytes-c.older[oldest].bytes
		delete(c.older, oldest)
	}
}

func (c *lru[K, V]) fits(bytes int64) bool { return c.newerBytes+c.olderBytes+bytes <= c.limitBytes }

func (c *lru[K, V]) turn(empty map[K]sized[V], noKeys []K) {
	c.older, c.olderKeys, c.olderBytes = c.newer, c.newerKeys, c.newerBytes
	c.newer, c.newerKeys, c.newerBytes = empty, noKeys, 0
}

// age drops what has not been used since the call before.
func (c *lru[K, V]) age() {
	c.mu.Lock()
	count := len(c.newer)
	c.mu.Unlock()
	// Readers must not wait while the collector makes this goroutine pay for the map, or while it grows.
	empty, noKeys := make(map[K]sized[V], count+count/8), make([]K, 0, count+count/8)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.turn(empty, noKeys)
}

// hasRoom reports whether more can be put without pushing out what has been used since
// the cache last aged.
func (c *lru[K, V]) hasRoom() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.newerBytes < c.limitBytes/8*7
}

func (c *lru[K, V]) bytes() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.newerBytes + c.olderBytes
}
