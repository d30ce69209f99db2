package signing

import "sync"

// A cache holds up to size entries, and makes room by dropping any one. Publishers who take turns
// thus keep finding a share of their entries, where dropping the oldest would leave them none.
// It is safe for concurrent use.
type cache[K comparable, V any] struct {
	size int

	mu      sync.RWMutex
	entries map[K]V
}

func (c *cache[K, V]) get(key K) (V, bool) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	v, ok := c.entries[key]
	return v, ok
}

func (c *cache[K, V]) put(key K, v V) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.entries == nil {
		c.entries = map[K]V{}
	}
	if len(c.entries) >= c.size {
		for other := range c.entries { // Each iteration begins at a random entry.
			delete(c.entries, other)
			break
		}
	}
	c.entries[key] = v
}
