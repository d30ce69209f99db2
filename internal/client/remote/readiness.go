package remote

import (
	"sync/atomic"
	"time"
)

// copyingShun is how often a node that is not ready is asked again.
const copyingShun = 150 * time.Millisecond

// A Readiness is what the client has learned of whether a node can answer. The zero value says that it can.
type Readiness struct {
	copyingUntil atomic.Int64 // unless zero, it has said that a replica is not ready
	probed       atomic.Bool  // and has been asked again since
}

// Copying reports whether the node has yet to show that it is ready.
func (r *Readiness) Copying() bool { return r.copyingUntil.Load() != 0 }

// MayAsk reports whether a read should be put to the node. Refusing a share of a
// hot shard's reads would leave it no time to recover, so only one read
// at a time finds out whether it is ready, and the caller must then ask.
func (r *Readiness) MayAsk(at int64) bool {
	until := r.copyingUntil.Load()
	probes := until != 0 && until < at && r.copyingUntil.CompareAndSwap(until, at+int64(copyingShun))
	if probes {
		r.probed.Store(true)
	}
	return until == 0 || probes
}

// IsDue reports whether MayAsk would, and changes nothing.
func (r *Readiness) IsDue(at int64) bool { return r.copyingUntil.Load() < max(at, 1) }

// Answered notes a good answer, which may be to a probe.
func (r *Readiness) Answered() {
	if r.probed.Load() && r.probed.Swap(false) {
		r.copyingUntil.Store(0)
	}
}

// NoteCopying notes that the node has said that a replica is not ready.
func (r *Readiness) NoteCopying() {
	r.copyingUntil.Store(int64(Now() + copyingShun))
	r.probed.Store(false)
}
