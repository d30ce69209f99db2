package reads

import "sync"

// A cache keeps what was used lately, within a number of bytes. When the newer
// of its two generations is half that size, or its owner ages it, the older one is dropped.
type cache[K comparable, V any] struct {
	mu                     sync.Mutex
	newer, older           map[K]sized[V]
	newerBytes, olderBytes int64
	limitBytes             int64
}

type sized[V any] struct {
	value V
	bytes int64
}

func newCache[K comparable, V any](limitBytes int64) *cache[K, V] {
	return &cache[K, V]{newer: map[K]sized[V]{}, limitBytes: limitBytes}
}

func (c *cache[K, V]) get(key K) (V, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	entry, ok := c.newer[key]
	if !ok {
		if entry, ok = c.older[key]; ok {
			delete(c.older, key)
			c.olderBytes -= entry.bytes
			c.add(key, entry)
		}
	}
	return entry.value, ok
}

func (c *cache[K, V]) put(key K, value V, bytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.add(key, sized[V]{value, bytes})
}

func (c *cache[K, V]) add(key K, entry sized[V]) {
	if c.newerBytes+entry.bytes > c.limitBytes/2 {
		c.turn()
	}
	c.newerBytes += entry.bytes - c.newer[key].bytes
	c.newer[key] = entry
}

func (c *cache[K, V]) turn() {
	c.older, c.olderBytes = c.newer, c.newerBytes
	c.newer, c.newerBytes = make(map[K]sized[V], len(c.older)), 0
}

// age drops what has not been used since the call before.
func (c *cache[K, V]) age() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.turn()
}

// fresh is get for what has been used since the cache last aged.
func (c *cache[K, V]) fresh(key K) (V, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	entry, ok := c.newer[key]
	return entry.value, ok
}

// hasRoom reports whether more can be put without pushing out what is in use. It
// leaves a part for what get brings back from the older generation.
func (c *cache[K, V]) hasRoom() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.newerBytes < c.limitBytes/8*3
}

func (c *cache[K, V]) bytes() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.newerBytes + c.olderBytes
}
