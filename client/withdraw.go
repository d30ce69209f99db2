package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/client/routing"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file makes a refusal true before it is reported (R23). A node that refused a signed write may have kept it, so
// the client has the shard seal a withdrawal in its place, and believes the outcome that two members give.

const (
	// withdrawalPatience covers a failover.
	withdrawalPatience = 15 * time.Second
	// Up to maxInquiries groups of claims are under way, each of up to maxInquiryClaims.
	maxInquiries, maxInquiryClaims = 32, 1 << wire.MaxGroupDepth
)

// A claim is a node's word that a signed write or transaction is refused.
type claim struct {
	withdrawal wire.Write
	result     Result // by that word
	ctx        context.Context
	// done is called once. With again, an earlier call withdrew the id, and the write is to go on under the result's.
	done  func(r Result, again bool)
	ended atomic.Bool

	// sealable is set once a member has not denied that the shard could seal the withdrawal.
	sealable  bool
	decisions map[string]verdict // by the member's URL
}

// claims wait for company, and for their turn. writer.mu guards them.
type claims struct {
	waiting   []*claim
	gathering bool
}

func (c *claim) end(r Result, again bool) {
	if !c.ended.Swap(true) {
		c.done(r, again)
	}
}

func (c *claim) isDecision() bool {
	return (&verdict{outcome: Refused, reason: c.result.Reason}).decides()
}

// giveUp ends a claim that was not borne out in time.
func (c *claim) giveUp() {
	r := c.result
	if r.Outcome, r.Detail = Unknown, "a node refused it, and no second member has borne that out"; c.isDecision() {
		r.Epoch, r.Reason = 0, Unconfirmed
	}
	c.end(r, false)
}

// check takes over a claim.
func (w *writer) check(c *claim) {
	c.decisions = map[string]verdict{}
	// One that is abandoned still has the time to learn that its shard is down.
	hurry := func() { time.AfterFunc(appealHeldAfter, c.giveUp) }
	watching, done := make(chan [2]func() bool, 1), c.done
	c.done = func(r Result, again bool) {
		for _, stop := range <-watching {
			stop()
		}
		done(r, again)
	}
	watching <- [2]func() bool{context.AfterFunc(c.ctx, hurry), context.AfterFunc(w.client.lifetime, hurry)}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.claims.waiting = append(w.claims.waiting, c); !w.claims.gathering {
		w.claims.gathering = true
		go w.gatherClaims()
	}
}

// gatherClaims starts inquiries until no claim waits.
func (w *writer) gatherClaims() {
	for more := true; more; {
		time.Sleep(minLinger)
		w.inquiring <- struct{}{}
		w.mu.Lock()
		all, n := w.claims.waiting, 0
		for size := 0; n < min(len(all), maxInquiryClaims) && size < maxMessageBytes; n++ {
			size += all[n].withdrawal.Size()
		}
		some := slices.Clone(all[:n])
		clear(all[:n])
		more = n < len(all)
		w.claims = claims{all[n:], more}
		w.mu.Unlock()
		go func() {
			w.inquire(some)
			<-w.inquiring
		}()
	}
}

// inquire ends some claims. The backups are asked first, since they answer at once.
func (w *writer) inquire(open []*claim) {
	withdrawals := make([]*wire.Write, len(open))
	for i, c := range open {
		withdrawals[i] = &c.withdrawal
	}
	w.signer.Sign(withdrawals)
	until := remote.Now() + withdrawalPatience
	for pause := firstRetryDelay; ; pause = min(2*pause, maxRetryDelay) {
		open = w.askMembers(open, func(r *routing.Route) []string { return r.Backups })
		for _, c := range open {
			if !c.sealable {
				c.end(c.result, false) // A shard that can seal nothing must still refuse.
			} else if remote.Now() > until || c.ctx.Err() != nil || w.client.closed.Load() {
				c.giveUp()
			}
		}
		if open = w.askMembers(open, func(r *routing.Route) []string { return []string{r.WriteURL} }); len(open) == 0 {
			return
		}
		if pause > firstRetryDelay {
			w.client.router.AskBackups(open[0].withdrawal.Key)
		}
		time.Sleep(pause)
	}
}

