package server

import (
	"runtime"
	"time"

	"github.com/shardroot/shardroot/internal/net/epoll"
)

// This file runs a gatherer's workers. It has one while that keeps up.

// work runs rounds until there are no requests and another worker waits for them, or the port has closed.
func (g *gatherer) work() {
	w := &worker{gatherer: g, restedAt: time.Now(), caughtUpAt: time.Now()}
	for w.done = w.poll; w.next(); {
		gate := g.shortcut.Gate()
		if delay := gate.Delay(); delay > 0 {
			time.Sleep(delay)
		}
		now := time.Now()
		if !w.full {
			w.caughtUpAt = now
		} else if now.Sub(w.restedAt) > shortStreak && !w.waiting.Load() && w.addWorker() {
			// Another thread would leave the new goroutine to this one for a millisecond, but takes a yielded one at once.
			w.restedAt = now
			runtime.Gosched()
		}
		w.pausing = g.pauser.note(len(w.events), now)
		watch := gate.Begin()
		rest := g.runRound(w.events, now, now.Sub(w.caughtUpAt))
		watch.End(len(w.events), false)
		if rest != nil && (w.full || now.Sub(w.restedAt) > shortStreak) {
			g.spawn(rest.answerSoon)
		} else if rest != nil && !g.stepAside(rest) {
			return
		}
		// A slow round has been a pause itself.
		w.pausing = w.pausing && time.Since(now) < pauseTime && g.workers.Load() == 1
	}
	g.workers.Add(-1)
}

type worker struct {
	*gatherer
	events []epoll.Event
	room   [MaxRound]epoll.Event
	done   func(uintptr) bool // poll, which would otherwise be allocated for each wait

	pausing, yielding bool
	full              bool // events may have left some out
	// restedAt is the end of its last break, and caughtUpAt when it last left no request waiting.
	restedAt, caughtUpAt time.Time
}

// next finds the events of the next round, and reports false if the worker is to stop.
func (w *worker) next() bool {
	pause := w.pausing && !w.full
	if !pause && time.Since(w.restedAt) > longStreak {
		// Other goroutines need this thread only if there is no other.
		w.restedAt, w.yielding = time.Now(), !w.waiting.Load() && !w.addWorker() && int(w.workers.Load()) >= runtime.GOMAXPROCS(0)
	}
	if !pause && !w.yielding && w.poll(0) {
		return true
	}
	if !w.waiting.CompareAndSwap(false, true) {
		return false
	}
	defer w.waiting.Store(false)
	if pause {
		w.poller.Mute(true)
		w.pause.Sleep(pauseTime)
	}
	behind := w.yielding
	if (!pause || !w.poll(0)) && w.poller.Wait(w.done) != nil {
		return false
	}
	// Muting takes two system calls, which a lone request would not earn back.
	w.poller.Mute(pause || len(w.events) > 1)
	if w.restedAt = time.Now(); !behind {
		w.caughtUpAt = w.restedAt
	}
	return true
}

func (w *worker) poll(uintptr) (found bool) {
	if w.yielding {
		// Ringing the bell anew has the scheduler poll the network first, which Gosched would not.
		w.yielding = false
		w.poller.Ring()
		return false
	}
	room := w.room[:]
	if !w.pausing && w.shortcut.Cores() > 1 {
		room = room[:sharedRound]
	}
	w.events = w.poller.Poll(room)
	w.full = len(w.events) == len(room)
	return len(w.events) > 0
}

// mostWorkers is more than the process's cores, since a worker may be off its core, or wait for a lock. A flood
// may also borrow the machine's other cores, with the threads that jobs leave. A single core has a single thread, and gets one.
func (g *gatherer) mostWorkers() int {
	cores := g.shortcut.Cores()
	if cores == 1 {
		return 1
	}
	return max(2*cores-1, min(runtime.NumCPU(), g.threads-cores-1))
}

// enlist counts another worker, and reports false if there are enough.
func (g *gatherer) enlist() bool {
	if int(g.workers.Add(1)) > g.mostWorkers() {
		g.workers.Add(-1)
		return false
	}
	return true
}

// addWorker starts a worker, and reports false if there are enough.
func (g *gatherer) addWorker() bool {
	needed := g.enlist()
	if needed {
		g.spawn(g.work)
	}
	return needed
}

// spawn is a go statement that reuses goroutines, since growing a stack costs as much as a proof.
func (g *gatherer) spawn(f func()) {
	select {
	case g.helpers <- f:
	default:
		go g.help(f)
	}
}

func (g *gatherer) help(f func()) {
	defer g.idle.Add(-1)
	for f(); g.idle.Add(1) <= maxIdleHelpers; f() {
		select {
		case f = <-g.helpers:
			g.idle.Add(-1)
		case <-g.stopped:
			return
		}
	}
}
