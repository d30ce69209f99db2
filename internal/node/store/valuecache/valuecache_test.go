package valuecache

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/node/store/budget"
)

// With about one factor in two hundred, two of a test's values would share a tag, and the cache lose one.
func init() { TagFactor = 0x9e3779b97f4a7c15 }

// noRows is a budget's rows, if there are none.
type noRows struct{}

func (noRows) MemoryBytes() (pendingBytes, indexBytes int64) { return 0, 0 }

func numbered(i int) []byte { return fmt.Append(nil, i) }

// cacheWith returns a cache with so little memory that it has one stripe, and the values that it was offered.
func cacheWith(memoryBytes int64, count int) (c *Cache, values [][]byte) {
	memory, source := budget.New(memoryBytes*85/100, 0), rand.NewChaCha8([32]byte{})
	memory.Rows, c = noRows{}, new(Cache)
	c.Init(memoryBytes/20, memory)
	rng := rand.New(source)
	for range count {
		value := make([]byte, 8+rng.IntN(200))
		_, _ = source.Read(value)
		c.Put(new(sha256.Sum256(value)), value)
		values = append(values, value)
	}
	return c, values
}

// cachedTail returns how many of the last values are cached, and fails if any before those is.
func cachedTail(t *testing.T, c *Cache, values [][]byte) (n int) {
	t.Helper()
	for i, value := range values {
		if got := c.Get(new(sha256.Sum256(value))); got != nil {
			n++
			if !bytes.Equal(got, value) {
				t.Fatalf("value %d is wrong", i)
			}
		} else if n > 0 {
			t.Fatalf("value %d is lost, and %d older ones are not", i, n)
		}
	}
	return n
}

func TestTheValueCacheLosesOnlyItsOldestValues(t *testing.T) {
	const memoryBytes, count = 4 << 20, 60_000
	c, values := cacheWith(memoryBytes, count)
	full := cachedTail(t, c, values)
	if full < count/4 || c.Roomy() || c.budget.Bytes() > memoryBytes {
		t.Fatalf("it has %d of %d values in %d bytes, and is roomy: %v", full, count, c.budget.Bytes(), c.Roomy())
	}
	for c.Shrink() {
	}
	if got := cachedTail(t, c, values); got == 0 || got > full/4 || c.budget.Values.Load() != 0 {
		t.Errorf("shrunk, it has %d of its %d values and borrows %d bytes", got, full, c.budget.Values.Load())
	}
}

func TestAValueThatRotsInTheCacheIsReplaced(t *testing.T) {
	c, values := cacheWith(4<<20, 3)
	stripe := &c.stripes[0]
	for at := range valueHeadBytes + len(values[0]) {
		c.dropChunks(stripe, 0)
		for _, value := range values {
			c.Put(new(sha256.Sum256(value)), value)
		}
		stripe.list.Load().chunks[0][at] ^= 0x80
		hash := sha256.Sum256(values[0])
		if got := c.Get(&hash); got != nil && !bytes.Equal(got, values[0]) {
			t.Fatalf("a flipped bit in byte %d was served", at)
		}
		if c.Put(&hash, values[0]); cachedTail(t, c, values) != len(values) {
			t.Fatalf("after a flipped bit in byte %d the value is not cached again", at)
		}
	}
}

func TestReadersOfTheValueCacheNeedNoLock(t *testing.T) {
	c, values := cacheWith(256<<10, 3000)
	var readers sync.WaitGroup
	for range 3 {
		readers.Go(func() {
			for _, value := range values {
				if got := c.Get(new(sha256.Sum256(value))); got != nil && !bytes.Equal(got, value) {
					t.Error("a value is wrong")
				}
			}
		})
	}
	for i, value := range values {
		if c.Put(new(sha256.Sum256(value)), value); i%500 == 0 {
			c.Shrink()
		}
	}
	readers.Wait()
	c.stripes[0].mu.Lock()
	defer c.stripes[0].mu.Unlock()
	if last := values[len(values)-1]; !bytes.Equal(c.Get(new(sha256.Sum256(last))), last) {
		t.Error("the last value is lost")
	}
}

func TestWrongValuesAreDropped(t *testing.T) {
	var records []page.Record
	var values [][]byte
	for i := range 3 * checkedAtOnce {
		records = append(records, page.Record{ValueHash: sha256.Sum256(numbered(i))})
		values = append(values, [][]byte{numbered(i), numbered(i + 1), nil}[i%3])
	}
	DropWrong(values, records)
	for i, value := range values {
		if (value != nil) != (i%3 == 0) {
			t.Fatalf("value %d is %q, want only every third to stay", i, value)
		}
	}
}
