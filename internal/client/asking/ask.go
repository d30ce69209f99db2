package asking

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/net/retry"
)

const (
	// busyPatience is how long a read waits for a node that is answering others.
	busyPatience = 3 * time.Second
	// A timer that is later than stopLateness shows that the process was stopped.
	stopLateness = time.Second
	// No timer is set for sooner. One that is due at once is fired by the goroutine that waits for it. On a fake
	// clock, Go 1.26 gives all of those one state in the race detector, which crashes if two run together.
	soonest = time.Nanosecond

	// FirstPause is the pause after a read's first round. Each later one is twice as long.
	FirstPause = 50 * time.Millisecond
	// A read goes through its nodes at most maxRounds times. A round asks at most maxRoundNodes.
	maxRounds     = 6
	maxRoundNodes = 24
	// A proxy's redirect or refusal would only come again, so it gets maxProxyRounds. The second is for a node that has posed as one.
	maxProxyRounds = 2
	// A read waits for at most maxWaiting of a round's nodes at a time, and with those
	// that the seeds lead to, for maxWaitingInAll.
	maxWaiting      = 6
	maxWaitingInAll = 24
)

// An Ask puts one question to node after node until an answer is accepted.
type Ask[T any] struct {
	Pace *Pace
	// Subject is the shard that the question is about, or nil.
	Subject *Subject
	// Nodes lists whom to ask in a round, best first.
	Nodes func(round int) []*remote.Node
	// Only, unless nil, replaces Nodes and is asked once.
	Only *remote.Node
	// Fetch gets one node's answer. If Start is set it is used instead, and must
	// not block. It has deliver called at most once, from another goroutine.
	Fetch func(ctx context.Context, n *remote.Node) (*T, error)
	// The question may wait for others to travel with, if it is patient.
	Start func(ctx context.Context, n *remote.Node, patient bool, deliver func(remote.Reply[T])) *remote.Ticket
	// Relief, unless nil, returns the node for which a question that is still in
	// from's queue should wait, which may be from. If it returns nil, the question may be hedged.
	Relief func(from *remote.Node) *remote.Node
	// Spares, unless nil, reports whether n is to be left alone, although the first node has kept the question for so long.
	// If all that were asked have refused it, which may pass, that is zero.
	Spares func(n *remote.Node, kept time.Duration) bool
	// Accept checks an answer. Calls do not overlap.
	Accept func(ctx context.Context, n *remote.Node, answer *T) error
	// SlowerWay, unless nil, reports whether after such a failure the caller gets its proof by other questions.
	SlowerWay func(error) bool

	// OfWatch says that the caller goes on to a later epoch if this one has left the window.
	OfWatch bool
	// patient says that the caller has many questions under way, and waits for none.
	patient bool
	// Sealed says that the epoch asked for exists, or may, so a node that lacks it lags.
	Sealed bool
	// Blameless says that a slow or bad answer may be the question's fault.
	Blameless bool
	// Background says that no call has made the ask, so it earns no retries. Vital says that many calls may be waiting for it.
	Background, Vital bool
	// OfShard says that only a ready replica can answer.
	OfShard bool
	// FirstIsCheapest says that the question costs any other node several times as much.
	FirstIsCheapest bool
	// sparing says that the link is slow, so a reply that is arriving is not asked for again.
	sparing bool
	// resumed says that the ask is being run again, since the process was stopped.
	resumed bool
	// Patience, unless nil, is that of the call. An answer renews it, unless the ask Prepares further questions, whose caller then decides.
	Patience *Patience
	Prepares bool
	// Spent is how much of the read's time had passed before the ask began, apart from what Patience has counted.
	Spent time.Duration
}

// An attempt is a request whose reply has not come yet.
type attempt struct {
	to     *remote.Node
	sentAt time.Duration
	ticket *remote.Ticket
	retry  bool // the budget has paid for it
}

