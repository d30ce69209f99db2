package api

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"log"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/net/conns"
	"github.com/shardroot/shardroot/internal/net/http1"
	"github.com/shardroot/shardroot/internal/net/http1/server"
)

// Limits on one HTTP/2 connection.
const (
	maxStreams    = 1024
	maxFrameBytes = 16 << 10
	// streamWindowBytes of a body may arrive before its handler reads it.
	streamWindowBytes  = 1 << 20
	receiveWindowBytes = 3 << 20
	// http2Bytes is what HTTP/2 adds to a connection: two goroutines, a frame, and tables of fields.
	http2Bytes = 64 << 10
)

// An http2Server is net/http's server of HTTP/2, with each request charged to its
// connection. It is also the listener from which that server accepts.
type http2Server struct {
	addr    net.Addr
	handler http.Handler
	ready   chan net.Conn
	closed  chan struct{}
	closing sync.Once
}

type http2Conn struct {
	*secureConn
	account   *conns.Conn
	state     *tls.ConnectionState
	began     time.Time
	requests  atomic.Int32 // in progress
	dismissed atomic.Bool
}

type connKey struct{}

func newHTTP2(addr net.Addr, h http.Handler, logger *slog.Logger) *http2Server {
	s := &http2Server{addr: addr, handler: h, ready: make(chan net.Conn), closed: make(chan struct{})}
	standard := &http.Server{
		Handler:           s,
		ErrorLog:          log.New(serverLog{logger}, "", 0),
		MaxHeaderBytes:    http1.MaxHeadBytes,
		ReadHeaderTimeout: headerTimeout, ReadTimeout: bodyTimeout, WriteTimeout: replyTimeout, IdleTimeout: idleTimeout,
		Protocols: new(http.Protocols),
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxStreams, MaxReadFrameSize: maxFrameBytes,
			MaxReceiveBufferPerConnection: receiveWindowBytes, MaxReceiveBufferPerStream: streamWindowBytes,
			WriteByteTimeout: pieceTimeout,
		},
		ConnContext: func(_ context.Context, c net.Conn) context.Context {
			return context.WithValue(conns.NewContext(c.(*http2Conn).account), connKey{}, c)
		},
		DisableGeneralOptionsHandler: true,
	}
	standard.Protocols.SetUnencryptedHTTP2(true) // TLS has been taken off.
	go func() { _ = standard.Serve(s) }()
	return s
}

func (s *http2Server) serve(c *http2Conn) {
	c.account.Charge(http2Bytes)
	select {
	case s.ready <- c:
	case <-s.closed:
		c.Close()
	}
}

// Accept implements net.Listener.
func (s *http2Server) Accept() (net.Conn, error) {
	select {
	case c := <-s.ready:
		return c, nil
	case <-s.closed:
		return nil, net.ErrClosed
	}
}

// Addr implements net.Listener.
func (s *http2Server) Addr() net.Addr { return s.addr }

// Close implements net.Listener.
func (s *http2Server) Close() error {
	s.closing.Do(func() { close(s.closed) })
	return nil
}

// ServeHTTP implements http.Handler.
func (s *http2Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	headBytes, fields := len(r.RequestURI), 0
	for name, values := range r.Header {
		for _, value := range values {
			headBytes, fields = headBytes+len(name)+len(value), fields+1
		}
	}
	c := r.Context().Value(connKey{}).(*http2Conn)
	account, bytes := c.account, server.RequestBytes(headBytes, fields+len(r.Trailer))
	r.TLS = c.state
	stranger := len(r.TLS.PeerCertificates) == 0
	if stranger {
		// Its body lies unread for as long as it does not take the reply.
		bytes += int64(min(uint64(r.ContentLength), streamWindowBytes))
	}
	account.Use(0)
	ok := true
	if c.requests.Add(1) == 1 && !stranger { // A port that is full of connections still takes one request on each, as it does with HTTP/1.
		account.Charge(bytes)
	} else {
		bytes, ok = account.Reserve(bytes)
	}
	defer c.requests.Add(-1)
	if !ok && stranger {
		panic(http.ErrAbortHandler) // This resets the stream. A refusal could lie unread too.
	} else if !ok {
		WriteRefusal(w, errPortFull)
		return
	}
	defer account.Free(bytes)
	if account.Wanted() && time.Since(c.began) > leastTurn && !c.dismissed.Load() && account.Dismiss() {
		c.dismissed.Store(true)
		w.Header().Set("Connection", "close") // net/http then sends GOAWAY, and ends the connection after its last reply.
	}
	if fields > server.MaxFields {
		w.WriteHeader(http.StatusRequestHeaderFieldsTooLarge)
	} else {
		s.handler.ServeHTTP(w, r)
	}
	if stranger {
		// Otherwise the last of the reply would wait for it after the charge has ended.
		_ = http.NewResponseController(w).Flush()
	}
}

// WriteRefusal answers a request that reaches no Server.
func WriteRefusal(w http.ResponseWriter, refusal *httpwire.Error) {
	w.Header().Set("Content-Type", httpwire.TypeJSON)
	w.Header()["Access-Control-Allow-Origin"] = anyOrigin
	w.Header()["Cache-Control"] = cacheNever
	askForWait(w.Header(), refusal.Code.HTTPStatus())
	w.WriteHeader(refusal.Code.HTTPStatus())
	_ = json.NewEncoder(w).Encode(refusal) // Only a client that has gone fails it.
}

// A serverLog gives net/http's lines a level. Most are about clients, so anyone can
// cause them. But they are also the only trace of a handler's panic.
type serverLog struct{ *slog.Logger }

func (l serverLog) Write(line []byte) (int, error) {
	level := slog.LevelDebug
	if bytes.HasPrefix(line, []byte("http2: panic serving")) {
		level = slog.LevelError
	}
	l.Log(context.Background(), level, string(bytes.TrimSpace(line)))
	return len(line), nil
}
