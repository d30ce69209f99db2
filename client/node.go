package client

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/shardroot/shardroot/internal/codec"
	"github.com/shardroot/shardroot/internal/httpwire"
)

const (
	dialTimeout = 2 * time.Second
	// An HTTP/2 connection that is silent for pingInterval is probed, and closed
	// if it stays silent for as long again.
	pingInterval = 4 * time.Second

	// Requests beyond maxConnsPerNode wait, since a node that is slow would only
	// get slower from accepting more connections.
	maxIdleConns    = 8192
	maxConnsPerNode = 256
	idleConnTimeout = 90 * time.Second

	// Writes share HTTP/2 connections, but until there is one each request would
	// dial, and handshakes that are slow from load would bring more handshakes.
	maxWriteDials = 2

	maxKnownNodes = 1 << 17
	maxErrorBytes = 64 << 10

	// A node that fails is asked last for minShun, and then for twice as long
	// each time up to maxShun. One that lies is asked last for liarShun.
	minShun  = 500 * time.Millisecond
	maxShun  = 8 * time.Second
	liarShun = time.Minute
	// copyingShun is how long a node that is not ready is asked last of a shard's
	// mirrors, and then how long one read has to find that it still is not.
	copyingShun = 150 * time.Millisecond
)

var processStart = time.Now()

// now reads a monotonic clock whose values fit in an atomic integer.
func now() time.Duration { return time.Since(processStart) }

// A node is what the client has learned about one server.
type node struct {
	url string

	heardAt      atomic.Int64 // when it last replied to anything
	shunnedUntil atomic.Int64
	lastShun     atomic.Int64
	copyingUntil atomic.Int64 // it said that a replica is not ready, as a new mirror does
	probed       atomic.Bool  // and has been asked again since

	reads readQueue
}

func (n *node) shunned() bool { return int64(now()) < n.shunnedUntil.Load() }

func (n *node) shun() {
	if !n.shunned() {
		length := min(max(2*n.lastShun.Load(), int64(minShun)), int64(maxShun))
		n.lastShun.Store(length)
		n.shunnedUntil.Store(int64(now()) + length)
	}
}

// copying reports whether a read should pass the node over. Dozens of new mirrors
// would be slowed by refusing a share of a hot shard's reads, so only one read at
// a time finds out whether the node is ready, and only one that will ask it first.
func (n *node) copying(at int64, first bool) bool {
	until := n.copyingUntil.Load()
	switch {
	case until >= at:
		return true
	case until == 0 || n.probed.Load():
		return false
	}
	probes := first && n.copyingUntil.CompareAndSwap(until, at+int64(copyingShun))
	if probes {
		n.probed.Store(true)
	}
	return !probes
}

func (n *node) heard() {
	n.heardAt.Store(int64(now()))
	if !n.shunned() && n.lastShun.Load() != 0 {
		n.lastShun.Store(0)
	}
}

// A directory gives each URL one node.
type directory struct {
	mu    sync.Mutex
	nodes map[string]*node
}

func (d *directory) node(address string) (*node, error) {
	address = strings.TrimSuffix(address, "/")
	d.mu.Lock()
	defer d.mu.Unlock()
	if n := d.nodes[address]; n != nil {
		return n, nil
	}
	// Addresses come from nodes that nobody trusts, so they may choose no path.
	// They also appear in errors, and url.Parse lets any byte above ASCII into a host.
	u, err := url.Parse(address)
	if err != nil || u.Host == "" || strings.ContainsFunc(address, func(r rune) bool { return r >= utf8.RuneSelf }) ||
		address != "http://"+u.Host && address != "https://"+u.Host {
		return nil, fmt.Errorf("%.100q is not a node's URL, such as http://host:port", address)
	}
	if d.nodes == nil || len(d.nodes) >= maxKnownNodes {
		d.nodes = map[string]*node{}
	}
	n := &node{url: address}
	d.nodes[address] = n
	return n, nil
}

func newTransport() *http.Transport {
	return &http.Transport{
		DialContext:         (&net.Dialer{Timeout: dialTimeout}).DialContext,
		TLSHandshakeTimeout: 2 * dialTimeout,
		MaxIdleConns:        maxIdleConns,
		MaxIdleConnsPerHost: maxConnsPerNode,
		MaxConnsPerHost:     maxConnsPerNode,
		IdleConnTimeout:     idleConnTimeout,
		DisableCompression:  true,
		ForceAttemptHTTP2:   true,
		HTTP2:               &http.HTTP2Config{SendPingTimeout: pingInterval, PingTimeout: pingInterval},
	}
}

// request sends a GET, or a POST if it has a body, and follows no redirect.
// Any status but 200 is an error; if the node explained it, a *Refusal.
func request(ctx context.Context, via http.RoundTripper, base, path string, q *httpwire.Query, body []byte) (*http.Response, error) {
	method, content := http.MethodGet, io.Reader(nil)
	if body != nil {
		method, content = http.MethodPost, bytes.NewReader(body)
	}
	req, err := http.NewRequestWithContext(ctx, method, base+path+"?"+q.Encode(), content)
	if err != nil {
		return nil, err
	}
	if body != nil {
		req.Header.Set("Content-Type", httpwire.TypeBinary)
	}
	resp, err := via.RoundTrip(req)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", base, err)
	}
	if resp.StatusCode == http.StatusOK {
		return resp, nil
	}
	defer resp.Body.Close()
	var e httpwire.Error
	text, _ := io.ReadAll(io.LimitReader(resp.Body, maxErrorBytes))
	if json.Unmarshal(text, &e) != nil || e.Code == "" {
		return nil, fmt.Errorf("%s: HTTP status %d, and not from a Shardroot node", base, resp.StatusCode)
	}
	return nil, &Refusal{Node: base, Code: string(e.Code), Message: e.Message, others: e.Nodes}
}

// fetch returns the body of n's reply to a read.
func (c *Client) fetch(ctx context.Context, n *node, path string, q *httpwire.Query, body []byte) ([]byte, error) {
	resp, err := request(ctx, c.readTransport, n.url, path, q, body)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	n.heard()
	const maxPrealloc = 4 << 20
	reply := bytes.NewBuffer(make([]byte, 0, min(max(resp.ContentLength, 0), maxPrealloc)+bytes.MinRead))
	if _, err := reply.ReadFrom(io.LimitReader(resp.Body, httpwire.MaxReplyBytes+1)); err != nil {
		return nil, fmt.Errorf("%s: %w", n.url, err)
	}
	if reply.Len() > httpwire.MaxReplyBytes {
		return nil, badProof(n, fmt.Errorf("the reply has more than %d bytes", httpwire.MaxReplyBytes))
	}
	return reply.Bytes(), nil
}

type walker[T any] interface {
	*T
	codec.Walker
}

// fetchBinary decodes n's binary reply to a read.
func fetchBinary[T any, P walker[T]](ctx context.Context, c *Client, n *node, path string, q httpwire.Query, body []byte) (*T, error) {
	q.Binary = true
	data, err := c.fetch(ctx, n, path, &q, body)
	if err != nil {
		return nil, err
	}
	reply := new(T)
	if err := codec.Decode(data, P(reply)); err != nil {
		return nil, badProof(n, err)
	}
	return reply, nil
}
