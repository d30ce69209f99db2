package client

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/shardroot/shardroot/internal/client/outcomes"
	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/client/routing"
	"github.com/shardroot/shardroot/internal/net/signing"
)

const (
	// watchInterval is how often a client with writes under way thinks of asking for the map.
	watchInterval = 300 * time.Millisecond
	// A write that has had no answer for overdueAfter has probably missed its seal.
	overdueAfter = 2500 * time.Millisecond
	// A shard that has decided no write for suspectMapAfter, whatever its primary says, casts doubt on the map itself.
	suspectMapAfter = 5 * time.Second
)

// A writer moves pending writes between the lanes of their primaries, flights on
// streams and waits for a retry. Its own goroutine runs only while there are some.
type writer struct {
	client   *Client
	signer   *signing.Signer
	dialer   streamDialer
	room     *semaphore.Weighted // of Options.MaxPendingBytes
	settler  settler
	underWay atomic.Int64 // writes that are admitted and not finished
	appealAt atomic.Int64 // when the next appeal may start
	drawAt   atomic.Int64 // when the repeats that the budget has held back are next looked at
	sweepDue atomic.Bool  // some submission was canceled

	statements outcomes.Statements
	inquirer   outcomes.Inquirer[*pending]

	mu    sync.Mutex
	lanes map[string]*lane // by name
	// loaded has every lane in which writes wait, so that a step costs nothing for the thousands of others.
	loaded []*lane
	// The writes in lanes and flights go by this table, but for those at the deposed URLs.
	routes   *routing.Table
	deposed  map[string]bool
	resends  []resend
	trials   []trial
	doors    map[string]*door // by URL
	unsent   map[obstacle]unsentQueue
	released uint64 // transactions
	// Writes last left at flushedAt, and may leave again at flushAt.
	flushedAt, flushAt time.Duration
	// alarm wakes run at wakeAt.
	running bool
	alarm   *time.Timer
	wakeAt  time.Duration
	newMap  uint64 // a version that some node has
	// narrow has the narrowBytes of each node's next stream, if that is not zero.
	narrow map[string]int64
}

func newWriter(c *Client, signer *signing.Signer, settings *tls.Config) *writer {
	w := &writer{
		client: c, signer: signer, dialer: newStreamDialer(settings, c.asker.Directory.Reach().Check), room: semaphore.NewWeighted(c.options.MaxPendingBytes),
		lanes: map[string]*lane{}, doors: map[string]*door{},
		unsent: map[obstacle]unsentQueue{}, narrow: map[string]int64{}, alarm: time.NewTimer(0),
	}
	w.settler.settle, w.settler.free = w.conclude, max(1, runtime.GOMAXPROCS(0)/3)
	w.statements.Config = outcomes.Config{Asker: c.asker, Check: c.log.checkStatement, AnyNodes: c.router.ManyNodes, Changed: w.wakeSoon}
	w.inquirer = outcomes.Inquirer[*pending]{Statements: &w.statements, Holders: w.holdersOf, Abandoned: w.abandoned, Done: w.hearCases}
	return w
}

// follow watches the context of a submission until it has had so many results.
func (w *writer) follow(s *submission, results int) {
	s.undecided.Store(int64(results))
	w.client.asker.Retries.Offer(results, remote.Now())
	s.unwatch = context.AfterFunc(s.ctx, func() {
		s.canceled.Store(true)
		w.sweepDue.Store(true)
		w.wakeSoon()
	})
}

