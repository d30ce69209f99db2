// Package server is the serving side of package http1.
package server

import (
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/net/http1"
)

const (
	// lingerTime lets a client that is still sending read its reply before the connection is reset.
	lingerTime = 500 * time.Millisecond
	// acceptPause is the wait after a failure to accept, such as a lack of files.
	acceptPause = 100 * time.Millisecond
)

// A Server serves HTTP/1.0 and 1.1 without TLS. All its fields are required.
//
// A request's context ends when its client has gone, provided that its body has been
// read. A reply without a Content-Length is kept in memory until the handler returns.
type Server struct {
	Handler        http.Handler
	Log            *slog.Logger
	MaxConnections int64

	// IdleTimeout runs until a request's first byte, and the others from then on.
	IdleTimeout, HeadTimeout, BodyTimeout, ReplyTimeout time.Duration

	open atomic.Int64
}

// Serve serves connections until l is closed.
func (s *Server) Serve(l net.Listener) error {
	for {
		c, err := l.Accept()
		if errors.Is(err, net.ErrClosed) {
			return err
		} else if err != nil {
			s.Log.Error("a connection could not be accepted", "error", err)
			time.Sleep(acceptPause)
			continue
		}
		if s.open.Load() >= s.MaxConnections {
			c.Close()
			continue
		}
		s.open.Add(1)
		go func() {
			defer s.open.Add(-1)
			defer c.Close()
			s.serveConn(http1.NewConn(c))
		}()
	}
}

func (s *Server) serveConn(c *http1.Conn) {
	defer func() {
		if cause := recover(); cause != nil {
			s.Log.Error("a request's handler panicked", "cause", cause, "stack", string(debug.Stack()))
		}
	}()
	w, client := &reply{conn: c, header: http.Header{}}, newPresence(c)
	defer client.end()
	// A deadline fails only on a closed connection, and then so does the next read.
	for {
		c.ExpectHead()
		_ = c.SetReadDeadline(time.Now().Add(s.IdleTimeout))
		if !awaitRequest(c) {
			return
		}
		if !s.serveRequest(c, w, client) {
			break
		}
	}
	if tcp, ok := c.Conn.(*net.TCPConn); ok && tcp.CloseWrite() == nil {
		_ = c.SetReadDeadline(time.Now().Add(lingerTime))
		_, _ = io.Copy(io.Discard, tcp)
	}
}

// awaitRequest reports whether a request has begun. It passes over empty lines,
// which some clients send after a body.
func awaitRequest(c *http1.Conn) bool {
	for {
		next, err := c.Reader.Peek(1)
		if err != nil || next[0] != '\r' && next[0] != '\n' {
			return err == nil
		}
		_, _ = c.Reader.Discard(1) // It is in the buffer.
	}
}

// serveRequest makes one exchange, and reports whether another may follow.
func (s *Server) serveRequest(c *http1.Conn, w *reply, client *presence) bool {
	began := time.Now()
	_ = c.SetReadDeadline(began.Add(s.HeadTimeout))
	_ = c.SetWriteDeadline(began.Add(s.ReplyTimeout))
	r, err := http.ReadRequest(c.Reader)
	if status := objection(c, r, err); status != 0 {
		w.begin(&http.Request{Close: true}, nil, began)
		http.Error(w, http.StatusText(status), status)
		w.finish()
		return false
	}
	c.ExpectBody()
	*r = *r.WithContext(client) // In place, which allocates nothing.
	var b *body
	if r.Body == http.NoBody {
		client.allowWatching()
	} else {
		_ = c.SetReadDeadline(began.Add(s.BodyTimeout))
		b = &body{r.Body, w, client, r.ContentLength, r.ProtoMinor > 0 && r.Header["Expect"] != nil}
		r.Body = b
	}
	w.begin(r, b, began)
	s.Handler.ServeHTTP(w, r)
	client.stopWatching()
	return w.finish() && !r.Close && (b == nil || b.skip())
}
