package node

import (
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file keeps what a node would otherwise free, while it may be the last trace of a shard's records.
// None of it grows with the other shards' writes. See journal/mending.md.

// mayNeedMend reports whether s lacks the sealed cut here, and is not known to have it on both
// other members. One alone may find its damage only as it is copied.
func (n *Node) mayNeedMend(s *shard) bool {
	return s.Member() && (!s.Ready() || !s.Linked()) && n.peers.AbleMembers(s) < 2
}

// keysToMend returns the ranges of such shards. Their parents keep the last version that had those keys.
func (n *Node) keysToMend() (ranges []wire.KeyRange) {
	for _, s := range n.shards.All() {
		if n.mayNeedMend(s) {
			ranges = append(ranges, wire.KeyRange{Lo: s.State().Lo, Hi: s.State().Hi})
		}
	}
	return ranges
}

// forgetClues has the store delete what it has kept for mends that are over.
func (n *Node) forgetClues() {
	toMend := n.keysToMend()
	for _, s := range n.shards.All() {
		if !n.recovery.HasCheckedPins(s.Copy) {
			toMend = append(toMend, wire.KeyRange{Lo: s.State().Lo, Hi: s.State().Hi})
		}
	}
	if n.upkeep.dropping || !n.store.HasSpareClues(toMend) {
		return
	}
	n.upkeep.dropping = true
	n.env.Go(machine.Urgent, func() {
		if err := n.store.ForgetClues(toMend); err != nil {
			n.env.Log().Warn("some files that were kept for a mend stay for now", "error", err)
		}
	}, func() { n.upkeep.dropping = false })
}

// keepSegments returns the segment before which the WAL stays, now that a checkpoint has begun the given one.
// A shard stores no more batches while it waits, so it keeps only what came before the first checkpoint of that time.
func (n *Node) keepSegments(checkpoint uint64) (before uint64) {
	for _, s := range n.shards.All() {
		if !n.mayNeedMend(s) {
			tracked(s).keepsBefore = 0
		} else if tracked(s).keepsBefore == 0 {
			tracked(s).keepsBefore = checkpoint
		}
		before = max(before, tracked(s).keepsBefore)
	}
	return before
}
