package store

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/sys/prefetch"
)

// A valueCache keeps values that were read or written lately, by their hashes. It stands in
// for the kernel's file cache, which direct reads go around.
//
// A stripe appends values to chunks, and its oldest chunk goes when there is no room for another.
// Nothing in a chunk is ever overwritten, so readers need no copy and no lock: a writer that the
// collector holds up would hold them all up. The index loses no value, because a range that misses
// one of a hundred has to wait for the disk.
// What is found is a guess until it matches its hash.
type valueCache struct {
	cache   *pageCache
	stripes []valueStripe
	// A stripe may always have stripeBytes. It grows beyond that while the pageCache has much room.
	stripeBytes int
	// crowded says that the last chunk took the place of another.
	crowded atomic.Bool
	// lastMissed is the shard of the last missesInARow.
	lastMissed, missesInARow atomic.Uint32
}

type valueStripe struct {
	list atomic.Pointer[chunkList]
	// The index has parts, so that each is quick to rebuild.
	index [16]valueIndex

	mu        sync.Mutex // is held to change anything
	room      []byte     // what is left of the last chunk
	heldBytes int
	shrinks   int
}

// A chunkList never changes.
type chunkList struct {
	chunks [][]byte // oldest first; each value follows its length (4 bytes)
	first  uint32   // the number of chunks[0]
}

// A valuePlace is the low bits of a chunk's number, and below them where a value starts in the chunk.
type valuePlace uint32

const (
	// Stripes spread the lock.
	mostStripes, leastStripeBytes = 16, 1 << 20
	valueHeadBytes                = 4
	// A chunk has chunkBytes at most, unless it is one long value.
	chunkBits, chunkBytes = 17, 1 << 17
	// With half of the numbers in use at most, a place expires long before its number comes back.
	chunkNumbers, mostChunks = 1 << (32 - chunkBits), chunkNumbers / 2
	// A chunk may take one part in chunkShare of its stripe's own memory.
	chunkShare = 8
)

func (c *valueCache) init(sizeBytes int64, cache *pageCache) {
	c.cache, c.stripes = cache, make([]valueStripe, min(max(sizeBytes/leastStripeBytes, 1), mostStripes))
	c.stripeBytes = int(sizeBytes / int64(len(c.stripes)))
	for i := range c.stripes {
		c.stripes[i].list.Store(new(chunkList))
	}
}

func (c *valueCache) stripeOf(hash *[sha256.Size]byte) *valueStripe {
	return &c.stripes[int(hash[0])*len(c.stripes)>>8]
}

// tagFactor keeps publishers, who choose the values, from lining their tags up into one long search.
var tagFactor = rand.Uint64() | 1

// locate returns the part of the index for a hash, and its tag there.
func (s *valueStripe) locate(hash *[sha256.Size]byte) (x *valueIndex, tag uint32) {
	return &s.index[int(hash[1])%len(s.index)], max(1, uint32(le.Uint64(hash[8:])*tagFactor>>32))
}

// chunkOf returns where in l.chunks a place is, which is past the end if it has expired.
func (l *chunkList) chunkOf(place valuePlace) int {
	return int((uint32(place)>>chunkBits - l.first) % chunkNumbers)
}

func (l *chunkList) isLive(place valuePlace) bool { return l.chunkOf(place) < len(l.chunks) }

// valueIn returns the value that a guess starts with.
func valueIn(guess []byte) []byte {
	end := valueHeadBytes + int(min(le.Uint32(guess), uint32(len(guess)-valueHeadBytes)))
	return guess[valueHeadBytes:end:end]
}

// get returns the value with a hash, which must not be changed, or nil.
func (c *valueCache) get(hash *[sha256.Size]byte) []byte { return confirmed(c.guess(hash), hash) }

// guess returns the part of a chunk that probably starts with a hash's value, or nil.
func (c *valueCache) guess(hash *[sha256.Size]byte) []byte {
	s := c.stripeOf(hash)
	x, tag := s.locate(hash)
	// A value and its chunk are in place before the index names them.
	place, ok := x.find(tag)
	l := s.list.Load()
	if !ok || !l.isLive(place) {
		return nil
	}
	if chunk, at := l.chunks[l.chunkOf(place)], int(place%chunkBytes); at+valueHeadBytes < len(chunk) {
		return chunk[at:]
	}
	return nil
}

// mayHave reports whether get will probably find a value.
func (c *valueCache) mayHave(hash *[sha256.Size]byte) bool { return c.guess(hash) != nil }

// getAll is get for the first records, at least one, until their values make limitBytes.
// Its waits for memory overlap, and it hashes in lanes.
func (c *valueCache) getAll(records []page.Record, limitBytes int) [][]byte {
	values, sizeBytes := make([][]byte, 0, len(records)), 0
	for some := range slices.Chunk(records, checkedAtOnce) {
		for i := range some {
			c.prefetch(&some[i].ValueHash)
		}
		found := values[len(values):][:len(some)]
		for i := range some {
			found[i] = c.guess(&some[i].ValueHash)
			prefetchGuess(found[i])
		}
		n := 0
		for ; n < len(found) && sizeBytes < limitBytes; n++ {
			if found[n] != nil {
				found[n] = valueIn(found[n])
				sizeBytes += len(found[n])
			}
		}
		dropWrong(found[:n], some)
		if values = values[:len(values)+n]; sizeBytes >= limitBytes {
			break
		}
	}
	return values
}

