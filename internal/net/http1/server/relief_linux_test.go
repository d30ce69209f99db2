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
	g.workers.Store(1) // This goroutine is the worker, and its round never ends.
	if g.watchRound(1); g.lookout.watching.Load() {
		t.Error("a lone request is watched")
	}
	g.watchRound(2)
	for began := time.Now(); !g.waiting.Load() || g.lookout.watching.Load(); time.Sleep(stallTime) {
		if time.Since(began) > 30*time.Second {
			t.Fatalf("got %d workers; want a second that waits for requests, and then no more watching", g.workers.Load())
		}
	}
}
