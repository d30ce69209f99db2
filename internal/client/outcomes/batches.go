package outcomes

import (
	"context"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/client/asking"
	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/verify"
)

// This file asks for the outcomes of many cases in few requests. Items wait by the node that is to be asked, whenever they
// fell due, so a backlog makes requests larger and not more. See journal/full-recovery.md.

const (
	// A client has maxInquiries under way, one for each node, each with up to maxInquiryBytes of keys and inquiryTimeout for all its nodes.
	maxInquiries    = 32
	maxInquiryBytes = 1 << 20
	inquiryTimeout  = 4 * time.Second
	// What a request leaves open goes to the next holder. An item is put off after maxPasses requests that have proven nothing.
	maxPasses = 3
	// spareNodes are asked after a shard's holders. Any node can prove that a shard has decided nothing.
	spareNodes = 3
)

// An item is one key of a case.
type item[T any] struct {
	of  *Case[T]
	key int
	// It has been in so many requests, and so many of those have proven nothing.
	requests, passes int
}

func (i item[T]) request() verify.Request {
	r := i.of.Request
	r.Key = i.of.Keys[i.key]
	return r
}

// isOpen reports whether a proof as new as the case's date could add to what is known. The caller holds the inquirer's lock.
func (i item[T]) isOpen() bool {
	v := i.of.Verdicts[i.key]
	return !i.of.givenUp && !v.Final() && (v.Outcome == verify.Unproven || v.Epoch < i.of.asked.Epoch)
}

// A destination is a node, or behind a front a shard.
type destination struct {
	node  *remote.Node
	shard uint32
}

// holdersFor returns the shard of an item, and its holders from the one whose turn it is.
func (q *Inquirer[T]) holdersFor(i item[T]) (uint32, []*remote.Node) {
	shard, holders := q.Holders(i.of.Keys[i.key])
	turn := i.requests % max(1, len(holders))
	return shard, slices.Concat(holders[turn:], holders[:turn])
}

// enqueue has items asked for.
func (q *Inquirer[T]) enqueue(items []item[T]) {
	sorted, front := map[destination][]item[T]{}, q.Statements.Asker.BehindFront()
	for _, i := range items {
		shard, holders := q.holdersFor(i)
		to := destination{shard: shard}
		if len(holders) > 0 && !front {
			to = destination{node: holders[0]}
		}
		sorted[to] = append(sorted[to], i)
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	for to, items := range sorted {
		if _, served := q.waiting[to]; !served {
			go q.serve(to)
		}
		q.waiting[to] = append(q.waiting[to], items...)
	}
}

// serve asks a destination for as long as items wait for it.
func (q *Inquirer[T]) serve(to destination) {
	for more := true; more; {
		q.turns <- struct{}{}
		var b *batch[T]
		if b, more = q.take(to); len(b.items) > 0 {
			q.inquire(b)
		}
		<-q.turns
	}
}

// A batch is the items of one request.
type batch[T any] struct {
	holders []*remote.Node // of the first item
	items   []item[T]
	epoch   uint64 // the newest of their dates
}

// take returns the oldest open items that wait for a destination, or reports that there are none.
func (q *Inquirer[T]) take(to destination) (b *batch[T], some bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	b, waiting := new(batch[T]), q.waiting[to]
	for bytes := 0; len(waiting) > 0 && len(b.items) < httpwire.MaxInquired && bytes < maxInquiryBytes; waiting = waiting[1:] {
		if i := waiting[0]; i.isOpen() {
			b.items, b.epoch, bytes = append(b.items, i), max(b.epoch, i.of.asked.Epoch), bytes+len(i.of.Keys[i.key])
		} else {
			q.putOff(i)
		}
	}
	if q.waiting[to] = waiting; len(b.items) == 0 {
		delete(q.waiting, to)
	}
	return b, len(b.items) > 0
}

// inquire makes one request, and passes on what that leaves open.
func (q *Inquirer[T]) inquire(b *batch[T]) {
	var first uint32
	first, b.holders = q.holdersFor(b.items[0])
	// If it fails, every node that might know has been asked, but only about the first item's shard.
	failed, exhausted := q.ask(b) != nil, make([]bool, len(b.items))
	for at := 0; failed && at < len(b.items); at++ {
		shard, _ := q.Holders(b.items[at].request().Key)
		exhausted[at] = shard == first
	}
	var left []item[T]
	q.mu.Lock()
	inVain := !slices.ContainsFunc(b.items, func(i item[T]) bool { return !i.isOpen() })
	for at, i := range b.items {
		if i.requests++; inVain {
			i.passes++
		}
		if i.isOpen() && !exhausted[at] && i.passes < maxPasses {
			left = append(left, i)
		} else {
			q.putOff(i)
		}
	}
	q.mu.Unlock()
	q.enqueue(left)
}

// ask returns nil once a node has proven something of the batch's first item, as of its date or later.
func (q *Inquirer[T]) ask(b *batch[T]) error {
	ctx, cancel := context.WithTimeout(q.Statements.Asker.Lifetime, inquiryTimeout)
	defer cancel()
	inquiry := httpwire.Inquiry{Items: make([]httpwire.Inquired, len(b.items))}
	for at, i := range b.items {
		r := i.request()
		inquiry.Items[at] = httpwire.Inquired{Key: r.Key, IDEpoch: r.IDEpoch, Fingerprint: r.Fingerprint}
	}
	body, asker := codec.Append(nil, &inquiry), q.Statements.Asker
	return asking.Ask[httpwire.Proven]{
		Pace: asker.SlowPace, Blameless: true, Background: true,
		Nodes: func(int) []*remote.Node {
			nodes := q.Statements.AnyNodes(b.holders...)
			if asker.BehindFront() {
				return nodes
			}
			return nodes[:min(len(nodes), len(b.holders)+spareNodes)]
		},
		Fetch: func(ctx context.Context, n *remote.Node) (*httpwire.Proven, error) {
			return remote.FetchBinary[httpwire.Proven](ctx, n, httpwire.PathOutcomes, httpwire.Query{MinEpoch: b.epoch, Local: true}, body)
		},
		Accept: func(_ context.Context, n *remote.Node, reply *httpwire.Proven) error {
			proof, err := q.Statements.Open(*reply)
			if err != nil {
				err = remote.BadProof(n, err)
				asker.CaughtLying(n, err)
				return err
			}
			if q.apply(proof, b.items) {
				return &remote.Refusal{Node: n.URL, Code: string(httpwire.FutureEpoch), Message: "its proof does not cover the write"}
			}
			return nil
		},
	}.Run(ctx, asker)
}

// apply adds what a proof shows of some items, and reports whether the first is still open.
func (q *Inquirer[T]) apply(proof *Proof, items []item[T]) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, i := range items {
		i.of.Verdicts[i.key] = i.of.Verdicts[i.key].Or(proof.Verdict(i.request()))
	}
	q.wake()
	return items[0].isOpen()
}
