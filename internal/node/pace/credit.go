package pace

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// This file divides a node's room for undecided writes among those who send them.
//
// The [Allowance] names one number, its window. A write takes credit when it has been read, and
// returns it when it is decided. A sender that has none left waits, so overload slows
// senders down and nothing is read only to be refused.
//
// Every publisher has the same limit. It is set so that the window is just used up if light
// ones go on as they have, and heavy ones each take the limit: max-min fairness. A publisher's
// limit is divided among its senders in the same way, which gives each sender its level.
// The window grows through each epoch and falls at the seal, as all senders' holdings do. So
// the level is a share of it, which is worked out from the peaks of both.

// ReviewInterval is how often credit is divided anew. While no sender is near its
// limit that is CalmInterval, which lets a small node sleep.
const (
	ReviewInterval = 25 * time.Millisecond
	CalmInterval   = 800 * time.Millisecond
)

// A crowd may hold much in all while each sender has under one part in lightShare of its level.
const lightShare = 16

// A shared account outlasts its requests by sharedMemory, so that its demand is not forgotten between them.
const sharedMemory = time.Second

// demandPeriod is longer than an epoch, over which a sender's holdings rise and fall.
// Its demand is the most that it has held in this period and the last.
const demandPeriod = 2500 * time.Millisecond

// A publisher whose demand is under lightBytes has a few dozen writes under way, or fewer.
const lightBytes = 16 << 10

const wholeShare = 1 << 20

// Credit is one node's window, as its senders share it. It is safe for concurrent use.
type Credit struct {
	window     func() int64
	held       atomic.Int64
	share      atomic.Int64 // the publishers' limit, in parts of wholeShare
	leastShare atomic.Int64 // of any sender
	waiting    atomic.Int64
	uneven     atomic.Bool

	mu                     sync.Mutex
	peak, lastPeak         int64 // of the window
	heldPeak, lastHeldPeak int64 // by all at once
	publishers             map[string]*publisher
	waiters                []*waiter // oldest first
	shared                 map[sharer]*Account
	periodEnd              time.Duration
}

// A publisher is the senders of one name.
type publisher struct {
	name     string
	share    atomic.Int64          // their level, in parts of wholeShare
	accounts map[*Account]struct{} // guarded by the Credit's mu
}

// An Account is one sender's part of the Credit.
type Account struct {
	credit    *Credit
	publisher *publisher
	held      atomic.Int64
	// These are guarded by credit.mu.
	peak, lastPeak int64
	requests       int           // that share it
	unusedSince    time.Duration // the first review after the last of those, or zero
}

// A Kind is what a request has. Parts of transactions may hold their credit for epochs, so they are kept apart.
type Kind uint8

// The kinds.
const (
	Writes Kind = iota
	Parts
	LargeParts
)

type sharer struct {
	publisher string
	kind      Kind
}

type waiter struct {
	account *Account
	bytes   int64
	granted chan struct{}
}

// NewCredit returns Credit that asks window for its size in bytes, often and from any goroutine.
func NewCredit(window func() int64) *Credit {
	return &Credit{window: window, publishers: map[string]*publisher{}, shared: map[sharer]*Account{}}
}

// Open returns the account of a publisher's new sender. Review must be called regularly while any is open.
func (c *Credit) Open(name string) *Account {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.open(name)
}

// Share is Open for a single request, which shares an account with the others of its publisher and kind until it leaves.
func (c *Credit) Share(name string, kind Kind) (_ *Account, leave func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	a := c.shared[sharer{name, kind}]
	if a == nil {
		a = c.open(name)
		c.shared[sharer{name, kind}] = a
	}
	a.requests, a.unusedSince = a.requests+1, 0
	return a, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		a.requests--
	}
}

func (c *Credit) open(name string) *Account {
	first, pub := len(c.publishers) == 0, c.publishers[name]
	if pub == nil {
		pub = &publisher{name: name, accounts: map[*Account]struct{}{}}
		pub.share.Store(c.share.Load())
		c.publishers[name] = pub
	}
	a := &Account{credit: c, publisher: pub}
	if pub.accounts[a] = struct{}{}; first {
		c.divide(false)
	}
	return a
}

// Close ends the account's claim to a share, once. What it holds must still be returned.
func (a *Account) Close() {
	a.credit.mu.Lock()
	defer a.credit.mu.Unlock()
	a.close()
}

func (a *Account) close() {
	if delete(a.publisher.accounts, a); len(a.publisher.accounts) == 0 {
		delete(a.credit.publishers, a.publisher.name)
	}
}

// Level returns how many bytes the sender may hold.
func (a *Account) Level() int64 { return a.credit.bytesOf(a.publisher.share.Load()) }

// Pressed reports whether the sender may soon have to wait, or another does.
func (a *Account) Pressed() bool {
	c := a.credit
	level := c.bytesOf(c.leastShare.Load())
	return 2*c.Held() >= level && lightShare*a.Held() >= level || c.Waiting() > 0
}

func (c *Credit) bytesOf(share int64) int64 { return max(1, c.window()*share/wholeShare) }

// Held returns how many bytes all senders hold.
func (c *Credit) Held() int64 { return c.held.Load() }

