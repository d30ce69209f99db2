// Package memory is the one account of a process's memory.
//
// Whatever holds buffers in proportion to its load has a Claim, and charges that before it makes
// one. All claims draw on the same free memory, so each may use what the others leave, and together
// they cannot take more than there is. What no claim counts is measured after each collection, and
// comes out of the free memory too.
//
// A claim can always have its least, and a claim that holds nothing can take anything. So no user
// ever waits for another, but only for its own earlier buffers.
package memory

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/sys/assert"
)

// An Account is charged in steps of one part in steps of its size, so that most charges touch only their own Claim.
const steps = 1024

// An Account has the memory that its claims share. Its methods are safe for concurrent use.
// A nil Account has as much as they want.
type Account struct {
	stepBytes int64
	// freeBytes is negative while the process holds too much. It changes only with mu held.
	freeBytes atomic.Int64

	mu     sync.Mutex
	claims []*Claim
	// collectedBytes is what the claims held at the last call of Collected.
	collectedBytes int64
}

// NewAccount returns an Account that has sizeBytes free until it is first settled.
func NewAccount(sizeBytes int64) *Account {
	a := &Account{stepBytes: max(1, sizeBytes/steps)}
	a.freeBytes.Store(sizeBytes)
	return a
}

// Settle takes a measurement: the process has room for roomBytes beyond all that it holds now.
// That counts the caches which give way as room, and is negative if it holds too much even without them.
func (a *Account) Settle(roomBytes int64) {
	a.mu.Lock()
	claims := a.claims
	for _, c := range claims {
		c.chargedBytes.Store(c.heldBytes.Load())
	}
	a.freeBytes.Store(roomBytes)
	a.mu.Unlock()
	for _, c := range claims {
		c.admit()
	}
}

// Collected is Settle for a figure from a collection since its last call. That may not have seen what the claims have gained
// meanwhile, so the gain comes out of the room. It may be counted twice, and so it never makes the process short.
func (a *Account) Collected(roomBytes int64) {
	var heldBytes int64
	a.mu.Lock()
	for _, c := range a.claims {
		heldBytes += c.Held()
	}
	gainedBytes := heldBytes - a.collectedBytes
	a.collectedBytes = heldBytes
	a.mu.Unlock()
	a.Settle(roomBytes - max(0, min(gainedBytes, roomBytes)))
}

// FreeBytes returns how much more the claims may take together. It is negative if they must give some back.
func (a *Account) FreeBytes() int64 { return a.freeBytes.Load() }

// Lack returns by how much the process is short of memory, or zero.
func (a *Account) Lack() int64 {
	if a == nil {
		return 0
	}
	return max(0, -a.freeBytes.Load())
}

// Open returns a Claim that may always hold leastBytes, and up to mostBytes while the Account has them free.
func (a *Account) Open(name string, leastBytes, mostBytes int64) *Claim {
	assert.That(leastBytes <= mostBytes, "a claim's least is within its most")
	c := &Claim{Name: name, account: a, leastBytes: leastBytes, mostBytes: mostBytes}
	if a != nil {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.claims = append(a.claims, c)
	}
	return c
}

// Claims returns all that have been opened.
func (a *Account) Claims() []*Claim {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.claims[:len(a.claims):len(a.claims)]
}

// Fixed returns a Claim of sizeBytes that belongs to no Account.
func Fixed(sizeBytes int64) *Claim { return (*Account)(nil).Open("", sizeBytes, sizeBytes) }

// A Claim counts one user's memory. Its methods are safe for concurrent use.
type Claim struct {
	Name                  string
	account               *Account
	leastBytes, mostBytes int64
	heldBytes             atomic.Int64
	// chargedBytes is what the account has counted. It is at least heldBytes, and at most two steps more.
	chargedBytes atomic.Int64

	waiting atomic.Int32
	mu      sync.Mutex
	waiters list.List // of *waiter, oldest first
}

type waiter struct {
	bytes int64
	taken chan struct{}
}

// Held returns how much the user holds.
func (c *Claim) Held() int64 { return c.heldBytes.Load() }

// Least returns the lowest that Limit can be.
func (c *Claim) Least() int64 { return c.leastBytes }

// Most returns the highest that Limit can be.
func (c *Claim) Most() int64 { return c.mostBytes }

// Limit returns how much the user may hold now.
func (c *Claim) Limit() int64 {
	if c.account == nil {
		return c.mostBytes
	}
	return min(max(c.chargedBytes.Load()+c.account.freeBytes.Load(), c.leastBytes), c.mostBytes)
}

// Lack is that of the Account.
func (c *Claim) Lack() int64 { return c.account.Lack() }

// Add counts bytes whatever the Limit, or gives them back if they are negative. It returns how much is then held.
func (c *Claim) Add(bytes int64) (heldBytes int64) {
	heldBytes = c.heldBytes.Add(bytes)
	if c.follow(heldBytes); bytes < 0 {
		c.admit()
	}
	return heldBytes
}

// Set is Add for a user that keeps its own count, and never calls Take.
func (c *Claim) Set(heldBytes int64) {
	c.heldBytes.Store(heldBytes)
	c.follow(heldBytes)
}

// follow tells the account once heldBytes has left what that has counted.
func (c *Claim) follow(heldBytes int64) {
	a := c.account
	if a == nil {
		return
	}
	if chargedBytes := c.chargedBytes.Load(); heldBytes <= chargedBytes && heldBytes >= chargedBytes-2*a.stepBytes {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	chargedBytes := c.heldBytes.Load() + a.stepBytes
	a.freeBytes.Add(c.chargedBytes.Swap(chargedBytes) - chargedBytes)
}

// Take waits until bytes fit the Limit, or nothing else is held, and then counts them. Takers are served in
// order. Add gives the bytes back. Whoever holds some must not Take more of the same Claim.
func (c *Claim) Take(ctx context.Context, bytes int64) error {
	if c.waiting.Load() == 0 && c.tryTake(bytes) {
		return nil
	}
	w := &waiter{bytes, make(chan struct{})}
	c.mu.Lock()
	place := c.waiters.PushBack(w)
	c.waiting.Add(1)
	c.mu.Unlock()
	c.admit() // The last holder may have left before it could see w.
	select {
	case <-w.taken:
		return nil
	case <-ctx.Done():
	}
	c.mu.Lock()
	select {
	case <-w.taken:
		c.mu.Unlock()
		return nil
	default:
	}
	c.waiters.Remove(place)
	c.waiting.Add(-1)
	c.mu.Unlock()
	c.admit()
	return ctx.Err()
}

func (c *Claim) tryTake(bytes int64) bool {
	for {
		heldBytes := c.heldBytes.Load()
		if heldBytes > 0 && heldBytes+bytes > c.Limit() {
			return false
		}
		if c.heldBytes.CompareAndSwap(heldBytes, heldBytes+bytes) {
			c.follow(heldBytes + bytes)
			return true
		}
	}
}

// admit serves the waiters that fit.
func (c *Claim) admit() {
	if c.waiting.Load() == 0 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for first := c.waiters.Front(); first != nil && c.tryTake(first.Value.(*waiter).bytes); first = c.waiters.Front() {
		close(c.waiters.Remove(first).(*waiter).taken)
		c.waiting.Add(-1)
	}
}
