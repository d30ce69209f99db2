package reads

import "testing"

// A simulation repeats only if no map's order decides what a cache keeps.
func TestACacheGivesUpWhatCameFirstAndWasNotUsedSince(t *testing.T) {
	const room = 100
	c := newLRU[int, int](room)
	for key := range room {
		c.put(key, key, 1)
	}
	c.age()
	c.get(0)
	for key := room; key < room+room/2; key++ {
		c.put(key, key, 1)
	}
	for key := range room {
		if _, got := c.get(key); got != (key == 0 || key > room/2) {
			t.Errorf("key %d is kept: %v", key, got)
		}
	}
	if got := c.bytes(); got != room {
		t.Errorf("it counts %d bytes, want %d", got, room)
	}
}
