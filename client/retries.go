package client

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/client/routing"
	"github.com/shardroot/shardroot/internal/net/retry"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// This file decides when a write is sent again, and when a node is dialled again. Both are within the client's budget of retries.

const (
	firstRetryDelay = 25 * time.Millisecond
	maxRetryDelay   = 500 * time.Millisecond
	maxDoublings    = 8
	// Writes that the budget has held back are looked at again after heldDelay.
	heldDelay = 100 * time.Millisecond
	// A node refuses at once, and decides only at a seal. So a repeat that is not refused within trialTime counts as answered.
	trialTime = 400 * time.Millisecond
)

// A resend is some writes whose attempts ended together.
type resend struct {
	writes []*pending
	due    time.Duration
}

// A trial is some repeats that the budget paid for together.
type trial struct {
	writes int
	endsAt time.Duration
}

// retryLater makes writes wait before they are routed again. None has had more than so many attempts.
func (w *writer) retryLater(writes []*pending, attempts int) {
	delay := min(firstRetryDelay<<min(attempts-1, maxDoublings), maxRetryDelay)
	w.resendAt(writes, remote.Now()+delay/2+rand.N(delay))
}

func (w *writer) resendAt(writes []*pending, due time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.resends = append(w.resends, resend{writes, due})
	w.wakeBy(due)
}

// resend routes the writes whose wait is over, and those that atOnce chooses.
func (w *writer) resend(atOnce func([]*pending) bool) {
	var due []*pending
	w.mu.Lock()
	at := remote.Now()
	for ; len(w.trials) > 0 && w.trials[0].endsAt <= at; w.trials = w.trials[1:] {
		w.client.asker.Retries.Answered(w.trials[0].writes, at)
	}
	w.resends = slices.DeleteFunc(w.resends, func(r resend) bool {
		if r.due > at && !atOnce(r.writes) {
			w.wakeBy(r.due)
			return false
		}
		due = append(due, r.writes...)
		return true
	})
	w.mu.Unlock()
	if due = w.afford(due, at); len(due) > 0 {
		w.route(due)
	}
}

// isRepeat reports whether p's next attempt would go where its last has failed, with no news of the shard since.
func (p *pending) isRepeat(t *routing.Table, at time.Duration) bool {
	switch p.last.reason {
	case Overloaded, RateLimited: // The node's credit paces these.
		return false
	case Conflict, Expired, Unconfirmed: // The shard works.
		return false
	case Unreachable: // Dials are paid for by themselves, so only a node that takes writes and drops them again counts.
		if p.last.outcome == Refused || p.losses < 2 {
			return false
		}
	}
	r, was := p.routeIn(t), p.sentBy
	if was == nil || p.detours > 0 || r.History != was.History || r.WriteURL != was.WriteURL || !r.Failing() || r.UnrefusedSince(at-trialTime) {
		return false
	}
	// Another failure is news too, since a write that learns that its shard is down is refused sooner.
	return p.last.reason == NoQuorum || slices.Contains([]Reason{"", p.last.reason}, Reason(r.LastCause().Reason))
}

