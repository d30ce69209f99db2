package keyshare

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

const (
	// fanOut is how many of a shard's holders ask the same one for its slice first.
	// A hot shard gains dozens at once.
	fanOut = 8
	// avoidFor is how long a peer that failed is asked last.
	avoidFor = 10 * time.Second
	// When no peer supplies something, or a sealer is busy, nothing is asked for
	// a time. It doubles between these, and is spread so that a crowd falls out of step.
	minBackoff = 100 * time.Millisecond
	maxBackoff = 4 * time.Second
	// waitLogInterval is how often a process says that it still waits for the key.
	waitLogInterval = 10 * time.Second
)

// A Call sends a request to a peer and waits for its reply.
type Call func(to wire.Peer, request wire.Message) (wire.Message, error)

// A Fetcher chooses whom to ask for parts of the key, and when. It is safe for
// concurrent use.
type Fetcher struct {
	self wire.Peer
	call Call
	log  *slog.Logger

	mu       sync.Mutex
	sealers  []wire.PeerInfo // this process too, if it is one
	notice   *wire.Notice    // the newest, which names the holders of this node's shards
	failedAt map[wire.Peer]time.Time

	backoff   time.Duration
	notBefore time.Time
	failure   error // that began the back-off
}

// NewFetcher returns a Fetcher that knows no peers.
func NewFetcher(self wire.Peer, call Call, log *slog.Logger) *Fetcher {
	return &Fetcher{self: self, call: call, log: log, notice: &wire.Notice{}, failedAt: map[wire.Peer]time.Time{}}
}

// Learn takes the sealers from a list of peers.
func (f *Fetcher) Learn(peers []wire.PeerInfo) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, p := range peers {
		if p.ID.IsSealer() {
			f.sealers = append(slices.DeleteFunc(f.sealers, func(old wire.PeerInfo) bool { return old.ID == p.ID }), p)
		}
	}
}

func (f *Fetcher) custodians(shard uint32) []wire.Peer {
	f.mu.Lock()
	defer f.mu.Unlock()
	return Custodians(f.sealers, shard)
}

func (f *Fetcher) keeps(shard uint32) bool { return slices.Contains(f.custodians(shard), f.self) }

// inTurn returns the other sealers among custodians, starting from one that depends on this
// process so that they share the work, and then the rest, which may have what they need not.
func (f *Fetcher) inTurn(custodians []wire.Peer) []wire.Peer {
	f.mu.Lock()
	defer f.mu.Unlock()
	first := f.self.Number() % max(len(custodians), 1)
	order := slices.Concat(custodians[first:], custodians[:first])
	for _, p := range f.sealers {
		if !slices.Contains(order, p.ID) {
			order = append(order, p.ID)
		}
	}
	return slices.DeleteFunc(order, func(p wire.Peer) bool { return p == f.self })
}

// Notice takes a sealer's word on who holds this node's shards.
func (f *Fetcher) Notice(m *wire.Notice) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if m.Epoch >= f.notice.Epoch {
		f.notice = m
	}
}

// Manifest asks for the manifest's file until accept takes one or ctx ends.
func (f *Fetcher) Manifest(ctx context.Context, accept func(data []byte) error) error {
	return f.retry(ctx, "the opening key's manifest", func() error {
		return f.ask(f.inTurn(f.custodians(uint32(f.self.Number()))), &wire.ManifestRequest{Abridged: !f.self.IsSealer()}, accept)
	})
}

// Piece is a setup.Fetch. During a back-off it fails at once.
func (f *Fetcher) Piece(shard uint32, offset uint64) (piece []byte, err error) {
	before, after := f.around(shard)
	err = f.ask(slices.Concat(before, f.inTurn(f.custodians(shard)), after), &wire.SliceRequest{Shard: shard, Offset: offset}, func(data []byte) error {
		piece = data
		return nil
	})
	return piece, err
}

// around returns the other followers of one of this node's shards: those to ask
// before the sealers, and those to ask after.
func (f *Fetcher) around(shard uint32) (before, after []wire.Peer) {
	state := f.followed(shard)
	if state == nil {
		return nil, nil
	}
	peers := state.Followers()
	slices.SortFunc(peers, func(a, b wire.Peer) int { return cmp.Compare(rank(a, shard), rank(b, shard)) })
	self := slices.Index(peers, f.self)
	parent := max(0, self-1) / fanOut
	peers[0], peers[parent] = peers[parent], peers[0]
	return peers[:self], peers[self+1:]
}

// followed returns the state of a shard that this node follows, or nil.
func (f *Fetcher) followed(shard uint32) *wire.ShardState {
	f.mu.Lock()
	defer f.mu.Unlock()
	for i := range f.notice.Shards {
		if s := &f.notice.Shards[i].ShardState; s.Shard == shard && s.Follows(f.self) {
			return s
		}
	}
	return nil
}