// askedAt returns when the node's time began. A read's wait for company is not the node's
// doing, but a longer one means that its queue is full.
func (a *attempt) askedAt() time.Duration {
	if a.ticket == nil {
		return a.sentAt
	}
	return min(max(a.sentAt, a.ticket.Departure()), a.sentAt+2*remote.GatherDelay)
}

// asking is the state of one run of an ask.
type asking[T any] struct {
	Ask[T]
	cost
	asker   *Asker
	replies chan remote.Reply[T]
	deliver func(remote.Reply[T]) // never blocks

	began     time.Duration
	stopped   time.Duration // for so long since then, the process did not run
	round     int
	queue     []*remote.Node // this round's nodes; those before next have been asked
	next      int
	waiting   []attempt
	cutOff    []attempt // that ended only because the time had run out
	transient bool      // some failure in this round may pass
	throttled int       // rounds that did not count, since a front's rate limit refused them

	failures   map[*remote.Node]error          // the most telling of each, if it was asked in several rounds
	named      map[*remote.Node][]*remote.Node // to which each has referred
	seeds      []*remote.Node                  // nil until their turn begins
	mapped     []*remote.Node                  // the round's nodes at that time
	busy       bool                            // see isBusy
	lastResort bool                            // it began when all the rounds had failed
}

// Run returns nil once an answer is accepted.
func (a Ask[T]) Run(ctx context.Context, k *Asker) error {
	if k.Lifetime.Err() != nil {
		return remote.ErrClosed
	}
	if a.Spent += a.Patience.Spent(); !a.Background {
		k.Retries.Offer(1, remote.Now())
	}
	if a.Pace == k.BulkPace || a.Pace == k.RangePace { // Even a short range may have large values.
		return a.runBulk(ctx, k)
	}
	permit, err := k.lines[small].wait(ctx, a.subject())
	if err != nil {
		return err
	}
	a.Spent += permit.spent
	s, err := a.runOnce(ctx, k)
	permit.leave(ctx, err)
	return s.orAsLarge(ctx, err)
}

func (a *Ask[T]) subject() *Subject { return cmp.Or(a.Subject, &a.Pace.subject) }

func (a Ask[T]) runOnce(ctx context.Context, k *Asker) (*asking[T], error) {
	s := &asking[T]{Ask: a, asker: k, began: remote.Now() - a.Spent, replies: make(chan remote.Reply[T], maxWaitingInAll)}
	limited, cancel := k.limit(ctx, k.Timeout-a.Spent)
	s.deliver = func(r remote.Reply[T]) { s.replies <- r }
	err := orEnded(ctx, s.await(limited, s.begin(limited)))
	cancel()
	return s.orAfterStop(ctx, err)
}

// begin asks the first node, and returns how long to wait.
func (s *asking[T]) begin(ctx context.Context) time.Duration {
	if s.beginRound(); !s.askNext(ctx) {
		return s.pause()
	}
	s.race(ctx)
	return s.delay()
}

// race asks a second holder at once, if the first is on a slow machine. A hedge would leave late, and would then need a connection.
// The first is asked too, which shows when its machine has recovered.
func (s *asking[T]) race(ctx context.Context) {
	rest := s.queue[s.next:]
	if s.Pace != s.asker.KeyPace || len(rest) == 0 {
		return
	}
	if len(rest) > 1 && rest[0].OnSlowerMachine(rest[1]) && !rest[1].Shunned() {
		rest[0], rest[1] = rest[1], rest[0]
	}
	if s.waiting[0].to.OnSlowerMachine(rest[0]) && !rest[0].Shunned() && !rest[0].Full(remote.Now()) {
		s.askNext(ctx)
		s.starved = false // It can do without.
	}
}

// orAfterStop returns err, unless the ask ran out of time while this process was stopped. It then gets that time back, once.
func (s *asking[T]) orAfterStop(ctx context.Context, err error) (*asking[T], error) {
	took := remote.Now() - s.began
	if err == nil || ctx.Err() != nil || s.resumed || took < s.asker.Timeout || took-s.stopped >= s.asker.Timeout || !MayPass(err) {
		return s, err
	}
	a := s.Ask
	a.Spent, a.resumed = took-s.stopped, true
	return a.runOnce(ctx, s.asker)
}

