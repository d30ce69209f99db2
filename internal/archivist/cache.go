package archivist

import (
	"container/list"
	"sync"
)

// A cache keeps the values that were used last, within a size, and always the very last. It is safe for concurrent use.
type cache[K comparable, V any] struct {
	dropped func(V) // may be nil

	mu        sync.Mutex
	leftBytes int64
	order     list.List // of cached, the last used first
	byKey     map[K]*list.Element
}

type cached[K comparable, V any] struct {
	key   K
	value V
	bytes int64
}

func newCache[K comparable, V any](limitBytes int64, dropped func(V)) *cache[K, V] {
	return &cache[K, V]{dropped: dropped, leftBytes: limitBytes, byKey: map[K]*list.Element{}}
}

func (c *cache[K, V]) get(key K) (value V, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	e := c.byKey[key]
	if e == nil {
		return value, false
	}
	c.order.MoveToFront(e)
	return e.Value.(cached[K, V]).value, true
}

// load returns key's value, which it has made if need be. Of two that are made at once, the first is kept.
func (c *cache[K, V]) load(key K, create func() (_ V, bytes int64, _ error)) (V, error) {
	if value, ok := c.get(key); ok {
		return value, nil
	}
	value, bytes, err := create()
	if err != nil {
		return value, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if e := c.byKey[key]; e != nil {
		return e.Value.(cached[K, V]).value, nil
	}
	c.byKey[key], c.leftBytes = c.order.PushFront(cached[K, V]{key, value, bytes}), c.leftBytes-bytes
	for c.leftBytes < 0 && c.order.Len() > 1 {
		c.remove(c.order.Back())
	}
	return value, nil
}

func (c *cache[K, V]) drop(key K) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if e := c.byKey[key]; e != nil {
		c.remove(e)
	}
}

func (c *cache[K, V]) remove(e *list.Element) {
	old := c.order.Remove(e).(cached[K, V])
	delete(c.byKey, old.key)
	if c.leftBytes += old.bytes; c.dropped != nil {
		c.dropped(old.value)
	}
}
