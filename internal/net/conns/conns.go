// Package conns bounds the connections of a port that anyone can reach: their
// number, and the memory that they hold.
//
// A full port makes room by closing the connections that have gone unused for
// longest. So clients that connect and then send or read nothing lock nobody
// out, however many they are, and those that are busy take turns. On a port with TLS, strangers also get only a part
// of the cores, which their addresses share equally.
package conns

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/sys/memory"
)

const (
	// openBytes is what any connection holds: a goroutine's stack, a read buffer and a socket.
	openBytes = 24 << 10
	// An eviction frees one part in evictShare beyond what is needed, since it visits every connection.
	evictShare = 32
	// No connection is accepted while those that were closed for room still hold one part in closingShare.
	closingShare = 8
	// stalledAfter is how long a connection is unused before it must yield to another's Reserve.
	stalledAfter = time.Second
	// idleAfter is how long after the end of its Use a trusted connection is closed as readily as any.
	idleAfter = 3 * time.Second
	// crowdSize is more handshakes than one machine's processes usually have under way.
	crowdSize = 32
	// maxKnown sources take about 2 MiB. A port that has met more starts afresh.
	maxKnown = 1 << 15
	// retryPause is the wait after a failure to accept, or to find a connection to close.
	retryPause = 20 * time.Millisecond
)

// Limits bound a Port.
type Limits struct {
	Connections int
	// Memory is the port's own. While its limit is low, new connections and bodies wait or are refused. No busy one is closed for that.
	Memory *memory.Claim
	// Grace, unless zero, is how long a connection that is in its handshake is unused before it may
	// be closed. New connections wait for that. ServeTLS sets it.
	Grace time.Duration
	// Busy, unless zero, is the same for one that has been used, which is longer if it is trusted. It needs a server that obeys Conn.Dismiss.
	Busy time.Duration
	// GrowthBytes is the most that the protocol which a handshake chooses adds to a connection. It is set aside until then.
	GrowthBytes int64
}

// A Port accepts connections within its Limits.
type Port struct {
	limits Limits
	// trustedBytes is a part of its memory, and count is the size of open.
	trustedBytes, count atomic.Int64

	crowd crowd

	mu   sync.Mutex
	open map[*Conn]struct{}
	// strangers counts those that are not trusted, on a port with a Grace.
	strangers map[source]int
	trusted   int                            // the others
	known     map[netip.Prefix]time.Duration // the sources of trusted connections, past ones too, and when each last brought one
	// closingBytes is held by the connections that were closed for room, and are still being served.
	closingBytes int64
	closed       sync.Cond // says that it has fallen
	// searchedAt is when Reserve last found too few stalled connections.
	searchedAt time.Duration
	chargedAt  time.Duration // the same for Charge
	lobbyUntil time.Duration // see lobbyTime
}

// NewPort returns a Port without connections.
func NewPort(limits Limits) *Port {
	p := &Port{limits: limits, open: map[*Conn]struct{}{}, strangers: map[source]int{}, known: map[netip.Prefix]time.Duration{}, searchedAt: -retryPause, chargedAt: -retryPause}
	p.closed.L, p.crowd.changed = &p.mu, make(chan struct{}, 1)
	return p
}

var processStart = time.Now()

func now() time.Duration { return time.Since(processStart) }

// Serve calls serve on a new goroutine for each connection, until l is closed.
// It is for serve to close the connection.
func (p *Port) Serve(l net.Listener, log *slog.Logger, serve func(*Conn)) error {
	return accept(l, log, func(socket net.Conn) {
		go serve(p.Admit(Tune(socket)))
		p.awaitClosing()
	})
}

// awaitClosing waits until most of the room that was made is really free. Closing a
// socket frees nothing while its request still waits for a turn, or is being answered.
func (p *Port) awaitClosing() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.closingBytes > p.limits.Memory.Limit()/closingShare {
		p.closed.Wait()
	}
}

func accept(l net.Listener, log *slog.Logger, take func(net.Conn)) error {
	for {
		socket, err := l.Accept()
		if errors.Is(err, net.ErrClosed) {
			return err
		} else if err != nil {
			log.Error("a connection could not be accepted", "error", err)
			time.Sleep(5 * retryPause)
			continue
		}
		take(socket)
	}
}

