package shards

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math"
	"math/bits"
	"slices"
	"sort"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/recovery"
	"github.com/shardroot/shardroot/internal/sys/assert"
)

// A Table finds a node's shards by number and by key.
type Table struct {
	self    wire.Peer
	newCopy func(number uint32) *recovery.Copy
	agenda

	shards  map[uint32]*Shard
	ordered []*Shard // by number
	routes  []*Shard // those that this node is a member of, by range
	// routeStarts and routeEnds have the prefixOf each route's bounds. No bound counts as the highest.
	routeStarts, routeEnds []uint64
}

// NewTable returns the empty table of the node self. It makes each shard's replica with newCopy,
// and has the loop run pass through post whenever there is something to do.
func NewTable(self wire.Peer, newCopy func(number uint32) *recovery.Copy, post func(func()), pass func()) *Table {
	t := &Table{self: self, newCopy: newCopy, shards: map[uint32]*Shard{}}
	t.post, t.pass = post, func() {
		t.passDue = false
		pass()
	}
	return t
}

// Get returns a shard, or nil if the node does not have it.
func (t *Table) Get(number uint32) *Shard { return t.shards[number] }

// Add returns a shard, which it adds if need be. The lists have it after the next Reorder.
func (t *Table) Add(number uint32) *Shard {
	s := t.shards[number]
	if s == nil {
		s = &Shard{Copy: t.newCopy(number), self: t.self}
		t.shards[number] = s
	}
	return s
}

// Remove forgets a shard. The lists have it until the next Reorder.
func (t *Table) Remove(s *Shard) {
	assert.That(t.shards[s.Shard()] == s, "only a shard of the table is removed")
	delete(t.shards, s.Shard())
}

// All returns the shards by number. Neither the caller nor a later Reorder changes the slice.
func (t *Table) All() []*Shard { return t.ordered }

// Routes is All for those that this node is a member of, by range.
func (t *Table) Routes() []*Shard { return t.routes }

// Reorder rebuilds the lists of shards after one came, went or changed range.
func (t *Table) Reorder() {
	t.ordered, t.routes = nil, nil
	for _, number := range slices.Sorted(maps.Keys(t.shards)) {
		s := t.shards[number]
		t.ordered = append(t.ordered, s)
		if s.Listed() && s.Member() && !s.State().Absorbed() {
			t.routes = append(t.routes, s)
		}
	}
	slices.SortFunc(t.routes, func(a, b *Shard) int { return compareLo(a, b.State().Lo) })
	t.routeStarts, t.routeEnds = make([]uint64, len(t.routes)), make([]uint64, len(t.routes))
	for i, s := range t.routes {
		if t.routeStarts[i], t.routeEnds[i] = prefixOf(s.State().Lo), prefixOf(s.State().Hi); len(s.State().Hi) == 0 {
			t.routeEnds[i] = math.MaxUint64
		}
	}
}

// StateOf returns the sealers' record of a shard that lists this node, or nil.
func (t *Table) StateOf(number uint32) *wire.ShardState {
	if s := t.shards[number]; s != nil && s.Listed() {
		return s.State()
	}
	return nil
}

// Route returns the shard that covers key, if this node is a member of it. The
// prefixes settle most of the search without a visit to any shard.
func (t *Table) Route(key []byte) *Shard {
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

func compareLo(s *Shard, key []byte) int { return bytes.Compare(s.State().Lo, key) }

// prefixOf returns a key's first bytes, as a number that sorts as they do.
func prefixOf(key []byte) uint64 {
	var first [8]byte
	copy(first[:], key)
	return binary.BigEndian.Uint64(first[:])
}
