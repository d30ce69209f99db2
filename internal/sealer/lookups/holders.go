package lookups

import (
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// This file says who may have a shard of a past epoch.

// nameLaterHolders adds to the shards of a past epoch those who hold them now, and did not then. They may have
// copied that epoch. An archive has no map to find them by, and no map has a shard that has since been absorbed.
//
// They are listed under Leaving, and so are asked last. An absorbed shard's present members take the place
// of the earlier ones, since they are the ones that keep it.
func nameLaterHolders(state *ledger.State, shards []wire.SealedShard) {
	for i := range shards {
		then := &shards[i]
		now := state.Shard(then.Shard)
		if now == nil {
			continue
		}
		if now.Absorbed() {
			then.Members, then.Leaving = now.Members, slices.Concat(now.Leaving, then.Members, then.Leaving)
		}
		named := holdersOf(then)
		for _, holder := range now.Holders() {
			if !slices.Contains(named, holder) {
				// The epoch's own list is shared with the cache.
				named, then.Leaving = append(named, holder), append(slices.Clip(then.Leaving), holder)
			}
		}
	}
}

func holdersOf(s *wire.SealedShard) []wire.Peer {
	return slices.Concat(s.Members, s.Learners, s.Leaving)
}
