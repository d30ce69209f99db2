package signing

import "sync"

// A cache remembers at least the last size entries that were put or found, and at
// most twice as many. It is safe for concurrent use.
type cache[K comparable, V any] struct {
	size int

	mu         sync.Mutex
	young, old map[K]V
}

func (c *cache[K, V]) get(key K) (V, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	v, ok := c.young[key]
	if !ok {
		if v, ok = c.old[key]; ok {
			c.store(key, v)
		}
	}
	return v, ok
}

func (c *cache[K, V]) put(key K, v V) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.store(key, v)
}

func (c *cache[K, V]) store(key K, v V) {
	if c.young == nil || len(c.young) >= c.size {
		c.young, c.old = map[K]V{}, c.young
	}
	c.young[key] = v
}
