package remote

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/testing/known"
)

// A backlog of reads that nobody waits for must not keep a node's connections busy
// after an outage, with or without batching.
func TestAbandonedReadsAreNotSent(t *testing.T) {
	gone, cancel := context.WithCancel(t.Context())
	cancel()
	for _, unbatched := range []bool{false, true} {
		c, n := &Batcher{Unbatched: unbatched}, new(Node)
		requests, keys := c.readLimits()
		n.latestReads.senders, n.latestReads.widened = requests, requests
		for _, ctx := range []context.Context{gone, t.Context(), gone, t.Context()} {
			c.Enqueue(n, KeyRead{Ctx: ctx, Query: new(httpwire.Query)})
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

func TestTheWindowOfLatestReadsFollowsLatency(t *testing.T) {
	const most, far = 20, 80 * time.Millisecond
	q := &readQueue{reads: []KeyRead{{Query: new(httpwire.Query)}}, senders: most}
	for _, step := range []struct {
		replies int
		took    time.Duration
		want    int
	}{{0, 0, minWindow}, {2 * most, far, most}, {2 * most, 10 * far, minWindow}, {1, far, minWindow + 1}} {
		for range step.replies {
			q.observe(step.took, most)
		}
		if got := q.window(&q.reads[0], most); got != step.want || q.window(&KeyRead{Query: &httpwire.Query{Epoch: httpwire.Some(1)}}, most) != most {
			t.Errorf("after %d replies in %v: got a window of %d, want %d, and %d for named epochs", step.replies, step.took, got, step.want, most)
		}
	}
}

func TestOneStallOnlyHalvesTheWindow(t *testing.T) {
	const most = 43
	q := &readQueue{reads: []KeyRead{{Query: new(httpwire.Query)}}, senders: most, widened: most - minWindow, quickest: time.Millisecond}
	for _, want := range []int{23, 13, 8} {
		for q.requests = q.window(&q.reads[0], most); q.requests > 0; {
			q.end()
			q.observe(2*windowSlack, most)
		}
		if got := q.window(&q.reads[0], most); got != want {
			t.Errorf("got a window of %d after a slow round trip, want %d", got, want)
		}
	}
}

func TestPatientReadsOfABusyQueueTravelTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, n := new(Batcher), new(Node)
		q := &n.latestReads
		q.sentAt, q.senders = Now(), 1
		var tickets []*Ticket
		for range 3 {
			tickets = append(tickets, c.Enqueue(n, KeyRead{Ctx: t.Context(), Query: new(httpwire.Query), Patient: true}))
			time.Sleep(GatherDelay / 4)
		}
		if batch := q.take(c.readLimits()); len(batch) > 0 || q.senders != 1 {
			t.Errorf("the end of another request sent %d reads early and left %d senders, want 0 and 1", len(batch), q.senders)
		}
		for i, ticket := range tickets {
			if !ticket.Take() {
				t.Errorf("read %d did not wait", i)
			}
		}
		if time.Sleep(2 * GatherDelay); q.length.Load() != 0 {
			t.Errorf("after the delay %d reads and senders are left", q.length.Load())
		}
	})
}

// gatheringNode returns a node with so many reads gathering in each of its queues.
func gatheringNode(t *testing.T, latest, named int) *Node {
	n := new(Node)
	n.latestReads.gathering, n.namedReads.gathering, n.latestReads.senders = true, true, 1
	for i := range latest + named {
		q, query := &n.latestReads, new(httpwire.Query)
		if i >= latest {
			q, query.Epoch = &n.namedReads, httpwire.Some(1)
		}
		q.reads = append(q.reads, KeyRead{Ctx: t.Context(), Query: query, Patient: true, ticket: new(Ticket)})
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
	for reads, want := range map[int]time.Duration{1: 0, 2: GatherDelay, gatherReads - 1: GatherDelay, gatherReads: 0} {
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

func TestAWithdrawnReadIsNotSent(t *testing.T) {
	b, n := new(Batcher), new(Node)
	n.latestReads.senders = minWindow
	if !b.Enqueue(n, KeyRead{Ctx: t.Context(), Query: new(httpwire.Query)}).Take() || len(n.latestReads.take(b.readLimits())) > 0 {
		t.Error("the read was sent")
	}
}

func TestKnownReadsThatCannotBeServedInTimeFailAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, n, refused := &Batcher{Unbatched: true}, new(Node), false
		n.latestReads.senders = minWindow
		read := KeyRead{Ctx: t.Context(), Query: new(httpwire.Query), Deliver: func(Reply[httpwire.Answer]) { refused = true }}
		c.Enqueue(n, read)
		time.Sleep(5 * time.Second)
		c.Enqueue(n, read)
		var shown error
		if synctest.Wait(); !refused {
			shown = errors.New("a read joined a queue whose first has waited for 5 s")
		}
		known.Bug(t, "overloaded-reads-wait-in-the-client", shown)
	})
}
