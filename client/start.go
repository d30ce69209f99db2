package client

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardroot/shardroot/internal/client/asking"
	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/verify"
)

// This file gets a new client its first map and root, and its first answer in as few round trips as can be.

const (
	// If the map and the root have not come after earlyDelay, the first Get asks earlySeeds for its key meanwhile.
	earlyDelay = 10 * time.Millisecond
	earlySeeds = 3
)

func (c *Client) isReady(needRoot bool) bool {
	return c.hasMap() && (!needRoot || c.log.have().Set)
}

// hasMap reports whether the client has a map that is not of a cluster which has been handed over.
func (c *Client) hasMap() bool {
	t := c.router.Table()
	return t != nil && verify.LogOf(t.Version) >= c.log.number.Load()
}

// ready makes sure that the client has a shard map, and with needRoot a root.
func (c *Client) ready(ctx context.Context, needRoot bool) error {
	return c.start(ctx, needRoot, func() {})
}

// start is ready. If it has to wait for the map, it calls rooted once only that is missing.
func (c *Client) start(ctx context.Context, needRoot bool, rooted func()) error {
	if c.isReady(needRoot) {
		return nil
	}
	limited, cancel := context.WithTimeoutCause(ctx, c.options.ReadTimeout, asking.ErrOwnTimeout)
	defer cancel()
	if err := c.starting.Acquire(limited, 1); err != nil {
		return fmt.Errorf("wait for a seed node: %w", err)
	}
	defer c.starting.Release(1)
	var group errgroup.Group
	if !c.hasMap() {
		group.Go(func() error { return c.router.Load(limited, true) })
	}
	var err error
	if needRoot && !c.log.have().Set {
		err = c.firstRoot(limited)
	}
	if err == nil {
		rooted()
	}
	if err = cmp.Or(group.Wait(), err); err == nil && !c.hasMap() { // The root has shown a hand-over.
		err = c.router.Load(limited, true)
	}
	return err
}

// An earlyReply is a seed's reply about a key. It is checked as any other, once the client has a root.
type earlyReply struct {
	done   chan struct{}    // gives one value, so that a second round asks anew
	answer *httpwire.Answer // nil if it failed
}

// getFirst is Get for a client that has no map or no root. It asks the same nodes in the same order as any
// read, but may find their replies waiting. It does without the map, which may have megabytes, if a seed names the holders.
func (r *read) getFirst(ctx context.Context, key []byte) (*Answer, error) {
	c, began := r.client, remote.Now()
	rooted, started := make(chan struct{}), make(chan error, 1)
	go func(needRoot bool) { started <- c.start(ctx, needRoot, func() { close(rooted) }) }(!r.epoch.Set)
	beside, cancel := context.WithCancel(ctx)
	defer cancel()

	early := map[*remote.Node]*earlyReply{}
	var holders []*remote.Node
	named, late := make(chan []*remote.Node, earlySeeds+1), time.After(earlyDelay)
	for awaited := rooted; !r.isReady() && (awaited != nil || holders == nil && !c.asker.BehindFront()); {
		select {
		case err := <-started:
			if err != nil {
				return nil, err
			}
		case <-awaited:
			awaited = nil
		case holders = <-named:
		case <-late:
			if !r.askEarly(beside, key, early, named) {
				late = time.After(earlyDelay) // The root may wait long for witnesses.
			}
		}
	}
	r.patience.SpendSince(began - r.patience.Spent())
	a, answer := r.keyAsk(key, false)
	fetch, byMap, least := a.Fetch, a.Nodes, r.minEpoch
	a.Fetch = func(ctx context.Context, n *remote.Node) (*httpwire.Answer, error) {
		if e := early[n]; e != nil {
			if _, first := <-e.done; first && e.answer != nil && e.answer.Epoch >= least {
				return e.answer, nil
			}
		}
		return fetch(ctx, n)
	}
	a.Nodes = func(round int) []*remote.Node {
		if round > 0 || holders == nil || c.router.Table() != nil {
			return byMap(round)
		}
		remote.SortByDistance(holders, remote.Now())
		return holders
	}
	return r.conclude(answer, a.Run(ctx, c.asker))
}

// askEarly asks the best holder for key, or without a map a few seeds, unless early shows that it has.
// Each that does not hold the key sends named the nodes that do.
func (r *read) askEarly(ctx context.Context, key []byte, early map[*remote.Node]*earlyReply, named chan<- []*remote.Node) (mapped bool) {
	asker, q := r.client.asker, r.query()
	q.Key, mapped = bytes.Clone(key), r.client.router.Table() != nil || asker.BehindFront()
	var nodes []*remote.Node
	if mapped {
		nodes = r.holders(key).nodes(0)[:1]
	} else if len(early) == 0 {
		nodes = asker.SomeSeeds()
		remote.SortByDistance(nodes, remote.Now())
	}
	for _, n := range nodes[:min(len(nodes), earlySeeds)] {
		if early[n] != nil {
			continue
		}
		e := &earlyReply{done: make(chan struct{}, 1)}
		early[n] = e
		go func() {
			defer close(e.done)
			var err error
			e.answer, err = remote.FetchShared[httpwire.Answer](ctx, n, httpwire.PathKey, q)
			if holders := asker.Directory.Referrals(err); len(holders) > 0 && remote.CodeOf(err) == httpwire.NotHeld {
				named <- holders
			}
			e.done <- struct{}{}
		}()
	}
	return mapped
}
