package versions

import (
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store/gather"
	"github.com/shardroot/shardroot/internal/node/store/rows"
)

// This file tells an archive what a cut has changed, at a cost that follows the changes.

// EachWritten is DumpChanges for some ascending ranges of v's keys, until yield returns false.
// It returns ErrNotYet for a version that is not committed.
func (s *Disk) EachWritten(v *Version, since uint64, ranges []wire.KeyRange, yield func(Change) bool) error {
	g := s.source.Gather(v)
	defer g.Release()
	if len(g.Deltas) > 0 {
		return v.Errorf("%w", ErrNotYet)
	}
	var pieces []wire.KeyRange // each within one page
	for _, r := range ranges {
		for i := v.Dir().Find(r.Lo); i < v.Dir().Len() && page.Below(v.Dir().Fence(i), r.Hi); i++ {
			pieces = append(pieces, wire.KeyRange{Lo: page.MaxKey(r.Lo, v.Dir().Fence(i)), Hi: page.MinBound(r.Hi, v.Dir().Fence(i+1))})
		}
	}
	var items []rows.Item
	for more := true; more && len(pieces) > 0; g.Reset() {
		count := 0
		for sizeBytes := int64(0); count < min(len(pieces), changePages) && sizeBytes < gather.GroupBytes; count++ {
			sizeBytes += g.WantNewer(g.Set, pieces[count].Lo, pieces[count].Hi, since, v.Seq())
		}
		if err := g.Run(); err != nil {
			return g.Explain(err)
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
			return g.Explain(err)
		}
	}
	return nil
}