// ErrOwnTimeout ends a context that the client, and not its caller, has limited.
var ErrOwnTimeout = fmt.Errorf("%w", context.DeadlineExceeded)

// orEnded returns err, or in its place the reason that the caller's context has ended.
func orEnded(ctx context.Context, err error) error {
	if err != nil && ctx.Err() != nil && !errors.Is(context.Cause(ctx), ErrOwnTimeout) {
		return ctx.Err()
	}
	return err
}

// await takes replies and asks further nodes, until an answer is accepted or it gives up.
func (s *asking[T]) await(ctx context.Context, wait time.Duration) error {
	timer := time.NewTimer(max(wait, soonest))
	defer timer.Stop()
	defer s.withdraw()
	for ; ; timer.Reset(max(wait, soonest)) {
		var r remote.Reply[T]
		due := remote.Now() + wait
		select {
		case r = <-s.replies:
		case <-timer.C:
		case <-ctx.Done():
		case <-s.asker.Lifetime.Done():
			return remote.ErrClosed
		}
		if late := remote.Now() - due; late > stopLateness {
			s.stopped += late
		}
		switch {
		case r.From != nil && s.receive(ctx, r):
			s.account()
			return nil
		case remote.IsFork(s.failures[r.From]): // No other node can make that good, and the caller must get the evidence.
			return s.failures[r.From]
		case ctx.Err() != nil:
			return s.giveUp(ctx)
		case s.shortcutFailed():
			return s.failure()
		case r.From == nil && s.onlySilentSeedsLeft():
			return s.giveUp(ctx)
		case r.From == nil && (len(s.waiting) > 0 || s.starved || s.mayRepeat()):
			wait = s.onSilence(ctx)
		case s.askNext(ctx):
			wait = s.delay()
		case s.starved:
			wait = s.pause()
		case len(s.waiting) == 0 && !s.mayRepeat():
			if s.lastResort = true; !s.turnToSeeds() || !s.askNext(ctx) && !s.starved {
				return s.giveUp(ctx)
			}
			wait = s.delay()
		default:
			wait = s.roundPause()
		}
	}
}

// giveUp never returns nil. No failure is on record when the time ran out
// before any node had failed for a reason of its own.
func (s *asking[T]) giveUp(ctx context.Context) error {
	if s.seeds != nil {
		s.noteVain()
	}
	err := s.failure()
	if remote.CodeOf(err) == httpwire.NotHeld && ctx.Err() != nil && len(s.waiting)+len(s.cutOff) > 0 {
		return fmt.Errorf("the nodes that may hold it did not answer in %v: %w; besides, %w", s.asker.Timeout, context.Cause(ctx), err)
	} else if err != nil {
		return err
	}
	return fmt.Errorf("no node answered in %v: %w", s.asker.Timeout, context.Cause(ctx))
}

func (s *asking[T]) beginRound() {
	// If the others have given their last word, the second round is only for the nodes that the first passed over.
	passed, onlyThose := s.passed, s.round == 1 && s.asked && !s.transient
	if s.next, s.transient, s.asked, s.passed = 0, false, false, nil; onlyThose {
		s.queue = passed
		return
	}
	if s.Only != nil {
		s.queue = []*remote.Node{s.Only}
		return
	}
	s.queue = s.Nodes(s.round)
	remote.PutLast(s.queue, (*remote.Node).Shunned)
}

func (s *asking[T]) mayRepeat() bool {
	gone := s.OfWatch && errors.Is(s.failure(), remote.ErrOutsideWindow) // A watcher may have many such epochs to pass.
	return s.Only == nil && (s.transient || len(s.passed) > 0) && !s.lastResort && (s.round+1 < maxRounds || !s.asked) && !gone
}

