// Package transport carries messages among nodes and sealers over mutual TLS.
//
// The sender of every message is the peer that its certificate names. Two
// peers share one connection for stream messages, in both directions. Calls
// have a connection of their own, so that a large reply delays no stream.
// Connections are made when first needed and dropped when idle.
package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/shardroot/shardroot/internal/format/release"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/conns"
	"github.com/shardroot/shardroot/internal/net/dial"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/net/retry"
	"github.com/shardroot/shardroot/internal/sys/memory"
	"github.com/shardroot/shardroot/internal/sys/openfiles"
	"github.com/shardroot/shardroot/internal/sys/spare"
)

// The ALPN names of the two kinds of connection, with the frame format's version.
const (
	streamProtocol = "shardroot-stream/2"
	callProtocol   = "shardroot-call/2"
)

const (
	// handshakeTimeout leaves a sealer time for thousands of nodes that connect at once.
	handshakeTimeout     = 8 * time.Second
	defaultStrangerBytes = 64 << 20
	warningInterval      = time.Second
)

// A Handler is told what arrives. Its methods are called concurrently.
type Handler interface {
	// Receive takes a stream message that was sizeBytes long. While it blocks,
	// nothing more is read from that peer.
	Receive(from wire.Peer, m wire.Message, sizeBytes int)
	// PeerDown says that the stream to a peer broke, or could not be made.
	PeerDown(p wire.Peer)
	// Answer serves a call. A *wire.Failure reaches the caller as it is, and any
	// other error as wire.Unavailable.
	Answer(from wire.Peer, request wire.Message) (wire.Message, error)
}

// Config is what a Transport needs.
type Config struct {
	Credential *pki.Credential
	Handler    Handler
	Log        *slog.Logger
	// Proxy, if set, is dialled in place of every peer and is sent a Route.
	Proxy string
	// Admit, if set, says why the holder of a key may not speak as a peer. It is
	// asked for every message, so a refusal ends open connections too.
	Admit func(p wire.Peer, key wire.Hash) error
	// RootTime, if set, returns the time of the newest root, or zero if there is none yet.
	RootTime func() time.Time
	// QueueBytes, unless zero, is how much may wait to be sent to one peer.
	QueueBytes int
	// StrangerMemory, unless nil, is the memory for connections that are not yet known to be a peer's.
	StrangerMemory *memory.Claim
	// Host, if set, answers visits.
	Host Host
	// Greeting, unless zero, takes the place of this program's with the format in use.
	Greeting release.Greeting
	// Greeted, if set, hears each greeting of a peer before that is judged, and may call Greet.
	Greeted func(from wire.Peer, g release.Greeting)
}

// Stats counts a Transport's traffic.
type Stats struct {
	Connections              atomic.Int64  // open now
	SentBytes, ReceivedBytes atomic.Uint64 // of messages, queued and delivered
	Dropped                  atomic.Uint64 // stream messages that found no room or no address
}

// A Transport is one process's end of all its connections. It is safe for concurrent use.
type Transport struct {
	Stats Stats

	config   Config
	ctx      context.Context
	warnings rate.Sometimes
	dialer   dial.Dialer
	// An inbound connection holds a place in one of these, unless it is a sealer's,
	// so that a process with more callers than files can still write its log.
	strangers     conns.Limits
	nodes, visits *semaphore.Weighted
	// unused closes the nodes' connections that have long been so, when their places are about to run out.
	unused *dial.Pool
	// encoding has a turn for each reply being encoded, so that hundreds of large
	// ones leave cores for the process's loop.
	encoding chan struct{}

	greetings greetings
	// redials bounds the dials of streams that have failed, by the messages that are for them.
	redials retry.Budget

	mu    sync.Mutex
	peers map[wire.Peer]*peer
}

// A peer is what is known of another process. Transport.mu guards it.
type peer struct {
	addr     string
	key      wire.Hash
	stream   *conn   // where Send puts messages
	caller   *caller // where Call puts requests
	failures int     // dials in a row that failed
	// calls keeps a peer that takes no connection from being dialled for every call.
	calls retry.Breaker
}

