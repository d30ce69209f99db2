// Package netfault partitions processes on one machine, without privileges.
//
// The processes dial a Proxy in place of each other (transport.Config.Proxy).
// A cut holds bytes back and closes nothing, so each end learns of it only
// from silence, as it would if packets were lost.
package netfault

import (
	"context"
	"net"
	"sync"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/transport"
)

const copyBytes = 32 << 10

// A Proxy forwards connections among peers. It is safe for concurrent use.
type Proxy struct {
	listener net.Listener
	addrOf   func(wire.Peer) string
	ctx      context.Context
	stop     context.CancelFunc

	mu      sync.Mutex
	cut     func(from, to wire.Peer) bool
	changed chan struct{} // closed when cut is replaced
}

// Start runs a Proxy on a free loopback port. It forwards only to the
// addresses that addrOf gives, which returns "" for an unknown peer.
func Start(addrOf func(wire.Peer) string) (*Proxy, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	p := &Proxy{listener: listener, addrOf: addrOf, changed: make(chan struct{})}
	p.ctx, p.stop = context.WithCancel(context.Background())
	go func() {
		for {
			c, err := listener.Accept()
			if err != nil {
				return
			}
			go p.forward(c)
		}
	}()
	return p, nil
}

// Addr returns the address that processes should dial.
func (p *Proxy) Addr() string { return p.listener.Addr().String() }

// Close ends the Proxy and every connection through it.
func (p *Proxy) Close() {
	p.stop()
	p.listener.Close()
}

// Partition holds back whatever goes from one peer to another while cut says
// so. It replaces the last partition, and nil heals.
func (p *Proxy) Partition(cut func(from, to wire.Peer) bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	close(p.changed)
	p.cut, p.changed = cut, make(chan struct{})
}

// await returns once bytes may pass from one peer to another, or the Proxy has closed.
func (p *Proxy) await(from, to wire.Peer) {
	for p.ctx.Err() == nil {
		p.mu.Lock()
		cut, changed := p.cut, p.changed
		p.mu.Unlock()
		if cut == nil || !cut(from, to) {
			return
		}
		select {
		case <-changed:
		case <-p.ctx.Done():
		}
	}
}

func (p *Proxy) forward(near net.Conn) {
	ctx, hangUp := context.WithCancel(p.ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { near.Close() })
	route, err := transport.ReadRoute(near)
	if err != nil {
		return
	}
	p.await(route.From, route.To)
	far, err := new(net.Dialer).DialContext(ctx, "tcp", p.addrOf(route.To))
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { far.Close() })
	go func() {
		defer hangUp()
		p.copy(near, far, route.To, route.From)
	}()
	p.copy(far, near, route.From, route.To)
}

// copy forwards one direction. The end of the stream, too, waits for a cut to heal.
func (p *Proxy) copy(dst, src net.Conn, from, to wire.Peer) {
	buffer := make([]byte, copyBytes)
	for {
		n, readErr := src.Read(buffer)
		p.await(from, to)
		if _, err := dst.Write(buffer[:n]); err != nil || readErr != nil {
			return
		}
	}
}