// submit admits writes piece by piece, as there is room.
func (w *writer) submit(s *submission, all []pending) {
	w.follow(s, len(all))
	for len(all) > 0 {
		var piece []*pending
		var weight int64
		for ; len(all) > 0 && weight < maxMessageBytes; all = all[1:] {
			if p := &all[0]; p.last.reason != "" {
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
		at := remote.Now()
		for _, p := range piece {
			p.startedAt = at
		}
		w.underWay.Add(int64(len(piece)))
		var foreign []*pending
		piece = slices.DeleteFunc(piece, func(p *pending) bool {
			if p.term.foreign {
				p.last, foreign = foreignID, append(foreign, p)
			}
			return p.term.foreign
		})
		if w.route(piece); len(foreign) > 0 {
			w.finish(foreign)
		}
	}
}

func (p *pending) deliver() { p.from.deliver(p.index, p.result()) }

func (s *submission) deliver(index int, r Result) {
	if s.undecided.Add(-1) == 0 {
		s.unwatch()
	}
	s.done(index, r)
}

// witness keeps later reads from going back before the writes that were decided.
func (w *writer) witness(writes []*pending) {
	floors := w.client.router.HoldFloors()
	defer floors.Release()
	for _, p := range writes {
		if !p.decided() {
			continue
		}
		floors.Raise(p.routeIn(floors.Table), p.Key, p.last.epoch)
		p.route.NoteWorking()
		if p.isPart() {
			for _, op := range p.part.of.whole.Ops {
				route := floors.Table.Find(op.Key)
				if floors.Raise(route, op.Key, p.last.epoch); p.last.outcome == Sealed {
					route.NoteWorking()
				}
			}
		}
	}
}

// finish gives admitted writes their results. It first has those pursued that may have been applied.
func (w *writer) finish(writes []*pending) {
	var weight int64
	w.witness(writes)
	for _, p := range writes {
		if p.decided() {
			w.client.log.give(p.last.epoch)
		}
	}
	finished := len(writes)
	for _, p := range writes {
		if p.isPart() {
			freed, pursued := w.finishPart(p)
			if weight += freed; pursued {
				finished--
			}
		} else if !p.decided() && w.pursue(p, p.Key, p.last.reason) {
			finished--
		} else {
			weight += p.weight()
			p.deliver()
		}
	}
	w.room.Release(weight)
	w.underWay.Add(-int64(finished))
}

func (w *writer) abandoned(p *pending) bool {
	return p.from.canceled.Load() || w.client.closed.Load()
}

// lane is called with mu held.
func (w *writer) lane(name string) *lane {
	l := w.lanes[name]
	if l == nil {
		url, _, _ := strings.Cut(name, " ")
		l = &lane{name: name, url: url, loaded: &w.loaded, margin: restMargin + rand.N(restMargin), meanGap: maxRest}
		w.lanes[name] = l
	}
	return l
}

// route queues writes for their primaries.
func (w *writer) route(writes []*pending) {
	t := w.client.router.Table()
	writes = w.fitParts(writes, t)
	for _, p := range writes {
		p.routeIn(t) // This is the slow part, so it is done outside the lock.
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	// If the table is replaced after this, run will find the writes in their lanes.
	t = w.followTable()
	var l *lane
	at := remote.Now()
	for _, p := range writes {
		if name := p.laneIn(t); l == nil || l.name != name {
			l = w.lane(name)
		}
		if l.add(p, at); w.abandoned(p) {
			w.sweepDue.Store(true) // The last sweep may have come too early for it.
		}
	}
	w.wakeToFlush()
}

// wakeBy has run make a step at that time or before. The caller holds mu.
func (w *writer) wakeBy(at time.Duration) {
	if !w.running || at < w.wakeAt {
		w.wakeAt = at
		w.alarm.Reset(at - remote.Now())
	}
	if !w.running {
		w.running = true
		go w.run()
	}
}

// wakeSoon has run look at the map, the date and what was canceled.
func (w *writer) wakeSoon() {
	w.inquirer.Wake()
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.running {
		w.wakeToFlush()
	}
}

// settle finishes or schedules writes whose attempts have ended, each as its
// last field says.
func (w *writer) settle(writes []*pending) {
	var final, again, conflicting []*pending
	var why verdict
	attempts, suspect := 0, false
	w.noteTrials(writes)
	t, at, date := w.client.router.Table(), remote.Now(), w.statements.Date()
	for _, p := range writes {
		if p.last.reason == Conflict {
			p.routeIn(t).NoteWorking() // The trouble is elsewhere.
		} else if !p.decided() && !w.abandoned(p) {
			suspect = p.routeIn(t).NoteFailure(at) > suspectMapAfter || suspect
			if v := &p.last; v.reason != Forbidden && v.reason != RateLimited && v.reason != IDTooOld && v.reason != Expired { // Those say nothing of the shard.
				p.route.Blame(routing.Cause{Reason: string(v.reason), Detail: v.detail}, at)
			}
		}
		if !p.decided() && p.last.reason != Expired {
			why = p.last
		}
		switch {
		case !p.record(p.last, w.client.options.WritePatience, date):
			final = append(final, p)
		case w.abandoned(p):
			p.last.reason = Canceled
			final = append(final, p)
		case p.isPart() && p.part.isNeedless():
			final = append(final, p)
		case p.last.reason == Conflict:
			conflicting = append(conflicting, p)
		case p.last.reason == Expired:
			again, attempts = append(again, p), max(attempts, 1+int(p.term.expiries))
		default:
			if p.detours == 1 {
				p.chooseDetour(t)
			}
			again, attempts = append(again, p), max(attempts, p.attempts)
		}
	}
	w.explainWait(why)
	w.finish(final)
	if suspect {
		w.client.router.Doubt()
	}
	if len(conflicting) > 0 {
		// Another shard may be about to say that a condition has failed.
		w.retryLater(conflicting, maxDoublings)
	}
	if len(again) == 0 {
		return
	}
	if i := slices.IndexFunc(again, (*pending).mayHaveMoved); i >= 0 {
		w.client.router.AskBackups(again[i].Key)
	}
	w.retryLater(again, attempts)
}

// run makes steps until no write is under way.
func (w *writer) run() {
	for watchAt := remote.Now() + watchInterval; ; {
		<-w.alarm.C
		watch := remote.Now() >= watchAt
		if watch {
			watchAt = remote.Now() + watchInterval
		}
		w.mu.Lock()
		if w.running = w.underWay.Load() > 0; !w.running {
			w.mu.Unlock()
			return
		}
		w.wakeAt = watchAt
		w.alarm.Reset(watchAt - remote.Now())
		t, deposed := w.followTable(), w.deposed
		w.deposed = nil
		w.mu.Unlock()

		sweep := w.sweepDue.Swap(false) || w.client.closed.Load()
		w.resend(func(writes []*pending) bool { return sweep && slices.ContainsFunc(writes, w.abandoned) })
		if len(deposed) > 0 {
			w.followPrimaries(t, deposed)
		}
		if sweep {
			w.sweep()
		}
		if watch {
			w.watch()
			w.endOverheld()
			w.keepDate()
		}
		w.releaseTxns(t, sweep)
		w.flush()
	}
}

// noteNewMap fetches a version of the map that n has.
func (w *writer) noteNewMap(n []*remote.Node, version uint64) {
	w.mu.Lock()
	w.newMap = max(w.newMap, version)
	w.mu.Unlock()
	if w.underWay.Load() > 0 {
		w.client.router.Refresh(n...)
	}
}

// watch ends the streams that are overdue, and asks after the primary that has been silent for longest. It need not while a
// stream to one of the shard's backups is open, since that would tell of a failover.
func (w *writer) watch() {
	var oldest *routing.Route
	stuck := false
	t, since := w.client.router.Table(), remote.Now()
	w.mu.Lock()
	for name, l := range w.lanes {
		var p *pending
		var at time.Duration
		if l.stream == nil && !l.waiting() {
			delete(w.lanes, name)
		} else if l.stream != nil && l.stream.open() {
			if l.stream.overdue(remote.Now()) {
				l.stream.end(errSilent)
			}
			p, at = l.stream.oldest()
		} else if l.waiting() {
			p, at = l.head(), 0
		}
		if p != nil && at < since {
			oldest, since = p.routeIn(t), at
			stuck = remote.Now()-max(p.startedAt, l.decidedAt) > suspectMapAfter
		}
	}
	open := func(l *lane) bool { return l != nil && l.stream != nil && l.stream.open() }
	listening := func(url string) bool {
		return open(w.lanes[url]) || open(w.lanes[url+partsLane]) || open(w.lanes[url+largePartsLane]) || open(w.lanes[url+spareLane])
	}
	ask := oldest != nil && (w.newMap > t.Version || remote.Now()-since > overdueAfter || !slices.ContainsFunc(oldest.Backups, listening))
	w.mu.Unlock()
	if stuck {
		w.client.router.Doubt()
	}
	if ask {
		w.client.router.AskBackups(oldest.Lo)
	}
}

// followTable returns the newest table, and notes the nodes that it takes a shard from. The caller holds mu.
func (w *writer) followTable() *routing.Table {
	t := w.client.router.Table()
	if w.routes != nil && w.routes != t {
		if w.deposed == nil {
			w.deposed = map[string]bool{}
		}
		for was := range w.routes.ChangedIn(t) {
			w.deposed[was.WriteURL] = true
			for _, url := range was.Backups {
				w.deposed[url] = true
			}
		}
	}
	w.routes = t
	return t
}

// endOverheld ends the attempts that would leave their appeals too little time.
func (w *writer) endOverheld() {
	var ended []*pending
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, l := range w.lanes {
		if l.stream != nil {
			ended = append(ended, l.stream.takeOverheld(remote.Now(), w.client.options.WritePatience)...)
		}
	}
	if len(ended) > 0 {
		go w.settle(ended)
	}
}

// followPrimaries moves the writes whose primary has been replaced, without
// waiting for a paused or cut-off node to say so.
func (w *writer) followPrimaries(t *routing.Table, deposed map[string]bool) {
	waiting, sent := w.recall(func(l *lane) bool { return deposed[l.url] }, func(l *lane, p *pending) bool { return p.target(t) != l.url }, notPrimary)
	if len(waiting) > 0 {
		w.route(waiting)
	}
	if len(sent) > 0 {
		go w.settle(sent)
	}
}

// sweep ends the writes that are abandoned.
func (w *writer) sweep() {
	waiting, sent := w.recall(func(*lane) bool { return true }, func(_ *lane, p *pending) bool { return w.abandoned(p) }, Canceled)
	for _, p := range waiting {
		p.last.reason = Canceled
	}
	go func() {
		w.finish(waiting)
		w.settle(sent)
	}()
}

// recall takes the chosen writes out of some lanes and their flights, and ends the attempts of the latter.
func (w *writer) recall(from func(*lane) bool, chosen func(*lane, *pending) bool, why Reason) (waiting, sent []*pending) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, l := range w.lanes {
		if !from(l) {
			continue
		}
		inLane := func(p *pending) bool { return chosen(l, p) }
		if waiting = append(waiting, l.takeIf(inLane)...); l.stream != nil {
			sent = append(sent, l.stream.takeIf(inLane, verdict{reason: why})...)
		}
	}
	return waiting, sent
}
