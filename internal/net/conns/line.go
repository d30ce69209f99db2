package conns

import (
	"context"
	"net"
	"net/netip"
	"runtime"
	"sync"

	"golang.org/x/time/rate"
)

const (
	// A turn pays for about half a millisecond, so a line takes at most about a third of the cores.
	turnsPerCore = 600
	burstTurns   = 64
)

// A source is where connections come from: an IPv4 address, or the /64 that one holder of IPv6 has.
type source struct {
	netip.Prefix
	known bool // it has shown a credential before
}

func sourceOf(c net.Conn) source {
	tcp, _ := c.RemoteAddr().(*net.TCPAddr)
	addr := tcp.AddrPort().Addr().Unmap()
	prefix, _ := addr.Prefix(min(addr.BitLen(), 64)) // That length fits any address.
	return source{Prefix: prefix}
}

// A Line paces one kind of work for strangers. Its turns go round the sources that
// are waiting, so many connections get no more of them than one does. The sources that are not
// known count as one among those that are.
type Line struct {
	pace    *rate.Limiter
	unknown chan struct{} // held by the one of those that waits for the pace

	mu     sync.Mutex
	queues map[source]*queue
}

type queue struct {
	head    chan struct{} // held by the one that waits for the pace
	waiting int
}

// NewLine returns a Line with a pace for this process's cores.
func NewLine() *Line {
	return &Line{
		pace:    rate.NewLimiter(rate.Limit(turnsPerCore*runtime.GOMAXPROCS(0)), burstTurns),
		unknown: make(chan struct{}, 1), queues: map[source]*queue{},
	}
}

func (l *Line) wait(ctx context.Context, from source) error {
	l.mu.Lock()
	q := l.queues[from]
	if q == nil {
		q = &queue{head: make(chan struct{}, 1)}
		l.queues[from] = q
	}
	q.waiting++
	l.mu.Unlock()
	defer func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		if q.waiting--; q.waiting == 0 {
			delete(l.queues, from)
		}
	}()
	return holding(ctx, q.head, func() error {
		if from.known {
			return l.pace.Wait(ctx)
		}
		return holding(ctx, l.unknown, func() error { return l.pace.Wait(ctx) })
	})
}

func holding(ctx context.Context, place chan struct{}, work func() error) error {
	select {
	case place <- struct{}{}:
		defer func() { <-place }()
		return work()
	case <-ctx.Done():
		return ctx.Err()
	}
}
