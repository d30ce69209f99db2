package transport

import (
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/conns"
)

func (g *gate) greet(name string) (net.Conn, error) {
	near, far := net.Pipe()
	far.Close()
	c := &gated{UnderTLS: conns.NewUnderTLS(conns.NewPort(conns.Limits{}).Admit(near), conns.NewLine()), gate: g}
	_, err := g.enter(&tls.ClientHelloInfo{Conn: c, ServerName: name})
	return c, err
}

// Anyone can say that it is a sealer.
func TestHandshakesArePacedUnderEitherName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGate(wire.Sealer(1))
		for _, name := range []string{"", sealerHint} {
			began := time.Now()
			for range 1000 * runtime.GOMAXPROCS(0) {
				c, err := g.greet(name)
				if c.Close(); err != nil {
					t.Fatal(err)
				}
			}
			if got := time.Since(began); got < time.Second {
				t.Errorf("1,000 handshakes for each core as %q began in %v", name, got)
			}
		}
	})
}

func TestGateTurnsAwayNodesButNotSealers(t *testing.T) { synctest.Test(t, testGateTurnsAway) }

func testGateTurnsAway(t *testing.T) {
	g := newGate(wire.Sealer(1))
	g.turns = make(chan struct{}, 1)
	enter := g.greet
	for how, leave := range map[string]func(net.Conn){
		"writing": func(c net.Conn) { _, _ = c.Write([]byte{0}) },
		"closing": func(c net.Conn) { c.Close() },
	} {
		first, err := enter("")
		if err != nil {
			t.Fatal(err)
		}
		if _, err := enter(""); !errors.Is(err, conns.ErrCrowded) {
			t.Errorf("a second node: %v, want %v", err, conns.ErrCrowded)
		}
		if _, err := enter(sealerHint); err != nil {
			t.Errorf("a sealer: %v, want it let through", err)
		}
		if leave(first); len(g.turns) != 0 {
			t.Fatalf("%s does not give the turn back", how)
		}
	}
}

// LimitConnections stands in for a low limit on open files.
func (t *Transport) LimitConnections(most int64) { t.nodes = semaphore.NewWeighted(most) }

// SendsInbound reports whether the connection for a peer's messages is one that the peer dialled.
func (t *Transport) SendsInbound(to wire.Peer) bool { return t.streamTo(to).inbound }
