package lookups

import (
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// This file says who may have a shard of a past epoch.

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

// addPresentHolders lists under Leaving those who hold a shard of a past epoch now, and did not then. They may have
// copied that epoch, and an archive has no map to find them by. It returns all the holders.
func addPresentHolders(state *ledger.State, then *wire.SealedShard) []wire.Peer {
	all := slices.Concat(then.Members, then.Learners, then.Mirrors, then.Leaving)
	if now := state.Shard(then.Shard); now != nil {
		for _, holder := range now.Holders() {
			if !slices.Contains(all, holder) {
				all, then.Leaving = append(all, holder), append(slices.Clip(then.Leaving), holder)
			}
		}
	}
	return all
}
