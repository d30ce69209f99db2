package store

import "math/bits"

// A valueIndex finds the places of values by their tags. It is a table with linear probing, so a
// search waits for memory once, where one in a map waits four times. Nothing is deleted from it:
// places that have expired are left out when it is rebuilt.
type valueIndex struct {
	entries []valueEntry // a power of two of them, or none
	used    int
}

type valueEntry struct {
	tag   uint32 // zero if the entry is free
	place valuePlace
}

const valueEntryBytes = 8

// entry returns the entry that has a tag, or else the free one that it would take. x must not be empty.
func (x *valueIndex) entry(tag uint32) *valueEntry {
	mask := uint32(len(x.entries) - 1)
	for i := tag; ; i++ {
		if e := &x.entries[i&mask]; e.tag == tag || e.tag == 0 {
			return e
		}
	}
}

// find returns the place of a tag.
func (x *valueIndex) find(tag uint32) (_ valuePlace, ok bool) {
	if len(x.entries) == 0 {
		return 0, false
	}
	e := x.entry(tag)
	return e.place, e.tag != 0
}

// isFull reports whether x must be rebuilt before the next set.
func (x *valueIndex) isFull() bool { return x.used >= len(x.entries)/4*3 }

func (x *valueIndex) set(tag uint32, place valuePlace) {
	e := x.entry(tag)
	if e.tag == 0 {
		x.used++
	}
	*e = valueEntry{tag, place}
}

// rebuild keeps the places that are live, in a table that is at most five eighths full. It
// returns by how many bytes that has grown.
func (x *valueIndex) rebuild(live func(valuePlace) bool) (grownBytes int) {
	old, kept := x.entries, x.entries[:0]
	for _, e := range old {
		if e.tag != 0 && live(e.place) {
			kept = append(kept, e)
		}
	}
	*x = valueIndex{entries: make([]valueEntry, max(8, 1<<bits.Len(uint(len(kept)*8/5))))}
	for _, e := range kept {
		x.set(e.tag, e.place)
	}
	return (len(x.entries) - len(old)) * valueEntryBytes
}
