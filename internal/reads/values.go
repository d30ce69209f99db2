package reads

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/shardroot/shardroot/internal/page"
)

// This file keeps the values of a hot shard's pages. Fetching one value from
// the store costs several times the rest of a hot read, and fetching its whole
// page costs little more.

const (
	// missesBeforeLoad is how many values of a slot come from the store, one at
	// a time, before the values of its page are loaded. To be loaded again it needs
	// one more for every recordsPerMiss, by when the misses have cost as much.
	missesBeforeLoad = 2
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
		values, patience := slot.values.Load(), int32(missesBeforeLoad)
		if value, ok := values.find(r); ok {
			return value, nil
		} else if values != nil {
			patience += int32(len(values.tags) / recordsPerMiss)
		}
		if slot.at(src.epoch) == o && slot.valueMisses.Add(1) == patience {
			defer slot.valueMisses.Store(0)
			if err := s.loadValues(src, o, cache); err != nil {
				return nil, err
			}
			if value, ok := slot.values.Load().find(r); ok {
				return value, nil
			}
		}
	}
	return s.cfg.Store.Value(src.state, *r)
}

// loadValues replaces the values of o's slot, if they are small and memory is
// not short. Opened pages save more for each byte, so they get the last of it.
func (s *Service) loadValues(src source, o *opened, cache *hotCache) error {
	slot, records := &cache.slots[o.Slot], o.Page.Records
	old := slot.values.Load()
	expected := int64(len(records)) * (src.state.Bytes() / max(1, src.state.Records()))
	if expected > maxValueSetBytes || (old == nil && s.hot.used.Load()+expected > s.hot.limit.Load()/8*7) {
		return nil
	}
	vs := &valueSet{tags: make([]uint32, 0, len(records)), ends: make([]uint32, 0, len(records)), data: make([]byte, 0, expected)}
	err := s.cfg.Store.EachValue(src.state, records, func(value []byte) bool {
		if len(vs.data)+len(value) > maxValueSetBytes {
			return false
		}
		vs.data = append(vs.data, value...)
		vs.tags, vs.ends = append(vs.tags, tagOf(&records[len(vs.tags)])), append(vs.ends, uint32(len(vs.data)))
		return true
	})
	if err == nil && s.hot.charge(cache, vs.bytes()-old.bytes()) {
		slot.values.Store(vs)
	}
	return err
}
