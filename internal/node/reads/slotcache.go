package reads

import (
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/shardroot/shardroot/internal/sys/prefetch"
)

// This file caches something for each slot that is read. Nearly every read adds to it, so the cache is a table that is overwritten in
// place: it makes no garbage, has no pointer for the collector to follow, and no lock that all readers share.
// It knows an entry only by a short hash of its name, so whoever gets one must see that it fits.

type slotName struct {
	shard, slot uint32
	seq         uint64
}

// tag is never zero.
func (n slotName) tag() uint32 {
	const golden = 0x9e3779b97f4a7c15
	mixed := ((n.seq*golden ^ uint64(n.shard)<<32) + uint64(n.slot)) * golden
	return max(1, uint32((mixed^mixed>>32)*golden>>32))
}

// ways is how many places one line of the processor's cache can describe.
const ways = 8

// A slotSet is the index of the places that a name may have.
type slotSet struct {
	mu      sync.Mutex
	tags    [ways]uint32 // zero for a free place
	readers [ways]uint16 // up to the type's limit
	usedIn  [ways]uint8  // the cache's age
}

// find returns the place that has a tag, or else the one to give it: a free one,
// or among those that have gone unused for the most epochs, that with the fewest readers.
func (s *slotSet) find(tag uint32, age uint8) (way int, ok bool) {
	for i := range ways {
		if s.tags[i] == tag || s.tags[i] == 0 {
			return i, s.tags[i] == tag
		}
	}
	for i := 1; i < ways; i++ {
		if idle, most := age-s.usedIn[i], age-s.usedIn[way]; idle > most || idle == most && s.readers[i] < s.readers[way] {
			way = i
		}
	}
	return way, false
}

func (s *slotSet) use(way int, age uint8) {
	s.readers[way], s.usedIn[way] = max(s.readers[way], s.readers[way]+1), age
}

type slotTable[V any] struct {
	sets    []slotSet
	entries [][ways]V
}

const (
	// A table starts with fewSets. The next has at least shardSets, which hold the slots of a full shard with ease.
	fewSets, shardSets = 12, 1024
	// An entry with keenReaders, the last in this epoch or the one before, will probably be missed. A table
	// grows by tableGrowth times once it has pushed out such an entry for one set in lossShare, within an epoch.
	keenReaders, lossShare, tableGrowth = 4, 32, 3
)

// setOf keeps tags in order, so a larger table is filled from a smaller in one pass.
func (t *slotTable[V]) setOf(tag uint32) int { return int(uint64(tag) * uint64(len(t.sets)) >> 32) }

// takeOver copies the entries of old to t, which nobody else has yet.
func (t *slotTable[V]) takeOver(old *slotTable[V], age uint8) {
	for i := range old.sets {
		from := &old.sets[i]
		from.mu.Lock()
		for k := 0; k < ways && from.tags[k] != 0; k++ {
			j := t.setOf(from.tags[k])
			to := &t.sets[j]
			way, _ := to.find(from.tags[k], age)
			to.tags[way], to.readers[way], to.usedIn[way], t.entries[j][way] = from.tags[k], from.readers[k], from.usedIn[k], old.entries[i][k]
		}
		from.mu.Unlock()
	}
}

// A slotCache has a table whose size follows the entries that are in use, within limitBytes.
type slotCache[V any] struct {
	limitBytes int64
	table      atomic.Pointer[slotTable[V]] // nil while nothing is read
	making     sync.Mutex
	pinched    atomic.Bool
	epochs     atomic.Uint32 // by which it has aged
	// These count entries since then.
	added, lost atomic.Int64
}

// While the node is short of memory, a table has one part in pinchedShare of its limit.
const pinchedShare = 8

// Pinch says whether the node is so short of memory that it holds writes back.
func (s *Service) Pinch(short bool) {
	s.openings.pinch(short)
	s.uppers.pinch(short)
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
		prefetch.Value(&t.sets[t.setOf(name.tag())])
	}
}

// get copies an entry to o, and returns how many readers it has had with this one, or zero if there is none.
func (c *slotCache[V]) get(name slotName, o *V) (readers int) {
	t := c.table.Load()
	if t == nil {
		return 0
	}
	tag, age := name.tag(), uint8(c.epochs.Load())
	i := t.setOf(tag)
	set := &t.sets[i]
	set.mu.Lock()
	defer set.mu.Unlock()
	way, ok := set.find(tag, age)
	if !ok {
		return 0
	}
	*o = t.entries[i][way]
	set.use(way, age)
	return int(set.readers[way])
}

func (c *slotCache[V]) put(name slotName, o *V) {
	t := c.tableFor(c.added.Add(1))
	if t == nil {
		return
	}
	tag, age := name.tag(), uint8(c.epochs.Load())
	i := t.setOf(tag)
	set := &t.sets[i]
	set.mu.Lock()
	defer set.mu.Unlock()
	way, ok := set.find(tag, age)
	if !ok {
		if set.readers[way] >= keenReaders && age-set.usedIn[way] <= 1 {
			c.lost.Add(1)
		}
		set.tags[way], set.readers[way] = tag, 0
	}
	t.entries[i][way] = *o
	set.use(way, age)
}

// tableFor returns the table, after replacing one that is too small for so many entries in an epoch, or for
// those that are read again. Other readers go on meanwhile with the old one, or with nil.
func (c *slotCache[V]) tableFor(added int64) *slotTable[V] {
	t, most := c.table.Load(), c.mostSets()
	sets := min(fewSets, most)
	if t != nil {
		had := int64(len(t.sets))
		if had == most || added <= ways*had && c.lost.Load()*lossShare <= had {
			return t
		}
		sets = min(max(shardSets, tableGrowth*had), most)
	}
	if !c.making.TryLock() {
		return t
	}
	defer c.making.Unlock()
	if c.table.Load() == t {
		next := &slotTable[V]{make([]slotSet, sets), make([][ways]V, sets)}
		if t != nil {
			next.takeOver(t, uint8(c.epochs.Load()))
		}
		c.lost.Store(0)
		c.table.Store(next)
	}
	return c.table.Load()
}

// age is called once an epoch. It lets go of a table that has been all but unused.
func (c *slotCache[V]) age() {
	const unusedShare = 192
	c.epochs.Add(1)
	c.lost.Store(0)
	if t, added := c.table.Load(), c.added.Swap(0); t != nil && unusedShare*added < ways*int64(len(t.sets)) {
		c.table.Store(nil)
	}
}

func (c *slotCache[V]) bytes() int64 {
	if t := c.table.Load(); t != nil {
		return int64(len(t.sets)) * c.setBytes()
	}
	return 0
}
