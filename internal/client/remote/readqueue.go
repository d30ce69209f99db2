package remote

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
)

const (
	// ShortQueue is how many reads may wait for a hot shard's holder in any case.
	ShortQueue = 96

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
	// once, the holders would have no time left to supply its caches, and what has been sent
	// cannot be moved to a cache. So a node gets minWindow requests for the latest epoch
	// or a hot shard at a time, and more only while replies take less than twice the quickest plus windowSlack.
	minWindow   = 3
	windowSlack = 50 * time.Millisecond
	// The quickest latency rises by quickestCreep with each reply, since paths change.
	quickestCreep = 10 * time.Microsecond

	// GatherDelay is how long a patient read waits for company, if it comes within twice that
	// of the last request, since a request costs a node more than the proof in it. If it has
	// then found some, but fewer than gatherReads, they wait as long again. They do not if replies
	// usually take over quickReply, as those of a node that reads its disk do.
	GatherDelay = 4 * time.Millisecond
	gatherReads = 16
	quickReply  = 5 * time.Millisecond
	// Each reply makes up one part in usualReplies of the usual latency.
	usualReplies = 16
	// That says nothing of a node that has had no request for loadMemory.
	loadMemory = 100 * time.Millisecond
	// Reads of named epochs are rarer. They wait up to namedGatherDelay, and leave
	// with the first gathering of other reads.
	namedGatherDelay = 3 * GatherDelay
	// A node that has refused a read for its load is passed over for overloadedRest, unless it names a time.
	overloadedRest = 50 * time.Millisecond
)

// A Batcher sends reads of single keys, together if several wait for one node.
type Batcher struct {
	// Unbatched gives each read a request of its own.
	Unbatched bool
	// Have returns the newest epoch whose root the client has.
	Have func() httpwire.Optional
}

// A readQueue holds the reads of single keys that wait for one node.
type readQueue struct {
	mu      sync.Mutex
	reads   []KeyRead
	senders int
	length  atomic.Int32 // of reads and senders together
	oldest  atomic.Int64 // when the first of reads came, or zero

	widened         int // the requests beyond minWindow that the node has earned
	excused         int // the replies that are still owed from before it last narrowed
	quickest, usual time.Duration

	gathering bool          // a sender is waiting for more reads
	sentAt    time.Duration // the last request
	requests  int           // on their way
	// awaitedSince is the later of the last reply and the oldest request that lacks one, or zero.
	awaitedSince atomic.Int64
}

// Refusing reports whether n has just refused a read for its load.
func (n *Node) Refusing(at time.Duration) bool { return n.Breaker.Resting(at) }

// NoteOverloaded notes that the node has refused a read for its load.
func (n *Node) NoteOverloaded(refusal error) {
	if !n.IsFront() { // The next request may reach another node.
		n.noteFull(Now())
		n.Breaker.Rest(refusal, cmp.Or(WaitOf(n, refusal), overloadedRest), Now())
	}
}

// SilentFor returns how long, beyond a round trip, n has owed a reply about the latest epoch and given none.
func (n *Node) SilentFor(at time.Duration) time.Duration {
	since := n.latestReads.awaitedSince.Load()
	if since == 0 {
		return 0
	}
	return max(0, at-time.Duration(max(since, n.heardAt.Load()))-n.RoundTrip())
}

// Wait returns how long n is keeping readers of the latest epoch waiting, by its silence or its queue.
func (n *Node) Wait(at time.Duration) time.Duration {
	if oldest := n.latestReads.oldest.Load(); oldest != 0 {
		return max(n.SilentFor(at), at-time.Duration(oldest))
	}
	return n.SilentFor(at)
}

// Load returns how much longer than a round trip n's replies are taking. One that is not being asked has none.
func (n *Node) Load(at time.Duration) time.Duration {
	load := n.SilentFor(at)
	for _, q := range [...]*readQueue{&n.latestReads, &n.namedReads} {
		q.mu.Lock()
		if at-q.sentAt < loadMemory {
			load = max(load, q.usual-n.RoundTrip())
		}
		q.mu.Unlock()
	}
	return load
}

// Delay is Wait and the node's distance together.
func (n *Node) Delay(at time.Duration) time.Duration {
	distance, _ := n.Distance(at)
	return distance + n.Wait(at)
}

// end notes the end of a request.
func (q *readQueue) end() {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.requests--; q.requests == 0 {
		q.awaitedSince.Store(0)
	} else {
		q.awaitedSince.Store(int64(Now()))
	}
}

// begin notes a request. The caller holds q.mu.
func (q *readQueue) begin() {
	if q.sentAt, q.requests = Now(), q.requests+1; q.requests == 1 {
		q.awaitedSince.Store(int64(q.sentAt))
	}
}

// window returns how many requests may be on their way when read is sent.
func (q *readQueue) window(read *KeyRead, most int) int {
	if read.Query.Epoch.Set && !read.Shared {
		return most
	}
	return min(minWindow+q.widened, most)
}

