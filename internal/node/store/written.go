package store

import (
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store/rows"
)

// This file tells an archive what a cut has changed, at a cost that follows the changes.

// EditsSince returns the entries of v's page list that differ from older's, with a zero digest for a freed slot.
func (v *Version) EditsSince(older *Version) (edits []wire.PageInfo) {
	var changed []bool
	for slot, digest := range older.values.Diff(v.values) {
		if digest.IsZero() {
			edits = append(edits, wire.PageInfo{Slot: slot})
		} else {
			changed = append(append(changed, make([]bool, int(slot)-len(changed))...), true)
		}
	}
	for i, slot := range v.dir.slots {
		if int(slot) < len(changed) && changed[slot] {
			edits = append(edits, v.PageInfo(i))
		}
	}
	return edits
}

// EachWritten is DumpChanges for some ascending ranges of v's keys, until yield returns false.
// It returns ErrNotYet for a version that is not committed.
func (s *Store) EachWritten(v *Version, since uint64, ranges []wire.KeyRange, yield func(Change) bool) error {
	g := s.newGatherer(v)
	defer g.Release()
	if len(g.deltas) > 0 {
		return v.errorf("%w", ErrNotYet)
	}
	var pieces []wire.KeyRange // each within one page
	for _, r := range ranges {
		for i := v.dir.find(r.Lo); i < v.dir.len() && page.Below(v.dir.fence(i), r.Hi); i++ {
			pieces = append(pieces, wire.KeyRange{Lo: page.MaxKey(r.Lo, v.dir.fence(i)), Hi: page.MinBound(r.Hi, v.dir.fence(i+1))})
		}
	}
	var items []rows.Item
	for more := true; more && len(pieces) > 0; g.Reset() {
		count := 0
		for sizeBytes := int64(0); count < min(len(pieces), changePages) && sizeBytes < groupBytes; count++ {
			sizeBytes += g.WantNewer(g.set, pieces[count].Lo, pieces[count].Hi, since, v.Seq())
		}
		if err := g.Run(); err != nil {
			return g.explain(err)
		}
		items, pieces = items[:0], pieces[count:]
		for k := range count {
			items = append(items, g.Newest(k)...)
		}
		err := g.EachValue(items, func(i int, value []byte) bool {
			more = yield(Change{items[i].Row.Key(), value, items[i].Row.Deleted()})
			return more
		})
		if err != nil {
			return g.explain(err)
		}
	}
	return nil
}
