package versions

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/node/store/gather"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/node/store/state"
)

// This file lets readers and peers have the sealed versions that a Commit is late with, or had no room for.
// All holders of a shard may be full, and then only a peer's copy lets it go on.

// Expect makes the edits of a coming Commit known to Expected and Retain.
// It never waits for the disk, and may run beside that Commit.
func (s *Disk) Expect(edits []VersionEdit) {
	for _, st := range edits {
		h := s.historyOf(st.To.Shard())
		s.mu.Lock()
		i, found := slices.BinarySearchFunc(h.unstored, st, func(a, b VersionEdit) int { return cmp.Compare(a.To.Seq(), b.To.Seq()) })
		if !found && (len(h.edits) == 0 || h.edits[len(h.edits)-1].seq < st.To.Seq()) {
			h.unstored = slices.Insert(h.unstored, i, st)
		}
		s.mu.Unlock()
	}
}

// Expected returns the version of such an edit, or nil once it is stored.
func (s *Disk) Expected(shard uint32, seq uint64) (v *Version) {
	s.viewHistory(shard, func(h *history) {
		if i := slices.IndexFunc(h.unstored, func(st VersionEdit) bool { return st.To.Seq() == seq }); i >= 0 {
			v = h.unstored[i].To
		}
	})
	return v
}

// unstoredNotes is NotesOf for such edits.
func (h *history) unstoredNotes(key []byte, firstEpoch, lastEpoch uint64) (notes [][]byte) {
	var lo, hi []byte
	for i, st := range h.unstored {
		if i == 0 && len(h.ranges) > 0 {
			lo, hi = h.ranges[len(h.ranges)-1].lo, h.ranges[len(h.ranges)-1].hi
		} else {
			lo, hi = h.unstored[max(i-1, 0)].To.Range()
		}
		if len(st.Note) > 0 && firstEpoch <= st.Epoch && st.Epoch <= lastEpoch && page.Within(key, lo, hi) {
			notes = append(notes, st.Note)
		}
	}
	return notes
}

// withUnsaved takes the callbacks of a dump that starts at page first, and returns those to give what
// the disk has. They add the changes of the unsaved batches after since, which replace the disk's.
func withUnsaved(g *gather.Gatherer, first int, since uint64, change func(Change), endPage func() bool) (func(Change), func() bool) {
	if len(g.Deltas) == 0 {
		return change, endPage
	}
	dir, i := g.Of.Dir(), first
	var left []rows.Change // of page i
	begin := func() {
		left = nil
		for _, d := range slices.Backward(g.Deltas) {
			if d.Seq > since && i < dir.Len() {
				left = append(left, state.ChangesWithin(d.Changes, dir.Fence(i), dir.Fence(i+1))...)
			}
		}
		slices.SortStableFunc(left, func(a, b rows.Change) int { return bytes.Compare(a.Key, b.Key) })
		left = slices.CompactFunc(left, func(a, b rows.Change) bool { return bytes.Equal(a.Key, b.Key) })
	}
	giveBelow := func(key []byte) {
		for ; len(left) > 0 && page.Below(left[0].Key, key); left = left[1:] {
			change(Change{left[0].Key, left[0].Value, left[0].Deleted})
		}
	}
	stored := func(c Change) {
		if giveBelow(c.Key); len(left) == 0 || !bytes.Equal(left[0].Key, c.Key) {
			change(c)
		}
	}
	begin()
	return stored, func() bool {
		giveBelow(nil)
		i++
		begin()
		return endPage()
	}
}
