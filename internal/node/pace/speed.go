package pace

import (
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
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
	// What is finished within promptPercent of an epoch has met no such queue, and adds promptGrowthPercent. Writes gather for over half an
	// epoch before a round, so with less a short delay would keep them from the main round (journal/peak.md).
	promptPercent, promptGrowthPercent = 25, 110
	// A node whose cores have jobs for busyPercent of the time needs the longest main round.
	busyPercent = 60
	// A publisher is alone once no other has written for companyMemory.
	companyMemory = time.Hour
)

// A Speed is how fast a node has got through writes in about the last epoch. Jobs are timed
// by the clock, so whatever else takes the cores, or a disk that they wait for, lowers it.
type Speed struct {
	interval time.Duration
	cores    float64

	// Work is in time for the next seal if it is closed by closeAt and computed by dueAt. [Rounds] sets these.
	// The last main round closed its last batch at closedAt.
	closedAt, closeAt, dueAt time.Duration

	signer    *wire.Signer // of the last request
	aloneFrom time.Duration
	alone     bool
	allLight  bool // as the Credit has found the publishers

	jobs                       int
	changedAt, busyAt, fadedAt time.Duration

	// These are fading sums.
	busySeconds       float64 // of one core
	led, copied       float64 // writes computed as primary, and as any replica
	taken, takenBytes float64
	finishedBytes     float64

	// stepBytes have been taken since the sums last faded. latelyBytes is a mean of the last few such steps.
	stepBytes, latelyBytes float64
	unfinishedBytes        int64 // what takes up the window
}

// NewSpeed returns the Speed of a node that has computed nothing yet.
func NewSpeed(interval time.Duration, cores int) *Speed {
	return &Speed{interval: interval, cores: float64(cores), taken: 1, takenBytes: assumedWriteBytes}
}

// Took counts a write that the node has taken.
func (s *Speed) Took(bytes int) {
	s.taken, s.takenBytes, s.stepBytes = s.taken+1, s.takenBytes+float64(bytes), s.stepBytes+float64(bytes)
}

// load returns the share of the time that the writes now coming take to compute. It rises at once, and falls slowly.
func (s *Speed) load() float64 {
	return s.timeFor(int64(max(s.takenBytes, s.latelyBytes*fadeSteps))).Seconds() / s.interval.Seconds()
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
		fade(&s.busySeconds, &s.led, &s.copied, &s.finishedBytes)
		s.latelyBytes, s.stepBytes = (s.latelyBytes+s.stepBytes)/2, 0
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
	switch {
	case lag < min(s.interval*promptPercent/100, MaxLag):
		s.finishedBytes += float64(bytes) * promptGrowthPercent / 100
	case lag < MaxLag:
		s.finishedBytes += float64(bytes) * growthPercent / 100
	default:
		s.finishedBytes = max(s.finishedBytes-float64(bytes), -s.firstWindow())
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

// knows reports whether enough has been computed lately to tell what so many bytes will cost.
// Just before a main round, the sum has faded to half of what an epoch brings.
func (s *Speed) knows(bytes int64) bool {
	return float64(bytes)/s.WriteBytes() < 2*(s.led+priorWrites*s.cores)
}

// few reports whether so many bytes would take the cores a tenth of a second or less, at the assumed cost.
func (s *Speed) few(bytes int64) bool { return float64(bytes)/s.WriteBytes() <= 4*priorWrites*s.cores }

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
	return min(s.bytesIn(s.ahead()), int64(s.firstWindow()+s.finishedBytes))
}

// TookFrom notes who has signed a request that the node has taken.
func (s *Speed) TookFrom(signer *wire.Signer, now time.Duration) {
	if s.signer != nil && s.signer != signer {
		s.aloneFrom = now + companyMemory
	}
	s.signer, s.alone = signer, now >= s.aloneFrom
}

// ahead returns how much work the node wants to hold. A busy node holds no more than it can finish by
// the seal, so heavy publishers wait before their writes are taken, and not in front of light ones' writes.
// One that is alone can only delay itself, and a longer queue keeps the cores busier. The same goes for a crowd with no heavy one.
func (s *Speed) ahead() time.Duration {
	most := s.interval * aheadPercent / 100
	// A backfill shows in the load an epoch before the cores count as busy.
	if s.alone || s.allLight || !s.busy() && (s.dueAt <= s.closeAt || s.load() < 1) {
		return most
	}
	// It widens gradually after the main round, since a rush of writes would hold up that round, and reads.
	// It narrows at a quarter of the pace of the work, since a node may be much slower than in the last epoch.
	now, closeAt := s.changedAt, s.closeAt
	if s.closedAt >= closeAt {
		closeAt += s.interval
	}
	return min(most, (s.dueAt-s.closeAt)*fillPercent/100+max(0, min(now-s.closedAt, (closeAt-now)/4)))
}

// busy reports whether the cores have had jobs for much of the last epoch.
func (s *Speed) busy() bool {
	return s.dueAt > s.closeAt && s.busySeconds > s.cores*s.interval.Seconds()*busyPercent/100
}

// firstWindow is half of the window that the assumed cost would give.
func (s *Speed) firstWindow() float64 {
	return s.cores * float64(s.interval*aheadPercent/100) / float64(assumedWriteCost) / 2 * assumedWriteBytes
}
