package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/shardroot/shardroot/internal/client/asking"
	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/client/routing"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/verify"
)

// A ReadOption changes where or when a read looks. Without any, it looks at the
// latest epoch, on whichever node answers.
type ReadOption func(*read)

// AtEpoch reads exactly this epoch, under its signed root.
func AtEpoch(epoch uint64) ReadOption {
	return func(r *read) { r.name(epoch, r.root) }
}

// AtRoot reads an epoch under a root that the caller trusts, and consults no
// signature.
func AtRoot(epoch uint64, root verify.Root) ReadOption {
	return func(r *read) { r.name(epoch, &root) }
}

// MinEpoch requires the latest epoch to be at least this one, such as one that
// another client was acknowledged with. If a hand-over has undone that, a read of records fails with ErrLost.
func MinEpoch(epoch uint64) ReadOption {
	return func(r *read) { r.raiseFloor(epoch); r.builtOn = max(r.builtOn, epoch) }
}

// FromNode asks one node's own replica, once, and nobody else. GetMany repeats only
// what its own requests may have kept the node from answering.
func FromNode(url string) ReadOption {
	return func(r *read) { r.nodeURL = &url }
}

// Unchecked skips the pairing check, which is most of a read's cost, so the
// node can claim anything. It is for load generators, which check a sample of
// the proofs afterwards with Client.Verifier.
func Unchecked() ReadOption {
	return func(r *read) { r.unchecked = true }
}

func ofWatch(r *read) { r.ofWatch = true }

// firstRepliesOnly makes GetMany leave out the keys that did not fit in a node's reply. Its Parts name the others.
func firstRepliesOnly(r *read) { r.partial = true }

// A Basis says what an answer is proven against, and who sent it.
type Basis struct {
	Epoch  uint64
	Root   verify.Root
	Signed *verify.SignedRoot // nil with AtRoot; shared, and not to be changed
	Node   string             // its URL
}

func (b *Basis) signedBytes() []byte {
	if b.Signed == nil {
		return nil
	}
	return b.Signed.Bytes()
}

// A read is the options of one call, and the checks that follow from them.
type read struct {
	client *Client
	began  time.Duration

	epoch     httpwire.Optional
	root      *verify.Root
	minEpoch  uint64
	builtOn   uint64 // the epoch whose writes the caller counts on
	nodeURL   *string
	only      *remote.Node
	unchecked bool
	anyAge    bool
	ofWatch   bool
	partial   bool
	// These are for versions.
	withVersions bool
	withUnlisted bool
	onSegment    func(*Segment)
	// conflicting says that two options name different epochs or roots.
	conflicting bool
	// patience is own, unless the read is a step of a larger call.
	patience *asking.Patience
	own      asking.Patience
}

func (r *read) name(epoch uint64, root *verify.Root) {
	r.conflicting = r.conflicting || r.epoch.Set && r.epoch.N != epoch || r.root != nil && *r.root != *root
	r.epoch, r.root = httpwire.Some(epoch), root
}

func (c *Client) newRead(options []ReadOption) (*read, error) {
	r := &read{client: c, began: remote.Now()}
	r.patience = &r.own
	for _, option := range options {
		option(r)
	}
	if r.conflicting || r.epoch.Set && r.epoch.N < r.minEpoch {
		return nil, errors.New("no epoch meets all of the read's options")
	}
	if r.ofWatch {
		r.builtOn = 0
	}
	if r.epoch.Set && r.root == nil && c.Key().IsLost(r.epoch.N) {
		return nil, errLost(r.epoch.N)
	} else if r.builtOn > 0 && c.Key().IsLost(r.builtOn) {
		return nil, errLost(r.builtOn)
	}
	if r.nodeURL == nil {
		return r, nil
	}
	var err error
	r.only, err = c.asker.Directory.Named(*r.nodeURL)
	return r, err
}

