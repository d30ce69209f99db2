package versions

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
)

// NotesOf returns, in no order, the notes that edits have left in the given epochs in any
// shard that held key just before, or has taken it over since. Those of later repairs are among them,
// since a repair's note stands for the edits that it skipped. What cannot be read is left out.
func (s *Disk) NotesOf(key []byte, firstEpoch, lastEpoch uint64) (notes [][]byte) {
	s.mu.RLock()
	for _, h := range s.shards {
		notes = append(notes, h.unstoredNotes(key, firstEpoch, lastEpoch)...)
	}
	s.mu.RUnlock()
	return append(notes, s.storedNotes(nil, func(e era) bool { return page.Within(key, e.lo, e.hi) }, firstEpoch, lastEpoch)...)
}

// OwnNotesOf is NotesOf for the stored edits of the shard that starts at lo. No change to another shard takes those away.
func (s *Disk) OwnNotesOf(lo []byte, firstEpoch, lastEpoch uint64) [][]byte {
	return s.storedNotes(nil, func(e era) bool { return bytes.Equal(e.lo, lo) }, firstEpoch, lastEpoch)
}

// NotesFor is NotesOf for one shard's stored edits, and any of some keys.
func (s *Disk) NotesFor(shard uint32, keys [][]byte, firstEpoch, lastEpoch uint64) [][]byte {
	return s.storedNotes(&shard, func(e era) bool {
		return slices.ContainsFunc(keys, func(key []byte) bool { return page.Within(key, e.lo, e.hi) })
	}, firstEpoch, lastEpoch)
}

// storedNotes reads the edits of one shard, or if that is nil of all.
func (s *Disk) storedNotes(only *uint32, holds func(era) bool, firstEpoch, lastEpoch uint64) (notes [][]byte) {
	holders := map[uint32][]editRef{} // with their replaced edits
	s.mu.RLock()
	for shard, h := range s.shards {
		if (only == nil || shard == *only) && len(h.edits) > 0 && slices.ContainsFunc(h.ranges, holds) {
			holders[shard] = slices.Clone(h.replaced)
		}
	}
	s.mu.RUnlock()
	read := func(shard uint32, among func(*history) []editRef) {
		_ = s.readEdits(shard, func(h *history) (chosen []editRef) {
			if len(h.edits) == 0 {
				return nil // It was dropped meanwhile.
			}
			edits := among(h)
			first, _ := slices.BinarySearchFunc(edits, firstEpoch, func(st editRef, epoch uint64) int { return cmp.Compare(st.epoch, epoch) })
			for _, st := range edits[first:] {
				if (st.epoch <= lastEpoch || st.link == Rebuilt) && slices.ContainsFunc(h.ranges[h.eraOf(st.seq-min(st.seq, 1)):], holds) {
					chosen = append(chosen, st)
				}
			}
			return chosen
		}, func(_ []editRef, stored []*storedEdit) error {
			for _, st := range stored {
				if st != nil && len(st.note) > 0 {
					notes = append(notes, slices.Clone(st.note))
				}
			}
			return nil
		})
	}
	for _, shard := range slices.Sorted(maps.Keys(holders)) {
		read(shard, func(h *history) []editRef { return h.edits })
		// Each is read alone, since one that is unreadable for good fails all that are read with it.
		for _, st := range holders[shard] {
			read(shard, func(*history) []editRef { return []editRef{st} })
		}
	}
	return notes
}
