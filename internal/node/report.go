package node

import (
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/shards"
)

// This file gathers what the node's parts have to tell the sealers once an epoch.

// reportPace follows a regular seal.
func (n *Node) reportPace() {
	pace := n.meter.EndEpoch()
	pace.Behind, pace.LogWait, pace.Lagging = n.delay.Usual() > n.session.Settings().MostDelay(), n.commits.EndEpoch(), n.lags.Measure()
	n.session.Report().Pace = &pace
}

// A traffic is what a shard has been asked for.
type traffic struct{ writes, extraWeight, reads uint64 }

// lastHalf is a shard's in the last half of a beat.
var lastHalf = shards.NewLocal[traffic]()

// add takes the traffic of an epoch, and returns that of the last whole beat.
func (t *traffic) add(epoch traffic, half bool) (beat traffic) {
	if !half {
		*t = traffic{epoch.writes / 2, epoch.extraWeight / 2, epoch.reads / 2}
		return epoch
	}
	beat, *t = traffic{t.writes + epoch.writes, t.extraWeight + epoch.extraWeight, t.reads + epoch.reads}, epoch
	return beat
}

// reportHealth follows any seal.
func (n *Node) reportHealth() {
	r := n.session.Report()
	r.HasHealth, r.Stuck, r.Loads = true, n.room.Unfit() || n.peers.Stutters(), nil
	r.Cores, r.Found = uint32(n.env.Cores()), n.recovery.ReviewListings()
	r.Room, r.MemoryRoom, r.Hold = n.room.DiskLeft(), n.room.MemoryLeft(), n.room.HoldCost()
	reads := n.heat.TakeEpoch()
	r.Gaps = n.recovery.Gaps()
	n.lags.Report()
	r.Lags = append(r.Lags, wire.Lag{Shard: wire.WholeNode, For: n.delay.Usual()})
	for _, s := range n.cache.Shards() {
		r.Loads = append(r.Loads, wire.Load{Shard: s.Shard, Reads: reads[s.Shard]})
	}
	for _, s := range n.shards.All() {
		if !s.Listed() || !s.Follows() || !s.Ready() || !s.Linked() {
			continue
		}
		writes, extraWeight := n.intake.TakeTraffic(s)
		beat := lastHalf(s).add(traffic{writes, extraWeight, reads[s.Shard()]}, n.session.HalfBeat())
		writes, extraWeight, read := beat.writes, beat.extraWeight, beat.reads
		narrow := n.reshapes.EndEpoch(s, writes+extraWeight)
		// Backups give the size too, so that a shard is counted while it has no primary.
		if v := s.Base().Version; read > 0 || slices.Contains(s.State().Members, n.config.Self) {
			r.Loads = append(r.Loads, wire.Load{
				Shard: s.Shard(), SlotsUsed: uint32(v.SlotsUsed()), Records: uint64(v.Records()), Bytes: uint64(v.Bytes()),
				Writes: writes, ExtraWeight: extraWeight, Reads: read, Narrow: narrow, MemoryBytes: uint64(n.room.Weight(s)),
			})
		}
	}
}
