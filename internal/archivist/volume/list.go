package volume

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"sort"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/wire"
)

var errBadList = errors.New("the pages do not tile the shard's range")

// A List is a shard's pages in one state. It never changes, and shares what it can with the one that it was made from.
type List struct {
	Shard  uint32
	Values commitment.Vector

	lo, hi []byte
	pages  []place // in key order
	index  []int32 // for each slot, one more than its page's index, or zero
	// edits counts those that are stored since the whole list last was.
	edits int
}

type place struct {
	slot uint32
	lo   []byte
}

// NewList returns a shard's list, from its pages in any order.
func NewList(shape scheme.Shape, shard *wire.SealedShard, pages []wire.PageInfo) (*List, error) {
	empty := &List{Shard: shard.Shard}
	return empty.With(shape, shard, pages)
}

// With returns l after some edits, which must leave pages that tile the shard's range.
func (l *List) With(shape scheme.Shape, shard *wire.SealedShard, edits []wire.PageInfo) (*List, error) {
	next, changes := *l, make([]commitment.Change, len(edits))
	moved := len(l.pages) == 0 || !l.HasRange(shard)
	for i, e := range edits {
		if uint64(e.Slot) >= uint64(shape.Slots()) || len(e.Lo) > wire.MaxKeyBytes {
			return nil, errBadList
		}
		changes[i], moved = commitment.Change{Slot: e.Slot, Value: e.Digest}, moved || l.moves(e)
	}
	if next.Values = l.Values.With(changes); !moved {
		return &next, nil
	}
	starts := make(map[uint32][]byte, len(l.pages)+len(edits))
	for _, p := range l.pages {
		starts[p.slot] = p.lo
	}
	for _, e := range edits {
		if starts[e.Slot] = bytes.Clone(e.Lo); e.Digest.IsZero() {
			delete(starts, e.Slot)
		}
	}
	if len(starts) == 0 {
		return nil, errBadList
	}
	next.lo, next.hi = bytes.Clone(shard.Lo), bytes.Clone(shard.Hi)
	next.pages, next.index = make([]place, 0, len(starts)), make([]int32, 1+slices.Max(slices.Collect(maps.Keys(starts))))
	for slot, lo := range starts {
		next.pages = append(next.pages, place{slot, lo})
	}
	slices.SortFunc(next.pages, func(a, b place) int { return bytes.Compare(a.lo, b.lo) })
	for i, p := range next.pages {
		if next.index[p.slot] = int32(i + 1); !page.Below(p.lo, next.Keys(i).Hi) || i > 0 && len(p.lo) == 0 {
			return nil, errBadList
		}
	}
	if !bytes.Equal(next.pages[0].lo, next.lo) {
		return nil, errBadList
	}
	return &next, nil
}

// HasRange reports whether l covers exactly a shard's keys.
func (l *List) HasRange(shard *wire.SealedShard) bool {
	return bytes.Equal(l.lo, shard.Lo) && bytes.Equal(l.hi, shard.Hi)
}

// moves reports whether an edit does more than give a page of l another digest.
func (l *List) moves(e wire.PageInfo) bool {
	i, ok := l.indexOf(e.Slot)
	return !ok || e.Digest.IsZero() || !bytes.Equal(l.pages[i].lo, e.Lo)
}

func (l *List) indexOf(slot uint32) (int, bool) {
	if uint64(slot) >= uint64(len(l.index)) {
		return 0, false
	}
	return int(l.index[slot]) - 1, l.index[slot] > 0
}

// SlotsUsed returns how many pages there are.
func (l *List) SlotsUsed() int { return len(l.pages) }

// PageInfo describes the i'th page in key order.
func (l *List) PageInfo(i int) wire.PageInfo {
	p := l.pages[i]
	return wire.PageInfo{Slot: p.slot, Lo: p.lo, Digest: l.Values.Get(p.slot)}
}

// Keys returns the i'th page's range.
func (l *List) Keys(i int) wire.KeyRange {
	if i+1 == len(l.pages) {
		return wire.KeyRange{Lo: l.pages[i].lo, Hi: l.hi}
	}
	return wire.KeyRange{Lo: l.pages[i].lo, Hi: l.pages[i+1].lo}
}

// Find returns the index of the page that holds key, or 0 for a key before the shard's.
func (l *List) Find(key []byte) int {
	return max(0, sort.Search(len(l.pages), func(i int) bool { return bytes.Compare(l.pages[i].lo, key) > 0 })-1)
}

// Bytes returns about how much memory l takes alone.
func (l *List) Bytes() (bytes int64) {
	const pageBytes = 96
	for _, p := range l.pages {
		bytes += pageBytes + int64(len(p.lo))
	}
	return bytes
}

// EditsSince returns the entries that differ from older's, with a zero digest for a freed slot.
func (l *List) EditsSince(older *List) (edits []wire.PageInfo) {
	for slot := range older.Values.Diff(l.Values) {
		if i, ok := l.indexOf(slot); ok {
			edits = append(edits, l.PageInfo(i))
		} else {
			edits = append(edits, wire.PageInfo{Slot: slot})
		}
	}
	return edits
}

// Unlike returns the ascending indexes of the pages that older, which may be nil, does not have with the same digest and range.
// A commitment binds the digests alone, so a page is known to have its range only once it has been hashed with it.
func (l *List) Unlike(older *List) (indexes []int) {
	if older != nil && older.Shard == l.Shard && &older.pages[0] == &l.pages[0] {
		for slot := range older.Values.Diff(l.Values) {
			indexes = append(indexes, int(l.index[slot])-1)
		}
		slices.Sort(indexes)
		return indexes
	}
	for i := range l.pages {
		if older == nil || !older.has(l.PageInfo(i), l.Keys(i).Hi) {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

func (l *List) has(p wire.PageInfo, hi []byte) bool {
	i, ok := l.indexOf(p.Slot)
	return ok && l.Values.Get(p.Slot) == p.Digest && bytes.Equal(l.pages[i].lo, p.Lo) && bytes.Equal(l.Keys(i).Hi, hi)
}

// Ranges returns the keys of some ascending pages, with neighbours joined.
func (l *List) Ranges(indexes []int) (ranges []wire.KeyRange) {
	for n, i := range indexes {
		if n > 0 && indexes[n-1] == i-1 {
			ranges[len(ranges)-1].Hi = l.Keys(i).Hi
		} else {
			ranges = append(ranges, l.Keys(i))
		}
	}
	return ranges
}