// askNext asks the next node that a seed leads to or the round has, and reports whether there was one.
func (s *asking[T]) askNext(ctx context.Context) bool {
	s.starved = false
	for n := s.nextBySeeds(); n != nil && len(s.waiting) < maxWaitingInAll; n = s.nextBySeeds() {
		if s.passesOver(n) {
			continue
		}
		if !s.affords(max(retry.Failover, s.kind())) {
			return false
		}
		s.send(ctx, n, false)
		return true
	}
	for ; s.next < min(len(s.queue), maxRoundNodes) && len(s.waiting) < maxWaiting; s.next++ {
		if s.sparesAll() {
			return false
		}
		n := s.queue[s.next]
		if slices.Contains(s.queue[:s.next], n) || s.waitingFor(n) >= 0 || s.passesOver(n) {
			continue
		}
		ready, at := n, int64(remote.Now())
		if s.next > 0 && (!ready.IsDue(at) || s.spares(n)) {
			s.transient = true
			continue
		}
		if !s.affords(s.kind()) {
			return false
		}
		if s.next++; s.next > 1 {
			ready.MayAsk(at) // This read is the probe, if one is needed.
		}
		s.send(ctx, n, s.patient && s.round == 0 && s.next == 1)
		return true
	}
	return false
}

func (s *asking[T]) send(ctx context.Context, n *remote.Node, patient bool) {
	at := remote.Now()
	s.waiting = append(s.waiting, attempt{to: n, sentAt: at, retry: s.paid})
	s.asked = true
	n.Breaker.Sent(at)
	if s.Start != nil {
		s.waiting[len(s.waiting)-1].ticket = s.Start(ctx, n, patient, s.deliver)
		return
	}
	go func() {
		answer, err := s.Fetch(ctx, n)
		s.deliver(remote.Reply[T]{From: n, Answer: answer, Err: err})
	}()
}

// withdraw takes the question out of the queues that it is still in. A node that
// was sent reads whose time has run out would never get to the others.
func (s *asking[T]) withdraw() {
	for _, a := range s.waiting {
		a.ticket.Take()
	}
}

// move takes the question from a long queue to a node that has room, or leaves it
// if none has, and reports whether it did either. Hedging a hot shard's backlog would
// flood the nodes that are to relieve it.
func (s *asking[T]) move(ctx context.Context) bool {
	if s.Relief == nil || len(s.waiting) == 0 {
		return false
	}
	last := &s.waiting[len(s.waiting)-1]
	if !last.ticket.Open() {
		return false
	}
	n := s.Relief(last.to)
	if n != nil && s.waitFor(n, remote.Now()) > 0 {
		return false
	} else if n == nil || s.waitingFor(n) >= 0 || !last.ticket.Take() {
		return n != nil
	}
	n.Breaker.Sent(remote.Now())
	s.transient = true // The node that it leaves has not failed, and is worth another round.
	*last = attempt{n, remote.Now(), s.Start(ctx, n, false, s.deliver), last.retry}
	return true
}

func (s *asking[T]) waitingFor(n *remote.Node) int {
	return slices.IndexFunc(s.waiting, func(a attempt) bool { return a.to == n })
}

// busyFor returns how much longer the node last asked is worth waiting for. One that
// answers others is only busy, and hedges would make the next as busy.
func (s *asking[T]) busyFor() time.Duration {
	if len(s.waiting) == 0 {
		return 0
	}
	last := s.waiting[len(s.waiting)-1]
	at := remote.Now()
	if at-last.sentAt >= busyPatience {
		return 0
	}
	return max(0, max(last.to.LastHeard(), last.askedAt())+last.to.RoundTrip()+s.Pace.Silence()-at)
}

// stranger returns the node last asked, if another is to be tried when its handshake is late. A map may
// be too large to ask twice.
func (s *asking[T]) stranger() *attempt {
	if last := len(s.waiting) - 1; last >= 0 && s.waiting[last].to.Stranger() && !s.waiting[last].to.IsFront() && s.Pace != s.asker.MapPace {
		return &s.waiting[last]
	}
	return nil
}

