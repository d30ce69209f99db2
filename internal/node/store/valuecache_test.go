package store

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// With about one factor in two hundred, two of a test's values would share a tag, and the cache lose one.
func init() { tagFactor = 0x9e3779b97f4a7c15 }

// cacheWith returns a store with so little memory that its value cache has one stripe, and the values that it was offered.
func cacheWith(t *testing.T, memoryBytes int64, count int) (s *Store, values [][]byte) {
	options, rng := testOptions(8, 16), rand.New(rand.NewPCG(1, 1))
	options.MemoryBytes = memoryBytes
	s = openStore(t, vfs.NewMem(), options)
	for range count {
		value := binaryValue(rng, 8+rng.IntN(200))
		s.values.put(new(sha256.Sum256(value)), value)
		values = append(values, value)
	}
	return s, values
}

// cachedTail returns how many of the last values are cached, and fails if any before those is.
func cachedTail(t *testing.T, s *Store, values [][]byte) (n int) {
	t.Helper()
	for i, value := range values {
		if got := s.values.get(new(sha256.Sum256(value))); got != nil {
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
	s, values := cacheWith(t, memoryBytes, count)
	full := cachedTail(t, s, values)
	if full < count/4 || s.values.roomy() || s.cache.bytes() > memoryBytes {
		t.Fatalf("it has %d of %d values in %d bytes, and is roomy: %v", full, count, s.cache.bytes(), s.values.roomy())
	}
	for s.values.shrink() {
	}
	if got := cachedTail(t, s, values); got == 0 || got > full/4 || s.cache.values.Load() != 0 {
		t.Errorf("shrunk, it has %d of its %d values and borrows %d bytes", got, full, s.cache.values.Load())
	}
}

func TestAValueThatRotsInTheCacheIsReplaced(t *testing.T) {
	s, values := cacheWith(t, 4<<20, 3)
	stripe := &s.values.stripes[0]
	for at := range valueHeadBytes + len(values[0]) {
		s.values.dropChunks(stripe, 0)
		for _, value := range values {
			s.values.put(new(sha256.Sum256(value)), value)
		}
		stripe.list.Load().chunks[0][at] ^= 0x80
		hash := sha256.Sum256(values[0])
		if got := s.values.get(&hash); got != nil && !bytes.Equal(got, values[0]) {
			t.Fatalf("a flipped bit in byte %d was served", at)
		}
		if s.values.put(&hash, values[0]); cachedTail(t, s, values) != len(values) {
			t.Fatalf("after a flipped bit in byte %d the value is not cached again", at)
		}
	}
}

func TestReadersOfTheValueCacheNeedNoLock(t *testing.T) {
	s, values := cacheWith(t, 256<<10, 3000)
	var readers sync.WaitGroup
	for range 3 {
		readers.Go(func() {
			for _, value := range values {
				if got := s.values.get(new(sha256.Sum256(value))); got != nil && !bytes.Equal(got, value) {
					t.Error("a value is wrong")
				}
			}
		})
	}
	for i, value := range values {
		if s.values.put(new(sha256.Sum256(value)), value); i%500 == 0 {
			s.values.shrink()
		}
	}
	readers.Wait()
	s.values.stripes[0].mu.Lock()
	defer s.values.stripes[0].mu.Unlock()
	if last := values[len(values)-1]; !bytes.Equal(s.values.get(new(sha256.Sum256(last))), last) {
		t.Error("the last value is lost")
	}
}

// A hedged read now and then reaches every backup.
func TestAStrayReadKeepsLittleHistory(t *testing.T) {
	const batches, writes = 50, 40
	s := openStore(t, vfs.NewMem(), testOptions(32, 8, 8))
	v := seal(t, s, s.Empty(0, nil, nil), puts(0, writes, []byte("first")))
	check(t, look(s, v, numbered(1)).Err)
	var values [][]byte
	for i := range batches {
		values = append(values, numbered(i))
		v = seal(t, s, v, puts(0, writes, values[i]))
	}
	s.Prune(0, 1, nil)
	if cached := s.values.mayHave(new(sha256.Sum256(values[batches-1]))); cached || s.cache.history.Load() > 0 {
		t.Errorf("long after one read, history takes %d bytes, and new values are cached: %v", s.cache.history.Load(), cached)
	}
}
