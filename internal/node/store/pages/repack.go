package pages

import (
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store/gather"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/node/store/state"
)

// This file makes a shard's pages from its records alone, so that an export of those can make them too (M7).
// Like arrange.go, it is part of the protocol.

// RepackedRecords returns how many of a shard's records Repack puts in each page but the last.
// Pages are roomy while half of the slots will do, and no more than full while all of them will.
func RepackedRecords(records, pageRecords, slots int) int {
	spreadOver := func(pages int) int { return (records + pages - 1) / pages }
	return max(roomyRecords(pageRecords), min(pageRecords, spreadOver(max(1, slots/2))), spreadOver(slots))
}

// Repack cuts anew the pages of versions that Split or Merge has just returned, and that nobody else has yet.
// They get the slots from 0 in key order.
func (s *Memory) Repack(versions ...*Version) (err error) {
	for i := 0; i < len(versions) && err == nil; i++ {
		err = s.repack(versions[i])
	}
	return err
}

func (s *Memory) repack(v *Version) error {
	h, g := gather.NewHasher(), s.source.Gather(v)
	defer h.Release()
	defer g.Release()
	var (
		list       []wire.PageInfo
		open       entries // of the next page
		last, held int     // where the last of those starts, and how many they are
	)
	lo, hi := v.Range()
	each, cache := RepackedRecords(int(v.Records()), s.pageRecords, s.params.Slots()), s.cache.shard(v.Shard())
	// Until the seal, readers want the pages that are cached under a number in use.
	isNew := v.Top().Inherits()
	endPage := func(end []byte) {
		slot := uint32(len(list))
		digest := h.Digest(&s.params, v.Shard(), slot, lo, end, open)
		if cache.sizes.Note(slot, len(open)); isNew && cache.admits(slot, len(open)) {
			cache.put(slot, newCachedPage(digest, open, v.Seq()))
		}
		list = append(list, wire.PageInfo{Slot: slot, Lo: lo, Digest: digest})
		lo, open, held = end, open[:0], 0
	}
	err := g.EachPage(h, 0, v.Dir().Len(), rows.Heads, false, func(_ int, e entries, _ []rows.Item) error {
		for e.DropLeaf(); len(e) > 0; e = e.Rest() {
			if held == each {
				endPage(slices.Clone(page.Fence(open[last:].Key(), e.Key())))
			}
			last, open, held = len(open), append(open, e[:e.Size()]...), held+1
		}
		open[last:].DropLeaf()
		return nil
	})
	if err != nil {
		return err
	}
	endPage(hi)
	v.Repage(state.NewDirectory(list, hi), state.WithPages(commitment.Vector{}, list))
	return nil
}
