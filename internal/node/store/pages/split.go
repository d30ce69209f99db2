package pages

import (
	"bytes"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store/gather"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/node/store/state"
)

// SplitKey returns a key that divides v's records about evenly, or nil if there
// is none or it cannot be read.
func (s *Memory) SplitKey(v *Version) []byte {
	if v.Dir().Len() > 1 {
		return slices.Clone(v.Dir().Fence(s.middlePage(v)))
	}
	p, err := s.PageAt(v, 0)
	if err != nil || len(p.Records) < 2 {
		return nil
	}
	middle := len(p.Records) / 2
	return slices.Clone(page.Fence(p.Records[middle-1].Key, p.Records[middle].Key))
}

// middlePage returns the first page of the upper half of v's records. Pages are
// counted only if they have grown, since they are otherwise about even.
func (s *Memory) middlePage(v *Version) int {
	if v.Records() <= int64(v.Dir().Len()*s.pageRecords) {
		return v.Dir().Len() / 2
	}
	i := v.Dir().Len()
	for above := int64(0); i > 1 && 2*above < v.Records(); i-- {
		count, err := s.count(v, i-1)
		if err != nil {
			return v.Dir().Len() / 2 // The split itself will report it.
		}
		above += int64(count)
	}
	return i
}

// count returns how many records page i of v has.
func (s *Memory) count(v *Version, i int) (int, error) {
	b, d := s.cache.shard(v.Shard()), newDraft(v, i)
	b.mu.Lock()
	d.find(b)
	b.mu.Unlock()
	if d.present {
		return int(d.count), nil
	}
	p, err := s.PageAt(v, i)
	if err != nil {
		return 0, err
	}
	return len(p.Records), nil
}

// Split returns the two shards that v becomes when batch seq gives the keys from
// at onward to the shard child. The left keeps its slots, and the right numbers
// its own from 0 in key order. Until the right is committed, it is read
// from the rows of v.
func (s *Memory) Split(v *Version, seq uint64, at []byte, child uint32) (left, right *Version, err error) {
	lo, hi := v.Range()
	if seq <= v.Seq() || child == v.Shard() || int(child) >= s.params.Shards() ||
		len(at) > wire.MaxKeyBytes || bytes.Compare(at, lo) <= 0 || !page.Below(at, hi) {
		return nil, nil, v.Errorf("batch %d cannot give the keys from %x to shard %d", seq, at, child)
	}
	first := v.Dir().Find(at)
	kept := v.PageList()[:first]
	var given []wire.PageInfo
	var moved state.Totals
	h, g := gather.NewHasher(), s.source.Gather(v)
	defer h.Release()
	defer g.Release()
	file := func(shard, slot uint32, lo, hi []byte, e entries) wire.PageInfo {
		digest := h.Digest(&s.params, shard, slot, lo, hi, e)
		if b := s.cache.shard(shard); b.admits(slot, len(e)) {
			b.put(slot, newCachedPage(digest, e, seq))
		}
		return wire.PageInfo{Slot: slot, Lo: lo, Digest: digest}
	}
	err = g.EachPage(h, first, v.Dir().Len(), rows.Heads, false, func(i int, e entries, _ []rows.Item) error {
		p := v.PageInfo(i)
		if bytes.Compare(p.Lo, at) < 0 {
			c := rows.Cursor{From: e}
			c.Seek(at)
			c.Previous.DropLeaf()
			c.From.DropLeaf()
			kept = append(kept, file(v.Shard(), p.Slot, p.Lo, at, e[:len(e)-len(c.From)]))
			e, p.Lo = c.From, at
		}
		given = append(given, file(child, uint32(i-first), p.Lo, v.Dir().Fence(i+1), e))
		moved.Add(e.Totals())
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	d, stays := &state.Delta{Seq: seq, Below: v.Top()}, v.Totals()
	stays.Add(-moved.Records, -moved.Bytes)
	return state.FromList(state.NewLayer(v.Shard(), d), at, kept, stays), state.FromList(state.NewLayer(child, d), hi, given, moved), nil
}
