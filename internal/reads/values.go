package reads

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/shardroot/shardroot/internal/page"
	"github.com/shardroot/shardroot/internal/store"
)

// This file keeps the values of a hot shard's pages. Fetching one value from
// the store costs several times the rest of a hot read, and fetching its whole
// page costs little more.

const (
	// missesBeforeLoad is how many different values of a slot come from the store
	// before the values of its page are wanted. To be loaded again it needs one more
	// for every recordsPerMiss, by when the misses have cost as much.
	missesBeforeLoad = 3
	recordsPerMiss   = 8
	// maxValueSetBytes leaves pages of large values to the store.
	maxValueSetBytes = 64 << 10
)

// A valueSet holds the values that a page once had, and finds them by hash. It
// therefore stays right, and mostly useful, when the page changes. It is immutable.
type valueSet struct {
	tags []uint32 // the start of each value's hash
	ends []uint32 // where each value ends in data
	data []byte
}

func tagOf(r *page.Record) uint32 { return binary.LittleEndian.Uint32(r.ValueHash[:]) }

func (vs *valueSet) bytes() int64 {
	if vs == nil {
		return 0
	}
	return int64(cap(vs.data) + 8*len(vs.tags))
}

func (vs *valueSet) find(r *page.Record) ([]byte, bool) {
	if vs == nil {
		return nil, false
	}
	i, start := slices.Index(vs.tags, tagOf(r)), uint32(0)
	if i < 0 {
		return nil, false
	} else if i > 0 {
		start = vs.ends[i-1]
	}
	value := vs.data[start:vs.ends[i]:vs.ends[i]]
	return value, sha256.Sum256(value) == r.ValueHash
}

// value returns the value of r, a record of o. The caller must not change it.
func (s *Service) value(src source, o *opened, r *page.Record) ([]byte, error) {
	var cache *hotCache
	if src.holding != nil {
		cache = src.holding.heat.cache.Load()
	}
	if cache != nil {
		slot := &cache.slots[o.Slot]
		if value, ok := slot.values.Load().find(r); ok {
			return value, nil
		}
		// One popular record is no reason for a load, since the store caches that.
		if bit := uint64(1) << (tagOf(r) % 64); slot.missed.Or(bit)&bit == 0 && slot.wantsValues() {
			cache.valuesWanted.Store(true)
			s.valuesWanted.Store(true)
		}
	}
	return s.cfg.Store.Value(src.state, *r)
}

func (s *hotSlot) wantsValues() bool {
	const mostMisses = 32 // half of the bits of missed
	patience := missesBeforeLoad
	if vs := s.values.Load(); vs != nil {
		patience = min(patience+len(vs.tags)/recordsPerMiss, mostMisses)
	}
	return bits.OnesCount64(s.missed.Load()) >= patience
}

// loadValues replaces the values of o's slot, if they are small and memory is
// not short. Opened pages save more for each byte, so they get the last of it.
func (s *Service) loadValues(state *store.Version, o *opened, cache *hotCache) {
	slot, records := &cache.slots[o.Slot], o.Page.Records
	defer slot.missed.Store(0)
	old := slot.values.Load()
	expected := int64(len(records)) * (state.Bytes() / max(1, state.Records()))
	if expected > maxValueSetBytes || (old == nil && s.hot.used.Load()+expected > s.hot.limit.Load()/8*7) {
		return
	}
	vs := &valueSet{tags: make([]uint32, 0, len(records)), ends: make([]uint32, 0, len(records)), data: make([]byte, 0, expected)}
	err := s.cfg.Store.EachValue(state, records, func(value []byte) bool {
		if len(vs.data)+len(value) > maxValueSetBytes {
			return false
		}
		vs.data = append(vs.data, value...)
		vs.tags, vs.ends = append(vs.tags, tagOf(&records[len(vs.tags)])), append(vs.ends, uint32(len(vs.data)))
		return true
	})
	if err == nil && s.hot.charge(cache, vs.bytes()) {
		s.hot.charge(cache, -slot.values.Swap(vs).bytes())
	}
}
