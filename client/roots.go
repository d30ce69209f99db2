package client

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/client/routing"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/verify"
)

const (
	maxCachedRoots = 1024
	// settleTime is how long after a new epoch is first seen that reads may
	// still be answered at the one before, by nodes that hear of it a little later.
	settleTime = 500 * time.Millisecond
	// followUpTimeout bounds asking a node for the root or the consistency proof
	// that its answer needs.
	followUpTimeout = 2 * time.Second
)

// A logTip is a checkpoint, and the signed root that shows it.
type logTip struct {
	verify.Checkpoint
	root *verify.SignedRoot
}

// A rootLog holds signed roots that are all shown to be in one log.
type rootLog struct {
	mu    sync.RWMutex
	key   *verify.RegistryKey
	tip   logTip // the longest seen
	roots map[uint64]*verify.SignedRoot

	newest            *verify.SignedRoot
	grewAt, settledAt time.Duration // of tip
	// awaited is the epoch of a first root that witnesses had yet to cosign. They have until awaitedUntil.
	awaited      uint64
	awaitedUntil time.Duration

	// signed is the newest epoch that the sealers are known to have signed, whether or not witnesses have.
	signed atomic.Uint64
	// shown is the newest epoch whose root the caller has asked for or given.
	shown atomic.Uint64
	// given is the newest epoch of anything that the caller has had. It was last told of a loss in the root log toldInLog.
	given, toldInLog atomic.Uint64
	// number is key.Log(), and source the node that sent the newest root.
	number atomic.Uint64
	source atomic.Pointer[remote.Node]
	// onLoss is Options.OnLoss. onHandover is called first, and for every hand-over.
	onLoss     func(Loss)
	onHandover func()
	arrivals   arrivals
}

func (l *rootLog) start(key *verify.RegistryKey, known []byte, witnesses policy) error {
	l.key, l.roots = key, map[uint64]*verify.SignedRoot{}
	if l.number.Store(key.Log()); known == nil {
		return nil
	}
	s, _, err := l.checkSigned(known)
	if err != nil {
		return err
	}
	l.follow(s.Successions)
	l.give(s.Checkpoint.Size - 1)
	if key = l.key; key.IsLost(s.Checkpoint.Size - 1) {
		return nil
	} else if l.add(s, key, logTip{}); witnesses.check(key, s) != nil {
		delete(l.roots, s.Epoch) // It still ties the client to its log.
	}
	return nil
}

// checkSigned returns a root if the sealers signed it, and the key that says who they are.
func (l *rootLog) checkSigned(data []byte) (*verify.SignedRoot, *verify.RegistryKey, error) {
	key, _ := l.trusted()
	s, err := rootChecks.check(key, data)
	if err == nil {
		routing.Raise(&l.signed, s.Checkpoint.Size-1)
	}
	return s, key, err
}

// holds reports whether h is known to be signed.
func (l *rootLog) holds(h verify.Header) bool {
	s := l.get(h.Epoch)
	return s != nil && s.Root == h.Root
}

func (l *rootLog) get(epoch uint64) *verify.SignedRoot {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.roots[epoch]
}

func (l *rootLog) have() httpwire.Optional {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if l.newest == nil {
		return httpwire.Optional{}
	}
	return httpwire.Some(l.newest.Epoch)
}

func (l *rootLog) trusted() (*verify.RegistryKey, logTip) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.key, l.tip
}

