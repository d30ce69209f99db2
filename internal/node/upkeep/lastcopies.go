package upkeep

import (
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file keeps what a node would otherwise free, while it may be the last trace of a shard's records.
// None of it grows with the other shards' writes. See journal/mending.md.

// keysToMend returns the ranges of the shards that may need a mend. Their parents keep the last version that had those keys.
func (u *Upkeep) keysToMend() (ranges []wire.KeyRange) {
	for _, s := range u.shards.All() {
		if u.peers.MayNeedMend(s) {
			ranges = append(ranges, wire.KeyRange{Lo: s.State().Lo, Hi: s.State().Hi})
		}
	}
	return ranges
}

// forgetClues has the store delete what it has kept for mends that are over.
func (u *Upkeep) forgetClues() {
	toMend := u.keysToMend()
	for _, s := range u.shards.All() {
		if !u.recovery.HasCheckedPins(s.Copy) {
			toMend = append(toMend, wire.KeyRange{Lo: s.State().Lo, Hi: s.State().Hi})
		}
	}
	if u.dropping || !u.store.HasSpareClues(toMend) {
		return
	}
	u.dropping = true
	u.env.Go(machine.Urgent, func() {
		if err := u.store.ForgetClues(toMend); err != nil {
			u.env.Log().Warn("some files that were kept for a mend stay for now", "error", err)
		}
	}, func() { u.dropping = false })
}
