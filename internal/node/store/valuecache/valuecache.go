// Package valuecache keeps values in memory by their hashes, for readers that take no lock.
package valuecache

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/node/store/budget"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/node/store/state"
	"github.com/shardroot/shardroot/internal/sys/prefetch"
)

// A Cache keeps values that were read or written lately, by their hashes. It stands in
// for the kernel's file cache, which direct reads go around.
//
// A stripe appends values to chunks, and its oldest chunk goes when there is no room for another.
// Nothing in a chunk is ever overwritten, so readers need no copy and no lock: a writer that the
// collector holds up would hold them all up. The index loses no value, because a range that misses
// one of a hundred has to wait for the disk.
// What is found is a guess until it matches its hash.
type Cache struct {
	budget  *budget.Budget
	stripes []valueStripe
	// A stripe may always have stripeBytes. It grows beyond that while the budget has much room.
	stripeBytes int
	// crowded says that the last chunk took the place of another.
	crowded atomic.Bool
	// lastMissed is the shard of the last missesInARow.
	lastMissed, missesInARow atomic.Uint32
}

var le = binary.LittleEndian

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

// Init gives c sizeBytes of its own. It borrows more from a budget while that has much room.
func (c *Cache) Init(sizeBytes int64, budget *budget.Budget) {
	c.budget, c.stripes = budget, make([]valueStripe, min(max(sizeBytes/leastStripeBytes, 1), mostStripes))
	c.stripeBytes = int(sizeBytes / int64(len(c.stripes)))
	for i := range c.stripes {
		c.stripes[i].list.Store(new(chunkList))
	}
}

func (c *Cache) stripeOf(hash *[sha256.Size]byte) *valueStripe {
	return &c.stripes[int(hash[0])*len(c.stripes)>>8]
}

// TagFactor keeps publishers, who choose the values, from lining their tags up into one long search.
// It is exported so that tests can fix it.
var TagFactor = rand.Uint64() | 1

