package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
)

const (
	// A read asks a second node after hedgeFactor times the usual latency, kept
	// between minHedgeDelay and maxHedgeDelay, or maxBulkHedgeDelay if its reply
	// may be large. Any member answers for a key at the latest epoch about as quickly,
	// so such a read waits as little as minKeyHedgeDelay.
	hedgeFactor       = 3
	minKeyHedgeDelay  = 10 * time.Millisecond
	minHedgeDelay     = 200 * time.Millisecond
	maxHedgeDelay     = 400 * time.Millisecond
	maxBulkHedgeDelay = 2 * time.Second
	// busyPatience is how long a read waits for a node that is answering others.
	busyPatience = 3 * time.Second
	// A node for which longQueue reads wait is overrun, and may be silent for overrunSilence.
	longQueue      = 8 * shortQueue
	overrunSilence = 1500 * time.Millisecond
	// Early hedges are limited to one in hedgeCost reads, with a burst, so that they cannot
	// double the load on a cluster that is slow because of load. Any member answers for a
	// key at the latest epoch cheaply, so one in keyHedgeCost of those may be hedged.
	hedgeCost    = 20
	keyHedgeCost = 5
	hedgeBurst   = 50

	// A read goes through its nodes at most maxRounds times, with pauses that
	// double from firstPause. A round asks at most maxRoundNodes.
	maxRounds     = 6
	firstPause    = 50 * time.Millisecond
	maxRoundNodes = 24
	// A read waits for at most maxWaiting of a round's nodes at a time, and with those
	// that the seeds lead to, for maxWaitingInAll.
	maxWaiting      = 6
	maxWaitingInAll = 24
)

// A pace tracks the latency of one kind of request, to decide when to hedge.
// Racing updates may be lost, which does no harm.
type pace struct {
	shortest time.Duration // the delay before which no read hedges
	longest  time.Duration // the delay after which one does in any case
	cost     int64         // of a hedge, in reads
	usual    atomic.Int64
	debt     atomic.Int64
}

func newPace(usual, longest time.Duration) *pace {
	p := &pace{shortest: minHedgeDelay, longest: longest, cost: hedgeCost}
	p.usual.Store(int64(usual))
	return p
}

func (p *pace) observe(latency time.Duration) {
	usual := p.usual.Load()
	// A few slow replies move it little, or they would put off the hedges that are to cure them.
	p.usual.Store(usual + (int64(min(latency, p.longest, 2*time.Duration(usual)+time.Millisecond))-usual)/8)
	if p.debt.Load() > 0 {
		p.debt.Add(-1)
	}
}

func (p *pace) delay() time.Duration {
	return min(max(hedgeFactor*time.Duration(p.usual.Load()), p.shortest), p.longest)
}

// silence returns how long a node may answer nobody before it counts as stalled.
func (p *pace) silence() time.Duration { return min(p.delay(), minHedgeDelay) }

func (p *pace) mayHedge() bool {
	if p.debt.Load() >= p.cost*hedgeBurst {
		return false
	}
	p.debt.Add(p.cost)
	return true
}

// An ask puts one question to node after node until an answer is accepted.
type ask[T any] struct {
	pace *pace
	// nodes lists whom to ask in a round, best first.
	nodes func(round int) []*node
	// only, unless nil, replaces nodes and is asked once.
	only *node
	// fetch gets one node's answer. If start is set it is used instead, and must
	// not block. It has deliver called at most once, from another goroutine.
	fetch func(ctx context.Context, n *node) (*T, error)
	// The question may wait for others to travel with, if it is patient.
	start func(ctx context.Context, n *node, patient bool, deliver func(reply[T])) *ticket
	// relief, unless nil, returns the node for which a question that is still in
	// from's queue should wait, which may be from. If it returns nil, the question may be hedged.
	relief func(from *node) *node
	// accept checks an answer. Calls do not overlap.
	accept func(ctx context.Context, n *node, answer *T) error
	// slowerWay, unless nil, reports whether after such a failure the caller gets its proof by other questions.
	slowerWay func(error) bool

	// ofWatch says that the caller goes on to a later epoch if this one has left the window.
	ofWatch bool
	// anyHolder says that the nodes are about equally quick, so a slow one is passed over.
	anyHolder bool
	// patient says that the caller has many questions under way, and waits for none.
	patient bool
	// sealed says that the epoch asked for exists, or may, so a node that lacks it lags.
	sealed bool
	// blameless says that a slow or bad answer may be the question's fault.
	blameless bool
	// ofShard says that only a ready replica can answer.
	ofShard bool
	// sparing says that the link is slow, so a reply that is arriving is not asked for again.
	sparing bool
	// spent is how much of the read's time had passed before the ask began.
	spent time.Duration
}