// MostHeld returns the most that any one holds.
func (c *Credit) MostHeld() (most int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, pub := range c.publishers {
		for a := range pub.accounts {
			most = max(most, a.Held())
		}
	}
	return most
}

// Held returns how many bytes the sender holds.
func (a *Account) Held() int64 { return a.held.Load() }

// Review sets the level from the window and from what senders have used lately. It returns
// how soon to do so again, or zero if no account is open. Its clock may be any that never goes back.
func (c *Credit) Review(now time.Duration) (again time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for id, a := range c.shared {
		if a.requests > 0 {
			continue
		}
		if a.unusedSince = cmp.Or(a.unusedSince, now); a.Held() == 0 && now-a.unusedSince > sharedMemory {
			a.close()
			delete(c.shared, id)
		}
	}
	newPeriod := now > c.periodEnd
	if newPeriod {
		c.periodEnd, c.lastPeak, c.peak = now+demandPeriod, c.peak, 0
		c.lastHeldPeak, c.heldPeak = c.heldPeak, c.Held()
	}
	c.divide(newPeriod)
	for _, pub := range c.publishers {
		for a := range pub.accounts {
			if again = CalmInterval; a.Pressed() {
				return ReviewInterval
			}
		}
	}
	return again
}

func (c *Credit) divide(newPeriod bool) {
	c.peak = max(1, c.peak, c.window())
	window := max(c.peak, c.lastPeak)
	shareOf := func(bytes int64) int64 { return (bytes*wholeShare + window - 1) / window }
	totals, demands := make([]int64, 0, len(c.publishers)), []int64(nil)
	var all, light int64
	for _, pub := range c.publishers {
		var total int64
		for a := range pub.accounts {
			if newPeriod {
				a.lastPeak, a.peak = a.peak, a.Held()
			}
			total += a.demand()
		}
		if totals, all = append(totals, total), all+total; total < lightBytes {
			light += total
		}
	}
	// A crowd's peaks come by chance, and so at different times. Their sum would fill a window that is half used (journal/peak.md).
	apart := min(max(0, all-max(c.heldPeak, c.lastHeldPeak)), light/2)
	limit := min(levelOf(window+apart, totals), window)
	least, hasLight, hasHeavy := limit, false, false
	for _, pub := range c.publishers {
		demands = demands[:0]
		for a := range pub.accounts {
			demands = append(demands, a.demand())
		}
		level := levelOf(limit, demands)
		pub.share.Store(shareOf(level))
		least = min(least, level)
		for _, demand := range demands {
			hasLight, hasHeavy = hasLight || demand > 0 && lightShare*demand < level, hasHeavy || 4*demand >= 3*level
		}
	}
	c.uneven.Store(hasLight && hasHeavy)
	c.share.Store(shareOf(limit))
	c.leastShare.Store(shareOf(least))
	c.grant()
}

// Uneven reports whether some sender has lately used up its level, while another was light.
func (c *Credit) Uneven() bool { return c.uneven.Load() }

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
func (c *Credit) tryTake(a *Account, bytes int64) bool {
	held, window := a.Held(), c.window()
	withinLevel := held < a.Level() && c.Held() < window+window/2
	if !withinLevel && held+bytes > window/int64(max(1, len(c.publishers)*len(a.publisher.accounts))) {
		return false
	}
	c.heldPeak = max(c.heldPeak, c.held.Add(bytes))
	a.peak = max(a.peak, a.held.Add(bytes))
	return true
}

// TryTake takes bytes of credit if there is no need to wait. They may overdraw the level.
func (a *Account) TryTake(bytes int64) bool {
	a.credit.mu.Lock()
	defer a.credit.mu.Unlock()
	return a.credit.tryTake(a, bytes)
}

// Take is TryTake that waits until it succeeds or ctx ends.
func (a *Account) Take(ctx context.Context, bytes int64) error {
	if a.TryTake(bytes) {
		return nil
	}
	c, w := a.credit, &waiter{a, bytes, make(chan struct{})}
	c.mu.Lock()
	c.waiters = append(c.waiters, w)
	c.grant()
	c.mu.Unlock()
	select {
	case <-w.granted:
		return nil
	case <-ctx.Done():
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	i := slices.Index(c.waiters, w)
	if i < 0 {
		return nil
	}
	c.waiters = slices.Delete(c.waiters, i, i+1)
	return ctx.Err()
}

// Return gives credit back. It is cheap enough to call for each write, because those
// who wait get it only at the next Grant or Review.
func (a *Account) Return(bytes int64) {
	a.held.Add(-bytes)
	a.credit.held.Add(-bytes)
}

// Grant gives returned credit to those who wait.
func (c *Credit) Grant() {
	if c.Waiting() > 0 {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.grant()
	}
}

// Waiting returns about how many calls of Take are waiting.
func (c *Credit) Waiting() int64 { return c.waiting.Load() }

func (c *Credit) grant() {
	c.waiters = slices.DeleteFunc(c.waiters, func(w *waiter) bool {
		taken := c.tryTake(w.account, w.bytes)
		if taken {
			close(w.granted)
		}
		return taken
	})
	c.waiting.Store(int64(len(c.waiters)))
}
