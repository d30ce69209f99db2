package planner

import (
	"cmp"
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// This file decides which shards split. Their primaries choose where.

const (
	// maxSplits bounds the splits that begin in one epoch.
	maxSplits = 32
	// A node has nominalSplits under way for shards that have just the records that their slots are meant for.
	nominalSplits = 7
	// A node with a delay of busyDelay or more splits only splitsPerWrite records of those for each write that it takes.
	busyDelay, splitsPerWrite = 0.25, 4
	// Pages are about usualFill full when the slots run out.
	usualFill = 0.65
	// A shard is full when all but one in slackShare of its slots are used.
	slackShare = 8
	// A full shard that is not seen to grow is left alone, unless it has overfullPages
	// times the records that its slots are meant for.
	overfullPages = 2
	// A shard is too large to place when it has oversize times the records or the bytes that a
	// mean node leads. Under smallBytes, its bytes trouble no node.
	oversize   = 1.5
	smallBytes = 16 << 20
	// Past largeBytes, a copy over 10 Mbit/s would outlast learnerPatience.
	largeBytes, usualRecordBytes = 1 << 30, 1 << 10
	// hotEpochs is how long a shard's writes stay above the limit before it splits.
	hotEpochs = 2
	// Numbers are scarce when under one in scarceShare is spare.
	scarceShare = 4
	// A split that has not come after splitPatience epochs is called off, and not
	// tried again for splitRest.
	splitPatience = 8
	splitRest     = 16
)

// planSplits reserves numbers for the shards that need them most.
func (r *round) planSplits() {
	type claim struct {
		*shard
		need     float64
		onlyFull bool
	}
	var claims []claim
	r.paySplits()
	underWay := map[wire.Peer]int{}
	count := func(s *shard) {
		for _, p := range s.Members {
			underWay[p]++
		}
	}
	for _, s := range r.shards {
		if s.SplitTo != 0 {
			count(s)
			r.awaitSplit(s)
			continue
		}
		s.splitEpochs = 0
		// A young shard cannot wait for its moves to end. Both halves keep its learners.
		if !s.fresh || s.Absorbed() || s.Absorbs != nil || (s.changing || s.moving) && !r.young(s) || r.beat < s.splitAfter {
			continue
		}
		if fullness, other := r.needToSplit(s); max(fullness, other) >= 1 {
			claims = append(claims, claim{s, max(fullness, other), other < 1 && !s.narrow})
		}
	}
	slices.SortStableFunc(claims, func(a, b claim) int { return cmp.Compare(b.need, a.need) })

	// A number comes back only when records are deleted. As the last ones go, the end
	// of a log must need one ever more: otherwise it would spend them all on its
	// first records, and then keep all the rest in one shard.
	spare, begun := r.policy.Spare(len(r.state.Shards), len(r.state.Spare)), 0
	for _, c := range claims {
		if begun == maxSplits {
			return
		} else if spare == 0 || c.narrow && c.need*float64(spare*scarceShare) < float64(r.policy.MaxShards) {
			r.starved = true
			continue
		}
		price := r.splitPrice(c.shard)
		waits := func(p wire.Peer) bool {
			return underWay[p] >= r.splitsAtOnce(c.shard) || r.splitDebts[p.Number()] >= price
		}
		if c.onlyFull && slices.ContainsFunc(c.Members, waits) {
			continue
		}
		for _, p := range c.Members {
			if r.host(p).delay >= busyDelay {
				r.splitDebts[p.Number()] += price
			}
		}
		r.propose(c.shard, ledger.Change{Kind: ledger.ReserveSplit})
		count(c.shard)
		spare, begun = spare-1, begun+1
	}
}

// splitsAtOnce returns how many splits a node may have under way, for the sake of a shard that is merely full.
//
// Under even keys all shards fill together, and each split has its members copy half a shard. But one that waits only
// gets larger pages. So the pace starts low, and rises with the pages until it matches their growth (journal/splits.md).
func (r *round) splitsAtOnce(s *shard) int {
	size := float64(s.records) / float64(r.slots*r.pageRecords)
	return 1 + int(min((nominalSplits-1)*size*size*size, maxSplits))
}

// splitPrice returns for how many writes a busy member should wait after the split of s.
//
// In the long run a node has to split two records for each that it gains, which costs a tenth of its time. Shards that fill
// together would have it do all that in a fifth of the time in which they double, and leave the writes too little.
func (r *round) splitPrice(s *shard) float64 {
	size := max(usualFill, float64(s.records)/float64(r.slots*r.pageRecords))
	return float64(s.records) / (splitsPerWrite * size * size)
}

// paySplits takes a beat's writes off each node's debt. A node that has time to spare owes nothing.
func (r *round) paySplits() {
	r.splitDebts = append(r.splitDebts, make([]float64, max(0, len(r.hosts)-len(r.splitDebts)))...)
	for _, s := range r.shards {
		for _, p := range s.Members {
			if debt := &r.splitDebts[p.Number()]; r.host(p).delay < busyDelay {
				*debt = 0
			} else {
				*debt = max(0, *debt-s.writes*r.interval.Seconds())
			}
		}
	}
}

func (r *round) awaitSplit(s *shard) {
	if s.splitEpochs++; s.splitEpochs > splitPatience {
		s.splitAfter = r.beat + splitRest
		r.propose(s, ledger.Change{Kind: ledger.CancelSplit})
	}
}

// needToSplit returns how many times over a shard exceeds the limit of its slots, and any other.
func (r *round) needToSplit(s *shard) (fullness, need float64) {
	if s.records < 2 {
		return 0, 0
	}
	if fullness = r.fullness(s); !s.outgrown && fullness < overfullPages {
		fullness = 0
	}
	if s.hotEpochs >= hotEpochs {
		need = max(need, 1, s.load/float64(r.policy.SplitWrites))
	}
	// No move can even out the nodes while one shard has more than a node should lead.
	if hosts := len(r.lightest); hosts > len(s.Members) && r.state.BeatsSince(r.first) >= settleEpochs {
		share := func(part, all uint64) float64 { return min(1, float64(part)*float64(hosts)/(oversize*float64(all))) }
		if s.slots > r.slots/slackShare {
			need = max(need, share(s.records, r.records))
		}
		if s.bytes > smallBytes {
			need = max(need, share(s.bytes, r.bytes))
		}
	}
	// A shard of small records that fits its slots is as large as the founder chose.
	if s.bytes/s.records > usualRecordBytes {
		need = max(need, float64(s.bytes)/largeBytes)
	}
	return fullness, need
}

// fullness returns how many times over a shard is full. Pages grow once the slots
// are used up, and then only the records tell.
func (r *round) fullness(s *shard) float64 {
	return max(float64(s.records)/float64(r.slots*r.pageRecords), float64(s.slots)/float64(r.slots-r.slots/slackShare))
}
