package http1

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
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
	// A kept connection that is silent for forgottenSilence may have been forgotten by a firewall.
	forgottenSilence = time.Second

	// UserAgent names this program in its requests. Common firewalls refuse those that have none.
	UserAgent = "shardroot"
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

// An Observer is told how long a Host's round trips take.
type Observer interface {
	// Connected gets the time of a TCP handshake.
	Connected(time.Duration)
	// Replied gets the time from a request to the first byte of its reply.
	Replied(time.Duration)
}

// A Host makes requests of one server, over connections that it keeps. It may
// send a request twice, so that must do no harm. It is safe for concurrent use.
type Host struct {
	// Observer may be set before the first request.
	Observer Observer
	// Guard may be set before the first request. It is asked about each address of the server before that is dialled.
	Guard dial.Guard
	// Pool may be set before the first request. It counts the connections, and may close idle ones.
	Pool *dial.Pool

	name, address string
	tls           *tls.Config // nil for plain HTTP
	limits        Limits
	lifetime      context.Context
	turns         chan struct{}   // holds one for each request under way
	proxied       *http.Transport // nil unless the environment names a proxy for the server
	origin        string
	repeating     chan struct{} // holds one while a request is repeated on a new connection
	lasting       atomic.Bool   // a handshake that may outlive its caller is under way

	mu   sync.Mutex
	idle []*hostConn // the last used is last
	// unused is how many at the start of idle have not been needed since the last sweep.
	unused   int
	sweeping bool
}

// NewHost returns the Host for an http or https URL, whose path is ignored. When
// lifetime ends, so do its connections and requests. It obeys HTTP_PROXY, HTTPS_PROXY
// and NO_PROXY.
func NewHost(lifetime context.Context, u *url.URL, limits Limits) *Host {
	h := &Host{
		name: u.Host, address: net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), u.Scheme)),
		limits: limits, lifetime: lifetime, turns: make(chan struct{}, limits.Connections), origin: u.Scheme + "://" + u.Host,
		repeating: make(chan struct{}, 1),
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
	// Uncoded asks for a reply that is not compressed. Servers seldom need telling, but proxies do.
	Uncoded  bool
	Deadline time.Time // zero for none
	// Held is how long the server may rightly keep the reply back.
	Held time.Duration
	// Arriving, unless nil, is called as each piece of a large reply comes, with the time since its head came.
	Arriving func(time.Duration)
}

// A Reply is a whole response.
type Reply struct {
	Status int
	// Header is nil if the reply is of the usual kind, which has status 200 and a binary body.
	Header http.Header
	Body   []byte // without any content coding
}

// Do returns the reply to r. It follows no redirect. If ctx ends first, that costs the connection.
func (h *Host) Do(ctx context.Context, r *Request) (Reply, error) {
	if err := h.takeTurn(ctx, r.Deadline); err != nil {
		return Reply{}, err
	}
	defer func() { <-h.turns }()
	if h.proxied != nil {
		return h.doProxied(ctx, r)
	}
	c, err := h.begin(ctx, r)
	if err != nil {
		return Reply{}, cmp.Or(ctx.Err(), err)
	}
	keep := c.endWith(ctx)
	_ = c.SetReadDeadline(r.Deadline) // It fails only if the read will.
	reply, last, err := h.readReply(c, r)
	if keep() && err == nil && !last && c.Reader.Buffered() == 0 {
		h.putIdle(c)
	} else {
		c.close()
	}
	if err != nil {
		return Reply{}, cmp.Or(ctx.Err(), err)
	}
	return reply, nil
}

// begin returns a connection on which the reply to r has begun.
func (h *Host) begin(ctx context.Context, r *Request) (*hostConn, error) {
	c := h.takeIdle()
	if c == nil {
		return h.beginAnew(ctx, r)
	}
	patience := forgottenSilence + r.Held
	if !r.Deadline.IsZero() {
		patience = min(patience, time.Until(r.Deadline)/2)
	}
	err := h.send(ctx, c, r, time.Now().Add(patience))
	if errors.Is(err, os.ErrDeadlineExceeded) {
		c, err = h.race(ctx, c, r)
	}
	if err == nil {
		return c, nil
	}
	if c.close(); ctx.Err() != nil || errors.Is(err, os.ErrDeadlineExceeded) {
		return nil, err
	}
	return h.beginAnew(ctx, r) // The server had closed the connection.
}

