package versions

import (
	"slices"

	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/node/store/state"
)

// This file takes a shard's whole history from another store, as an upgrade does.

// Restore durably stores rows of a shard that has no edit yet. They may come in any
// order, and more than once. pages, unless nil, is a version along whose fences to keep them.
func (s *Disk) Restore(shard uint32, pages *Version, changes []rows.Change) error {
	h := s.historyOf(shard)
	s.withHistory(shard, func(h *history) { h.rebuilding = pages })
	return s.putRows(h, changes)
}

// A RestoredEdit is a VersionEdit to a version from Describe, with all that a store knows of it.
type RestoredEdit struct {
	VersionEdit
	Records, Bytes int64
	Link           Link
	PreviousSeq    uint64 // if the Link is Applied
}

// RestoreEdits durably stores one shard's edits, oldest first, once Restore has stored all
// their rows. It skips those that the shard has passed, so it may be repeated.
func (s *Disk) RestoreEdits(edits []RestoredEdit) error {
	var plans []*plan
	var before *Version
	incrementsLeft := 0
	for _, st := range edits {
		if head, ok := s.head(st.To.Shard()); ok && head.seq >= st.To.Seq() {
			continue
		}
		v := st.To.WithTotals(state.Totals{Records: st.Records, Bytes: st.Bytes})
		p := s.newPlan(v, st.Epoch, st.Meta)
		p.record.link, p.record.previousSeq, p.record.note, p.incrementsLeft = st.Link, st.PreviousSeq, slices.Clone(st.Note), incrementsLeft
		if st.Link != Applied || before != nil && before.Seq() != st.PreviousSeq {
			before = nil
		}
		p.setPages(before)
		plans, before, incrementsLeft = append(plans, &p), v, p.incrementsLeft
	}
	return s.writeEdits(plans)
}
