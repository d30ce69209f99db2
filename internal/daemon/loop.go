package daemon

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/shardroot/shardroot/internal/machine"
	"github.com/shardroot/shardroot/internal/wire"
)

const (
	// maxInboxBytes bounds the messages that wait for the loop. Past it the
	// transport stops reading, and the senders' queues fill.
	maxInboxBytes = 64 << 20
	// eventOverheadBytes is about what the smallest message takes once decoded.
	eventOverheadBytes = 256
)

// A loop runs a Machine's methods and posted functions one at a time.
type loop struct {
	inbox *semaphore.Weighted
	wake  chan struct{}

	mu     sync.Mutex
	posted []func()
}

func newLoop() *loop {
	return &loop{inbox: semaphore.NewWeighted(maxInboxBytes), wake: make(chan struct{}, 1)}
}

// Post implements machine.Env.
func (l *loop) Post(f func()) {
	l.mu.Lock()
	l.posted = append(l.posted, f)
	l.mu.Unlock()
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// deliver waits for room in the inbox, and posts a message to m.
func (l *loop) deliver(ctx context.Context, m machine.Machine, from wire.Peer, message wire.Message, sizeBytes int) {
	weight := int64(min(sizeBytes+eventOverheadBytes, maxInboxBytes))
	if l.inbox.Acquire(ctx, weight) == nil {
		l.Post(func() {
			m.Receive(from, message)
			l.inbox.Release(weight)
		})
	}
}

// run drives m until ctx ends. A tick comes after whatever was waiting when it
// fell due, so that a late loop does not take its own backlog for a peer's silence.
func (l *loop) run(ctx context.Context, m machine.Machine, now func() time.Duration) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	sleeper, _ := m.(machine.Sleeper)
	var (
		running          []func()
		earliest, setFor time.Duration
	)
	for {
		tick := false
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
			tick = true
		case <-l.wake:
		}
		l.mu.Lock()
		running, l.posted = l.posted, running[:0]
		l.mu.Unlock()
		for i, f := range running {
			running[i] = nil
			f()
		}
		if tick {
			earliest = now() + machine.TickInterval
			m.Tick()
		}
		due := earliest
		if sleeper != nil {
			due = max(due, sleeper.TickDue())
		}
		if tick || due != setFor {
			setFor = due
			timer.Reset(due - now())
		}
	}
}
