package client

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
)

const (
	// maxReadRequests is how many requests for keys of one kind may be on their way to one
	// node. Reads beyond that wait, and then travel together.
	maxReadRequests = 12
	// maxReadBatch is far below the API's limit, since a batch is as slow as
	// all its reads together.
	maxReadBatch = 64
	// maxUnbatchedRequests replaces maxReadRequests with Options.UnbatchedReads. The
	// rest wait here, where those that nobody wants any more are skipped, and it
	// leaves connections for the roots that answers need.
	maxUnbatchedRequests = maxConnsPerNode * 3 / 8

	// A shard that turns hot has many readers. If each opened all its connections at
	// once, the holders would have no time left to be copied, and what has been sent
	// cannot be moved to a mirror. So a node gets minWindow requests for the latest epoch
	// at a time, and more only while replies take less than twice the quickest plus windowSlack.
	minWindow   = 3
	windowSlack = 50 * time.Millisecond
	// The quickest latency rises by quickestCreep with each reply, since paths change.
	quickestCreep = 10 * time.Microsecond
)

// A readQueue holds the reads of single keys that wait for one node.
type readQueue struct {
	mu      sync.Mutex
	reads   []keyRead
	senders int
	length  atomic.Int32 // of reads and senders together

	widened  int // the requests beyond minWindow that the node has earned
	quickest time.Duration
}

// window returns how many requests may be on their way when read is sent.
func (q *readQueue) window(read *keyRead, most int) int {
	if read.query.Epoch.Set {
		return most
	}
	return min(minWindow+q.widened, most)
}

// observe adjusts the window to the latency of a request.
func (q *readQueue) observe(took time.Duration, most int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.quickest = min(took, cmp.Or(q.quickest, took)+quickestCreep)
	if took > 2*q.quickest+windowSlack {
		q.widened = max(q.widened-1, 0)
	} else if len(q.reads) > 0 && q.senders >= minWindow+q.widened {
		q.widened = min(q.widened+1, most-minWindow)
	}
}

// A ticket stands for a read in a queue. It is claimed once: by the queue to send
// the read, or by the reader to withdraw it. A read that never waited has none.
type ticket struct{ claimed atomic.Bool }

func (t *ticket) open() bool { return t != nil && !t.claimed.Load() }

func (t *ticket) claim() bool { return t.open() && !t.claimed.Swap(true) }

// unlock ends a change of the queue.
func (q *readQueue) unlock() {
	q.length.Store(int32(len(q.reads) + q.senders))
	q.mu.Unlock()
}

type keyRead struct {
	ctx     context.Context // The queue skips reads that nobody waits for any more.
	query   *httpwire.Query
	deliver func(reply[httpwire.Answer])
	ticket  *ticket
}

func (r *keyRead) wanted() bool { return r.ticket.open() && r.ctx.Err() == nil }

// readLimits returns how many requests may be on their way to a node, and how many keys each may have.
func (c *Client) readLimits() (requests, keys int) {
	if c.options.UnbatchedReads {
		return maxUnbatchedRequests, 1
	}
	return maxReadRequests, maxReadBatch
}

// enqueueRead never blocks, and delivers at most one reply.
func (c *Client) enqueueRead(n *node, read keyRead) *ticket {
	q := &n.latestReads
	if read.query.Epoch.Set {
		q = &n.namedReads
	}
	q.mu.Lock()
	defer q.unlock()
	if most, _ := c.readLimits(); q.senders < q.window(&read, most) {
		q.senders++
		go c.sendReads(n, q, []keyRead{read})
		return nil
	}
	for len(q.reads) > 0 && !q.reads[0].wanted() {
		q.reads = q.reads[1:]
	}
	read.ticket = new(ticket)
	q.reads = append(q.reads, read)
	return read.ticket
}

// take returns the next batch. When that is empty, the caller stops sending.
func (q *readQueue) take(requests, keys int) (batch []keyRead) {
	q.mu.Lock()
	defer q.unlock()
	if len(q.reads) > 0 && q.senders > q.window(&q.reads[0], requests) {
		q.senders--
		return nil
	}
	for ; len(q.reads) > 0 && len(batch) < keys; q.reads = q.reads[1:] {
		if read := &q.reads[0]; read.wanted() && read.ticket.claim() {
			batch = append(batch, *read)
		}
	}
	if len(batch) == 0 {
		q.reads = nil
		q.senders--
	}
	return batch
}

func (c *Client) sendReads(n *node, q *readQueue, batch []keyRead) {
	for requests, keys := c.readLimits(); len(batch) > 0; batch = q.take(requests, keys) {
		// The request outlives a read that another node answers first, so that
		// hedging does not cost a connection.
		ctx, began := context.Background(), now()
		if len(batch) == 1 {
			c.sendRead(ctx, n, batch[0])
		} else {
			c.sendReadBatch(ctx, n, batch)
		}
		q.observe(now()-began, requests)
	}
}

func (c *Client) sendRead(ctx context.Context, n *node, read keyRead) {
	answer, err := fetchBinary[httpwire.Answer](ctx, c, n, httpwire.PathKey, *read.query, nil)
	read.deliver(reply[httpwire.Answer]{n, answer, err})
}

func (c *Client) sendReadBatch(ctx context.Context, n *node, batch []keyRead) {
	q := httpwire.Query{Local: true, Have: c.log.have()}
	questions := httpwire.Questions{Items: make([]httpwire.Question, len(batch))}
	for i := range batch {
		asked := batch[i].query
		questions.Items[i] = httpwire.Question{Key: asked.Key, Epoch: asked.Epoch}
		q.MinEpoch = max(q.MinEpoch, asked.MinEpoch)
	}
	answers, err := fetchBinary[httpwire.Answers](ctx, c, n, httpwire.PathKeys, q, codec.Append(nil, &questions))
	if err == nil && len(answers.Items) != len(batch) {
		err = badProof(n, errors.New("the reply does not have one item for each key"))
	}
	for i, read := range batch {
		r := reply[httpwire.Answer]{from: n, err: err}
		switch {
		case err != nil:
		case answers.Items[i].Code == httpwire.TooLarge, answers.Items[i].Code == httpwire.NotHeld:
			// A reply of its own has room for the value, or names who holds the key.
			go c.sendRead(read.ctx, n, read)
			continue
		case answers.Items[i].Code != "":
			r.err = &Refusal{Node: n.url, Code: string(answers.Items[i].Code)}
		case read.query.Epoch.Set:
			r.answer = &httpwire.Answer{Head: httpwire.Head{Epoch: read.query.Epoch.N}, Proof: answers.Items[i].Proof}
		default:
			r.answer = &httpwire.Answer{Head: answers.Head, Proof: answers.Items[i].Proof}
		}
		read.deliver(r)
	}
}
