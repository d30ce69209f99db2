package versions

import (
	"errors"
	"slices"

	"github.com/shardroot/shardroot/internal/node/store/gather"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/node/store/state"
)

// This file reads whole versions from the disk: for a peer, for the scrub, and after a start. The last recomputes
// pages from their stored keys and value hashes (R10), which is most of what a start costs a large node (journal/restart-cost.md).

// Dump lends record the keys and values of a version's pages [from, to), and
// calls endPage after each page, until that returns false. It is far cheaper than
// EachValue, and checks nothing: it is for a repair, whose other end does.
func (s *Disk) Dump(v *Version, from, to int, record func(key, value []byte), endPage func() bool) error {
	g := s.source.Gather(v)
	defer g.Release()
	change, endPage := withUnsaved(&g, from, 0, func(c Change) {
		if !c.Deleted {
			record(c.Key, c.Value)
		}
	}, endPage)
	return g.Explain(g.EachRecord(from, to, g.Rows, func(row rows.Row, value []byte) { change(Change{Key: row.Key(), Value: value}) }, endPage))
}

// Scrub checks what the disk holds of v, values included, from the page that
// holds the key start until it has read about budgetBytes. It returns the key to
// go on from, or nil at the end of the shard. An empty start is the beginning.
func (s *Disk) Scrub(v *Version, start []byte, budgetBytes int) (next []byte, err error) {
	first := v.Dir().Find(start)
	if first == 0 {
		if err := s.checkHead(v.Shard()); err != nil {
			return nil, err
		}
	}
	g := s.source.Gather(v)
	defer g.Release()
	err = g.Scrub(first, v.Dir().Len(), func(i int, e entries) error {
		_, sizeBytes := e.Totals()
		if budgetBytes -= len(e) + int(sizeBytes); budgetBytes > 0 || i+1 == v.Dir().Len() {
			return nil
		}
		next = slices.Clone(v.Dir().Fence(i + 1))
		return gather.ErrEnough
	})
	return next, err
}

// checkHead returns ErrDamaged if the disk does not give the page list that a restart would need.
func (s *Disk) checkHead(shard uint32) error {
	if head, ok := s.head(shard); ok {
		if _, _, err := s.readVersion(shard, head.seq); errors.Is(err, state.ErrDamaged) {
			return err
		}
	}
	return nil
}

// verify reads, checks and counts all the pages of v, and caches those that there is room for.
func (s *Disk) verify(v *Version) (found state.Totals, err error) {
	b, h, g := s.cache(v.Shard()), gather.NewHasher(), s.source.Gather(v)
	defer h.Release()
	defer g.Release()
	b.BeginCheck()
	var headBytes int64
	var failure error
	err = g.EachAs(g.Stretches, v.Dir().Len(), func(i int) int { return i }, rows.Heads, func(i int, items []rows.Item) bool {
		h.Spare = g.Page(h.Spare[:0], h, i, items)
		t, ok := h.MatchesAfresh(&s.params, v, i, h.Spare)
		if !ok {
			failure = gather.BadPage(v, i)
			return false
		}
		b.KeepChecked(h, v, i, h.Spare)
		found.Add(t.Records, t.Bytes)
		headBytes += int64(len(h.Spare))
		return true
	})
	s.withHistory(v.Shard(), func(h *history) { h.unchecked = false })
	b.EndCheck(v, found.Records, headBytes)
	return found, g.Explain(errors.Join(err, failure))
}
