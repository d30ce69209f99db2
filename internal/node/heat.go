package node

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file tells the sealers of hot shards between the reports of each epoch, so
// that mirrors come at once, and has their readers give way to the node's own work.

// overrunLogGap is the least time between two lines about an overrun.
const overrunLogGap = 10 * time.Second

// maxCopyPause is the longest that reads give way after a sign of a copy: the grant
// of mirrors, or a request from one. Replies may queue for seconds.
const maxCopyPause = 6 * time.Second

// heat is the node's traffic at the last pulse.
type heat struct {
	at     time.Duration
	writes uint64             // taken since then
	epoch  map[uint32]uint64  // reads by shard since the last report of health
	rates  map[uint32]float64 // reads a second of the shards that are hot or have mirrors

	// The writes that came in batches, in this epoch and the last. They come in bursts.
	followed, followedBefore uint64

	flood      pace.Flood
	overrun    *shard
	quietUntil time.Duration // when an overrun may next be logged

	computedSeq uint64        // of the overrun shard,
	computedAt  time.Duration // and the last pulse at which it had advanced or had no batch left
	copier      atomic.Uint32 // a node that has asked for a part of a shard since
	copyUntil   time.Duration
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
// paces the readers of one that keeps the node from its work.
func (n *Node) reportHeat() {
	h, now := &n.heat, n.env.Now()
	elapsed := max(now-h.at, time.Millisecond)
	counts := n.reads.TakeReadCounts(elapsed)
	if h.epoch == nil {
		h.epoch = map[uint32]uint64{}
	}
	work := float64(h.writes) + float64(max(h.followed, h.followedBefore))*elapsed.Seconds()/n.config.Settings.EpochInterval.Seconds()
	rates, reads := map[uint32]float64{}, 0.0
	for shard, count := range counts {
		h.epoch[shard], work = h.epoch[shard]+count, work+float64(count)
		if !n.reads.Hot(shard) {
			reads += float64(count)
		}
		if s := n.shards[shard]; s != nil && (n.reads.Hot(shard) || len(s.State().Mirrors) > 0) {
			rates[shard] = float64(count) / elapsed.Seconds()
		}
	}
	crowded := len(counts) > 0 && n.config.Crowded != nil && n.config.Crowded()
	n.reads.Pace(h.flood.Pace(pace.Sign{
		ReadsPerSecond: reads / elapsed.Seconds(), Cores: n.env.Cores(), Crowded: crowded, WindowFull: n.writes.full(),
	}, now))
	r, before := &n.session.report, h.overrun
	r.Heat, h.overrun = nil, nil
	for _, number := range slices.Sorted(maps.Keys(rates)) {
		s, rate, last := n.shards[number], rates[number], h.rates[number]
		if job := n.reads.Warm(number); job != nil {
			n.env.Go(machine.Patient, job, nil)
		}
		if last == 0 {
			continue
		}
		// Mirrors relieve a node only of a shard that makes most of its work. A
		// pace may hold its reads below the node's writes.
		if crowded && n.reads.Hot(number) && 2*float64(counts[number]) > work || s == before && n.reads.Paced() {
			h.overrun = s
		}
		report := wire.Heat{Shard: number, ReadsPerSecond: uint32((rate + last) / 2), Overrun: h.overrun == s}
		if n.config.Busy != nil {
			report.BusyPercent = uint8(100 * min(1, n.config.Busy()))
		}
		r.Heat = append(r.Heat, report)
	}
	if h.overrun != nil && h.overrun != before && now >= h.quietUntil {
		n.env.Log().Info("a shard's reads overrun the node", "shard", h.overrun.Shard(), "reads_per_s", int(rates[h.overrun.Shard()]))
		h.quietUntil = now + overrunLogGap
	}
	h.at, h.writes, h.rates = now, 0, rates
	late, copying := n.batchesWait(h.overrun), n.copyWaits(h.overrun)
	n.reads.Yield(late || crowded && copying)
}

// batchesWait reports whether s, unless it is nil, has had batches to compute for
// too long without finishing one. It is called at each pulse.
func (n *Node) batchesWait(s *shard) bool {
	h, now := &n.heat, n.env.Now()
	if s == nil || !s.ready() {
		h.computedAt = now
		return false
	}
	if computed, left := s.Uncomputed(); len(left) == 0 || computed.Seq != h.computedSeq {
		if h.computedAt = now; computed != nil {
			h.computedSeq = computed.Seq
		}
	}
	// No seal waits for a mirror, and its readers take the epoch before meanwhile.
	patience := pulseInterval * 3 / 2
	if n.mirrors(s) {
		patience = max(patience, n.config.Settings.EpochInterval/2)
	}
	return now-h.computedAt > patience
}

// copyWaits reports whether a new mirror is copying s, unless that is nil. It is
// called at each pulse.
func (n *Node) copyWaits(s *shard) bool {
	h, copier := &n.heat, wire.Peer(n.heat.copier.Swap(0))
	if s == nil {
		return false
	}
	if slices.Contains(s.State().Mirrors, copier) {
		h.expectCopy(n.env.Now())
	}
	return n.env.Now() < h.copyUntil && slices.ContainsFunc(s.State().Mirrors, func(id wire.Peer) bool {
		p := n.peers.byID[id]
		return p != nil && !p.broken && (p.pulse.Boot == 0 || p.lacks(s.Shard()))
	})
}
