package api

import (
	"bytes"
	"context"
	"log"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/net/http1/server"
)

// Limits on connections.
const (
	maxHeaderBytes = 16 << 10
	headerTimeout  = 10 * time.Second
	bodyTimeout    = 30 * time.Second
	replyTimeout   = bodyTimeout + httpwire.MaxWait + 30*time.Second
	idleTimeout    = 2 * time.Minute
	// On one HTTP/2 connection:
	maxStreams         = 1024
	receiveWindowBytes = 3 << 20
)

// NewPublicServer returns the server for a port without TLS, on which no client
// can hold a connection for long or open too many.
func NewPublicServer(h http.Handler, logger *slog.Logger, maxConnections int) *server.Server {
	return &server.Server{
		Handler: h, Log: logger, MaxConnections: int64(maxConnections),
		IdleTimeout: idleTimeout, HeadTimeout: headerTimeout, BodyTimeout: bodyTimeout, ReplyTimeout: replyTimeout,
	}
}

// NewHTTPServer returns a server with the same limits that also has HTTP/2,
// streams replies and can be shut down. The caller adds TLS.
func NewHTTPServer(h http.Handler, logger *slog.Logger, maxConnections int) *http.Server {
	var open atomic.Int64
	return &http.Server{
		Handler:           h,
		ErrorLog:          log.New(serverLog{logger}, "", 0),
		MaxHeaderBytes:    maxHeaderBytes,
		ReadHeaderTimeout: headerTimeout,
		ReadTimeout:       bodyTimeout,
		WriteTimeout:      replyTimeout,
		IdleTimeout:       idleTimeout,
		HTTP2:             &http.HTTP2Config{MaxConcurrentStreams: maxStreams, MaxReceiveBufferPerConnection: receiveWindowBytes},
		ConnState: func(c net.Conn, state http.ConnState) {
			switch {
			case state == http.StateNew && open.Add(1) > int64(maxConnections):
				c.Close()
			case state == http.StateClosed || state == http.StateHijacked:
				open.Add(-1)
			}
		},
	}
}

// A serverLog gives net/http's lines a level. Most are about clients, such as a
// failed handshake, so anyone can cause them. But they are also the only trace of
// a handler's panic, and of a port that accepts nothing.
type serverLog struct{ *slog.Logger }

func (l serverLog) Write(line []byte) (int, error) {
	level := slog.LevelDebug
	for _, ours := range []string{"http: panic serving", "http2: panic serving", "http: Accept error"} {
		if bytes.HasPrefix(line, []byte(ours)) {
			level = slog.LevelError
		}
	}
	l.Log(context.Background(), level, string(bytes.TrimSpace(line)))
	return len(line), nil
}
