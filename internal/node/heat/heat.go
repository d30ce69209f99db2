// Package heat tells the sealers of hot shards between the reports of each epoch, so
// that caches come at once.
//
// A [Gauge] belongs to the node's loop.
package heat

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/peers"
	"github.com/shardroot/shardroot/internal/node/session"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// overrunLogGap is the least time between two lines about an overrun.
const overrunLogGap = 10 * time.Second

const (
	// Hot shards overrun a crowded node if their reads are overrunWork of its work. That goes by time, since
	// a read of a cold page costs as much as five writes. Reads that are held back keep a little more.
	overrunWork = 0.2
	// While senders wait for the node, it has too much to do in any case. A shard must then have pressedReads a second for each core.
	// So must the shards that it caches, together and at any time, since their reads are cheap.
	pressedReads = 1000
	// A shard has a part in that with one in overrunShare of the hot shards' reads.
	overrunShare = 8
	// It must also have had floodReads without cooling, which is more than its usual readers send at once after a stall.
	// A node that starts has kept them waiting for all their patience, and meets that backlog until backlogTime after its checks.
	floodReads, startingFloodReads = 256, 2048
	backlogTime                    = 10 * time.Second
	// A shard with suddenReads a second for each core, and suddenFactor times its mean over about usualTime, has a flood.
	// Its usual readers could not have saved up so many, so it need not outdo the node's writes. That takes watchTime to tell.
	suddenReads, suddenFactor = 300, 32
	usualTime, watchTime      = 64 * time.Second, 4 * time.Second
	// The node must lead coolPerHot shards for each hot one, or all the readers may have surged together.
	coolPerHot = 3
)

// Reads is the read path, as far as it is measured from here. See reads.Service.
type Reads interface {
	TakeReadCounts(elapsed time.Duration) map[uint32]uint64
	Hot(shard uint32) bool
	KeepHot(keep bool)
	TakeRefusing(shard uint32) bool
	// These return a job, or nil.
	Warm(shard uint32) func()
	Fill(idle func() bool) func()
	OpenAhead(v *store.Version, data commitment.Point) func()
}

// Config describes a Gauge.
type Config struct {
	Env     machine.Env
	Session *session.Session
	Shards  *shards.Table
	Reads   Reads
	// These are as in node.Config, and may be nil.
	Crowded func() (held bool, share float64)
	Busy    func() float64
	// Starting reports whether the node has yet to check some of its shards.
	Starting func() bool
	// Pressed reports whether more writes are offered than the node takes.
	Pressed func() bool
}

// A Gauge has the node's traffic at the last pulse.
type Gauge struct {
	env      machine.Env
	session  *session.Session
	shards   *shards.Table
	reads    Reads
	crowded  func() (held bool, share float64)
	busy     func() float64
	starting func() bool
	pressed  func() bool

	at    time.Duration
	taken uint64             // the writes that the node had taken by then
	epoch map[uint32]uint64  // reads by shard since the last report of health
	rates map[uint32]float64 // reads a second of the shards that are hot or have caches
	runs  map[uint32]uint64  // the reads of each since it has been so
	usual map[uint32]float64 // the mean rates of the shards that are read
	// watched is for how long those have been measured.
	watched time.Duration

	ahead map[uint32]*ahead // of the shards whose slots are being opened

	held           bool // reads were held back before the last pulse
	overrun        []uint32
	looksLeft      int // at a surge
	lookAt, heedAt time.Duration
	backlogUntil   time.Duration
	quietUntil     time.Duration // when an overrun may next be logged
}

// New returns the Gauge of a node that nobody has read.
func New(c Config) *Gauge {
	return &Gauge{env: c.Env, session: c.Session, shards: c.Shards, reads: c.Reads, crowded: c.Crowded, busy: c.Busy, starting: c.Starting, pressed: c.Pressed, ahead: map[uint32]*ahead{}, usual: map[uint32]float64{}}
}

// Held reports whether readers had lately been held back at the last pulse.
func (h *Gauge) Held() bool { return h.held }

