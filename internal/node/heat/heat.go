// Package heat tells the sealers of hot shards between the reports of each epoch, so
// that mirrors come at once, and has their readers give way to the node's own work.
//
// A [Gauge] belongs to the node's loop, but for the method that says otherwise.
package heat

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/cores"
	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/node/peers"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/session"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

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

// Reads is the read path, as far as it is measured and paced from here. See reads.Service.
type Reads interface {
	TakeReadCounts(elapsed time.Duration) map[uint32]uint64
	TakeSurplus() (surplus, hotSurplus uint64)
	Hot(shard uint32) bool
	Backlogged() bool
	Paced() bool

	Pace(perSecond float64)
	HoldBack(holds bool, perSecond float64)
	// These return a job, or nil.
	Warm(shard uint32) func()
	Fill(idle func() bool) func()
	OpenAhead(v *store.Version, data commitment.Point) func()
}

// Config describes a Gauge.
type Config struct {
	Meter     *cores.Meter
	Session   *session.Session
	Shards    *shards.Table
	Peers     *peers.Set
	Reads     Reads
	Allowance *pace.Allowance
	// Outlasts reports whether the computing of some shard has taken longer than that, with its wait.
	Outlasts func(time.Duration) bool
	// These are as in node.Config, and may be nil.
	Crowded func() bool
	Busy    func() float64
	CPU     func() pace.CPU
}

// A Gauge has the node's traffic at the last pulse.
type Gauge struct {
	env       *cores.Meter
	session   *session.Session
	shards    *shards.Table
	peers     *peers.Set
	reads     Reads
	allowance *pace.Allowance
	outlasts  func(time.Duration) bool
	crowded   func() bool
	busy      func() float64
	cpu       func() pace.CPU

	at    time.Duration
	taken uint64             // the writes that the node had taken by then
	epoch map[uint32]uint64  // reads by shard since the last report of health
	rates map[uint32]float64 // reads a second of the shards that are hot or have mirrors

	// The writes that came in batches, in this epoch and the last. They come in bursts.
	followed, followedBefore uint64

	flood      pace.Flood
	yield      pace.Yield
	overrun    []*shards.Shard
	quietUntil time.Duration // when an overrun may next be logged

	copier    atomic.Uint32 // a node that has asked for a part of a shard since the last pulse
	copyUntil time.Duration
}

// mirroredAt is when a shard last gained a mirror.
var mirroredAt = shards.NewLocal[time.Duration]()

// New returns the Gauge of a node that nobody has read.
func New(c Config) *Gauge {
	return &Gauge{
		env: c.Meter, session: c.Session, shards: c.Shards, peers: c.Peers, reads: c.Reads, allowance: c.Allowance,
		outlasts: c.Outlasts, crowded: c.Crowded, busy: c.Busy, cpu: c.CPU,
	}
}

// Overrun reports whether the readers of some shard kept the node from its work at the last pulse.
func (h *Gauge) Overrun() bool { return len(h.overrun) > 0 }

// Follow counts writes that have come in another primary's batch.
func (h *Gauge) Follow(writes int) { h.followed += uint64(writes) }

// Followed returns how many did in the last epoch.
func (h *Gauge) Followed() uint64 { return h.followedBefore }

// Unmeasured returns how many of all the writes that the node has taken came after the last measurement.
func (h *Gauge) Unmeasured(taken uint64) uint64 { return taken - h.taken }

// Mirrored tells that s has gained a mirror.
func (h *Gauge) Mirrored(s *shards.Shard) { *mirroredAt(s) = h.env.Now() }

// AskedForCopy tells that a node has asked for a part of a shard. Any goroutine may call it.
func (h *Gauge) AskedForCopy(from wire.Peer) { h.copier.Store(uint32(from)) }

// TakeEpoch returns the reads of each shard since the last call.
func (h *Gauge) TakeEpoch() (reads map[uint32]uint64) {
	reads, h.epoch = h.epoch, nil
	h.followed, h.followedBefore = 0, h.followed
	return reads
}

// ExpectCopy notes a sign that mirrors are copying a shard.
func (h *Gauge) ExpectCopy() { h.copyUntil = h.env.Now() + maxCopyPause }

