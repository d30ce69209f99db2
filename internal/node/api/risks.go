package api

import (
	"slices"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// risks names a shard's risk by its healthy copies. With three, one is a learner's.
var risks = [replicas + 1]string{"no_copy", "last_copy", "two_copies", "three_copies"}

// CountRisks counts the shards that lack a healthy member, for every risk and state of repair, the gravest first.
func CountRisks(status *wire.Status) (counts []httpwire.ShardsAtRisk) {
	for _, risk := range risks {
		for repair := range wire.Repairs {
			counts = append(counts, httpwire.ShardsAtRisk{Risk: risk, Repair: repair.String()})
		}
	}
	for _, shard := range status.Shards {
		if shard.Healthy < replicas && shard.Repair < wire.Repairs {
			counts[int(min(shard.Copies, replicas))*int(wire.Repairs)+int(shard.Repair)].Shards++
		}
	}
	return counts
}

// shardsAtRisk is CountRisks without the zeros.
func shardsAtRisk(status *wire.Status) []httpwire.ShardsAtRisk {
	return slices.DeleteFunc(CountRisks(status), func(r httpwire.ShardsAtRisk) bool { return r.Shards == 0 })
}
