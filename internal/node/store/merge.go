package store

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store/rows"
)

// This file lets a shard's range grow, and a shard number serve again.
//
// Rows outside a shard's range are garbage that waits for a fold. So the keys that a shard
// gains may still have rows from before a split, and those must never show again.

// Merge returns what v becomes when batch seq takes over the next shard's keys and records. Its
// last page grows to the new end, and the records are then put as writes would be. Package backup retraces this.
func (s *Store) Merge(v *Version, seq uint64, m *wire.Merge) (*Version, error) {
	if _, hi := v.Range(); !bytes.Equal(m.Pages[0].Lo, hi) {
		return nil, v.errorf("batch %d cannot take over the keys from %x", seq, m.Pages[0].Lo)
	}
	list := v.pageList()
	last, err := s.PageAt(v, len(list)-1)
	if err != nil {
		return nil, err
	}
	s.withHistory(v.shard, func(h *history) { h.filling = nil }) // Its pin may have ended, and had these keys.
	deletions, err := s.formerKeys(v, m.Hi, seq)
	if err != nil {
		return nil, err
	}
	end := &list[len(list)-1]
	end.Digest = page.Digest(s.params, v.shard, end.Slot, &page.Page{Lo: last.Lo, Hi: m.Hi, Records: last.Records})
	wide := fromList(v.shard, v.Seq(), m.Hi, list)
	wide.totals, wide.values = v.totals, withPages(v.values, list[len(list)-1:])
	wide.top = newLayer(v.shard, &delta{seq: v.Seq(), below: v.top, changes: deletions})

	var puts []wire.Write
	for _, p := range m.Pages {
		for _, r := range p.Records {
			puts = append(puts, wire.Write{Key: r.Key, Value: r.Value})
		}
	}
	next, _, err := s.Apply(wide, seq, puts)
	if err != nil {
		return nil, err
	}
	changes := slices.Concat(next.top.unsaved.Load().changes, deletions)
	slices.SortStableFunc(changes, func(a, b rows.Change) int { return bytes.Compare(a.Key, b.Key) })
	changes = slices.CompactFunc(changes, func(a, b rows.Change) bool { return bytes.Equal(a.Key, b.Key) })
	next.top = newLayer(v.shard, &delta{seq: seq, below: v.top, changes: changes, merges: true})
	return next, nil
}

// formerKeys returns a deletion at seq for each key from v's end up to hi that has any earlier row. Even
// a key that is deleted gets one, since a fold may yet drop that deletion and keep the record under it.
func (s *Store) formerKeys(v *Version, hi []byte, seq uint64) ([]rows.Change, error) {
	g := s.newGatherer(v)
	defer g.Release()
	_, lo := v.Range()
	var keys [][]byte
	for _, d := range g.deltas {
		for _, c := range within(d.changes, lo, hi) {
			keys = append(keys, c.Key)
		}
	}
	for more := g.set != nil; more; g.Reset() {
		end := g.set.PieceEnd(lo, hi)
		g.WantNewer(g.set, lo, end, 0, seq-1)
		if err := g.Run(); err != nil {
			return nil, g.explain(err)
		}
		for _, item := range g.Newest(0) {
			keys = append(keys, bytes.Clone(item.Row.Key()))
		}
		if g.Lost() || g.Failure() != nil {
			return nil, g.explain(fmt.Errorf("%w: the rows beyond its end cannot be read", ErrDamaged))
		}
		lo, more = end, !bytes.Equal(end, hi)
	}
	slices.SortFunc(keys, bytes.Compare)
	keys = slices.CompactFunc(keys, bytes.Equal)
	deletions := make([]rows.Change, len(keys))
	for i, key := range keys {
		deletions[i] = rows.Change{Record: page.Record{Key: key}, Seq: seq, Deleted: true}
	}
	return deletions, nil
}

// expectMerges keeps folds from taking the rows of a merge for garbage, until its step says that they are in range.
func (s *Store) expectMerges(p *plan) {
	for _, d := range p.unsaved {
		if d.merges {
			s.withHistory(p.to.shard, func(h *history) { h.mergeSeq = max(h.mergeSeq, d.seq) })
		}
	}
}

// awaitFolds returns ErrFolding if a Rebuild goes past a merge, and a fold may have begun that does not know of
// it. The Rebuild would count on rows beyond the stored range, which that fold is about to drop.
func (s *Store) awaitFolds(h *history, to *Version) error {
	_, hi := to.Range()
	s.mu.RLock()
	grows := len(h.ranges) > 0 && !bytes.Equal(page.MinBound(hi, h.ranges[len(h.ranges)-1].hi), hi)
	s.mu.RUnlock()
	if grows && h.set.Folding() {
		return to.errorf("%w", ErrFolding)
	}
	return nil
}

// Reusing returns the upper half from Split as it is under a number that starts at firstSeq (M6).
func (v *Version) Reusing(firstSeq uint64) *Version {
	if firstSeq == 0 {
		return v
	}
	half := *v
	half.top, half.reuses = newLayer(v.shard, &delta{seq: max(v.Seq(), firstSeq), below: v.top.unsaved.Load().below}), true
	return &half
}

// dropLeftovers comes before such a half is stored. A repair of the earlier shard may have left rows without a step.
func (s *Store) dropLeftovers(half *Version) error {
	var set *rows.Set
	s.viewHistory(half.shard, func(h *history) {
		if len(h.steps) == 0 && h.savedSeq < half.Seq() {
			set = h.set
		}
	})
	if set == nil || set.NewestSeq() == 0 {
		return nil
	}
	return s.Drop(half.shard)
}
