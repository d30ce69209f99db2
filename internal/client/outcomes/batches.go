package outcomes

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/client/asking"
	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/verify"
)

// This file asks for the outcomes of many cases in few requests.

const (
	// A client has maxInquiries under way, each with up to maxInquiryBytes of keys and inquiryTimeout for all its nodes.
	maxInquiries    = 8
	maxInquiryBytes = 1 << 20
	inquiryTimeout  = 4 * time.Second
	// The first pass asks each node about all the shards for which it is the best. Each later one asks about what is left, shard by shard, starting at the next holder.
	maxPasses = 3
	// spareNodes are asked after a shard's holders. Any node can prove that a shard has decided nothing.
	spareNodes = 3
)

// An item is one key of a case.
type item[T any] struct {
	of  *Case[T]
	key int
}

func (i item[T]) request() verify.Request {
	r := i.of.Request
	r.Key = i.of.Keys[i.key]
	return r
}

// isOpen reports whether a proof of that epoch could add to what is known. The caller holds the inquirer's lock.
func (i item[T]) isOpen(epoch uint64) bool {
	v := i.of.Verdicts[i.key]
	return !i.of.givenUp && !v.Final() && (v.Outcome == verify.Unproven || v.Epoch < epoch)
}

// A batch is the items of one request.
type batch[T any] struct {
	holders []*remote.Node // of the first item
	items   []item[T]
	bytes   int
}

// inquire asks for cases, under a statement that is no older than date.
func (q *Inquirer[T]) inquire(ctx context.Context, cases []*Case[T], date Date) {
	defer q.conclude(cases, date)
	var items []item[T]
	for _, c := range cases {
		for key := range c.Keys {
			items = append(items, item[T]{c, key})
		}
	}
	for pass := 0; pass < maxPasses && len(items) > 0; pass++ {
		var requests sync.WaitGroup
		var mu sync.Mutex
		batches := q.divide(items, pass, date)
		items = nil
		for _, b := range batches {
			q.turns <- struct{}{}
			requests.Go(func() {
				defer func() { <-q.turns }()
				// If it fails, every node that might know has been asked, but only about the first item's shard.
				left := b.items
				if q.ask(ctx, b, date.Epoch) != nil {
					shard, _ := q.Holders(b.items[0].request().Key)
					left = slices.DeleteFunc(left, func(i item[T]) bool {
						other, _ := q.Holders(i.request().Key)
						return other == shard
					})
				}
				mu.Lock()
				defer mu.Unlock()
				items = append(items, left...)
			})
		}
		requests.Wait()
	}
}

// divide puts the items that are still open into batches.
func (q *Inquirer[T]) divide(items []item[T], pass int, date Date) (batches []*batch[T]) {
	q.mu.Lock()
	items = slices.DeleteFunc(items, func(i item[T]) bool { return !i.isOpen(date.Epoch) })
	q.mu.Unlock()
	type destination struct {
		node  *remote.Node
		shard uint32
	}
	filling := map[destination]*batch[T]{}
	for _, i := range items {
		key := i.request().Key
		shard, holders := q.Holders(key)
		to := destination{shard: shard}
		if pass == 0 && len(holders) > 0 && !q.Statements.Asker.BehindFront() {
			to = destination{node: holders[0]}
		}
		b := filling[to]
		if b == nil || len(b.items) == httpwire.MaxInquired || b.bytes >= maxInquiryBytes {
			turn := pass % max(1, len(holders))
			b = &batch[T]{holders: slices.Concat(holders[turn:], holders[:turn])}
			filling[to], batches = b, append(batches, b)
		}
		b.items, b.bytes = append(b.items, i), b.bytes+len(key)
	}
	return batches
}

// ask returns nil once a node has proven something of the batch's first item, at that epoch or later.
func (q *Inquirer[T]) ask(ctx context.Context, b *batch[T], epoch uint64) error {
	ctx, cancel := context.WithTimeout(ctx, inquiryTimeout)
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
			return remote.FetchBinary[httpwire.Proven](ctx, n, httpwire.PathOutcomes, httpwire.Query{MinEpoch: epoch, Local: true}, body)
		},
		Accept: func(_ context.Context, n *remote.Node, reply *httpwire.Proven) error {
			proof, err := q.Statements.Open(*reply)
			if err != nil {
				err = remote.BadProof(n, err)
				asker.CaughtLying(n, err)
				return err
			}
			if q.apply(proof, b.items, epoch) {
				return &remote.Refusal{Node: n.URL, Code: string(httpwire.FutureEpoch), Message: "its proof does not cover the write"}
			}
			return nil
		},
	}.Run(ctx, asker)
}

// apply adds what a proof shows of some items, and reports whether the first is still open.
func (q *Inquirer[T]) apply(proof *Proof, items []item[T], epoch uint64) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, i := range items {
		i.of.Verdicts[i.key] = i.of.Verdicts[i.key].Or(proof.Verdict(i.request()))
	}
	q.wake()
	return items[0].isOpen(epoch)
}
