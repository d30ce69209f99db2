package http1

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/net/dial"
)

const (
	// maxInterimReplies bounds the replies of status 1xx before the real one.
	maxInterimReplies = 4
	// maxPreallocBytes is the most memory that a reply gets for claiming to need it.
	maxPreallocBytes = 4 << 20
	// smallBodyBytes is the most that a reply has which does not count as large.
	smallBodyBytes = 4 << 10
)

// ErrTooLarge means that a reply's body is longer than Limits.ReplyBytes.
var ErrTooLarge = errors.New("the reply is too long")

// Limits bound what a Host spends on its server.
type Limits struct {
	// Requests beyond Connections wait, since a server that is slow would only get
	// slower from accepting more.
	Connections int
	ReplyBytes  int64
	// DialTimeout bounds the TCP handshake alone.
	DialTimeout time.Duration
	// A connection is closed when it has not been used for IdleTimeout, or at most twice that.
	IdleTimeout time.Duration
}

// A Host makes requests of one server, over connections that it keeps. It may
// send a request twice, so that must do no harm. It is safe for concurrent use.
type Host struct {
	name, address string
	tls           *tls.Config // nil for plain HTTP
	limits        Limits
	lifetime      context.Context
	turns         chan struct{}   // holds one for each request under way
	proxied       *http.Transport // nil unless the environment names a proxy for the server
	origin        string

	mu   sync.Mutex
	idle []*hostConn // the last used is last
	// unused is how many at the start of idle have not been needed since the last sweep.
	unused   int
	sweeping bool
}

type hostConn struct {
	*Conn
	request []byte
	unwatch func() bool // stops watching the Host's lifetime
}

func (c *hostConn) close() {
	c.unwatch()
	c.Close()
}

// NewHost returns the Host for an http or https URL, whose path is ignored. When
// lifetime ends, so do its connections and requests. It obeys HTTP_PROXY, HTTPS_PROXY
// and NO_PROXY.
func NewHost(lifetime context.Context, u *url.URL, limits Limits) *Host {
	h := &Host{
		name: u.Host, address: net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), u.Scheme)),
		limits: limits, lifetime: lifetime, turns: make(chan struct{}, limits.Connections), origin: u.Scheme + "://" + u.Host,
	}
	if u.Scheme == "https" {
		h.tls = &tls.Config{ServerName: u.Hostname()}
	}
	if proxy, err := http.ProxyFromEnvironment(&http.Request{URL: u}); proxy != nil || err != nil {
		h.proxied = &http.Transport{
			Proxy: http.ProxyFromEnvironment, DialContext: (&dial.Dialer{Timeout: limits.DialTimeout}).DialContext,
			MaxIdleConnsPerHost: limits.Connections, IdleConnTimeout: limits.IdleTimeout,
		}
	}
	return h
}

// A Request is a GET, or a POST if it has a body.
type Request struct {
	Target      []byte // the path and query, escaped
	ContentType string
	Body        []byte
	Deadline    time.Time // zero for none
	// Arriving, unless nil, is called as each piece of a large reply comes, with the time since its head came.
	Arriving func(time.Duration)
}

// Do returns the status and body of the reply to r. It follows no redirect. If ctx
// ends first, that costs the connection.
func (h *Host) Do(ctx context.Context, r *Request) (status int, body []byte, err error) {
	if err := h.takeTurn(ctx, r.Deadline); err != nil {
		return 0, nil, err
	}
	defer func() { <-h.turns }()
	if h.proxied != nil {
		return h.doProxied(ctx, r)
	}
	if c := h.takeIdle(); c != nil {
		status, body, err = h.exchange(ctx, c, r)
		if _, unanswered := errors.AsType[silence](err); !unanswered || errors.Is(err, os.ErrDeadlineExceeded) {
			return status, body, err
		}
		// The server had closed the connection.
	}
	c, err := h.dial(ctx, r.Deadline)
	if err != nil {
		return 0, nil, err
	}
	return h.exchange(ctx, c, r)
}