// delay returns how long to wait for the node that has just been asked.
func (s *asking[T]) delay() time.Duration {
	if a := s.stranger(); a != nil {
		return min(a.to.HandshakePatience(), s.Pace.Delay())
	}
	return s.Pace.Delay()
}

// mayBeNearer reports whether a stranger's handshake has taken longer than the next node's round trip should.
// That happens about once for each node, so it does not count as a hedge.
func (s *asking[T]) mayBeNearer() bool {
	a, at := s.stranger(), remote.Now()
	if a == nil || s.next >= len(s.queue) {
		return false
	}
	least, _ := s.queue[s.next].Distance(at)
	return least < at-a.sentAt || s.queue[s.next].Stranger()
}

// onSilence hedges or begins another round, and returns how long to wait next.
func (s *asking[T]) onSilence(ctx context.Context) time.Duration {
	if len(s.waiting) > 0 && s.waiting[0].to.Throttled() {
		return MaxHedgeDelay
	}
	if s.move(ctx) {
		return s.Pace.Delay()
	}
	if s.staysPut() {
		return s.Pace.Delay()
	}
	if s.sparing && slices.ContainsFunc(s.waiting, func(a attempt) bool { return a.to.Sending() || remote.Now()-a.sentAt < s.Pace.longest }) {
		return MaxHedgeDelay
	}
	if s.mayBeNearer() {
		remote.SortByDistance(s.queue[s.next:], remote.Now())
		if remote.PutLast(s.queue[s.next:], (*remote.Node).Shunned); s.askNext(ctx) {
			return s.delay()
		}
	}
	if early := s.began + s.Spent + s.Pace.Delay() - remote.Now(); early > 0 && len(s.waiting) > 0 && len(s.failures) == 0 {
		return early // The wait was only for a handshake.
	}
	if remote.Now()-s.began > s.asker.Timeout/seedsShare {
		s.turnToSeeds()
	}
	bySeeds := s.nextBySeeds() != nil
	if busy := s.busyFor(); busy > 0 && !bySeeds && s.next < len(s.queue) {
		return busy
	}
	if s.next < len(s.queue) && len(s.waiting) > 0 && !bySeeds {
		last := s.waiting[len(s.waiting)-1]
		waited, next := remote.Now()-last.sentAt, s.queue[s.next]
		if waited < s.Pace.longest && (next.Full(remote.Now()) || !last.to.StallsBeside(next) && !s.Pace.MayHedge()) {
			return min(waited, s.Pace.longest-waited)
		}
	}
	if s.askNext(ctx) {
		return s.delay()
	}
	if !s.starved && s.mayRepeat() {
		if s.isThrottled() {
			s.throttled++
		} else if s.asked || s.round == 0 { // Only the later rounds go beyond the map.
			s.round++
		}
		if s.beginRound(); s.askNext(ctx) {
			return MaxHedgeDelay
		}
	}
	if s.starved || len(s.waiting) == 0 {
		return s.pause()
	}
	return MaxHedgeDelay
}

// receive reports whether r holds an acceptable answer.
func (s *asking[T]) receive(ctx context.Context, r remote.Reply[T]) bool {
	i := s.waitingFor(r.From)
	sentAt, askedAt, retried := s.waiting[i].sentAt, s.waiting[i].askedAt(), s.waiting[i].retry
	s.waiting = slices.Delete(s.waiting, i, i+1)
	err := r.Err
	if err == nil {
		s.Pace.observe(remote.Now() - askedAt)
		err = s.Accept(ctx, r.From, r.Answer)
	}
	if err != nil {
		// A node is not to blame when time runs out, but witnesses may be.
		if ctx.Err() == nil || errors.Is(err, remote.ErrNotWitnessed) {
			s.fail(r.From, err, retried)
		} else {
			s.cutOff = append(s.cutOff, attempt{to: r.From, sentAt: sentAt})
		}
		return false
	}
	if retried {
		s.asker.Retries.Answered(1, remote.Now())
	}
	if s.OfShard {
		r.From.Answered()
		r.From.NoteReplica(true)
		if s.seeds != nil && !slices.Contains(s.queue[:s.next], r.From) && !slices.Contains(s.mapped, r.From) {
			s.asker.Shards.Doubt() // The map did not lead to it.
			s.asker.vainUntil.Store(0)
		}
	}
	for _, loser := range s.waiting {
		if !s.Blameless && loser.sentAt < sentAt && loser.to.LastHeard() < min(loser.sentAt, remote.Now()-MaxHedgeDelay) {
			loser.to.NoteSilent(loser.sentAt)
		}
		if loser.retry {
			s.asker.Retries.Failed()
		}
	}
	return true
}

