package versions

import (
	"errors"
	"slices"

	"github.com/shardroot/shardroot/internal/node/store/gather"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/node/store/state"
)

// This file recomputes pages from their stored keys and value hashes, with no stored leaf (R10).
// That is most of what a start costs a large node (journal/quick-start.md).

// CheckSome does that for up to so many pages of v, from the one that has a key, or with nil from the first. It returns the key
// to go on from, in v or a later version, or nil at the end. It may run beside commits.
func (s *Disk) CheckSome(v *Version, from []byte, pages int) (next []byte, err error) {
	first := v.Dir().Find(from)
	end := min(first+pages, v.Dir().Len())
	due := make([]int, 0, end-first)
	var hashed []uint64
	s.viewHistory(v.Shard(), func(h *history) { hashed = h.hashed })
	for i := first; i < end; i++ {
		if slot := v.Dir().Slot(i); hashed == nil || hashed[slot] != v.Values().Get(slot)[0] {
			due = append(due, i)
		}
	}
	found, headBytes, err := s.verifyPages(v, len(due), func(k int) int { return due[k] })
	if err != nil {
		return nil, err
	} else if end < v.Dir().Len() {
		return slices.Clone(v.Dir().Fence(end)), nil
	}
	s.withHistory(v.Shard(), func(h *history) { h.unchecked, h.mayLack, h.hashed = false, false, nil })
	s.cache(v.Shard()).EndCheck(v, v.Records(), headBytes/max(found.Records, 1)*v.Records())
	return nil, nil
}

// noteHashed spares the check of an unchecked shard the pages that a repair has hashed. The caller holds mu.
func (r *Rebuild) noteHashed(h *history) {
	h.hashed = make([]uint64, r.disk.params.Slots())
	for i := range r.known {
		slot := r.to.Dir().Slot(int(i))
		h.hashed[slot] = r.to.Values().Get(slot)[0]
	}
}

// verify reads, checks and counts all the pages of v.
func (s *Disk) verify(v *Version) (state.Totals, error) {
	b := s.cache(v.Shard())
	b.BeginCheck()
	found, headBytes, err := s.verifyPages(v, v.Dir().Len(), func(i int) int { return i })
	s.withHistory(v.Shard(), func(h *history) { h.unchecked, h.hashed = false, nil })
	b.EndCheck(v, found.Records, headBytes)
	return found, err
}

// Pages are hashed together until they make hashedBytes, unless some are large. One alone leaves the kernels' lanes empty in the top levels of its tree.
const hashedBytes = 96 << 10

// verifyPages does so for the pages at(0) to at(count-1), which ascend.
func (s *Disk) verifyPages(v *Version, count int, at func(k int) int) (found state.Totals, headBytes int64, err error) {
	b, h, g := s.cache(v.Shard()), gather.NewHasher(), s.source.Gather(v)
	defer h.Release()
	defer g.Release()
	g.Yield()
	var failure error
	var ends []int // of the pages in h.Spare
	sizes := s.source.Sizes(v.Shard())
	h.Spare = h.Spare[:0]
	err = g.EachAs(g.Stretches, count, at, rows.Heads, func(k int, items []rows.Item) bool {
		i, start := at(k), len(h.Spare)
		h.Spare = g.Page(h.Spare, i, items)
		found.Add(h.AddAfresh(v.Dir().Slot(i), v.Dir().Fence(i), v.Dir().Fence(i+1), h.Spare[start:]))
		if ends = append(ends, len(h.Spare)); len(h.Spare) < hashedBytes && k+1 < count && sizes.LargestBytes() == 0 {
			return true
		}
		start = 0
		for n, digest := range h.Digests(&s.params, v.Shard()) {
			i := at(k + 1 - len(ends) + n)
			if digest != v.Values().Get(v.Dir().Slot(i)) {
				failure = gather.BadPage(v, i)
				return false
			}
			b.KeepChecked(h.Forest.Tree(n), v, i, h.Spare[start:ends[n]])
			start = ends[n]
		}
		h.Reset()
		headBytes, h.Spare, ends = headBytes+int64(start), h.Spare[:0], ends[:0]
		return true
	})
	return found, headBytes, g.Explain(errors.Join(err, failure))
}
