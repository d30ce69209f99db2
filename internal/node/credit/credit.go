// Package credit divides a node's room for undecided writes among those who send them.
//
// The node names one number, its window. A write takes credit when it has been read, and
// returns it when it is decided. A sender that has none left waits, so overload slows
// senders down and nothing is read only to be refused.
//
// Every sender has the same limit, the level. It is set so that the window is just used up
// if light senders go on as they have, and heavy ones each take the level: max-min fairness.
// The window grows through each epoch and falls at the seal, as all senders' holdings do. So
// the level is a share of it, which is worked out from the peaks of both.
package credit

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// demandPeriod is longer than an epoch, over which a sender's holdings rise and fall.
// Its demand is the most that it has held in this period and the last.
const demandPeriod = 2500 * time.Millisecond

const wholeShare = 1 << 20

// A Pool is one node's credit. It is safe for concurrent use.
type Pool struct {
	window  func() int64
	held    atomic.Int64
	share   atomic.Int64 // the level, in parts of wholeShare
	waiting atomic.Int64

	mu             sync.Mutex
	peak, lastPeak int64 // of the window
	accounts       map[*Account]struct{}
	waiters        []*waiter // oldest first
	periodEnd      time.Time
}

// An Account is one sender's part of a Pool.
type Account struct {
	pool *Pool
	held atomic.Int64
	// These are guarded by pool.mu.
	peak, lastPeak int64
}

type waiter struct {
	account *Account
	bytes   int64
	granted chan struct{}
}

// NewPool returns a Pool that asks window for its size in bytes, often and from any goroutine.
func NewPool(window func() int64) *Pool {
	return &Pool{window: window, accounts: map[*Account]struct{}{}}
}

// Open returns a new sender's account. Review must be called regularly while any is open.
func (p *Pool) Open() *Account {
	a := &Account{pool: p}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.accounts[a] = struct{}{}; len(p.accounts) == 1 {
		p.review(time.Now())
	}
	return a
}

// Close ends the account's claim to a share. What it holds must still be returned.
func (a *Account) Close() {
	a.pool.mu.Lock()
	defer a.pool.mu.Unlock()
	delete(a.pool.accounts, a)
}

// Level returns how many bytes each sender may hold.
func (p *Pool) Level() int64 { return max(1, p.window()*p.share.Load()/wholeShare) }

// Held returns how many bytes all senders hold.
func (p *Pool) Held() int64 { return p.held.Load() }

// Held returns how many bytes the sender holds.
func (a *Account) Held() int64 { return a.held.Load() }

// Review sets the level from the window and from what senders have used lately.
func (p *Pool) Review() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.review(time.Now())
}

func (p *Pool) review(now time.Time) {
	newPeriod := now.After(p.periodEnd)
	if newPeriod {
		p.periodEnd, p.lastPeak, p.peak = now.Add(demandPeriod), p.peak, 0
	}
	p.peak = max(1, p.peak, p.window())
	demands := make([]int64, 0, len(p.accounts))
	for a := range p.accounts {
		if newPeriod {
			a.lastPeak, a.peak = a.peak, a.Held()
		}
		demands = append(demands, max(a.peak, a.lastPeak))
	}
	window := max(p.peak, p.lastPeak)
	p.share.Store((levelOf(window, demands)*wholeShare + window - 1) / window)
	p.grant()
}

// levelOf returns the level at which the demands, each cut off there, add up to window. If
// they add up to less, the largest could grow to the level. It sorts demands.
func levelOf(window int64, demands []int64) int64 {
	slices.Sort(demands)
	for i, demand := range demands {
		rest := int64(len(demands) - i)
		if rest == 1 || demand*rest >= window {
			return max(1, window/rest)
		}
		window -= demand
	}
	return window
}

// tryTake is called with mu held.
//
// The level follows demand a little late, so senders that all start at once could
// take many windows. They are stopped at one and a half. A sender within an equal
// part of the window is not, so that it never waits for a seal behind heavy ones.
func (p *Pool) tryTake(a *Account, bytes int64) bool {
	held, window := a.Held(), p.window()
	withinLevel := held < p.Level() && p.Held() < window+window/2
	if !withinLevel && held+bytes > window/int64(max(1, len(p.accounts))) {
		return false
	}
	p.held.Add(bytes)
	a.peak = max(a.peak, a.held.Add(bytes))
	return true
}

// TryTake takes bytes of credit if there is no need to wait. They may overdraw the level.
func (a *Account) TryTake(bytes int64) bool {
	a.pool.mu.Lock()
	defer a.pool.mu.Unlock()
	return a.pool.tryTake(a, bytes)
}

// Take is TryTake that waits until it succeeds or ctx ends.
func (a *Account) Take(ctx context.Context, bytes int64) error {
	if a.TryTake(bytes) {
		return nil
	}
	p, w := a.pool, &waiter{a, bytes, make(chan struct{})}
	p.mu.Lock()
	p.waiters = append(p.waiters, w)
	p.grant()
	p.mu.Unlock()
	select {
	case <-w.granted:
		return nil
	case <-ctx.Done():
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	i := slices.Index(p.waiters, w)
	if i < 0 {
		return nil
	}
	p.waiters = slices.Delete(p.waiters, i, i+1)
	return ctx.Err()
}

// Return gives credit back. It is cheap enough to call for each write, because those
// who wait get it only at the next Grant or Review.
func (a *Account) Return(bytes int64) {
	a.held.Add(-bytes)
	a.pool.held.Add(-bytes)
}

// Grant gives returned credit to those who wait.
func (p *Pool) Grant() {
	if p.Waiting() > 0 {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.grant()
	}
}

// Waiting returns about how many calls of Take are waiting.
func (p *Pool) Waiting() int64 { return p.waiting.Load() }

func (p *Pool) grant() {
	p.waiters = slices.DeleteFunc(p.waiters, func(w *waiter) bool {
		taken := p.tryTake(w.account, w.bytes)
		if taken {
			close(w.granted)
		}
		return taken
	})
	p.waiting.Store(int64(len(p.waiters)))
}
