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

// cleanSteps deletes the oldest segment of the log of steps if little of it is needed, or
// little of the whole log. Those steps, which are pinned or of idle shards, are first appended again.
// One that cannot be read stays where it is, and keeps its segment for as long as it is needed.
func (s *Disk) cleanSteps() (cleaned bool, err error) {
	if !s.worthCleaning() && !s.steps.Keeps() {
		return false, nil
	}
	s.steps.Lock()
	defer s.steps.Unlock()
	if !s.worthCleaning() {
		s.trimSteps(0)
		return false, nil
	}
	oldest, _ := s.steps.Oldest()
	if s.steps.Last().Segment() == oldest.Number {
		s.steps.Roll()
	}
	if err := s.moveSteps(oldest.Number); err != nil {
		return false, err
	}
	s.trimSteps(seglog.Start(oldest.Number + 1))
	return true, nil
}

// moveSteps appends the steps in a segment to the log again, if they can be read. The caller holds its lock.
func (s *Disk) moveSteps(segment uint32) error {
	var shards []uint32
	var steps []stepRef
	s.mu.RLock()
	for _, shard := range slices.Sorted(maps.Keys(s.shards)) {
		for _, st := range s.shards[shard].steps {
			if st.at.Segment() == segment {
				shards, steps = append(shards, shard), append(steps, st)
			}
		}
	}
	names := s.shelvedIn(segment)
	for _, name := range names {
		steps = append(steps, s.shelf[name])
	}
	s.mu.RUnlock()
	// Segments are deleted only under that lock, so they need no Visit.
	reads := disk.NewReadGroup()
	defer reads.Release()
	bodies, err := s.steps.Bodies(reads, len(steps), func(i int) (seglog.Position, int) { return steps[i].at, int(steps[i].length) })
	if err != nil {
		return err
	}
	err = s.steps.Append(func() {
		for i, body := range bodies {
			if body != nil {
				steps[i].at = s.steps.Put(body, 0)
			}
		}
	})
	if err != nil {
		return err
	}
	// A crash here leaves each of those steps twice.
	s.moveOnShelf(names, steps[len(shards):])
	for i, moved := range steps[:len(shards)] {
		s.withHistory(shards[i], func(h *history) {
			if k, ok := h.search(moved.seq); ok {
				s.account(&h.steps[k], -1)
				h.steps[k].at = moved.at
				s.account(&h.steps[k], 1)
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

// trimSteps trims the log of steps before p, and keeps the segments that are needed. The caller holds its lock.
func (s *Disk) trimSteps(p seglog.Position) {
	s.mu.RLock()
	needed := maps.Clone(s.stepBytes)
	s.mu.RUnlock()
	s.steps.Trim(p, func(segment uint32) bool { return needed[segment] > 0 })
}

// stepHeaderBytes is more than the log adds to a step, apart from padding.
const stepHeaderBytes = 32

func (s *Disk) worthCleaning() bool {
	oldest, totalBytes := s.steps.Oldest()
	s.mu.RLock()
	defer s.mu.RUnlock()
	if totalBytes < s.db.CompactionRoomBytes()/4 || oldest.Number > s.cleanThrough {
		return false
	}
	var neededBytes int64
	for _, sizeBytes := range s.stepBytes {
		neededBytes += sizeBytes
	}
	// Headers make a segment of small steps larger than they are, however clean it is.
	neededBytes += int64(s.stepCount) * stepHeaderBytes
	return totalBytes > 2*neededBytes+s.db.CompactionRoomBytes()/4+disk.PaddingBytes ||
		4*s.stepBytes[oldest.Number] < oldest.File.Size() && s.steps.Last().Segment() != oldest.Number
}

// checkNewest implements rows.Options.Check.
func (s *Disk) checkNewest(r *rows.Reader, id rows.SetID, lo, hi []byte) error {
	var head stepRef
	s.viewHistory(shardOf(id), func(h *history) {
		if h.set.ID == id && len(h.steps) > 0 {
			head = h.steps[len(h.steps)-1]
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
