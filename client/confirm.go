package client

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/shardroot/shardroot/internal/client/asking"
	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/verify"
)

// This file holds back a primary's decision until the sealers' signatures show that its epoch has
// come. Later reads must be no older, and one false epoch would otherwise fail them all.

// A decision is some writes that one node has decided, in epochs that were not known to be signed.
// writer.mu guards it.
type decision struct{ writes []*pending }

// unconfirmed reports whether p was decided in an epoch after signed.
func (p *pending) unconfirmed(signed uint64) bool { return p.decided() && p.last.epoch > signed }

// conclude settles writes that a node has answered, each once its epoch is known to be signed.
func (w *writer) conclude(answered []*pending, from []*remote.Node) {
	held, epoch, signed := new(decision), uint64(0), w.client.log.signed.Load()
	answered = slices.DeleteFunc(answered, func(p *pending) bool {
		if !p.unconfirmed(signed) {
			return false
		}
		held.writes, epoch = append(held.writes, p), max(epoch, p.last.epoch)
		return true
	})
	if len(held.writes) > 0 {
		w.mu.Lock()
		w.held[held] = true
		if slices.ContainsFunc(held.writes, w.abandoned) {
			w.sweepDue.Store(true) // The last sweep may have come too early for it.
			w.wakeToFlush()
		}
		w.mu.Unlock()
		go w.confirm(held, epoch, from)
	}
	w.settleInTurn(answered)
}

func (w *writer) settleInTurn(writes []*pending) {
	if len(writes) > 0 {
		w.settling <- struct{}{}
		w.settle(writes)
		<-w.settling
	}
}

// confirm settles a decision whose last epoch is that. A decision that no root bears out resolves nothing.
func (w *writer) confirm(held *decision, epoch uint64, from []*remote.Node) {
	err := w.client.seekSigned(epoch, from)
	w.mu.Lock()
	delete(w.held, held)
	w.mu.Unlock()
	signed := w.client.log.signed.Load()
	for _, p := range held.writes {
		if p.unconfirmed(signed) {
			p.last = verdict{reason: Unconfirmed, detail: fmt.Sprintf("the primary named epoch %d, and no node showed that it is signed: %v", p.last.epoch, err)}
		}
	}
	w.settleInTurn(held.writes)
}

// recallHeld takes the abandoned writes out of their decisions, and ends their attempts.
func (w *writer) recallHeld() (taken []*pending) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for held := range w.held {
		held.writes = slices.DeleteFunc(held.writes, func(p *pending) bool {
			if !w.abandoned(p) {
				return false
			}
			p.last, taken = verdict{reason: Canceled}, append(taken, p)
			return true
		})
	}
	return taken
}

// seekSigned returns nil once the sealers' signatures show that epoch has come, and waits for no witness.
// Callers share a search. One that was under way may have been for a false claim, made too early, so it gets a second.
func (c *Client) seekSigned(epoch uint64, first []*remote.Node) (err error) {
	for tries, led := 0, false; tries < 2 && !led && c.log.signed.Load() < epoch; tries++ {
		_, err, _ = c.log.seeking.Do(strconv.FormatUint(epoch, 10), func() (any, error) {
			led = true
			return nil, c.askSigned(c.lifetime, epoch, first, func(*verify.SignedRoot) bool { return true })
		})
	}
	return err
}

// askSigned asks for the latest root, until one of that epoch or later is signed and will do.
func (c *Client) askSigned(ctx context.Context, epoch uint64, first []*remote.Node, willDo func(*verify.SignedRoot) bool) error {
	return asking.Ask[httpwire.Answer]{
		Pace: c.asker.RootPace,
		Nodes: func(int) []*remote.Node {
			nodes := c.router.ManyNodes(first...)
			if !c.asker.BehindFront() {
				remote.SortByDistance(nodes, remote.Now()) // A root reaches a near node no later than a far one's word of it.
			}
			return nodes
		},
		Fetch: func(ctx context.Context, n *remote.Node) (*httpwire.Answer, error) {
			return remote.FetchBinary[httpwire.Answer](ctx, n, httpwire.PathRoot, httpwire.Query{MinEpoch: epoch, Signed: true, Local: true}, nil)
		},
		Accept: func(_ context.Context, n *remote.Node, answer *httpwire.Answer) error {
			s, _, err := c.log.checkSigned(answer.SignedRoot)
			if err != nil {
				return remote.BadProof(n, err)
			}
			if s.Checkpoint.Size <= epoch {
				return fmt.Errorf("%w: %s sent a root from before epoch %d", ErrStale, n.URL, epoch)
			}
			if !willDo(s) {
				return &remote.Refusal{Node: n.URL, Code: string(httpwire.FutureEpoch)} // It has no later one, which may be no fault.
			}
			c.log.datedAt.Store(int64(remote.Now()))
			return nil
		},
	}.Run(ctx, c.asker)
}
