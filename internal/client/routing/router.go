// Package routing keeps a client's shard map, and chooses which holders of a shard to ask.
package routing

import (
	"bytes"
	"sync"
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/client/asking"
	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// A Router keeps the table up to date.
type Router struct {
	asker   *asking.Asker
	signed  func() uint64
	check   func(version uint64) error
	changed func()

	current atomic.Pointer[Table] // nil until the first load
	// highest is the greatest floor of any shard.
	highest atomic.Uint64
	// swap is held for writing to replace the table, and for reading to raise a
	// floor, so that no floor is raised on a shard that has just been split.
	swap  sync.RWMutex
	byKey *keyFloors // nil until a shard is cached

	// Asking a shard's backups has a turn of its own. A primary that is cut off may keep
	// telling of a map that it cannot give, and would take every turn.
	changes, failover                   refresher
	doubtedSince, doubtedAt, reloadedAt atomic.Int64
}

// A refresher fetches the map once at a time.
type refresher struct {
	busy    atomic.Bool
	endedAt atomic.Int64
}

// Start gives the router its asker, before any other call. signed returns the newest epoch that is
// known to be signed, check refuses the map of a cluster that has been handed over, and changed is called after each new table.
func (r *Router) Start(k *asking.Asker, signed func() uint64, check func(version uint64) error, changed func()) {
	r.asker, r.signed, r.check, r.changed = k, signed, check, changed
}

// Table returns the current table, or nil until the first has been loaded.
func (r *Router) Table() *Table { return r.current.Load() }

// Source returns the node that sent t.
func (t *Table) Source() *remote.Node { return t.source }

// install makes changes to base the current table. A nil base stands for the
// empty table, and then the result replaces even a higher version.
func (r *Router) install(base *Table, changes *wire.Map, from *remote.Node, d *remote.Directory, epoch uint64) error {
	if base != nil && changes.Version <= base.Version {
		return nil
	}
	t, err := buildTable(base, changes, d)
	if err != nil {
		return err
	}
	r.swap.Lock()
	defer r.swap.Unlock()
	old := r.current.Load()
	if base != nil && old != base {
		return nil
	}
	if t.source = from; old != nil && old.source != nil && t.Version < old.Version {
		old.source.NoteMisleading()
	}
	at := 0 // in the old table
	for i := range t.Routes {
		route := &t.Routes[i]
		was := route
		if old != nil {
			for at+1 < len(old.Routes) && bytes.Compare(old.Routes[at+1].Lo, route.Lo) <= 0 {
				at++
			}
			was = &old.Routes[at]
			if route.succeed(was, epoch); bytes.Equal(was.Lo, route.Lo) && bytes.Equal(was.Hi, route.Hi) {
				route.History = was.History
			}
		}
		if route.History == nil {
			route.History = new(History)
			if was.cached && was != route && bytes.Equal(page.MinBound(was.Hi, route.Hi), route.Hi) {
				route.inherit(was)
			} else {
				route.floor.all.Store(r.highest.Load())
			}
		}
		route.floor.tellKeysApart(r.keyFloorsOf(route))
	}
	r.current.Store(t)
	return nil
}

// keyFloorsOf returns nil unless a route is cached. The caller holds swap for writing.
func (r *Router) keyFloorsOf(route *Route) *keyFloors {
	if !route.cached {
		return nil
	}
	if r.byKey == nil {
		r.byKey = new(keyFloors)
	}
	return r.byKey
}

// Freeze gives the router a table, and keeps it from refreshing that. It is for tests that have no nodes.
func (r *Router) Freeze(t *Table) {
	r.current.Store(t)
	r.changes.busy.Store(true)
	r.failover.busy.Store(true)
}
