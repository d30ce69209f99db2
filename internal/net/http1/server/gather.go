package server

import (
	"errors"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/net/conns"
	"github.com/shardroot/shardroot/internal/net/epoll"
	"github.com/shardroot/shardroot/internal/net/http1"
)

// This file answers the requests of many connections together, in rounds (journal/gathered-reads.md).
//
// A connection that brings such requests is lent to the gatherer, and its goroutine sleeps. A worker
// takes one request from each connection that has one, has the Shortcut answer them all, and
// writes the replies. So the busier a server is, the less each request costs it. A worker waits for nothing
// but requests, unless it has stepped aside. Whatever else there is to do, it gives the connection back to its goroutine.

const (
	// MaxRound is the most ShortRequests that a Shortcut is given at once.
	MaxRound = 32
	// With several cores and no pauses, a round has at most sharedRound, which fills the vector lanes. A client has
	// few requests under way, and full rounds would leave all of them to two or three cores (journal/hot-start.md).
	sharedRound = 8
	// A worker that finds a full round after working for shortStreak gets help.
	shortStreak = 200 * time.Microsecond
	// A worker that has found requests for so long without a break gets help, or lets other goroutines run.
	longStreak = time.Millisecond
	// lendAfter keeps a client that asks only once from costing more than it did.
	lendAfter = 2
	// A connection stays with its goroutine once it has brought more of other requests, by up to maxWorth.
	maxWorth = 16
	// maxIdleHelpers wait for work with their stacks grown.
	maxIdleHelpers = 16
)

// A gatherer has the workers of one port.
type gatherer struct {
	server   *Server
	shortcut Shortcut
	poller   *epoll.Poller
	pauser   pauser
	pause    *epoll.Timer // for the worker that may wait
	threads  int          // that may run Go code at once
	lookout  lookout
	stopped  chan struct{}

	workers atomic.Int32
	waiting atomic.Bool // a worker has the right to wait for the poller
	helpers chan func()
	idle    atomic.Int32 // helpers

	mu         sync.RWMutex
	conns      map[int32]*conn
	lastNumber int32
}

// Who may use a connection that has a number.
const (
	kept    = iota // its goroutine, or a round
	missed         // the same, and the poller has told of it meanwhile
	offered        // the first to change that
)

// A loan is a connection's part in gathering.
type loan struct {
	socket *epoll.Socket // nil if it cannot be lent
	number int32         // zero before the first loan
	worthy int           // its requests that were worth gathering, less the others
	state  atomic.Int32
	back   chan struct{}

	// These belong to whoever may use the connection.
	hasty    bool // reading fails rather than waits
	servedAt time.Time
	unsent   []byte // of the last reply
	broken   bool
}

// Listen serves a port without TLS until l is closed.
func (s *Server) Listen(l net.Listener, limits conns.Limits) error {
	port := conns.NewPort(limits)
	shortcut, ok := s.Handler.(Shortcut)
	if !ok {
		return port.Serve(l, s.Log, s.Serve)
	}
	p, err := epoll.NewPoller()
	if errors.Is(err, errors.ErrUnsupported) {
		return port.Serve(l, s.Log, s.Serve)
	} else if err != nil {
		return err
	}
	g := &gatherer{
		server: s, shortcut: shortcut, poller: p, threads: runtime.GOMAXPROCS(0),
		stopped: make(chan struct{}), helpers: make(chan func()), conns: map[int32]*conn{},
	}
	defer close(g.stopped)
	defer p.Close()
	if g.pause, err = epoll.NewTimer(); err != nil {
		return err
	}
	defer g.pause.Close()
	if g.lookout.alarm, err = epoll.NewTimer(); err != nil {
		return err
	}
	defer g.lookout.alarm.Close()
	go g.watch()
	go http1.ExpectConnections(limits.Connections)
	g.workers.Store(1)
	go g.work()
	return port.Serve(socketListener{l}, s.Log, func(c *conns.Conn) { s.serve(c, c.Conn, nil, g) })
}

type socketListener struct{ net.Listener }

func (l socketListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return epoll.NewSocket(conns.Tune(c)), nil
}

// borrow takes c, if that is worthwhile, until there is something for its goroutine to do.
// It reports whether c is still of use. If not, a round may yet be using its buffer.
func (g *gatherer) borrow(c *conn) bool {
	if g == nil || c.socket == nil || c.worthy < lendAfter || c.in.Buffered() > 0 || g.poller.Adopt(c.socket) != nil {
		return true
	}
	if c.number == 0 {
		g.enrol(c)
	}
	c.servedAt = time.Now()
	idle := time.NewTimer(g.server.IdleTimeout)
	defer idle.Stop()
	c.state.Store(missed)
	g.offer(c)
	for {
		select {
		case <-c.back:
			return g.resume(c)
		case <-c.account.Left():
			return false
		case <-g.stopped:
			return false
		case <-idle.C:
		}
		left := g.server.IdleTimeout
		if c.state.CompareAndSwap(offered, kept) {
			if left -= time.Since(c.servedAt); left <= 0 {
				return false
			}
			g.offer(c)
		}
		idle.Reset(left)
	}
}

// resume finishes what a round has left of its reply.
func (g *gatherer) resume(c *conn) bool {
	if unsent := c.unsent; len(unsent) > 0 && !c.broken {
		c.charge(int64(len(unsent)))
		defer c.settle()
		_ = c.SetWriteDeadline(time.Now().Add(g.server.ReplyTimeout))
		_, err := c.Write(unsent)
		c.unsent, c.broken = nil, err != nil
	}
	return !c.broken
}

func (g *gatherer) enrol(c *conn) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for c.number == 0 || g.conns[c.number] != nil {
		g.lastNumber++
		c.number = g.lastNumber
	}
	c.back, g.conns[c.number] = make(chan struct{}, 1), c
}

func (g *gatherer) forget(c *conn) {
	if c.number != 0 {
		g.mu.Lock()
		defer g.mu.Unlock()
		delete(g.conns, c.number)
	}
}

// offer lets the next round take c.
func (g *gatherer) offer(c *conn) {
	c.account.Pass(conns.ClientsTurn)
	// Watching anew tells of what has come meanwhile.
	if c.state.Swap(offered) == missed && g.poller.Watch(c.socket, c.number) != nil && c.state.CompareAndSwap(offered, kept) {
		c.worthy = 0
		c.giveBack()
	}
}

// weigh counts a request. A change of pollers costs several requests' time, so one that ends a loan counts for many.
func (l *loan) weigh(worthGathering bool) {
	switch {
	case worthGathering:
		l.worthy = min(l.worthy+1, maxWorth)
	case l.worthy == lendAfter:
		l.worthy = -maxWorth
	default:
		l.worthy = max(l.worthy-1, -maxWorth)
	}
}

func (l *loan) giveBack() { l.back <- struct{}{} }

// take reports whether the caller, whom the poller has told of the connection, may now use it.
func (l *loan) take() bool {
	for {
		if l.state.CompareAndSwap(offered, kept) {
			return true
		} else if l.state.CompareAndSwap(kept, missed) || l.state.Load() == missed {
			return false
		}
	}
}
