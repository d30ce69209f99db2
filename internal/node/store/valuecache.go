package store

import (
	"crypto/sha256"
	"sync"
	"sync/atomic"
)

// A valueCache keeps values that were read lately, by their hashes. It stands in for
// the kernel's file cache, which direct reads go around.
//
// Each stripe is a ring of values, the newest overwriting the oldest, and a table of
// where some of them start. Neither is ever cleaned: what get finds is a guess until it
// matches its hash.
type valueCache struct {
	stripeBytes int
	stripes     []valueStripe
	wrapped     atomic.Bool
	lastMissed  atomic.Uint32 // the shard
}

type valueStripe struct {
	mu     sync.Mutex
	ring   []byte // each value follows its length (4 bytes)
	places []placeSet
	end    int
}

// A placeSet has, newest first, the tag of a hash and above it where the value starts, for a few values.
type placeSet [4]uint64

const (
	// Stripes are made as they are needed, and spread the lock.
	mostStripes, leastStripeBytes = 256, 1 << 20
	// The table has a place for each placeBytes of its ring.
	placeBytes = 128
	// A value may take one part in valueShare of its stripe.
	valueShare = 8
)

func (c *valueCache) init(sizeBytes int64) {
	c.stripes = make([]valueStripe, min(max(sizeBytes/leastStripeBytes, 1), mostStripes))
	c.stripeBytes = int(min(sizeBytes/int64(len(c.stripes))*placeBytes/(placeBytes+8), 1<<31-1))
}

func (c *valueCache) locate(hash *[sha256.Size]byte) (s *valueStripe, set, tag uint32) {
	return &c.stripes[le.Uint32(hash[:])%uint32(len(c.stripes))], le.Uint32(hash[4:]), le.Uint32(hash[8:]) | 1
}

// get appends to dst the value with a hash, or returns nil.
func (c *valueCache) get(dst []byte, hash *[sha256.Size]byte) []byte {
	s, set, tag := c.locate(hash)
	start, found := len(dst), false
	s.mu.Lock()
	if value := s.find(set, tag); value != nil {
		dst, found = append(dst, value...), true
	}
	s.mu.Unlock()
	if !found || sha256.Sum256(dst[start:]) != *hash {
		return nil
	}
	return dst
}

// find returns a value, unless its place has been overwritten for certain. The caller holds mu.
func (s *valueStripe) find(set, tag uint32) []byte {
	if s.ring == nil {
		return nil
	}
	for _, place := range &s.places[set%uint32(len(s.places))] {
		if at := int(place >> 32); uint32(place) == tag && uint64(le.Uint32(s.ring[at:])) <= uint64(len(s.ring)-at-4) {
			return s.ring[at+4:][:le.Uint32(s.ring[at:])]
		}
	}
	return nil
}

// put offers a value, which may be nil.
func (c *valueCache) put(hash *[sha256.Size]byte, value []byte) {
	if len(value) == 0 || 4+len(value) > c.stripeBytes/valueShare {
		return
	}
	s, set, tag := c.locate(hash)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ring == nil {
		s.ring, s.places = make([]byte, c.stripeBytes), make([]placeSet, c.stripeBytes/placeBytes/len(placeSet{})+1)
	}
	if string(s.find(set, tag)) == string(value) {
		return
	}
	if s.end+4+len(value) > len(s.ring) {
		s.end = 0
		c.wrapped.Store(true)
	}
	places := &s.places[set%uint32(len(s.places))]
	copy(places[1:], places[:])
	places[0] = uint64(s.end)<<32 | uint64(tag)
	le.PutUint32(s.ring[s.end:], uint32(len(value)))
	s.end += 4 + copy(s.ring[s.end+4:], value)
}

// roomy reports whether a value can be kept without pushing another out.
func (c *valueCache) roomy() bool { return !c.wrapped.Load() }

// wantsNeighbours is told of a miss in a shard, and reports whether to keep all the values that
// came with the same request: while there is room, and for a shard that has most of the misses.
func (c *valueCache) wantsNeighbours(shard uint32) bool {
	return c.lastMissed.Swap(shard) == shard || c.roomy()
}
