package ids

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/verify"
)

// This file keeps the statements that a node can prove outcomes under.

// keptViews lets answers that were decided at one seal be proven after the next, whose cuts may not be computed yet.
const keptViews = 3

// A view is a statement, and those of its shards whose paths the node has. It does not change.
type view struct {
	epoch     uint64
	statement []byte
	leaves    func() []verify.ShardLeaf // by key
	path      func(number uint32) (wire.StatedShard, bool)
	// paths has each leaf's, once it has been wanted. In a crowd, each is wanted for dozens of publishers.
	paths func() []atomic.Pointer[wire.StatedShard]
}

func newView(epoch uint64, statement []byte, leaves func() []verify.ShardLeaf, path func(uint32) (wire.StatedShard, bool)) *view {
	return &view{epoch, statement, leaves, path, sync.OnceValue(func() []atomic.Pointer[wire.StatedShard] {
		return make([]atomic.Pointer[wire.StatedShard], len(leaves()))
	})}
}

// stated returns the i'th of the leaves with its path.
func (v *view) stated(i int) (*wire.StatedShard, bool) {
	kept := &v.paths()[i]
	if s := kept.Load(); s != nil {
		return s, true
	}
	s, ok := v.path(v.leaves()[i].Number)
	if ok {
		kept.Store(&s)
	}
	return &s, ok
}

// views are a node's newest. The loop replaces them whole.
type views struct {
	list     []*view       // newest first
	replaced chan struct{} // closed when there are newer ones
}

func byKey(leaves []verify.ShardLeaf) []verify.ShardLeaf {
	slices.SortFunc(leaves, func(a, b verify.ShardLeaf) int { return bytes.Compare(a.Lo, b.Lo) })
	return leaves
}

func viewOfNotice(m *wire.Notice) *view {
	listed := m.Shards
	return newView(m.Epoch, m.Statement, sync.OnceValue(func() (leaves []verify.ShardLeaf) {
		for i := range listed {
			if !listed[i].Absorbed() {
				leaves = append(leaves, listed[i].Leaf())
			}
		}
		return byKey(leaves)
	}), m.ShardPaths().Of)
}

// viewOfStated takes a sealer's word for the shards. A client checks them.
func viewOfStated(m *wire.Stated) (*view, error) {
	s, err := verify.ParseStatement(m.Statement)
	if err != nil {
		return nil, err
	}
	leaves, byNumber := make([]verify.ShardLeaf, len(m.Shards)), map[uint32]wire.StatedShard{}
	for i, shard := range m.Shards {
		leaves[i], byNumber[shard.Number] = shard.ShardLeaf, shard
	}
	byKey(leaves)
	return newView(s.Epoch, m.Statement, func() []verify.ShardLeaf { return leaves }, func(number uint32) (wire.StatedShard, bool) {
		shard, ok := byNumber[number]
		return shard, ok
	}), nil
}

// Sealed takes a sealer's notice, once the node has retired the cuts that it could.
func (s *Service) Sealed(m *wire.Notice) {
	old := s.prover.views.Load()
	list := append([]*view{viewOfNotice(m)}, old.list[:min(len(old.list), keptViews-1)]...)
	s.prover.views.Store(&views{list, make(chan struct{})})
	close(old.replaced)
}

// shardOf returns the index among some leaves of the one that has key, or -1.
// It tries the index of the last key first, since neighbours travel together.
func shardOf(leaves []verify.ShardLeaf, key []byte, last int) int {
	if last >= 0 && page.Within(key, leaves[last].Lo, leaves[last].Hi) {
		return last
	}
	i, starts := slices.BinarySearchFunc(leaves, key, func(l verify.ShardLeaf, key []byte) int { return bytes.Compare(l.Lo, key) })
	if !starts {
		i--
	}
	if i < 0 || !page.Within(key, leaves[i].Lo, leaves[i].Hi) {
		return -1
	}
	return i
}

func (v *view) covers(item httpwire.Inquired) bool { return shardOf(v.leaves(), item.Key, -1) >= 0 }