func (h *Host) beginAnew(ctx context.Context, r *Request) (*hostConn, error) {
	c, err := h.dial(ctx, r.Deadline)
	if err != nil {
		return nil, err
	}
	if err := h.send(ctx, c, r, r.Deadline); err != nil {
		c.close()
		return nil, err
	}
	return c, nil
}

// race repeats r on a new connection while it waits on a silent one, which a firewall may have
// forgotten. The server may only be slow, so it gets one such repeat at a time.
func (h *Host) race(ctx context.Context, silent *hostConn, r *Request) (*hostConn, error) {
	racing, stop := context.WithCancel(ctx)
	rival := make(chan *hostConn, 1)
	go func(r Request) {
		defer close(rival)
		select {
		case h.repeating <- struct{}{}:
			defer func() { <-h.repeating }()
		case <-racing.Done():
			return
		}
		if c, err := h.beginAnew(racing, &r); err == nil {
			rival <- c
			silent.close()
			h.closeIdle()
		}
	}(*r)
	err := silent.await(ctx, r.Deadline, nil)
	stop()
	winner := silent
	for c := range rival {
		winner, err = c, nil
	}
	return winner, err
}

// send writes r, and waits for the first byte of its reply until some time.
func (h *Host) send(ctx context.Context, c *hostConn, r *Request, until time.Time) error {
	shakesHands := h.tls != nil && c.request == nil
	c.request = h.appendRequest(c.request[:0], r)
	c.ExpectHead()
	_ = c.SetWriteDeadline(r.Deadline) // It fails only if the write will.
	began := time.Now()
	err := c.await(ctx, until, c.request)
	if err == nil && h.Observer != nil && !shakesHands {
		h.Observer.Replied(time.Since(began))
	}
	return err
}

// await writes request, unless that is nil, and waits for the first byte of a reply.
func (c *hostConn) await(ctx context.Context, until time.Time, request []byte) (err error) {
	keep := c.endWith(ctx)
	_ = c.SetReadDeadline(until) // It fails only if the read will.
	if request != nil {
		_, err = c.Write(request)
	}
	if err == nil {
		_, err = c.Reader.Peek(1)
	}
	if !keep() {
		return ctx.Err()
	}
	return err
}

// readReply also reports whether the reply is the last that c will bring.
func (h *Host) readReply(c *hostConn, r *Request) (_ Reply, last bool, _ error) {
	if body, ok := plainReply(c.Reader, h.limits.ReplyBytes); ok {
		return Reply{Status: http.StatusOK, Body: body}, false, nil
	}
	for range maxInterimReplies {
		reply, err := http.ReadResponse(c.Reader, nil) //nolint:bodyclose // That would read a body of any length.
		if err != nil {
			return Reply{}, true, err
		}
		if reply.StatusCode >= http.StatusOK {
			c.ExpectBody()
			whole, err := readWhole(reply, h.limits.ReplyBytes, r.Arriving)
			return whole, reply.Close, err
		}
	}
	return Reply{}, true, errors.New("too many interim replies")
}

// doProxied leaves the exchange to net/http, which knows every kind of proxy.
func (h *Host) doProxied(ctx context.Context, r *Request) (Reply, error) {
	if err := h.Guard.CheckProxied(ctx, h.address); err != nil {
		return Reply{}, err
	}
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
		return Reply{}, err
	}
	if r.Body != nil {
		request.Header.Set("Content-Type", r.ContentType)
	}
	request.Header.Set("User-Agent", UserAgent)
	began := time.Now()
	reply, err := h.proxied.RoundTrip(request)
	if err != nil {
		return Reply{}, err
	}
	if h.Observer != nil {
		h.Observer.Replied(time.Since(began))
	}
	defer reply.Body.Close()
	return readWhole(reply, h.limits.ReplyBytes, r.Arriving)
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

func (h *Host) appendRequest(b []byte, r *Request) []byte {
	method := "GET "
	if r.Body != nil {
		method = "POST "
	}
	b = append(append(b, method...), r.Target...)
	b = append(append(b, " HTTP/1.1\r\nUser-Agent: "+UserAgent+"\r\nHost: "...), h.name...)
	if r.Uncoded {
		b = append(b, "\r\nAccept-Encoding: identity"...)
	}
	if r.Body != nil {
		b = append(append(b, "\r\nContent-Type: "...), r.ContentType...)
		b = strconv.AppendInt(append(b, "\r\nContent-Length: "...), int64(len(r.Body)), 10)
	}
	return append(append(b, "\r\n\r\n"...), r.Body...)
}
