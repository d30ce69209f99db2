package client

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
)

// A backlog of reads that nobody waits for must not keep a node's connections busy
// after an outage, with or without batching.
func TestAbandonedReadsAreNotSent(t *testing.T) {
	gone, cancel := context.WithCancel(t.Context())
	cancel()
	for _, unbatched := range []bool{false, true} {
		c, n := &Client{options: Options{UnbatchedReads: unbatched}}, new(node)
		requests, keys := c.readLimits()
		n.latestReads.senders, n.latestReads.widened = requests, requests
		for _, ctx := range []context.Context{gone, t.Context(), gone, t.Context()} {
			c.enqueueRead(n, keyRead{ctx: ctx, query: new(httpwire.Query)})
		}
		sent := 0
		for batch := n.latestReads.take(requests, keys); len(batch) > 0; batch = n.latestReads.take(requests, keys) {
			if sent += len(batch); unbatched && len(batch) > 1 {
				t.Errorf("got a batch of %d, want each read alone", len(batch))
			}
		}
		if sent != 2 {
			t.Errorf("unbatched %v: got %d reads sent, want 2", unbatched, sent)
		}
	}
}

// StartGet's reads carry the caller's context, which outlives their own time.
func TestAReadThatTimedOutLeavesItsQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, n := &Client{lifetime: t.Context(), options: Options{ReadTimeout: time.Second}}, new(node)
		n.latestReads.senders = minWindow
		ended := make(chan error, 1)
		queuedAsk(c, n).launch(t.Context(), c, nil, func(err error) { ended <- err })
		if err := <-ended; !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("got %v, want the deadline's error", err)
		}
		if batch := n.latestReads.take(c.readLimits()); len(batch) > 0 {
			t.Error("the read was sent after it had failed")
		}
	})
}

func TestAQueuedReadMovesAndIsSentOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, overrun, mirror := &Client{lifetime: t.Context(), options: Options{ReadTimeout: time.Minute}}, new(node), new(node)
		overrun.latestReads.senders, mirror.latestReads.senders = minWindow, minWindow
		a, ended := queuedAsk(c, overrun), make(chan error, 1)
		a.relief = func(*node) *node { return mirror }
		a.launch(t.Context(), c, func(*httpwire.Answer) bool { return true }, func(err error) { ended <- err })
		time.Sleep(time.Second)
		stayed, moved := overrun.latestReads.take(c.readLimits()), mirror.latestReads.take(c.readLimits())
		if len(stayed) != 0 || len(moved) != 1 {
			t.Fatalf("got %d reads for the overrun node and %d for the mirror, want 0 and 1", len(stayed), len(moved))
		}
		moved[0].deliver(reply[httpwire.Answer]{from: mirror, answer: new(httpwire.Answer)})
		if err := <-ended; err != nil {
			t.Error(err)
		}
	})
}

func TestAHotShardsBacklogIsNotHedgedHoweverSilentItsNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, overrun, other := &Client{lifetime: t.Context(), options: Options{ReadTimeout: time.Minute}}, new(node), new(node)
		overrun.latestReads.senders, other.latestReads.senders = minWindow, minWindow
		a, ended := queuedAsk(c, overrun), make(chan error, 1)
		a.nodes = func(int) []*node { return []*node{overrun, other} }
		a.relief = func(from *node) *node { return from }
		a.launch(t.Context(), c, nil, func(err error) { ended <- err })
		if err := <-ended; !errors.Is(err, context.DeadlineExceeded) || len(other.latestReads.reads) > 0 {
			t.Errorf("got %v after %d hedges, want the deadline's error and none", err, len(other.latestReads.reads))
		}
	})
}

// queuedAsk returns an ask that goes to n's queue and accepts any answer.
func queuedAsk(c *Client, n *node) ask[httpwire.Answer] {
	return ask[httpwire.Answer]{
		pace:  newPace(firstLatency, maxHedgeDelay),
		nodes: func(int) []*node { return []*node{n} },
		start: func(ctx context.Context, n *node, _ bool, deliver func(reply[httpwire.Answer])) *ticket {
			return c.enqueueRead(n, keyRead{ctx: ctx, query: new(httpwire.Query), deliver: deliver})
		},
		accept: func(context.Context, *node, *httpwire.Answer) error { return nil },
	}
}

func TestTheWindowOfLatestReadsFollowsLatency(t *testing.T) {
	const most, far = 20, 80 * time.Millisecond
	q := &readQueue{reads: []keyRead{{query: new(httpwire.Query)}}, senders: most}
	for _, step := range []struct {
		replies int
		took    time.Duration
		want    int
	}{{0, 0, minWindow}, {2 * most, far, most}, {2 * most, 10 * far, minWindow}, {1, far, minWindow + 1}} {
		for range step.replies {
			q.observe(step.took, most)
		}
		if got := q.window(&q.reads[0], most); got != step.want || q.window(&keyRead{query: &httpwire.Query{Epoch: httpwire.Some(1)}}, most) != most {
			t.Errorf("after %d replies in %v: got a window of %d, want %d, and %d for named epochs", step.replies, step.took, got, step.want, most)
		}
	}
}

func TestPatientReadsOfABusyQueueTravelTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, n := new(Client), new(node)
		q := &n.latestReads
		q.sentAt, q.senders = now(), 1
		var tickets []*ticket
		for range 3 {
			tickets = append(tickets, c.enqueueRead(n, keyRead{ctx: t.Context(), query: new(httpwire.Query), patient: true}))
			time.Sleep(gatherDelay / 4)
		}
		if batch := q.take(c.readLimits()); len(batch) > 0 || q.senders != 1 {
			t.Errorf("the end of another request sent %d reads early and left %d senders, want 0 and 1", len(batch), q.senders)
		}
		for i, ticket := range tickets {
			if !ticket.take() {
				t.Errorf("read %d did not wait", i)
			}
		}
		if time.Sleep(2 * gatherDelay); q.length.Load() != 0 {
			t.Errorf("after the delay %d reads and senders are left", q.length.Load())
		}
	})
}

