package node

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file tells the sealers of much-read shards between the reports of each
// epoch, so that mirrors come at once.

// hotReadsPerSecond is the rate from which a shard's reads are told at each pulse,
// even if it has no mirrors.
const hotReadsPerSecond = 250

// overrunLogGap is the least time between two lines about an overrun.
const overrunLogGap = 10 * time.Second

// maxCopyPause is the longest that an overrun member's reads give way after a sign of a
// copy: the grant of mirrors, or a request from one. Replies may queue for seconds.
const maxCopyPause = 6 * time.Second

// heat is the node's traffic at the last pulse.
type heat struct {
	at     time.Duration
	writes uint64             // taken since then
	epoch  map[uint32]uint64  // reads by shard since the last report of health
	rates  map[uint32]float64 // reads a second of the shards that were hot

	// The writes that came in batches, in this epoch and the last. They come in bursts.
	followed, followedBefore uint64

	quietUntil time.Duration // when an overrun may next be logged

	rationed   *shard
	computedAt time.Duration // the last pulse at which no rationed shard had batches to compute
	copier     atomic.Uint32 // a node that has asked for a part of a shard since
	yieldUntil time.Duration
}

// takeEpoch returns the reads of each shard since the last call.
func (h *heat) takeEpoch() (reads map[uint32]uint64) {
	reads, h.epoch = h.epoch, nil
	h.followed, h.followedBefore = 0, h.followed
	return reads
}

// reportHeat reports the shards that have been hot for two pulses in a row, and
// rations the reads of one that overruns the node.
func (n *Node) reportHeat() {
	h, now := &n.heat, n.env.Now()
	counts, seconds := n.reads.TakeReadCounts(), (now - h.at).Seconds()
	if h.epoch == nil {
		h.epoch = map[uint32]uint64{}
	}
	var total uint64
	rates := map[uint32]float64{}
	for shard, count := range counts {
		h.epoch[shard], total = h.epoch[shard]+count, total+count
		s := n.shards[shard]
		if rate := float64(count) / seconds; rate >= hotReadsPerSecond || s != nil && (s == h.rationed || len(s.State().Mirrors) > 0) {
			rates[shard] = rate
		}
	}
	r := &n.session.report
	r.Heat = nil
	var overrun *shard
	if now < h.yieldUntil {
		overrun = h.rationed // Even if it has answered no read in this pulse.
	}
	if len(rates) > 0 {
		crowded := n.config.Crowded != nil && n.config.Crowded()
		queued, busy := n.reads.Queued(), 0.0
		if n.config.Busy != nil {
			busy = min(1, n.config.Busy())
		}
		writes := h.writes + uint64(float64(max(h.followed, h.followedBefore))*seconds/n.config.Settings.EpochInterval.Seconds())
		for _, s := range n.ordered {
			rate, before := rates[s.Shard()], h.rates[s.Shard()]
			if rate == 0 || before == 0 {
				continue
			}
			// Mirrors relieve a node only of a shard that makes most of its work. A
			// short ration may hold its reads below the node's writes.
			most := 2*counts[s.Shard()] > total+writes && rate >= hotReadsPerSecond
			if crowded && most || queued && s == h.rationed {
				overrun = s
			}
			r.Heat = append(r.Heat, wire.Heat{
				Shard: s.Shard(), ReadsPerSecond: uint32((rate + before) / 2), Overrun: overrun == s, BusyPercent: uint8(100 * busy),
			})
		}
	}
	if overrun != nil && overrun != h.rationed && now >= h.quietUntil {
		n.env.Log().Info("a shard's reads overrun the node", "shard", overrun.Shard(), "reads_per_s", int(rates[overrun.Shard()]))
		h.quietUntil = now + overrunLogGap
	}
	h.at, h.writes, h.rates = now, 0, rates
	n.ration(overrun)
}

// expectCopy has the reads of a shard that was overrun give way to its first mirrors.
// Their handshakes would otherwise wait behind the readers.
func (n *Node) expectCopy(s *shard) {
	n.heat.yieldUntil = n.env.Now() + maxCopyPause
	n.ration(s)
}

// ration has the reads of s take turns, and leave most of the time to a copy for a
// new mirror or to batches that wait. Nil ends that.
func (n *Node) ration(s *shard) {
	h := &n.heat
	h.rationed = s
	copier, now := wire.Peer(h.copier.Swap(0)), n.env.Now()
	if s == nil || s.Head() == nil || s.Head().Version != nil {
		h.computedAt = now
	}
	if s == nil {
		n.reads.EndRation()
		return
	}
	// No seal waits for a mirror, and its readers take the epoch before meanwhile.
	patience := pulseInterval * 3 / 2
	if n.mirrors(s) {
		patience = max(patience, n.config.Settings.EpochInterval/2)
	}
	if slices.Contains(s.State().Mirrors, copier) {
		h.yieldUntil = now + maxCopyPause
	}
	if !slices.ContainsFunc(s.State().Mirrors, func(id wire.Peer) bool { return n.copies(id, s) }) {
		h.yieldUntil = 0
	}
	n.reads.SetRation(s.Shard(), n.env.Cores(), now-h.computedAt > patience || now < h.yieldUntil)
}

// copies reports whether a mirror is connected, and has not said that it holds s.
func (n *Node) copies(mirror wire.Peer, s *shard) bool {
	p := n.peers.byID[mirror]
	return p != nil && !p.broken && (p.pulse.Boot == 0 || p.lacks(s.Shard()))
}
