package space

import (
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file keeps the epochs that are held for archives within a node's memory. They cannot be replaced, so a node
// that has no room for more of them refuses puts (R18). Its disk needs no such care, since that is measured whole.

// held returns the epochs that are in the window only for archives.
func (r *Room) held() wire.Epochs {
	start := r.session.WindowStart()
	return wire.Epochs{First: start, End: max(start, r.session.Interims().Back(r.session.Epoch(), r.session.Settings().WindowEpochs))}
}

// holdTakes reports whether the held epochs take more than a share of the memory that the store can spare for them.
func (r *Room) holdTakes(percent int64) bool {
	return r.disk.heldEditBytes > 0 && r.disk.heldEditBytes > r.store.SpareEditBytes()*percent/100
}

// HoldFillsMemory reports whether the node is short of memory because of the hold.
func (r *Room) HoldFillsMemory() bool { return r.holdTakes(100) }

// HoldCost is wire.Report.Hold. It has no figures, since a leader of an earlier release would end the hold for them.
func (r *Room) HoldCost() *wire.HoldCost {
	held := r.held()
	if held.First < held.End && (r.Lack() != wire.NoReason || r.holdTakes(75) || r.disk.spareBytes != 0 && r.disk.spareBytes < ampleBytes) {
		return &wire.HoldCost{Epochs: held}
	}
	return nil
}
