package versions

import (
	"cmp"
	"maps"
	"slices"
	"unsafe"

	"github.com/shardroot/shardroot/internal/node/store/budget"
)

// This file keeps the edits of small shards that are read in memory too, so that
// At need not read them from the disk.

// A keptEdit is a storedEdit without its meta and note. A history's kept edits
// follow each other, and the first has a whole page list.
type keptEdit struct {
	seq uint64
	row storedEdit
}

func (k *keptEdit) bytes() int { return int(unsafe.Sizeof(*k)) + cap(k.row.pages) }

// keep is told of each edit that the shard stores, and whether it is being read.
func (h *history) keep(memory *budget.Budget, r *storedEdit, read bool) {
	room := &memory.History
	if n := len(h.kept); n > 0 && (!read || r.link != Applied || r.previousSeq != h.kept[n-1].seq) {
		h.forget(room, n)
	}
	if memory.ShortOfHistory() && len(h.kept) > 0 {
		n := 1
		for n < len(h.kept) && !h.kept[n].row.whole {
			n++
		}
		h.forget(room, n)
	}
	if !read || len(h.kept) == 0 && !r.whole {
		return
	}
	k := keptEdit{r.seq, storedEdit{Totals: r.Totals, whole: r.whole, pages: slices.Clone(r.pages)}}
	h.kept = append(h.kept, k)
	room.Count(k.bytes())
}

// forget lets go of the first n kept edits.
func (h *history) forget(room *budget.Meter, n int) {
	for i := range n {
		room.Count(-h.kept[i].bytes())
	}
	h.kept = slices.Delete(h.kept, 0, n)
}

// forgetBefore lets go of the kept edits and traces that no version from seq on needs.
func (h *history) forgetBefore(room *budget.Meter, seq uint64) {
	n := 0
	for i := 0; i < len(h.kept) && h.kept[i].seq <= seq; i++ {
		if h.kept[i].row.whole {
			n = i
		}
	}
	h.forget(room, n)
	n = 0
	for i := 0; i < len(h.trail) && h.trail[i].seq <= seq; i++ {
		if h.trail[i].whole {
			n = i
		}
	}
	h.cutTrail(room, n)
}

// keptChain returns the edits from a whole page list up to seq, or nil.
func (s *Disk) keptChain(shard uint32, seq uint64) (chain []storedEdit) {
	s.viewHistory(shard, func(h *history) {
		last, ok := slices.BinarySearchFunc(h.kept, seq, func(k keptEdit, seq uint64) int { return cmp.Compare(k.seq, seq) })
		if !ok || !h.hasEdit(seq) {
			return
		}
		first := last
		for !h.kept[first].row.whole {
			first--
		}
		chain = make([]storedEdit, 0, last-first+1)
		for i := first; i <= last; i++ {
			chain = append(chain, h.kept[i].row)
		}
	})
	return chain
}

// ShedKept lets go of kept edits while the store is over its limit. The disk has them too.
func (c Control) ShedKept() {
	s := c.s
	over := func() bool { return s.budget.Bytes() > s.budget.LimitBytes.Load() }
	if !over() {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, shard := range slices.Sorted(maps.Keys(s.shards)) {
		if h := s.shards[shard]; over() {
			h.forget(&s.budget.History, len(h.kept))
		}
	}
}
