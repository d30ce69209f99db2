// Package credit divides a node's room for undecided writes among those who send them.
//
// The node names one number, its window. A write takes credit when it has been read, and
// returns it when it is decided. A sender that has none left waits, so overload slows
// senders down and nothing is read only to be refused.
//
// Every publisher has the same limit. It is set so that the window is just used up if light
// ones go on as they have, and heavy ones each take the limit: max-min fairness. A publisher's
// limit is divided among its senders in the same way, which gives each sender its level.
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
	window     func() int64
	held       atomic.Int64
	share      atomic.Int64 // the publishers' limit, in parts of wholeShare
	leastShare atomic.Int64 // of any sender
	waiting    atomic.Int64

	mu             sync.Mutex
	peak, lastPeak int64 // of the window
	publishers     map[string]*publisher
	waiters        []*waiter // oldest first
	periodEnd      time.Time
}

// A publisher is the senders of one name.
type publisher struct {
	name     string
	share    atomic.Int64          // their level, in parts of wholeShare
	accounts map[*Account]struct{} // guarded by the Pool's mu
}

// An Account is one sender's part of a Pool.
type Account struct {
	pool      *Pool
	publisher *publisher
	held      atomic.Int64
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
	return &Pool{window: window, publishers: map[string]*publisher{}}
}

// Open returns the account of a publisher's new sender. Review must be called regularly while any is open.
func (p *Pool) Open(name string) *Account {
	p.mu.Lock()
	defer p.mu.Unlock()
	first, pub := len(p.publishers) == 0, p.publishers[name]
	if pub == nil {
		pub = &publisher{name: name, accounts: map[*Account]struct{}{}}
		pub.share.Store(p.share.Load())
		p.publishers[name] = pub
	}
	a := &Account{pool: p, publisher: pub}
	if pub.accounts[a] = struct{}{}; first {
		p.review(time.Now())
	}
	return a
}

// Close ends the account's claim to a share, once. What it holds must still be returned.
func (a *Account) Close() {
	a.pool.mu.Lock()
	defer a.pool.mu.Unlock()
	if delete(a.publisher.accounts, a); len(a.publisher.accounts) == 0 {
		delete(a.pool.publishers, a.publisher.name)
	}
}

// Level returns how many bytes the sender may hold.
func (a *Account) Level() int64 { return a.pool.bytesOf(a.publisher.share.Load()) }

// LeastLevel returns the lowest level of any sender.
func (p *Pool) LeastLevel() int64 { return p.bytesOf(p.leastShare.Load()) }

func (p *Pool) bytesOf(share int64) int64 { return max(1, p.window()*share/wholeShare) }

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
	window := max(p.peak, p.lastPeak)
	shareOf := func(bytes int64) int64 { return (bytes*wholeShare + window - 1) / window }
	totals, demands := make([]int64, 0, len(p.publishers)), []int64(nil)
	for _, pub := range p.publishers {
		var total int64
		for a := range pub.accounts {
			if newPeriod {
				a.lastPeak, a.peak = a.peak, a.Held()
			}
			total += a.demand()
		}
		totals = append(totals, total)
	}
	limit := levelOf(window, totals)
	least := limit
	for _, pub := range p.publishers {
		demands = demands[:0]
		for a := range pub.accounts {
			demands = append(demands, a.demand())
		}
		level := levelOf(limit, demands)
		pub.share.Store(shareOf(level))
		least = min(least, level)
	}
	p.share.Store(shareOf(limit))
	p.leastShare.Store(shareOf(least))
	p.grant()
}

func (a *Account) demand() int64 { return max(a.peak, a.lastPeak) }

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
	withinLevel := held < a.Level() && p.Held() < window+window/2
	if !withinLevel && held+bytes > window/int64(max(1, len(p.publishers)*len(a.publisher.accounts))) {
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