// Admit returns socket as one of the port's connections, once there is room for it.
func (p *Port) Admit(socket net.Conn) *Conn {
	c := &Conn{Conn: socket, port: p}
	if p.limits.Grace != 0 {
		c.source = p.sourceOf(socket)
	}
	c.present, c.leave = context.WithCancel(context.Background())
	p.mu.Lock()
	defer p.mu.Unlock()
	for !p.makeRoom(c, 1, openBytes, 0, true) {
		if p.limits.Grace != 0 {
			p.lobbyUntil = now() + lobbyTime
		}
		p.await(c)
	}
	p.crowd.waiting.Store(false)
	p.open[c] = struct{}{}
	p.count.Add(1)
	p.countStranger(c, 1)
	c.Use(0)
	c.add(openBytes)
	return c
}

func (p *Port) sourceOf(socket net.Conn) source {
	from := sourceOf(socket)
	p.mu.Lock()
	defer p.mu.Unlock()
	_, from.known = p.known[from.Prefix]
	return from
}

// countStranger is called with mu held.
func (p *Port) countStranger(c *Conn, change int) {
	if p.limits.Grace == 0 || c.trusted.Load() {
		return
	}
	if p.strangers[c.source] += change; p.strangers[c.source] == 0 {
		delete(p.strangers, c.source)
	}
}

// rank is lowest for the connections that are closed first. The caller holds mu.
func (p *Port) rank(c *Conn, lastUse time.Duration) int {
	switch {
	case c.trusted.Load() && now()-lastUse >= idleAfter:
		return 0
	case c.trusted.Load():
	case p.strangers[c.source] > crowdSize:
		return 0
	case !c.source.known:
		return 1
	}
	return 2
}

// makeRoom closes others until so many more connections and bytes fit for c, and reports whether
// they do. Idle connections and crowds of strangers go first, then strangers whose source is not known, and
// otherwise the longest unused. It spares those that were used within spared, unless that is zero. If it is
// graceful it spares the busy too, and closes no trusted connection while a stranger has its grace. The caller holds mu.
func (p *Port) makeRoom(c *Conn, connections int, bytes int64, spared time.Duration, graceful bool) bool {
	_, counted := p.open[c]
	places := p.limits.Connections
	if connections > 0 && now() < p.lobbyUntil {
		places -= (places - p.trusted) / lobbyShare
	}
	limitBytes := p.limits.Memory.Limit()
	fits := func(spare int) bool {
		// Anything fits in a port that is otherwise empty.
		return len(p.open) == 0 || len(p.open) == 1 && counted ||
			len(p.open)+connections*(1+spare*p.limits.Connections/evictShare) <= places &&
				p.limits.Memory.Held()+bytes+int64(spare)*limitBytes/evictShare <= limitBytes
	}
	if fits(0) {
		return true
	}
	type candidate struct {
		*Conn
		rank int
		at   time.Duration
	}
	candidates, began := make([]candidate, 0, len(p.open)), now()
	for other := range p.open {
		if at := other.lastUse(c); other != c && (spared == 0 || at <= began-spared) {
			candidates = append(candidates, candidate{other, p.rank(other, at), at})
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Or(a.rank-b.rank, cmp.Compare(a.at, b.at)) })
	for _, victim := range candidates {
		// Room to spare only saves searches, which is not worth a write under way.
		inUse := victim.trusted.Load() && victim.rank > 0
		busy := graceful && victim.isBusy(began)
		if fits(1) || inUse && fits(0) || graceful && p.hasGrace(victim.Conn, began-victim.at) {
			break
		}
		if !busy {
			p.evict(victim.Conn)
		}
	}
	return fits(0)
}

// remove ends all of c's charges, and returns their sum. The caller holds mu.
func (p *Port) remove(c *Conn) (heldBytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.removed {
		return 0
	}
	delete(p.open, c)
	p.count.Add(-1)
	if p.countStranger(c, -1); c.trusted.Load() {
		p.trusted--
	}
	heldBytes = c.heldBytes
	c.count(-heldBytes)
	c.removed = true
	c.leave()
	p.crowd.wake()
	return heldBytes
}
