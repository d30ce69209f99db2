package node

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/node/peers"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file tells the sealers of hot shards between the reports of each epoch, so
// that mirrors come at once, and has their readers give way to the node's own work.

// overrunLogGap is the least time between two lines about an overrun.
const overrunLogGap = 10 * time.Second

// A shard has a part in an overrun with one in overrunShare of the hot shards' reads.
const overrunShare = 8

// lateAfter is how long computing takes, with its wait, before it counts as held up.
const lateAfter = peers.PulseInterval * 3 / 2

// maxCopyPause is the longest that reads give way after a sign of a copy: the grant
// of mirrors, or a request from one. Replies may queue for seconds.
const maxCopyPause = 6 * time.Second

// maxCopyTime is the longest that they do so after a grant, since a mirror whose copies fail asks for ever.
const maxCopyTime = 30 * time.Second

// heat is the node's traffic at the last pulse.
type heat struct {
	at    time.Duration
	taken uint64             // the writes that the node had taken by then
	epoch map[uint32]uint64  // reads by shard since the last report of health
	rates map[uint32]float64 // reads a second of the shards that are hot or have mirrors

	// The writes that came in batches, in this epoch and the last. They come in bursts.
	followed, followedBefore uint64

	flood      pace.Flood
	yield      pace.Yield
	overrun    []*shard
	quietUntil time.Duration // when an overrun may next be logged

	copier    atomic.Uint32 // a node that has asked for a part of a shard since the last pulse
	copyUntil time.Duration

	leaves leafWork
}

// takeEpoch returns the reads of each shard since the last call.
func (h *heat) takeEpoch() (reads map[uint32]uint64) {
	reads, h.epoch = h.epoch, nil
	h.followed, h.followedBefore = 0, h.followed
	return reads
}

// expectCopy notes a sign that mirrors are copying a shard.
func (h *heat) expectCopy(now time.Duration) { h.copyUntil = now + maxCopyPause }

// reportHeat reports the shards that have been hot for two pulses in a row, and
// paces their readers if those keep the node from its work.
func (n *Node) reportHeat() {
	h, now := &n.heat, n.env.Now()
	elapsed := now - h.at
	if elapsed < peers.PulseInterval-peers.MaxPulseShift {
		return // An early pulse may fall between two bursts of reads, and would take the flood to be over.
	}
	counts := n.reads.TakeReadCounts(elapsed)
	if h.epoch == nil {
		h.epoch = map[uint32]uint64{}
	}
	work := float64(n.intake.Taken()-h.taken) + float64(max(h.followed, h.followedBefore))*elapsed.Seconds()/n.config.Settings.EpochInterval.Seconds()
	rates, reads, hotReads := map[uint32]float64{}, 0.0, 0.0
	for shard, count := range counts {
		h.epoch[shard], work = h.epoch[shard]+count, work+float64(count)
		if n.reads.Hot(shard) {
			hotReads += float64(count)
		} else {
			reads += float64(count)
		}
		if s := n.shards.Get(shard); s != nil && (n.reads.Hot(shard) || len(s.State().Mirrors) > 0) {
			rates[shard] = float64(count) / elapsed.Seconds()
		}
	}
	surplus, hotSurplus := n.reads.TakeSurplus()
	crowded := (len(counts) > 0 || surplus > 0) && n.config.Crowded != nil && n.config.Crowded()
	crowded = n.reads.Backlogged() || crowded
	late := slices.ContainsFunc(n.shards.All(), func(s *shard) bool {
		return s.Computing() && s.Serves() && now-tracked(s).enqueuedAt > lateAfter
	})
	n.paceFlood(pace.Sign{ReadsPerSecond: (reads + float64(surplus)) / elapsed.Seconds(), Crowded: crowded, WritersWait: late})
	// Mirrors relieve a node only of shards that make most of its work. A pace
	// may hold their reads below the node's writes.
	hotWork := hotReads + float64(hotSurplus)
	overrun := crowded && 2*hotWork > work+float64(surplus+hotSurplus) || len(h.overrun) > 0 && n.reads.Paced()
	sign := pace.HotSign{ReadsPerSecond: hotWork / elapsed.Seconds(), Cores: n.env.Cores()}
	if n.config.Busy != nil && len(rates) > 0 {
		sign.Busy = min(1, n.config.Busy())
	}
	r, before := n.session.Report(), len(h.overrun)
	r.Heat, h.overrun = nil, nil
	for _, number := range slices.Sorted(maps.Keys(rates)) {
		rate, last := rates[number], h.rates[number]
		if job := n.reads.Warm(number); job != nil {
			n.env.Go(machine.Patient, job, nil)
		}
		if last == 0 {
			continue
		}
		report := wire.Heat{Shard: number, ReadsPerSecond: uint32((rate + last) / 2), BusyPercent: uint8(100 * sign.Busy)}
		if report.Overrun = overrun && n.reads.Hot(number) && overrunShare*float64(counts[number]) >= hotReads; report.Overrun {
			h.overrun = append(h.overrun, n.shards.Get(number))
		}
		r.Heat = append(r.Heat, report)
	}
	if len(h.overrun) > before && now >= h.quietUntil {
		n.env.Log().Info("a shard's reads overrun the node", "shard", h.overrun[0].Shard(), "reads_per_s", int(rates[h.overrun[0].Shard()]))
		h.quietUntil = now + overrunLogGap
	}
	n.fillValues()
	n.makeLeaves()
	h.at, h.taken, h.rates = now, n.intake.Taken(), rates
	sign.Late = len(h.overrun) > 0 && late
	copier := wire.Peer(h.copier.Swap(0))
	sign.Copying = slices.ContainsFunc(h.overrun, func(s *shard) bool { return n.copyWaits(s, copier) }) && crowded
	h.yield.Pulse(sign, now)
	if n.meter.changed = nil; h.yield.Holds() {
		n.meter.changed = n.holdReaders
	}
	n.holdReaders()
}

