package client

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http/httptrace"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// flightTimeout outlasts the node's own wait for the seal.
const flightTimeout = httpwire.DefaultWait + 2*time.Second

// A flight is one request that carries writes to a primary.
type flight struct {
	url    string
	routes *table // as in writeQueue
	sentAt time.Duration
	key    []byte // of one of its writes

	mu        sync.Mutex
	writes    []*pending // in the request's order; nil once taken
	remaining int
	cancel    func()
}

// takeIf takes the chosen writes, with v as the verdict on their attempt, and
// hangs up if it took the last.
func (f *flight) takeIf(chosen func(*pending) bool, v verdict) (taken []*pending) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for i, p := range f.writes {
		if p != nil && chosen(p) {
			p.last, f.writes[i], taken = v, nil, append(taken, p)
		}
	}
	if f.remaining -= len(taken); f.remaining == 0 && len(taken) > 0 {
		f.cancel()
	}
	return taken
}

// takeDecided takes the writes that a frame of results names.
func (f *flight) takeDecided(results []httpwire.Decided) []*pending {
	taken := make([]*pending, 0, len(results))
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, d := range results {
		if uint64(d.Index) < uint64(len(f.writes)) && f.writes[d.Index] != nil {
			p := f.writes[d.Index]
			p.last, f.writes[d.Index], taken = verdictOf(d.Result), nil, append(taken, p)
		}
	}
	f.remaining -= len(taken)
	return taken
}

// fly sends writes in f, and returns when each has been settled.
func (w *writer) fly(f *flight, writes []*pending) {
	ctx, cancel := context.WithTimeout(w.client.life, flightTimeout)
	defer cancel()
	var dropped []*pending
	body := httpwire.Writes{Writes: make([]wire.Write, 0, len(writes))}
	live, size := writes[:0], 0
	for _, p := range writes {
		if w.abandoned(p) {
			p.last.reason = Canceled
			dropped = append(dropped, p)
		} else {
			live, body.Writes, size = append(live, p), append(body.Writes, p.Write), size+p.Size()
		}
	}
	w.finish(dropped)
	// Once the writes can be recalled, their owners may reuse the keys and values.
	encoded := codec.Append(make([]byte, 0, size), &body)
	f.mu.Lock()
	f.writes, f.remaining, f.cancel = live, len(live), cancel
	f.mu.Unlock()
	// A sweep or a new map may have come while the flight was empty.
	w.settle(f.takeIf(w.abandoned, verdict{reason: Canceled}))
	if t := w.client.router.current.Load(); t != f.routes {
		w.settle(f.takeIf(func(p *pending) bool { return p.target(t) != f.url }, verdict{reason: reasonOf(wire.NotPrimary)}))
	}

	end := verdict{outcome: Refused, reason: reasonOf(wire.NotPrimary), detail: "the shard has no primary"}
	if strings.HasPrefix(f.url, "https://") && len(live) > 0 {
		end = w.exchange(ctx, f, encoded)
	}
	w.settle(f.takeIf(func(*pending) bool { return true }, end))
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.flights, f)
	w.linger.observe(now() - f.sentAt)
}

// exchange settles the writes that the primary decides, and returns the
// verdict on the others.
func (w *writer) exchange(ctx context.Context, f *flight, body []byte) verdict {
	var connected atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected.Store(true) }})
	resp, err := w.request(ctx, f.url, httpwire.PathWrites, body)
	if refusal, ok := errors.AsType[*Refusal](err); ok {
		return verdict{outcome: Refused, reason: Reason(refusal.Code), detail: refusal.Error()}
	}
	switch {
	case rejectsCredential(err):
		return verdict{outcome: Refused, reason: Forbidden, detail: err.Error()}
	case err != nil && !connected.Load():
		return verdict{outcome: Refused, reason: Unreachable, detail: err.Error()}
	case err != nil:
		return verdict{reason: Unreachable, detail: err.Error()}
	}
	defer resp.Body.Close()
	for {
		results, err := httpwire.ReadResults(resp.Body)
		if errors.Is(err, io.EOF) {
			return verdict{reason: reasonOf(wire.TimedOut)}
		} else if err != nil {
			return verdict{reason: Unreachable, detail: err.Error()}
		}
		w.settling <- struct{}{}
		w.settle(f.takeDecided(results.Decided))
		<-w.settling
	}
}

// rejectsCredential reports whether err is a TLS alert about our certificate.
// A server sends one only in a handshake, and so has read no request.
func rejectsCredential(err error) bool {
	alert, ok := errors.AsType[*net.OpError](err)
	return ok && alert.Op == "remote error" && strings.Contains(alert.Err.Error(), "certificate")
}