// askMembers sends each claim's withdrawal to some members of its shard, and returns the claims that stay open.
func (w *writer) askMembers(open []*claim, members func(*routing.Route) []string) []*claim {
	routes, byURL := w.client.router.Table(), map[string][]*claim{}
	ended := func(c *claim) bool { return c.ended.Load() }
	open = slices.DeleteFunc(open, ended)
	for _, c := range open {
		for _, url := range members(routes.Find(c.withdrawal.Key)) {
			byURL[url] = append(byURL[url], c)
		}
	}
	var asking sync.WaitGroup
	var hearing sync.Mutex
	for url, some := range byURL {
		asking.Go(func() {
			var message httpwire.Writes
			for _, c := range some {
				message.Writes = append(message.Writes, c.withdrawal)
			}
			verdicts := make([]verdict, len(some))
			refusal := w.post(context.Background(), url, httpwire.PathWithdrawals, codec.Append(nil, &message), len(some), func(i int, v verdict) bool {
				verdicts[i] = v
				return true
			})
			hearing.Lock()
			defer hearing.Unlock()
			for i, c := range some {
				if refusal.outcome == Refused {
					verdicts[i] = refusal
				}
				w.hearMember(c, url, verdicts[i])
			}
		})
	}
	asking.Wait()
	return slices.DeleteFunc(open, ended)
}

// hearMember takes one member's answer to a withdrawal, and ends the claim if another has given the same decision.
func (w *writer) hearMember(c *claim, url string, v verdict) {
	if c.sealable = c.sealable || v.decides() || v.outcome != Refused || v.reason == Overloaded; !v.decides() {
		return
	}
	c.decisions[url] = v
	for other, same := range c.decisions {
		if other == url || same != v {
			continue
		}
		r := v.result(c.withdrawal.ID, c.result.Attempts, false)
		if v.reason == Withdrawn {
			if r.Epoch, r.ID = 0, RequestID(c.withdrawal.ID.Successor()); !c.isDecision() {
				r.Reason, r.Detail = c.result.Reason, c.result.Detail
			}
		}
		c.end(r, v.reason == Withdrawn && c.result.Reason == Withdrawn && v.epoch <= c.result.Epoch)
	}
}

// checkWrite takes over a plain write that is about to end as refused, and reports whether it did.
func (w *writer) checkWrite(p *pending) bool {
	if !p.left || p.result().Outcome != Refused {
		return false
	}
	w.check(&claim{withdrawal: p.Withdrawal(), result: p.result(), ctx: p.from.ctx, done: func(r Result, again bool) {
		if again {
			p.ID, p.last, p.detours, p.appealed = wire.RequestID(r.ID), verdict{}, 0, false
			p.Hash()
			w.route([]*pending{p})
			return
		}
		w.witnessKey(r.Epoch, p.Key)
		w.room.Release(p.weight())
		p.deliverAs(r)
		w.underWay.Add(-1)
	}})
	return true
}

// checkTxn returns how a transaction ends whose parts have come to r. One shard's withdrawal keeps it from ever being whole.
func (w *writer) checkTxn(ctx context.Context, t *transaction, r Result) (_ Result, again bool) {
	t.mu.Lock()
	signed, left, key := t.bare, t.left, t.failedKey
	if t.decidedKey != nil {
		key = t.decidedKey
	}
	t.mu.Unlock()
	if signed.ID = wire.RequestID(r.ID); !left || r.Outcome != Refused {
		return r, false
	}
	checked := make(chan struct{})
	w.check(&claim{withdrawal: signed.Withdrawal(key), result: r, ctx: ctx, done: func(final Result, goesOn bool) {
		r, again = final, goesOn
		close(checked)
	}})
	<-checked
	for _, op := range t.whole.Ops {
		w.witnessKey(r.Epoch, op.Key)
	}
	return r, again
}

// noteDecision keeps a key of the shard that has decided t first. The caller holds t.mu.
func (t *transaction) noteDecision(key []byte, v verdict) {
	if v.decides() && (t.decidedKey == nil || v.epoch < t.decidedIn) {
		t.decidedKey, t.decidedIn = key, v.epoch
	}
}

// witnessKey is witness for one key.
func (w *writer) witnessKey(epoch uint64, key []byte) {
	floors := w.client.router.HoldFloors()
	defer floors.Release()
	floors.Raise(floors.Table.Find(key), key, epoch)
}