// afford returns the writes that may be sent again now. The others wait, or end as their last attempts did if their patience has run out.
func (w *writer) afford(due []*pending, at time.Duration) []*pending {
	var repeats, ended []*pending
	t := w.client.router.Table()
	due = slices.DeleteFunc(due, func(p *pending) bool {
		p.onTrial = !w.abandoned(p) && p.isRepeat(t, at)
		if p.onTrial {
			repeats = append(repeats, p)
		}
		return p.onTrial
	})
	if len(repeats) == 0 {
		return due
	}
	// While some are held, all wait for the same draw. The writes that came back first would otherwise take every turn.
	if drawAt := time.Duration(w.drawAt.Load()); at < drawAt {
		for _, p := range repeats {
			p.onTrial = false
		}
		w.resendAt(repeats, drawAt)
		return due
	}
	// A shard that stays down must not get every turn, but a write's last chance comes before another's next.
	paid, date, last := w.client.asker.Retries.TakeUpTo(len(repeats), retry.Repeat, at), w.statements.Date(), 0
	for i, p := range repeats {
		if !p.mayWait(w.client.options.WritePatience, date, at) {
			repeats[last], repeats[i], last = p, repeats[last], last+1
		}
	}
	drawByShard(repeats[:last], paid, t)
	drawByShard(repeats[last:], paid-last, t)
	due = append(due, repeats[:paid]...)
	var held []*pending
	for i := paid; i < len(repeats); i++ {
		p := repeats[i]
		switch p.onTrial = false; {
		case i >= last:
			held = append(held, p)
		case p.isPart() || !p.hopeless || p.last.reason.isObjection() || date.IsAging(p.ID.Epoch): // What comes next depends on one more attempt.
			due = append(due, p)
		default:
			ended = append(ended, p)
		}
	}
	if paid > 0 {
		w.mu.Lock()
		w.trials = append(w.trials, trial{paid, at + trialTime})
		w.mu.Unlock()
	}
	if len(held) > 0 {
		w.drawAt.Store(int64(at + heldDelay))
		w.resendAt(held, at+heldDelay)
	}
	if len(ended) > 0 {
		go w.finish(ended)
	}
	return due
}

// drawByShard moves n writes to the front. It draws among their shards, so each has the same chance however many writes it has.
func drawByShard(writes []*pending, n int, t *routing.Table) {
	if n <= 0 || n >= len(writes) {
		return
	}
	shuffle := func(s []*pending) { rand.Shuffle(len(s), func(i, j int) { s[i], s[j] = s[j], s[i] }) }
	shuffle(writes)
	// Each shard's first write moves up. Turns beyond those fall to any.
	firsts, seen := 0, map[uint32]bool{}
	for i, p := range writes {
		if shard := p.routeIn(t).Shard; !seen[shard] {
			writes[firsts], writes[i], seen[shard] = p, writes[firsts], true
			firsts++
		}
	}
	shuffle(writes[:firsts])
}

// noteTrials tells the budget if some repeats among writes, whose attempts have ended, were in vain.
func (w *writer) noteTrials(writes []*pending) {
	failed := false
	for _, p := range writes {
		failed, p.onTrial = failed || p.onTrial && !p.decided() && p.last.reason != Expired, false
	}
	if failed {
		w.client.asker.Retries.Failed()
		w.mu.Lock()
		defer w.mu.Unlock()
		w.trials = nil
	}
}

// A door is a write port whose last dial has failed.
type door struct {
	retry.Breaker
	triedAt time.Duration
}

// redial calls dial for l. After a failure it first waits a little, and then repeats that failure unless a new write or the budget pays for the dial.
func (w *writer) redial(ctx context.Context, l *lane, dial func() error) error {
	if l.url == "" { // The shard has no primary, so nothing is dialled.
		return dial()
	}
	budget := &w.client.asker.Retries
	w.mu.Lock()
	d := w.doors[l.url]
	w.mu.Unlock()
	if d != nil {
		wait.For(ctx, d.Wait(remote.Now()))
		w.mu.Lock()
		isNew := slices.ContainsFunc(l.again, func(p *pending) bool { return p.attempts == 0 }) || len(l.fresh) > 0 || !l.waiting()
		d.triedAt = remote.Now()
		w.mu.Unlock()
		if !isNew && !budget.Take(retry.Failover, remote.Now()) {
			return d.Cause()
		}
		d.Sent(remote.Now())
	}
	err, at := dial(), remote.Now()
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case err == nil && d != nil:
		budget.Answered(1, at)
		delete(w.doors, l.url)
	case err == nil:
	case d != nil:
		d.Fail(err, at)
	default:
		if len(w.doors) >= 2*len(w.client.router.Table().Nodes) { // Nodes may come and go for ever.
			maps.DeleteFunc(w.doors, func(_ string, d *door) bool { return at-d.triedAt > remote.IdleConnTimeout })
		}
		d = &door{triedAt: at}
		d.Fail(err, at)
		w.doors[l.url] = d
	}
	return err
}
