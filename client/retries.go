package client

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file decides when a write is sent again.

const (
	firstRetryDelay = 25 * time.Millisecond
	maxRetryDelay   = 500 * time.Millisecond
	// retryBytesPerSecond bounds the weight of the writes that are sent again after
	// one node did not take them: about 100,000 small ones. A node must read a write
	// to refuse it, so with a delay alone its work would grow with the backlog,
	// until it had no time left to clear that.
	retryBytesPerSecond = 48 << 20
	// Writes that a node refuses as overloaded use up its turns at fullBytesPerSecond,
	// about 4,000 small ones. While new writes alone are too many for it, none is sent
	// again, so those that it takes have not waited.
	fullBytesPerSecond = 2 << 20
)

// A retry is some writes whose attempts ended together.
type retry struct {
	writes   []*pending
	weight   int64
	due      time.Duration
	deadline time.Duration // the latest of its writes'
	full     bool          // that node refused them as overloaded
	url      string        // of the node whose turns it takes; empty if none was reached
}

func (w *writer) newRetry(writes []*pending, attempts int) retry {
	delay := min(firstRetryDelay<<min(attempts-1, suspectMapAttempts), maxRetryDelay)
	r := retry{writes: writes, due: now() + delay/2 + rand.N(delay)}
	for _, p := range writes {
		r.weight += p.weight()
		r.deadline = max(r.deadline, p.deadline(w.client.options.WritePatience))
	}
	if p := writes[0]; p.last.reason != Unreachable {
		r.url = p.target(w.client.router.current.Load())
		r.full = p.last.reason == reasonOf(wire.Overloaded)
	}
	return r
}

// retries holds the writes that wait to be sent again.
type retries struct {
	waiting []retry                  // by deadline, so that the oldest get a node's room first
	turnAt  map[string]time.Duration // when a node may be sent more
}

func (rs *retries) add(r retry, at time.Duration) {
	if rs.turnAt == nil {
		rs.turnAt = map[string]time.Duration{}
	}
	if turn := max(at, rs.turnAt[r.url]); r.full {
		rs.turnAt[r.url] = max(turn, min(turn+time.Duration(r.weight)*time.Second/fullBytesPerSecond, at+maxRetryDelay))
	}
	i := sort.Search(len(rs.waiting), func(i int) bool { return rs.waiting[i].deadline > r.deadline })
	rs.waiting = slices.Insert(rs.waiting, i, r)
}

// take removes the writes whose wait is over or that atOnce chooses, and those
// whose patience ran out while they waited for a turn.
func (rs *retries) take(at time.Duration, atOnce func([]*pending) bool) (due, expired []*pending) {
	maps.DeleteFunc(rs.turnAt, func(_ string, turn time.Duration) bool { return turn <= at })
	rs.waiting = slices.DeleteFunc(rs.waiting, func(r retry) bool {
		switch {
		case atOnce(r.writes), r.due <= at && rs.takeTurn(&r, at):
			due = append(due, r.writes...)
		case r.due <= at && r.deadline <= at:
			expired = append(expired, r.writes...)
		default:
			return false
		}
		return true
	})
	return due, expired
}

// takeTurn reports whether r may go now, and if so charges it to its node.
func (rs *retries) takeTurn(r *retry, at time.Duration) bool {
	if r.url == "" {
		return true
	}
	turn := max(at, rs.turnAt[r.url])
	if turn > at+writerTick {
		return false
	}
	rs.turnAt[r.url] = turn + time.Duration(r.weight)*time.Second/retryBytesPerSecond
	return true
}

// resend routes the writes whose wait is over, and with sweep also those that
// are abandoned.
func (w *writer) resend(sweep bool) {
	w.mu.Lock()
	due, expired := w.retries.take(now(), func(writes []*pending) bool { return sweep && slices.ContainsFunc(writes, w.abandoned) })
	w.mu.Unlock()
	if len(expired) > 0 {
		go w.finish(expired) // A slow callback must not hold up the other writes.
	}
	if len(due) > 0 {
		w.route(due)
	}
}