// Pulse reports the shards that have been hot for two pulses in a row, and
// paces their readers if those keep the node from its work.
// It is given the writes that the node has taken in all, and reports whether it was time to measure.
func (h *Gauge) Pulse(taken uint64) (measured bool) {
	now := h.env.Now()
	elapsed := now - h.at
	if elapsed < peers.PulseInterval-peers.MaxPulseShift {
		return false // An early pulse may fall between two bursts of reads, and would take the flood to be over.
	}
	counts := h.reads.TakeReadCounts(elapsed)
	if h.epoch == nil {
		h.epoch = map[uint32]uint64{}
	}
	work := float64(taken-h.taken) + float64(max(h.followed, h.followedBefore))*elapsed.Seconds()/h.session.Interval().Seconds()
	rates, reads, hotReads := map[uint32]float64{}, 0.0, 0.0
	for shard, count := range counts {
		h.epoch[shard], work = h.epoch[shard]+count, work+float64(count)
		if h.reads.Hot(shard) {
			hotReads += float64(count)
		} else {
			reads += float64(count)
		}
		if s := h.shards.Get(shard); s != nil && (h.reads.Hot(shard) || len(s.State().Mirrors) > 0) {
			rates[shard] = float64(count) / elapsed.Seconds()
		}
	}
	surplus, hotSurplus := h.reads.TakeSurplus()
	crowded := (len(counts) > 0 || surplus > 0) && h.crowded != nil && h.crowded()
	crowded = h.reads.Backlogged() || crowded
	late := h.outlasts(lateAfter)
	h.paceFlood(pace.Sign{ReadsPerSecond: (reads + float64(surplus)) / elapsed.Seconds(), Crowded: crowded, WritersWait: late})
	// Mirrors relieve a node only of shards that make most of its work. A pace
	// may hold their reads below the node's writes.
	hotWork := hotReads + float64(hotSurplus)
	overrun := crowded && 2*hotWork > work+float64(surplus+hotSurplus) || len(h.overrun) > 0 && h.reads.Paced()
	sign := pace.HotSign{ReadsPerSecond: hotWork / elapsed.Seconds(), Cores: h.env.Cores()}
	if h.busy != nil && len(rates) > 0 {
		sign.Busy = min(1, h.busy())
	}
	r, before := h.session.Report(), len(h.overrun)
	r.Heat, h.overrun = nil, nil
	for _, number := range slices.Sorted(maps.Keys(rates)) {
		rate, last := rates[number], h.rates[number]
		if job := h.reads.Warm(number); job != nil {
			h.env.Go(machine.Patient, job, nil)
		}
		if last == 0 {
			continue
		}
		report := wire.Heat{Shard: number, ReadsPerSecond: uint32((rate + last) / 2), BusyPercent: uint8(100 * sign.Busy)}
		if report.Overrun = overrun && h.reads.Hot(number) && overrunShare*float64(counts[number]) >= hotReads; report.Overrun {
			h.overrun = append(h.overrun, h.shards.Get(number))
		}
		r.Heat = append(r.Heat, report)
	}
	if len(h.overrun) > before && now >= h.quietUntil {
		h.env.Log().Info("a shard's reads overrun the node", "shard", h.overrun[0].Shard(), "reads_per_s", int(rates[h.overrun[0].Shard()]))
		h.quietUntil = now + overrunLogGap
	}
	h.fillValues()
	h.at, h.taken, h.rates = now, taken, rates
	sign.Late = len(h.overrun) > 0 && late
	copier := wire.Peer(h.copier.Swap(0))
	sign.Copying = slices.ContainsFunc(h.overrun, func(s *shards.Shard) bool { return h.copyWaits(s, copier) }) && crowded
	h.yield.Pulse(sign, now)
	if h.env.OnChange(nil); h.yield.Holds() {
		h.env.OnChange(h.paceReaders)
	}
	h.paceReaders()
	return true
}

// From aheadReads a second, a shard's readers ask for most of its slots within 100 ms.
const aheadReads = 15_000

// OpenAhead follows the computing of a batch that is likely to be the next cut.
func (h *Gauge) OpenAhead(batch *replica.Batch) {
	if batch.Version == nil || h.rates[batch.Version.Shard()] < aheadReads || h.reads.Paced() {
		return
	}
	if job := h.reads.OpenAhead(batch.Version, batch.Data); job != nil {
		h.env.Go(machine.Patient, job, nil)
	}
}

// fillBusy is the share of the cores below which a node has time to fill its cache of values.
const fillBusy = 0.5

func (h *Gauge) fillValues() {
	if h.busy == nil {
		return
	}
	if job := h.reads.Fill(func() bool { return h.busy() < fillBusy }); job != nil {
		h.env.Go(machine.Patient, job, nil)
	}
}

// paceFlood sets the pace of the reads of shards that are not hot.
func (h *Gauge) paceFlood(s pace.Sign) {
	s.Cores, s.WritersWait = h.env.Cores(), s.WritersWait || h.allowance.Full()
	s.WritesPerSecond = h.allowance.Speed.Rate()
	if s.Many() && h.cpu != nil && h.busy != nil { // A quiet node saves the system calls.
		s.CPU, s.Busy = h.cpu(), h.busy()
	}
	h.reads.Pace(h.flood.Pace(s, h.env.Now()))
}

// paceReaders sets the pace of hot shards' reads by the jobs that are under way.
func (h *Gauge) paceReaders() { h.reads.HoldBack(h.yield.Holds(), h.yield.Pace(h.env.Jobs())) }

// copyWaits reports whether a new mirror is copying s, given who last asked for a part of a shard.
// A mirror's own readers never wait for that. It sends little of a copy, and if it held them back the shard
// would seem to need still more mirrors.
func (h *Gauge) copyWaits(s *shards.Shard, copier wire.Peer) bool {
	if s.Mirrored() {
		return false
	}
	if slices.Contains(s.State().Mirrors, copier) {
		h.ExpectCopy()
	}
	return h.env.Now() < min(h.copyUntil, *mirroredAt(s)+maxCopyTime) && slices.ContainsFunc(s.State().Mirrors, func(id wire.Peer) bool {
		p := h.peers.Get(id)
		return p != nil && !p.Broken() && (p.Pulse.Boot == 0 || p.Lacks(s.Shard()))
	})
}
