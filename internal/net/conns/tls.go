package conns

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"time"

	"github.com/shardroot/shardroot/internal/net/epoll"
)

// This file is for the ports on which holders of credentials come in among strangers. Until its
// handshake has shown which it is, a connection waits its turn for all that costs a core.

const (
	// handshakeGrace is how long a handshake may be silent before it must yield its place to a new one.
	handshakeGrace = 250 * time.Millisecond
	// MaxHandshakeWait is far below any timeout, so that no work is spent on a client that has given up.
	MaxHandshakeWait = 2 * time.Second
	// For lobbyTime after a connection had to wait for room, one part in lobbyShare of the
	// port's files is left to those that wait.
	lobbyTime  = time.Second
	lobbyShare = 4

	// tlsBytes is what TLS holds beside its input: keys, certificates and a record of output.
	tlsBytes = 24 << 10
	// Its input lies in buffers that grow by doubling, and never shrink.
	tlsGrowth = 3

	// A handshake may read handshakeBytes. Beyond that a stranger needs a turn for every
	// turnBytes, which can be dozens of requests, and no read counts as less than leastReadBytes.
	handshakeBytes = 6 << 10
	turnBytes      = 1 << 10
	leastReadBytes = 128
)

// ErrCrowded means that a handshake's turn did not come in time.
var ErrCrowded = errors.New("too many are connecting at once")

// ServeTLS is Port.Serve for connections that begin with a TLS handshake. For each, serve
// is to call Await before the handshake computes, and Settle after it.
func ServeTLS(l net.Listener, log *slog.Logger, limits Limits, serve func(*UnderTLS)) error {
	limits.Grace = handshakeGrace
	p, input, waiting := NewPort(limits), NewLine(), newLobby()
	defer waiting.close()
	go func() {
		var sweeper epoll.Sweeper
		for socket := waiting.take(); socket != nil; socket = waiting.take() {
			p.crowd.behind.Add(-1)
			go serve(NewUnderTLS(p.Admit(sweeper.Wrap(Tune(socket))), input))
			p.awaitClosing()
		}
	}()
	room := func() int { return limits.Connections - int(p.count.Load()) }
	return accept(l, log, func(socket net.Conn) {
		p.crowd.behind.Add(1)
		p.crowd.behind.Add(-waiting.put(socket, p.sourceOf(socket), room))
	})
}

// SetPatient is epoll.SetPatient, for a connection of ServeTLS.
func (c *Conn) SetPatient(patient bool) {
	if c != nil {
		epoll.SetPatient(c.Conn, patient)
	}
}

// UnderTLS is a Conn that is charged for what TLS holds. A stranger can make that
// hundreds of kilobytes, by announcing a long message and never finishing it.
type UnderTLS struct {
	*Conn
	undelivered, most int64 // bytes that were read since the last Delivered
	input             *Line
	paidBytes         int // that a stranger may yet read
}

// NewUnderTLS wraps c. While it is a stranger's, what it reads is paced by input.
func NewUnderTLS(c *Conn, input *Line) *UnderTLS {
	c.Charge(tlsBytes + c.port.limits.GrowthBytes)
	return &UnderTLS{Conn: c, input: input, paidBytes: handshakeBytes}
}

// Await waits for a handshake's turn in l, and then for more unless that is nil. The wait is
// not the client's doing, so the connection counts as used meanwhile.
func (c *UnderTLS) Await(l *Line, more func(context.Context) error) error {
	c.Use(MaxHandshakeWait)
	defer func() { c.usedAt.Store(int64(now())) }()
	ctx, cancel := context.WithTimeout(c.present, MaxHandshakeWait)
	defer cancel()
	if l.wait(ctx, c.source) != nil || more != nil && more(ctx) != nil {
		return ErrCrowded
	}
	return nil
}

// Settle ends the handshake, and says whether it showed a credential. It must not be called during a Read.
func (c *UnderTLS) Settle(trusted bool) error {
	c.Free(c.port.limits.GrowthBytes)
	if c.settle(trusted); trusted {
		return nil
	}
	return c.pay(handshakeBytes) // Requests may have come in with the handshake.
}

func (c *UnderTLS) pay(bytes int) error {
	for c.paidBytes -= bytes; c.paidBytes < 0; c.paidBytes += turnBytes {
		if c.input.wait(c.present, c.source) != nil {
			return net.ErrClosed
		}
	}
	return nil
}

func (c *UnderTLS) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.undelivered += int64(n); c.undelivered > c.most {
		c.Charge(tlsGrowth * (c.undelivered - c.most))
		c.most = c.undelivered
	}
	if n > 0 && !c.trusted.Load() {
		if err := c.pay(max(n, leastReadBytes)); err != nil {
			return 0, err
		}
	}
	return n, err
}

// Delivered says that TLS has passed data on, so it will use its buffers again.
// It must not be called during a Read.
func (c *UnderTLS) Delivered() { c.undelivered = 0 }
