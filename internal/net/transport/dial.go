package transport

import (
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/conns"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/net/retry"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

const (
	// connectTimeout allows two SYNs. Starting again is quicker after a
	// partition than TCP's own doubling would be.
	connectTimeout = 2 * time.Second
	// The wait before a stream is dialled again grows by one step with each
	// failure, up to a limit.
	redialStep     = 50 * time.Millisecond
	maxRedialSteps = 8
)

// redialDelay is spread out, so that nodes which lost one sealer do not return in step.
func redialDelay(failures int) time.Duration {
	limit := redialStep * time.Duration(min(failures, maxRedialSteps))
	return limit/2 + rand.N(limit/2+1)
}

// awaitRedial returns when a stream that has failed so often may be dialled, or has ended.
func (t *Transport) awaitRedial(c *conn, failures int) {
	kind := retry.Failover
	if c.peer.IsSealer() { // They are few, and cannot dial a node themselves.
		kind = retry.Vital
	}
	for failures > 0 && wait.For(c.ctx, redialDelay(failures)) && !t.redials.Take(kind, retry.Now()) {
		failures++
	}
}

// dial connects to a peer at addr, and checks that it is that peer.
func (t *Transport) dial(to wire.Peer, addr, protocol string) (*tls.Conn, error) {
	if t.config.Proxy != "" {
		addr = t.config.Proxy
	}
	raw, err := t.dialer.DialContext(t.ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	config := t.config.Credential.ClientConfigAt(t.now, func(id pki.Identity) bool { return id.Peer() == to })
	config.NextProtos, config.DynamicRecordSizingDisabled = append([]string{protocol}, ungreetingProtocols...), true
	if t.config.Credential.Identity().Peer().IsSealer() {
		config.ServerName = sealerHint
	}
	raw = conns.Tune(raw)
	socket := tls.Client(conns.JoinRecords(raw), config)
	if t.config.Proxy != "" {
		err = binary.Write(raw, binary.BigEndian, routePreface{routeVersion, Route{t.config.Credential.Identity().Peer(), to}})
	}
	if err == nil {
		err = t.handshake(socket)
	}
	if err == nil {
		err = t.config.Admit(to, keyOf(socket))
	}
	if err == nil {
		err = t.checkProtocol(to, socket)
	}
	if err != nil {
		raw.Close()
		return nil, err
	}
	return socket, nil
}

// A Route tells a proxy whom a connection is from and for. TLS follows it and
// runs end to end, so the proxy can delay or cut traffic but not read or forge it.
type Route struct{ From, To wire.Peer }

const routeVersion = 1

type routePreface struct {
	Version uint8
	Route   Route
}

// ReadRoute reads the first bytes of a connection to a proxy.
func ReadRoute(r io.Reader) (Route, error) {
	var preface routePreface
	if err := binary.Read(r, binary.BigEndian, &preface); err != nil {
		return Route{}, fmt.Errorf("transport: read a route: %w", err)
	}
	if preface.Version != routeVersion {
		return Route{}, fmt.Errorf("transport: route version %d, want %d", preface.Version, routeVersion)
	}
	return preface.Route, nil
}
