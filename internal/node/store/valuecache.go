package store

import (
	"crypto/sha256"
	"slices"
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
	cache *pageCache
	// A stripe may always have stripeBytes. It grows beyond that while the cache has much room.
	stripeBytes int
	stripes     []valueStripe
	// crowded says that the last stripe to fill up could not grow.
	crowded    atomic.Bool
	lastMissed atomic.Uint32 // the shard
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
	mostStripeBytes               = 1 << 28
	// The table has a place of 8 bytes for each placeBytes of its ring.
	placeBytes = 128
	// A value may take one part in valueShare of its stripe.
	valueShare = 8
)

func (c *valueCache) init(sizeBytes int64, cache *pageCache) {
	c.cache, c.stripes = cache, make([]valueStripe, min(max(sizeBytes/leastStripeBytes, 1), mostStripes))
	c.stripeBytes = int(min(sizeBytes/int64(len(c.stripes))*placeBytes/(placeBytes+8), mostStripeBytes))
}

func (c *valueCache) locate(hash *[sha256.Size]byte) (s *valueStripe, tag uint32) {
	return &c.stripes[le.Uint32(hash[:])%uint32(len(c.stripes))], max(le.Uint32(hash[4:]), 1)
}

func (s *valueStripe) set(tag uint32) *placeSet {
	return &s.places[uint64(tag)*uint64(len(s.places))>>32]
}

func (s *valueStripe) note(place uint64) {
	places := s.set(uint32(place))
	copy(places[1:], places[:])
	places[0] = place
}

// get appends to dst the value with a hash, or returns nil.
func (c *valueCache) get(dst []byte, hash *[sha256.Size]byte) []byte {
	s, tag := c.locate(hash)
	start, found := len(dst), false
	s.mu.Lock()
	if value := s.find(tag); value != nil {
		dst, found = append(dst, value...), true
	}
	s.mu.Unlock()
	if !found || sha256.Sum256(dst[start:]) != *hash {
		return nil
	}
	return dst
}

// mayHave reports whether get will probably find a value.
func (c *valueCache) mayHave(hash *[sha256.Size]byte) bool {
	s, tag := c.locate(hash)
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.find(tag) != nil
}

// find returns a value, unless its place has been overwritten for certain. The caller holds mu.
func (s *valueStripe) find(tag uint32) []byte {
	if s.ring == nil {
		return nil
	}
	for _, place := range s.set(tag) {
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
	s, tag := c.locate(hash)
	s.mu.Lock()
	defer s.mu.Unlock()
	if string(s.find(tag)) == string(value) {
		return
	}
	if s.end+4+len(value) > len(s.ring) {
		c.turnOver(s)
	}
	s.note(uint64(s.end)<<32 | uint64(tag))
	le.PutUint32(s.ring[s.end:], uint32(len(value)))
	s.end += 4 + copy(s.ring[s.end+4:], value)
}

// turnOver makes room in a stripe that is full: more of it, or by starting again from the
// beginning. The caller holds its lock.
func (c *valueCache) turnOver(s *valueStripe) {
	grows := s.ring == nil || len(s.ring) < mostStripeBytes && c.cache.bytes()+int64(len(s.ring)) < c.cache.limitBytes.Load()/4*3
	if c.crowded.Store(!grows); !grows {
		s.end = 0
		return
	}
	c.resize(s, max(c.stripeBytes, len(s.ring)*3/2))
}

// resize keeps the values that fit. The caller holds the stripe's lock.
func (c *valueCache) resize(s *valueStripe, sizeBytes int) {
	ring, places, before := s.ring, s.places, max(len(s.ring), c.stripeBytes)
	s.ring, s.places = make([]byte, sizeBytes), make([]placeSet, sizeBytes/placeBytes/len(placeSet{})+1)
	s.end = copy(s.ring, ring)
	c.cache.values.add(sizeBytes + sizeBytes*8/placeBytes - before - before*8/placeBytes)
	for i := range places {
		for _, place := range slices.Backward(places[i][:]) {
			if place != 0 && int(place>>32)+4 <= sizeBytes {
				s.note(place)
			}
		}
	}
}

// shrink takes one stripe that has grown back to its own size, and reports whether there was any.
func (c *valueCache) shrink() bool {
	for i := range c.stripes {
		s := &c.stripes[i]
		s.mu.Lock()
		grown := len(s.ring) > c.stripeBytes
		if grown {
			c.resize(s, c.stripeBytes)
		}
		s.mu.Unlock()
		if grown {
			return true
		}
	}
	return false
}

// roomy reports whether a value can probably be kept without pushing another out.
func (c *valueCache) roomy() bool { return !c.crowded.Load() }

// wantsNeighbours is told of a miss in a shard, and reports whether to keep all the values that
// came with the same request: while there is room, and for a shard that has most of the misses.
func (c *valueCache) wantsNeighbours(shard uint32) bool {
	return c.lastMissed.Swap(shard) == shard || c.roomy()
}