// New returns a Transport whose connections all end with ctx.
func New(ctx context.Context, config Config) *Transport {
	if config.Admit == nil {
		config.Admit = func(wire.Peer, wire.Hash) error { return nil }
	}
	config.Greeting = cmp.Or(config.Greeting, release.Greeting{Program: release.This(), Format: release.InUse()})
	config.QueueBytes = cmp.Or(config.QueueBytes, DefaultQueueBytes)
	files := openfiles.Of(config.Credential.Identity().Peer().IsSealer())
	return &Transport{
		dialer: dial.Dialer{Timeout: connectTimeout},
		config: config, ctx: ctx, warnings: rate.Sometimes{Interval: warningInterval},
		strangers: conns.Limits{Connections: files.Handshakes, Memory: cmp.Or(config.StrangerMemory, memory.Fixed(defaultStrangerBytes))},
		nodes:     semaphore.NewWeighted(int64(files.Nodes)),
		unused:    newPlaces(files.Nodes),
		visits:    semaphore.NewWeighted(int64(files.Visits)),
		encoding:  halfTheCores(), peers: map[wire.Peer]*peer{},
		greetings: greetings{
			own: config.Greeting, open: map[*conn]release.Greeting{}, misfits: map[wire.Peer]misfit{}, named: map[release.Program]bool{},
		},
	}
}

// peer is called with mu held.
func (t *Transport) peer(id wire.Peer) *peer {
	p := t.peers[id]
	if p == nil {
		p = new(peer)
		t.peers[id] = p
	}
	return p
}

// errReplaced closes a connection to a process whose name another has taken.
var errReplaced = errors.New("it has been replaced")

// Learn records where peers are. A node hangs up on one that has been replaced, which may
// still listen and never answer. A sealer does not, since it has yet to tell that one.
func (t *Transport) Learn(peers []wire.PeerInfo) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, info := range peers {
		p := t.peer(info.ID)
		if p.key != (wire.Hash{}) && p.key != info.Key && !t.config.Credential.Identity().Peer().IsSealer() {
			if p.stream != nil {
				p.stream.close(errReplaced)
			}
			if p.caller != nil {
				p.caller.conn.close(errReplaced)
			}
		}
		if p.addr != info.Addr {
			p.calls.Succeed()
		}
		p.addr, p.key = info.Addr, info.Key
	}
}

// Serve accepts peers' connections until the Transport's context ends, and closes l.
func (t *Transport) Serve(l net.Listener) {
	context.AfterFunc(t.ctx, func() { l.Close() })
	config := t.config.Credential.ServerConfig(tls.RequireAnyClientCert, t.now)
	config.NextProtos, config.DynamicRecordSizingDisabled = append([]string{streamProtocol, callProtocol}, ungreetingProtocols...), true
	if t.config.Host != nil {
		config.NextProtos = append(config.NextProtos, visitProtocols...)
		if t.config.Credential.Identity().Peer().IsSealer() {
			config.ClientAuth = tls.RequestClientCert // A machine that joins has none.
		}
	}
	throttle := newThrottle(t.config.Credential.Identity().Peer())
	config.GetConfigForClient = throttle.enter
	_ = conns.ServeTLS(l, t.config.Log, t.strangers, func(c *conns.UnderTLS) { // It ends only when l is closed.
		t.serveInbound(c, tls.Server(conns.JoinRecords(&throttled{UnderTLS: c, throttle: throttle}), config))
	})
}

