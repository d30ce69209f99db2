package server

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/net/http1"
)

// maxUnreadBytes is how much of a body that the handler left is read to keep the connection.
const maxUnreadBytes = 256 << 10

// objection returns the status that refuses what ReadRequest returned, or 0.
func objection(c *http1.Conn, r *http.Request, err error) int {
	switch {
	case err != nil && c.Overrun():
		return http.StatusRequestHeaderFieldsTooLarge
	case err != nil:
		return http.StatusBadRequest
	case r.ProtoMajor != 1:
		return http.StatusHTTPVersionNotSupported
	case r.ProtoMinor > 0 && r.Host == "", strings.ContainsFunc(r.Host, foreignToHosts):
		return http.StatusBadRequest
	case r.Header["Expect"] != nil && !strings.EqualFold(r.Header.Get("Expect"), "100-continue"):
		return http.StatusExpectationFailed
	}
	// A proxy might take "Content-Length : 5" for a length, which ReadRequest does not.
	for name := range r.Header {
		if strings.Contains(name, " ") {
			return http.StatusBadRequest
		}
	}
	return 0
}

// foreignToHosts reports whether RFC 3986 allows c in no host or port.
func foreignToHosts(c rune) bool {
	return c <= ' ' || c > '~' || strings.ContainsRune("\"#/<>?@\\^`{|}", c)
}

// A body is that of a request which has one.
type body struct {
	io.Reader
	reply     *reply
	client    *presence
	leftBytes int64 // negative if the length is not known
	// uninvited says that the client waits for a 100 Continue. It gets one with the
	// first Read, so that it does not send what the handler refuses unseen.
	uninvited bool
}

func (b *body) Read(p []byte) (int, error) {
	if b.uninvited && !b.reply.headSent {
		b.uninvited = false
		_, _ = io.WriteString(b.reply.conn, "HTTP/1.1 100 Continue\r\n\r\n") // A failure shows in the body.
	}
	n, err := b.Reader.Read(p)
	if b.leftBytes -= int64(n); errors.Is(err, io.EOF) {
		b.client.allowWatching()
	}
	return n, err
}

// Close leaves the rest to skip, which has a limit.
func (b *body) Close() error { return nil }

// hopeless reports whether it is known that the rest will not be skipped.
func (b *body) hopeless() bool { return b.uninvited || b.leftBytes > maxUnreadBytes }

// skip reads the rest, and reports whether the next request can then be read. A
// body that was cut short may pass, but nothing follows it.
func (b *body) skip() bool {
	_, err := io.CopyN(io.Discard, b.Reader, maxUnreadBytes+1)
	return errors.Is(err, io.EOF)
}

// A presence is the context of a connection's requests, which ends when the client
// has gone. Few requests wait for anything, so it watches the connection only once
// a handler has asked for Done.
type presence struct {
	context.Context
	end  context.CancelFunc
	conn *http1.Conn

	mu       sync.Mutex
	mayWatch bool          // the request has been read, and its handler is running
	watcher  chan struct{} // closed when the watching has ended; nil unless it began
}

func newPresence(c *http1.Conn) *presence {
	ctx, end := context.WithCancel(context.Background())
	return &presence{Context: ctx, end: end, conn: c}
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
		_ = p.conn.SetReadDeadline(time.Time{})
		go p.watch(p.watcher)
	}
	return p.Context.Done()
}

func (p *presence) watch(ended chan<- struct{}) {
	defer close(ended)
	if _, err := p.conn.Reader.Peek(1); err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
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
		p.watcher = nil
	}
}