// Overrun reports whether the readers of some shard kept the node from its work at the last pulse.
func (h *Gauge) Overrun() bool { return len(h.overrun) > 0 }

// Any reports whether some shard was much read at the last pulse.
func (h *Gauge) Any() bool { return len(h.rates) > 0 }

// Unmeasured returns how many of all the writes that the node has taken came after the last measurement.
func (h *Gauge) Unmeasured(taken uint64) uint64 { return taken - h.taken }

// TakeEpoch returns the reads of each shard since the last call.
func (h *Gauge) TakeEpoch() (reads map[uint32]uint64) {
	reads, h.epoch = h.epoch, nil
	return reads
}

// A surge is measured at once, and then up to surgeLooks times more, surgeGap apart, while a hot shard has no caches.
// The next is heeded after surgeRest.
const surgeLooks, surgeGap, surgeRest = 12, 80 * time.Millisecond, time.Second

// Surge tells that some shard has begun to be read much. Pulses may be seconds apart.
func (h *Gauge) Surge() {
	if now := h.env.Now(); now >= h.heedAt {
		h.heedAt, h.looksLeft, h.lookAt = now+surgeRest, 1+surgeLooks, now
	}
}

// Due returns when Tick is next needed.
func (h *Gauge) Due() time.Duration {
	if h.looksLeft == 0 {
		return math.MaxInt64
	}
	return h.lookAt
}

// Tick measures a surge. It is given the writes that the node has taken in all.
func (h *Gauge) Tick(taken uint64) {
	if now := h.env.Now(); now >= h.Due() {
		if h.looksLeft, h.lookAt = h.looksLeft-1, now+surgeGap; now > h.at {
			h.measure(taken)
		}
		if h.looksLeft < surgeLooks && !slices.ContainsFunc(slices.Collect(maps.Keys(h.rates)), h.lacksCaches) {
			h.looksLeft = 0
		}
	}
}

func (h *Gauge) lacksCaches(shard uint32) bool {
	s := h.shards.Get(shard)
	return s != nil && len(s.State().Caches) == 0
}

// Pulse is given the same, and reports whether it was time to measure.
func (h *Gauge) Pulse(taken uint64) (measured bool) {
	// An early pulse may fall between two bursts of reads, and would take the flood to be over.
	if measured = h.env.Now()-h.at >= peers.PulseInterval-peers.MaxPulseShift; measured {
		h.watched += min(h.env.Now()-h.at, watchTime)
		h.measure(taken)
	}
	return measured
}

