package routing

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardroot/shardroot/internal/client/asking"
	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/net/retry"
)

// This file chooses whom to ask, and keeps the map up to date.

const (
	// A refresh that comes within freeRefreshGap of the last counts as a retry.
	minRefreshGap, freeRefreshGap = 50 * time.Millisecond, 250 * time.Millisecond
	// The gap between whole maps is one part in reloadShare of the time for which the map has been doubted, within these.
	minReloadGap, maxReloadGap, reloadShare = 3 * time.Second, 30 * time.Second, 4
	// spareNodes is how many nodes are asked when the map's choice will not do.
	spareNodes = 6
)

// AnyNodes returns first, then a few nodes of the map, then a few seeds.
func (r *Router) AnyNodes(first ...*remote.Node) []*remote.Node {
	if r.asker.BehindFront() {
		return slices.Clone(r.asker.Seeds[:remote.UsualAttempts])
	}
	nodes := slices.Clone(first)
	if t := r.current.Load(); t != nil && len(t.Nodes) > 0 {
		for range spareNodes {
			nodes = append(nodes, t.anyNode(len(nodes) < spareNodes/2))
		}
	}
	return append(nodes, r.asker.SomeSeeds()...)
}

// ManyNodes is AnyNodes for a question that writes wait for. Behind a front it tries
// more ways, since the nodes at the end of all the usual ones may be cut off.
func (r *Router) ManyNodes(first ...*remote.Node) []*remote.Node {
	if r.asker.BehindFront() {
		return slices.Clone(r.asker.Seeds)
	}
	return r.AnyNodes(first...)
}

// NearNodes is AnyNodes with the nearest first.
func (r *Router) NearNodes() []*remote.Node {
	nodes := r.AnyNodes()
	if !r.asker.BehindFront() {
		remote.SortByDistance(nodes, remote.Now())
	}
	return nodes
}

// nearSeed returns the seed to ask for the first map, if it finds one soon.
func (r *Router) nearSeed(ctx context.Context) []*remote.Node {
	if len(r.asker.Seeds) == 1 || r.asker.BehindFront() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, asking.MaxHedgeDelay)
	defer cancel()
	if n := remote.FirstToConnect(ctx, r.asker.SomeSeeds()); n != nil {
		return []*remote.Node{n}
	}
	return nil
}

// mapSources returns whom to ask for the map. One that is in doubt must not choose the sources of the next.
func (r *Router) mapSources(afresh bool, first []*remote.Node) []*remote.Node {
	if r.asker.BehindFront() {
		return r.ManyNodes()
	}
	var doubted *remote.Node
	if t := r.current.Load(); afresh && t != nil {
		doubted, first = t.source, r.asker.SomeSeeds()
	}
	nodes := r.AnyNodes(first...)
	remote.PutLast(nodes, func(n *remote.Node) bool { return n == doubted || n.Misleading() })
	return nodes
}

// Load brings the table up to date, from one of first if they answer.
// With afresh it starts again from nothing, in case a node has lied about the map.
func (r *Router) Load(ctx context.Context, afresh bool, first ...*remote.Node) error {
	base := r.current.Load()
	var q httpwire.Query
	var reached uint64
	if base != nil && afresh {
		// This may go back to a lower version, which a node that is cut off has too.
		base, reached = nil, r.signed()
	} else if base != nil {
		if q.Since = base.Version; r.asker.BehindFront() {
			reached = r.signed() // A node that is cut off would say that nothing has changed.
		}
	} else if len(first) == 0 {
		first = r.nearSeed(ctx)
	}
	return asking.Ask[httpwire.Map]{
		Pace: r.asker.MapPace, Background: true, Vital: true,
		Nodes: func(int) []*remote.Node { return r.mapSources(afresh, first) },
		Fetch: func(ctx context.Context, n *remote.Node) (*httpwire.Map, error) {
			return r.fetchMap(ctx, n, q, reached)
		},
		Accept: func(_ context.Context, n *remote.Node, m *httpwire.Map) error {
			if err := r.check(m.Version); err != nil {
				return fmt.Errorf("%s: %w", n.URL, err)
			} else if err := r.install(base, &m.Map, n, r.asker.Directory, r.signed()); err != nil {
				return fmt.Errorf("%s: %w", n.URL, err)
			}
			if r.current.Load() != base {
				r.changed()
			}
			return nil
		},
	}.Run(ctx, r.asker)
}

