package store

import (
	"crypto/sha256"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/node/store/rows"
)

// A valueCache keeps values that were read or written lately, by their hashes. It stands in
// for the kernel's file cache, which direct reads go around.
//
// A stripe appends values to chunks, and its oldest chunk goes when there is no room for another.
// Nothing in a chunk is ever overwritten, so readers need no copy. The index loses no value,
// because a range that misses one of a hundred has to wait for the disk.
// What is found is a guess until it matches its hash.
type valueCache struct {
	cache   *pageCache
	stripes []valueStripe
	// A stripe may always have stripeBytes. It grows beyond that while the pageCache has much room.
	stripeBytes int
	// crowded says that the last chunk took the place of another.
	crowded    atomic.Bool
	lastMissed atomic.Uint32 // the shard
}

type valueStripe struct {
	mu     sync.Mutex
	chunks [][]byte // oldest first; each value follows its tag (8 bytes) and its length (4)
	first  uint32   // the number of chunks[0]
	// The index has parts, so that making one smaller holds the lock only briefly.
	index     [16]valueIndex
	heldBytes int
}

// A valueTag is the start of a value's hash.
type valueTag uint64

func tagOf(hash *[sha256.Size]byte) valueTag { return valueTag(le.Uint64(hash[:])) }

type valuePlace struct{ chunk, at uint32 }

type valueIndex struct {
	places map[valueTag]valuePlace
	most   int // that places has had, and so has memory for
}

const (
	// Stripes spread the lock.
	mostStripes, leastStripeBytes = 16, 1 << 20
	valueHeadBytes                = 8 + 4
	// placeBytes is about what a value takes in the index.
	placeBytes = 32
	// Dropping a chunk holds the lock for as long as it takes to delete the places of its values.
	chunkBytes = 128 << 10
	// A chunk may take one part in chunkShare of its stripe's own memory.
	chunkShare = 8
)

func (c *valueCache) init(sizeBytes int64, cache *pageCache) {
	c.cache, c.stripes = cache, make([]valueStripe, min(max(sizeBytes/leastStripeBytes, 1), mostStripes))
	c.stripeBytes = int(sizeBytes / int64(len(c.stripes)))
}

func (c *valueCache) stripeOf(tag valueTag) *valueStripe {
	return &c.stripes[uint64(tag>>32)*uint64(len(c.stripes))>>32]
}

func (s *valueStripe) indexOf(tag valueTag) *valueIndex { return &s.index[tag%valueTag(len(s.index))] }

// find returns the part of a chunk that starts with a tag's value, or nil. The caller holds mu.
func (s *valueStripe) find(tag valueTag) []byte {
	place, ok := s.indexOf(tag).places[tag]
	// A place outlives its chunk if a flipped bit there hid it from dropChunk.
	if !ok || place.chunk-s.first >= uint32(len(s.chunks)) {
		return nil
	}
	return s.chunks[place.chunk-s.first][place.at:]
}

// cutValue returns the first value in a part of a chunk, and what follows it.
func cutValue(data []byte) (tag valueTag, value, rest []byte) {
	end := min(valueHeadBytes+int(le.Uint32(data[8:])), len(data))
	return valueTag(le.Uint64(data)), data[valueHeadBytes:end:end], data[end:]
}

// get returns the value with a hash, which must not be changed, or nil.
func (c *valueCache) get(hash *[sha256.Size]byte) []byte { return c.confirmed(c.guess(hash), hash) }

// guess returns what confirmed takes.
func (c *valueCache) guess(hash *[sha256.Size]byte) []byte {
	s := c.stripeOf(tagOf(hash))
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.find(tagOf(hash))
}

// mayHave reports whether get will probably find a value.
func (c *valueCache) mayHave(hash *[sha256.Size]byte) bool { return c.guess(hash) != nil }

// guessAll is guess for each record. Its waits for memory overlap, as they cannot across a lock.
func (c *valueCache) guessAll(records []page.Record) [][]byte {
	const touchedBytes = 320
	guesses := make([][]byte, len(records))
	for k := range c.stripes {
		s := &c.stripes[k]
		s.mu.Lock()
		for i := range records {
			if tag := tagOf(&records[i].ValueHash); c.stripeOf(tag) == s {
				guesses[i] = s.find(tag)
			}
		}
		s.mu.Unlock()
	}
	for _, guess := range guesses {
		rows.Touch(guess[:min(len(guess), touchedBytes)])
	}
	return guesses
}

