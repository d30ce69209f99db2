package versions

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store/gather"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/node/store/state"
)

// This file finds a page by its digest, and a value by its hash. Neither needs an edit, so a store that is
// behind, ahead, damaged or on the other side of a split still gives whatever it has of another's version.

var errNowhere = fmt.Errorf("store: no shard has it: %w", state.ErrNotKept)

// FindPage returns the records of a page that a shard had after the batch seq, and that ends at hi.
func (s *Disk) FindPage(shard uint32, seq uint64, info wire.PageInfo, hi []byte) ([]page.Record, error) {
	p := page.Page{Lo: info.Lo, Hi: hi}
	err := s.search(p.Lo, hi, seq, func(_ *rows.Reader, items []rows.Item) bool {
		p.Records = rows.AppendEntries(nil, items).Records(len(items))
		return page.Digest(s.params, shard, info.Slot, &p) == info.Digest
	})
	return p.Records, err
}

// FindValue returns the value of a record that some shard had after the batch seq.
func (s *Disk) FindValue(seq uint64, record page.Record) (found []byte, err error) {
	err = s.search(record.Key, append(slices.Clip(record.Key), 0), seq, func(r *rows.Reader, items []rows.Item) bool {
		return r.EachValue(items, func(_ int, value []byte) bool {
			if gather.HasHash(value, &record.ValueHash) {
				found = bytes.Clone(value)
			}
			return false
		}) == nil && found != nil
	})
	if err == nil {
		return found, nil
	}
	failed := s.db.Salvage(record.Key, append(slices.Clip(record.Key), 0), func(row rows.Row, read func() []byte) {
		if err != nil && *row.Hash() == record.ValueHash {
			if value := read(); gather.HasHash(value, &record.ValueHash) {
				found, err = value, nil
			}
		}
	})
	return found, cmp.Or(failed, err)
}

// search lends match the rows that each shard has in [lo, hi), as of seq and as of its last batch, until it returns true.
func (s *Disk) search(lo, hi []byte, seq uint64, match func(*rows.Reader, []rows.Item) bool) error {
	type place struct {
		set *rows.Set
		seq uint64
	}
	var places []place
	s.mu.RLock()
	for _, h := range s.shards {
		if page.Below(lo, hi) && slices.ContainsFunc(h.ranges, func(e era) bool { return page.Within(lo, e.lo, e.hi) }) {
			last := h.edits[len(h.edits)-1].seq
			places = append(places, place{h.set, min(seq, last)}, place{h.set, last})
		}
	}
	for _, r := range s.relics {
		if r.set != nil && page.Below(lo, hi) && r.keys.Has(lo) {
			places = append(places, place{r.set, r.seq})
		}
	}
	s.mu.RUnlock()
	slices.SortFunc(places, func(a, b place) int { return cmp.Or(cmp.Compare(a.set.ID, b.set.ID), cmp.Compare(a.seq, b.seq)) })
	r := s.db.NewReader()
	defer r.Release()
	for _, p := range slices.Compact(places) {
		r.Reset()
		r.Want(p.set, lo, hi, p.seq, rows.Heads)
		if err := r.Run(); err != nil {
			return err
		}
		if match(r, r.Rows(0)) {
			return nil
		}
	}
	return errNowhere
}