// serveInbound serves a connection that is among the strangers. It stays there
// until it has another place or is closed.
func (t *Transport) serveInbound(stranger *conns.UnderTLS, socket *tls.Conn) {
	from, protocol, err := t.admit(socket)
	if err == nil {
		err = stranger.Settle(len(socket.ConnectionState().PeerCertificates) > 0)
	}
	var request wire.Message
	if err == nil && protocol == visitProtocol {
		request, err = readVisit(stranger.Conn, socket)
	}
	if err == nil && !from.IsSealer() {
		places := t.nodes
		if protocol == visitProtocol {
			places = t.visits
		}
		if places.TryAcquire(1) {
			defer places.Release(1)
		} else {
			t.unused.MakeRoom() // For its next try.
			err = errors.New("it would be one too many for the limit on open files")
		}
	}
	if err != nil {
		if !errors.Is(err, errMisfit) {
			t.warn("refused a connection", "remote", socket.RemoteAddr().String(), "err", err)
		}
		socket.NetConn().Close()
		return
	}
	if stranger.Leave(); protocol == visitProtocol {
		t.serveVisit(socket, request)
		return
	}
	c := t.newConn(from, true)
	if c.stream = protocol == streamProtocol; !from.IsSealer() {
		t.unused.Add(c)
		defer t.unused.Remove(c)
	}
	if c.stream {
		t.acceptStream(c, socket)
	} else {
		t.serveCalls(c, socket)
	}
}

// admit finishes an inbound handshake, and lets only nodes, sealers and visits in.
func (t *Transport) admit(socket *tls.Conn) (from wire.Peer, protocol string, err error) {
	if err := t.handshake(socket); err != nil {
		return 0, "", err
	}
	state := socket.ConnectionState()
	if slices.Contains(visitProtocols, state.NegotiatedProtocol) {
		return 0, visitProtocol, nil
	}
	id, err := pki.Remote(&state)
	switch {
	case err != nil:
	case id.Peer() == 0:
		err = fmt.Errorf("%v is neither a node nor a sealer", id)
	case state.NegotiatedProtocol == "":
		err = fmt.Errorf("%v named no protocol", id)
	default:
		err = t.config.Admit(id.Peer(), keyOf(socket))
	}
	if err == nil {
		err = t.checkProtocol(id.Peer(), socket)
	}
	return id.Peer(), state.NegotiatedProtocol, err
}

func keyOf(socket *tls.Conn) wire.Hash {
	return pki.Fingerprint(socket.ConnectionState().PeerCertificates[0])
}

func (t *Transport) handshake(socket *tls.Conn) error {
	ctx, cancel := context.WithTimeout(t.ctx, handshakeTimeout)
	defer cancel()
	return socket.HandshakeContext(ctx)
}

// run exchanges greetings, and counts a connection's traffic while it lasts.
func (t *Transport) run(c *conn, socket *tls.Conn, receive func(payload []byte) error) (heard bool) {
	t.Stats.Connections.Add(1)
	defer t.Stats.Connections.Add(-1)
	defer t.forget(c)
	if err := t.sendGreeting(c, socket); err != nil {
		c.close(err)
	}
	key, greeted := keyOf(socket), false
	return c.run(socket, func(payload []byte) error {
		if err := t.config.Admit(c.peer, key); err != nil {
			t.warn("refused a message", "err", err)
			return err
		}
		if !greeted || release.IsGreeting(payload) {
			greeted = true
			return t.hearGreeting(c, payload)
		}
		t.Stats.ReceivedBytes.Add(uint64(len(payload)))
		err := receive(payload)
		if err != nil {
			t.warn("a peer sent a bad message", "peer", c.peer.String(), "err", err)
		}
		return err
	})
}

// warn logs at a bounded rate, since anyone can cause most warnings.
func (t *Transport) warn(message string, args ...any) {
	t.warnings.Do(func() { t.config.Log.Warn(message, args...) })
}

var encodeBuffers spare.List[[]byte]

// encode returns prefix and then m, in a slice that a lane recycles once it is sent.
func (t *Transport) encode(prefix []byte, m wire.Message) []byte {
	buffer := encodeBuffers.Get()
	defer encodeBuffers.Put(buffer)
	*buffer = wire.Append(append((*buffer)[:0], prefix...), m)
	t.Stats.SentBytes.Add(uint64(len(*buffer)))
	return spare.Copy(*buffer)
}

// now is the time by which certificates expire. Either the machine's clock or the roots' may be years
// ahead, so it is the earlier. A process that has no root yet can get one only from its peers.
func (t *Transport) now() time.Time {
	if t.config.RootTime == nil {
		return time.Now()
	}
	return slices.MinFunc([]time.Time{time.Now(), t.config.RootTime()}, time.Time.Compare)
}
