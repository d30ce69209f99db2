package intake

import (
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/shards"
)

// This file limits how wide a transaction a node takes. Every part lists all the keys, and all parts must be
// in batches at once. So the keys, once for each of the node's shards that has some, must fit in its memory for batches.

// tooWide returns BadInput for a part whose transaction does not fit. It would otherwise be tried in vain until its patience ended.
func (in *Intake) tooWide(part *wire.Txn) wire.Reason {
	keyBytes, mostBytes := part.KeyBytes(), in.wideBytes()
	if keyBytes*len(part.Ops) <= mostBytes {
		return wire.NoReason
	}
	var own []*shards.Shard
	for i := range part.Ops {
		if s := in.shards.Route(part.Ops[i].Key); s != nil && s.Member() {
			own = append(own, s)
		}
	}
	if keyBytes*len(slices.Compact(own)) <= mostBytes {
		return wire.NoReason
	}
	return wire.BadInput
}

func (in *Intake) wideBytes() int {
	return int(min(max(in.memoryBytes, wire.NarrowTxnBytes), wire.WidestTxnBytes))
}

// TxnBytes returns the most that the parts of one transaction come to in this node's shards.
func (in *Intake) TxnBytes() int { return in.wideBytes() + wire.MaxAppealBytes - wire.WidestTxnBytes }
