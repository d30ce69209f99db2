// Package server is the serving side of package http1.
package server

import (
	"bufio"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime/debug"
	"time"

	"github.com/shardroot/shardroot/internal/net/conns"
	"github.com/shardroot/shardroot/internal/net/epoll"
	"github.com/shardroot/shardroot/internal/net/http1"
)

const (
	// lingerTime lets a client that is still sending read its reply before the connection is reset.
	lingerTime = 500 * time.Millisecond
	// usualHeadBytes is the room for a head that every connection has.
	usualHeadBytes = 1 << 10
	// maxEmptyLines are passed over before a request. Some clients send one after a body.
	maxEmptyLines = 4
)

// A Server serves HTTP/1.0 and 1.1. All its fields are required.
//
// A request's context ends when its client has gone, provided that its body has been read,
// and conns.FromContext finds its connection there. A reply without a Content-Length is
// kept in memory until the handler returns or flushes. The Handler may be a Shortcut too.
type Server struct {
	Handler http.Handler
	Log     *slog.Logger

	// IdleTimeout runs until a request's first byte, and the others from then on.
	IdleTimeout, HeadTimeout, BodyTimeout, ReplyTimeout time.Duration
	// HalfClosedTimeout is how long a client that has ended its side of the connection counts as
	// present. It may be waiting for its reply, and nothing tells it from one that has gone.
	HalfClosedTimeout time.Duration
}

// A conn is a connection with what its requests use in turn.
type conn struct {
	net.Conn
	account *conns.Conn
	tls     *tls.ConnectionState
	in      *bufio.Reader
	head    [usualHeadBytes]byte
	reply   reply
	client  *presence
	// requestBytes is the part of the account that the request in progress holds.
	requestBytes int64
	// readBy and writeBy are the socket's deadlines.
	readBy, writeBy time.Time
	// next, unless nil, is the Handler that a round has found for the request in the buffer.
	next http.Handler
	// done is the ShortRequest.Done of the request in progress.
	done func()
	loan
}

// Read implements net.Conn.
func (c *conn) Read(p []byte) (int, error) {
	if c.hasty {
		return c.socket.TryRead(p)
	}
	return c.Conn.Read(p)
}

// SetReadDeadline implements net.Conn.
func (c *conn) SetReadDeadline(t time.Time) error {
	c.readBy = t
	return c.Conn.SetReadDeadline(t)
}

// SetWriteDeadline implements net.Conn.
func (c *conn) SetWriteDeadline(t time.Time) error {
	c.writeBy = t
	return c.Conn.SetWriteDeadline(t)
}

// serves reports whether a deadline will do for a timeout that starts now. It may be
// a little early, so that a busy connection seldom moves the runtime's timers.
func serves(deadline, now time.Time, timeout time.Duration) bool {
	left := deadline.Sub(now)
	return left <= timeout && left > timeout-timeout/64
}

func (c *conn) charge(bytes int64) {
	c.requestBytes += bytes
	c.account.Charge(bytes)
}

// settle frees all that the request in progress was charged.
func (c *conn) settle() {
	c.account.Free(c.requestBytes)
	c.requestBytes = 0
}

// finish calls the Done of the last ShortRequest, unless that has been called.
func (c *conn) finish() {
	if done := c.done; done != nil {
		c.done = nil
		done()
	}
}

// Serve serves a connection without TLS, and closes it.
func (s *Server) Serve(c *conns.Conn) { s.ServeTLS(c, c.Conn, nil) }

// ServeTLS serves the requests that come on socket, which is what TLS makes of
// account's bytes, and closes both.
func (s *Server) ServeTLS(account *conns.Conn, socket net.Conn, state *tls.ConnectionState) {
	s.serve(account, socket, state, nil)
}

