package pace

import (
	"slices"
	"time"
)

const (
	// A node whose jobs fill fullUse of its cores for fullEpochs in a row is
	// overloaded. It then takes the writes that fill targetUse, at which the rounds
	// still finish before their seal.
	fullUse    = 0.9
	fullEpochs = 2
	targetUse  = 0.75
	// A flood cannot wait for that verdict. Once jobs have filled busyUse of an
	// epoch, the node holds no more writes than it could compute in backlogEpochs.
	busyUse       = 0.25
	backlogEpochs = 0.75
	// minWritesPerSecond are always taken.
	minWritesPerSecond = 64
	// A part in burstPart of an epoch's writes may come at once.
	burstPart = 4
	// replicas is how many nodes compute each write.
	replicas = 3
)

// A Throttle limits the writes that an overloaded node takes to those that it can
// seal in time. Otherwise it takes all.
type Throttle struct {
	interval time.Duration
	cores    int

	// These are of the time since the last seal.
	since       time.Duration
	jobs        gauge
	led, copied int // writes computed as primary, and as any replica
	refused     bool

	capacities [memoryEpochs]float64 // of past epochs, newest first
	lastUse    float64
	full       int // epochs in a row

	backlog, maxBacklog int     // writes; maxBacklog is zero without a limit
	perSecond           float64 // zero without a limit
	paidUntil           time.Duration
}

// NewThrottle returns a Throttle that has no limit yet.
func NewThrottle(interval time.Duration, cores int) *Throttle {
	return &Throttle{interval: interval, cores: cores}
}

// Running says how many jobs compute from now on.
func (t *Throttle) Running(jobs int, now time.Duration) { t.jobs.set(jobs, now) }

// Computed counts finished writes, of a shard that the node leads or of another.
func (t *Throttle) Computed(writes int, leads bool) {
	if t.copied += writes; leads {
		t.led, t.backlog = t.led+writes, max(0, t.backlog-writes)
	}
}

// SetBacklog takes a fresh count of the writes that were taken and are not yet computed.
func (t *Throttle) SetBacklog(backlog int, now time.Duration) {
	t.backlog, t.maxBacklog = backlog, 0
	if max(t.lastUse, t.busySeconds(now)/t.interval.Seconds()) >= busyUse {
		// The best of several epochs, so that one stall refuses nothing.
		perSecond := max(t.capacity(now), slices.Max(t.capacities[:]), minWritesPerSecond)
		t.maxBacklog = 1 + int(perSecond*backlogEpochs*t.interval.Seconds())
	}
}

// busySeconds returns how long the jobs since the last seal would have filled all cores.
func (t *Throttle) busySeconds(now time.Duration) float64 {
	return t.jobs.total(now).Seconds() / float64(t.cores)
}

// capacity returns the writes a second that would fill all cores, judging by those
// since the last seal. A node that is busy with others' writes has a fair share.
func (t *Throttle) capacity(now time.Duration) float64 {
	return float64(max(t.led, t.copied/replicas)) / max(t.busySeconds(now), time.Millisecond.Seconds())
}

// Sealed sets the limit for the next epoch.
func (t *Throttle) Sealed(now time.Duration) {
	elapsed := now - t.since
	if elapsed < t.interval/2 {
		return // Notices that come together say nothing of a rate.
	}
	use, capacity := t.busySeconds(now)/elapsed.Seconds(), t.capacity(now)
	if t.full++; use < fullUse {
		t.full = 0
	}
	switch limited := t.perSecond > 0; {
	case limited && (t.refused || use > targetUse):
		// The limit falls at once, and rises only after two good epochs.
		t.perSecond = max(min(capacity, t.capacities[0])*targetUse, minWritesPerSecond)
	case t.full >= fullEpochs, t.refused && use > targetUse:
		t.perSecond = max(capacity*targetUse, minWritesPerSecond)
	default:
		t.perSecond = 0
	}
	copy(t.capacities[1:], t.capacities[:])
	t.capacities[0], t.lastUse = capacity, use
	t.jobs.take(now)
	t.since, t.led, t.copied, t.refused = now, 0, 0, false
}

// Limit returns the writes a second that the node takes, or zero if it takes all.
func (t *Throttle) Limit() float64 { return t.perSecond }

// Take reports whether to take a write now.
func (t *Throttle) Take(now time.Duration) bool {
	if t.maxBacklog > 0 && t.backlog >= t.maxBacklog || t.perSecond > 0 && t.paidUntil > now+t.interval/burstPart {
		t.refused = true
		return false
	}
	if t.backlog++; t.perSecond > 0 {
		t.paidUntil = max(t.paidUntil, now) + time.Duration(float64(time.Second)/t.perSecond)
	}
	return true
}
