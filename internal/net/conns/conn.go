package conns

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// A Conn is a connection of a Port, which may close it at any time. Its methods
// are safe for concurrent use. A nil Conn may be charged without limit.
type Conn struct {
	net.Conn
	port   *Port
	source source // on a port with a Grace
	// lastUse reads the first three.
	usedAt, favoredUntil atomic.Int64
	owed                 atomic.Int32
	turn                 atomic.Uint32
	// present ends when the connection leaves the port.
	present context.Context
	leave   context.CancelFunc
	// A settled connection has finished its handshake, and a trusted one showed a credential in it.
	settled bool // port.mu guards it
	trusted atomic.Bool
	// firstRequestBy is until when the request that came with its handshake may be unread. port.mu guards it.
	firstRequestBy time.Duration
	// lookedAt is when isSilent last spared it. port.mu guards it.
	lookedAt time.Duration
	// closingBytes is its part of the port's. port.mu guards it.
	closingBytes int64

	mu        sync.Mutex
	heldBytes int64
	removed   bool // from the port, so that nothing more is charged or freed
}

// Use notes that the connection is of use now, and will be for d more.
func (c *Conn) Use(d time.Duration) {
	if until := int64(now() + d); c != nil && until > c.usedAt.Load() {
		c.usedAt.Store(until)
	}
}

// Favor is Use(0), but the connection keeps its place for d more against strangers, and against all while it is owed an answer.
func (c *Conn) Favor(d time.Duration) {
	c.Use(0)
	c.favoredUntil.Store(int64(now() + d))
}

// Owe notes that the connection waits for one more answer, until Answered is called.
func (c *Conn) Owe() {
	if c != nil {
		c.owed.Add(1)
	}
}

// Answered ends one Owe.
func (c *Conn) Answered() {
	if c != nil {
		c.Use(0)
		c.owed.Add(-1)
	}
}

// lastUse returns until when the connection counts as used, if rival wants its room.
func (c *Conn) lastUse(rival *Conn) time.Duration {
	if rival.trusted.Load() && c.owed.Load() == 0 {
		return time.Duration(c.usedAt.Load())
	}
	return time.Duration(max(c.usedAt.Load(), c.favoredUntil.Load()))
}

// Charge counts memory that the connection cannot do without, such as a request's
// head. If the port is full, others are closed for it. Those that are busy or within the port's grace
// are spared until it holds what one that is full of connections does if they all have a request: twice its limit, and their heads.
func (c *Conn) Charge(bytes int64) {
	if c == nil || !c.add(bytes) {
		return
	}
	if p, claim := c.port, c.port.limits.Memory; claim.Held() > claim.Limit() {
		p.mu.Lock()
		defer p.mu.Unlock()
		most := 2*claim.Most() + claim.Most()/headShare
		// A search that has found only the busy is not made again for each of their requests.
		if claim.Held() > most || !c.isLight() && !c.trusted.Load() || now()-p.chargedAt >= retryPause {
			if !p.makeRoom(c, 0, 0, 0, true) {
				p.chargedAt = now()
			}
			if claim.Held() > most {
				p.makeRoom(c, 0, 0, 0, false)
			}
		}
	}
}

// Reserve counts memory for a body, if there is room, and returns how much it counted.
// Only stalled connections are closed for it, so large replies do not cut each other
// short, and it leaves a quarter of the port to what is charged. For a trusted connection, what
// strangers hold is room too.
func (c *Conn) Reserve(bytes int64) (counted int64, ok bool) {
	if c == nil {
		return 0, true
	}
	p := c.port
	limitBytes := p.limits.Memory.Limit()
	counted = min(bytes, limitBytes/2) // No body is too large for an idle port.
	need := counted + limitBytes/4
	if c.trusted.Load() && p.trustedBytes.Load()+need <= limitBytes {
		c.Charge(counted)
		return counted, true
	}
	if p.limits.Memory.Held()+need > limitBytes {
		p.mu.Lock()
		defer p.mu.Unlock()
		if now()-p.searchedAt < retryPause {
			return 0, false
		}
		if !p.makeRoom(c, 0, need, stalledAfter, false) {
			p.searchedAt = now()
			return 0, false
		}
	}
	return counted, c.add(counted)
}

// Free takes back what Charge or Reserve counted.
func (c *Conn) Free(bytes int64) {
	if c != nil && bytes != 0 {
		c.add(-bytes)
	}
}

func (c *Conn) add(bytes int64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.removed {
		c.count(bytes)
	}
	return !c.removed
}

// count is called with mu held.
func (c *Conn) count(bytes int64) {
	c.heldBytes += bytes
	if c.port.limits.Memory.Add(bytes); c.trusted.Load() {
		c.port.trustedBytes.Add(bytes)
	}
}

func (c *Conn) settle(trusted bool) {
	p := c.port
	p.mu.Lock()
	defer p.mu.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	if trusted && !c.removed {
		if len(p.known) >= maxKnown {
			clear(p.known)
		}
		p.known[c.source.Prefix] = now()
		p.countStranger(c, -1)
		p.trusted++
		p.trustedBytes.Add(c.heldBytes)
	}
	c.settled, c.firstRequestBy = true, now()+p.limits.Grace
	c.trusted.Store(trusted)
	p.crowd.wake()
}

// Leave takes the connection out of its port without closing it.
func (c *Conn) Leave() {
	p := c.port
	p.mu.Lock()
	defer p.mu.Unlock()
	p.remove(c)
	p.closingBytes, c.closingBytes = p.closingBytes-c.closingBytes, 0
	p.closed.Signal()
}

// Left returns a channel that is closed when the connection leaves its port.
func (c *Conn) Left() <-chan struct{} { return c.present.Done() }

// Close implements net.Conn.
func (c *Conn) Close() error {
	c.Leave()
	return c.Conn.Close()
}

type contextKey struct{}

// NewContext returns a context for the requests that c brings. It ends when c leaves its port,
// and never if c is nil.
func NewContext(c *Conn) context.Context {
	if c == nil {
		return context.Background()
	}
	return context.WithValue(c.present, contextKey{}, c)
}

// FromContext returns the connection that brought a request, or nil if no Port accepted it.
func FromContext(ctx context.Context) *Conn {
	c, _ := ctx.Value(contextKey{}).(*Conn)
	return c
}