// locate returns the part of the index for a hash, and its tag there.
func (s *valueStripe) locate(hash *[sha256.Size]byte) (x *valueIndex, tag uint32) {
	return &s.index[int(hash[1])%len(s.index)], max(1, uint32(le.Uint64(hash[8:])*TagFactor>>32))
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

// Get returns the value with a hash, which must not be changed, or nil.
func (c *Cache) Get(hash *[sha256.Size]byte) []byte { return Confirmed(c.Guess(hash), hash) }

// Guess returns the part of a chunk that probably starts with a hash's value, or nil.
func (c *Cache) Guess(hash *[sha256.Size]byte) []byte {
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

// MayHave reports whether Get will probably find a value.
func (c *Cache) MayHave(hash *[sha256.Size]byte) bool { return c.Guess(hash) != nil }

// GetAll is Get for the first records, at least one, until their values make limitBytes.
// Its waits for memory overlap, and it hashes in lanes.
func (c *Cache) GetAll(records []page.Record, limitBytes int) [][]byte {
	values, sizeBytes := make([][]byte, 0, len(records)), 0
	for some := range slices.Chunk(records, checkedAtOnce) {
		for i := range some {
			c.Prefetch(&some[i].ValueHash)
		}
		found := values[len(values):][:len(some)]
		for i := range some {
			found[i] = c.Guess(&some[i].ValueHash)
			PrefetchGuess(found[i])
		}
		n := 0
		for ; n < len(found) && sizeBytes < limitBytes; n++ {
			if found[n] != nil {
				found[n] = valueIn(found[n])
				sizeBytes += len(found[n])
			}
		}
		DropWrong(found[:n], some)
		if values = values[:len(values)+n]; sizeBytes >= limitBytes {
			break
		}
	}
	return values
}

// Prefetch brings what Guess will look at into the processor's cache.
func (c *Cache) Prefetch(hash *[sha256.Size]byte) {
	x, tag := c.stripeOf(hash).locate(hash)
	if t := x.entries(); t != nil {
		prefetch.Value(&t[tag&uint32(len(t)-1)])
	}
}

// PrefetchGuess brings the start of a guess into the processor's cache.
func PrefetchGuess(guess []byte) {
	const usualBytes = 256
	prefetch.Slice(guess[:min(len(guess), usualBytes)])
}

// Confirmed returns the value in a guess if it is right, and otherwise nil.
func Confirmed(guess []byte, hash *[sha256.Size]byte) []byte {
	if guess == nil || sha256.Sum256(valueIn(guess)) != *hash {
		return nil
	}
	return valueIn(guess)
}

// Put offers a value, which may be nil.
func (c *Cache) Put(hash *[sha256.Size]byte, value []byte) { c.offer(hash, value, true) }

// PutWritten offers the values of a batch. A key that is written again is likely to be read again too, and
// others are while there is room. To copy a long value costs more than to read it from the disk.
func (c *Cache) PutWritten(changes []rows.Change) {
	const together = 16
	for some := range slices.Chunk(changes, together) {
		roomy := c.Roomy()
		for i := range some {
			if some[i].Replaces || roomy {
				c.Prefetch(&some[i].ValueHash)
				PrefetchGuess(some[i].Value)
			}
		}
		for i := range some {
			if len(some[i].Value) <= ShortBytes && (some[i].Replaces || roomy && c.Roomy()) {
				c.Put(&some[i].ValueHash, some[i].Value)
			}
		}
	}
}

// TryPut is Put for a reader, who would rather miss the value again than wait for a commit that is off its core.
func (c *Cache) TryPut(hash *[sha256.Size]byte, value []byte) { c.offer(hash, value, false) }

func (c *Cache) offer(hash *[sha256.Size]byte, value []byte, patient bool) {
	size := valueHeadBytes + len(value)
	if len(value) == 0 || size > c.stripeBytes/chunkShare {
		return
	}
	if guess := c.Guess(hash); guess != nil && bytes.Equal(valueIn(guess), value) {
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
		c.charge(s, x.rebuild(l.isLive))
	}
	last := len(l.chunks) - 1
	le.PutUint32(s.room, uint32(len(value)))
	copy(s.room[valueHeadBytes:], value)
	x.set(tag, valuePlace((l.first+uint32(last))<<chunkBits|uint32(len(l.chunks[last])-len(s.room))))
	s.room = s.room[size:]
}

// charge counts more memory for a stripe, or less, and charges the budget for what is not its own.
// The caller holds the stripe's lock, as for addChunk and dropChunks.
func (c *Cache) charge(s *valueStripe, bytes int) {
	before := max(s.heldBytes, c.stripeBytes)
	s.heldBytes += bytes
	c.budget.Values.Count(max(s.heldBytes, c.stripeBytes) - before)
}

// addChunk starts a chunk: in more memory if there is room, and else in that of the oldest.
func (c *Cache) addChunk(s *valueStripe, sizeBytes int) {
	roomBytes := max(0, c.budget.LimitBytes.Load()/4*3-c.budget.Bytes())
	limitBytes := max(c.stripeBytes, s.heldBytes+int(min(roomBytes, int64(sizeBytes))))
	c.crowded.Store(s.heldBytes+sizeBytes > limitBytes)
	c.dropChunks(s, limitBytes-sizeBytes)
	l := s.list.Load()
	s.room = make([]byte, sizeBytes)
	s.list.Store(&chunkList{append(l.chunks, s.room), l.first})
	c.charge(s, sizeBytes)
}

// dropChunks lets go of a stripe's oldest chunks, until it holds at most limitBytes and can number another.
func (c *Cache) dropChunks(s *valueStripe, limitBytes int) {
	l, n := s.list.Load(), 0
	for ; n < len(l.chunks) && (s.heldBytes > limitBytes || len(l.chunks)-n >= mostChunks); n++ {
		c.charge(s, -len(l.chunks[n]))
	}
	if n == len(l.chunks) {
		s.room = nil
	}
	if n > 0 {
		s.list.Store(&chunkList{slices.Clone(l.chunks[n:]), l.first + uint32(n)})
	}
}

// Shrink gives back some of what the stripes have beyond their own memory, and reports whether there was any.
func (c *Cache) Shrink() (shrunk bool) {
	for i := range c.stripes {
		s := &c.stripes[i]
		if s.mu.Lock(); len(s.list.Load().chunks) > 0 && s.heldBytes > c.stripeBytes {
			c.dropChunks(s, s.heldBytes-s.heldBytes/(4*len(s.index)))
			// Each part takes its turn, since one that nothing is put into would never be rebuilt.
			c.charge(s, s.index[s.shrinks%len(s.index)].rebuild(s.list.Load().isLive))
			s.shrinks, shrunk = s.shrinks+1, true
		}
		s.mu.Unlock()
	}
	return shrunk
}

// Roomy reports whether a value can probably be kept without pushing another out.
func (c *Cache) Roomy() bool { return !c.crowded.Load() }

// WantsNeighbours is told of a miss in v, and reports whether to read and keep all the values of that page: while there
// is room, and for a shard that has nearly all the misses, if the part of it that one holder serves would fit.
// Otherwise a hundred values that nobody has asked for would push out as many popular ones.
func (c *Cache) WantsNeighbours(v *state.Version) bool {
	const telling, holders = 4, 3
	if c.lastMissed.Swap(v.Shard()) != v.Shard() {
		c.missesInARow.Store(0)
	}
	sizeBytes := int64(c.stripeBytes*len(c.stripes)) + c.budget.Values.Load()
	return c.missesInARow.Add(1) > telling && v.Bytes()/holders <= sizeBytes || c.Roomy()
}

// ShortBytes bounds the values that are worth caching as they are written, and those that a lookup fetches.
const ShortBytes = 16 << 10

// Lock keeps out all who would add or drop a value until unlock is called, as a commit that is off its core may. It is for tests.
func (c *Cache) Lock() (unlock func()) {
	for i := range c.stripes {
		c.stripes[i].mu.Lock()
	}
	return func() {
		for i := range c.stripes {
			c.stripes[i].mu.Unlock()
		}
	}
}
