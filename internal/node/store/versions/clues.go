package versions

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/node/store/state"
)

// This file tells what is left of a page that may be damaged, or of another version than the one that is wanted.

// Clues returns what the rows of every shard that has had some keys say of them, as of a shard's batch seq or earlier.
func (s *Disk) Clues(shard uint32, seq uint64, keys wire.KeyRange) (clues []wire.Clue, _ error) {
	type place struct {
		set           *rows.Set
		keys          wire.KeyRange
		last          uint64
		pruned, relic bool
	}
	var places []place
	shared := func(lo, hi []byte) wire.KeyRange {
		return wire.KeyRange{Lo: page.MaxKey(keys.Lo, lo), Hi: page.MinBound(keys.Hi, hi)}
	}
	s.mu.RLock()
	for _, h := range s.shards {
		for _, st := range h.lastWith(keys) {
			e := h.ranges[h.eraOf(st.seq)]
			places = append(places, place{h.set, shared(e.lo, e.hi), st.seq, st.pruned, false})
		}
	}
	for _, r := range s.relics {
		if r.set != nil && keys.Overlaps(r.keys.Lo, r.keys.Hi) {
			places = append(places, place{r.set, shared(r.keys.Lo, r.keys.Hi), r.seq, false, true})
		}
	}
	s.mu.RUnlock()
	slices.SortStableFunc(places, func(a, b place) int { return cmp.Compare(a.set.ID, b.set.ID) })
	r := s.db.NewReader()
	defer r.Release()
	for _, p := range places {
		// The batches of a shard that was absorbed may have any numbers.
		former, asOf, first := p.relic || shardOf(p.set.ID) != shard, p.last, len(clues)
		if !former {
			asOf = min(seq, p.last)
		}
		r.Reset()
		r.WantNewer(p.set, p.keys.Lo, p.keys.Hi, 0, asOf)
		if err := r.Run(); err != nil {
			return nil, err
		}
		// A store that has gone past seq may have freed rows of that time.
		var whole []wire.KeyRange
		if p.last == asOf && !p.pruned {
			whole = intactKeys(r, p.keys)
		}
		for _, part := range whole {
			clues = append(clues, wire.Clue{Kind: wire.ClueEmpty, Key: part.Lo, End: part.Hi, Seq: p.last, Former: former})
		}
		for _, item := range r.Newest(0) {
			c := clueOf(item.Row, former)
			if slices.ContainsFunc(whole, func(part wire.KeyRange) bool { return part.Has(c.Key) }) {
				c.Seq = p.last
			}
			clues = append(clues, c)
		}
		for i := first; i < len(clues) && p.relic; i++ {
			clues[i].Seq, clues[i].Written = 0, 0 // It came before the shards that still are.
		}
	}
	err := s.db.Salvage(keys.Lo, keys.Hi, func(row rows.Row, _ func() []byte) {
		if row.Seq() <= seq {
			clues = append(clues, clueOf(row, false))
		}
	})
	return clues, err
}

func clueOf(row rows.Row, former bool) wire.Clue {
	c := wire.Clue{Kind: wire.ClueDelete, Key: bytes.Clone(row.Key()), Seq: row.Seq(), Written: row.Seq(), Former: former}
	if !row.Deleted() {
		c.Kind, c.ValueHash = wire.CluePut, *row.Hash()
	}
	return c
}

// KeepClues has Prune leave a shard's last version before each split or merge, if that has keys of the ranges.
// Drop leaves the rows of those, and of its newest version, until ForgetClues.
func (s *Disk) KeepClues(shard uint32, ranges []wire.KeyRange) {
	s.withHistory(shard, func(h *history) { h.toMend = ranges })
}

// lastWith yields, with its index, the last edit of each era that has some of the keys. The caller holds mu.
func (h *history) lastWith(keys wire.KeyRange) iter.Seq2[int, editRef] {
	return func(yield func(int, editRef) bool) {
		for k, e := range h.ranges {
			end := len(h.edits)
			if k+1 < len(h.ranges) {
				end, _ = h.search(h.ranges[k+1].seq)
			}
			if end > 0 && h.eraOf(h.edits[end-1].seq) == k && keys.Overlaps(e.lo, e.hi) && !yield(end-1, h.edits[end-1]) {
				return
			}
		}
	}
}

// intactKeys returns the parts of a range of which r has lost no record.
func intactKeys(r *rows.Reader, keys wire.KeyRange) []wire.KeyRange {
	parts := []wire.KeyRange{keys}
	for lo, hi := range r.LostKeys() {
		var left []wire.KeyRange
		for _, p := range parts {
			if bytes.Compare(p.Lo, lo) < 0 {
				left = append(left, wire.KeyRange{Lo: p.Lo, Hi: page.MinBound(p.Hi, bytes.Clone(lo))})
			}
			if len(hi) > 0 && page.Below(hi, p.Hi) {
				left = append(left, wire.KeyRange{Lo: page.MaxKey(p.Lo, bytes.Clone(hi)), Hi: p.Hi})
			}
		}
		parts = left
	}
	return parts
}

// RecordsOf returns in key order the records that some clues leave, if they hold in turn.
func RecordsOf(clues []wire.Clue) []page.Record {
	var records []page.Record
	find := func(key []byte) (int, bool) {
		return slices.BinarySearchFunc(records, key, func(r page.Record, key []byte) int { return bytes.Compare(r.Key, key) })
	}
	changed := false
	for i := range clues {
		c := &clues[i]
		at, found := find(c.Key)
		record, end := rows.Change{Deleted: !found}, at
		if found {
			record.Record, end = records[at], at+1
		}
		switch {
		case c.IfChanged && !changed || !state.Meets(&record, c.Condition, &c.ConditionHash):
		case c.Kind == wire.CluePut:
			records, changed = slices.Replace(records, at, end, page.Record{Key: c.Key, ValueHash: c.ValueHash}), !found || record.ValueHash != c.ValueHash
		case c.Kind == wire.ClueDelete:
			records, changed = slices.Delete(records, at, end), found
		default:
			records = slices.DeleteFunc(records, func(r page.Record) bool { return page.Within(r.Key, c.Key, c.End) })
		}
	}
	return records
}
