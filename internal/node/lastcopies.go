package node

import (
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file keeps what a node would otherwise free, while it may be the last trace of a shard's records.
// None of it grows with the other shards' writes. See journal/mending.md.

// mayNeedMend reports whether s does not serve here, and is not known to on both other members. One alone may
// find its damage only as it is copied. A disk that is short keeps nothing, since the mend may be waiting for room.
func (n *Node) mayNeedMend(s *shard) bool {
	if !s.Member() || s.Serves() || n.lack() == wire.DiskFull {
		return false
	}
	able := 0
	for _, id := range s.State().Members {
		if n.able(id, s.Shard()) {
			able++
		}
	}
	return able < 2
}

// keysToMend returns the ranges of such shards. Their parents keep the last version that had those keys.
func (n *Node) keysToMend() (ranges []wire.KeyRange) {
	for _, s := range n.ordered {
		if n.mayNeedMend(s) {
			ranges = append(ranges, wire.KeyRange{Lo: s.State().Lo, Hi: s.State().Hi})
		}
	}
	return ranges
}

// holdsClues reports whether a shard that has left is to stay, since it was absorbed by such a shard or split it off.
// It goes all the same if its memory or its number may be needed.
func (n *Node) holdsClues(s *shard) bool {
	return !s.Listed() && n.lack() == wire.NoReason && n.store.HasClues(s.Shard(), n.keysToMend()) &&
		!slices.ContainsFunc(n.ordered, func(other *shard) bool {
			return other.Oversized() || other.split.awaitsNumber && slices.Contains(other.Splits(), s.Shard())
		})
}

// keepSegments returns the segment before which the WAL stays, now that a checkpoint has begun the given one.
// A shard stores no more batches while it waits, so it keeps only what came before the first checkpoint of that time.
func (n *Node) keepSegments(checkpoint uint64) (before uint64) {
	for _, s := range n.ordered {
		if !n.mayNeedMend(s) {
			s.keepsBefore = 0
		} else if s.keepsBefore == 0 {
			s.keepsBefore = checkpoint
		}
		before = max(before, s.keepsBefore)
	}
	return before
}
