// Package conns bounds the connections of a port that anyone can reach: their
// number, and the memory that they hold.
//
// A full port makes room by closing the connections that have gone unused for
// longest. So clients that connect and then send or read nothing lock nobody
// out, however many they are.
package conns

import (
	"cmp"
	"errors"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// openBytes is what any connection holds: a goroutine's stack, a read buffer and a socket.
	openBytes = 24 << 10
	// An eviction frees one part in evictShare beyond what is needed, since it visits every connection.
	evictShare = 32
	// stalledAfter is how long a connection is unused before it must yield to another's Reserve.
	stalledAfter = time.Second
	// retryPause is the wait after a failure to accept, or to find a connection to close.
	retryPause = 20 * time.Millisecond
)

// Limits bound a Port.
type Limits struct {
	Connections int
	MemoryBytes int64
	// Grace, unless zero, is how long a connection is unused before it may be closed.
	// New connections wait for that in the kernel's queue.
	Grace time.Duration
}

// A Port accepts connections within its Limits.
type Port struct {
	limits    Limits
	heldBytes atomic.Int64

	mu   sync.Mutex
	open map[*Conn]struct{}
	// searchedAt is when Reserve last found too few stalled connections.
	searchedAt time.Duration
}

// NewPort returns a Port without connections.
func NewPort(limits Limits) *Port {
	return &Port{limits: limits, open: map[*Conn]struct{}{}, searchedAt: -retryPause}
}

var processStart = time.Now()

func now() time.Duration { return time.Since(processStart) }

// Serve calls serve on a new goroutine for each connection, until l is closed.
// It is for serve to close the connection.
func (p *Port) Serve(l net.Listener, log *slog.Logger, serve func(*Conn)) error {
	for {
		socket, err := l.Accept()
		if errors.Is(err, net.ErrClosed) {
			return err
		} else if err != nil {
			log.Error("a connection could not be accepted", "error", err)
			time.Sleep(5 * retryPause)
			continue
		}
		go serve(p.Admit(Tune(socket)))
	}
}

// Admit returns socket as one of the port's connections, once there is room for it.
func (p *Port) Admit(socket net.Conn) *Conn {
	c := &Conn{Conn: socket, port: p}
	p.mu.Lock()
	defer p.mu.Unlock()
	for !p.makeRoom(c, 1, openBytes, p.limits.Grace) {
		p.mu.Unlock()
		time.Sleep(retryPause)
		p.mu.Lock()
	}
	p.open[c] = struct{}{}
	c.Use(0)
	c.add(openBytes)
	return c
}

// makeRoom closes others, the longest unused first, until so many more connections
// and bytes fit for c, and reports whether they do. It spares those that were used
// within grace, unless that is zero. The caller holds mu.
func (p *Port) makeRoom(c *Conn, connections int, bytes int64, grace time.Duration) bool {
	_, counted := p.open[c]
	fits := func(spare int) bool {
		// Anything fits in a port that is otherwise empty.
		return len(p.open) == 0 || len(p.open) == 1 && counted ||
			len(p.open)+connections*(1+spare*p.limits.Connections/evictShare) <= p.limits.Connections &&
				p.heldBytes.Load()+bytes+int64(spare)*p.limits.MemoryBytes/evictShare <= p.limits.MemoryBytes
	}
	if fits(0) {
		return true
	}
	type candidate struct {
		*Conn
		at time.Duration
	}
	candidates, usedBy := make([]candidate, 0, len(p.open)), now()-grace
	for other := range p.open {
		if at := time.Duration(other.usedAt.Load()); other != c && (grace == 0 || at <= usedBy) {
			candidates = append(candidates, candidate{other, at})
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.at, b.at) })
	for _, victim := range candidates {
		if fits(1) {
			break
		}
		p.remove(victim.Conn)
		victim.Conn.Conn.Close()
	}
	return fits(0)
}

// remove ends all of c's charges. The caller holds mu.
func (p *Port) remove(c *Conn) {
	delete(p.open, c)
	c.mu.Lock()
	defer c.mu.Unlock()
	p.heldBytes.Add(-c.heldBytes)
	c.heldBytes, c.removed = 0, true
}