// fetchMap returns n's map, if n has reached an epoch. Its word for that is enough, since a liar could show true roots too.
func (r *Router) fetchMap(ctx context.Context, n *remote.Node, q httpwire.Query, reached uint64) (*httpwire.Map, error) {
	var check errgroup.Group
	var root *httpwire.Answer
	if reached > 0 {
		check.Go(func() (err error) {
			root, err = remote.FetchBinary[httpwire.Answer](ctx, n, httpwire.PathRoot, httpwire.Query{MinEpoch: reached}, nil)
			return err
		})
	}
	m, err := remote.FetchBinary[httpwire.Map](ctx, n, httpwire.PathMap, q, nil)
	if err != nil || reached == 0 || q.Since > 0 && m.Version > q.Since {
		return m, err
	}
	if err := check.Wait(); err != nil {
		return nil, err
	}
	// A front may pass the two requests to different nodes, so the root vouches only for the version that it names.
	if root.Epoch < reached || n.IsFront() && m.Version < root.MapVersion {
		return nil, fmt.Errorf("%s: %w: its shard map is from before epoch %d", n.URL, remote.ErrStale, reached)
	}
	return m, nil
}

// Refresh brings the table up to date in the background, unless that is being done, has just been, or is beyond the budget of retries.
func (r *Router) Refresh(first ...*remote.Node) { r.changes.start(r, first) }

func (f *refresher) start(r *Router, first []*remote.Node) {
	if remote.Now()-time.Duration(f.endedAt.Load()) < minRefreshGap || !f.busy.CompareAndSwap(false, true) {
		return
	}
	if at := remote.Now(); at-time.Duration(f.endedAt.Load()) < freeRefreshGap && !r.asker.Retries.Take(retry.Repeat, at) {
		f.busy.Store(false)
		return
	}
	go func() {
		defer f.busy.Store(false)
		_ = r.Load(r.asker.Lifetime, false, first...) // Whoever needs the map asks again.
		f.endedAt.Store(int64(remote.Now()))
	}()
}

// Doubt has a seed replace the whole table in the background, unless one has lately. It
// waits for no refresh, which the nodes of a false map could keep under way for ever.
func (r *Router) Doubt() {
	now := remote.Now()
	if last := r.doubtedAt.Swap(int64(now)); last == 0 || now-time.Duration(last) > minReloadGap {
		r.doubtedSince.Store(int64(now))
	}
	gap := min(max((now-time.Duration(r.doubtedSince.Load()))/reloadShare, minReloadGap), maxReloadGap)
	if at := r.reloadedAt.Load(); (at == 0 || now-time.Duration(at) > gap) && r.reloadedAt.CompareAndSwap(at, int64(now)) {
		go func() { _ = r.Load(r.asker.Lifetime, true) }() // Whoever still doubts the map asks again.
	}
}

// SawMapVersion refreshes the table if n knows a newer one.
func (r *Router) SawMapVersion(n *remote.Node, version uint64) {
	if t := r.current.Load(); t != nil && version > t.Version {
		r.Refresh(n)
	}
}

// AskBackups fetches the map from the holders of key other than its primary. They are the
// first to learn who succeeds it.
func (r *Router) AskBackups(key []byte) {
	holders := r.current.Load().Find(key).Holders
	others := slices.Clone(holders[min(1, len(holders)):])
	remote.Shuffle(others)
	r.failover.start(r, others)
}

// Holders returns the nodes to ask about key in a round. If a whole
// round fails, the map may be out of date, and other nodes can name the holders. While that is in vain they are spared, as half are seeds.
func (r *Router) Holders(key []byte, epoch httpwire.Optional, round int) []*remote.Node {
	t := r.current.Load()
	if t == nil || r.asker.BehindFront() {
		return r.AnyNodes()
	}
	route := t.Find(key)
	order := route.readOrder(key, epoch, r.asker.KeyPace)
	if r.wantStrips(route, key); round == 0 && len(order) > 0 {
		if !epoch.Set {
			return route.sparingMembers(order)
		}
		return order
	}
	if r.Refresh(); len(order) > 0 && r.asker.SearchedInVain() {
		return order
	} else if round > 1 {
		r.Doubt()
	}
	others := r.AnyNodes()
	return append(order, others[0], others[len(others)-1])
}
