package server

import (
	"math"
	"sync"
	"time"
)

// This file decides whether a gatherer pauses between rounds, so that more requests share each.
//
// Readers who know nothing of each other lose a millisecond or two by it, and no throughput. But a client that waits for
// each reply before it asks again would be slowed tenfold, and its requests look the same. So the port
// measures its rate without pauses, and then pauses only for as long as requests keep coming at that rate.

const (
	pauseTime = 2500 * time.Microsecond
	// Below leastPerSecond a pause would gather nothing. Above mostPerSecond rounds fill without one,
	// and it would use up a client's connections.
	leastPerSecond, mostPerSecond = 1500, 20_000
	// A measurement takes at least so many requests and so long. Each failure in a row doubles both.
	measuredRequests, measuredTime, maxDoublings = 64, 10 * time.Millisecond, 7
	// Pauses then go on for pausedShare times as long. That bounds the backlog of a client that
	// has fallen behind by less than tolerance, which cannot be told from chance.
	pausedShare, maxPausedTime = 8, 400 * time.Millisecond
	tolerance                  = 0.15
)

// A pauser is safe for concurrent use.
type pauser struct {
	mu       sync.Mutex
	since    time.Time
	requests int // since then
	// While pauses are on, perSecond is the rate without them, and otherwise zero.
	perSecond float64
	length    time.Duration
	failures  int
}

// note is told of each round, and reports whether to pause after it.
func (p *pauser) note(requests int, now time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.requests += requests
	elapsed := now.Sub(p.since)
	expected := p.perSecond * elapsed.Seconds()
	switch {
	case p.perSecond == 0 && (p.requests < measuredRequests<<p.failures || elapsed < measuredTime<<p.failures):
		return false
	case p.perSecond == 0:
		if rate := float64(p.requests) / elapsed.Seconds(); rate >= leastPerSecond && rate <= mostPerSecond {
			p.perSecond, p.length = rate, min(pausedShare*elapsed>>p.failures, maxPausedTime)
		}
	case float64(p.requests) < (1-tolerance)*expected-3*math.Sqrt(expected):
		p.perSecond, p.failures = 0, min(p.failures+1, maxDoublings)
	case elapsed >= p.length:
		p.perSecond, p.failures = 0, 0
	default:
		return true
	}
	p.since, p.requests = now, 0
	return p.perSecond > 0
}