type reply[T any] struct {
	from   *node
	answer *T
	err    error
}

// An attempt is a request whose reply has not come yet.
type attempt struct {
	to     *node
	sentAt time.Duration
	ticket *ticket
}

// askedAt returns when the node's time began. A read's wait for company is not the node's
// doing, but a longer one means that its queue is full.
func (a *attempt) askedAt() time.Duration {
	if a.ticket == nil {
		return a.sentAt
	}
	return min(max(a.sentAt, time.Duration(a.ticket.leftAt.Load())), a.sentAt+2*gatherDelay)
}

// asking is the state of one run of an ask.
type asking[T any] struct {
	ask[T]
	client  *Client
	replies chan reply[T]
	deliver func(reply[T]) // never blocks

	began     time.Duration
	round     int
	queue     []*node // this round's nodes; those before next have been asked
	next      int
	waiting   []attempt
	cutOff    []attempt // that ended only because the time had run out
	transient bool      // some failure in this round may pass

	failures   map[*node]failed
	seeds      []*node // nil until their turn begins
	lastResort bool    // it began when all the rounds had failed
}

func (a ask[T]) run(ctx context.Context, c *Client) error {
	if c.lifetime.Err() != nil {
		return ErrClosed
	}
	if a.pace == c.bulkPace || a.pace == c.rangePace { // Even a short range may have large values.
		return a.runBulk(ctx, c)
	}
	s, err := a.runOnce(ctx, c)
	return s.orInTurn(ctx, err)
}

func (a ask[T]) runOnce(ctx context.Context, c *Client) (*asking[T], error) {
	s := &asking[T]{ask: a, client: c, began: now() - a.spent, replies: make(chan reply[T], maxWaitingInAll)}
	limited, cancel := context.WithTimeout(ctx, c.options.ReadTimeout-a.spent)
	defer cancel()
	s.deliver = func(r reply[T]) { s.replies <- r }
	s.beginRound()
	s.askNext(limited)
	return s, orEnded(ctx, s.await(limited, s.pace.delay()))
}

// errOwnTimeout ends a context that the client, and not its caller, has limited.
var errOwnTimeout = fmt.Errorf("%w", context.DeadlineExceeded)

// orEnded returns err, or in its place the reason that the caller's context has ended.
func orEnded(ctx context.Context, err error) error {
	if err != nil && ctx.Err() != nil && !errors.Is(context.Cause(ctx), errOwnTimeout) {
		return ctx.Err()
	}
	return err
}

// await takes replies and asks further nodes, until an answer is accepted or it gives up.
func (s *asking[T]) await(ctx context.Context, firstSilence time.Duration) error {
	timer := time.NewTimer(firstSilence)
	defer timer.Stop()
	defer s.withdraw()
	for {
		select {
		case r := <-s.replies:
			if s.receive(ctx, r) {
				return nil
			}
			switch {
			case s.shortcutFailed():
				return s.failure()
			case s.askNext(ctx):
				timer.Reset(s.pace.delay())
			case len(s.waiting) == 0 && !s.mayRepeat():
				if s.lastResort = true; !s.turnToSeeds() || !s.askNext(ctx) {
					return s.giveUp(ctx)
				}
				timer.Reset(s.pace.delay())
			default:
				timer.Reset(firstPause<<s.round + rand.N(firstPause))
			}
		case <-timer.C:
			if s.shortcutFailed() {
				return s.failure()
			} else if s.onlySilentSeedsLeft() {
				return s.giveUp(ctx)
			}
			timer.Reset(s.onSilence(ctx))
		case <-s.client.lifetime.Done():
			return ErrClosed
		case <-ctx.Done():
			return s.giveUp(ctx)
		}
	}
}

// giveUp never returns nil. No failure is on record when the time ran out
// before any node had failed for a reason of its own.
func (s *asking[T]) giveUp(ctx context.Context) error {
	err := s.failure()
	if codeOf(err) == httpwire.NotHeld && ctx.Err() != nil && len(s.waiting)+len(s.cutOff) > 0 {
		return fmt.Errorf("the nodes that may hold it did not answer in %v: %w; besides, %w", s.client.options.ReadTimeout, context.Cause(ctx), err)
	} else if err != nil {
		return err
	}
	return fmt.Errorf("no node answered in %v: %w", s.client.options.ReadTimeout, context.Cause(ctx))
}

