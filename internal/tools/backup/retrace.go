package backup

import (
	"bytes"
	"iter"
	"slices"
	"sort"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store/pages"
)

// This file works out what splits and merges have made of an export's pages. From format 5 on they cut all
// pages anew (M7). Those of format 4 keep most, and are retraced.

// A layout is where a shard's pages start, and which slots they have. It is never changed.
type layout struct {
	pages []wire.PageInfo // without digests
	hi    []byte
	// recordsHi is where the export's records end in it, which is hi unless it has absorbed empty shards.
	recordsHi []byte
}

func (l layout) equal(m layout) bool {
	return bytes.Equal(l.hi, m.hi) && bytes.Equal(l.recordsHi, m.recordsHi) &&
		slices.EqualFunc(l.pages, m.pages, func(a, b wire.PageInfo) bool { return a.Slot == b.Slot && bytes.Equal(a.Lo, b.Lo) })
}

// end returns where page i ends.
func (l layout) end(i int) []byte {
	if i+1 < len(l.pages) {
		return l.pages[i+1].Lo
	}
	return l.hi
}

func (l layout) records(parts *partReader, i int) ([]page.Record, error) {
	return parts.records(l.pages[i].Lo, page.MinBound(l.end(i), l.recordsHi))
}

// endsBefore reports whether l lacks some keys below hi.
func (l layout) endsBefore(hi []byte) bool { return len(l.hi) > 0 && page.Below(l.hi, hi) }

// narrow returns what splits leave of l in [lo, hi), where l has lo. Any number of them does the same as one:
// the lower half keeps its slots, and the upper half numbers its own from 0, as in store.Split.
func (l layout) narrow(lo, hi []byte) layout {
	first := max(0, sort.Search(len(l.pages), func(i int) bool { return bytes.Compare(l.pages[i].Lo, lo) > 0 })-1)
	end := max(first+1, sort.Search(len(l.pages), func(i int) bool { return !page.Below(l.pages[i].Lo, hi) }))
	pages := slices.Clone(l.pages[first:end])
	if pages[0].Lo = lo; !bytes.Equal(lo, l.pages[0].Lo) {
		for i := range pages {
			pages[i].Slot = uint32(i)
		}
	}
	hi = page.MinBound(hi, l.hi)
	return layout{pages, hi, hi}
}

type retracer struct {
	parts              *partReader
	slots, pageRecords int
}

// exported returns the part that has lo, as splits of format 4 would leave it in [lo, hi).
func (r *retracer) exported(lo, hi []byte) (layout, error) {
	p, err := r.parts.find(lo)
	if err != nil {
		return layout{}, err
	}
	return layout{pages: p.pages, hi: p.Hi}.narrow(lo, hi), nil
}

// layouts yields those that a shard may have if its keys have not been written since the export.
func (r *retracer) layouts(state *wire.ShardState) iter.Seq2[layout, error] {
	return func(yield func(layout, error) bool) {
		first, err := r.exported(state.Lo, state.Hi)
		// Whatever it has absorbed may have been empty by then. That needs no other part.
		alone := layout{first.pages, state.Hi, first.hi}
		if !yield(alone, err) || err != nil || !yield(r.repack(alone)) {
			return
		}
		all, ends := first, [][]byte{first.hi}
		for all.endsBefore(state.Hi) {
			next, err := r.exported(all.hi, state.Hi)
			if err != nil {
				yield(next, err)
				return
			}
			all, ends = layout{slices.Concat(all.pages, next.pages), next.hi, next.hi}, append(ends, next.hi)
		}
		if len(ends) == 1 || !yield(r.repack(all)) {
			return
		}
		// Records that follow others are packed in the same way however many
		// merges bring them, so all that is unknown is where the first ended.
		for _, firstHi := range ends {
			l, err := r.widen(first, firstHi)
			if err == nil {
				l, err = r.widen(l, state.Hi)
			}
			if !yield(l, err) || err != nil {
				return
			}
		}
	}
}

// repack returns what store.Repack makes of l.
func (r *retracer) repack(l layout) (layout, error) {
	eachKey := func(use func(key []byte)) error {
		for i := range l.pages {
			records, err := l.records(r.parts, i)
			if err != nil {
				return err
			}
			for _, record := range records {
				use(record.Key)
			}
		}
		return nil
	}
	count := 0
	if err := eachKey(func([]byte) { count++ }); err != nil {
		return l, err
	}
	list, each, passed := []wire.PageInfo{{Lo: l.pages[0].Lo}}, pages.RepackedRecords(count, r.pageRecords, r.slots), 0
	var last []byte
	err := eachKey(func(key []byte) {
		if passed == len(list)*each {
			list = append(list, wire.PageInfo{Slot: uint32(len(list)), Lo: page.Fence(last, key)})
		}
		last, passed = key, passed+1
	})
	return layout{list, l.hi, l.recordsHi}, err
}

// widen returns l after it has absorbed any keys that it lacks below hi, as in store.Merge.
func (r *retracer) widen(l layout, hi []byte) (layout, error) {
	if !l.endsBefore(hi) {
		return l, nil
	}
	wide := layout{slices.Clone(l.pages), hi, hi}
	records, err := wide.records(r.parts, len(l.pages)-1)
	if err != nil || len(records) == 0 || page.Below(records[len(records)-1].Key, l.hi) {
		return wide, err
	}
	used := make(map[uint32]bool, len(l.pages))
	for _, p := range l.pages {
		used[p.Slot] = true
	}
	cutting := pages.NewCutting(len(records), r.pageRecords, r.slots-len(l.pages), page.Below(records[0].Key, l.hi))
	for i, at, slot := 0, 0, uint32(0); i < cutting.Pieces-1; i, slot = i+1, slot+1 {
		for used[slot] {
			slot++
		}
		at += cutting.Records(i)
		wide.pages = append(wide.pages, wire.PageInfo{Slot: slot, Lo: page.Fence(records[at-1].Key, records[at].Key)})
	}
	return wide, nil
}
