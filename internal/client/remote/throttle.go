package remote

import (
	"context"
	"errors"
	"math/bits"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// This file keeps a client within a front's rate limit. js/src/throttle.ts has the same rules (journal/fronts.md).

const (
	// The gap between requests starts at firstGap, and doubles up to maxGap whenever the front has served some and then
	// pushed back. Each reply that it serves takes one part in gapRecovery off, and below minGap there is none.
	minGap, firstGap, maxGap = time.Millisecond, 20 * time.Millisecond, time.Second
	gapRecovery              = 24
	// For a while after that, a lone refusal adds one part in gapGrowth, up to gapHeadroom times that gap.
	gapGrowth, gapHeadroom = 6, 4
	// A front that names no wait and serves nothing gets pauses that double up to maxOwnPause.
	maxOwnPause = 2 * time.Second
)

// A throttle spaces all of a client's requests to one front, once that has pushed back. A lying node can pose as
// the front, so it takes two ways beyond the first, which lead to different nodes, with no answer between them.
type throttle struct {
	lifetime context.Context
	timeout  time.Duration // of a read
	// excusedUntil is when the front last served a request under the throttle, or the end of the wait that it then asked for.
	excusedUntil atomic.Int64

	mu                  sync.Mutex
	refusedWays         uint // a bit for each
	gap, ceiling, pause time.Duration
	nextAt, resumeAt    time.Duration // of the next request, and the end of the last pause
	servedAt            time.Duration // zero unless it has served a request since that pause began
	urgent, ordinary    []waiter
	releasing           bool // a timer will call release
}

// A waiter is a request that waits.
type waiter struct {
	ctx     context.Context
	granted chan struct{}
}

// wait returns nil when a request may leave. Urgent ones go first.
func (t *throttle) wait(ctx context.Context, urgent bool) error {
	t.mu.Lock()
	if at := Now(); !t.releasing && at >= t.nextAt {
		t.nextAt = at + t.gap
		t.mu.Unlock()
		return nil
	}
	mine := waiter{ctx, make(chan struct{})}
	if urgent {
		t.urgent = append(t.urgent, mine)
	} else {
		t.ordinary = append(t.ordinary, mine)
	}
	if !t.releasing {
		t.releasing = true
		time.AfterFunc(t.nextAt-Now(), t.release)
	}
	t.mu.Unlock()
	select {
	case <-mine.granted:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-t.lifetime.Done():
		return ErrClosed
	}
}

// release grants the turns that are due, and runs again while any wait.
func (t *throttle) release() {
	t.mu.Lock()
	defer t.mu.Unlock()
	at := Now()
	for _, queue := range []*[]waiter{&t.urgent, &t.ordinary} {
		for ; len(*queue) > 0 && at >= t.nextAt; *queue = (*queue)[1:] {
			if next := (*queue)[0]; next.ctx.Err() == nil {
				close(next.granted)
				t.nextAt = at + t.gap
			}
		}
	}
	if t.releasing = len(t.urgent)+len(t.ordinary) > 0 && t.lifetime.Err() == nil; t.releasing {
		time.AfterFunc(t.nextAt-at, t.release)
	}
}

func (t *throttle) isHolding() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.releasing
}

// note takes the front's reply to a request by one of the ways. err is nil for an answer.
func (t *throttle) note(way uint64, err error) {
	proxy, _ := errors.AsType[*ProxyReply](err)
	t.mu.Lock()
	defer t.mu.Unlock()
	switch at := Now(); {
	case proxy.PushesBack():
		// Replies that come during a pause are to requests from before it.
		if t.refusedWays |= 1 << way; at >= t.resumeAt && bits.OnesCount(t.refusedWays>>1) >= 2 {
			t.slowDown(proxy, at)
		} else if at >= t.resumeAt && at-t.resumeAt < maxRetryAfter && t.gap < t.ceiling {
			t.gap += t.gap / gapGrowth
		}
	case proxy == nil:
		if t.refusedWays, t.servedAt = 0, at; t.gap > 0 && err == nil {
			t.excusedUntil.Store(max(t.excusedUntil.Load(), int64(at)))
		}
		if t.gap -= t.gap / gapRecovery; t.gap < minGap {
			t.gap = 0
		}
	}
}

func (t *throttle) slowDown(proxy *ProxyReply, at time.Duration) {
	if t.servedAt != 0 || t.gap == 0 {
		t.gap = min(max(2*t.gap, firstGap), maxGap)
		t.pause, t.ceiling = t.gap, min(gapHeadroom*t.gap, maxGap)
	} else {
		t.pause = min(2*t.pause, maxOwnPause) // It may be down, which says nothing of its limit.
	}
	t.resumeAt = at + max(t.pause, proxy.RetryAfter)
	if t.servedAt != 0 && at-t.servedAt < t.timeout && proxy.Status != http.StatusServiceUnavailable {
		t.excusedUntil.Store(int64(t.resumeAt))
	}
	t.nextAt, t.refusedWays, t.servedAt = t.resumeAt, 0, 0
}
