package node

import (
	"time"

	"github.com/shardroot/shardroot/internal/wire"
)

// This file tells the sealers of much-read shards between the reports of each
// epoch, so that mirrors come with the next seal.

// hotReadsPerSecond is the rate from which a shard's reads are told at each pulse.
const hotReadsPerSecond = 250

// heat is the node's traffic at the last pulse.
type heat struct {
	at     time.Duration
	writes uint64             // taken since then
	epoch  map[uint32]uint64  // reads by shard since the last report of health
	rates  map[uint32]float64 // reads a second of the shards that were hot
}

// takeEpoch returns the reads of each shard since the last call.
func (h *heat) takeEpoch() (reads map[uint32]uint64) {
	reads, h.epoch = h.epoch, nil
	return reads
}

// reportHeat reports the shards that have been hot for two pulses in a row, and
// rations the reads of one that overruns the node.
func (n *Node) reportHeat() {
	h, now := &n.heat, n.env.Now()
	counts, seconds := n.reads.TakeReadCounts(), (now - h.at).Seconds()
	if h.epoch == nil {
		h.epoch = map[uint32]uint64{}
	}
	var total uint64
	rates := map[uint32]float64{}
	for shard, count := range counts {
		h.epoch[shard], total = h.epoch[shard]+count, total+count
		if rate := float64(count) / seconds; rate >= hotReadsPerSecond {
			rates[shard] = rate
		}
	}
	r := &n.session.report
	r.Heat = nil
	if len(rates)+len(h.rates) > 0 {
		crowded := n.config.Crowded != nil && n.config.Crowded()
		for _, s := range n.ordered {
			rate, before := rates[s.Shard()], h.rates[s.Shard()]
			if before == 0 {
				continue
			}
			// Mirrors relieve a node only of a shard that makes most of its work.
			overrun := rate > 0 && (n.reads.Queued(s.Shard()) || crowded) && 2*counts[s.Shard()] > total+h.writes
			turns := 0
			if overrun {
				turns = n.env.Cores()
			}
			if n.reads.Ration(s.Shard(), turns); rate > 0 {
				r.Heat = append(r.Heat, wire.Heat{Shard: s.Shard(), ReadsPerSecond: uint32((rate + before) / 2), Overrun: overrun})
			}
		}
	}
	h.at, h.writes, h.rates = now, 0, rates
}
