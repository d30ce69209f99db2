package api

import (
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/net/conns"
	"github.com/shardroot/shardroot/internal/net/http1/server"
	"github.com/shardroot/shardroot/internal/net/pki"
)

// Limits on connections.
const (
	headerTimeout = 10 * time.Second
	bodyTimeout   = 30 * time.Second
	replyTimeout  = bodyTimeout + httpwire.MaxWait + 30*time.Second
	// idleTimeout outlasts the 10 or 15 minutes for which load balancers and CDNs keep a connection. If
	// we closed it first, a request that crossed the close would fail. A full port closes idle ones sooner.
	idleTimeout = 16 * time.Minute
	// leastTurn is how long a connection that carries many writes at once keeps its place in a crowded port.
	leastTurn = time.Second
	// publisherFavor is how much longer than a stranger's a publisher's connection counts
	// as used. It covers the wait for a seal, so strangers cannot cut that short.
	publisherFavor = httpwire.MaxWait
)

func newHTTP1(h http.Handler, log *slog.Logger) *server.Server {
	return &server.Server{
		Handler: h, Log: log, HalfClosedTimeout: readTimeout,
		IdleTimeout: idleTimeout, HeadTimeout: headerTimeout, BodyTimeout: bodyTimeout, ReplyTimeout: replyTimeout,
	}
}

// Serve serves HTTP/1 without TLS until l is closed.
func Serve(l net.Listener, h http.Handler, log *slog.Logger, limits conns.Limits) error {
	limits.Busy = conns.UseGrace
	return newHTTP1(h, log).Listen(l, limits)
}

// ServeTLS serves a node's port for publishers until l is closed. Beside HTTP/1 it has
// HTTP/2, since a write waits seconds for its seal and would hold a whole connection.
// Whoever connects with a certificate that is revoked is a stranger.
func ServeTLS(l net.Listener, config *tls.Config, revoked func(*x509.Certificate) bool, h http.Handler, log *slog.Logger, limits conns.Limits) error {
	config, limits.Busy, limits.GrowthBytes = config.Clone(), conns.UseGrace, http2Bytes
	config.NextProtos = []string{"h2", "http/1.1"}
	http1, http2 := newHTTP1(h, log), newHTTP2(l.Addr(), h, log)
	defer http2.Close()
	handshakes := conns.NewLine()
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		return nil, hello.Conn.(*conns.UnderTLS).Await(handshakes, nil)
	}
	return conns.ServeTLS(l, log, limits, func(under *conns.UnderTLS) {
		account := under.Conn
		c, state, err := handshake(under, config, revoked)
		switch {
		case err != nil:
			log.Debug("a handshake failed", "remote", account.RemoteAddr().String(), "err", err)
			account.Close()
		case state.NegotiatedProtocol == "h2":
			http2.serve(&http2Conn{secureConn: c, account: account, state: state, began: time.Now()})
		default:
			http1.ServeTLS(account, c, state)
		}
	})
}

// A secureConn is a connection of the port for publishers, after its handshake. It hides
// that it is TLS from net/http, which would otherwise read from beneath it.
type secureConn struct {
	net.Conn
	under     *conns.UnderTLS
	publisher bool
}

func handshake(under *conns.UnderTLS, config *tls.Config, revoked func(*x509.Certificate) bool) (*secureConn, *tls.ConnectionState, error) {
	socket := tls.Server(under, config)
	_ = socket.SetDeadline(time.Now().Add(headerTimeout)) // It fails only if the handshake will.
	if err := socket.Handshake(); err != nil {
		return nil, nil, err
	}
	_ = socket.SetDeadline(time.Time{})
	state := socket.ConnectionState()
	id, err := pki.Remote(&state)
	c := &secureConn{Conn: socket, under: under, publisher: err == nil && id.Role == pki.Publisher && !revoked(state.PeerCertificates[0])}
	c.delivered()
	return c, &state, under.Settle(c.publisher)
}

func (c *secureConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		c.delivered()
	}
	return n, err
}

func (c *secureConn) delivered() {
	if c.under.Delivered(); c.publisher {
		c.under.Favor(publisherFavor)
	}
}

// CloseWrite tells the client that no more is coming.
func (c *secureConn) CloseWrite() error { return c.Conn.(*tls.Conn).CloseWrite() }