// serve lends the connection to g whenever it can, unless that is nil.
func (s *Server) serve(account *conns.Conn, link net.Conn, state *tls.ConnectionState, g *gatherer) {
	defer account.Close()
	defer func() {
		if cause := recover(); cause != nil {
			s.Log.Error("a request's handler panicked", "cause", cause, "stack", string(debug.Stack()))
		}
	}()
	c := &conn{Conn: link, account: account, tls: state}
	c.in = bufio.NewReader(c)
	c.socket, _ = link.(*epoll.Socket)
	defer g.forget(c)
	c.reply, c.client = reply{conn: c, header: http.Header{}}, newPresence(c, s.HalfClosedTimeout)
	defer c.client.end()
	defer c.finish()
	// A deadline fails only on a closed connection, and then so does the next read.
	for more := true; more; {
		if account.Pass(conns.ClientsTurn); !g.borrow(c) {
			return
		}
		if now := time.Now(); !serves(c.readBy, now, s.IdleTimeout) {
			_ = c.SetReadDeadline(now.Add(s.IdleTimeout))
		}
		if !c.awaitRequest() {
			return
		}
		account.Pass(conns.ServersTurn)
		account.Use(0)
		more = s.serveRequest(c)
		c.finish()
		c.settle()
	}
	account.Pass(conns.NobodysTurn)
	if half, ok := link.(interface{ CloseWrite() error }); ok && half.CloseWrite() == nil {
		_ = c.SetReadDeadline(time.Now().Add(lingerTime))
		_, _ = io.Copy(io.Discard, link)
	}
}

// awaitRequest reports whether a request has begun.
func (c *conn) awaitRequest() bool {
	for range maxEmptyLines {
		if next, err := c.in.Peek(2); err != nil || string(next) != "\r\n" {
			return err == nil
		}
		_, _ = c.in.Discard(2) // They are in the buffer.
	}
	return true
}

func (c *conn) readRequest() (*http.Request, error) {
	head, lines, err := readSection(c.in, c.head[:0], func() { c.charge(http1.MaxHeadBytes) })
	if lines == 0 && errors.Is(err, errTooLong) {
		return nil, refusal(http.StatusRequestURITooLong)
	} else if err != nil {
		return nil, err
	}
	c.charge(RequestBytes(len(head), lines))
	r := (&http.Request{TLS: c.tls, Body: http.NoBody}).WithContext(c.client)
	return r, parseHead(r, string(head), lines-1)
}

// serveRequest makes one exchange, and reports whether another may follow.
func (s *Server) serveRequest(c *conn) bool {
	w, began := &c.reply, time.Now()
	if !serves(c.writeBy, began, s.ReplyTimeout) {
		_ = c.SetWriteDeadline(began.Add(s.ReplyTimeout))
	}
	if shortcut, ok := s.Handler.(Shortcut); ok && c.tls == nil {
		defer func() { shortcut.Gate().ChargeRequest(time.Since(began)) }()
	}
	data, headBytes := c.buffered()
	if headBytes == 0 {
		c.account.Pass(conns.NobodysTurn)
		_ = c.SetReadDeadline(began.Add(s.HeadTimeout))
	}
	handler, err := s.tryShortcut(c, data, headBytes, began)
	if handler == nil {
		return err == nil
	}
	r, err := c.readRequest()
	if err != nil {
		if status, refused := errors.AsType[refusal](err); refused {
			last := &http.Request{Close: true}
			if r != nil {
				last.Method = r.Method // A HEAD gets no body.
			}
			w.begin(last, nil, began)
			http.Error(w, status.Error(), int(status))
			w.finish()
		}
		return false
	}
	var b *body
	if r.ContentLength == 0 {
		c.client.allowWatching()
	} else {
		c.account.Pass(conns.NobodysTurn)
		_ = c.SetReadDeadline(began.Add(s.BodyTimeout))
		b = newBody(c, r.ContentLength, r.ProtoMinor > 0 && r.Header["Expect"] != nil)
		r.Body = b
	}
	w.begin(r, b, began)
	handler.ServeHTTP(w, r)
	c.client.stopWatching()
	more := w.finish() && !r.Close && (b == nil || b.skip())
	c.client.stopWatching() // The end of a body that was skipped allows it again.
	return more
}
