package versions

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store/gather"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/node/store/state"
)

// This file lets a replica that is only behind catch up from what has changed. Rows
// say when they were written, so any replica can tell what came after a given batch.

// A Change is a key with its value, or its deletion.
type Change struct {
	Key, Value []byte
	Deleted    bool
}

// changePages is how many pages DumpChanges reads at once, at most. The values that
// one batch gave them lie side by side in the log, so the more pages, the fewer reads.
const changePages = 256

// DumpChanges is Dump for the keys that were written after the batch since, from the page from on. Deletions from
// before the proof window may be missing. A record that was copied here counts as written by the batch that it came with.
func (s *Disk) DumpChanges(v *Version, since uint64, from int, change func(Change), endPage func() bool) error {
	g := s.source.Gather(v)
	defer g.Release()
	change, endPage = withUnsaved(&g, from, since, change, endPage)
	return g.Explain(g.EachRow(from, v.Dir().Len(), changePages, func(i int) int64 {
		return g.WantNewer(g.Set, v.Dir().Fence(i), v.Dir().Fence(i+1), since, v.Seq())
	}, g.Newest, func(row rows.Row, value []byte) { change(Change{row.Key(), value, row.Deleted()}) }, endPage))
}

// Behind returns the batch at which the shard stands, if all that is known to be
// wrong with it is that it lacks later ones. PutChanges is then quicker than Differing.
func (r *Rebuild) Behind() (seq uint64, ok bool) {
	head, stored := r.disk.head(r.to.Shard())
	return head.seq, stored && head.seq < r.to.Seq() && !r.badValue
}

// SkipUnchanged is for a shard that has not been found damaged. PutChanges then reads only the pages that the missed batches
// changed, unless a commit or a repair that was cut short has left rows. So the repair does not stand for a check (R10).
func (r *Rebuild) SkipUnchanged() {
	r.skipping = true
	from := r.disk.inMemory(r.to.Shard(), r.headSeq)
	if from == nil || r.disk.historyOf(from.Shard()).set.NewestSeq() > r.headSeq {
		return
	}
	lo, hi := from.Range()
	if newLo, newHi := r.to.Range(); bytes.Equal(lo, newLo) && bytes.Equal(hi, newHi) {
		r.from = from
	}
}

// skips reports whether page i is not read. A digest covers the page's slot and fences too.
func (r *Rebuild) skips(i int) bool {
	slot := r.to.Dir().Slot(i)
	return r.from != nil && r.from.Values().Get(slot) == r.to.Values().Get(slot)
}

// caughtUp returns the version's totals, if PutChanges has made every page right that it did not skip.
func (r *Rebuild) caughtUp() (t state.Totals, ok bool) {
	if r.from == nil {
		return state.Totals{}, false
	}
	t = r.from.Totals()
	t.Add(-r.replaced.Records, -r.replaced.Bytes)
	for i := range r.to.Dir().Len() {
		known, ok := r.known[uint32(i)]
		if !ok && !r.skips(i) {
			return state.Totals{}, false
		}
		t.Add(known.Records, known.Bytes)
	}
	return t, true
}

// PutChanges stores changes[k] in the page first+k, if that makes the page right, and
// returns the pages for which it does not. Like Load it hashes all their keys and
// value hashes (R10), and leaves the values that an edit vouches for to reads and the scrub.
func (r *Rebuild) PutChanges(first int, changes [][]Change) (differing []uint32, err error) {
	s, v, h, g := r.disk, r.to, gather.NewHasher(), r.disk.source.Gather(r.to)
	defer h.Release()
	defer g.Release()
	pages := make([]int, 0, len(changes))
	for k := range changes {
		if _, known := r.known[uint32(first+k)]; !known && !r.skips(first+k) {
			pages = append(pages, first+k)
		}
	}
	right, cache := r.changes[:0], s.cache(v.Shard())
	var failure error
	err = r.eachSeen(&g, len(pages), func(k int) int { return pages[k] }, rows.Heads, func(k int, stored []rows.Item) bool {
		i, start, ok := pages[k], len(right), false
		h.Other = rows.AppendEntries(h.Other[:0], stored)
		e, after := h.Other, state.Totals{}
		if right, ok = r.appendChanges(right, i, changes[i-first]); ok {
			if right = right[:start+len(lacked(right[start:], h.Other))]; len(right) > start {
				h.Spare = h.Spare[:0].AddChanged(h.Other, right[start:])
				e = h.Spare
			}
			after, ok = h.MatchesAfresh(&s.params, v, i, e)
		}
		before, left := r.count(h.Other, stored)
		if ok && len(left) > 0 {
			var sound []rows.Item
			sound, failure = g.SoundItems(left)
			ok = len(sound) == len(left)
		}
		if !ok {
			right, differing = right[:start], append(differing, uint32(i))
			return failure == nil
		}
		for c := start; c < len(right); c++ {
			r.replaces(stored, right[c].Key)
		}
		r.known[uint32(i)] = after
		r.replaced.Add(before.Records, before.Bytes)
		cache.KeepChecked(h.Forest.Tree(0), v, i, e)
		return failure == nil
	})
	if r.changes, err = right, errors.Join(err, failure); err != nil {
		return nil, g.Explain(err)
	}
	r.needed += len(right)
	return differing, r.put(right)
}

// Needed returns how many of the changes so far PutChanges has had to store.
func (r *Rebuild) Needed() int { return r.needed }

// lacked moves those of some ascending changes that e does not have already to the front, and returns them.
func lacked(changes []rows.Change, e entries) []rows.Change {
	return slices.DeleteFunc(changes, func(c rows.Change) bool {
		for len(e) > 0 && bytes.Compare(e.Key(), c.Key) < 0 {
			e = e.Rest()
		}
		return !c.Deleted && len(e) > 0 && bytes.Equal(e.Key(), c.Key) && *e.Row().Hash() == c.ValueHash
	})
}

// count counts the entries that were made of stored, and returns the rows that are left over.
func (r *Rebuild) count(e entries, stored []rows.Item) (t state.Totals, left []rows.Item) {
	for ; len(e) > 0; e = e.Rest() {
		if t.Add(1, e.RecordBytes()); r.leftOver(rows.Item{Row: e.Row()}) {
			item, _ := rows.Find(stored, e.Key())
			left = append(left, item)
		}
	}
	return t, left
}

// appendChanges appends the rows of some changes, and reports whether they ascend within page i.
func (r *Rebuild) appendChanges(dst []rows.Change, i int, changes []Change) (_ []rows.Change, ok bool) {
	lo, hi := r.to.Dir().Fence(i), r.to.Dir().Fence(i+1)
	var previous []byte
	for _, c := range changes {
		if bytes.Compare(previous, c.Key) >= 0 || len(c.Key) > wire.MaxKeyBytes || !page.Within(c.Key, lo, hi) || len(c.Value) > wire.MaxValueBytes {
			return dst, false
		}
		row := rows.Change{Record: page.Record{Key: c.Key}, Seq: r.to.Seq(), Deleted: c.Deleted}
		if !c.Deleted {
			row.Value, row.ValueHash = c.Value, sha256.Sum256(c.Value)
		}
		dst, previous = append(dst, row), c.Key
	}
	return dst, true
}
