package store

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/sys/prefetch"
)

// A directory lists a shard's pages in key order. Page i covers the keys from
// fence i to fence i+1. Versions share it until a page splits or merges.
type directory struct {
	slots  []uint32
	ends   []uint32 // where each fence ends in fences; one more than slots
	fences []byte
}

func (d *directory) len() int { return len(d.slots) }

func (d *directory) start(i int) uint32 {
	if i == 0 {
		return 0
	}
	return d.ends[i-1]
}

func (d *directory) fence(i int) []byte {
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
func (d *directory) endPrefix(i int) uint64 {
	start, end := int(d.ends[i]), int(d.ends[i+1])
	if start+8 > len(d.fences) {
		return rows.PrefixOf(d.fences[start:end])
	}
	return binary.BigEndian.Uint64(d.fences[start:]) &^ (math.MaxUint64 >> uint(8*(end-start)))
}

// endsAbove reports whether page i, which is not the last, ends above a key.
func (d *directory) endsAbove(i int, s *sought) bool {
	if prefix := d.endPrefix(i); prefix != s.prefix {
		return s.prefix < prefix
	}
	return bytes.Compare(s.key, d.fences[d.ends[i]:d.ends[i+1]]) < 0
}

// search returns the page that holds a key, given that it is one of those from first to last.
func (d *directory) search(first, last int, s *sought) int {
	for first < last {
		if middle := (first + last) / 2; d.endsAbove(middle, s) {
			last = middle
		} else {
			first = middle + 1
		}
	}
	return first
}

// find returns the page that holds key, which lies in the shard's range.
func (d *directory) find(key []byte) int {
	s := sought{key, rows.PrefixOf(key)}
	first, last := d.narrow(&s)
	return d.search(first, last, &s)
}

// narrow returns two pages between which a key lies. A reader finds the directory cold, and each step of a search
// waits for memory twice. If keys are hashes, their values tell about where they lie, and otherwise this wastes two steps.
func (d *directory) narrow(s *sought) (first, last int) {
	const reach = 48
	if last = d.len() - 1; last < 8*reach {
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

// findFrom is find for a key that lies in the page first or after it, usually not far.
func (d *directory) findFrom(first int, key []byte) int {
	s, last := sought{key, rows.PrefixOf(key)}, d.len()-1
	for step := 4; first+step < last; first, step = first+step+1, 4*step {
		if d.endsAbove(first+step, &s) {
			last = first + step
			break
		}
	}
	return d.search(first, last, &s)
}

// fenceAfter returns the first fence above key, which may lie outside the shard, or nil.
func (d *directory) fenceAfter(key []byte) []byte {
	if bytes.Compare(key, d.fence(0)) < 0 {
		return d.fence(0)
	}
	if fence := d.fence(d.find(key) + 1); bytes.Compare(key, fence) < 0 {
		return fence
	}
	return nil
}

func (d *directory) equal(other *directory) bool {
	return bytes.Equal(d.fences, other.fences) && slices.Equal(d.slots, other.slots) && slices.Equal(d.ends, other.ends)
}

// sameRun returns how many pages from i on have the slots and both fences of those from k on in other.
func (d *directory) sameRun(i int, other *directory, k int) (n int) {
	most := min(d.len()-i, other.len()-k)
	if most <= 0 || !bytes.Equal(d.fence(i), other.fence(k)) {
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

// touch brings d into the processor's cache if so many searches would miss more lines.
func (d *directory) touch(searches int) {
	const pagesForEachSearch = 128
	if searches*pagesForEachSearch >= d.len() {
		prefetch.Slice(d.ends)
		prefetch.Slice(d.fences)
		prefetch.Slice(d.slots)
	}
}

// add appends a page. After the last, the caller adds the closing fence.
func (d *directory) add(slot uint32, lo []byte) {
	d.slots = append(d.slots, slot)
	d.addFence(lo)
}

func (d *directory) addFence(key []byte) {
	d.fences = append(d.fences, key...)
	d.ends = append(d.ends, uint32(len(d.fences)))
}

// addRun appends the pages [from, to) of old.
func (d *directory) addRun(old *directory, from, to int) {
	shift := uint32(len(d.fences)) - old.start(from)
	d.slots = append(d.slots, old.slots[from:to]...)
	d.fences = append(d.fences, old.fences[old.start(from):old.start(to)]...)
	for _, end := range old.ends[from:to] {
		d.ends = append(d.ends, end+shift)
	}
}
