package reads

import (
	"math/bits"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/shardroot/shardroot/internal/sys/prefetch"
)

// This file caches something for each slot that is read. Nearly every read adds to it, so the cache is a table that is overwritten in
// place: it makes no garbage, has no pointer for the collector to follow, and no lock that all readers share.

type slotName struct {
	shard, slot uint32
	seq         uint64
}

// ways is how many names fit one line of the processor's cache.
const ways = 3

// A slotSet is the index of the places that a name may have.
type slotSet struct {
	mu    sync.Mutex
	names [ways]slotName
	// readers counts those of each entry, up to its type's limit. It is zero for a free place.
	readers [ways]uint16
	// last and previous are the places that were used most recently.
	last, previous uint8
}

func (s *slotSet) find(name slotName) (way int, ok bool) {
	for way := range ways {
		if s.names[way] == name && s.readers[way] > 0 {
			return way, true
		}
	}
	for way == int(s.last) || way == int(s.previous) {
		way++
	}
	return way, false
}

func (s *slotSet) use(way int) {
	if s.readers[way] = max(s.readers[way], s.readers[way]+1); way != int(s.last) {
		s.last, s.previous = uint8(way), s.last
	}
}

type slotTable[V any] struct {
	sets    []slotSet
	entries [][ways]V
}

// A table starts with fewSets. The next has at least shardSets, which hold the slots of a full shard.
const fewSets, shardSets = 32, 2048

func (t *slotTable[V]) setOf(name slotName) int {
	const golden = 0x9e3779b97f4a7c15
	mixed := ((name.seq*golden ^ uint64(name.shard)<<32) + uint64(name.slot)) * golden
	i, _ := bits.Mul64((mixed^mixed>>32)*golden, uint64(len(t.sets)))
	return int(i)
}

// A slotCache has a table whose size follows the entries of an epoch, within limitBytes.
type slotCache[V any] struct {
	limitBytes int64
	table      atomic.Pointer[slotTable[V]] // nil while nothing is read
	making     sync.Mutex
	pinched    atomic.Bool
	added      atomic.Int64 // since the cache last aged
}

// While the node is short of memory, a table has one part in pinchedShare of its limit.
const pinchedShare = 8

// Pinch says whether the node is so short of memory that it holds writes back.
func (s *Service) Pinch(short bool) {
	s.openings.pinch(short)
	s.crests.pinch(short)
}

func (c *slotCache[V]) pinch(short bool) {
	if c.pinched.Store(short); c.bytes() > c.mostSets()*c.setBytes() {
		c.table.Store(nil)
	}
}

func (c *slotCache[V]) mostSets() int64 {
	if c.pinched.Load() {
		return max(1, c.limitBytes/pinchedShare/c.setBytes())
	}
	return max(1, c.limitBytes/c.setBytes())
}

func (c *slotCache[V]) setBytes() int64 {
	var entries [ways]V
	return int64(unsafe.Sizeof(slotSet{}) + unsafe.Sizeof(entries))
}

// prefetch readies the processor's cache for a get.
func (c *slotCache[V]) prefetch(name slotName) {
	if t := c.table.Load(); t != nil {
		prefetch.Value(&t.sets[t.setOf(name)])
	}
}

// get copies an entry to o, and returns how many readers it has had with this one, or zero if there is none.
func (c *slotCache[V]) get(name slotName, o *V) (readers int) {
	t := c.table.Load()
	if t == nil {
		return 0
	}
	i := t.setOf(name)
	set := &t.sets[i]
	set.mu.Lock()
	defer set.mu.Unlock()
	way, ok := set.find(name)
	if !ok {
		return 0
	}
	*o = t.entries[i][way]
	set.use(way)
	return int(set.readers[way])
}

func (c *slotCache[V]) put(name slotName, o *V) {
	t := c.tableFor(c.added.Add(1))
	i := t.setOf(name)
	set := &t.sets[i]
	set.mu.Lock()
	defer set.mu.Unlock()
	way, ok := set.find(name)
	if !ok {
		set.names[way], set.readers[way] = name, 0
	}
	t.entries[i][way] = *o
	set.use(way)
}

// tableFor returns the table, after replacing one that is too small for so many entries in an epoch.
func (c *slotCache[V]) tableFor(added int64) *slotTable[V] {
	t, most := c.table.Load(), c.mostSets()
	if t != nil && (added <= ways*int64(len(t.sets)) || int64(len(t.sets)) == most) {
		return t
	}
	c.making.Lock()
	defer c.making.Unlock()
	if c.table.Load() == t {
		sets := min(fewSets, most)
		if t != nil {
			sets = min(max(shardSets, added), most)
		}
		c.table.Store(&slotTable[V]{make([]slotSet, sets), make([][ways]V, sets)})
	}
	return c.table.Load()
}

// age is called once an epoch. It lets go of a table that has been all but unused.
func (c *slotCache[V]) age() {
	t, added := c.table.Load(), c.added.Swap(0)
	if t != nil && 2*fewSets*added < int64(len(t.sets)) {
		c.table.Store(nil)
	}
}

func (c *slotCache[V]) bytes() int64 {
	if t := c.table.Load(); t != nil {
		return int64(len(t.sets)) * c.setBytes()
	}
	return 0
}
