package valuecache

import (
	"math/bits"
	"sync/atomic"
)

// A valueIndex finds the places of values by their tags, which are not zero. It is a table with linear
// probing, so a search waits for memory once, where one in a map waits four times. Nothing is deleted
// from it: places that have expired are left out when it is rebuilt.
//
// Any goroutine may call find. The other methods are for one at a time.
type valueIndex struct {
	table atomic.Pointer[valueTable]
	used  int
}

// A valueTable has a power of two of entries. Each is a tag above a place, or zero.
type valueTable []atomic.Uint64

const valueEntryBytes = 8

// search returns the entry that has a tag, or else the free one that it would take, and what is in it.
func (t valueTable) search(tag uint32) (*atomic.Uint64, uint64) {
	for i := tag; ; i++ {
		entry := &t[i&uint32(len(t)-1)]
		if e := entry.Load(); e == 0 || uint32(e>>32) == tag {
			return entry, e
		}
	}
}

func (x *valueIndex) entries() valueTable {
	if t := x.table.Load(); t != nil {
		return *t
	}
	return nil
}

// find returns the place of a tag.
func (x *valueIndex) find(tag uint32) (_ valuePlace, ok bool) {
	t := x.entries()
	if t == nil {
		return 0, false
	}
	_, e := t.search(tag)
	return valuePlace(e), e != 0
}

// isFull reports whether x must be rebuilt before the next set.
func (x *valueIndex) isFull() bool { return x.used >= len(x.entries())/4*3 }

func (x *valueIndex) set(tag uint32, place valuePlace) {
	entry, old := x.entries().search(tag)
	if entry.Store(uint64(tag)<<32 | uint64(place)); old == 0 {
		x.used++
	}
}

// rebuild keeps the places that are live, in a table that is at most five eighths full. It
// returns by how many bytes that has grown.
func (x *valueIndex) rebuild(live func(valuePlace) bool) (grownBytes int) {
	old := x.entries()
	each := func(f func(e uint64)) {
		for i := range old {
			if e := old[i].Load(); e != 0 && live(valuePlace(e)) {
				f(e)
			}
		}
	}
	x.used = 0
	each(func(uint64) { x.used++ })
	next := make(valueTable, max(8, 1<<bits.Len(uint(x.used*8/5))))
	each(func(e uint64) {
		entry, _ := next.search(uint32(e >> 32))
		entry.Store(e)
	})
	x.table.Store(&next)
	return (len(next) - len(old)) * valueEntryBytes
}
