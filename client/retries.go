package client

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/client/remote"
)

// This file decides when a write is sent again.

const (
	firstRetryDelay = 25 * time.Millisecond
	maxRetryDelay   = 500 * time.Millisecond
	maxDoublings    = 8
)

// A retry is some writes whose attempts ended together.
type retry struct {
	writes []*pending
	due    time.Duration
}

// retryLater makes writes wait before they are routed again. None has had more than so many attempts.
func (w *writer) retryLater(writes []*pending, attempts int) {
	delay := min(firstRetryDelay<<min(attempts-1, maxDoublings), maxRetryDelay)
	r := retry{writes: writes, due: remote.Now() + delay/2 + rand.N(delay)}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.retries = append(w.retries, r)
	w.wakeBy(r.due)
}

// resend routes the writes whose wait is over, and those that atOnce chooses.
func (w *writer) resend(atOnce func([]*pending) bool) {
	var due []*pending
	w.mu.Lock()
	at := remote.Now()
	w.retries = slices.DeleteFunc(w.retries, func(r retry) bool {
		if r.due > at && !atOnce(r.writes) {
			w.wakeBy(r.due)
			return false
		}
		due = append(due, r.writes...)
		return true
	})
	w.mu.Unlock()
	if len(due) > 0 {
		w.route(due)
	}
}
