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
	"github.com/shardroot/shardroot/internal/sys/memory"
)

// A waiting is the only connection of a port, with writes that are undecided.
type waiting struct {
	port   *conns.Port
	served chan struct{}
	decide []func(wire.Result)
}

// withWaitingWrites runs test in a bubble, for each way of sending writes. A stream has so many messages.
func withWaitingWrites(t *testing.T, connections, messages int, test func(*testing.T, *waiting)) {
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
		"stream": fmt.Sprintf("GET %s HTTP/1.1\r\nHost: a\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n%s",
			httpwire.PathStream, httpwire.StreamProtocol, strings.Repeat(string(message), messages)),
	} {
		t.Run(name, func(t *testing.T) {
			now := time.Now()
			synctest.Test(t, func(t *testing.T) {
				time.Sleep(time.Until(now)) // The certificate is valid then.
				w := &waiting{port: conns.NewPort(conns.Limits{Connections: connections, Memory: memory.Fixed(1 << 20)}), served: make(chan struct{}, 1)}
				s.decide = func(_ wire.Write, done func(wire.Result)) { w.decide = append(w.decide, done) }
				node := s.Nodes[0]
				http1 := server.Server{
					Handler: api.New(api.Config{
						Self: node.ID, Reads: node.Reads, Writer: writer{s, node.ID}, Revoked: func(*x509.Certificate) bool { return false },
					}),
					Log: slog.Default(), IdleTimeout: time.Hour, HeadTimeout: time.Hour, BodyTimeout: time.Hour,
					ReplyTimeout: time.Hour, HalfClosedTimeout: time.Hour,
				}
				near, far := net.Pipe()
				account := w.port.Admit(far)
				account.Favor(time.Minute)
				go func() {
					http1.ServeTLS(account, far, state)
					w.served <- struct{}{}
				}()
				go func() { _, _ = io.WriteString(near, request) }()
				go func() { _, _ = io.Copy(io.Discard, near) }()
				if synctest.Wait(); len(w.decide) == 0 || len(w.served) > 0 {
					t.Fatal("no write is waiting")
				}
				test(t, w)
				<-w.served
			})
		})
	}
}

// A port accepts nobody while the connections that it closed for room are still served.
func TestWritesWaitNoLongerThanTheirConnection(t *testing.T) {
	withWaitingWrites(t, 1, 5000, func(t *testing.T, w *waiting) {
		newcomer, _ := net.Pipe()
		w.port.Admit(newcomer)
		if synctest.Wait(); len(w.served) == 0 {
			t.Error("the request waits on after its connection was closed for room")
		}
	})
}

func TestAWriterYieldsItsRoomToALargeBodyOnceItIsAnswered(t *testing.T) {
	withWaitingWrites(t, 2, 1, func(t *testing.T, w *waiting) {
		socket, _ := net.Pipe()
		rival := conns.NewUnderTLS(w.port.Admit(socket), conns.NewLine())
		check(t, rival.Settle(true))
		rival.Charge(300 << 10) // The body then needs more than is free.
		closedForRoom := func() bool {
			time.Sleep(2 * time.Second)
			counted, _ := rival.Reserve(1 << 20)
			rival.Free(counted)
			synctest.Wait()
			return len(w.served) > 0
		}
		if closedForRoom() {
			t.Error("a write that waited was cut off")
		}
		for _, done := range w.decide {
			done(wire.Result{Outcome: wire.Sealed, Epoch: 1})
		}
		if !closedForRoom() {
			t.Error("an idle connection kept its room")
			w.port.Admit(socket)
			w.port.Admit(socket)
		}
	})
}
