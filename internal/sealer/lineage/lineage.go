// Package lineage finds the shards that had each shard's keys at earlier epochs. Notices carry the result,
// so that a key's holders can name its former ones while no sealer is up, and nobody has to search for them.
//
// A shard keeps its start for life. So at any epoch, a key was in the last shard that lived then and starts at or below it.
package lineage

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// A tenancy says that a shard had some key in the epochs from first to before end.
type tenancy struct {
	shard      *ledger.Shard
	first, end uint64
}

func lifeOf(s *ledger.Shard) tenancy {
	return tenancy{s, s.FirstEpoch, cmp.Or(s.AbsorbedEpoch, wire.NoEpoch)}
}

// Of returns the Lineage of each shard in the root that has one, by number.
// Its time is that of sorting the shards, plus the size of the result.
func Of(state *ledger.State) map[uint32]wire.Lineage {
	if !slices.ContainsFunc(state.Shards, func(s *ledger.Shard) bool {
		return s != nil && (s.Absorbed() || state.ProvesAny(0, s.FirstEpoch))
	}) {
		return nil
	}
	shards := slices.DeleteFunc(slices.Clone(state.Shards), func(s *ledger.Shard) bool { return s == nil })
	// Among shards with one start, the one in the root is the youngest, and so comes last.
	slices.SortFunc(shards, func(a, b *ledger.Shard) int {
		return cmp.Or(bytes.Compare(a.Lo, b.Lo), cmp.Compare(lifeOf(a).end, lifeOf(b).end))
	})
	all := map[uint32]wire.Lineage{}
	var owners []tenancy // of the key at which the sweep stands
	var present *ledger.Shard
	for _, s := range shards {
		life := lifeOf(s)
		owners = without(state, owners, life)
		if s.InRoot() {
			present = s
			for _, t := range owners {
				all[s.Shard] = append(all[s.Shard], t.former(s, nil))
			}
		} else if present != nil && present.Covers(s.Lo) && state.ProvesAny(life.first, life.end) {
			all[present.Shard] = append(all[present.Shard], life.former(present, s.Lo))
		}
		owners = append(owners, life)
	}
	return all
}

// Lazily returns a function that calls Of once, from any goroutine.
func Lazily(state *ledger.State) func() map[uint32]wire.Lineage {
	return sync.OnceValue(func() map[uint32]wire.Lineage { return Of(state) })
}

// without returns what is left of owners outside a shard's life, as far as it is provable.
func without(state *ledger.State, owners []tenancy, life tenancy) (left []tenancy) {
	for _, t := range owners {
		for _, part := range [...]tenancy{{t.shard, t.first, min(t.end, life.first)}, {t.shard, max(t.first, life.end), t.end}} {
			if state.ProvesAny(part.first, part.end) {
				left = append(left, part)
			}
		}
	}
	return left
}

func (t tenancy) former(heir *ledger.Shard, lo []byte) wire.Former {
	f := wire.Former{Heir: heir.Shard, Lo: lo, First: t.first, End: t.end, Members: t.shard.Members}
	for i, node := range t.shard.Leaving {
		if epoch := t.shard.Left[i].Epoch; epoch >= t.first {
			f.Leaving = append(f.Leaving, wire.Departure{Node: node, Epoch: epoch})
		}
	}
	return f
}
