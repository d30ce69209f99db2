package versions

import (
	"maps"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/node/store/disk"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/node/store/seglog"
)

// catchUp has a writer compact when Tidy has not kept up, which holds pending rows to their
// limits and slows the writer down. A compaction that fails is Tidy's to try again, and to report.
func (s *Disk) catchUp() {
	for s.db.Behind() {
		if compacted, _ := s.db.Tidy(); !compacted {
			return
		}
	}
}

// cleanEdits deletes the oldest segment of the log of edits if little of it is needed, or
// little of the whole log. Those edits, which are pinned or of idle shards, are first appended again.
// One that cannot be read stays where it is, and keeps its segment for as long as it is needed.
func (s *Disk) cleanEdits() (cleaned bool, err error) {
	if !s.worthCleaning() && !s.edits.Keeps() {
		return false, nil
	}
	s.edits.Lock()
	defer s.edits.Unlock()
	if !s.worthCleaning() {
		s.trimEdits(0)
		return false, nil
	}
	oldest, _ := s.edits.Oldest()
	if s.edits.Last().Segment() == oldest.Number {
		s.edits.Roll()
	}
	if err := s.moveEdits(oldest.Number); err != nil {
		return false, err
	}
	s.trimEdits(seglog.Start(oldest.Number + 1))
	return true, nil
}

// moveEdits appends the edits in a segment to the log again, if they can be read. The caller holds its lock.
func (s *Disk) moveEdits(segment uint32) error {
	var shards []uint32
	var edits []editRef
	s.mu.RLock()
	for _, shard := range slices.Sorted(maps.Keys(s.shards)) {
		for _, st := range s.shards[shard].edits {
			if st.at.Segment() == segment {
				shards, edits = append(shards, shard), append(edits, st)
			}
		}
	}
	names := s.shelvedIn(segment)
	for _, name := range names {
		edits = append(edits, s.shelf[name])
	}
	s.mu.RUnlock()
	// Segments are deleted only under that lock, so they need no Visit.
	reads := disk.NewReadGroup()
	defer reads.Release()
	bodies, err := s.edits.Bodies(reads, len(edits), func(i int) (seglog.Position, int) { return edits[i].at, int(edits[i].length) })
	if err != nil {
		return err
	}
	err = s.edits.Append(func() {
		for i, body := range bodies {
			if body != nil {
				edits[i].at = s.edits.Put(body, 0)
			}
		}
	})
	if err != nil {
		return err
	}
	// A crash here leaves each of those edits twice.
	s.moveOnShelf(names, edits[len(shards):])
	for i, moved := range edits[:len(shards)] {
		s.withHistory(shards[i], func(h *history) {
			if k, ok := h.search(moved.seq); ok {
				s.account(&h.edits[k], -1)
				h.edits[k].at = moved.at
				s.account(&h.edits[k], 1)
			}
		})
		if bodies[i] == nil && (i == 0 || bodies[i-1] != nil || shards[i-1] != shards[i]) {
			if err := s.checkHead(shards[i]); err != nil {
				s.damaged(shards[i], err)
			}
		}
	}
	return nil
}

// trimEdits trims the log of edits before p, and keeps the segments that are needed. The caller holds its lock.
func (s *Disk) trimEdits(p seglog.Position) {
	s.mu.RLock()
	needed := maps.Clone(s.editBytes)
	s.mu.RUnlock()
	s.edits.Trim(p, func(segment uint32) bool { return needed[segment] > 0 })
}

// editHeaderBytes is more than the log adds to an edit, apart from padding.
const editHeaderBytes = 32

func (s *Disk) worthCleaning() bool {
	oldest, totalBytes := s.edits.Oldest()
	s.mu.RLock()
	defer s.mu.RUnlock()
	if totalBytes < s.db.CompactionRoomBytes()/4 || oldest.Number > s.cleanThrough {
		return false
	}
	var neededBytes int64
	for _, sizeBytes := range s.editBytes {
		neededBytes += sizeBytes
	}
	// Headers make a segment of small edits larger than they are, however clean it is.
	neededBytes += int64(s.editCount) * editHeaderBytes
	return totalBytes > 2*neededBytes+s.db.CompactionRoomBytes()/4+disk.PaddingBytes ||
		4*s.editBytes[oldest.Number] < oldest.File.Size() && s.edits.Last().Segment() != oldest.Number
}

// checkNewest implements rows.Options.Check.
func (s *Disk) checkNewest(r *rows.Reader, id rows.SetID, lo, hi []byte) error {
	var head editRef
	s.viewHistory(shardOf(id), func(h *history) {
		if h.set.ID == id && len(h.edits) > 0 {
			head = h.edits[len(h.edits)-1]
		}
	})
	if head.seq == 0 {
		return nil // Nothing is committed, and a Rebuild reads its pages back after a loss.
	}
	v, err := s.at(shardOf(id), head.seq)
	if err != nil {
		return err
	}
	first, end := 0, v.Dir().Len()
	for first < end && !page.Below(lo, v.Dir().Fence(first+1)) {
		first++
	}
	for first < end && !page.Below(v.Dir().Fence(end-1), hi) {
		end--
	}
	g := s.source.GatherWith(r, v)
	return g.Scrub(first, end, func(int, entries) error { return nil })
}

// Clogged reports whether the store should be given no more rows, because its compactions wait for reads to succeed.
func (s *Disk) Clogged() bool { return s.db.Clogged() }