// add keeps s, which has passed under key and is consistent with linked. It reports false if either has
// moved since, so that s might be from retired sealers, or extend linked in another way.
func (l *rootLog) add(s *verify.SignedRoot, key *verify.RegistryKey, linked logTip) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	grows := s.Checkpoint.Size > linked.Size
	if l.key != key || grows && l.tip != linked {
		return false
	}
	if grows {
		if l.tip, l.grewAt = (logTip{s.Checkpoint, s}), remote.Now(); linked.Size > 0 {
			l.settledAt = l.grewAt + settleTime
		}
	}
	if key, err := l.key.Follow(s.Successions); err == nil {
		l.key = key
	}
	routing.Raise(&l.signed, s.Checkpoint.Size-1)
	if l.newest == nil || s.Epoch > l.newest.Epoch {
		l.newest = s
	}
	if len(l.roots) >= maxCachedRoots {
		for epoch := range l.roots {
			if epoch+maxCachedRoots/2 < l.newest.Epoch {
				delete(l.roots, epoch)
			}
		}
	}
	l.roots[s.Epoch] = s
	return true
}

// rootOf returns the signed root of head's epoch. A new one must pass the sealers, the
// witnesses and the log that the client follows; n supplies whatever head lacks for that.
func (c *Client) rootOf(ctx context.Context, n *remote.Node, head *httpwire.Head) (*verify.SignedRoot, error) {
	if s := c.log.get(head.Epoch); s != nil {
		return s, nil
	}
	signed := head.SignedRoot
	if len(signed) == 0 {
		answer, err := followUp[httpwire.Answer](ctx, n, httpwire.PathRoot, httpwire.Query{Epoch: httpwire.Some(head.Epoch), Signed: true})
		if err != nil {
			return nil, err
		}
		signed = answer.SignedRoot
	}
	s, key, err := c.log.checkSigned(signed)
	if err != nil {
		return nil, remote.BadProof(n, err)
	}
	if s.Epoch != head.Epoch {
		return nil, remote.BadProof(n, fmt.Errorf("it sent the root of epoch %d for epoch %d", s.Epoch, head.Epoch))
	}
	if s, err = c.witnessed(ctx, n, key, s); err != nil {
		return nil, err
	}
	// A hand-over says which of the client's roots the new log must have, so it is followed before they are compared.
	if len(s.Successions) > 0 && verify.LogOf(s.Successions[len(s.Successions)-1].Epoch) > key.Log() {
		c.log.follow(s.Successions)
	}
	for {
		current, tip := c.log.trusted()
		if current != key {
			if s, key, err = c.log.checkSigned(s.Bytes()); err != nil {
				return nil, remote.BadProof(n, err)
			}
		}
		if key.IsLost(s.Checkpoint.Size - 1) {
			return nil, fmt.Errorf("%w: the root on %s was %w", ErrStale, n.URL, ErrLost)
		}
		if err := c.link(ctx, n, tip, s, head.Consistency); err != nil {
			return nil, err
		}
		if c.log.add(s, key, tip) {
			c.log.source.Store(n)
			return s, nil
		}
	}
}

// link shows that the log of s extends that of tip or the other way round, by the offered proof
// if it fits, and otherwise by one from n.
func (c *Client) link(ctx context.Context, n *remote.Node, tip logTip, s *verify.SignedRoot, offered []tlog.Hash) error {
	a, b := tip.Checkpoint, s.Checkpoint
	if a.Size > b.Size {
		a, b = b, a
	}
	if a.Size == 0 || a == b || verify.CheckConsistency(a, b, offered) == nil {
		return nil
	}
	if a.Size == b.Size {
		return remote.BadProof(n, &ForkError{Size: a.Size, SignedRoots: [2][]byte{tip.root.Bytes(), s.Bytes()}})
	}
	return c.checkGrowth(ctx, n, a.Size, b.Size, func(proof []tlog.Hash) error { return verify.CheckConsistency(a, b, proof) })
}

