package history

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/httpwire"
)

const (
	// maxRootSources is how many nodes are asked for each root.
	maxRootSources = 16
	// maxEpochLeap bounds the roots fetched because one node named a far epoch.
	maxEpochLeap = 10_000
	// auditWorkers is how many shards' pages are fetched at once.
	auditWorkers = 8
)

// A rootBook knows which epochs' roots the history needs: all that an answer
// names, and all from the first to the newest.
type rootBook struct {
	mu            sync.Mutex
	first, newest uint64
	fetched       map[uint64]bool
	missing       map[uint64]bool
}

func (b *rootBook) start(epoch uint64) {
	b.first, b.newest = epoch, epoch
	b.fetched, b.missing = map[uint64]bool{}, map[uint64]bool{epoch: true}
}

func (b *rootBook) need(epoch uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if epoch == 0 && b.first > 0 || b.fetched[epoch] || epoch > b.newest+maxEpochLeap {
		return
	}
	for b.missing[epoch] = true; b.newest < epoch; b.newest++ {
		b.missing[b.newest+1] = true
	}
}

// recent returns one of the last few epochs.
func (b *rootBook) recent(few uint64) uint64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.newest - rand.N(min(few, b.newest-b.first+1))
}

func (b *rootBook) latest() uint64 { return b.recent(1) }

// followRoots waits for the next root, and asks several nodes for it and for their latest.
func (r *Recorder) followRoots() {
	r.fetchMissingRoots(r.ctx)
	if root, err := r.patient.Root(r.ctx, client.MinEpoch(r.roots.latest()+1)); err == nil {
		r.roots.need(root.Epoch)
	}
}

// fetchMissingRoots reports whether it got them all.
func (r *Recorder) fetchMissingRoots(ctx context.Context) bool {
	b := &r.roots
	b.mu.Lock()
	missing := slices.Sorted(maps.Keys(b.missing))
	b.mu.Unlock()
	for _, epoch := range missing {
		root, err := r.patient.Root(ctx, client.AtEpoch(epoch))
		if err != nil {
			return false
		}
		r.log.add(Event{Root: &Root{Epoch: epoch, Signed: root.Bytes()}})
		b.mu.Lock()
		b.fetched[epoch] = true
		delete(b.missing, epoch)
		b.mu.Unlock()
		if r.ctx.Err() == nil {
			for _, node := range sample(r.layout.Load().Nodes, maxRootSources) {
				r.watching.Go(func() { r.askForRoots(node.URL, epoch) })
			}
		}
	}
	return true
}

// askForRoots records what one node holds to be the root before epoch, which it
// should have by now, and its latest, which may be on another side of a partition.
func (r *Recorder) askForRoots(node string, epoch uint64) {
	before := max(epoch, 1) - 1
	for _, query := range []httpwire.Query{{Epoch: httpwire.Some(before)}, {Have: httpwire.Some(before)}} {
		query.Signed = true
		var answer httpwire.Answer
		if r.ask(r.ctx, node, httpwire.PathRoot, query, nil, &answer) != nil {
			continue
		}
		root := &Root{Node: node, Epoch: answer.Epoch, Signed: answer.SignedRoot}
		if query.Epoch.Set {
			root.Epoch = before
		} else if answer.Epoch > before {
			root.OldSize = before + 1
			for _, hash := range answer.Consistency {
				root.Consistency = append(root.Consistency, hash[:])
			}
		}
		r.roots.need(root.Epoch)
		r.log.add(Event{Root: root})
	}
}

// audit records every shard's commitment, and the pages of at most the given number of shards.
func (r *Recorder) audit(ctx context.Context, shards int, when ...client.ReadOption) error {
	r.auditing.Lock()
	defer r.auditing.Unlock()
	var audit Audit
	err := r.patient.Commitments(ctx, func(basis client.Basis, all []client.Commitment) error {
		audit = Audit{Node: basis.Node, Epoch: basis.Epoch}
		for _, c := range all {
			audit.Shards = append(audit.Shards, Commitment{Shard: c.Number, Lo: c.Lo, Hi: c.Hi, Data: c.Data[:]})
		}
		return nil
	}, when...)
	if err != nil {
		return err
	}
	r.roots.need(audit.Epoch)
	r.log.add(Event{Audit: &audit})

	chosen := sample(audit.Shards, shards)
	errs := make([]error, auditWorkers)
	var workers sync.WaitGroup
	for worker := range auditWorkers {
		workers.Go(func() {
			for i := worker; i < len(chosen) && errs[worker] == nil; i += auditWorkers {
				errs[worker] = r.fetchPages(ctx, audit.Epoch, chosen[i].forClient())
			}
		})
	}
	workers.Wait()
	return errors.Join(errs...)
}

func (r *Recorder) fetchPages(ctx context.Context, epoch uint64, c client.Commitment) error {
	for start, first := c.Lo, true; first || len(start) > 0; first = false {
		piece, err := r.patient.Pages(ctx, epoch, c.Shard, start, true)
		if err != nil {
			return err
		}
		start = piece.Next
		r.log.add(Event{Pages: &Pages{Node: piece.Node, Shard: c.Number, First: first, Last: len(start) == 0, Pages: piece.Pages}})
	}
	return nil
}
