package server

import (
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/net/epoll"
)

// This file keeps one slow round from holding up a port. A worker may meet a lock whose holder is off its core,
// the collector, or a page that the machine has yet to supply (journal/tails.md). One with time to spare also waits
// for the disk itself, since waking another thread costs more than the read (journal/read-floor.md).

const (
	// stallTime is far more than a round takes, and than a pause.
	stallTime = 4 * time.Millisecond
	// asideTime is how long a port waits for a worker that has stepped aside. A quick disk takes less.
	asideTime = time.Millisecond
	// leastRelief is how many workers even a single core may have, while the others have stalled.
	leastRelief = 4
)

// A lookout has an alarm that rounds keep putting off, so that nothing wakes while all is well.
type lookout struct {
	alarm *epoll.Timer

	mu  sync.Mutex
	due time.Time
}

// watchRound is told of each round as it begins. Only a port whose requests come together is worth an alarm.
func (g *gatherer) watchRound(requests int, now time.Time) {
	l := &g.lookout
	l.mu.Lock()
	defer l.mu.Unlock()
	if left := l.due.Sub(now); left < stallTime && (left > 0 || requests > 1) && g.mostWorkers() > 1 {
		l.due = now.Add(stallTime * 5 / 4)
		l.alarm.Set(stallTime * 5 / 4)
	}
}

// watch adds a worker whenever the alarm finds none waiting for requests, until the port is closed.
func (g *gatherer) watch() {
	for g.lookout.alarm.Wait() == nil {
		if !g.waiting.Load() && !g.addWorker() && g.workers.Load() < leastRelief {
			g.workers.Add(1)
			g.spawn(g.work)
		}
	}
}

// stepAside has a worker finish a round that may wait, and reports whether it is still needed afterwards.
// However many of them wait, the port gets another worker within asideTime.
func (g *gatherer) stepAside(r *round) (needed bool) {
	l, due := &g.lookout, time.Now().Add(asideTime)
	g.workers.Add(-1)
	l.mu.Lock()
	l.due = due
	l.alarm.Set(asideTime)
	l.mu.Unlock()
	if r.answerSoon(); !g.enlist() {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.due.Equal(due) {
		l.due = time.Time{}
		l.alarm.Stop()
	}
	return true
}