// checkGrowth has check test a consistency proof that ties n's answer to the client's log. If n gives
// none, others are asked: it may be cut off from the newer checkpoint, and be the only one with the answer.
func (c *Client) checkGrowth(ctx context.Context, n *remote.Node, oldSize, newSize uint64, check func([]tlog.Hash) error) error {
	q := httpwire.Query{OldSize: oldSize, NewSize: newSize}
	reply, err := followUp[httpwire.Consistency](ctx, n, httpwire.PathConsistency, q)
	if err == nil {
		if err := check(reply.Proof); err != nil {
			return remote.BadProof(n, err)
		}
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, followUpTimeout)
	defer cancel()
	others := slices.DeleteFunc(c.router.AnyNodes(), func(other *remote.Node) bool { return other == n })
	remote.PutLast(others, (*remote.Node).Away)
	for i := 0; i < len(others) && ctx.Err() == nil; i++ {
		if reply, failed := followUp[httpwire.Consistency](ctx, others[i], httpwire.PathConsistency, q); failed == nil && check(reply.Proof) == nil {
			return nil
		}
	}
	return err
}

// followUp asks n for what its answer lacked. The time limit is on each request,
// and not on the whole check of a root, which may rightly wait longer for witnesses.
func followUp[T any, P remote.Walker[T]](ctx context.Context, n *remote.Node, path string, q httpwire.Query) (*T, error) {
	ctx, cancel := context.WithTimeout(ctx, followUpTimeout)
	defer cancel()
	return remote.FetchBinary[T, P](ctx, n, path, q, nil)
}

// Root returns the latest signed root, or the one that AtEpoch names. With
// MinEpoch it waits a few seconds for that epoch, which is how to follow the
// roots as they come. No later read of the latest epoch is older than the result,
// which the caller must not change. So while the client's reads are being answered at the
// epoch before, the call waits in their place, for up to half a second.
func (c *Client) Root(ctx context.Context, options ...ReadOption) (*verify.SignedRoot, error) {
	s, err := c.root(ctx, options...)
	if err == nil {
		c.log.give(s.Epoch)
	}
	return s, err
}

// root is Root for the client's own use.
func (c *Client) root(ctx context.Context, options ...ReadOption) (*verify.SignedRoot, error) {
	r, err := c.newRead(append(slices.Clip(options), func(r *read) { r.builtOn = 0 }))
	if err != nil {
		return nil, err
	}
	held := r.root
	r.root = nil
	r.raiseFloor(c.router.HighestFloor())
	s, err := r.signedRoot(ctx)
	if err != nil {
		return nil, err
	}
	if held != nil && *held != s.Root {
		return nil, fmt.Errorf("%w: the sealers signed the root %v for epoch %d, not %v", ErrBadProof, s.Root, s.Epoch, *held)
	}
	if s.Epoch > c.log.floor() {
		c.log.arrivals.await(ctx, s.Epoch)
	}
	routing.Raise(&c.log.shown, s.Epoch)
	return s, nil
}

func (r *read) signedRoot(ctx context.Context) (*verify.SignedRoot, error) {
	c := r.client
	if s := c.log.get(r.epoch.N); r.epoch.Set && s != nil && r.only == nil {
		return s, nil
	}
	have := c.log.have()
	waits := r.minEpoch > max(have.N, c.log.signed.Load())
	r.raiseFloor(have.N)
	var at Basis
	a := newAsk(r, c.asker.RootPace, httpwire.PathRoot, new(r.query()), r.nearNodes(),
		func(ctx context.Context, n *remote.Node, answer *httpwire.Answer) (err error) {
			at, err = r.basis(ctx, n, &answer.Head)
			return err
		})
	if a.Prepares = true; waits {
		a.Pace, a.Blameless = c.asker.SlowPace, true
		// Whoever follows the roots should see those of many nodes.
		a.Nodes = func(int) []*remote.Node { return c.router.AnyNodes() }
	}
	err := a.Run(ctx, c.asker)
	return at.Signed, err
}

// firstRoot learns the latest root that some node has, however old it is.
func (c *Client) firstRoot(ctx context.Context) error {
	r := read{client: c, anyAge: true}
	fetch := r.signedRoot
	if c.witnessing.need > 0 {
		fetch = r.rootAheadOfWitnesses
	}
	_, err := fetch(ctx)
	return err
}