// confirmed returns the value in a guess if it is right, and otherwise nil. It forgets a wrong
// one, so that the right value can take its place.
func (c *valueCache) confirmed(guess []byte, hash *[sha256.Size]byte) []byte {
	if guess == nil {
		return nil
	}
	if _, value, _ := cutValue(guess); sha256.Sum256(value) == *hash {
		return value
	}
	s := c.stripeOf(tagOf(hash))
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.indexOf(tagOf(hash)).places, tagOf(hash))
	return nil
}

// put offers a value, which may be nil.
func (c *valueCache) put(hash *[sha256.Size]byte, value []byte) {
	tag, size := tagOf(hash), valueHeadBytes+len(value)
	if len(value) == 0 || size > c.stripeBytes/chunkShare {
		return
	}
	s := c.stripeOf(tag)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.find(tag) != nil {
		return
	}
	if n := len(s.chunks); n == 0 || cap(s.chunks[n-1])-len(s.chunks[n-1]) < size {
		c.addChunk(s, max(size, min(chunkBytes, c.stripeBytes/chunkShare)))
	}
	x, last := s.indexOf(tag), len(s.chunks)-1
	if x.places == nil {
		x.places = map[valueTag]valuePlace{}
	}
	x.places[tag] = valuePlace{s.first + uint32(last), uint32(len(s.chunks[last]))}
	s.chunks[last] = append(le.AppendUint32(le.AppendUint64(s.chunks[last], uint64(tag)), uint32(len(value))), value...)
	if len(x.places) > x.most {
		x.most++
		c.hold(s, placeBytes)
	}
}

// hold counts more memory for a stripe, or less, and charges the pageCache for what is not its own.
// The caller holds the stripe's lock, as for addChunk and dropChunk.
func (c *valueCache) hold(s *valueStripe, bytes int) {
	before := max(s.heldBytes, c.stripeBytes)
	s.heldBytes += bytes
	c.cache.values.add(max(s.heldBytes, c.stripeBytes) - before)
}

// addChunk starts a chunk: in more memory if there is room, and else in that of the oldest.
func (c *valueCache) addChunk(s *valueStripe, sizeBytes int) {
	roomBytes := max(0, c.cache.limitBytes.Load()/4*3-c.cache.bytes())
	limitBytes := max(c.stripeBytes, s.heldBytes+int(min(roomBytes, int64(sizeBytes))))
	c.crowded.Store(s.heldBytes+sizeBytes > limitBytes)
	for len(s.chunks) > 0 && s.heldBytes+sizeBytes > limitBytes {
		c.dropChunk(s)
	}
	s.chunks = append(s.chunks, make([]byte, 0, sizeBytes))
	c.hold(s, sizeBytes)
}

// dropChunk lets go of a stripe's oldest chunk.
func (c *valueCache) dropChunk(s *valueStripe) {
	for rest := s.chunks[0]; len(rest) >= valueHeadBytes; {
		var tag valueTag
		tag, _, rest = cutValue(rest)
		if x := s.indexOf(tag); x.places[tag].chunk == s.first {
			delete(x.places, tag)
		}
	}
	c.hold(s, -cap(s.chunks[0]))
	s.chunks[0] = nil
	s.chunks, s.first = s.chunks[1:], s.first+1
	// A map never gives memory back.
	for i := range s.index {
		if x := &s.index[i]; len(x.places) < x.most/2 {
			c.hold(s, (len(x.places)-x.most)*placeBytes)
			x.places, x.most = maps.Collect(maps.All(x.places)), len(x.places)
		}
	}
}

// shrink gives back some of what the stripes have beyond their own memory, and reports whether there was any.
func (c *valueCache) shrink() (shrunk bool) {
	for i := range c.stripes {
		s := &c.stripes[i]
		if s.mu.Lock(); len(s.chunks) > 0 && s.heldBytes > c.stripeBytes {
			c.dropChunk(s)
			shrunk = true
		}
		s.mu.Unlock()
	}
	return shrunk
}

// roomy reports whether a value can probably be kept without pushing another out.
func (c *valueCache) roomy() bool { return !c.crowded.Load() }

// wantsNeighbours is told of a miss in a shard, and reports whether to keep all the values that
// came with the same request: while there is room, and for a shard that has most of the misses.
func (c *valueCache) wantsNeighbours(shard uint32) bool {
	return c.lastMissed.Swap(shard) == shard || c.roomy()
}
