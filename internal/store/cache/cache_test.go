package cache

import (
	"math/rand/v2"
	"testing"
)

// The digests crowd into few stripes and homes, so that probes overlap and wrap.
func digest(i int) [4]uint64 { return [4]uint64{uint64(i%37 - 20), uint64(i % 2), uint64(i)} }

// A lost entry would be one that no probe finds, but that still takes room.
func TestEvictionsKeepTheRestFindable(t *testing.T) {
	const keys = 300
	c, rng := New[[4]uint64](stripes*50*entryBytes), rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		fresh := rng.IntN(keys)
		c.Put(digest(fresh), make([]byte, fresh%10))
		var found int64
		for i := range keys {
			data, ok := c.Get(digest(i))
			if ok && len(data) != i%10 || !ok && i == fresh {
				t.Fatalf("key %d: got %d bytes and %t, want %d", i, len(data), ok, i%10)
			} else if ok {
				found += int64(len(data) + entryBytes)
			}
		}
		if got := c.Bytes(); got != found {
			t.Fatalf("the cache counts %d bytes, but %d can be found", got, found)
		}
	}
}

func TestBudgetHoldsAndReadPagesStay(t *testing.T) {
	const budget = 1 << 20
	c := New[[4]uint64](budget)
	c.Put(digest(0), nil)
	for i := 1; i < 10_000; i++ {
		if _, ok := c.Get(digest(0)); !ok {
			t.Fatalf("a page in constant use was evicted after %d others", i)
		}
		c.Put(digest(i), make([]byte, 100))
	}
	c.Put(digest(1), make([]byte, budget))
	if got, most := c.Bytes(), int64(2*budget/stripes); got > most || got < most/2 {
		t.Errorf("two stripes hold %d bytes, want nearly %d", got, most)
	}
}