// beginRead is newRead for a question that the shard map routes.
func (c *Client) beginRead(ctx context.Context, options []ReadOption) (*read, error) {
	r, err := c.newRead(options)
	if err != nil {
		return nil, err
	}
	return r, r.ready(ctx)
}

func (r *read) isReady() bool { return r.only != nil || r.client.isReady(!r.epoch.Set) }

// ready gets the map and the root that r needs.
func (r *read) ready(ctx context.Context) error {
	if r.isReady() {
		return nil
	}
	defer r.patience.SpendSince(remote.Now() - r.patience.Spent())
	return r.client.ready(ctx, !r.epoch.Set)
}

func (r *read) raiseFloor(epoch uint64) { r.minEpoch = max(r.minEpoch, epoch) }

// query returns the parameters that choose the epoch. Those for a named epoch
// say little about the client, so that HTTP caches can share the answer.
func (r *read) query() httpwire.Query {
	log := &r.client.log
	if r.epoch.Set {
		return httpwire.Query{Epoch: r.epoch, Signed: r.root == nil && log.get(r.epoch.N) == nil, Local: true}
	}
	r.raiseFloor(log.floor())
	have := log.have()
	return httpwire.Query{MinEpoch: r.minEpoch, Have: have, Signed: !have.Set, Local: true}
}

// basis checks that head names an epoch that r allows, and finds its root.
func (r *read) basis(ctx context.Context, n *remote.Node, head *httpwire.Head) (Basis, error) {
	at := Basis{Epoch: head.Epoch, Node: n.URL}
	switch {
	case r.epoch.Set && head.Epoch != r.epoch.N:
		return at, remote.BadProof(n, fmt.Errorf("it answered for epoch %d, not %d", head.Epoch, r.epoch.N))
	case !r.epoch.Set && r.client.checkCluster(head.Epoch) != nil:
		return at, fmt.Errorf("%s: %w", n.URL, r.client.checkCluster(head.Epoch))
	case !r.epoch.Set && head.Epoch < r.minEpoch:
		return at, fmt.Errorf("%w: %s answered for epoch %d, and epoch %d is known", ErrStale, n.URL, head.Epoch, r.minEpoch)
	case r.root != nil:
		at.Root = *r.root
		return at, nil
	case r.epoch.Set && !r.ofWatch:
		r.client.lookForHandover(ctx, n)
	}
	s, err := r.client.rootOf(ctx, n, head)
	if err != nil {
		return at, err
	} else if !r.epoch.Set && n.IsFront() {
		r.client.lookout.note()
	}
	if verify.LogOf(r.builtOn) < verify.LogOf(s.Epoch) && r.client.Key().IsLost(r.builtOn) {
		return at, fmt.Errorf("%w: %w", ErrStale, errLost(r.builtOn))
	}
	if limit := r.client.options.MaxRootAge; !r.epoch.Set && !r.anyAge && limit >= 0 {
		if err := r.client.log.checkAge(s.Time, limit); err != nil {
			return at, fmt.Errorf("%w: the latest on %s, of epoch %d, %w", ErrStale, n.URL, s.Epoch, err)
		}
	}
	if r.only == nil {
		if !r.epoch.Set && !r.anyAge && r.isCutOff(ctx, n, s) {
			return at, fmt.Errorf("%w: %s answered for epoch %d, and others are well past it", ErrStale, n.URL, s.Epoch)
		}
		r.client.router.SawMapVersion(n, head.MapVersion)
	}
	at.Root, at.Signed = s.Root, s
	return at, nil
}

// newAsk returns the ask that sends q to path on behalf of r.
func newAsk[T any, P remote.Walker[T]](r *read, p *asking.Pace, path string, q *httpwire.Query, from source, accept func(context.Context, *remote.Node, *T) error) asking.Ask[T] {
	known := r.client.log.signed.Load()
	return asking.Ask[T]{
		Pace: p, Nodes: from.nodes, Subject: from.subject, Only: r.only, Accept: accept,
		Fetch: func(ctx context.Context, n *remote.Node) (*T, error) {
			return remote.FetchShared[T, P](ctx, n, path, *q)
		},
		// Behind a front, all attempts of a round may reach one node that is cut off.
		Sealed:    max(q.Epoch.N, q.MinEpoch) <= known || r.client.asker.BehindFront(),
		Blameless: r.root != nil, OfShard: true, OfWatch: r.ofWatch, Patience: r.patience,
	}
}

