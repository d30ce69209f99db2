package node

import (
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file says whether the window that is held open for an archive is what takes the node's room (R18).
// Epochs that are given up are lost for good, so only what that would free counts.

// A count is followed by a rest of countRest times its length.
const countRest = 3

// hold is what the node knows of the room that the end of the hold would free.
type hold struct {
	// The store's totals show sureBytes, and up to doubtfulBytes more. A count of the rows has found countedBytes of those.
	sureBytes, doubtfulBytes, countedBytes int64
	gauge                                  wire.HoldGauge
	counting                               bool
	countAt                                time.Duration
}

// measureHold runs once an epoch, and returns wire.Report.HoldIsLight.
func (n *Node) measureHold() (light bool) {
	h, pasts := &n.upkeep.hold, n.heldPasts()
	if pasts == nil {
		h.gauge, h.countedBytes = wire.HoldGauge{}, 0
		return true
	}
	spareBytes := n.upkeep.space.spareBytes
	h.gauge.Note(spareBytes, h.sureBytes+h.doubtfulBytes)
	if n.outgrown != nil {
		// Of what is weighed, the window keeps only the shards that have left.
		keptBytes := n.headroom.need.ShardBytes
		for _, p := range pasts {
			if p.Left {
				keptBytes -= tracked(n.shards.Get(p.Shard)).weight.bytes
			}
		}
		if keptBytes <= n.config.MaxShardBytes {
			return false
		}
	}
	// It is not the hold's doing if a node with that much room lacks memory or descriptors.
	if spareBytes-shortBytes >= wire.HoldLeavesBytes && !n.log.OutOfRoom() {
		h.countedBytes = 0
		return true
	}
	matters := func(moreBytes int64) bool { return n.store.GainBytes(h.sureBytes+moreBytes) >= n.roomAtStake() }
	if !matters(h.doubtfulBytes) {
		h.countedBytes = 0
	} else if !matters(0) {
		n.countHold(pasts)
	}
	return !matters(min(h.doubtfulBytes, h.countedBytes))
}

// roomAtStake returns the least gain for which the hold is worth ending.
func (n *Node) roomAtStake() int64 {
	s := &n.upkeep.space
	stake := func(below bool, limitBytes int64) int64 {
		if below {
			return limitBytes + fullBytes - s.spareBytes // That ends it.
		}
		return n.upkeep.hold.gauge.EndsAt(s.spareBytes - limitBytes)
	}
	// Under a quota, only a write tells that the room is used up.
	if n.log.OutOfRoom() && !s.full {
		return fullBytes
	}
	return min(stake(s.short, shortBytes), stake(s.full, fullBytes))
}

// countHold has the store read the rows of which its totals cannot tell who keeps them.
func (n *Node) countHold(pasts []store.Past) {
	h, began := &n.upkeep.hold, n.env.Now()
	if h.counting || began < h.countAt {
		return
	}
	h.counting = true
	var sizeBytes int64
	n.env.Go(machine.Patient, func() {
		for _, p := range pasts {
			sizeBytes += n.store.CountDoubtful(p)
		}
	}, func() {
		now := n.env.Now()
		h.counting, h.countedBytes, h.countAt = false, sizeBytes, now+countRest*(now-began)
	})
}

// heldPasts returns what the window has of each shard only because of a hold.
func (n *Node) heldPasts() (pasts []store.Past) {
	start, usualStart := n.session.WindowStart(), n.session.Interims().Back(n.session.Epoch(), n.config.Settings.WindowEpochs)
	if start >= usualStart {
		return nil
	}
	for _, s := range n.shards.All() {
		p := store.Past{Shard: s.Shard(), FromEpoch: start, ToEpoch: usualStart}
		p.PinnedSeqs, p.PinnedEpochs = n.recovery.AgePins(s.Copy)
		// The sealers keep a former holder for any pin from before it left, even if it does not have that cut.
		p.Left = s.Listed() && tracked(s).leftBy != 0 && !n.recovery.PinnedBy(tracked(s).leftBy)
		pasts = append(pasts, p)
	}
	return pasts
}
