package server

import (
	"context"
	"errors"
	"io"
	"os"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/net/conns"
)

// A presence is the context of a connection's requests, which ends when the client
// has gone. Few requests wait for anything, so it watches the connection only once
// a handler has asked for Done.
type presence struct {
	context.Context
	end               context.CancelFunc
	conn              *conn
	halfClosedTimeout time.Duration

	mu       sync.Mutex
	mayWatch bool          // the request has been read, and its handler is running
	watcher  chan struct{} // closed when the watching has ended; nil unless it began
	leaving  *time.Timer   // is the watcher's until that has ended
}

func newPresence(c *conn, halfClosedTimeout time.Duration) *presence {
	ctx, end := context.WithCancel(conns.NewContext(c.account))
	return &presence{Context: ctx, end: end, conn: c, halfClosedTimeout: halfClosedTimeout}
}

func (p *presence) allowWatching() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.mayWatch = true
}

// Done implements context.Context.
func (p *presence) Done() <-chan struct{} {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.mayWatch && p.watcher == nil {
		p.watcher = make(chan struct{})
		p.conn.account.Pass(conns.NobodysTurn)
		_ = p.conn.SetReadDeadline(time.Time{})
		go p.watch(p.watcher)
	}
	return p.Context.Done()
}

func (p *presence) watch(ended chan<- struct{}) {
	defer close(ended)
	if _, err := p.conn.in.Peek(1); errors.Is(err, io.EOF) {
		p.leaving = time.AfterFunc(p.halfClosedTimeout, p.end)
	} else if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		p.end()
	}
}

// stopWatching returns when the connection may be read again.
func (p *presence) stopWatching() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.mayWatch = false; p.watcher != nil {
		_ = p.conn.SetReadDeadline(time.Unix(1, 0))
		<-p.watcher
		if p.watcher = nil; p.leaving != nil {
			p.leaving.Stop()
		}
	}
}
