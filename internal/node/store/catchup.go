package store

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store/rows"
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

// DumpChanges is Dump for the keys that were written after the batch since, from the
// page from on. Deletions from before the proof window may be missing.
func (s *Store) DumpChanges(v *Version, since uint64, from int, change func(Change), endPage func() bool) error {
	g := s.newGatherer(v)
	defer g.Release()
	change, endPage = g.withUnsaved(from, since, change, endPage)
	return g.explain(g.eachRow(from, v.dir.len(), changePages, func(i int) int64 {
		return g.WantNewer(g.set, v.dir.fence(i), v.dir.fence(i+1), since, v.Seq())
	}, g.Newest, func(row rows.Row, value []byte) { change(Change{row.Key(), value, row.Deleted()}) }, endPage))
}

// Behind returns the batch at which the shard stands, if all that is known to be
// wrong with it is that it lacks later ones. PutChanges is then quicker than Differing.
func (r *Rebuild) Behind() (seq uint64, ok bool) {
	head, stored := r.store.head(r.to.shard)
	return head.seq, stored && head.seq < r.to.Seq() && !r.badValue
}

// PutChanges stores changes[k] in the page first+k, if that makes the page right, and
// returns the pages for which it does not. Like Load it hashes all their keys and
// value hashes (R10), and leaves the values that a step vouches for to reads and the scrub.
func (r *Rebuild) PutChanges(first int, changes [][]Change) (differing []uint32, err error) {
	s, v, h, g := r.store, r.to, newHasher(), r.store.newGatherer(r.to)
	defer h.release()
	defer g.Release()
	right := r.changes[:0]
	var failure error
	err = r.eachSeen(&g, len(changes), func(k int) int { return first + k }, rows.Heads, func(k int, stored []rows.Item) bool {
		i, start, ok := first+k, len(right), false
		if right, ok = r.appendChanges(right, i, changes[k]); ok {
			h.other = rows.AppendEntries(h.other[:0], stored)
			h.other.DropLeaves()
			h.spare = h.spare[:0].AddChanged(h.other, right[start:])
			ok = h.matches(&s.params, v, i, h.spare)
		}
		for c := start; ok && c < len(right); c++ {
			r.replaces(stored, right[c].Key)
		}
		if left := slices.DeleteFunc(stored, func(item rows.Item) bool { return !r.leftOver(item) }); ok && len(left) > 0 {
			var sound []rows.Item
			sound, failure = g.soundItems(left)
			ok = len(sound) == len(left)
		}
		if ok {
			r.know(uint32(i), h.spare)
		} else {
			right, differing = right[:start], append(differing, uint32(i))
		}
		return failure == nil
	})
	if r.changes, err = right, errors.Join(err, failure); err != nil {
		return nil, g.explain(err)
	}
	return differing, r.put(right)
}

// appendChanges appends the rows of some changes, and reports whether they ascend within page i.
func (r *Rebuild) appendChanges(dst []rows.Change, i int, changes []Change) (_ []rows.Change, ok bool) {
	lo, hi := r.to.dir.fence(i), r.to.dir.fence(i+1)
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
