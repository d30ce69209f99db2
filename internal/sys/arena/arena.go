// Package arena keeps long-lived blocks of bytes outside Go's heap.
//
// The collector needs spare room in proportion to the heap, and a block that grows there leaves
// its old self as garbage. Here a freed block is used again at once, and needs no such room.
//
// An Arena is one mapping, cut into slabs. Each slab has blocks of one size. Its owner closes the gaps
// by moving blocks: see Plan. The mapping lasts for as long as the Arena can be reached, so to use
// a block after Free gives wrong bytes, and never a fault.
package arena

import (
	"cmp"
	"fmt"
	"math/bits"
	"runtime"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"unsafe"
)

const (
	// A slab is about one part in slabShare of the Arena, so that one of each size takes little of it.
	slabShare                  = 2048
	minSlabBytes, maxSlabBytes = 4 << 10, 1 << 20
	minSlabBlocks              = 4
	leastBytes                 = 1 << 20
	// Each size is larger than the last by one part in stepShare, and by at least stepBytes or twofold.
	stepShare, stepBytes = 14, 256
	lineBytes            = 64
	// Memory is taken from the system, and given back, in units. From hugeBytes on they are huge pages.
	smallUnitBytes, hugeUnitBytes = 64 << 10, 2 << 20
	hugeBytes                     = 128 << 20
	// Blocks are moved once that would free one part in wasteShare of what is held.
	wasteShare = 48
)

// An Arena is safe for concurrent use.
type Arena struct {
	memory               []byte
	slabBytes, unitBytes int
	grown                func()
	heldBytes            atomic.Int64
	refusal              error

	mu      sync.Mutex
	classes []class // by ascending size
	slabs   []slab
	unused  bitset // of slabs
	held    []bool // by unit
}

// A class is the blocks of one size.
type class struct {
	blockBytes, perSlab, used int
	// open has its slabs that can give a block.
	open bitset
}

type slab struct {
	class *class // nil if it is unused
	used  int
	free  bitset
	// leaving says that its blocks are to be moved.
	leaving atomic.Bool
}

// New returns an Arena with room for about sizeBytes, which takes memory only as it is used. It calls grown
// whenever HeldBytes has risen. If it would be tiny, or the system refuses the addresses, it has no room.
func New(sizeBytes int64, grown func()) *Arena {
	a := &Arena{grown: grown, slabBytes: min(max(1<<bits.Len64(uint64(sizeBytes/slabShare))/2, minSlabBytes), maxSlabBytes)}
	if a.unitBytes = smallUnitBytes; sizeBytes >= hugeBytes {
		a.unitBytes = hugeUnitBytes
	}
	if sizeBytes < leastBytes {
		return a
	}
	units := int(sizeBytes+sizeBytes/4)/a.unitBytes + 1
	mapping, err := reserve((units + 1) * a.unitBytes)
	if err != nil {
		a.refusal = fmt.Errorf("reserving %d MiB of addresses: %w", units*a.unitBytes>>20, err)
		return a
	}
	runtime.AddCleanup(a, unreserve, mapping)
	skip := int(-address(mapping) % uintptr(a.unitBytes))
	a.memory = mapping[skip:][:units*a.unitBytes]
	adviseHugePages(mapping, a.unitBytes == hugeUnitBytes)
	a.slabs, a.held = make([]slab, len(a.memory)/a.slabBytes), make([]bool, units)
	a.unused.fill(len(a.slabs))
	for size := 2 * lineBytes; size <= a.slabBytes/minSlabBlocks; size += max(size/stepShare, min(size, stepBytes)) {
		perSlab := a.slabBytes / size
		size = a.slabBytes / perSlab / lineBytes * lineBytes
		a.classes = append(a.classes, class{blockBytes: size, perSlab: perSlab})
	}
	return a
}

// Refusal returns why the system gave the Arena no addresses, or nil.
func (a *Arena) Refusal() error { return a.refusal }

func address(b []byte) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(b))) }

// HeldBytes returns how much of the system's memory the Arena may have.
func (a *Arena) HeldBytes() int64 { return a.heldBytes.Load() }

// Holds reports whether b lies in the Arena.
func (a *Arena) Holds(b []byte) bool { return address(b)-address(a.memory) < uintptr(len(a.memory)) }

func (a *Arena) offset(b []byte) int { return int(address(b) - address(a.memory)) }

