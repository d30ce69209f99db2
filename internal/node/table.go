package node

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math"
	"math/bits"
	"slices"
	"sort"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// A shardTable finds a node's shards by number and by key.
type shardTable struct {
	shards  map[uint32]*shard
	ordered []*shard // by number
	routes  []*shard // those that this node is a member of, by range
	// routeStarts and routeEnds have the prefixOf each route's bounds. No bound counts as the highest.
	routeStarts, routeEnds []uint64
}

// reorder rebuilds the lists of shards after one came, went or changed range.
func (t *shardTable) reorder() {
	t.ordered, t.routes = nil, nil
	for _, number := range slices.Sorted(maps.Keys(t.shards)) {
		s := t.shards[number]
		t.ordered = append(t.ordered, s)
		if s.Listed() && s.Member() && !s.State().Absorbed() {
			t.routes = append(t.routes, s)
		}
	}
	slices.SortFunc(t.routes, func(a, b *shard) int { return compareLo(a, b.State().Lo) })
	t.routeStarts, t.routeEnds = make([]uint64, len(t.routes)), make([]uint64, len(t.routes))
	for i, s := range t.routes {
		if t.routeStarts[i], t.routeEnds[i] = prefixOf(s.State().Lo), prefixOf(s.State().Hi); len(s.State().Hi) == 0 {
			t.routeEnds[i] = math.MaxUint64
		}
	}
}

// stateOf returns the sealers' record of a shard that lists this node, or nil.
func (t *shardTable) stateOf(number uint32) *wire.ShardState {
	if s := t.shards[number]; s != nil && s.Listed() {
		return s.State()
	}
	return nil
}

// route returns the shard that covers key, if this node is a member of it. The
// prefixes settle most of the search without a visit to any shard.
func (t *shardTable) route(key []byte) *shard {
	prefix := prefixOf(key)
	lo := countBelow(t.routeStarts, prefix)
	if lo > 0 && prefix < t.routeEnds[lo-1] && (lo == len(t.routes) || prefix < t.routeStarts[lo]) {
		return t.routes[lo-1]
	}
	same := sort.Search(len(t.routes)-lo, func(i int) bool { return t.routeStarts[lo+i] > prefix })
	i, found := slices.BinarySearchFunc(t.routes[lo:lo+same], key, compareLo)
	if i += lo; !found {
		i--
	}
	if i < 0 || !t.routes[i].State().Covers(key) {
		return nil
	}
	return t.routes[i]
}

// countBelow is a binary search without a branch, which random keys would mispredict at each step.
func countBelow(ascending []uint64, x uint64) (count int) {
	for n := len(ascending); n > 0; n /= 2 {
		_, below := bits.Sub64(ascending[count+n/2], x, 0)
		count += (n - n/2) & -int(below)
	}
	return count
}

func compareLo(s *shard, key []byte) int { return bytes.Compare(s.State().Lo, key) }

// prefixOf returns a key's first bytes, as a number that sorts as they do.
func prefixOf(key []byte) uint64 {
	var first [8]byte
	copy(first[:], key)
	return binary.BigEndian.Uint64(first[:])
}
