package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/codec"
	"github.com/shardroot/shardroot/internal/httpwire"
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
)

// A readQueue holds the reads of single keys that wait for one node.
type readQueue struct {
	mu      sync.Mutex
	reads   []keyRead
	senders int
	length  atomic.Int32 // of reads and senders together
}

// unlock ends a change of the queue.
func (q *readQueue) unlock() {
	q.length.Store(int32(len(q.reads) + q.senders))
	q.mu.Unlock()
}

type keyRead struct {
	ctx     context.Context // The queue skips reads that nobody waits for any more.
	query   *httpwire.Query
	deliver func(reply[httpwire.Answer])
}

// readLimits returns how many requests may be on their way to a node, and how many keys each may have.
func (c *Client) readLimits() (requests, keys int) {
	if c.options.UnbatchedReads {
		return maxUnbatchedRequests, 1
	}
	return maxReadRequests, maxReadBatch
}

// enqueueRead never blocks, and delivers at most one reply.
func (c *Client) enqueueRead(n *node, read keyRead) {
	q := &n.latestReads
	if read.query.Epoch.Set {
		q = &n.namedReads
	}
	q.mu.Lock()
	defer q.unlock()
	if most, _ := c.readLimits(); q.senders < most {
		q.senders++
		go c.sendReads(n, q, []keyRead{read})
		return
	}
	for len(q.reads) > 0 && q.reads[0].ctx.Err() != nil {
		q.reads = q.reads[1:]
	}
	q.reads = append(q.reads, read)
}

// take returns the next batch. When that is empty, the caller stops sending.
func (q *readQueue) take(most int) (batch []keyRead) {
	q.mu.Lock()
	defer q.unlock()
	for ; len(q.reads) > 0 && len(batch) < most; q.reads = q.reads[1:] {
		if q.reads[0].ctx.Err() == nil {
			batch = append(batch, q.reads[0])
		}
	}
	if len(batch) == 0 {
		q.reads = nil
		q.senders--
	}
	return batch
}

func (c *Client) sendReads(n *node, q *readQueue, batch []keyRead) {
	for _, most := c.readLimits(); len(batch) > 0; batch = q.take(most) {
		// The request outlives a read that another node answers first, so that
		// hedging does not cost a connection.
		ctx := context.Background()
		if len(batch) == 1 {
			c.sendRead(ctx, n, batch[0])
		} else {
			c.sendReadBatch(ctx, n, batch)
		}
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
