package transport

import (
	"context"
	"crypto/tls"
	"runtime"
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/conns"
)

const (
	// nodeTurns is for a node, whose largest crowd is a hot shard's new caches.
	// Each handshake then waits behind the readers, and one at a time would take seconds.
	nodeTurns = 64
	// sealerHint is the server name that sealers ask for. It proves nothing and
	// only chooses a line of its own, so that they find each other amid a crowd of nodes.
	sealerHint = "from-sealer"
)

// A throttle lets a few inbound handshakes compute at a time, and turns away those
// that would wait long. Thousands that shared the cores would all time out
// together, and keep the process's loop from running meanwhile.
type throttle struct {
	turns           chan struct{}
	sealers, others *conns.Line
}

func halfTheCores() chan struct{} { return make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2)) }

func newThrottle(self wire.Peer) *throttle {
	th := &throttle{turns: make(chan struct{}, nodeTurns), sealers: conns.NewLine(), others: conns.NewLine()}
	if self.IsSealer() {
		th.turns = halfTheCores()
	}
	return th
}

// A throttled connection holds a turn from the peer's first flight to our answer.
// It never waits for the peer in between, so a slow one cannot keep a turn.
type throttled struct {
	*conns.UnderTLS
	throttle *throttle
	holding  atomic.Bool
}

// enter is a tls.Config's GetConfigForClient, for connections that are *throttled.
func (th *throttle) enter(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	c := hello.Conn.(*conns.Joiner).Conn.(*throttled)
	if hello.ServerName == sealerHint {
		return nil, c.Await(th.sealers, nil)
	}
	return nil, c.Await(th.others, func(ctx context.Context) error {
		select {
		case th.turns <- struct{}{}:
			c.holding.Store(true)
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	})
}

func (c *throttled) leave() {
	if c.holding.Swap(false) {
		<-c.throttle.turns
	}
}

func (c *throttled) Write(b []byte) (int, error) {
	c.leave()
	return c.Conn.Write(b)
}

func (c *throttled) Close() error {
	c.leave()
	return c.Conn.Close()
}
