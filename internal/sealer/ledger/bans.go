package ledger

import (
	"cmp"
	"math"
	"slices"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// AllShards is the Shard of a Ban from every shard.
const AllShards = math.MaxUint32

// A Ban keeps a node that has failed an appeal from leading a shard where another member can (R21, R22).
type Ban struct {
	Node       wire.Peer
	Shard      uint32
	UntilEpoch uint64
}

// Walk implements codec.Walker.
func (b *Ban) Walk(c *codec.C) {
	codec.Uint(c, &b.Node)
	codec.Uint(c, &b.Shard)
	codec.Uint(c, &b.UntilEpoch)
}

// Bans are in the order of their nodes, and then shards. A list is replaced and never changed.
type Bans []Ban

func (bs Bans) find(p wire.Peer, shard uint32) (int, bool) {
	return slices.BinarySearchFunc(bs, Ban{Node: p, Shard: shard}, func(a, b Ban) int {
		return cmp.Or(cmp.Compare(a.Node, b.Node), cmp.Compare(a.Shard, b.Shard))
	})
}

// With returns the bans that are in force at an epoch, and some more.
func (bs Bans) With(epoch uint64, more ...Ban) Bans {
	bs = dropping(bs, func(b Ban) bool { return b.UntilEpoch <= epoch })
	for _, b := range more {
		if i, found := bs.find(b.Node, b.Shard); !found {
			bs = slices.Insert(slices.Clip(bs), i, b)
		}
	}
	return bs
}

// prolonged returns the bans after the interim seal of an epoch, which uses up none of them.
func (bs Bans) prolonged(epoch uint64) Bans {
	bs = slices.Clone(bs.With(epoch - 1))
	for i := range bs {
		bs[i].UntilEpoch++
	}
	return bs
}

// Cover reports whether p is banned from a shard at an epoch.
func (bs Bans) Cover(p wire.Peer, shard uint32, epoch uint64) bool {
	has := func(shard uint32) bool {
		i, found := bs.find(p, shard)
		return found && epoch < bs[i].UntilEpoch
	}
	return has(shard) || has(AllShards)
}

// Name reports whether p is banned from any shard at an epoch.
func (bs Bans) Name(p wire.Peer, epoch uint64) bool {
	from, _ := bs.find(p, 0)
	to, _ := bs.find(p+1, 0)
	return slices.ContainsFunc(bs[from:to], func(b Ban) bool { return epoch < b.UntilEpoch })
}
