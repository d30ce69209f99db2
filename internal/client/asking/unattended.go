package asking

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/client/remote"
)

// An unattended ask has no goroutine for as long as it goes well. Nearly all
// reads do, and a goroutine, a context and a channel for each would cost more
// than its request.
type unattended[T any] struct {
	asking[T]
	ctx    context.Context
	permit Permit
	// quick reports whether accept can take an answer without waiting or much work.
	quick func(*T) bool
	done  func(error)

	// mu guards the asking until attend gives it to a goroutine.
	mu    sync.Mutex
	timer *time.Timer
	ended bool
}

// Enter calls begin once a small ask about the subject may be launched, or with the reason that
// it never will. That may be at once. begin must not block, and must pass its permit to Launch.
func (k *Asker) Enter(ctx context.Context, subject *Subject, begin func(Permit, error)) {
	k.lines[small].enter(ctx, cmp.Or(subject, &k.KeyPace.subject), begin)
}

// Launch is Run that returns at once, and later calls done.
// That ctx has ended may be noticed only at the time for a hedge.
func (a Ask[T]) Launch(ctx context.Context, k *Asker, permit Permit, quick func(*T) bool, done func(error)) {
	a.Spent += a.Patience.Spent() + permit.spent
	u := &unattended[T]{asking: asking[T]{Ask: a, asker: k, began: remote.Now() - a.Spent}, ctx: ctx, permit: permit, quick: quick, done: done}
	u.deliver, u.patient = u.onReply, true
	u.mu.Lock()
	defer u.mu.Unlock()
	k.Retries.Offer(1, u.began+a.Spent)
	if wait := u.begin(ctx); len(u.waiting) == 1 {
		u.timer = time.AfterFunc(wait, u.onTimer)
	} else {
		u.attend(wait)
	}
}

func (u *unattended[T]) onReply(r remote.Reply[T]) {
	u.mu.Lock()
	if u.replies == nil {
		u.timer.Stop()
		u.ended = r.Err == nil && u.quick(r.Answer) && u.Accept(u.ctx, r.From, r.Answer) == nil
		if !u.ended {
			u.attend(u.Pace.Delay())
		}
	}
	ended := u.ended
	u.mu.Unlock()
	if !ended {
		u.replies <- r
		return
	}
	r.From.Answered()
	r.From.NoteReplica(true)
	u.Pace.observe(remote.Now() - u.waiting[0].askedAt())
	u.permit.leave(u.ctx, nil)
	u.done(nil)
}

func (u *unattended[T]) onTimer() {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.ended || u.replies != nil {
		return
	}
	var wait time.Duration
	switch {
	case u.ctx.Err() != nil || remote.Now()-u.began >= u.asker.Timeout:
	case u.move(u.ctx):
		wait = minHedgeDelay
	case u.staysPut():
		wait = u.Pace.Delay()
	case !u.mayBeNearer():
		wait = u.busyFor()
	}
	if wait > 0 {
		u.timer.Reset(wait)
	} else {
		u.attend(0)
	}
}

// attend hands the ask to a goroutine, whose first silence ends after wait.
func (u *unattended[T]) attend(wait time.Duration) {
	u.replies = make(chan remote.Reply[T], maxWaitingInAll)
	go func() {
		limited, cancel := u.asker.limit(u.ctx, u.asker.Timeout-(remote.Now()-u.began))
		err := orEnded(u.ctx, u.await(limited, wait))
		cancel()
		s, err := u.orAfterStop(u.ctx, err)
		u.permit.leave(u.ctx, err)
		u.done(s.orAsLarge(u.ctx, err))
	}()
}
