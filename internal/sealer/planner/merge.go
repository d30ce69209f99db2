package planner

import (
	"bytes"
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// This file decides which shards merge. See journal/merges.md.

const (
	// maxMerges bounds the merges that are under way.
	maxMerges = 32
	// Two shards merge only if together they are under one part in mergeShare of every limit at which a shard splits.
	mergeShare = 4
	// A shard has shrunk once it has under one part in shrunkShare of the records that it has had.
	shrunkShare = 2
)

// planMerges has small, idle shards absorbed by those before them.
func (r *round) planMerges() {
	if !r.state.Merges() {
		return
	}
	var small []*shard
	taken := map[uint32]bool{}
	underWay, spare := 0, r.policy.Spare(len(r.state.Shards), len(r.state.Spare))
	for _, s := range r.shards {
		switch {
		case s.Absorbed():
			spare++
		case s.Absorbs != nil:
			taken[s.Absorbs.Shard], underWay, spare = true, underWay+1, spare+1
			r.awaitMerge(s)
		default:
			if s.mergeEpochs = 0; s.fresh && s.healthy && r.fitsOne(s, &shard{trend: new(trend)}) {
				small = append(small, s)
			}
		}
	}
	small = slices.DeleteFunc(small, func(s *shard) bool {
		return taken[s.Shard.Shard] || s.changing || s.moving || s.SplitTo != 0 || len(s.Caches) > 0 || r.beat < s.mergeAfter
	})
	slices.SortFunc(small, func(a, b *shard) int { return bytes.Compare(a.Lo, b.Lo) })
	for i := 0; i+1 < len(small) && underWay < maxMerges; i++ {
		left, right := small[i], small[i+1]
		// Shards that are known never to have split may be waiting for their records. They go only for a split that needs a number.
		wanted := right.SplitEpoch != 0 || right.shrunk() || r.starved && spare*scarceShare < r.policy.MaxShards
		if wanted && right.bytes+recordBytes*right.records <= wire.MaxMergeBytes && r.fitsOne(left, right) &&
			r.state.MayMerge(left.Shard, right.Shard) {
			r.propose(left, ledger.Change{Kind: ledger.ReserveMerge})
			right.changing, underWay, spare, i = true, underWay+1, spare+1, i+1
		}
	}
}

// shrunk reports whether s has lost most of its records. A new leader sees that only if it has lost all.
func (s *shard) shrunk() bool {
	return s.records*shrunkShare < s.mostRecords || s.records == 0 && s.IDsEpoch != 0
}

// fitsOne reports whether one shard with the records and the load of both would be far from splitting.
func (r *round) fitsOne(left, right *shard) bool {
	records, sizeBytes := left.records+right.records, left.bytes+right.bytes
	// The right one's records fill their pages if they follow others, and three quarters if they start in an empty one.
	full, roomy := (right.records+r.pageRecords-1)/r.pageRecords, (max(1, right.records)-1)/max(1, r.pageRecords*3/4)
	slots := left.slots + max(full, roomy)
	if records*mergeShare > r.slots*r.pageRecords || slots*mergeShare > 2*r.slots ||
		max(left.load+right.load, readCost*(left.reads+right.reads))*mergeShare > float64(r.policy.SplitWrites) {
		return false
	}
	doubled := shard{Shard: left.Shard, trend: &trend{slots: slots, records: 2 * records, bytes: 2 * sizeBytes}}
	_, need := r.needToSplit(&doubled)
	return need < 1 || right.records == 0
}

func (r *round) awaitMerge(s *shard) {
	if s.mergeEpochs++; s.mergeEpochs > splitPatience {
		s.mergeAfter = r.beat + splitRest
		r.propose(s, ledger.Change{Kind: ledger.CancelMerge})
	}
}

// keepsRange reports whether s owns keys, and is about to neither split nor merge.
func (s *shard) keepsRange() bool { return s.SplitTo == 0 && s.Absorbs == nil && !s.Absorbed() }
