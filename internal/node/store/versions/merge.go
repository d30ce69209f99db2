package versions

import (
	"bytes"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/node/store/rows"
)

// This file keeps old rows from showing when a shard's range grows, or its number serves again.
// Rows outside a shard's range are garbage that waits for a compaction, so they may still be there.

// expectMerges keeps compactions from taking the rows of a merge for garbage, until its edit says that they are in range.
func (s *Disk) expectMerges(p *plan) {
	for _, d := range p.unsaved {
		if d.Merges {
			s.withHistory(p.to.Shard(), func(h *history) { h.mergeSeq = max(h.mergeSeq, d.Seq) })
		}
	}
}

// awaitCompactions returns ErrCompacting if a Rebuild goes past a merge, and a compaction may have begun that does not know of
// it. The Rebuild would count on rows beyond the stored range, which that compaction is about to drop.
func (s *Disk) awaitCompactions(h *history, to *Version) error {
	_, hi := to.Range()
	s.mu.RLock()
	grows := len(h.ranges) > 0 && !bytes.Equal(page.MinBound(hi, h.ranges[len(h.ranges)-1].hi), hi)
	s.mu.RUnlock()
	if grows && h.set.Compacting() {
		return to.Errorf("%w", ErrCompacting)
	}
	return nil
}

// dropLeftovers comes before such a half is stored. A repair of the earlier shard may have left rows without an edit.
func (s *Disk) dropLeftovers(half *Version) error {
	var set *rows.Set
	s.viewHistory(half.Shard(), func(h *history) {
		if len(h.edits) == 0 && h.savedSeq < half.Seq() {
			set = h.set
		}
	})
	if set == nil || set.NewestSeq() == 0 {
		return nil
	}
	return s.Drop(half.Shard())
}
