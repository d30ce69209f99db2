package daemon

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/internal/sys/memory"
)

const (
	// eventOverheadBytes is about what the smallest message takes once decoded.
	eventOverheadBytes = 256
	// crowdTurn is how many of a crowd's messages are taken before the loop looks
	// for anything else. They take about a millisecond.
	crowdTurn = 256
	// A tick that is later than minStall counts as a stall, and not as a timer's jitter.
	minStall = 20 * time.Millisecond
)

// A loop runs a Machine's methods and posted functions one at a time.
type loop struct {
	// These are for the messages that wait. When one is full the transport stops reading, and the senders' queues fill.
	inbox, crowdInbox *memory.Claim
	wake              chan struct{}
	stalled           atomic.Int64 // nanoseconds in all

	mu     sync.Mutex
	posted []func()
	crowd  []func() // messages that everything else overtakes
	// later, unless nil, is to wake the loop for what was posted without waking it.
	later *time.Timer
}

func newLoop(inbox, crowdInbox *memory.Claim) *loop {
	return &loop{inbox: inbox, crowdInbox: crowdInbox, wake: make(chan struct{}, 1)}
}

func (l *loop) stalledFor() time.Duration { return time.Duration(l.stalled.Load()) }

// Post implements machine.Env.
func (l *loop) Post(f func()) { l.add(&l.posted, f) }

func (l *loop) add(queue *[]func(), f func()) {
	l.mu.Lock()
	*queue = append(*queue, f)
	l.mu.Unlock()
	l.rouse()
}

func (l *loop) rouse() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// deliver waits for room in the inbox, and posts the receipt of a message.
func (l *loop) deliver(ctx context.Context, receive func(), sizeBytes int) {
	l.admit(ctx, l.inbox, receive, sizeBytes, l.Post)
}

// deliverWithin is deliver for a message that waits for the next event, up to some time.
func (l *loop) deliverWithin(ctx context.Context, receive func(), sizeBytes int, wait time.Duration) {
	l.admit(ctx, l.inbox, receive, sizeBytes, func(f func()) {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.posted = append(l.posted, f); l.later == nil {
			l.later = time.AfterFunc(wait, l.rouse)
		}
	})
}

// deliverLast is deliver for a message from a crowd. However many of those wait,
// they delay other messages, finished jobs and ticks by one crowdTurn.
func (l *loop) deliverLast(ctx context.Context, receive func(), sizeBytes int) {
	l.admit(ctx, l.crowdInbox, receive, sizeBytes, func(f func()) { l.add(&l.crowd, f) })
}

func (l *loop) admit(ctx context.Context, inbox *memory.Claim, receive func(), sizeBytes int, post func(func())) {
	weight := int64(sizeBytes + eventOverheadBytes)
	if inbox.Take(ctx, weight) == nil {
		post(func() {
			receive()
			inbox.Add(-weight)
		})
	}
}

// take returns what is to run now, and keeps spare for what is posted next.
func (l *loop) take(spare []func()) (running []func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	turn := l.crowd[:min(len(l.crowd), crowdTurn)]
	running, l.posted = l.posted, spare[:0]
	running = append(running, turn...)
	if clear(turn); l.later != nil {
		l.later.Stop()
		l.later = nil
	}
	if l.crowd = l.crowd[len(turn):]; len(l.crowd) > 0 {
		l.rouse()
	}
	return running
}

// run drives m until ctx ends. A tick comes after whatever was waiting when it
// fell due, a crowd aside, so that a late loop does not take its own backlog for a
// peer's silence.
func (l *loop) run(ctx context.Context, m machine.Machine, now func() time.Duration) {
	timer := newAlarm()
	defer timer.close()
	sleeper, _ := m.(machine.Sleeper)
	var (
		running          []func()
		earliest, setFor time.Duration
		expected         = now() // when the timer should fire
	)
	for {
		tick := false
		select {
		case <-ctx.Done():
			return
		case <-timer.short.C:
			tick = true
		case <-timer.rings:
			tick = true
		case <-l.wake:
		}
		running = l.take(running)
		for i, f := range running {
			running[i] = nil
			f()
		}
		if tick {
			if late := now() - expected; late > minStall {
				l.stalled.Add(int64(late))
			}
			earliest = now() + machine.TickInterval
			m.Tick()
		}
		due := earliest
		if sleeper != nil {
			due = max(due, sleeper.TickDue())
		}
		if tick || due != setFor {
			setFor, expected = due, max(due, now())
			timer.set(due - now())
		}
	}
}