// record keeps the most telling of n's failures.
func (s *asking[T]) record(n *remote.Node, err error) {
	if s.failures == nil {
		s.failures, s.named = map[*remote.Node]error{}, map[*remote.Node][]*remote.Node{}
	}
	if s.busy = s.busy || isBusy(n, err); remote.CodeOf(err) == httpwire.NotHeld && (s.round > 0 || s.seeds != nil) {
		s.noteVain()
	}
	if before := s.failures[n]; before == nil || telling(err) >= telling(before) {
		s.failures[n] = err
	}
}

func (s *asking[T]) fail(n *remote.Node, err error, retried bool) {
	if s.asker.OnFailure != nil {
		s.asker.OnFailure(n, err)
	}
	if s.record(n, err); errors.Is(err, remote.ErrNotSent) {
		s.credit, s.transient = s.credit+1, true
		return
	} else if s.isUsual(n, err) {
		s.credit++
	} else if retried {
		s.asker.Retries.Failed()
	}
	s.noteWait(n, remote.WaitOf(n, err))
	delete(s.named, n)
	if n.IsFront() && (errors.Is(err, remote.ErrBadProof) && !s.Blameless || errors.Is(err, remote.ErrStale)) {
		s.transient = true // The next round may reach other nodes.
	}
	if errors.Is(err, remote.ErrBadProof) {
		if !s.Blameless {
			s.asker.CaughtLying(n, err)
		}
		return
	}
	_, refused := errors.AsType[*remote.Refusal](err)
	proxy, _ := errors.AsType[*remote.ProxyReply](err)
	switch code := remote.CodeOf(err); {
	case proxy.PushesBack() && n.IsFront():
		s.transient = true // All the ways are as good as before.
	case proxy.IsLasting():
		n.NoteAway()
		s.transient = s.transient || s.round+1 < maxProxyRounds
	case errors.Is(err, remote.ErrNotWitnessed):
		s.transient = true
	case errors.Is(err, remote.ErrStale):
		n.Shun()
	case !refused:
		n.NoteAway()
		s.transient = true
	case code == httpwire.NotHeld && !n.Copying():
		s.asker.Shards.Refresh(n)
		s.transient = true
	case code == httpwire.Recovering, code == httpwire.NotHeld: // The second from a node that has said the first.
		if n.NoteCopying(); code == httpwire.Recovering && !n.IsFront() {
			n.NoteReplica(false)
		}
		s.transient = true
	case code == httpwire.Overloaded:
		n.NoteOverloaded(err)
		s.transient = true
	case code == httpwire.Unavailable, code == httpwire.TooLarge:
		s.transient = true
	case code == httpwire.FutureEpoch:
		s.transient = s.transient || s.Sealed
	}
	if !refused || s.Only != nil {
		return
	}
	s.named[n] = s.asker.Directory.Referrals(err)
	for i, hinted := range s.named[n] {
		switch {
		case slices.Contains(s.queue, hinted):
		case i == 0 && len(s.failures) == 1 && s.round == 0 && s.OfShard && remote.CodeOf(err) == httpwire.Unavailable:
			// The shard has probably got caches, and the other members would only say the same.
			s.queue = slices.Insert(s.queue, s.next, hinted)
			s.asker.Shards.Refresh(hinted)
		default:
			s.queue = append(s.queue, hinted)
		}
	}
}
