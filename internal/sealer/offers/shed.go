package offers

import (
	"math"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file keeps the parts that wait in the whole registry to as many as the leader has time for (T11). Each costs
// its loop time at every seal, and no node's own limits know of that. See journal/one-commitment.md.

// partsPerCore is how many parts take about a quarter of an epoch of each of the leader's cores.
// Its loop has a share of that work, so only mostCores count.
const partsPerCore, mostCores = 10_240, 6

// Shedding needs the word of more than one in witnessPart of the nodes that can lead shards.
const witnessPart = 4

// Limit comes before Calls, and sets the share of transactions that is shed. The leader has so many cores, and so many nodes can lead shards.
func (b *Book) Limit(cores, primaries int) {
	most, waiting := partsPerCore*min(cores, mostCores), 0
	for _, own := range b.backlogs { // They have no part that is shed already.
		waiting += min(len(own.Parts), most*witnessPart/max(primaries, witnessPart*witnessPart))
	}
	factor := float64(most) / float64(max(1, waiting))
	if factor > 1 {
		factor = min(math.Sqrt(factor), 2) // What it lets in shows only two seals later.
	}
	admitted := math.Ceil(float64(wire.ShedParts-int(b.shed)) * factor)
	b.shed = wire.Shed(wire.ShedParts - min(admitted, wire.ShedParts))
}
