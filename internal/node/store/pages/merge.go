package pages

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/node/store/state"
)

// This file lets a shard's range grow.
//
// Rows outside a shard's range are garbage that waits for a compaction. So the keys that a shard
// gains may still have rows from before a split, and those must never show again.

// Merge returns what v becomes when batch seq takes over the next shard's keys and records. Its
// last page grows to the new end, and the records are then put as writes would be. Package backup retraces this.
func (s *Memory) Merge(v *Version, seq uint64, m *wire.Merge) (*Version, error) {
	if _, hi := v.Range(); !bytes.Equal(m.Pages[0].Lo, hi) {
		return nil, v.Errorf("batch %d cannot take over the keys from %x", seq, m.Pages[0].Lo)
	}
	list := v.PageList()
	last, err := s.PageAt(v, len(list)-1)
	if err != nil {
		return nil, err
	}
	s.disk.EndBackfill(v.Shard()) // Its pin may have ended, and had these keys.
	deletions, err := s.formerKeys(v, m.Hi, seq)
	if err != nil {
		return nil, err
	}
	end := &list[len(list)-1]
	end.Digest = page.Digest(s.params, v.Shard(), end.Slot, &page.Page{Lo: last.Lo, Hi: m.Hi, Records: last.Records})
	top := state.NewLayer(v.Shard(), &state.Delta{Seq: v.Seq(), Below: v.Top(), Changes: deletions})
	wide := state.New(top, state.NewDirectory(list, m.Hi), state.WithPages(v.Values(), list[len(list)-1:]), v.Totals())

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
	changes := slices.Concat(next.Top().Delta().Changes, deletions)
	slices.SortStableFunc(changes, func(a, b rows.Change) int { return bytes.Compare(a.Key, b.Key) })
	changes = slices.CompactFunc(changes, func(a, b rows.Change) bool { return bytes.Equal(a.Key, b.Key) })
	top = state.NewLayer(v.Shard(), &state.Delta{Seq: seq, Below: v.Top(), Changes: changes, Merges: true})
	return state.New(top, next.Dir(), next.Values(), next.Totals()), nil
}

// formerKeys returns a deletion at seq for each key from v's end up to hi that has any earlier row. Even
// a key that is deleted gets one, since a compaction may yet drop that deletion and keep the record under it.
func (s *Memory) formerKeys(v *Version, hi []byte, seq uint64) ([]rows.Change, error) {
	g := s.source.Gather(v)
	defer g.Release()
	_, lo := v.Range()
	var keys [][]byte
	for _, d := range g.Deltas {
		for _, c := range state.ChangesWithin(d.Changes, lo, hi) {
			keys = append(keys, c.Key)
		}
	}
	for more := g.Set != nil; more; g.Reset() {
		end := g.Set.PieceEnd(lo, hi)
		g.WantNewer(g.Set, lo, end, 0, seq-1)
		if err := g.Run(); err != nil {
			return nil, g.Explain(err)
		}
		for _, item := range g.Newest(0) {
			keys = append(keys, bytes.Clone(item.Row.Key()))
		}
		if g.Lost() || g.Failure() != nil {
			return nil, g.Explain(fmt.Errorf("%w: the rows beyond its end cannot be read", state.ErrDamaged))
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
