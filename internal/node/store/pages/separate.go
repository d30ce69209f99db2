package pages

import (
	"bytes"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store/state"
)

// This file gives favoured parts pages of their own, so that none needs another (T3). The pages are sparse,
// so the next parts that write them have them merged again. Like arrange.go, it is part of the protocol.

// Over one in freePart of the slots are left free, or the sealers would take the shard for full.
const freePart = 8

// fencesBetween returns ascending fences that leave no two of the parts on one page of v.
func fencesBetween(v *Version, parts []wire.Txn) (fences [][]byte) {
	type write struct {
		key  []byte
		part int
	}
	var writes []write
	for i := range parts {
		for _, op := range parts[i].Own() {
			if op.Kind != wire.OpCheck {
				writes = append(writes, write{op.Key, i})
			}
		}
	}
	slices.SortStableFunc(writes, func(a, b write) int { return bytes.Compare(a.key, b.key) })
	writes = slices.CompactFunc(writes, func(a, b write) bool { return bytes.Equal(a.key, b.key) })
	for i := 1; i < len(writes); i++ {
		if a, b := writes[i-1], writes[i]; a.part != b.part && v.PageOf(a.key) == v.PageOf(b.key) {
			fences = append(fences, page.Fence(a.key, b.key))
		}
	}
	return fences
}

// separate returns v with its pages cut between the parts, or between even runs of them if it has too few slots to spare.
func (s *Memory) separate(v *Version, parts []wire.Txn) (*Version, error) {
	// Pages that are never written again stay sparse. So the shard may have only as many as would be half full, and one batch's worth.
	slots, halfFull := s.params.Slots(), int(2*v.Totals().Records)/s.pageRecords
	fences, room := fencesBetween(v, parts), min(slots-slots/freePart-1, halfFull+wire.MaxParts)-v.Dir().Len()
	if len(fences) == 0 || room <= 0 {
		return v, nil
	} else if len(fences) > room {
		for i := range room {
			fences[i] = fences[(i+1)*len(fences)/(room+1)]
		}
		fences = fences[:room]
	}
	b, free := s.newApplication(v, v.Seq()+1), freeSlots{dir: v.Dir()}
	defer b.end()
	for len(fences) > 0 {
		d, err := b.loadDraft(v.PageOf(fences[0]))
		if err != nil {
			return nil, err
		}
		own := 1
		for own < len(fences) && v.PageOf(fences[own]) == d.from {
			own++
		}
		d.entries = slices.Clone(d.entries)
		d.entries.DropLeaves() // Those beside a fence change.
		b.divide(&d, own+1, &free, func(i int, rest entries) (entries, []byte) {
			for len(rest) > 0 && page.Below(rest.Key(), fences[i]) {
				rest = rest.Rest()
			}
			return rest, fences[i]
		})
		b.dirty, fences = append(b.dirty, d), fences[own:]
	}
	b.file()
	dir := v.Dir().Replace(len(b.dirty), func(i int) (from, to int) { return b.dirty[i].from, b.dirty[i].to }, b.pages)
	return state.New(v.Top(), dir, state.WithPages(v.Values(), b.pages), v.Totals()), nil
}
