package transport

import (
	"context"
	"crypto/tls"
	"net/netip"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/retry"
	"github.com/shardroot/shardroot/internal/sys/spare"
)

// Send queues a stream message and never blocks. Messages on one connection
// arrive in order, except that a wire.Heartbeat may come early. A message is
// lost if the peer cannot be reached or is too far behind.
func (t *Transport) Send(to wire.Peer, m wire.Message) {
	heartbeat, ok := m.(wire.Heartbeat)
	if c := t.streamTo(to); c == nil || !c.send(t.encode(nil, m), ok && heartbeat.IsHeartbeat()) {
		t.Stats.Dropped.Add(1)
	}
}

// streamTo returns the connection for a peer, which may still be dialling, or
// nil if there is none and no address.
func (t *Transport) streamTo(to wire.Peer) *conn {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.peer(to)
	if p.failures > 0 && (p.stream == nil || !p.stream.connected()) {
		t.redials.Offer(1, retry.Now())
	}
	if p.stream != nil && p.stream.use() {
		return p.stream
	}
	if p.addr == "" {
		return nil
	}
	p.stream = t.newStream(to, false)
	go t.dialStream(p.stream, p.addr, p.failures)
	return p.stream
}

func (t *Transport) newStream(peer wire.Peer, inbound bool) *conn {
	c := t.newConn(peer, inbound)
	c.stream = true
	return c
}

func (t *Transport) dialStream(c *conn, addr string, failures int) {
	t.awaitRedial(c, failures)
	socket, err := t.dial(c.peer, addr, streamProtocol)
	if err != nil {
		c.close(err)
	}
	if failures > 0 && err != nil {
		t.redials.Failed()
	} else if failures > 0 {
		t.redials.Answered(1, retry.Now())
	}
	t.streamEnded(c, err == nil && t.runStream(c, socket))
}

// acceptStream makes an inbound connection the one to send on. A peer dials
// only when it has no connection, so any older one is probably dead.
func (t *Transport) acceptStream(c *conn, socket *tls.Conn) {
	t.mu.Lock()
	t.peer(c.peer).stream = c
	t.mu.Unlock()
	t.streamEnded(c, t.runStream(c, socket))
}

// SeenAt returns the address from which a peer has dialled the stream in use, if it has.
func (t *Transport) SeenAt(from wire.Peer) (ip netip.Addr) {
	var c *conn
	t.mu.Lock()
	if p := t.peers[from]; p != nil {
		c = p.stream
	}
	if t.mu.Unlock(); c == nil || !c.inbound {
		return ip
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.socket != nil {
		ip = ipOf(c.socket)
	}
	return ip
}

func (t *Transport) runStream(c *conn, socket *tls.Conn) (heard bool) {
	t.mu.Lock()
	t.peer(c.peer).calls.Succeed()
	t.mu.Unlock()
	return t.run(c, socket, func(payload []byte) error {
		m, err := wire.DecodeCopy(payload)
		if spare.Give(payload); err != nil {
			return err
		}
		t.replyOn(c)
		t.config.Handler.Receive(c.peer, m, len(payload))
		return nil
	})
}

// replyOn makes replies follow a message that arrived on c. Two inbound
// connections can be two processes with one identity, and each must hear the
// answer to what it said. When both ends dialled at once the lesser follows the
// other, so that one connection falls idle and is closed.
func (t *Transport) replyOn(c *conn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if p := t.peer(c.peer); p.stream == nil || p.stream.inbound && c.inbound || p.stream.inbound != c.inbound && t.config.Credential.Identity().Peer() < c.peer {
		p.stream = c
	}
}

func (t *Transport) streamEnded(c *conn, heard bool) {
	t.mu.Lock()
	p := t.peer(c.peer)
	// A connection that the peer has replaced says nothing of the peer.
	down := p.stream == c || p.stream == nil || !p.stream.inbound && !p.stream.connected()
	if p.stream == c {
		p.stream = nil
	}
	if p.failures++; heard {
		p.failures = 0
	}
	// A sealer knows no node's address, and would log thousands of them at once.
	news := p.failures <= 1 && p.addr != ""
	t.mu.Unlock()

	if !down || t.ctx.Err() != nil || c.wasIdle() {
		return
	}
	if news {
		t.config.Log.Info("no connection to a peer", "peer", c.peer.String(), "err", context.Cause(c.ctx))
	}
	t.config.Handler.PeerDown(c.peer)
}