// observe adjusts the window to the latency of a request.
func (q *readQueue) observe(took time.Duration, most int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.quickest = min(took, cmp.Or(q.quickest, took)+quickestCreep)
	q.usual += (took - q.usual) / usualReplies
	q.excused--
	switch slow := took > 2*q.quickest+windowSlack; {
	case slow && q.excused < 0:
		// One stall makes all the requests on their way slow, and its backlog needs the window.
		q.widened, q.excused = q.widened/2, q.requests
	case !slow && len(q.reads) > 0 && q.senders >= minWindow+q.widened:
		q.widened = min(q.widened+1, most-minWindow)
	}
}

// A Ticket stands for a read in a queue. It is taken once: by the queue to send
// the read, or by the reader to withdraw it. A read that never waited has none.
type Ticket struct {
	taken  atomic.Bool
	leftAt atomic.Int64 // when the queue sent the read, or zero
}

// Depart is Take for the queue, which is about to send the read.
func (t *Ticket) Depart() bool {
	t.leftAt.Store(int64(Now()))
	return t.Take()
}

// Departure returns when the queue sent the read, or zero.
func (t *Ticket) Departure() time.Duration { return time.Duration(t.leftAt.Load()) }

// Open reports whether the read is still in its queue.
func (t *Ticket) Open() bool { return t != nil && !t.taken.Load() }

// Take reports whether the caller is the one who has taken the read from its queue.
func (t *Ticket) Take() bool { return t.Open() && !t.taken.Swap(true) }

// unlock ends a change of the queue.
func (q *readQueue) unlock() {
	q.length.Store(int32(len(q.reads) + q.senders))
	var oldest time.Duration
	if len(q.reads) > 0 {
		oldest = q.reads[0].queuedAt
	}
	q.oldest.Store(int64(oldest))
	q.mu.Unlock()
}

// A KeyRead is a read of one key, for a Batcher to send.
type KeyRead struct {
	Ctx     context.Context // The queue skips reads that nobody waits for any more.
	Query   *httpwire.Query
	Patient bool
	// Insistent says that no other node will do.
	Insistent bool
	// Shared says that its shard is hot.
	Shared   bool
	Deliver  func(Reply[httpwire.Answer])
	ticket   *Ticket
	queuedAt time.Duration
}

func (r *KeyRead) wanted() bool { return r.ticket.Open() && r.Ctx.Err() == nil }

// readLimits returns how many requests may be on their way to a node, and how many keys each may have.
func (b *Batcher) readLimits() (requests, keys int) {
	if b.Unbatched {
		return maxUnbatchedRequests, 1
	}
	return maxReadRequests, maxReadBatch
}

// Enqueue never blocks, and delivers at most one reply.
func (b *Batcher) Enqueue(n *Node, read KeyRead) *Ticket {
	q, delay := &n.latestReads, GatherDelay
	if read.Query.Epoch.Set {
		q, delay = &n.namedReads, namedGatherDelay
	}
	q.mu.Lock()
	defer q.unlock()
	most, keys := b.readLimits()
	switch gathers := read.Patient && keys > 1 && (q.gathering || q.sentAt != 0 && Now()-q.sentAt < 2*delay); {
	case q.senders >= q.window(&read, most):
	case !gathers:
		q.senders++
		q.begin()
		go b.sendReads(n, q, []KeyRead{read})
		return nil
	case !q.gathering:
		q.senders, q.gathering = q.senders+1, true
		time.AfterFunc(delay, func() { b.sendReads(n, q, n.gathered(q, most, keys)) })
	case len(q.reads)%keys == keys-1:
		q.senders++
		go func() { b.sendReads(n, q, q.take(most, keys)) }()
	}
	for len(q.reads) > 0 && !q.reads[0].wanted() {
		q.reads = q.reads[1:]
	}
	read.ticket, read.queuedAt = new(Ticket), Now()
	q.reads = append(q.reads, read)
	return read.ticket
}

// gathered ends the gathering in one of n's queues, and returns its batch.
func (n *Node) gathered(q *readQueue, requests, keys int) []KeyRead {
	q.mu.Lock()
	if q == &n.latestReads && len(q.reads) > 1 && len(q.reads) < gatherReads && q.usual <= quickReply {
		q.mu.Unlock()
		time.Sleep(GatherDelay)
		q.mu.Lock()
	}
	q.gathering = false
	q.mu.Unlock()
	batch := q.take(requests, keys)
	if q == &n.latestReads && len(batch) > 0 {
		batch = n.namedReads.lend(batch, keys)
	}
	return batch
}

// lend fills another queue's batch with the reads that are gathering in q.
func (q *readQueue) lend(batch []KeyRead, keys int) []KeyRead {
	q.mu.Lock()
	defer q.unlock()
	// Even with none to lend, the next read had better wait for the next such batch.
	if q.sentAt = Now(); q.gathering {
		batch = q.fill(batch, keys)
	}
	return batch
}

