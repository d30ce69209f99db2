package sealer

import (
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// This file tells nodes and operators of the shards that have been absorbed.

// tellReuses lets a node delete what it has found of shards whose numbers were freed while it was away (M6).
// For a number that has a shard again it is relisted instead, since it may have found that one.
func (s *Sealer) tellReuses(node wire.Peer, found []uint32) {
	var list []wire.Reuse
	for _, number := range found {
		if reuse := s.ledger.Reuse(number); reuse.FirstSeq > 0 && s.ledger.Shard(number) == nil {
			list = append(list, reuse)
		}
	}
	if len(list) > 0 {
		s.env.Send(node, &wire.Reuses{List: list})
	}
}

// nameLaterHolders gives the shards of a past epoch that have since been absorbed their present
// members, which no map has. The earlier ones are added to Leaving.
func nameLaterHolders(state *ledger.State, shards []wire.SealedShard) {
	for i := range shards {
		then := &shards[i]
		if now := state.Shard(then.Shard); now != nil && now.Absorbed() {
			then.Members, then.Leaving = now.Members, slices.Concat(now.Leaving, then.Members, then.Leaving)
		}
	}
}

// setAbsorbedApart takes the absorbed shards out of a status's Shards, where their records would count twice.
func setAbsorbedApart(state *ledger.State, status *wire.Status) {
	status.Merges = state.Merges()
	status.Shards = slices.DeleteFunc(status.Shards, func(s wire.ShardStatus) bool {
		absorbed := state.Shard(s.Shard).Absorbed()
		if absorbed {
			status.Absorbed = append(status.Absorbed, s)
		}
		return absorbed
	})
}
