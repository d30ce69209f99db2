package api_test

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/conns"
	"github.com/shardroot/shardroot/internal/net/http1/server"
	"github.com/shardroot/shardroot/internal/node/api"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
)

// A port accepts nobody while the connections that it closed for room are still served.
func TestWritesWaitNoLongerThanTheirConnection(t *testing.T) {
	s := newSite(t)
	pair, err := s.authority.Issue(acme, time.Hour)
	check(t, err)
	shown, err := tls.X509KeyPair(pair.PEM(), pair.PEM())
	check(t, err)
	chain := []*x509.Certificate{shown.Leaf}
	state := &tls.ConnectionState{PeerCertificates: chain, VerifiedChains: [][]*x509.Certificate{chain}}
	batch := batchOf("a")
	message := httpwire.AppendFrame(nil, &httpwire.Writes{Writes: []wire.Write{readstest.Put("a", "v")}})
	for name, request := range map[string]string{
		"put":   "PUT /v1/key?key=a HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\n\r\nv",
		"batch": fmt.Sprintf("POST /v1/writes HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s", len(batch), batch),
		"full stream": fmt.Sprintf("GET %s HTTP/1.1\r\nHost: a\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n%s",
			httpwire.PathStream, httpwire.StreamProtocol, strings.Repeat(string(message), 5000)),
	} {
		t.Run(name, func(t *testing.T) {
			now := time.Now()
			synctest.Test(t, func(t *testing.T) {
				time.Sleep(time.Until(now)) // The certificate is valid then.
				submitted, served := false, make(chan struct{}, 1)
				s.decide = func(wire.Write, func(wire.Result)) { submitted = true }
				node := s.Nodes[0]
				http1 := server.Server{
					Handler: api.New(api.Config{
						Self: node.ID, Reads: node.Reads, Writer: writer{s, node.ID}, Revoked: func(*x509.Certificate) bool { return false },
					}),
					Log: slog.Default(), IdleTimeout: time.Hour, HeadTimeout: time.Hour, BodyTimeout: time.Hour,
					ReplyTimeout: time.Hour, HalfClosedTimeout: time.Hour,
				}
				port := conns.NewPort(conns.Limits{Connections: 1, MemoryBytes: 1 << 20})
				near, far := net.Pipe()
				go func() {
					http1.ServeTLS(port.Admit(far), far, state)
					served <- struct{}{}
				}()
				go func() { _, _ = io.WriteString(near, request) }()
				go func() { _, _ = io.Copy(io.Discard, near) }()
				if synctest.Wait(); !submitted || len(served) > 0 {
					t.Fatal("no write is waiting")
				}
				newcomer, _ := net.Pipe()
				port.Admit(newcomer)
				if synctest.Wait(); len(served) == 0 {
					t.Error("the request waits on after its connection was closed for room")
				}
				<-served
			})
		})
	}
}
