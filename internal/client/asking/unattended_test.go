package asking

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardroot/shardroot/internal/client/remote"
)

// A rig has an ask whose requests wait in the queues of two nodes until the test takes them.
type rig struct {
	Ask[int]
	asker        *Asker
	first, other *remote.Node

	mu     sync.Mutex
	queues map[*remote.Node][]queued
}

type queued struct {
	ticket *remote.Ticket
	answer func()
}

// newRig must be called in a bubble.
func newRig(t *testing.T, timeout time.Duration) *rig {
	time.Sleep(time.Hour - remote.Now()) // The bubble's clock starts long before the process did.
	r := &rig{first: new(remote.Node), other: new(remote.Node), queues: map[*remote.Node][]queued{}}
	r.first.Connected(0)
	r.other.Connected(0)
	r.asker = New(Config{Lifetime: t.Context(), Timeout: timeout})
	r.Pace = r.asker.RootPace
	r.Nodes = func(int) []*remote.Node { return []*remote.Node{r.first, r.other} }
	r.Accept = func(context.Context, *remote.Node, *int) error { return nil }
	r.Start = func(_ context.Context, n *remote.Node, _ bool, deliver func(remote.Reply[int])) *remote.Ticket {
		q := queued{new(remote.Ticket), func() { deliver(remote.Reply[int]{From: n, Answer: new(int)}) }}
		r.mu.Lock()
		defer r.mu.Unlock()
		r.queues[n] = append(r.queues[n], q)
		return q.ticket
	}
	return r
}

func (r *rig) launch(ctx context.Context) <-chan error {
	ended := make(chan error, 1)
	r.asker.Enter(ctx, r.subject(), func(turn Permit, err error) {
		if err != nil {
			ended <- err
			return
		}
		r.Launch(ctx, r.asker, turn, func(*int) bool { return true }, func(err error) { ended <- err })
	})
	return ended
}

// take sends the requests that wait for n.
func (r *rig) take(n *remote.Node) []queued {
	r.mu.Lock()
	defer r.mu.Unlock()
	defer delete(r.queues, n)
	return slices.DeleteFunc(r.queues[n], func(q queued) bool { return !q.ticket.Depart() })
}

// StartGet's reads carry the caller's context, which outlives their own time.
func TestAReadThatTimedOutLeavesItsQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, time.Second)
		if err := <-r.launch(t.Context()); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("got %v, want the deadline's error", err)
		}
		if len(r.take(r.first))+len(r.take(r.other)) > 0 {
			t.Error("the read was sent after it had failed")
		}
	})
}

func TestAQueuedReadMovesAndIsSentOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, mirror := newRig(t, time.Minute), new(remote.Node)
		r.Relief = func(*remote.Node) *remote.Node { return mirror }
		ended := r.launch(t.Context())
		time.Sleep(time.Second)
		stayed, moved := r.take(r.first), r.take(mirror)
		if len(stayed) != 0 || len(moved) != 1 {
			t.Fatalf("got %d reads for the overrun node and %d for the cache, want 0 and 1", len(stayed), len(moved))
		}
		moved[0].answer()
		if err := <-ended; err != nil {
			t.Error(err)
		}
	})
}

func TestAHotShardsBacklogIsNotHedgedHoweverSilentItsNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, time.Minute)
		r.Relief = func(from *remote.Node) *remote.Node { return from }
		err := <-r.launch(t.Context())
		if hedges := len(r.queues[r.other]); !errors.Is(err, context.DeadlineExceeded) || hedges > 0 {
			t.Errorf("got %v after %d hedges, want the deadline's error and none", err, hedges)
		}
	})
}

func TestAWaitForCompanyDoesNotPutOffLaterHedges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, time.Minute)
		r.Pace = r.asker.KeyPace
		// send has a read gather for as long as any does, and then leave.
		send := func() queued {
			r.launch(t.Context())
			time.Sleep(2 * remote.GatherDelay)
			return r.take(r.first)[0]
		}
		for range 100 {
			read := send()
			time.Sleep(time.Millisecond)
			read.answer()
		}
		defer send().answer()
		if time.Sleep(minKeyHedgeDelay - time.Millisecond); len(r.take(r.other)) != 0 {
			t.Error("the read was hedged early")
		}
		if time.Sleep(2 * time.Millisecond); len(r.take(r.other)) != 1 {
			t.Error("the read was not hedged in time")
		}
	})
}

func TestEveryReadOfANodeThatKeepsStallingIsHedged(t *testing.T) {
	for othersStalls, want := range map[int]int{0: 4 * hedgeBurst, 10: hedgeBurst} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t, time.Minute)
			r.Pace = r.asker.KeyPace
			r.Pace.usual.Store(int64(time.Millisecond))
			r.first.PretendReplies(10, 80*time.Millisecond)
			r.other.PretendReplies(othersStalls, 80*time.Millisecond)
			for range 4 * hedgeBurst {
				r.launch(t.Context())
			}
			time.Sleep(2 * minKeyHedgeDelay)
			if got := len(r.take(r.other)); got != want {
				t.Errorf("after %d stalls of the other node, it got %d hedges, want %d", othersStalls, got, want)
			}
		})
	}
}
