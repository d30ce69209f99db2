package backup

import (
	"bytes"
	"iter"
	"slices"
	"sort"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
)

// This file works out what splits and merges have made of an export's pages (M7).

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

func (l layout) records(parts *shelf, i int) ([]page.Record, error) {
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
	parts              *shelf
	slots, pageRecords int
}

// exported returns the part that has lo, as splits would leave it in [lo, hi).
func (r *retracer) exported(lo, hi []byte) (_ layout, epoch uint64, err error) {
	p, err := r.parts.find(lo)
	if err != nil {
		return layout{}, 0, err
	}
	return layout{pages: p.pages, hi: p.Hi}.narrow(lo, hi), p.epoch, nil
}

// layouts yields those that a shard may have if it has not been written since the export.
func (r *retracer) layouts(state *wire.ShardState) iter.Seq2[layout, error] {
	return func(yield func(layout, error) bool) {
		// Whatever it has absorbed may have been empty by then. That needs no other part.
		l, epoch, err := r.exported(state.Lo, state.Hi)
		if l.hi = state.Hi; !yield(l, err) || err != nil {
			return
		}
		steps := slices.DeleteFunc(slices.Clone(state.Widenings), func(w wire.Widening) bool { return w.Epoch <= epoch })
		steps = append(steps, wire.Widening{Lo: state.Lo, At: state.Hi, Hi: state.Hi})
		start, _, err := r.exported(steps[0].Lo, steps[0].At)
		if err != nil {
			yield(start, err)
			return
		}
		// If that ends too early, there were merges which the sealers do not list. Records that follow others are
		// packed in the same way however many merges bring them, so all that is unknown is where the first ended.
		for firstHi := start.hi; ; {
			l, err := r.retrace(start, firstHi, steps)
			if !yield(l, err) || err != nil || bytes.Equal(firstHi, steps[0].At) {
				return
			}
			if l, _, err = r.exported(firstHi, steps[0].At); err != nil {
				yield(l, err)
				return
			}
			firstHi = l.hi
		}
	}
}

// retrace returns what l becomes by a merge up to firstHi, and then by the steps and whatever leads from one to the next.
func (r *retracer) retrace(l layout, firstHi []byte, steps []wire.Widening) (_ layout, err error) {
	if l, err = r.widen(l, firstHi); err != nil {
		return l, err
	}
	for _, step := range steps {
		if l, err = r.widen(l, step.At); err != nil {
			return l, err
		}
		if l, err = r.widen(l.narrow(step.Lo, step.At), step.Hi); err != nil {
			return l, err
		}
	}
	return l, nil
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
	cutting := store.NewCutting(len(records), r.pageRecords, r.slots-len(l.pages), page.Below(records[0].Key, l.hi))
	for i, at, slot := 0, 0, uint32(0); i < cutting.Pieces-1; i, slot = i+1, slot+1 {
		for used[slot] {
			slot++
		}
		at += cutting.Records(i)
		wide.pages = append(wide.pages, wire.PageInfo{Slot: slot, Lo: page.Fence(records[at-1].Key, records[at].Key)})
	}
	return wide, nil
}
