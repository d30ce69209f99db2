package transport

import (
	"crypto/tls"
	"errors"
	"net"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/conns"
)

func TestGateTurnsAwayNodesButNotSealers(t *testing.T) {
	g := &gate{turns: make(chan struct{}, 1), maxWait: time.Minute}
	enter := func(name string) (net.Conn, error) {
		near, far := net.Pipe()
		far.Close()
		c := &gated{UnderTLS: conns.NewUnderTLS(conns.NewPort(conns.Limits{}).Admit(near)), gate: g}
		_, err := g.enter(&tls.ClientHelloInfo{Conn: c, ServerName: name})
		return c, err
	}
	for how, leave := range map[string]func(net.Conn){
		"writing": func(c net.Conn) { _, _ = c.Write([]byte{0}) },
		"closing": func(c net.Conn) { c.Close() },
	} {
		g.maxWait = time.Minute
		first, err := enter("")
		if err != nil {
			t.Fatal(err)
		}
		g.maxWait = time.Millisecond
		if _, err := enter(""); !errors.Is(err, errCrowded) {
			t.Errorf("a second node: %v, want %v", err, errCrowded)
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
