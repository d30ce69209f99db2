package cache

import (
	"math/rand/v2"
	"testing"
)

// The digests crowd into few stripes and homes, so that probes overlap and wrap.
func digest(i int) [4]uint64 { return [4]uint64{uint64(i%37 - 20), uint64(i % 2), uint64(i)} }

func TestAgainstAMap(t *testing.T) {
	c, want, rng := New[[4]uint64](1<<30), map[int]int{}, rand.New(rand.NewPCG(1, 1))
	for range 100_000 {
		i := rng.IntN(300)
		data, ok := c.Get(digest(i))
		if size, present := want[i]; ok != present || len(data) != size {
			t.Fatalf("page %d: got %d bytes and %t, want %d and %t", i, len(data), ok, size, present)
		}
		if rng.IntN(2) == 0 {
			want[i] = rng.IntN(10)
			c.Put(digest(i), make([]byte, want[i]))
		} else {
			delete(want, i)
			c.Remove(digest(i))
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