// measure reports the shards that have been hot twice in a row, or once while a surge is measured.
func (h *Gauge) measure(taken uint64) {
	now := h.env.Now()
	elapsed := now - h.at
	counts := h.reads.TakeReadCounts(elapsed)
	if h.epoch == nil {
		h.epoch = map[uint32]uint64{}
	}
	rates, runs, allReads, hotReads, cachedReads := map[uint32]float64{}, map[uint32]uint64{}, 0.0, 0.0, 0.0
	for shard, count := range counts {
		h.epoch[shard], allReads = h.epoch[shard]+count, allReads+float64(count)
		if h.reads.Hot(shard) {
			hotReads += float64(count)
		}
		s := h.shards.Get(shard)
		if s == nil {
			cachedReads += float64(count)
		}
		if h.reads.Hot(shard) || s != nil && len(s.State().Caches) > 0 {
			rates[shard], runs[shard] = float64(count)/elapsed.Seconds(), h.runs[shard]+count
		}
	}
	var share float64
	if h.crowded != nil {
		h.held, share = h.crowded()
	}
	// Caches relieve a node only of shards that make much of its work.
	// A node that its host starves seems crowded by a few reads, so they must also be half as many as the writes that it takes.
	overruns := func(reads float64, sudden bool) bool {
		return share*reads > overrunWork*allReads && (sudden || 2*reads > float64(taken-h.taken))
	}
	busy, flood := 0.0, uint64(floodReads)
	if h.starting() {
		h.backlogUntil = now + backlogTime
	}
	if now < h.backlogUntil {
		flood = startingFloodReads
	}
	if h.busy != nil && len(rates) > 0 {
		busy = min(1, h.busy())
	}
	r, before := h.session.Report(), h.overrun
	r.Heat, h.overrun = nil, nil
	for _, number := range slices.Sorted(maps.Keys(rates)) {
		rate, last := rates[number], h.rates[number]
		h.warm(number)
		if last == 0 && (h.looksLeft == surgeLooks || now >= h.heedAt) {
			continue
		}
		report := wire.Heat{Shard: number, ReadsPerSecond: uint32(max(rate, (rate+last)/2)), BusyPercent: uint8(100 * busy), Refusing: h.reads.TakeRefusing(number)}
		// The reads that the node serves as a cache do not make one of its own shards the culprit.
		sudden := h.isSudden(number, rate)
		overrun := overruns(hotReads, sudden) || len(before) > 0 && h.held
		culprit := cachedReads == 0 || overruns(hotReads-cachedReads, sudden) || slices.Contains(before, number)
		if h.shards.Get(number) == nil {
			culprit = cachedReads >= pressedReads*float64(h.env.Cores())*elapsed.Seconds()
		}
		culprit = culprit && (sudden || !h.pressed() || rate >= pressedReads*float64(h.env.Cores()))
		if report.Overrun = overrun && culprit && runs[number] >= flood && h.reads.Hot(number) && overrunShare*float64(counts[number]) >= hotReads; report.Overrun {
			h.overrun = append(h.overrun, number)
		}
		r.Heat = append(r.Heat, report)
	}
	if len(h.overrun) > len(before) && now >= h.quietUntil {
		h.env.Log().Info("a shard's reads overrun the node", "shard", h.overrun[0], "reads_per_s", int(rates[h.overrun[0]]))
		h.quietUntil = now + overrunLogGap
	}
	h.fillValues()
	h.noteUsual(counts, elapsed)
	h.at, h.taken, h.rates, h.runs = now, taken, rates, runs
	h.reads.KeepHot(h.held && len(h.overrun) > 0)
}

// isSudden reports whether a shard that the node leads is read far more than it has been, and most of the others are not.
func (h *Gauge) isSudden(shard uint32, rate float64) bool {
	if s := h.shards.Get(shard); s == nil || !s.Leads() || h.watched < watchTime || rate < max(suddenReads*float64(h.env.Cores()), suddenFactor*h.usual[shard]) {
		return false
	}
	hot, cool := 0, 0
	for _, s := range h.shards.Routes() {
		if s.Leads() && h.reads.Hot(s.State().Shard) {
			hot++
		} else if s.Leads() {
			cool++
		}
	}
	return cool >= coolPerHot*hot
}

func (h *Gauge) noteUsual(counts map[uint32]uint64, elapsed time.Duration) {
	kept := math.Exp(-elapsed.Seconds() / usualTime.Seconds())
	for shard := range h.usual {
		if h.usual[shard] *= kept; h.usual[shard] < 1/usualTime.Seconds() {
			delete(h.usual, shard)
		}
	}
	for shard, count := range counts {
		h.usual[shard] += float64(count) / max(elapsed, usualTime).Seconds()
	}
}

// warm has the values of a hot shard fetched, unless its caches are to serve them.
func (h *Gauge) warm(shard uint32) {
	if s := h.shards.Get(shard); s == nil || wire.SparesMembers(len(s.State().Caches), len(s.State().Members)) {
		return
	}
	if job := h.reads.Warm(shard); job != nil {
		h.env.Go(machine.Upkeep, job, nil)
	}
}

// fillBusy is the share of the cores below which a node has time to fill its cache of values.
const fillBusy = 0.5

func (h *Gauge) fillValues() {
	if h.busy == nil {
		return
	}
	if job := h.reads.Fill(func() bool { return h.busy() < fillBusy }); job != nil {
		h.env.Go(machine.Upkeep, job, nil)
	}
}
