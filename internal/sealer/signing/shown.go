package signing

import (
	"bytes"
	"maps"
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// A Statement is an epoch's, once a majority has signed it. It does not change.
// The zero value stands for that of an epoch which was sealed in an earlier format.
type Statement struct {
	*ledger.Stated
	Signed []byte // a verify.SignedStatement
}

// AddTo puts s into a notice of its epoch, with the branches for the shards that the notice has.
func (s Statement) AddTo(n *wire.Notice) {
	if s.Stated == nil {
		return
	}
	numbers := make([]uint32, 0, len(n.Shards))
	for i := range n.Shards {
		if !n.Shards[i].Absorbed() {
			numbers = append(numbers, n.Shards[i].Shard)
		}
	}
	n.Statement, n.Beat, n.Branches = s.Signed, s.Beat, s.Tree.Branches(numbers)
}

// Answer answers a request for s. byKey returns the epoch's shards that own keys, in order.
func (s Statement) Answer(r *wire.StatementRequest, byKey func() []*ledger.Shard) (*wire.Stated, error) {
	if s.Stated == nil {
		return nil, wire.Failf(wire.Unavailable, "no epoch with a statement has been sealed yet")
	}
	reply := &wire.Stated{Statement: s.Signed}
	if r.Annex != s.Annex {
		reply.Annex = s.AnnexBytes
	}
	if len(r.Keys) == 0 {
		return reply, nil
	}
	shards, owners := byKey(), map[uint32]*ledger.Shard{}
	for _, key := range r.Keys {
		i, isFirst := slices.BinarySearchFunc(shards, key, func(s *ledger.Shard, key []byte) int { return bytes.Compare(s.Lo, key) })
		if !isFirst {
			i--
		}
		owners[shards[i].Shard] = shards[i]
	}
	for _, number := range slices.Sorted(maps.Keys(owners)) {
		reply.Shards = append(reply.Shards, wire.StatedShard{ShardLeaf: owners[number].Leaf(), Path: s.Tree.Path(number)})
	}
	return reply, nil
}