func (s *asking[T]) beginRound() {
	s.next, s.transient = 0, false
	if s.only != nil {
		s.queue = []*node{s.only}
		return
	}
	s.queue = s.nodes(s.round)
	if s.anyHolder {
		at, silence := now(), s.pace.silence()
		putLast(s.queue, func(n *node) bool { return n.slow(at, silence) })
	}
	putLast(s.queue, (*node).shunned)
}

// putLast moves some nodes behind the others, and keeps the order of each lot.
func putLast(nodes []*node, last func(*node) bool) {
	for i, end := 0, len(nodes); i < end; {
		if n := nodes[i]; last(n) {
			nodes = append(slices.Delete(nodes, i, i+1), n)
			end--
		} else {
			i++
		}
	}
}

func (s *asking[T]) mayRepeat() bool {
	return s.only == nil && s.transient && !s.lastResort && s.round+1 < maxRounds
}

// askNext asks the next node that a seed leads to or the round has, and reports whether there was one.
func (s *asking[T]) askNext(ctx context.Context) bool {
	if n := s.nextBySeeds(); n != nil && len(s.waiting) < maxWaitingInAll {
		s.send(ctx, n, false)
		return true
	}
	for s.next < min(len(s.queue), maxRoundNodes) && len(s.waiting) < maxWaiting {
		n := s.queue[s.next]
		repeated := slices.Contains(s.queue[:s.next], n)
		s.next++
		if repeated || s.waitingFor(n) >= 0 {
			continue
		}
		if s.next > 1 && !n.mayAsk(int64(now())) {
			s.transient = true
			continue
		}
		s.send(ctx, n, s.patient && s.round == 0 && s.next == 1)
		return true
	}
	return false
}

func (s *asking[T]) send(ctx context.Context, n *node, patient bool) {
	s.waiting = append(s.waiting, attempt{to: n, sentAt: now()})
	if s.start != nil {
		s.waiting[len(s.waiting)-1].ticket = s.start(ctx, n, patient, s.deliver)
		return
	}
	go func() {
		answer, err := s.fetch(ctx, n)
		s.deliver(reply[T]{n, answer, err})
	}()
}

// withdraw takes the question out of the queues that it is still in. A node that
// was sent reads whose time has run out would never get to the others.
func (s *asking[T]) withdraw() {
	for _, a := range s.waiting {
		a.ticket.take()
	}
}

// move takes the question from a long queue to a node that has room, or leaves it
// if none has, and reports whether it did either. Hedging a hot shard's backlog would
// flood the nodes that are to relieve it.
func (s *asking[T]) move(ctx context.Context) bool {
	if s.relief == nil || len(s.waiting) == 0 {
		return false
	}
	last := &s.waiting[len(s.waiting)-1]
	if !last.ticket.open() {
		return false
	}
	n := s.relief(last.to)
	if n == nil || s.waitingFor(n) >= 0 || !last.ticket.take() {
		return n != nil
	}
	s.transient = true // The node that it leaves has not failed, and is worth another round.
	*last = attempt{n, now(), s.start(ctx, n, false, s.deliver)}
	return true
}

func (s *asking[T]) waitingFor(n *node) int {
	return slices.IndexFunc(s.waiting, func(a attempt) bool { return a.to == n })
}

// busyFor returns how much longer the node last asked is worth waiting for. One that
// answers others is only busy, and hedges would make the next as busy.
func (s *asking[T]) busyFor() time.Duration {
	if len(s.waiting) == 0 {
		return 0
	}
	last := s.waiting[len(s.waiting)-1]
	silent := now() - time.Duration(last.to.heardAt.Load())
	switch {
	case silent < overrunSilence && last.to.latestReads.length.Load() > longQueue:
		return minHedgeDelay // A queue grows so long only under overload.
	case now()-last.sentAt < busyPatience:
		return max(0, s.pace.silence()-min(silent, now()-last.askedAt()))
	}
	return 0
}

