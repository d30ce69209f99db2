package pace

import (
	"math"
	"time"
)

const (
	// targetUse is how much of its cores' time a node fills with jobs while senders
	// have more for it. The rest absorbs the gaps between rounds.
	targetUse = 0.9
	// Below measurableUse, fixed costs hide what a write costs.
	measurableUse = 0.25
	// minWindowWrites are always taken, so that a node can find out that it has room again.
	minWindowWrites = 128
	// assumedWriteBytes is the size of a write until some have come.
	assumedWriteBytes = 256
	// replicas is how many nodes compute each write.
	replicas = 3
	// When over lateShare of a window misses its seal, later windows are at most backOff times
	// as large. That bound grows by a factor of regrowth in each epoch that is on time.
	lateShare = 0.25
	backOff   = 0.7
	regrowth  = 1.15
	// queuedBytes of writes, with their proofs, fit in the queue for one peer.
	queuedBytes = 16 << 20
)

// A Window is how many undecided writes a node wants to hold: as many as it can
// compute in an epoch. A write keeps its place until it is sealed, so senders that
// wait for a place get the node's capacity, and the node never has more work than
// one epoch's.
//
// The node cannot time its links or its backups. It finds their limit as TCP does: the
// window is at most twice what was last used, and backs off when batches miss their seal.
type Window struct {
	interval time.Duration
	cores    int

	since       time.Duration // the last seal
	jobs        gauge
	led, copied int // writes computed since then as primary, and as any replica

	// These are sums in which each epoch counts half as much as the next.
	computed, busySeconds float64
	taken, takenBytes     float64

	writes float64
	bound  float64 // from the last time that writes were late
	late   bool    // in the last epoch
	full   bool
}

// NewWindow returns the Window of a node that has computed nothing yet.
func NewWindow(interval time.Duration, cores int) *Window {
	w := &Window{interval: interval, cores: cores, bound: math.Inf(1), taken: 1, takenBytes: assumedWriteBytes}
	w.writes = w.writesFor(w.assumedCapacity())
	return w
}

func (w *Window) assumedCapacity() float64 { return float64(w.cores) / assumedWriteCost.Seconds() }

// writesFor returns the window of a node that can compute so many writes a second.
func (w *Window) writesFor(capacity float64) float64 {
	return capacity * targetUse * w.interval.Seconds()
}

// ceiling returns the most that the next window may be, given how many closed writes are
// unsealed. It is never below what a link's queue can hold, nor below the first window,
// so a miss that had another cause does little harm.
func (w *Window) ceiling(unsealed int) float64 {
	least := max(queuedBytes*w.taken/w.takenBytes, w.writesFor(w.assumedCapacity()))
	wasLate := w.late
	if w.late = float64(unsealed) > lateShare*w.writes; !w.late {
		w.bound *= regrowth
		return max(least, min(w.bound, 2*float64(w.led)))
	}
	if !wasLate && w.writes > least { // A lasting stall says no more about the limit.
		w.bound = max(least, backOff*w.writes)
	}
	return max(least, backOff*w.writes)
}

// Took counts a write that the node has taken.
func (w *Window) Took(bytes int) { w.taken, w.takenBytes = w.taken+1, w.takenBytes+float64(bytes) }

// Running says how many jobs compute from now on.
func (w *Window) Running(jobs int, now time.Duration) { w.jobs.set(jobs, now) }

// Computed counts finished writes, of a shard that the node leads or of another.
func (w *Window) Computed(writes int, leads bool) {
	if w.copied += writes; leads {
		w.led += writes
	}
}

// Sealed sizes the window for the next epoch. Some writes may have been closed into
// batches, and still be unsealed. Jobs are timed by the clock, so
// whatever else takes the cores, or a disk that they wait for, makes it smaller.
func (w *Window) Sealed(unsealed int, now time.Duration) {
	elapsed := now - w.since
	if elapsed < w.interval/2 {
		return // Notices that come together say nothing of a rate.
	}
	busy := w.jobs.take(now).Seconds() / float64(w.cores)
	// A node that is busy with others' writes still has a fair share for its own.
	w.computed = w.computed/2 + float64(max(w.led, w.copied/replicas))
	w.busySeconds = w.busySeconds/2 + busy
	capacity := w.computed / max(w.busySeconds, time.Millisecond.Seconds())
	if busy < measurableUse*elapsed.Seconds() {
		capacity = max(capacity, w.assumedCapacity())
	}
	w.full = float64(w.led) >= targetUse*w.writes
	w.writes = max(minWindowWrites, min(w.writesFor(capacity), w.ceiling(unsealed)))
	if w.taken >= 2 {
		w.taken, w.takenBytes = w.taken/2, w.takenBytes/2
	}
	w.since, w.led, w.copied = now, 0, 0
}

// Bytes returns the size of the window, for writes like the recent ones.
func (w *Window) Bytes() int64 { return int64(w.writes * w.takenBytes / w.taken) }

// Limit returns the writes a second that the window allows, or zero if senders did
// not fill it in the last epoch.
func (w *Window) Limit() float64 {
	if !w.full {
		return 0
	}
	return w.writes / w.interval.Seconds()
}