// doProxied leaves the exchange to net/http, which knows every kind of proxy.
func (h *Host) doProxied(ctx context.Context, r *Request) (int, []byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(h.lifetime, cancel)()
	if !r.Deadline.IsZero() {
		defer time.AfterFunc(time.Until(r.Deadline), cancel).Stop()
	}
	method := http.MethodGet
	if r.Body != nil {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(ctx, method, h.origin+string(r.Target), bytes.NewReader(r.Body))
	if err != nil {
		return 0, nil, err
	}
	if r.Body != nil {
		request.Header.Set("Content-Type", r.ContentType)
	}
	reply, err := h.proxied.RoundTrip(request)
	if err != nil {
		return 0, nil, err
	}
	defer reply.Body.Close()
	body, err := readBody(reply, h.limits.ReplyBytes, r.Arriving)
	return reply.StatusCode, body, err
}

func (h *Host) takeTurn(ctx context.Context, deadline time.Time) error {
	select {
	case h.turns <- struct{}{}:
		return nil
	default:
	}
	var expired <-chan time.Time
	if !deadline.IsZero() {
		expired = time.After(time.Until(deadline))
	}
	select {
	case h.turns <- struct{}{}:
		return nil
	case <-expired:
		return os.ErrDeadlineExceeded
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (h *Host) dial(ctx context.Context, deadline time.Time) (*hostConn, error) {
	if err := h.lifetime.Err(); err != nil {
		return nil, err
	}
	if !deadline.IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline)
		defer cancel()
	}
	c, err := (&dial.Dialer{Timeout: h.limits.DialTimeout, KeepAlive: -1}).DialContext(ctx, "tcp", h.address)
	if err != nil {
		return nil, err
	}
	if h.tls != nil {
		c = tls.Client(c, h.tls) // The first write shakes hands, in the request's time.
	}
	return &hostConn{Conn: NewConn(c), unwatch: context.AfterFunc(h.lifetime, func() { c.Close() })}, nil
}

// A silence is a failure before the first byte of a reply.
type silence struct{ error }

func (s silence) Unwrap() error { return s.error }

// exchange sends r on c, and then keeps or closes c.
func (h *Host) exchange(ctx context.Context, c *hostConn, r *Request) (int, []byte, error) {
	_ = c.SetDeadline(r.Deadline) // It fails only if the write will.
	uncut := func() bool { return true }
	if ctx.Done() != nil {
		uncut = context.AfterFunc(ctx, func() { _ = c.SetDeadline(time.Unix(1, 0)) })
	}
	status, body, last, err := h.roundTrip(c, r)
	if uncut() && err == nil && !last && c.Reader.Buffered() == 0 {
		h.putIdle(c)
	} else {
		c.close()
	}
	if err != nil {
		return 0, nil, cmp.Or(ctx.Err(), err)
	}
	return status, body, nil
}

// roundTrip also reports whether the reply is the last that c will bring.
func (h *Host) roundTrip(c *hostConn, r *Request) (status int, body []byte, last bool, err error) {
	c.request = h.appendRequest(c.request[:0], r)
	c.ExpectHead()
	if _, err = c.Write(c.request); err == nil {
		_, err = c.Reader.Peek(1)
	}
	if err != nil {
		return 0, nil, true, silence{err}
	}
	for range maxInterimReplies {
		reply, err := http.ReadResponse(c.Reader, nil) //nolint:bodyclose // That would read a body of any length.
		if err != nil {
			return 0, nil, true, err
		}
		if reply.StatusCode >= http.StatusOK {
			c.ExpectBody()
			body, err := readBody(reply, h.limits.ReplyBytes, r.Arriving)
			return reply.StatusCode, body, reply.Close, err
		}
	}
	return 0, nil, true, errors.New("too many interim replies")
}

func (h *Host) appendRequest(b []byte, r *Request) []byte {
	method := "GET "
	if r.Body != nil {
		method = "POST "
	}
	b = append(append(b, method...), r.Target...)
	b = append(append(b, " HTTP/1.1\r\nHost: "...), h.name...)
	if r.Body != nil {
		b = append(append(b, "\r\nContent-Type: "...), r.ContentType...)
		b = strconv.AppendInt(append(b, "\r\nContent-Length: "...), int64(len(r.Body)), 10)
	}
	return append(append(b, "\r\n\r\n"...), r.Body...)
}

// A watchedBody tells of each read that brings bytes.
type watchedBody struct {
	io.ReadCloser
	arriving func(time.Duration)
	began    time.Time
}

func (b watchedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if n > 0 {
		b.arriving(time.Since(b.began))
	}
	return n, err
}

func readBody(reply *http.Response, mostBytes int64, arriving func(time.Duration)) ([]byte, error) {
	if arriving != nil && (reply.ContentLength < 0 || reply.ContentLength > smallBodyBytes) {
		reply.Body = watchedBody{reply.Body, arriving, time.Now()}
	}
	switch size := reply.ContentLength; {
	case size > mostBytes:
		return nil, ErrTooLarge
	case size >= 0 && size <= maxPreallocBytes:
		body := make([]byte, size)
		_, err := io.ReadFull(reply.Body, body)
		return body, err
	}
	var body bytes.Buffer
	if n, err := body.ReadFrom(io.LimitReader(reply.Body, mostBytes+1)); err != nil {
		return nil, err
	} else if n > mostBytes {
		return nil, ErrTooLarge
	}
	return body.Bytes(), nil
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
	return c
}

func (h *Host) putIdle(c *hostConn) {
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