// Take returns an empty block with room for at least length bytes, or nil if that is too long or the Arena is full.
func (a *Arena) Take(length int) []byte {
	k := sort.Search(len(a.classes), func(k int) bool { return a.classes[k].blockBytes >= length })
	if k == len(a.classes) {
		return nil
	}
	c := &a.classes[k]
	a.mu.Lock()
	defer a.mu.Unlock()
	i := c.open.first()
	if i < 0 {
		if i = a.unused.first(); i < 0 {
			return nil
		}
		a.begin(i, c)
	}
	s := &a.slabs[i]
	block := s.free.first()
	s.free.remove(block)
	if s.used, c.used = s.used+1, c.used+1; s.used == c.perSlab {
		c.open.remove(i)
	}
	return a.memory[i*a.slabBytes+block*c.blockBytes:][:0:c.blockBytes]
}

// begin gives an unused slab to a class.
func (a *Arena) begin(i int, c *class) {
	a.unused.remove(i)
	c.open.add(i)
	a.slabs[i].class = c
	a.slabs[i].free.fill(c.perSlab)
	if unit := i * a.slabBytes / a.unitBytes; !a.held[unit] {
		a.held[unit] = true
		a.heldBytes.Add(int64(a.unitBytes))
		a.grown()
	}
}

// Free takes back a block, which b starts with. It ignores other memory.
func (a *Arena) Free(b []byte) {
	if !a.Holds(b) {
		return
	}
	i := a.offset(b) / a.slabBytes
	a.mu.Lock()
	defer a.mu.Unlock()
	s := &a.slabs[i]
	c := s.class
	if c == nil || !s.free.add(a.offset(b)%a.slabBytes/c.blockBytes) {
		panic("arena: a block was freed twice")
	}
	if s.used, c.used = s.used-1, c.used-1; s.used == 0 {
		c.open.remove(i)
		a.unused.add(i)
		s.class = nil
		s.leaving.Store(false)
	} else if !s.leaving.Load() {
		c.open.add(i)
	}
}

// Plan chooses the blocks that are in the way of giving memory back, and reports whether there are any. The
// owner then copies each block that is Leaving to a new one and frees it, and calls Trim. A second
// round may find more. Blocks that stay do no harm.
func (a *Arena) Plan() (some bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	needed, wasteful := a.review()
	if !wasteful {
		return false
	}
	var order []int
	for i := range a.slabs {
		if a.slabs[i].class != nil {
			order = append(order, i)
		}
	}
	// Each class keeps its fullest slabs, and those then go down into the gaps.
	slices.SortFunc(order, func(i, k int) int { return cmp.Or(a.slabs[k].used-a.slabs[i].used, i-k) })
	kept, gaps := map[*class]int{}, a.unused.countBelow(needed)
	for _, i := range order {
		s := &a.slabs[i]
		kept[s.class]++
		leaving := kept[s.class] > s.class.neededSlabs()
		if !leaving && i >= needed && gaps > 0 {
			leaving, gaps = true, gaps-1
		}
		if s.leaving.Store(leaving); leaving {
			s.class.open.remove(i)
		} else if s.used < s.class.perSlab {
			s.class.open.add(i)
		}
		some = some || leaving
	}
	return some
}

// review returns how many slabs the blocks need, and whether much more is held.
func (a *Arena) review() (needed int, wasteful bool) {
	for k := range a.classes {
		needed += a.classes[k].neededSlabs()
	}
	held := int(a.heldBytes.Load())
	return needed, held-needed*a.slabBytes > held/wasteShare+a.unitBytes
}

func (c *class) neededSlabs() int { return (c.used + c.perSlab - 1) / c.perSlab }

// Leaving reports whether b is a block that Plan wants moved.
func (a *Arena) Leaving(b []byte) bool {
	return a.Holds(b) && a.slabs[a.offset(b)/a.slabBytes].leaving.Load()
}

// Trim gives the system back memory in which no block lies, until that is little. Blocks that grow will soon need the rest.
func (a *Arena) Trim() {
	perUnit := a.unitBytes / a.slabBytes
	a.mu.Lock()
	_, wasteful := a.review()
	a.mu.Unlock()
	for unit := len(a.held) - 1; wasteful && unit >= 0; unit-- {
		a.mu.Lock()
		idle := a.held[unit]
		for i := unit * perUnit; idle && i < (unit+1)*perUnit; i++ {
			idle = a.slabs[i].class == nil
		}
		if idle && discard(a.memory[unit*a.unitBytes:][:a.unitBytes]) {
			a.held[unit] = false
			a.heldBytes.Add(-int64(a.unitBytes))
			_, wasteful = a.review()
		}
		a.mu.Unlock()
	}
}
