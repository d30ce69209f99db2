package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/shardroot/shardroot/internal/client/asking"
	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/client/routing"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/verify"
)

const (
	// A request has at most partKeys keys. A node proves them on one core and the
	// client checks them on one, so several requests finish sooner than a large one.
	partKeys = 128
	// maxPartRequests is how many requests of one GetMany are under way at a time.
	maxPartRequests = 32
	// A call is large if it has more keys than one request, or once its proofs pass smallCallBytes. Only then do they renew its timeout.
	smallCallBytes = 64 << 10
)

// Many holds the answers for a list of keys, all under one root.
type Many struct {
	Basis   // its Node is empty, since many may have answered
	Keys    [][]byte
	Answers []verify.Answer // one for each key, in order
	Parts   []verify.Part   // the proofs, which include the values
}

// Receipt returns what shows all of m to anyone who has the registry key.
func (m *Many) Receipt() *verify.Receipt {
	return &verify.Receipt{SignedRoot: m.signedBytes(), Keys: m.Keys, Parts: m.Parts}
}

// GetMany proves the record or the absence of each of keys, at one epoch. It
// proves all of them or fails. There must be at least one, and they may repeat.
func (c *Client) GetMany(ctx context.Context, keys [][]byte, options ...ReadOption) (*Many, error) {
	if len(keys) == 0 {
		return nil, errors.New("there are no keys")
	}
	order := make([]int, len(keys))
	keys = slices.Clone(keys) // The caller may reuse them, and the receipt needs them as they are.
	for i, key := range keys {
		if err := verify.ValidateKey(key); err != nil {
			return nil, fmt.Errorf("key %d: %w", i, err)
		}
		order[i], keys[i] = i, bytes.Clone(key)
	}
	r, err := c.beginRead(ctx, options)
	if err != nil {
		return nil, err
	}
	g := &manyRead{read: r, Many: Many{Keys: keys, Answers: make([]verify.Answer, len(keys))}, turns: semaphore.NewWeighted(maxPartRequests)}
	if g.Basis, err = r.pin(ctx); err != nil {
		return nil, err
	}
	// Neighbours share a shard, and so most of their openings.
	slices.SortFunc(order, func(i, j int) int { return bytes.Compare(keys[i], keys[j]) })
	g.group, ctx = errgroup.WithContext(ctx)
	g.start(ctx, order)
	if err := g.group.Wait(); err != nil {
		return nil, err
	}
	for _, key := range keys {
		r.witness(key, g.Epoch, false)
	}
	return &g.Many, nil
}

// pin chooses one epoch that will do for any key, and makes r read exactly that.
func (r *read) pin(ctx context.Context) (Basis, error) {
	if r.root != nil {
		return Basis{Epoch: r.epoch.N, Root: *r.root}, nil
	}
	r.raiseFloor(r.client.router.HighestFloor())
	signed, err := r.signedRoot(ctx)
	if err != nil {
		return Basis{}, err
	}
	r.epoch = httpwire.Some(signed.Epoch)
	return Basis{Epoch: signed.Epoch, Root: signed.Root, Signed: signed}, nil
}

// A manyRead is one call of GetMany.
type manyRead struct {
	*read
	group *errgroup.Group
	turns *semaphore.Weighted
	// cuts is how often a request has been too large for the link.
	cuts       atomic.Uint64
	proofBytes atomic.Int64

	mu sync.Mutex // held to add a part
	Many
}

// start divides the keys at indexes among the nodes that are likely to answer.
func (g *manyRead) start(ctx context.Context, indexes []int) {
	byNode := map[*remote.Node][]int{}
	for _, i := range indexes {
		n := g.likelyHolder(g.Keys[i])
		byNode[n] = append(byNode[n], i)
	}
	most := g.mostKeys()
	for _, held := range byNode {
		requests := (len(held) + most - 1) / most
		for some := range slices.Chunk(held, (len(held)+requests-1)/requests) {
			g.group.Go(func() error { return g.prove(ctx, some, 1) })
		}
	}
}

