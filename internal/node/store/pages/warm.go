package pages

import (
	"slices"

	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/node/store/valuecache"
)

// This file fills the cache of values for a hot shard, whose readers would otherwise
// fetch them from the disk one at a time. It checks nothing, since the cache is believed
// only where it matches a hash.

// warmedTogether bounds the memory of one group of reads, which includes the gaps between them.
const warmedTogether = 512

// Warms reports whether there is room for Warm to do anything. It never waits.
func (s *Memory) Warms() bool { return s.values.Roomy() }

// Warm caches the values that the disk has of some ascending pages of v, in as few and as
// long reads as it can. It stops when that would push other values out.
func (s *Memory) Warm(v *Version, pages []int) error {
	if !s.Warms() {
		return nil
	}
	g := s.source.Gather(v)
	defer g.Release()
	defer s.dir.Leave(s.dir.Visit()) // for the log's segments
	var pending []rows.Item
	err := g.Each(len(pages), func(k int) int { return pages[k] }, rows.Values, func(_ int, items []rows.Item) bool {
		for i := range items {
			if item := &items[i]; !item.IsPending() {
				s.values.Put(item.Row.Hash(), g.AtHand(item))
			} else if item.Row.ValueBytes() <= valuecache.ShortBytes && !s.values.MayHave(item.Row.Hash()) {
				pending = append(pending, item.Kept())
			}
		}
		return s.values.Roomy()
	})
	if err != nil || !s.values.Roomy() {
		return g.Explain(err)
	}
	// The values of pending rows lie in the log in the order of their writing. Those of
	// one page are far apart, and those of many pages side by side.
	rows.SortPending(pending)
	for items := range slices.Chunk(pending, warmedTogether) {
		s.valueReads.Add(uint64(len(items)))
		err = g.EachValue(items, func(i int, value []byte) bool {
			s.values.Put(items[i].Row.Hash(), value)
			return true
		})
		if err != nil || !s.values.Roomy() {
			break
		}
	}
	return g.Explain(err)
}
