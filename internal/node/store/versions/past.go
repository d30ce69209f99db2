package versions

import (
	"slices"

	"github.com/shardroot/shardroot/internal/node/store/rows"
)

// This file says how much room a shard gives back if the window starts later.

// A Past is what a shard lets go of if the window starts at ToEpoch and not at FromEpoch.
type Past struct {
	Shard              uint32
	FromEpoch, ToEpoch uint64
	// PinnedSeqs and PinnedEpochs are what Pin and Prune would be told.
	PinnedSeqs, PinnedEpochs []uint64
}

// A PastSize is what a Past takes.
type PastSize struct {
	// Unless it is Sure, DiskBytes is only a bound: a pin may keep the same records, or it is not known
	// which of the edits replaced them.
	DiskBytes int64
	Sure      bool
	// MemoryBytes is for the list of its edits.
	MemoryBytes int64
}

// PastSize measures p by the store's totals, and reads nothing.
func (s *Disk) PastSize(p Past) PastSize {
	var whole *rows.Set // unless nil, all of its rows count but for keptBytes
	var keptBytes int64
	size := PastSize{Sure: true}
	s.viewHistory(p.Shard, func(h *history) {
		first, last := max(0, h.editAt(p.FromEpoch)), h.editAt(p.ToEpoch)
		if last < 0 {
			return
		}
		from, to, head := h.edits[first], h.edits[last], h.edits[len(h.edits)-1]
		size.DiskBytes, size.MemoryBytes = to.pastBytes-from.pastBytes, int64((last-first)*editMemoryBytes)
		if from.seq < min(to.seq, h.countedSeq) && h.newest != nil {
			whole, keptBytes, size.Sure = h.set, h.newest.StoredBytes()+head.pastBytes-to.pastBytes, false
		} else {
			size.Sure = first == last || len(p.PinnedSeqs)+len(p.PinnedEpochs) == 0
		}
	})
	if whole != nil {
		size.DiskBytes = max(size.DiskBytes, whole.BytesFrom(nil)-keptBytes)
	}
	return size
}

// CountDoubtful returns the room that p takes if PastSize is not sure of it, and otherwise zero.
// It reads all the shard's rows without their values.
func (s *Disk) CountDoubtful(p Past) (sizeBytes int64) {
	if s.PastSize(p).Sure {
		return 0
	}
	var set *rows.Set
	var now, then rows.Needs
	s.viewHistory(p.Shard, func(h *history) {
		first, last := max(0, h.editAt(p.FromEpoch)), h.editAt(p.ToEpoch)
		if last <= first {
			return
		}
		set, now, then = h.set, h.needsFrom(first, p), h.needsFrom(last, p)
		for _, st := range h.edits[first:last] {
			sizeBytes += int64(st.length)
		}
	})
	if set == nil {
		return 0
	}
	return sizeBytes + set.SurplusBytes(now, then)
}

// needsFrom returns what h would need if the window started at the edit with the index floor, and it had the pins of p.
func (h *history) needsFrom(floor int, p Past) rows.Needs {
	then := *h
	then.edits, then.pinned, then.floor = slices.Clone(h.edits), p.PinnedSeqs, max(h.floor, h.edits[floor].seq)
	for i, wanted := range then.wanted(floor, p.PinnedEpochs) {
		then.edits[i].pruned = then.edits[i].pruned || !wanted
	}
	return then.needs()
}