// fill moves reads from q to batch, until that has so many keys. The caller holds q.mu.
func (q *readQueue) fill(batch []KeyRead, keys int) []KeyRead {
	for ; len(q.reads) > 0 && len(batch) < keys; q.reads = q.reads[1:] {
		if read := &q.reads[0]; read.wanted() && read.ticket.Depart() {
			batch = append(batch, *read)
		}
	}
	return batch
}

// Take returns the next batch. When that is empty, the caller stops sending.
func (q *readQueue) take(requests, keys int) (batch []KeyRead) {
	q.mu.Lock()
	defer q.unlock()
	if len(q.reads) > 0 && q.senders > q.window(&q.reads[0], requests) || q.gathering && len(q.reads) < keys {
		q.senders--
		return nil
	}
	if batch = q.fill(nil, keys); len(batch) == 0 {
		q.reads = nil
		q.senders--
	} else {
		q.begin()
	}
	return batch
}

func (b *Batcher) sendReads(n *Node, q *readQueue, batch []KeyRead) {
	for requests, keys := b.readLimits(); len(batch) > 0; batch = q.take(requests, keys) {
		// The request outlives a read that another node answers first, so that
		// hedging does not cost a connection.
		ctx, began := context.Background(), Now()
		if turnsBack(n, batch, began) {
			q.end()
			continue
		}
		if len(batch) == 1 {
			b.sendRead(ctx, n, batch[0])
		} else {
			b.sendReadBatch(ctx, n, batch)
		}
		at := Now()
		if q.end(); q == &n.latestReads {
			n.stalls.note(at-began-n.RoundTrip(), at)
			n.machine.note(at - began)
		}
		q.observe(at-began, requests)
	}
}

// turnsBack reports whether it has ended reads unsent, since n has failed or refused others while they waited for it.
func turnsBack(n *Node, batch []KeyRead, at time.Duration) bool {
	if batch[0].ticket == nil || slices.ContainsFunc(batch, func(r KeyRead) bool { return r.Insistent }) || !n.Breaker.HoldsBack(batch[0].queuedAt, at) {
		return false
	}
	err := unsent{n.Breaker.Cause()}
	for _, read := range batch {
		read.Deliver(Reply[httpwire.Answer]{From: n, Err: err})
	}
	return true
}

func (b *Batcher) sendRead(ctx context.Context, n *Node, read KeyRead) {
	answer, err := FetchBinary[httpwire.Answer](ctx, n, httpwire.PathKey, *read.Query, nil)
	read.Deliver(Reply[httpwire.Answer]{n, answer, err})
}

func (b *Batcher) sendReadBatch(ctx context.Context, n *Node, batch []KeyRead) {
	// Reads of the latest epoch come first, and must not wait for the others.
	q := httpwire.Query{Local: true, Have: b.Have(), AtHand: batch[0].Query.Epoch.Set != batch[len(batch)-1].Query.Epoch.Set}
	questions := httpwire.Questions{Items: make([]httpwire.Question, len(batch))}
	for i := range batch {
		asked := batch[i].Query
		questions.Items[i] = httpwire.Question{Key: asked.Key, Epoch: asked.Epoch}
		q.MinEpoch = max(q.MinEpoch, asked.MinEpoch)
	}
	answers, err := FetchBinary[httpwire.Answers](ctx, n, httpwire.PathKeys, q, codec.Append(nil, &questions))
	if err == nil && len(answers.Items) != len(batch) {
		err = BadProof(n, errors.New("the reply does not have one item for each key"))
	}
	for i, read := range batch {
		r := Reply[httpwire.Answer]{From: n, Err: err}
		switch {
		case err != nil:
		case answers.Items[i].Code == httpwire.TooLarge, answers.Items[i].Code == httpwire.NotHeld:
			// A reply of its own has room for the value, time for an old epoch, or names who holds the key.
			go b.sendRead(read.Ctx, n, read)
			continue
		case answers.Items[i].Code != "":
			r.Err = &Refusal{Node: n.URL, Code: string(answers.Items[i].Code)}
		case read.Query.Epoch.Set:
			r.Answer = &httpwire.Answer{Head: httpwire.Head{Epoch: read.Query.Epoch.N}, Proof: answers.Items[i].Proof}
		default:
			r.Answer = &httpwire.Answer{Head: answers.Head, Proof: answers.Items[i].Proof}
		}
		read.Deliver(r)
	}
}

// Lags reports whether over so many times more reads wait for n than for the holder next to it.
func (n *Node) Lags(next *Node, times int32) bool {
	return n.Backlog() > times*next.Backlog()+ShortQueue
}

// Backlog returns how many reads of single keys wait for n, at any epoch.
func (n *Node) Backlog() int32 { return n.latestReads.length.Load() + n.namedReads.length.Load() }

// LatestBacklog returns how many reads of single keys wait for n at the latest epoch.
func (n *Node) LatestBacklog() int32 { return n.latestReads.length.Load() }
