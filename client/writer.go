package client

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/signing"
)

const (
	writerTick = 5 * time.Millisecond

	maxFlightWrites = 8192
	maxFlightBytes  = 2 << 20 // before the last write

	// watchInterval is how often the map and the root are polled while writes
	// are under way. It bounds how late a write learns of a failover.
	watchInterval = 300 * time.Millisecond
	// suspectMapAttempts failures of one write cast doubt on the map itself.
	suspectMapAttempts = 8
)

// A writer moves pending writes between the queues of their primaries, flights
// and waits for a retry. Its goroutines run only while there are some.
type writer struct {
	client    *Client
	signer    *signing.Signer
	transport *http.Transport
	room      *semaphore.Weighted // of Options.MaxPendingBytes
	// settling holds one for each flight that is handing out results. A seal decides
	// two seconds of writes at once, and on every core they would keep reads waiting.
	settling chan struct{}
	sweepDue atomic.Bool // some submission was canceled

	mu      sync.Mutex
	running bool
	queues  map[string]*writeQueue // by the primary's URL
	flights map[*flight]struct{}
	retries retries
	linger  linger
	// launchedAt is when writes last left. They leave for all nodes together, so that
	// they share one signature.
	launchedAt time.Duration
}

type writeQueue struct {
	writes []*pending
	routes *table // by which they all came here; nil if by several
	sentAt time.Duration
	// fullUntil is for how long the node is taken to be overloaded.
	fullUntil time.Duration
}

// submit admits writes piece by piece, as there is room.
func (w *writer) submit(s *submission, all []pending) {
	s.undecided.Store(int64(len(all)))
	s.unwatch = context.AfterFunc(s.ctx, func() {
		s.canceled.Store(true)
		w.sweepDue.Store(true)
	})
	for len(all) > 0 {
		var piece []*pending
		var weight int64
		for ; len(all) > 0 && weight < maxFlightBytes; all = all[1:] {
			if p := &all[0]; p.invalid != nil {
				p.last = verdict{outcome: Refused, reason: BadInput, detail: p.invalid.Error()}
				p.deliver()
			} else {
				piece, weight = append(piece, p), weight+p.weight()
			}
		}
		if w.room.Acquire(s.ctx, weight) != nil {
			for _, p := range piece {
				p.last = verdict{reason: Canceled}
				p.deliver()
			}
			continue
		}
		at := now()
		for _, p := range piece {
			p.startedAt = at
		}
		w.route(piece)
	}
}

func (p *pending) deliver() {
	if p.from.undecided.Add(-1) == 0 {
		p.from.unwatch()
	}
	p.from.done(p.index, p.result())
}

// finish gives admitted writes their results.
func (w *writer) finish(writes []*pending) {
	var weight int64
	w.client.router.witnessWrites(writes, w.client.log.have().N+nearEpochs)
	for _, p := range writes {
		weight += p.weight()
		p.deliver()
	}
	w.room.Release(weight)
}

func (w *writer) abandoned(p *pending) bool {
	return p.from.canceled.Load() || w.client.closed.Load()
}

