package state

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/sys/prefetch"
)

// A Directory lists a shard's pages in key order. Page i covers the keys from
// fence i to fence i+1. Versions share it until a page splits or merges.
type Directory struct {
	slots  []uint32
	ends   []uint32 // where each fence ends in fences; one more than slots
	fences []byte
}

// NoSlot stands in a Directory for keys of which it says nothing.
const NoSlot = ^uint32(0)

// NewDirectory returns the Directory of some pages, the last of which ends at hi.
func NewDirectory(list []wire.PageInfo, hi []byte) *Directory {
	d := &Directory{slots: make([]uint32, 0, len(list)), ends: make([]uint32, 0, len(list)+1)}
	for _, p := range list {
		d.add(p.Slot, p.Lo)
	}
	d.addFence(hi)
	return d
}

// Len returns the number of pages.
func (d *Directory) Len() int { return len(d.slots) }

// Slot returns the slot of page i.
func (d *Directory) Slot(i int) uint32 { return d.slots[i] }

// Slots returns the slots of all the pages. The caller must not change them.
func (d *Directory) Slots() []uint32 { return d.slots }

// MemoryBytes returns what d's lists take.
func (d *Directory) MemoryBytes() int { return 4*cap(d.slots) + 4*cap(d.ends) + cap(d.fences) }

// Only returns a Directory of page i alone.
func (d *Directory) Only(i int) *Directory {
	one := new(Directory)
	one.addRun(d, i, i+1)
	one.addFence(d.Fence(i + 1))
	return one
}

func (d *Directory) start(i int) uint32 {
	if i == 0 {
		return 0
	}
	return d.ends[i-1]
}

// Fence returns the key at which page i starts and the page before it ends. The caller must not change it.
func (d *Directory) Fence(i int) []byte {
	start, end := d.start(i), d.ends[i]
	if start == end {
		return nil
	}
	return d.fences[start:end:end]
}

// A sought key has its first bytes as a number, which settles most comparisons without a call.
type sought struct {
	key    []byte
	prefix uint64
}

// endPrefix returns the rows.PrefixOf of the fence that ends page i.
func (d *Directory) endPrefix(i int) uint64 {
	start, end := int(d.ends[i]), int(d.ends[i+1])
	if start+8 > len(d.fences) {
		return rows.PrefixOf(d.fences[start:end])
	}
	return binary.BigEndian.Uint64(d.fences[start:]) &^ (math.MaxUint64 >> uint(8*(end-start)))
}

// endsAbove reports whether page i, which is not the last, ends above a key.
func (d *Directory) endsAbove(i int, s *sought) bool {
	if prefix := d.endPrefix(i); prefix != s.prefix {
		return s.prefix < prefix
	}
	return bytes.Compare(s.key, d.fences[d.ends[i]:d.ends[i+1]]) < 0
}

// search returns the page that holds a key, given that it is one of those from first to last.
func (d *Directory) search(first, last int, s *sought) int {
	for first < last {
		if middle := (first + last) / 2; d.endsAbove(middle, s) {
			last = middle
		} else {
			first = middle + 1
		}
	}
	return first
}

// Find returns the page that holds key, which lies in the shard's range.
func (d *Directory) Find(key []byte) int {
	s := sought{key, rows.PrefixOf(key)}
	first, last := d.narrow(&s)
	return d.search(first, last, &s)
}

// narrow returns two pages between which a key lies. A reader finds the directory cold, and each step of a search
// waits for memory twice. If keys are hashes, their values tell about where they lie, and otherwise this wastes two steps.
func (d *Directory) narrow(s *sought) (first, last int) {
	const reach = 48
	if last = d.Len() - 1; last < 8*reach {
		return 0, last
	}
	lo, hi := d.endPrefix(0), d.endPrefix(last-1)
	if s.prefix <= lo || s.prefix >= hi {
		return 0, last
	}
	guess := int(float64(s.prefix-lo) / float64(hi-lo) * float64(last-1))
	from, to := max(guess-reach, 0), min(guess+reach, last-1)
	prefetch.Slice(d.ends[from : to+2])
	prefetch.Slice(d.slots[from : to+1])
	prefetch.Slice(d.fences[d.ends[from]:d.ends[to+1]][:min(d.ends[to+1]-d.ends[from], 16*reach)])
	switch {
	case d.endsAbove(from, s):
		return 0, from
	case d.endsAbove(to, s):
		return from + 1, to
	}
	return to + 1, last
}

// FindFrom is Find for a key that lies in the page first or after it, usually not far.
func (d *Directory) FindFrom(first int, key []byte) int {
	s, last := sought{key, rows.PrefixOf(key)}, d.Len()-1
	for step := 4; first+step < last; first, step = first+step+1, 4*step {
		if d.endsAbove(first+step, &s) {
			last = first + step
			break
		}
	}
	return d.search(first, last, &s)
}