// onSilence hedges or begins another round, and returns how long to wait next.
func (s *asking[T]) onSilence(ctx context.Context) time.Duration {
	if s.move(ctx) {
		return s.pace.delay()
	}
	if s.sparing && slices.ContainsFunc(s.waiting, func(a attempt) bool { return a.to.sending() || now()-a.sentAt < s.pace.longest }) {
		return maxHedgeDelay
	}
	overrun := len(s.waiting) > 0 && s.waiting[0].to.latestReads.length.Load() > longQueue
	if !overrun && now()-s.began > s.client.options.ReadTimeout/seedsShare {
		s.turnToSeeds()
	}
	bySeeds := !overrun && s.nextBySeeds() != nil
	if busy := s.busyFor(); busy > 0 && !bySeeds && (s.next < len(s.queue) || overrun) {
		return busy
	}
	if s.next < len(s.queue) && len(s.waiting) > 0 && !bySeeds {
		waited := now() - s.waiting[len(s.waiting)-1].sentAt
		if waited < s.pace.longest && !s.pace.mayHedge() {
			return min(waited, s.pace.longest-waited)
		}
	}
	if s.askNext(ctx) {
		return s.pace.delay()
	}
	if s.mayRepeat() {
		s.round++
		s.beginRound()
		s.askNext(ctx)
	}
	return maxHedgeDelay
}

// receive reports whether r holds an acceptable answer.
func (s *asking[T]) receive(ctx context.Context, r reply[T]) bool {
	i := s.waitingFor(r.from)
	sentAt, askedAt := s.waiting[i].sentAt, s.waiting[i].askedAt()
	s.waiting = slices.Delete(s.waiting, i, i+1)
	err := r.err
	if err == nil {
		s.pace.observe(now() - askedAt)
		err = s.accept(ctx, r.from, r.answer)
	}
	if err != nil {
		// A node is not to blame when time runs out, but witnesses may be.
		if ctx.Err() == nil || errors.Is(err, ErrNotWitnessed) {
			s.fail(r.from, err)
		} else {
			s.cutOff = append(s.cutOff, attempt{to: r.from, sentAt: sentAt})
		}
		return false
	}
	if s.ofShard {
		r.from.answered()
		if s.seeds != nil && !slices.Contains(s.queue[:s.next], r.from) {
			s.client.doubtRoutes() // The map did not lead to it.
		}
	}
	for _, loser := range s.waiting {
		if !s.blameless && loser.sentAt < sentAt && loser.to.heardAt.Load() < int64(min(loser.sentAt, now()-maxHedgeDelay)) {
			loser.to.shun()
		}
	}
	return true
}

func (s *asking[T]) fail(n *node, err error) {
	if s.failures == nil {
		s.failures = map[*node]failed{}
	}
	f := failed{err: s.failures[n].err}
	if f.err == nil || telling(err) >= telling(f.err) {
		f.err = err
	}
	s.failures[n] = f
	if n.front != nil && (errors.Is(err, ErrBadProof) && !s.blameless || errors.Is(err, ErrStale)) {
		s.transient = true // The next round may reach other nodes.
	}
	if errors.Is(err, ErrBadProof) {
		if !s.blameless {
			s.client.caughtLying(n, err)
		}
		return
	}
	refusal, refused := errors.AsType[*Refusal](err)
	switch code := codeOf(err); {
	case errors.Is(err, ErrNotWitnessed):
		s.transient = true
	case errors.Is(err, ErrStale):
		n.shun()
	case !refused:
		n.noteAway()
		s.transient = true
	case code == httpwire.NotHeld && !n.copying():
		s.client.refreshRoutes(n)
		s.transient = true
	case code == httpwire.Recovering, code == httpwire.NotHeld: // A new mirror says that until its first epoch.
		n.copyingUntil.Store(int64(now() + copyingShun))
		n.probed.Store(false)
		s.transient = true
	case code == httpwire.Overloaded, code == httpwire.Unavailable, code == httpwire.TooLarge:
		s.transient = true
	case code == httpwire.FutureEpoch:
		s.transient = s.transient || s.sealed
	}
	if !refused || s.only != nil {
		return
	}
	for _, other := range refusal.others[:min(len(refusal.others), maxRoundNodes)] {
		hinted, err := s.client.directory.node(other.URL)
		if err != nil {
			continue
		}
		if f.named = append(f.named, hinted); !slices.Contains(s.queue, hinted) {
			s.queue = append(s.queue, hinted)
		}
	}
	s.failures[n] = f
}

func (c *Client) caughtLying(n *node, err error) {
	n.shunnedUntil.Store(int64(now() + liarShun))
	if c.options.OnBadAnswer != nil {
		c.options.OnBadAnswer(n.url, err)
	}
}
