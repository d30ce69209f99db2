package node

import (
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file keeps what a node would otherwise free, while it may be the last trace of a shard's records.
// None of it grows with the other shards' writes. See journal/mending.md.

// keysToMend returns the ranges of such shards. Their parents keep the last version that had those keys.
func (n *Node) keysToMend() (ranges []wire.KeyRange) {
	for _, s := range n.shards.All() {
		if n.peers.MayNeedMend(s) {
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
