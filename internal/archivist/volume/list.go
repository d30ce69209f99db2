package volume

import (
	"bytes"
	"cmp"
	"errors"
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
	moved := map[uint32]*wire.PageInfo{} // the last edit of each slot whose page any of them moves
	for i, e := range edits {
		if uint64(e.Slot) >= uint64(shape.Slots()) || len(e.Lo) > wire.MaxKeyBytes {
			return nil, errBadList
		}
		if changes[i] = (commitment.Change{Slot: e.Slot, Value: e.Digest}); l.moves(e) || moved[e.Slot] != nil {
			moved[e.Slot] = &edits[i]
		}
	}
	if next.Values = l.Values.With(changes); len(moved) == 0 && len(l.pages) > 0 && l.HasRange(shard) {
		return &next, nil
	}
	next.lo, next.hi = bytes.Clone(shard.Lo), bytes.Clone(shard.Hi)
	var ok bool
	if next.pages, ok = l.placesAfter(moved); !ok || len(next.pages) == 0 ||
		!bytes.Equal(next.pages[0].lo, next.lo) || !page.Below(next.pages[len(next.pages)-1].lo, next.hi) {
		return nil, errBadList
	}
	next.index = make([]int32, 1+slices.MaxFunc(next.pages, func(a, b place) int { return cmp.Compare(a.slot, b.slot) }).slot)
	for i, p := range next.pages {
		next.index[p.slot] = int32(i + 1)
	}
	return &next, nil
}

// placesAfter returns l's pages after some have moved, and reports whether their starts all differ. It compares
// few keys, since a full shard splits a page in every other epoch.
func (l *List) placesAfter(moved map[uint32]*wire.PageInfo) (all []place, ok bool) {
	var gone []int
	var added []place
	for slot, e := range moved {
		if i, had := l.indexOf(slot); had {
			gone = append(gone, i)
		}
		if !e.Digest.IsZero() {
			added = append(added, place{slot, bytes.Clone(e.Lo)})
		}
	}
	byStart := func(a, b place) int { return bytes.Compare(a.lo, b.lo) }
	slices.Sort(gone)
	slices.SortFunc(added, byStart)
	all = make([]place, 0, len(l.pages)-len(gone)+len(added))
	from := 0
	keepUpTo := func(end int) {
		for ; len(gone) > 0 && gone[0] < end; gone = gone[1:] {
			all, from = append(all, l.pages[from:gone[0]]...), gone[0]+1
		}
		all, from = append(all, l.pages[from:end]...), end
	}
	for _, p := range added {
		at, found := slices.BinarySearchFunc(l.pages, p, byStart)
		if found {
			at++
		}
		if keepUpTo(at); len(all) > 0 && byStart(all[len(all)-1], p) == 0 {
			return nil, false
		}
		all = append(all, p)
	}
	keepUpTo(len(l.pages))
	return all, true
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
	if older == nil {
		older = new(List)
	}
	for slot := range older.Values.Diff(l.Values) {
		if i, ok := l.indexOf(slot); ok {
			indexes = append(indexes, i)
		}
	}
	if len(older.pages) == 0 || &older.pages[0] != &l.pages[0] {
		for i, p := range l.pages {
			if j, ok := older.indexOf(p.slot); !ok || !bytes.Equal(older.pages[j].lo, p.lo) || !bytes.Equal(older.Keys(j).Hi, l.Keys(i).Hi) {
				indexes = append(indexes, i)
			}
		}
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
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