// From aheadReads a second, a shard's readers ask for most of its slots within 100 ms.
const aheadReads = 15_000

// openAhead follows the computing of a batch. One of the main round is usually the cut.
func (n *Node) openAhead(batch *replica.Batch) {
	if n.schedule.Phase() != pace.Closing || batch.Version == nil || n.heat.rates[batch.Version.Shard()] < aheadReads || n.reads.Paced() {
		return
	}
	if job := n.reads.OpenAhead(batch.Version, batch.Data); job != nil {
		n.env.Go(machine.Patient, job, nil)
	}
}

// fillBusy is the share of the cores below which a node has time to fill its cache of values.
const fillBusy = 0.5

func (n *Node) fillValues() {
	if n.config.Busy == nil {
		return
	}
	if job := n.reads.Fill(func() bool { return n.config.Busy() < fillBusy }); job != nil {
		n.env.Go(machine.Patient, job, nil)
	}
}

// paceFlood sets the pace of the reads of shards that are not hot.
func (n *Node) paceFlood(s pace.Sign) {
	s.Cores, s.WritersWait = n.env.Cores(), s.WritersWait || n.allowance.Full()
	s.WritesPerSecond = n.allowance.Speed.Rate()
	if s.Many() && n.config.CPU != nil && n.config.Busy != nil { // A quiet node saves the system calls.
		s.CPU, s.Busy = n.config.CPU(), n.config.Busy()
	}
	n.reads.Pace(n.heat.flood.Pace(s, n.env.Now()))
}

// holdReaders sets the pace of hot shards' reads by the jobs that are under way.
func (n *Node) holdReaders() { n.reads.Hold(n.heat.yield.Holds(), n.heat.yield.Pace(n.meter.jobs)) }

// copyWaits reports whether a new mirror is copying s, given who last asked for a part of a shard.
// A mirror's own readers never wait for that. It sends little of a copy, and if it held them back the shard
// would seem to need still more mirrors.
func (n *Node) copyWaits(s *shard, copier wire.Peer) bool {
	if s.Mirrored() {
		return false
	}
	h := &n.heat
	if slices.Contains(s.State().Mirrors, copier) {
		h.expectCopy(n.env.Now())
	}
	return n.env.Now() < min(h.copyUntil, tracked(s).mirroredAt+maxCopyTime) && slices.ContainsFunc(s.State().Mirrors, func(id wire.Peer) bool {
		p := n.peers.Get(id)
		return p != nil && !p.Broken() && (p.Pulse.Boot == 0 || p.Lacks(s.Shard()))
	})
}
