package server

import (
	"sync/atomic"
	"time"
)

// This file keeps one slow round from holding up a busy port. A worker waits for nothing on purpose, but it may
// meet a lock whose holder is off its core, the collector, or a page that the machine has yet to supply (journal/tails.md).

// stallTime is far more than a round takes.
const stallTime = 4 * time.Millisecond

// leastRelief is how many workers even a single core may have, while the others have stalled.
const leastRelief = 4

// A lookout is the state of the goroutine that watches a gatherer's rounds.
type lookout struct {
	watching atomic.Bool
	requests atomic.Int64 // since its last look
}

// watchRound is told of each round as it begins. Only a port whose requests come together is worth the wake-ups.
func (g *gatherer) watchRound(requests int) {
	if g.lookout.requests.Add(int64(requests)); requests > 1 && g.mostWorkers() > 1 && !g.lookout.watching.Swap(true) {
		g.spawn(g.watch)
	}
}

// watch adds a worker whenever the others have all stalled, until the port is quiet.
func (g *gatherer) watch() {
	defer g.lookout.watching.Store(false)
	for g.lookout.requests.Store(0); g.workers.Load() > 0; {
		time.Sleep(stallTime)
		switch requests := g.lookout.requests.Swap(0); {
		case requests <= 1 && g.waiting.Load():
			return
		case requests == 0 && !g.addWorker() && g.workers.Load() < leastRelief:
			g.workers.Add(1)
			g.spawn(g.work)
		}
	}
}
