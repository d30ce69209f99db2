package server

import (
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/net/epoll"
)

func TestABusyPortWhoseRoundStallsGetsAnotherWorker(t *testing.T) {
	p, err := epoll.NewPoller()
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	g := &gatherer{shortcut: &repeater{held: make(chan struct{}, 1)}, poller: p, stopped: make(chan struct{}), helpers: make(chan func())}
	defer close(g.stopped)
	if g.lookout.alarm, err = epoll.NewTimer(); err != nil {
		t.Fatal(err)
	}
	defer g.lookout.alarm.Close()
	go g.watch()
	g.workers.Store(1) // This goroutine is the worker, and its round never ends.
	if g.watchRound(1, time.Now()); !g.lookout.due.IsZero() {
		t.Error("a lone request is watched")
	}
	g.watchRound(2, time.Now())
	for began := time.Now(); !g.waiting.Load(); time.Sleep(stallTime) {
		if time.Since(began) > 30*time.Second {
			t.Fatalf("got %d workers; want a second that waits for requests", g.workers.Load())
		}
	}
	// If the watching went on without a round, it would now add another.
	workers := g.workers.Load()
	g.waiting.Store(false)
	if time.Sleep(10 * stallTime); g.workers.Load() > workers {
		t.Error("the watching does not end")
	}
}
