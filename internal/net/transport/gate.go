package transport

import (
	"crypto/tls"
	"errors"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/conns"
)

const (
	// maxGateWait is far below handshakeTimeout, so that no work is spent on a
	// peer that has given up.
	maxGateWait = 2 * time.Second
	// nodeTurns is for a node, whose largest crowd is a hot shard's new mirrors.
	// Each handshake then waits behind the readers, and one at a time would take seconds.
	nodeTurns = 64
	// sealerHint is the server name that sealers ask for. It proves nothing and
	// only skips the gate, so that they find each other amid a crowd of nodes.
	sealerHint = "from-sealer"
)

var errCrowded = errors.New("too many peers are connecting at once")

// A gate lets a few inbound handshakes compute at a time, and turns away those
// that would wait long. Thousands that shared the cores would all time out
// together, and keep the process's loop from running meanwhile.
type gate struct {
	turns   chan struct{}
	maxWait time.Duration
}

func halfTheCores() chan struct{} { return make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2)) }

func newGate(self wire.Peer) *gate {
	if self.IsSealer() {
		return &gate{turns: halfTheCores(), maxWait: maxGateWait}
	}
	return &gate{turns: make(chan struct{}, nodeTurns), maxWait: maxGateWait}
}

// A gated connection holds a turn from the peer's first flight to our answer.
// It never waits for the peer in between, so a slow one cannot keep a turn.
type gated struct {
	*conns.UnderTLS
	gate    *gate
	holding atomic.Bool
}

// enter is a tls.Config's GetConfigForClient, for connections that are *gated.
func (g *gate) enter(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	c, ok := hello.Conn.(*gated)
	if !ok {
		return nil, nil
	}
	if c.Use(0); hello.ServerName == sealerHint {
		return nil, nil
	}
	if len(g.turns) == cap(g.turns) {
		c.Use(g.maxWait) // The wait is not the peer's doing.
	}
	limit := time.NewTimer(g.maxWait)
	defer limit.Stop()
	select {
	case g.turns <- struct{}{}:
		c.holding.Store(true)
		return nil, nil
	case <-limit.C:
		return nil, errCrowded
	}
}

func (c *gated) leave() {
	if c.holding.Swap(false) {
		<-c.gate.turns
	}
}

func (c *gated) Write(b []byte) (int, error) {
	c.leave()
	return c.Conn.Write(b)
}

func (c *gated) Close() error {
	c.leave()
	return c.Conn.Close()
}
