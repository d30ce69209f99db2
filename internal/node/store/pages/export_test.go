package pages

import (
	"sync"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store/budget"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/node/store/valuecache"
)

const CrowdedPages, CrowdedMeans, EbbLeads = crowdedPages, crowdedMeans, ebbLeads

var ErrBadMultiproof = errBadMultiproof

func (s *Memory) Budget() *budget.Budget          { return s.cache.Budget }
func (s *Memory) Cache(shard uint32) *ShardCache  { return s.cache.shard(shard) }
func (s *Memory) CachedValues() *valuecache.Cache { return &s.values }
func (s *Memory) Defragment()                     { s.cache.defragment() }
func (s *Memory) HasRoomForFavoured(sizeBytes int) bool {
	return s.cache.hasRoomAt(favoured, sizeBytes)
}

// ApplyVisiting applies a batch whose writes from visitsFrom on are visits, with a multiproof unless that is nil.
func (s *Memory) ApplyVisiting(v *Version, writes []wire.Write, visitsFrom int, multiproof []byte) (*Version, error) {
	next, _, err := s.apply(v, v.Seq()+1, writes, manner{visitsFrom: visitsFrom, given: fieldReader{rest: multiproof}})
	return next, err
}

func (b *ShardCache) Crowns() []page.Crown             { return b.crowns }
func (b *ShardCache) Entries(slot uint32) rows.Entries { return b.pages[slot].entries }
func (b *ShardCache) Locker() sync.Locker              { return &b.mu }

func (b *ShardCache) Evict(unwanted func(slot uint32) bool) {
	b.remove(func(slot uint32, _ *cachedPage) bool { return unwanted(slot) })
}
