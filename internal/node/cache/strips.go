package cache

import (
	"bytes"
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
)

// Strips is how a member has last cut one of its shards. Caches and clients ask for that at different times, and each
// fence that has moved meanwhile has a cache read for pages that it lacks. So the cut stays while it is even enough.
// It is safe for concurrent use. A nil one remembers nothing.
type Strips struct{ last atomic.Pointer[cutting] }

type cutting struct {
	shard  uint32
	lo, hi []byte
	fences [][]byte
}

// Of returns the keys at which a state's strips start. They must not be changed.
func (s *Strips) Of(v *store.Version) [][]byte {
	if s != nil {
		if last := s.last.Load(); last != nil && last.suits(v) {
			return last.fences
		}
	}
	pages := v.SlotsUsed()
	c := &cutting{shard: v.Shard(), fences: make([][]byte, min(pages, maxStrips))}
	for i := range c.fences {
		c.fences[i] = bytes.Clone(v.Dir().Fence(i * pages / len(c.fences)))
	}
	if lo, hi := v.Range(); s != nil {
		c.lo, c.hi = bytes.Clone(lo), bytes.Clone(hi)
		s.last.Store(c)
	}
	return c.fences
}

// suits reports whether no home would have half as many pages again as its share.
func (c *cutting) suits(v *store.Version) bool {
	pages, homes := v.SlotsUsed(), min(maxHomes, len(c.fences))
	if lo, hi := v.Range(); v.Shard() != c.shard || !bytes.Equal(lo, c.lo) || !bytes.Equal(hi, c.hi) || 3*len(c.fences) < 2*min(pages, maxStrips) {
		return false
	}
	for home, first := 1, 0; home <= homes; home++ {
		end := pages
		if home < homes {
			end = v.PageOf(c.fences[home*len(c.fences)/homes])
		}
		if 2*(end-first-1)*homes > 3*pages {
			return false
		}
		first = end
	}
	return true
}

// OwnerAmong returns which of some caches owns key, given the keys at which the strips start.
func OwnerAmong(caches []wire.Peer, fences [][]byte, key []byte) wire.Peer {
	return caches[stripAmong(fences, key)*len(caches)/len(fences)]
}
