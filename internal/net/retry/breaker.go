package retry

import (
	"sync/atomic"
	"time"
)

const (
	// The gap between the probes of a server is one part in gapShare of the time for which it has failed, from minGap to MaxGap.
	minGap, gapShare = 20 * time.Millisecond, 4
	// MaxGap is the longest that a server which is back goes unnoticed, if the budget allows a probe.
	MaxGap = 200 * time.Millisecond
	// MaxRest is the longest wait that a server can ask for.
	MaxRest = 5 * time.Second
)

// A Breaker says whether one server may be sent a request. After a failure it lets through only a probe now and then,
// until one succeeds. The zero value lets all through. It is safe for concurrent use, and racing updates do no harm.
type Breaker struct {
	failingSince, probeAt atomic.Int64 // zero unless it is failing
	restUntil             atomic.Int64
	cause                 atomic.Pointer[error]
}

// Fail notes that the server gave no reply.
func (b *Breaker) Fail(cause error, at time.Duration) {
	b.cause.Store(&cause)
	if b.failingSince.CompareAndSwap(0, int64(max(at, 1))) {
		b.probeAt.Store(int64(at + minGap))
	}
}

// Rest notes that the server has asked to be left alone for a while. Its other replies do not end that.
func (b *Breaker) Rest(cause error, wait, at time.Duration) {
	b.cause.Store(&cause)
	b.restUntil.Store(int64(at + min(wait, MaxRest)))
}

// Succeed notes a reply.
func (b *Breaker) Succeed() {
	if b.Failing() {
		b.failingSince.Store(0)
	}
}

// Failing reports whether the server has given no reply since its last failure.
func (b *Breaker) Failing() bool { return b.failingSince.Load() != 0 }

// Resting reports whether the wait that the server has asked for lasts.
func (b *Breaker) Resting(at time.Duration) bool { return int64(at) < b.restUntil.Load() }

// Wait returns how long it is until a request may be sent, or zero.
func (b *Breaker) Wait(at time.Duration) time.Duration {
	until := b.restUntil.Load()
	if b.Failing() {
		until = max(until, b.probeAt.Load())
	}
	return max(0, time.Duration(until)-at)
}

// HoldsBack reports whether a request that was let through at one time had better not be sent at a later one.
func (b *Breaker) HoldsBack(allowedAt, at time.Duration) bool {
	return b.Resting(at) || b.failingSince.Load() > int64(allowedAt)
}

// Sent notes a request, which is the probe if the server is failing.
func (b *Breaker) Sent(at time.Duration) {
	if since := b.failingSince.Load(); since != 0 {
		b.probeAt.Store(int64(at + min(max((at-time.Duration(since))/gapShare, minGap), MaxGap)))
	}
}

// Cause returns the last failure or refusal, which stands for that of a request that was not sent. It is nil before the first.
func (b *Breaker) Cause() error {
	if cause := b.cause.Load(); cause != nil {
		return *cause
	}
	return nil
}