// An Answer is a key's record, or its absence, with the proof.
type Answer struct {
	verify.Answer
	Basis
	Key   []byte
	Proof []byte // includes the value
}

// Receipt returns what shows a to anyone who has the registry key.
func (a *Answer) Receipt() *verify.Receipt {
	return &verify.Receipt{SignedRoot: a.signedBytes(), Key: a.Key, Proofs: [][]byte{a.Proof}}
}

// Get proves key's record or its absence. An absence is no error: see
// Answer.Present.
func (c *Client) Get(ctx context.Context, key []byte, options ...ReadOption) (*Answer, error) {
	r, err := c.newKeyRead(key, options)
	if err != nil {
		return nil, err
	}
	return r.get(ctx, key)
}

func (r *read) get(ctx context.Context, key []byte) (*Answer, error) {
	c := r.client
	if !r.isReady() && !c.begun.Swap(true) {
		return r.getFirst(ctx, key)
	}
	if err := r.ready(ctx); err != nil {
		return nil, err
	}
	a, answer := r.keyAsk(key, r.batchable())
	return r.conclude(answer, a.Run(ctx, c.asker))
}

func (c *Client) newKeyRead(key []byte, options []ReadOption) (*read, error) {
	if len(key) == 0 || len(key) > MaxKeyBytes {
		return nil, fmt.Errorf("the key has %d bytes; keys have 1 to %d", len(key), MaxKeyBytes)
	}
	return c.newRead(options)
}

// StartGet is Get that returns at once, for callers with thousands of reads
// under way. It calls done once, from another goroutine, and done must not block.
// The key must not change until then. Any number may be started; all but a few thousand wait for their turn.
// When such reads follow each other closely, they
// wait up to 8 ms to share a request, or 12 if they name an epoch, which halves what they cost a node.
func (c *Client) StartGet(ctx context.Context, key []byte, done func(*Answer, error), options ...ReadOption) {
	r, err := c.newKeyRead(key, options)
	switch {
	case err != nil:
		go done(nil, err)
	case c.lifetime.Err() != nil || ctx.Err() != nil:
		go done(nil, cmp.Or(ctx.Err(), ErrClosed))
	case r.isReady():
		r.startGet(ctx, key, done)
	default:
		go func() {
			if err := r.ready(ctx); err != nil {
				done(nil, err)
				return
			}
			r.startGet(ctx, key, done)
		}()
	}
}

func (r *read) startGet(ctx context.Context, key []byte, done func(*Answer, error)) {
	c := r.client
	c.asker.Enter(ctx, r.subject(key), func(permit asking.Permit, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		a, answer := r.keyAsk(key, r.batchable())
		quick := func(reply *httpwire.Answer) bool { return r.unchecked && c.log.get(reply.Epoch) != nil }
		a.Launch(ctx, c.asker, permit, quick, func(err error) { done(r.conclude(answer, err)) })
	})
}

// batchable reports whether r may share a request. A read that may have to wait for
// its epoch would hold up a whole batch, and a front can cache no batch.
func (r *read) batchable() bool {
	return max(r.epoch.N, r.minEpoch) <= r.client.log.signed.Load() && !r.client.asker.BehindFront()
}

// subject returns what reads of key take turns by, or nil if the client has no map.
func (r *read) subject(key []byte) *asking.Subject {
	if t := r.client.router.Table(); t != nil {
		return t.Find(key).SubjectOf(key)
	}
	return nil
}

