package planner

import (
	"cmp"
	"slices"
)

// This file keeps the nodes even under a load that is faster than the usual moves.
// It moves shards before they have grown, so that most of their records are written
// where they will stay, and the past of a log as soon as it is split off.

const (
	// growthTolerance is like tolerance, for the hosts' forecasts. It is wider,
	// since these moves disturb busy shards, on a guess.
	growthTolerance = 0.5
	// A shard with over soleShare of a node's growth would only take the trouble
	// along. So the end of a log stays put, and any other such shard splits first.
	soleShare = 2.0 / 3
)

// young reports whether a shard will more than double within foresight.
func (r *round) young(s *shard) bool { return s.growth*foresight.Seconds() > r.size(s) }

// changesFast reports whether a shard is young or has just split. It may well go on
// splitting for as long as a load lasts, so its moves cannot wait for it to settle.
func (r *round) changesFast(s *shard) bool {
	return s.healthy && s.fresh && (r.young(s) || s.reports == 1)
}

// spreadGrowth moves such shards off the nodes that are heading far past the mean,
// those first that take the most growth along for what must be copied. A shard
// may change all its members at once.
func (r *round) spreadGrowth() {
	shards := slices.DeleteFunc(slices.Clone(r.shards), func(s *shard) bool { return !r.changesFast(s) })
	slices.SortStableFunc(shards, func(a, b *shard) int { return cmp.Compare(b.growth/r.size(b), a.growth/r.size(a)) })
	margin := growthTolerance * r.meanForecast
	for _, s := range shards {
		if len(s.Learners) > 0 || !r.hasRoom(s) {
			continue
		}
		for _, p := range s.Members {
			from := r.host(p)
			if from.forecast() <= r.meanForecast+margin || r.young(s) && s.coming > soleShare*from.coming {
				continue
			}
			r.addLearner(s, from, r.recipient(s, from, func(to *host) bool {
				return from.forecast()-to.forecast() > s.weight+s.coming+margin && r.suits(s, from, to, true)
			}))
		}
		r.unseat(s)
	}
}