// route queues writes for their primaries.
func (w *writer) route(writes []*pending) {
	t := w.client.router.current.Load()
	urls := make([]string, len(writes))
	for i, p := range writes {
		urls[i] = p.target(t)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for i, p := range writes {
		q := w.queues[urls[i]]
		if q == nil {
			q = &writeQueue{sentAt: -maxLinger}
			w.queues[urls[i]] = q
		}
		if len(q.writes) == 0 {
			q.routes = t
		} else if q.routes != t {
			q.routes = nil
		}
		q.writes = append(q.writes, p)
	}
	w.wake()
}

// wake starts run unless it is running. The caller holds mu.
func (w *writer) wake() {
	if !w.running {
		w.running = true
		go w.run()
	}
}

// settle finishes or schedules writes whose attempts have ended, each as its
// last field says.
func (w *writer) settle(writes []*pending) {
	var final, again []*pending
	attempts, epoch := 0, w.client.log.have().N
	for _, p := range writes {
		switch {
		case !p.record(p.last, w.client.options.WritePatience, epoch):
			final = append(final, p)
		case w.abandoned(p):
			p.last.reason = Canceled
			final = append(final, p)
		default:
			again, attempts = append(again, p), max(attempts, p.attempts)
		}
	}
	w.finish(final)
	if len(again) == 0 {
		return
	}
	if p := again[0]; p.last.reason == Unreachable || p.last.reason == reasonOf(wire.NotPrimary) {
		w.client.refreshRoutes(attempts >= suspectMapAttempts, w.backups(p.Key)...)
	}
	r := w.newRetry(again, attempts)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.retries.add(r, now())
	if q := w.queues[r.url]; q != nil && r.full {
		q.fullUntil = now() + fullMemory
	}
	w.wake()
}

// backups returns the holders of key other than its primary. They are the
// first to learn who succeeds it.
func (w *writer) backups(key []byte) []*node {
	holders := w.client.router.current.Load().find(key).holders
	if len(holders) == 0 {
		return nil
	}
	others := slices.Clone(holders[1:])
	shuffle(others)
	return others
}

func (w *writer) run() {
	ticker := time.NewTicker(writerTick)
	defer ticker.Stop()
	routes, watchedAt := w.client.router.current.Load(), now()
	for ; ; <-ticker.C {
		if t := w.client.router.current.Load(); t != routes {
			w.followPrimaries(routes, t)
			routes = t
		}
		sweep := w.sweepDue.Swap(false) || w.client.closed.Load()
		if sweep {
			w.recall(func(*flight) bool { return true }, func(_ *flight, p *pending) bool { return w.abandoned(p) }, Canceled)
		}
		w.resend(sweep)
		if now()-watchedAt >= watchInterval {
			watchedAt = now()
			w.watch()
		}
		if !w.launch() {
			return
		}
	}
}

// launch sends the queues that have lingered enough. It reports whether any
// work remains; if none does, run must end.
func (w *writer) launch() bool {
	leaving, running := w.board()
	var writes []*wire.Write
	for _, aboard := range leaving {
		for _, p := range aboard {
			writes = append(writes, &p.Write)
		}
	}
	w.signer.Sign(writes)
	for f, aboard := range leaving {
		go w.fly(f, aboard)
	}
	return running
}

// board moves the writes that are to leave now from their queues into flights.
func (w *writer) board() (leaving map[*flight][]*pending, running bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	at := now()
	linger := w.linger.among(len(w.queues))
	if at-w.launchedAt >= linger {
		linger = 0
	} else {
		linger = maxLinger
	}
	leaving = map[*flight][]*pending{}
	for url, q := range w.queues {
		switch {
		case q.lingers(linger, at):
		case len(q.writes) > 0:
			for rest := q.writes; len(rest) > 0; {
				n := 0
				for size := 0; n < min(len(rest), maxFlightWrites) && size < maxFlightBytes; n++ {
					size += rest[n].Size()
				}
				f := &flight{url: url, routes: q.routes, sentAt: at, key: rest[0].Key}
				w.flights[f], leaving[f] = struct{}{}, rest[:n:n]
				rest = rest[n:]
			}
			if q.writes, q.sentAt = nil, at; linger == 0 {
				w.launchedAt = at
			}
		case at-q.sentAt > maxLinger:
			delete(w.queues, url)
		}
	}
	w.running = len(w.queues)+len(w.flights)+len(w.retries.waiting) > 0
	return leaving, w.running
}

// watch keeps the epoch for request ids recent, and asks after the primary
// that has been silent for longest.
func (w *writer) watch() {
	var oldest *flight
	w.mu.Lock()
	for f := range w.flights {
		if oldest == nil || f.sentAt < oldest.sentAt {
			oldest = f
		}
	}
	w.mu.Unlock()
	if oldest != nil {
		w.client.refreshRoutes(false, w.backups(oldest.key)...)
	}
	w.client.refreshRoot()
}

// followPrimaries sends writes again whose primary has been replaced, without
// waiting for a paused or cut-off node to say so.
func (w *writer) followPrimaries(before, after *table) {
	deposed := map[string]bool{}
	for i := range after.routes {
		if was := before.find(after.routes[i].lo).writeURL; was != after.routes[i].writeURL {
			deposed[was] = true
		}
	}
	w.recall(
		func(f *flight) bool { return deposed[f.url] },
		func(f *flight, p *pending) bool { return p.target(after) != f.url },
		reasonOf(wire.NotPrimary))
}

// recall ends the attempts of chosen writes in chosen flights.
func (w *writer) recall(inFlight func(*flight) bool, chosen func(*flight, *pending) bool, why Reason) {
	var flights []*flight
	w.mu.Lock()
	for f := range w.flights {
		if inFlight(f) {
			flights = append(flights, f)
		}
	}
	w.mu.Unlock()
	for _, f := range flights {
		w.settle(f.takeIf(func(p *pending) bool { return chosen(f, p) }, verdict{reason: why}))
	}
}