// keyAsk returns the ask for one key, and the answer that it fills in.
func (r *read) keyAsk(key []byte, batched bool) (asking.Ask[httpwire.Answer], *Answer) {
	c := r.client
	t := c.router.Table()
	divided, shared := false, false
	var route *routing.Route
	if t != nil {
		route = t.Find(key)
		// A cache that is late with an epoch answers the other reads from the one before.
		divided, batched = route.Divided(), batched && (r.epoch.Set || !route.AheadOfCache(key))
		shared = route.Shared()
	}
	r.raiseFloor(c.router.FloorOf(key))
	// The caller may reuse its key. It may change the answer's too, while a hedged request outlives the read.
	answer := &Answer{Key: bytes.Clone(key)}
	q := r.query()
	q.Key = bytes.Clone(key)
	a := newAsk(r, c.asker.KeyPace, httpwire.PathKey, &q, r.holders(key),
		func(ctx context.Context, n *remote.Node, reply *httpwire.Answer) (err error) {
			if answer.Basis, err = r.basis(ctx, n, &reply.Head); err != nil {
				return err
			}
			answer.Proof = reply.Proof
			if r.unchecked {
				answer.Answer, err = c.verifier.UncheckedKey(key, reply.Proof)
			} else {
				answer.Answer, err = c.verifier.CheckKey(answer.Root, key, reply.Proof)
			}
			if err != nil {
				return remote.BadProof(n, err)
			}
			return nil
		})
	if t != nil { // Its shard may get caches while it waits.
		a.Spares = func(n *remote.Node, kept time.Duration) bool {
			return c.router.Table().Find(q.Key).Spares(q.Key, n, kept)
		}
	}
	switch a.FirstIsCheapest = !shared; {
	case r.epoch.Set:
		a.Pace = c.asker.OldKeyPace
	case divided:
		// Each holder of a hot shard has only its own part of the keys ready, and little time to spare.
		a.Pace = c.asker.HotKeyPace
	}
	if batched {
		began := remote.Now()
		a.Start = func(ctx context.Context, n *remote.Node, patient bool, deliver func(remote.Reply[httpwire.Answer])) *remote.Ticket {
			asked := &q
			if route != nil && !shared && r.only == nil && remote.Now()-began < asking.MaxHedgeDelay && route.CanDoWithout(n) {
				asked = new(q)
				asked.Attempt = 1 // See httpwire.Query.IsHedge.
			}
			return c.batcher.Enqueue(n, remote.KeyRead{Ctx: ctx, Query: asked, Patient: patient, Insistent: r.only != nil, Shared: shared, Deliver: deliver})
		}
		if r.only == nil {
			a.Relief = func(from *remote.Node) *remote.Node { return c.router.Table().Find(q.Key).Relief(q.Key, r.epoch, from) }
		}
	}
	return a, answer
}

func (r *read) conclude(answer *Answer, err error) (*Answer, error) {
	if err != nil {
		return nil, err
	}
	r.witness(answer.Key, answer.Epoch, false)
	return answer, nil
}

// witness keeps later reads of key, or of its whole shard, from going back before
// epoch. An epoch that only the caller vouches for does not count.
func (r *read) witness(key []byte, epoch uint64, whole bool) {
	if !r.epoch.Set {
		r.client.log.arrivals.note(epoch)
	}
	if r.root == nil || epoch <= r.client.log.signed.Load() {
		if r.client.router.NoteRead(key, epoch, whole); !r.ofWatch {
			r.client.log.give(epoch)
		}
	}
}

// A source is the nodes that can answer a question, in each round, and what it waits its turn by.
type source struct {
	nodes   func(round int) []*remote.Node
	subject *asking.Subject
}

// holders returns the source of answers about key.
func (r *read) holders(key []byte) source {
	return source{func(round int) []*remote.Node { return r.client.router.Holders(key, r.epoch, round) }, r.subject(key)}
}

// nearNodes returns the source of answers that any node has.
func (r *read) nearNodes() source {
	return source{nodes: func(int) []*remote.Node { return r.client.router.NearNodes() }}
}
