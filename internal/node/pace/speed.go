package pace

import (
	"time"
)

const (
	// assumedWriteCost is a core's time for a write and for following two others, and
	// assumedWriteBytes its size. They weigh as much as priorWrites for each core, so they
	// decide while a node is nearly idle, when fixed costs hide what a write costs.
	assumedWriteCost  = 200 * time.Microsecond
	assumedWriteBytes = 256
	priorWrites       = 128
	// replicas is how many nodes compute each write.
	replicas = 3
	// Measurements fade by one part in fadeSteps, so many times an epoch.
	fadeSteps = 8
	// The window is aheadPercent of an epoch's work. That covers a write's wait for its
	// batch, the batch's way through two replicas, and the refund's way back.
	aheadPercent = 55
	// The window grows by growthPercent of what is finished in good time. With all of it, a link would
	// queue an epoch's writes, which is just where they count as late, and the window would collapse.
	growthPercent = 75
	// What is finished within promptPercent of an epoch has met no such queue, and adds promptGrowthPercent. Writes gather for half a
	// beat before a round, so with less a short delay would keep them from it (journal/peak.md).
	promptPercent, promptGrowthPercent = 25, 110
	// A write is in time if it is finished within timelyPercent of an epoch from its batch's close. While light senders share batches with heavy ones,
	// each window of writes that are not takes narrowStep off the window, up to mostNarrowing. One that are gives widenStep back.
	timelyPercent, narrowStep, widenStep, mostNarrowing = 30, 0.25, 0.03, 0.55
)

// A Speed is how fast a node has got through writes in about the last epoch. Jobs are timed
// by the clock, so whatever else takes the cores, or a disk that they wait for, lowers it.
type Speed struct {
	interval time.Duration
	cores    float64

	jobs                       int
	changedAt, busyAt, fadedAt time.Duration

	// These are fading sums.
	busySeconds       float64 // of one core
	led, copied       float64 // writes computed as primary, and as any replica
	taken, takenBytes float64
	finishedBytes     float64

	unfinishedBytes int64 // what takes up the window

	guarding  bool
	narrowing float64
}

// NewSpeed returns the Speed of a node that has computed nothing yet.
func NewSpeed(interval time.Duration, cores int) *Speed {
	return &Speed{interval: interval, cores: float64(cores), taken: 1, takenBytes: assumedWriteBytes}
}

// Took counts a write that the node has taken.
func (s *Speed) Took(bytes int) {
	s.taken, s.takenBytes = s.taken+1, s.takenBytes+float64(bytes)
}

// Running says how many jobs compute from now on.
func (s *Speed) Running(jobs int, now time.Duration) {
	s.busySeconds += float64(s.jobs) * (now - s.changedAt).Seconds()
	if s.jobs > 0 {
		s.busyAt = now
	} else if now-s.busyAt >= s.interval { // A stall would otherwise narrow the window for several idle epochs.
		s.busySeconds, s.led, s.copied = 0, 0, 0
	}
	s.jobs, s.changedAt = jobs, now
	for step := s.interval / fadeSteps; now-s.fadedAt >= step; s.fadedAt += step {
		fade(&s.busySeconds, &s.led, &s.copied)
		if s.finishedBytes > 0 {
			fade(&s.finishedBytes)
		} else { // Late refunds are far apart, and the window must not have grown back by the next.
			s.finishedBytes -= s.finishedBytes * min(1, step.Seconds()/HopelessLag.Seconds())
		}
		if s.taken >= 2 {
			fade(&s.taken, &s.takenBytes)
		}
	}
}

func fade(sums ...*float64) {
	for _, sum := range sums {
		*sum -= *sum / fadeSteps
	}
}

// Computed counts writes that a job has finished, of a shard that the node leads or of another.
func (s *Speed) Computed(writes int, leads bool) {
	if s.copied += float64(writes); leads {
		s.led += float64(writes)
	}
}

// Finished counts the node's own writes that a backup has computed, so long after they were sent.
func (s *Speed) Finished(bytes int, lag time.Duration) {
	if s.guarding {
		step := narrowStep
		if lag < s.interval*timelyPercent/100 {
			step = -widenStep
		}
		s.narrowing = min(max(0, s.narrowing+step*float64(bytes)/float64(max(int64(bytes), s.Window(), 1))), mostNarrowing)
	}
	switch {
	case lag < min(s.interval*promptPercent/100, MaxLag):
		s.finishedBytes += float64(bytes) * promptGrowthPercent / 100
	case lag < MaxLag:
		s.finishedBytes += float64(bytes) * growthPercent / 100
	default:
		s.finishedBytes = max(s.finishedBytes-float64(bytes), -s.firstWindow())
	}
}

// Guard tells whether light senders would wait behind the writes of heavy ones. The window then narrows until few batches are late.
// That costs some of the rate, so heavy senders who are alone keep all of it (journal/bugs/overload-delays-taken-writes.md).
func (s *Speed) Guard(guarding bool) {
	if s.guarding = guarding; !guarding {
		s.narrowing = 0
	}
}

// WriteBytes returns the mean size of the recent writes.
func (s *Speed) WriteBytes() float64 { return s.takenBytes / s.taken }

// PerSecond returns how many writes of its own the node could compute in a second.
func (s *Speed) PerSecond() float64 {
	prior := priorWrites * s.cores
	// A node that is busy with others' writes still has a fair share for its own.
	return s.cores * (max(s.led, s.copied/replicas) + prior) / (s.busySeconds + prior*assumedWriteCost.Seconds())
}

// Rate returns how many writes a second the node has lately computed. Each counts as a third, since three nodes compute it.
func (s *Speed) Rate() float64 { return s.copied / replicas / s.interval.Seconds() }

func (s *Speed) bytesIn(d time.Duration) int64 {
	return int64(s.PerSecond() * s.WriteBytes() * d.Seconds())
}

func (s *Speed) timeFor(bytes int64) time.Duration {
	return time.Duration(float64(bytes) / s.WriteBytes() / s.PerSecond() * float64(time.Second))
}

// Window returns how many bytes of unfinished writes the node wants to hold. A write gives up
// its place once two replicas have computed it. Senders who wait for a place therefore keep the
// cores busy through the whole epoch, and an error here lengthens a queue but wastes nothing.
//
// The node cannot time its links or its backups. It finds their limit as TCP does: the window
// starts small, grows with what has lately been finished in good time, and shrinks by the rest.
func (s *Speed) Window() int64 {
	return min(int64((1-s.narrowing)*float64(s.bytesIn(s.interval*aheadPercent/100))), int64(s.firstWindow()+s.finishedBytes))
}

// firstWindow is half of the window that the assumed cost would give.
func (s *Speed) firstWindow() float64 {
	return s.cores * float64(s.interval*aheadPercent/100) / float64(assumedWriteCost) / 2 * assumedWriteBytes
}
