package planner

import (
	"cmp"
	"slices"

	"github.com/shardroot/shardroot/internal/ledger"
)

// This file gives mirrors to shards that are read more than their holders carry.

const (
	// Holders that are overrun report only the reads that they managed, and a copy
	// takes seconds, so a shard gets room for surge times its reads at once.
	surge = 3
	// Mirrors go when for calmEpochs the rest could carry headroom times the reads.
	headroom   = 1.5
	calmEpochs = 10
	// maxMirrored bounds the shards that gain mirrors in one epoch.
	maxMirrored = 8
)

// capacity returns the reads a second that h carries with ease.
func (r *round) capacity(h *host) float64 {
	if !h.up {
		return 0
	}
	return float64(max(1, h.cores) * r.policy.MirrorReads)
}

func (r *round) planMirrors() {
	type shortfall struct {
		*shard
		capacity float64
	}
	var overrun []shortfall
	for _, s := range r.shards {
		if len(s.Mirrors) == 0 && s.reads <= float64(r.policy.MirrorReads) {
			continue
		}
		if capacity := r.trimMirrors(s); s.reads > capacity {
			overrun = append(overrun, shortfall{s, capacity})
		}
	}
	slices.SortStableFunc(overrun, func(a, b shortfall) int { return cmp.Compare(b.reads, a.reads) })
	for _, s := range overrun[:min(len(overrun), maxMirrored)] {
		r.addMirrors(s.shard, s.capacity)
	}
}

// trimMirrors dismisses the mirrors that are of no more use, and returns what the
// other holders carry. Mirrors that are still copying count.
func (r *round) trimMirrors(s *shard) (capacity float64) {
	for _, p := range s.Members {
		capacity += r.capacity(r.host(p))
	}
	surplus := false
	for _, p := range s.Mirrors {
		h := r.host(p)
		needless := capacity >= headroom*s.reads
		surplus = surplus || needless
		if needless && s.calmEpochs >= calmEpochs || h.unwanted() || r.downFor[p.Number()] > learnerSilence {
			r.propose(s, ledger.Change{Kind: ledger.Dismiss, Node: p})
		} else {
			capacity += r.capacity(h)
		}
	}
	if s.calmEpochs++; !surplus || s.calmEpochs > calmEpochs {
		s.calmEpochs = 0
	}
	followers := s.Followers()
	for _, p := range followers {
		r.host(p).hotReads += s.reads / float64(len(followers))
	}
	return capacity
}

// addMirrors takes the nodes that are least busy with other hot shards, and among
// them the lightest.
func (r *round) addMirrors(s *shard, capacity float64) {
	holders, count := s.Holders(), len(s.Mirrors)
	for _, busiest := range [...]float64{0, 1 / headroom} {
		for _, h := range r.lightest {
			if capacity >= surge*s.reads || count == ledger.MaxMirrors {
				return
			}
			if h.hotReads > busiest*r.capacity(h) || slices.Contains(holders, h.ID) {
				continue
			}
			r.propose(s, ledger.Change{Kind: ledger.AddMirror, Node: h.ID})
			holders, count, capacity = append(holders, h.ID), count+1, capacity+r.capacity(h)-h.hotReads
			h.hotReads += r.capacity(h) / surge
		}
	}
}