// mostKeys returns how many keys a request may have.
func (g *manyRead) mostKeys() int {
	most := partKeys
	for range g.cuts.Load() {
		most = max(1, most/asking.Narrowing)
	}
	return most
}

// likelyHolder returns the node that will probably be asked about key, or nil.
func (r *read) likelyHolder(key []byte) *remote.Node {
	if r.only != nil || r.client.asker.BehindFront() {
		return r.only
	}
	return r.client.router.Table().Find(key).Likely()
}

// prove asks for the keys at indexes, once it has so many of the turns. Whoever answers may
// hold only some of them, and then the rest start again.
func (g *manyRead) prove(ctx context.Context, indexes []int, turns int64) error {
	if err := g.turns.Acquire(ctx, turns); err != nil {
		return err
	}
	defer g.turns.Release(turns)
	cuts := g.cuts.Load()
	if len(indexes) > g.mostKeys() {
		g.start(ctx, indexes)
		return nil
	}
	c, q := g.client, g.query()
	q.Shared = true
	keys := verify.Part{Indexes: indexes}.Of(g.Keys)
	body := codec.Append(nil, &httpwire.Keys{Keys: keys})
	var rest []int
	a := newAsk(g.read, c.asker.BulkPace, httpwire.PathKeys, &q, g.holders(keys[0]), func(_ context.Context, n *remote.Node, reply *httpwire.Parts) (err error) {
		if rest, err = g.add(indexes, keys, reply); err != nil {
			return remote.BadProof(n, err)
		}
		if len(g.Keys) > partKeys || g.proofBytes.Load() > smallCallBytes {
			g.patience.Renew()
		}
		return nil
	})
	a.Prepares = true
	a.Fetch = func(ctx context.Context, n *remote.Node) (*httpwire.Parts, error) {
		return remote.FetchBinary[httpwire.Parts](ctx, n, httpwire.PathKeys, q, body)
	}
	began := remote.Now() - g.patience.Spent()
	err := a.Run(ctx, c.asker)
	if err == nil && !g.partial {
		g.start(ctx, rest)
	}
	if remote.CodeOf(err) == httpwire.Overloaded && turns < maxPartRequests && len(indexes) < len(g.Keys) {
		// The load may be this call's own, so the request is put again with none beside it.
		if g.patience.SpendSince(began); g.patience.Spent() < c.options.ReadTimeout {
			g.group.Go(func() error { return g.prove(ctx, indexes, maxPartRequests) })
			return nil
		}
	}
	if errors.Is(err, asking.ErrChoked) && len(indexes) > 1 {
		routing.Raise(&g.cuts, cuts+1)
		g.start(ctx, indexes)
		return nil
	}
	return err
}

// add checks a reply about keys, which are those at indexes, and keeps it if all of
// it is good. It returns the indexes that the reply is not about.
func (g *manyRead) add(indexes []int, keys [][]byte, reply *httpwire.Parts) (rest []int, err error) {
	if !reply.Fits(len(keys)) {
		return nil, errors.New("the reply is about no key, or about one that was not asked for")
	}
	answers := make([][]verify.Answer, len(reply.Parts))
	for p, part := range reply.Parts {
		if g.unchecked {
			answers[p], err = g.client.verifier.UncheckedPart(part.Of(keys), part.Proof)
		} else {
			answers[p], err = g.client.verifier.CheckPart(g.Root, part.Of(keys), part.Proof)
		}
		if err != nil {
			return nil, err
		}
	}
	const proven = -1
	rest = slices.Clone(indexes)
	g.mu.Lock()
	defer g.mu.Unlock()
	for p, part := range reply.Parts {
		for j, i := range part.Indexes {
			part.Indexes[j], g.Answers[indexes[i]], rest[i] = indexes[i], answers[p][j], proven
		}
		g.Parts = append(g.Parts, part)
		g.proofBytes.Add(int64(len(part.Proof)))
	}
	return slices.DeleteFunc(rest, func(i int) bool { return i == proven }), nil
}
