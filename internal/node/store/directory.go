package store

import (
	"bytes"
	"slices"
	"sort"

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

// find returns the page that holds key, which lies in the shard's range.
func (d *directory) find(key []byte) int {
	return sort.Search(d.len()-1, func(i int) bool { return bytes.Compare(key, d.fences[d.ends[i]:d.ends[i+1]]) < 0 })
}

// findFrom is find for a key that lies in the page first or after it, usually not far.
func (d *directory) findFrom(first int, key []byte) int {
	below := func(i int) bool { return bytes.Compare(key, d.fences[d.ends[i]:d.ends[i+1]]) < 0 }
	last := d.len() - 1
	for step := 4; first+step < last; first, step = first+step+1, 4*step {
		if below(first + step) {
			last = first + step
			break
		}
	}
	return first + sort.Search(last-first, func(i int) bool { return below(first + i) })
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
