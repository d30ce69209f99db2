// Package retry keeps a process from adding to the load of servers that are failing. A Budget bounds all that
// it sends beyond the first request of each call, and a Breaker keeps requests from one server that has just failed.
// js/src/retry.ts has the same rules (journal/retry-budget.md).
package retry

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// share is how many retries each call earns.
	share = 0.3
	// A process that makes few calls earns leastPerSecond instead, and can save up loneStock.
	leastPerSecond = 8
	loneStock      = 40
	// Beyond that, what calls have earned lapses over about memory. Calls are counted at least once in countGap.
	memory   = time.Second
	countGap = 100 * time.Millisecond
	// Each kind leaves kindReserve for the next more pressing. A Repeat also leaves half of what calls have lately earned.
	kindReserve = 3
	// Retries that are answered are no burden. Each earns another for every streakStep that have been answered in a row.
	streakStep = 4
)

// A Kind says what a retry is for.
type Kind int

const (
	// Repeat goes to a server that has failed the call already, or that is unlikely to help.
	Repeat Kind = iota
	// Failover goes to another server that should be able to answer.
	Failover
	// Vital is any retry that many calls wait for. Only a few may be under way.
	Vital
)

var processStart = time.Now()

// Now reads the monotonic clock that this package is given its times by.
func Now() time.Duration { return time.Since(processStart) }

// A Budget says whether there may be another retry. The zero value has a full stock. It is safe for concurrent use.
type Budget struct {
	calls   atomic.Int64 // since countedAt
	countBy atomic.Int64

	mu        sync.Mutex
	countedAt time.Duration
	// owed is how far the stock is below loneStock. It is negative if calls have earned more.
	owed   float64
	recent float64 // what calls have earned, and has not lapsed
	ahead  float64 // by how much they have earned more than leastPerSecond

	streak, bonus int // the retries that were answered in a row, and those that they have earned
	answeredAt    time.Duration
}

// Offer notes calls, each of which has its first request for free.
func (b *Budget) Offer(calls int, at time.Duration) {
	if int64(at) >= b.countBy.Load() {
		b.mu.Lock()
		b.count(at)
		b.mu.Unlock()
	}
	b.calls.Add(int64(calls))
}

// count brings the stock up to date. The caller holds mu.
func (b *Budget) count(at time.Duration) {
	passed, earned := max(0, at-b.countedAt), share*float64(b.calls.Swap(0))
	b.countedAt += passed
	b.countBy.Store(int64(b.countedAt + countGap))
	lapse := func(d time.Duration) float64 { return math.Exp(-float64(d) / float64(memory)) }
	b.recent = b.recent*lapse(passed) + earned*lapse(max(0, passed-countGap))
	b.ahead += earned - leastPerSecond*passed.Seconds()
	b.owed = max(b.owed-earned+min(b.ahead, 0), -b.recent)
	b.ahead = min(max(b.ahead, 0), leastPerSecond)
}

// Take reports whether a retry may be sent, and counts it if so.
func (b *Budget) Take(kind Kind, at time.Duration) bool { return b.TakeUpTo(1, kind, at) == 1 }

// TakeUpTo is Take for many, and returns how many may be sent.
func (b *Budget) TakeUpTo(retries int, kind Kind, at time.Duration) int {
	b.mu.Lock()
	defer b.mu.Unlock()
	if at-b.answeredAt > memory {
		b.bonus = 0 // It says nothing of the next fault.
	}
	free := min(retries, b.bonus)
	b.bonus -= free
	b.count(at)
	stock := loneStock - b.owed - kindReserve*float64(Vital-kind)
	if kind == Repeat {
		stock -= b.recent / 2
	}
	paid := min(retries-free, max(0, int(stock)))
	b.owed += float64(paid)
	return free + paid
}

// Answered notes retries that have served their calls. So a backlog gets through in a few round trips once service is back.
func (b *Budget) Answered(retries int, at time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.streak += retries
	b.bonus, b.answeredAt = min(b.bonus+retries*(b.streak/streakStep), streakStep*b.streak), at
}

// Failed notes a retry that was in vain.
func (b *Budget) Failed() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.streak, b.bonus = 0, 0
}