// FenceAfter returns the first fence above key, which may lie outside the shard, or nil.
func (d *Directory) FenceAfter(key []byte) []byte {
	if bytes.Compare(key, d.Fence(0)) < 0 {
		return d.Fence(0)
	}
	if fence := d.Fence(d.Find(key) + 1); bytes.Compare(key, fence) < 0 {
		return fence
	}
	return nil
}

// Equal reports whether two directories have the same slots and fences.
func (d *Directory) Equal(other *Directory) bool {
	return bytes.Equal(d.fences, other.fences) && slices.Equal(d.slots, other.slots) && slices.Equal(d.ends, other.ends)
}

// sameRun returns how many pages from i on have the slots and both fences of those from k on in other.
func (d *Directory) sameRun(i int, other *Directory, k int) (n int) {
	most := min(d.Len()-i, other.Len()-k)
	if most <= 0 || !bytes.Equal(d.Fence(i), other.Fence(k)) {
		return 0
	}
	slots, otherSlots, ends, otherEnds := d.slots[i:][:most], other.slots[k:][:most], d.ends[i+1:][:most], other.ends[k+1:][:most]
	for shift := other.ends[k] - d.ends[i]; n < most && slots[n] == otherSlots[n] && ends[n]+shift == otherEnds[n]; {
		n++
	}
	end := d.ends[i] + uint32(page.Shared(d.fences[d.ends[i]:d.ends[i+n]], other.fences[other.ends[k]:]))
	for n > 0 && ends[n-1] > end {
		n--
	}
	return n
}

// Touch brings d into the processor's cache if so many searches would miss more lines.
func (d *Directory) Touch(searches int) {
	const pagesForEachSearch = 128
	if searches*pagesForEachSearch >= d.Len() {
		prefetch.Slice(d.ends)
		prefetch.Slice(d.fences)
		prefetch.Slice(d.slots)
	}
}

// add appends a page. After the last, the caller adds the closing fence.
func (d *Directory) add(slot uint32, lo []byte) {
	d.slots = append(d.slots, slot)
	d.addFence(lo)
}

func (d *Directory) addFence(key []byte) {
	d.fences = append(d.fences, key...)
	d.ends = append(d.ends, uint32(len(d.fences)))
}

// addRun appends the pages [from, to) of old.
func (d *Directory) addRun(old *Directory, from, to int) {
	shift := uint32(len(d.fences)) - old.start(from)
	d.slots = append(d.slots, old.slots[from:to]...)
	d.fences = append(d.fences, old.fences[old.start(from):old.start(to)]...)
	for _, end := range old.ends[from:to] {
		d.ends = append(d.ends, end+shift)
	}
}

// Replace returns d with pages in place of some ascending runs of its own. run returns the
// first page of each, and the one after its last.
func (d *Directory) Replace(runs int, run func(i int) (from, to int), pages []wire.PageInfo) *Directory {
	most, fenceBytes := d.Len()+len(pages)-runs, len(d.fences)
	for _, p := range pages {
		fenceBytes += len(p.Lo)
	}
	next := &Directory{make([]uint32, 0, most), make([]uint32, 0, most+1), make([]byte, 0, fenceBytes)}
	copied := 0
	for i := range runs {
		from, to := run(i)
		if to == from+1 && len(pages) > 1 && pages[0].Slot == d.slots[from] && !page.Below(pages[1].Lo, d.Fence(to)) {
			pages = pages[1:] // It keeps its fences and its slot, and is copied with its neighbours.
			continue
		}
		next.addRun(d, copied, from)
		for hi := d.Fence(to); len(pages) > 0 && page.Below(pages[0].Lo, hi); pages = pages[1:] {
			next.add(pages[0].Slot, pages[0].Lo)
		}
		copied = to
	}
	next.addRun(d, copied, d.Len())
	next.addFence(d.Fence(d.Len()))
	return next
}

// Without returns the pages of d that other lacks, and fills the gaps with NoSlot.
func (d *Directory) Without(other *Directory) (gone Directory) {
	last := -1
	for i, k := 0, 0; i < d.Len(); i++ {
		for k < other.Len() && !bytes.Equal(other.Fence(k), d.Fence(i)) && bytes.Compare(other.Fence(k), d.Fence(i)) < 0 {
			k++
		}
		if n := d.sameRun(i, other, k); n > 0 {
			i, k = i+n-1, k+n
			continue
		}
		if last >= 0 && last+1 < i {
			gone.add(NoSlot, d.Fence(last+1))
		}
		gone.add(d.slots[i], d.Fence(i))
		last = i
	}
	if last >= 0 {
		gone.addFence(d.Fence(last + 1))
	}
	return gone
}

// Covers reports whether any of d's pages covers key.
func (d *Directory) Covers(key []byte) bool {
	return d.Len() > 0 && page.Within(key, d.Fence(0), d.Fence(d.Len()))
}
