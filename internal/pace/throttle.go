package pace

import "time"

const (
	// A node whose jobs fill fullUse of its cores for fullEpochs in a row is
	// overloaded. It then takes the writes that fill targetUse, at which the rounds
	// still finish before their seal.
	fullUse    = 0.9
	fullEpochs = 2
	targetUse  = 0.75
	// maxGrowth bounds the rise of the rate in one epoch.
	maxGrowth = 4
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

	full      int     // epochs in a row
	perSecond float64 // zero without a limit
	paidUntil time.Duration
}

// NewThrottle returns a Throttle that has no limit yet.
func NewThrottle(interval time.Duration, cores int) *Throttle {
	return &Throttle{interval: interval, cores: cores}
}

// Running says how many jobs compute new writes from now on.
func (t *Throttle) Running(jobs int, now time.Duration) { t.jobs.set(jobs, now) }

// Computed counts finished writes, of a shard that the node leads or of another.
func (t *Throttle) Computed(writes int, leads bool) {
	if t.copied += writes; leads {
		t.led += writes
	}
}

// Sealed sets the limit for the next epoch.
func (t *Throttle) Sealed(now time.Duration) {
	elapsed := now - t.since
	if elapsed < t.interval/2 {
		return // Notices that come together say nothing of a rate.
	}
	use := t.jobs.take(now).Seconds() / elapsed.Seconds() / float64(t.cores)
	if t.full++; use < fullUse {
		t.full = 0
	}
	switch limited := t.perSecond > 0; {
	case t.full >= fullEpochs, limited && use > targetUse:
		// A node that is busy with others' writes keeps a fair share for its own.
		done := float64(max(t.led, t.copied/replicas)) / elapsed.Seconds()
		t.perSecond = max(done*targetUse/use, minWritesPerSecond)
	case t.refused:
		t.perSecond *= min(targetUse/use, maxGrowth)
	default:
		t.perSecond = 0
	}
	t.since, t.led, t.copied, t.refused = now, 0, 0, false
}

// Limit returns the writes a second that the node takes, or zero if it takes all.
func (t *Throttle) Limit() float64 { return t.perSecond }

// Take reports whether to take a write now.
func (t *Throttle) Take(now time.Duration) bool {
	if t.perSecond == 0 {
		return true
	}
	if t.paidUntil > now+t.interval/burstPart {
		t.refused = true
		return false
	}
	t.paidUntil = max(t.paidUntil, now) + time.Duration(float64(time.Second)/t.perSecond)
	return true
}