// prefetch brings what guess will look at into the processor's cache.
func (c *valueCache) prefetch(hash *[sha256.Size]byte) {
	x, tag := c.stripeOf(hash).locate(hash)
	if t := x.entries(); t != nil {
		prefetch.Value(&t[tag&uint32(len(t)-1)])
	}
}

func prefetchGuess(guess []byte) {
	const usualBytes = 256
	prefetch.Slice(guess[:min(len(guess), usualBytes)])
}

// confirmed returns the value in a guess if it is right, and otherwise nil.
func confirmed(guess []byte, hash *[sha256.Size]byte) []byte {
	if guess == nil || sha256.Sum256(valueIn(guess)) != *hash {
		return nil
	}
	return valueIn(guess)
}

// put offers a value, which may be nil.
func (c *valueCache) put(hash *[sha256.Size]byte, value []byte) { c.offer(hash, value, true) }

// putWritten offers the values of a batch. A key that is written again is likely to be read again too, and
// others are while there is room. To copy a long value costs more than to read it from the disk.
func (c *valueCache) putWritten(changes []rows.Change) {
	const together = 16
	for some := range slices.Chunk(changes, together) {
		roomy := c.roomy()
		for i := range some {
			if some[i].Replaces || roomy {
				c.prefetch(&some[i].ValueHash)
				prefetchGuess(some[i].Value)
			}
		}
		for i := range some {
			if len(some[i].Value) <= shortValueBytes && (some[i].Replaces || roomy && c.roomy()) {
				c.put(&some[i].ValueHash, some[i].Value)
			}
		}
	}
}

// tryPut is put for a reader, who would rather miss the value again than wait for a commit that is off its core.
func (c *valueCache) tryPut(hash *[sha256.Size]byte, value []byte) { c.offer(hash, value, false) }

func (c *valueCache) offer(hash *[sha256.Size]byte, value []byte, patient bool) {
	size := valueHeadBytes + len(value)
	if len(value) == 0 || size > c.stripeBytes/chunkShare {
		return
	}
	if guess := c.guess(hash); guess != nil && bytes.Equal(valueIn(guess), value) {
		return
	}
	s := c.stripeOf(hash)
	if patient {
		s.mu.Lock()
	} else if !s.mu.TryLock() {
		return
	}
	defer s.mu.Unlock()
	if len(s.room) < size {
		c.addChunk(s, max(size, min(chunkBytes, c.stripeBytes/chunkShare)))
	}
	l := s.list.Load()
	x, tag := s.locate(hash)
	if x.isFull() {
		c.hold(s, x.rebuild(l.isLive))
	}
	last := len(l.chunks) - 1
	le.PutUint32(s.room, uint32(len(value)))
	copy(s.room[valueHeadBytes:], value)
	x.set(tag, valuePlace((l.first+uint32(last))<<chunkBits|uint32(len(l.chunks[last])-len(s.room))))
	s.room = s.room[size:]
}

// hold counts more memory for a stripe, or less, and charges the pageCache for what is not its own.
// The caller holds the stripe's lock, as for addChunk and dropChunks.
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
	c.dropChunks(s, limitBytes-sizeBytes)
	l := s.list.Load()
	s.room = make([]byte, sizeBytes)
	s.list.Store(&chunkList{append(l.chunks, s.room), l.first})
	c.hold(s, sizeBytes)
}

// dropChunks lets go of a stripe's oldest chunks, until it holds at most limitBytes and can number another.
func (c *valueCache) dropChunks(s *valueStripe, limitBytes int) {
	l, n := s.list.Load(), 0
	for ; n < len(l.chunks) && (s.heldBytes > limitBytes || len(l.chunks)-n >= mostChunks); n++ {
		c.hold(s, -len(l.chunks[n]))
	}
	if n == len(l.chunks) {
		s.room = nil
	}
	if n > 0 {
		s.list.Store(&chunkList{slices.Clone(l.chunks[n:]), l.first + uint32(n)})
	}
}

// shrink gives back some of what the stripes have beyond their own memory, and reports whether there was any.
func (c *valueCache) shrink() (shrunk bool) {
	for i := range c.stripes {
		s := &c.stripes[i]
		if s.mu.Lock(); len(s.list.Load().chunks) > 0 && s.heldBytes > c.stripeBytes {
			c.dropChunks(s, s.heldBytes-s.heldBytes/(4*len(s.index)))
			// Each part takes its turn, since one that nothing is put into would never be rebuilt.
			c.hold(s, s.index[s.shrinks%len(s.index)].rebuild(s.list.Load().isLive))
			s.shrinks, shrunk = s.shrinks+1, true
		}
		s.mu.Unlock()
	}
	return shrunk
}

// roomy reports whether a value can probably be kept without pushing another out.
func (c *valueCache) roomy() bool { return !c.crowded.Load() }

// wantsNeighbours is told of a miss in v, and reports whether to read and keep all the values of that page: while there
// is room, and for a shard that has nearly all the misses, if the part of it that one holder serves would fit.
// Otherwise a hundred values that nobody has asked for would push out as many popular ones.
func (c *valueCache) wantsNeighbours(v *Version) bool {
	const telling, holders = 4, 3
	if c.lastMissed.Swap(v.shard) != v.shard {
		c.missesInARow.Store(0)
	}
	sizeBytes := int64(c.stripeBytes*len(c.stripes)) + c.cache.values.Load()
	return c.missesInARow.Add(1) > telling && v.Bytes()/holders <= sizeBytes || c.roomy()
}