// rank orders nodes differently for each shard, and alike in every process. A
// node fetches a slice only for those after it, so none can wait in a circle.
func rank(p wire.Peer, shard uint32) uint64 {
	const odd = 0x9e3779b97f4a7c15 // Each step is one-to-one, so no two nodes tie.
	x := (uint64(shard)<<32 | uint64(p)) * odd
	return (x ^ x>>32) * odd
}

// supplies reports whether this process fetches a slice that it lacks when the given peer asks for it.
func (f *Fetcher) supplies(to wire.Peer, shard uint32) bool {
	if to.IsSealer() || f.self.IsSealer() {
		return !to.IsSealer() && f.keeps(shard)
	}
	return f.followed(shard) != nil && rank(f.self, shard) < rank(to, shard)
}

// retry calls try until it succeeds or ctx ends.
func (f *Fetcher) retry(ctx context.Context, what string, try func() error) error {
	for logged := time.Now(); ctx.Err() == nil; {
		err := try()
		if err == nil {
			return nil
		}
		f.rest(ctx, what, err, &logged)
	}
	return ctx.Err()
}

// rest waits out the back-off after a failure, and reports whether ctx still lasts.
func (f *Fetcher) rest(ctx context.Context, what string, failure error, logged *time.Time) bool {
	if time.Since(*logged) > waitLogInterval {
		f.log.Warn("still waiting for "+what, "err", failure)
		*logged = time.Now()
	}
	left, _ := f.resting()
	return wait.For(ctx, max(left, minBackoff))
}

// resting returns how long the back-off still lasts, and why it began.
func (f *Fetcher) resting() (time.Duration, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return time.Until(f.notBefore), f.failure
}

// ask tries the peers in order until accept takes a reply. It stops at a busy sealer,
// since the others are likely to be as busy, and each would cost a handshake.
func (f *Fetcher) ask(peers []wire.Peer, request wire.Message, accept func(data []byte) error) error {
	if left, err := f.resting(); left > 0 {
		return err
	}
	err := errors.New("there is no peer to ask")
	sources := slices.Clone(peers)
	for _, source := range f.failedLast(peers) {
		var reply *wire.SliceReply
		if reply, err = wire.As[*wire.SliceReply](f.call(source, request)); err == nil {
			err = accept(reply.Data)
		}
		if err == nil || isBusy(err) {
			break
		}
		if hasCode(err, wire.NotHeld) {
			sources = slices.DeleteFunc(sources, func(p wire.Peer) bool { return p == source })
		}
		// A node that answers may only be a moment behind with its notice.
		if _, answered := errors.AsType[*wire.Failure](err); !answered || source.IsSealer() {
			f.mu.Lock()
			f.failedAt[source] = time.Now()
			f.mu.Unlock()
		}
	}
	// A sealer does not back off while others answer, since they may have its next slice.
	if err == nil || isBusy(err) || len(sources) == len(peers) || !f.self.IsSealer() {
		err = f.finish(err)
	}
	if err != nil {
		return &unsuppliedError{err, sources}
	}
	return nil
}

// An unsuppliedError ends a round of asking in which only sources did not say that they lack the thing.
type unsuppliedError struct {
	error
	sources []wire.Peer
}

func (e *unsuppliedError) Unwrap() error { return e.error }

// finish ends a back-off after a success, and begins a longer one after a failure.
func (f *Fetcher) finish(err error) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if err == nil {
		f.backoff = 0
		return nil
	}
	f.failure = fmt.Errorf("no peer supplied it; the last said: %w", err)
	if now := time.Now(); !now.Before(f.notBefore) {
		f.backoff = min(max(2*f.backoff, minBackoff), maxBackoff)
		f.notBefore = now.Add(f.backoff/2 + rand.N(f.backoff/2))
	}
	return f.failure
}

// failedLast moves the peers that failed lately to the end.
func (f *Fetcher) failedLast(peers []wire.Peer) []wire.Peer {
	f.mu.Lock()
	defer f.mu.Unlock()
	var good, failed []wire.Peer
	for _, p := range peers {
		if time.Since(f.failedAt[p]) < avoidFor {
			failed = append(failed, p)
		} else {
			delete(f.failedAt, p)
			good = append(good, p)
		}
	}
	return append(good, failed...)
}

func isBusy(err error) bool { return hasCode(err, wire.Busy) }

func hasCode(err error, code wire.FailureCode) bool {
	failure, ok := errors.AsType[*wire.Failure](err)
	return ok && failure.Code == code
}
