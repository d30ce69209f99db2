package http1

import (
	"context"
	"crypto/tls"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/net/dial"
	"github.com/shardroot/shardroot/internal/net/retry"
)

// This file opens and keeps a Host's connections.

type hostConn struct {
	*Conn
	socket    net.Conn // under any TLS
	request   []byte
	unwatch   func() bool // stops watching the Host's lifetime
	host      *Host
	idleSince atomic.Int64 // zero while it is in use
}

func (c *hostConn) close() {
	c.unwatch()
	c.socket.Close()
	c.host.Pool.Remove(c)
}

// IdleSince implements dial.Kept.
func (c *hostConn) IdleSince() (time.Duration, bool) {
	since := time.Duration(c.idleSince.Load())
	if since != 0 && c.host.tls == nil {
		return since - dial.PlainHandicap, true
	}
	return since, since != 0
}

// CloseIfIdle implements dial.Kept.
func (c *hostConn) CloseIfIdle() bool {
	h := c.host
	h.mu.Lock()
	defer h.mu.Unlock()
	i := slices.Index(h.idle, c)
	if i < 0 {
		return false
	}
	if h.idle = slices.Delete(h.idle, i, i+1); i < h.unused {
		h.unused--
	}
	c.close()
	return true
}

// endWith closes c if ctx ends before keep is called, which reports whether c is still open.
func (c *hostConn) endWith(ctx context.Context) (keep func() bool) {
	if ctx.Done() == nil {
		return func() bool { return true }
	}
	return context.AfterFunc(ctx, c.close)
}

// Connect opens a connection for a later request.
func (h *Host) Connect(ctx context.Context) error {
	if h.proxied != nil {
		return nil
	}
	c, err := h.dial(ctx, time.Time{})
	if err == nil {
		h.putIdle(c)
	}
	return err
}

// dial returns a new connection. One handshake at a time outlives a caller that gives
// up, so that the Observer learns of servers that always lose a race.
func (h *Host) dial(ctx context.Context, deadline time.Time) (*hostConn, error) {
	if !deadline.IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline)
		defer cancel()
	}
	if h.lasting.Swap(true) {
		return h.shakeHands(ctx)
	}
	var c *hostConn
	ended := make(chan error)
	go func() {
		defer h.lasting.Store(false)
		var err error
		c, err = h.shakeHands(h.lifetime)
		select {
		case ended <- err:
		case <-ctx.Done():
			if err == nil {
				h.putIdle(c)
			}
		}
	}()
	select {
	case err := <-ended:
		return c, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// expectMore waits, since a process that is about to end would have to wait for it.
var expectMore = sync.OnceFunc(func() {
	const delay, connections = 500 * time.Millisecond, 1024
	time.AfterFunc(delay, func() { ExpectConnections(connections) })
})

func (h *Host) shakeHands(ctx context.Context) (*hostConn, error) {
	expectMore()
	if err := h.lifetime.Err(); err != nil {
		return nil, err
	}
	socket, err := dial.Through(ctx, nil, h.Guard.Before(func(ctx context.Context, network, address string) (net.Conn, error) {
		began := time.Now()
		c, err := (&net.Dialer{Timeout: h.limits.DialTimeout, KeepAlive: -1}).DialContext(ctx, network, address)
		if err == nil && h.Observer != nil {
			h.Observer.Connected(handshakeTime(c, time.Since(began)))
		}
		return c, err
	}), "tcp", h.address)
	if err != nil {
		return nil, err
	}
	c := socket
	if h.tls != nil {
		c = tls.Client(c, h.tls) // The first write shakes hands, in the request's time.
	}
	kept := &hostConn{Conn: NewConn(c), socket: socket, host: h, unwatch: context.AfterFunc(h.lifetime, func() { socket.Close() })}
	h.Pool.Add(kept)
	return kept, nil
}

func (h *Host) takeIdle() *hostConn {
	h.mu.Lock()
	defer h.mu.Unlock()
	last := len(h.idle) - 1
	if last < 0 {
		return nil
	}
	c := h.idle[last]
	h.idle, h.unused = slices.Delete(h.idle, last, last+1), min(h.unused, last)
	c.idleSince.Store(0)
	c.wake()
	return c
}

func (h *Host) putIdle(c *hostConn) {
	c.rest()
	c.idleSince.Store(int64(max(retry.Now(), 1)))
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.idle = append(h.idle, c); !h.sweeping {
		h.sweeping, h.unused = true, len(h.idle)
		time.AfterFunc(h.limits.IdleTimeout, h.sweep)
	}
}

// sweep closes the connections that were not needed since it last ran.
func (h *Host) sweep() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, c := range h.idle[:h.unused] {
		c.close()
	}
	h.idle = slices.Delete(h.idle, 0, h.unused)
	if h.unused, h.sweeping = len(h.idle), len(h.idle) > 0; h.sweeping {
		time.AfterFunc(h.limits.IdleTimeout, h.sweep)
	}
}

func (h *Host) closeIdle() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, c := range h.idle {
		c.close()
	}
	h.idle, h.unused = nil, 0
}