func TestANodeThatStallsIsPassedOverInProportion(t *testing.T) {
	const silence = minKeyHedgeDelay
	synctest.Test(t, func(t *testing.T) {
		n, other := new(node), new(node)
		n.heardAt.Store(int64(now()))
		n.latestReads.slowUntil.Store(int64(now()))
		other.latestReads.slowUntil.Store(int64(now()))
		s := asking[int]{ask: ask[int]{pace: &pace{shortest: silence, longest: time.Second}, anyHolder: true}}
		s.nodes = func(int) []*node { return []*node{n, other} }
		expect := func(after time.Duration, want *node, when string) {
			t.Helper()
			time.Sleep(after)
			n.shunnedUntil.Store(int64(now()))
			other.shunnedUntil.Store(int64(now()))
			if s.beginRound(); s.queue[0] != want {
				t.Errorf("%s, the primary is asked first: %v", when, s.queue[0] == n)
			}
		}
		n.latestReads.begin()
		expect(silence/2, n, "while its reply is not late")
		expect(silence, other, "while it is silent")
		n.latestReads.end(silence)
		expect(silence, other, "just after its late reply")
		expect(2*silence, n, "once the stall is long past")
	})
}

// gatheringNode returns a node with so many reads gathering in each of its queues.
func gatheringNode(t *testing.T, latest, named int) *node {
	n := new(node)
	n.latestReads.gathering, n.namedReads.gathering, n.latestReads.senders = true, true, 1
	for i := range latest + named {
		q, query := &n.latestReads, new(httpwire.Query)
		if i >= latest {
			q, query.Epoch = &n.namedReads, httpwire.Some(1)
		}
		q.reads = append(q.reads, keyRead{ctx: t.Context(), query: query, patient: true, ticket: new(ticket)})
	}
	return n
}

func TestAGatheringForASlowNodeWaitsNoLonger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, began := gatheringNode(t, 2, 0), time.Now()
		for range usualReplies {
			n.latestReads.observe(2*quickReply, maxReadRequests)
		}
		if batch := n.gathered(&n.latestReads, maxReadRequests, maxReadBatch); len(batch) != 2 || time.Since(began) != 0 {
			t.Errorf("got %d reads after %v, want 2 at once", len(batch), time.Since(began))
		}
	})
}

func TestAGatheringWaitsLongerOnlyIfItIsSmallAndGrowing(t *testing.T) {
	for reads, want := range map[int]time.Duration{1: 0, 2: gatherDelay, gatherReads - 1: gatherDelay, gatherReads: 0} {
		synctest.Test(t, func(t *testing.T) {
			n, began := gatheringNode(t, reads, 0), time.Now()
			if batch := n.gathered(&n.latestReads, maxReadRequests, maxReadBatch); len(batch) != reads || time.Since(began) != want {
				t.Errorf("got %d reads after %v, want %d after %v", len(batch), time.Since(began), reads, want)
			}
		})
	}
}

func TestReadsOfNamedEpochsLeaveWithTheLatest(t *testing.T) {
	for _, c := range []struct{ latest, named, want int }{{gatherReads, 3, gatherReads + 3}, {maxReadBatch - 1, 3, maxReadBatch}, {0, 3, 0}} {
		n := gatheringNode(t, c.latest, c.named)
		batch := n.gathered(&n.latestReads, maxReadRequests, maxReadBatch)
		if left := len(n.namedReads.reads); len(batch) != c.want || len(batch)+left != c.latest+c.named {
			t.Errorf("%d latest and %d named reads: got a batch of %d and %d left, want a batch of %d", c.latest, c.named, len(batch), left, c.want)
		}
	}
}

func TestAWaitForCompanyDoesNotPutOffLaterHedges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, n, other := &Client{lifetime: t.Context(), options: Options{ReadTimeout: time.Minute}}, new(node), new(node)
		n.latestReads.senders, other.latestReads.senders = minWindow, minWindow
		n.heardAt.Store(int64(now() - time.Second))
		a := queuedAsk(c, n)
		a.pace.shortest, a.nodes = minKeyHedgeDelay, func(int) []*node { return []*node{n, other} }
		// send has a read gather for as long as any does, and then leave.
		send := func() keyRead {
			a.launch(t.Context(), c, func(*httpwire.Answer) bool { return true }, func(error) {})
			time.Sleep(2 * gatherDelay)
			return n.latestReads.fill(nil, 1)[0]
		}
		for range 100 {
			read := send()
			time.Sleep(time.Millisecond)
			read.deliver(reply[httpwire.Answer]{from: n, answer: new(httpwire.Answer)})
		}
		late := send()
		for _, step := range []struct {
			after  time.Duration
			hedges int32
		}{{minKeyHedgeDelay - time.Millisecond, 0}, {2 * time.Millisecond, 1}} {
			if time.Sleep(step.after); max(0, other.latestReads.length.Load()-minWindow) != step.hedges {
				t.Errorf("%v later, the other node's queue has %d reads and senders, want %d hedges", step.after, other.latestReads.length.Load(), step.hedges)
			}
		}
		late.deliver(reply[httpwire.Answer]{from: n, answer: new(httpwire.Answer)})
	})
}
