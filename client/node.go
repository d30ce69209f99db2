package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/net/http1"
)

const (
	dialTimeout = 2 * time.Second

	maxConnsPerNode = 256
	idleConnTimeout = 50 * time.Second

	maxKnownNodes = 1 << 17
	maxErrorBytes = 64 << 10

	// A node that fails is asked last for minShun, and then for twice as long
	// each time up to maxShun. One that lies is asked last for liarShun.
	minShun  = 500 * time.Millisecond
	maxShun  = 8 * time.Second
	liarShun = time.Minute
	// copyingShun is how often a node that is not ready is asked again.
	copyingShun = 150 * time.Millisecond
)

var processStart = time.Now()

// now reads a monotonic clock whose values fit in an atomic integer.
func now() time.Duration { return time.Since(processStart) }

// A node is what the client has learned about one server.
type node struct {
	url   string
	host  *http1.Host
	front *front // nil unless it stands for Config.Front

	heardAt      atomic.Int64        // when it last replied to anything
	awayAt       atomic.Int64        // when it last left a request without a reply
	sendingAt    atomic.Int64        // when some of a large reply last came
	crawlingAt   atomic.Int64        // the same, of one that had been arriving for crawlTime
	arriving     func(time.Duration) // noteSending, bound once
	misledUntil  atomic.Int64        // its maps are not wanted before
	shunnedUntil atomic.Int64
	lastShun     atomic.Int64
	copyingUntil atomic.Int64 // unless zero, it is a new mirror or said that a replica is not ready
	probed       atomic.Bool  // and has been asked again since

	// A read of a named epoch may cost the node ten of the latest, or a request to
	// a sealer, so the two kinds never wait for each other.
	latestReads, namedReads readQueue
}

func (n *node) shunned() bool { return int64(now()) < n.shunnedUntil.Load() }

func (n *node) shun() {
	if !n.shunned() {
		length := min(max(2*n.lastShun.Load(), int64(minShun)), int64(maxShun))
		n.lastShun.Store(length)
		n.shunnedUntil.Store(int64(now()) + length)
	}
}

// copying reports whether the node has yet to show that it is ready.
func (n *node) copying() bool { return n.copyingUntil.Load() != 0 }

// mayAsk reports whether a read should be put to the node. Refusing a share of a
// hot shard's reads would leave a new mirror no time to copy it, so only one read
// at a time finds out whether it is ready, and the caller must then ask.
func (n *node) mayAsk(at int64) bool {
	until := n.copyingUntil.Load()
	probes := until != 0 && until < at && n.copyingUntil.CompareAndSwap(until, at+int64(copyingShun))
	if probes {
		n.probed.Store(true)
	}
	return until == 0 || probes
}

// answered notes a good answer, which may be to a probe.
func (n *node) answered() {
	if n.probed.Load() && n.probed.Swap(false) {
		n.copyingUntil.Store(0)
	}
}

// familiar reports whether the node has replied so lately that its connection is open.
func (n *node) familiar() bool {
	at := time.Duration(n.heardAt.Load())
	return at != 0 && now()-at < idleConnTimeout/2
}

func (n *node) heard() {
	n.heardAt.Store(int64(now()))
	if !n.shunned() && n.lastShun.Load() != 0 {
		n.lastShun.Store(0)
	}
}

// A directory gives each URL one node.
type directory struct {
	lifetime context.Context // It ends the nodes' connections.
	mu       sync.Mutex
	nodes    map[string]*node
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
	n := &node{url: address, host: http1.NewHost(d.lifetime, u, http1.Limits{
		Connections: maxConnsPerNode, ReplyBytes: httpwire.MaxReplyBytes, DialTimeout: dialTimeout, IdleTimeout: idleConnTimeout,
	})}
	n.arriving = n.noteSending
	d.nodes[address] = n
	return n, nil
}

// failure returns the error for a status other than 200: a *Refusal if the node explained it.
func failure(base string, status int, body []byte) error {
	var e httpwire.Error
	if len(body) > maxErrorBytes || json.Unmarshal(body, &e) != nil || e.Code == "" {
		return fmt.Errorf("%s: HTTP status %d, and not from a Shardroot node", base, status)
	}
	return &Refusal{Node: base, Code: string(e.Code), Message: e.Message, others: e.Nodes}
}

// fetch returns the body of n's reply to a read. It ends with ctx, at Close or
// after Options.ReadTimeout.
func (c *Client) fetch(ctx context.Context, n *node, path string, q *httpwire.Query, body []byte) ([]byte, error) {
	if n.front != nil {
		path, q = n.front.path+path, n.front.query(*q)
	}
	target := q.Append(append(append(make([]byte, 0, 192), path...), '?'))
	status, reply, err := n.host.Do(ctx, &http1.Request{
		Target: target, ContentType: httpwire.TypeBinary, Body: body, Deadline: time.Now().Add(c.options.ReadTimeout), Arriving: n.arriving,
	})
	switch {
	case errors.Is(err, http1.ErrTooLarge):
		return nil, badProof(n, fmt.Errorf("the reply has more than %d bytes", httpwire.MaxReplyBytes))
	case err != nil:
		return nil, fmt.Errorf("%s: %w", n.url, err)
	case status != http.StatusOK:
		err := failure(n.url, status, reply)
		if refusal, ok := errors.AsType[*Refusal](err); ok && n.front != nil {
			refusal.others = nil // No read goes around a front.
		}
		return nil, err
	}
	n.heard()
	return reply, nil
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
