package remote

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/net/dial"
	"github.com/shardroot/shardroot/internal/net/http1"
)

const (
	// DialTimeout bounds one TCP handshake.
	DialTimeout = 2 * time.Second
	// IdleConnTimeout is how long a connection is kept unused.
	IdleConnTimeout = 50 * time.Second
	// MaxKnownNodes bounds the nodes of a directory.
	MaxKnownNodes = 1 << 17

	maxConnsPerNode = 256
)

// A Directory gives each URL one node.
type Directory struct {
	lifetime context.Context // It ends the nodes' connections.
	timeout  time.Duration
	registry string // as queries name it
	reach    dial.Reach
	scout    *dial.Scout
	// Pool bounds the client's connections. It may be replaced before the first node is made.
	Pool *dial.Pool

	mu       sync.Mutex
	nodes    map[string]*Node
	machines map[string]*machine // by host name
	sites    map[string]*site

	surveys   atomic.Int32 // under way
	recheckAt atomic.Int64
}

// NewDirectory returns a directory whose nodes' requests end with lifetime, or after timeout.
// Each request names the registry by its fingerprint, so a node of another one says so.
func NewDirectory(lifetime context.Context, timeout time.Duration, fingerprint string) *Directory {
	return &Directory{
		lifetime: lifetime, timeout: timeout, registry: fingerprint[:min(len(fingerprint), httpwire.RegistryDigits)], scout: new(dial.Scout), Pool: dial.NewPool(0),
	}
}

// Reach returns the rule for the addresses that other nodes name.
func (d *Directory) Reach() *dial.Reach { return &d.reach }

// Seed is Named for a node from which the client learns of others. Those may have the same kinds of address.
func (d *Directory) Seed(address string) (*Node, error) {
	n, err := d.Named(address)
	if err == nil {
		d.reach.Trust(n.hostname)
	}
	return n, err
}

// Named is Node for a URL that the client's user has given, which may lead to any address.
func (d *Directory) Named(address string) (*Node, error) {
	n, err := d.Node(address)
	if err == nil {
		n.named.Store(true)
	}
	return n, err
}

// Node returns the node at a URL without a path. Its requests go only to addresses within the directory's Reach.
func (d *Directory) Node(address string) (*Node, error) {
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
	if d.nodes == nil || len(d.nodes) >= MaxKnownNodes {
		d.nodes, d.machines = map[string]*Node{}, map[string]*machine{}
	}
	n := &Node{URL: address, hostname: u.Hostname(), directory: d, host: http1.NewHost(d.lifetime, u, http1.Limits{
		Connections: maxConnsPerNode, ReplyBytes: httpwire.MaxReplyBytes, DialTimeout: DialTimeout, IdleTimeout: IdleConnTimeout,
	})}
	n.arriving, n.host.Observer, n.host.Pool = n.NoteSending, n, d.Pool
	n.host.Guard = func(ctx context.Context, ip netip.Addr) error {
		if n.named.Load() {
			return nil
		}
		return d.reach.Check(ctx, ip)
	}
	if n.machine = d.machines[n.hostname]; n.machine == nil {
		n.machine = new(machine)
	}
	n.machine.nodes.Add(1)
	d.nodes[address], d.machines[n.hostname] = n, n.machine
	d.scout.Expect(d.lifetime, n.hostname)
	return n, nil
}

// PutLast moves some nodes behind the others, and keeps the order of each lot.
func PutLast(nodes []*Node, last func(*Node) bool) {
	for i, end := 0, len(nodes); i < end; {
		if n := nodes[i]; last(n) {
			nodes = append(slices.Delete(nodes, i, i+1), n)
			end--
		} else {
			i++
		}
	}
}

// Shuffle puts nodes in random order.
func Shuffle(nodes []*Node) {
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
}
