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
	"github.com/shardroot/shardroot/internal/sys/memory"
)

func (th *throttle) greet(name string) (net.Conn, error) {
	near, far := net.Pipe()
	far.Close()
	c := &throttled{UnderTLS: conns.NewUnderTLS(conns.NewPort(conns.Limits{Memory: memory.Fixed(0)}).Admit(near), conns.NewLine()), throttle: th}
	_, err := th.enter(&tls.ClientHelloInfo{Conn: conns.JoinRecords(c), ServerName: name})
	return c, err
}

// Anyone can say that it is a sealer.
func TestHandshakesArePacedUnderEitherName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		th := newThrottle(wire.Sealer(1))
		for _, name := range []string{"", sealerHint} {
			began := time.Now()
			for range 1000 * runtime.GOMAXPROCS(0) {
				c, err := th.greet(name)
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

func TestThrottleTurnsAwayNodesButNotSealers(t *testing.T) { synctest.Test(t, testThrottleTurnsAway) }

func testThrottleTurnsAway(t *testing.T) {
	th := newThrottle(wire.Sealer(1))
	th.turns = make(chan struct{}, 1)
	enter := th.greet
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
		if leave(first); len(th.turns) != 0 {
			t.Fatalf("%s does not give the turn back", how)
		}
	}
}

// LimitConnections stands in for a low limit on open files.
func (t *Transport) LimitConnections(most int) {
	t.nodes, t.unused = semaphore.NewWeighted(int64(most)), newPlaces(most)
}

// SendsInbound reports whether the connection for a peer's messages is one that the peer dialled.
func (t *Transport) SendsInbound(to wire.Peer) bool { return t.streamTo(to).inbound }
