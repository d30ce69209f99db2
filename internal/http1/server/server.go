// Package server is the serving side of package http1.
package server

import (
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/http1"
)

const (
	// maxUnreadBytes is how much of a body that the handler left is read to keep the connection.
	maxUnreadBytes = 256 << 10
	// lingerTime lets a client that is still sending read its reply before the connection is reset.
	lingerTime = 500 * time.Millisecond
	// acceptPause is the wait after a failure to accept, such as a lack of files.
	acceptPause = 100 * time.Millisecond
)

// A Server serves HTTP/1.0 and 1.1 without TLS. All its fields are required.
//
// A request's context never ends, so a handler must bound its own waits. A reply
// without a Content-Length is kept in memory until the handler returns.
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
		admitted := s.open.Add(1) <= s.MaxConnections
		go func() {
			defer s.open.Add(-1)
			defer c.Close()
			if admitted {
				s.serveConn(http1.NewConn(c))
			}
		}()
	}
}

func (s *Server) serveConn(c *http1.Conn) {
	defer func() {
		if cause := recover(); cause != nil {
			s.Log.Error("a request's handler panicked", "cause", cause, "stack", string(debug.Stack()))
		}
	}()
	w := &reply{conn: c, header: http.Header{}}
	// A deadline fails only on a closed connection, and then so does the next read.
	for {
		c.ExpectHead()
		_ = c.SetReadDeadline(time.Now().Add(s.IdleTimeout))
		if _, err := c.Reader.Peek(1); err != nil {
			return
		}
		if !s.serveRequest(c, w) {
			break
		}
	}
	if tcp, ok := c.Conn.(*net.TCPConn); ok && tcp.CloseWrite() == nil {
		_ = c.SetReadDeadline(time.Now().Add(lingerTime))
		_, _ = io.Copy(io.Discard, tcp)
	}
}

// serveRequest makes one exchange, and reports whether another may follow.
func (s *Server) serveRequest(c *http1.Conn, w *reply) bool {
	began := time.Now()
	_ = c.SetReadDeadline(began.Add(s.HeadTimeout))
	_ = c.SetWriteDeadline(began.Add(s.ReplyTimeout))
	r, err := http.ReadRequest(c.Reader)
	if status := objection(c, r, err); status != 0 {
		w.begin(&http.Request{Close: true}, began)
		http.Error(w, http.StatusText(status), status)
		w.finish()
		return false
	}
	c.ExpectBody()
	body := r.Body
	if body != http.NoBody {
		_ = c.SetReadDeadline(began.Add(s.BodyTimeout))
		if r.ProtoAtLeast(1, 1) && strings.EqualFold(r.Header.Get("Expect"), "100-continue") {
			_, _ = io.WriteString(c, "HTTP/1.1 100 Continue\r\n\r\n") // A failure shows in the body.
		}
	}
	w.begin(r, began)
	s.Handler.ServeHTTP(w, r)
	if !w.finish() || r.Close {
		return false
	}
	if body == http.NoBody {
		return true
	}
	// A body that was cut short ends like this too, but then nothing follows it.
	_, err = io.CopyN(io.Discard, body, maxUnreadBytes+1)
	return errors.Is(err, io.EOF)
}

// objection returns the status that refuses what ReadRequest returned, or 0.
func objection(c *http1.Conn, r *http.Request, err error) int {
	switch {
	case err != nil && c.Overrun():
		return http.StatusRequestHeaderFieldsTooLarge
	case err != nil:
		return http.StatusBadRequest
	case r.ProtoMajor != 1:
		return http.StatusHTTPVersionNotSupported
	case r.ProtoMinor > 0 && r.Host == "":
		return http.StatusBadRequest
	}
	// A proxy might take "Content-Length : 5" for a length, which ReadRequest does not.
	for name := range r.Header {
		if strings.Contains(name, " ") {
			return http.StatusBadRequest
		}
	}
	return 0
}
