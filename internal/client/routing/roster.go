package routing

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/client/asking"
	"github.com/shardroot/shardroot/internal/client/remote"
)

// This file divides the reads of a shard that is hot, or has mirrors, among its nearest holders.

const (
	// A shard that this client reads hotReads times in hotWindow is hot, and
	// its keys are divided among its holders.
	hotReads  = 100
	hotWindow = 100 * time.Millisecond

	// rosterLife is how long a roster is used before it is drawn up again.
	rosterLife = 20 * time.Millisecond
	// Members are left to the shard's writes once each has sparingMirrors that are ready.
	sparingMirrors = 4

	// reach is how many holders, from a key's own on, may be given its reads. A holder
	// is quick only while it is asked about few pages.
	reach = 4
)

// A roster says which holders of a route share its reads. It never changes.
type roster struct {
	of      *Route
	until   int64
	serving []*remote.Node // in the map's order, so that all clients give each the same keys
	copying []*remote.Node
	members []*remote.Node // all of them, by distance
	far     []*remote.Node // the holders that are not among the nearest, by distance
	// shares divides the keys while only members serve. It is nil once mirrors do, and then each gets as many.
	shares *shares
	lagged int // see shares.follow
	// wide says that only mirrors serve. Each then has so few pages that it can ready its neighbour's too.
	wide bool
}

// strips returns in how many parts of equal load the keys are cut.
func (r *roster) strips() int {
	if r.shares != nil {
		return memberStrips
	}
	return len(r.serving)
}

// home returns which of the serving holders gets a strip.
func (r *roster) home(strip int) int {
	if r.shares != nil {
		return r.shares.home(strip)
	}
	return strip
}

// strays reports whether single reads may leave a serving holder that lags. A few stray reads have a holder
// ready all the pages that they touch, so each member would do that for the whole shard (journal/hot-shard.md).
func (r *roster) strays(home int, at int64) bool {
	return r.shares == nil || r.serving[home].SilentFor(time.Duration(at)) > asking.MaxHedgeDelay
}

// rosterAt returns the roster of a route that has holders.
func (r *Route) rosterAt(at int64) *roster {
	old := r.roster.Load()
	if old != nil && old.of == r && at < old.until {
		return old
	}
	fresh, members := &roster{of: r, until: at + int64(rosterLife)}, 0
	sorted := slices.Clone(r.Holders)
	fresh.far = sorted[r.nearestFirst(sorted, time.Duration(at)):]
	// Every near holder is needed here, so one slow handshake must not keep any of them out for good.
	if len(fresh.far) > 0 {
		fresh.far[rand.N(len(fresh.far))].Recheck(time.Duration(at))
	}
	for i, n := range r.Holders {
		switch {
		case n.Shunned(), slices.Contains(fresh.far, n):
		case r.copying(n):
			fresh.copying = append(fresh.copying, n)
		default:
			if fresh.serving = append(fresh.serving, n); i < r.members {
				members++
			}
		}
	}
	for _, n := range sorted {
		if slices.Contains(r.Holders[:r.members], n) {
			fresh.members = append(fresh.members, n)
		}
	}
	mirrors := fresh.serving[members:]
	if len(mirrors) >= sparingMirrors*r.members {
		fresh.serving, fresh.wide = mirrors, true
	}
	if len(fresh.serving) == 0 {
		fresh.serving = r.Holders[:max(1, r.members)]
	}
	if len(mirrors) == 0 {
		if fresh.shares = new(shares); old != nil && old.shares != nil && at-old.until < int64(time.Second) {
			*fresh.shares, fresh.lagged = *old.shares, old.lagged
		}
		if r.mirrored && len(fresh.copying) > 0 {
			fresh.lagged = 0 // The backups send the mirrors their copy, and cold reads would only hold that up.
		}
		fresh.lagged = fresh.shares.follow(fresh.serving, time.Duration(at), fresh.lagged)
	}
	r.roster.Store(fresh)
	return fresh
}

// countRead counts a read, and reports whether the shard is hot.
func (h *History) countRead(at int64) bool {
	if at > h.windowEnd.Load() {
		h.windowEnd.Store(at + int64(hotWindow))
		h.reads.Store(0)
	}
	if h.reads.Add(1) == hotReads {
		h.hotUntil.Store(at + int64(time.Second))
	}
	hot := at < h.hotUntil.Load()
	if !hot && h.spread.Load() != nil {
		h.spread.Store(nil)
	}
	return hot
}

// sharedOrder is readOrder for a shard that is hot or has mirrors.
func (r *Route) sharedOrder(key []byte, hot bool, at int64) []*remote.Node {
	roster := r.rosterAt(at)
	serving, strip := roster.serving, rand.N(roster.strips())
	if hot {
		strip = r.spreadOf().place(key, roster.strips())
	}
	home := roster.home(strip)
	order := make([]*remote.Node, 0, 1+reach+r.members)
	if len(roster.copying) > 0 {
		if n := roster.copying[rand.N(len(roster.copying))]; r.copying(n) && r.Reads.Readiness(n).MayAsk(at) {
			order = append(order, n)
		}
	}
	first, second := serving[home], serving[(home+1)%len(serving)]
	// Fixed shares would hold every holder to the pace of the slowest.
	if first.Lags(second, 2) && roster.strays(home, at) || roster.wide && slower(first, second, time.Duration(at)) || first.GivesWayTo(second) {
		first, second = second, first
	}
	// Members come early, since mirrors lack the epochs from before they came. An
	// ask passes over the nodes that a list repeats.
	order = append(append(order, first, second), roster.members...)
	for i := 2; i < min(reach, len(serving)); i++ {
		order = append(order, serving[(home+i)%len(serving)])
	}
	if n := r.sooner(first, roster.far, time.Duration(at)); n != nil && order[0] == first {
		return slices.Insert(order, 0, n)
	}
	return order
}

// Relief returns the holder for which a read of key should wait, if it is now in
// from's queue, or nil if the shard is not hot or that queue is short. The backlog
// that grew before the mirrors were ready thus reaches each as it has room.
func (r *Route) Relief(key []byte, from *remote.Node) *remote.Node {
	at := int64(remote.Now())
	if len(r.Holders) == 0 || !r.mirrored && at >= r.hotUntil.Load() {
		return nil
	}
	roster := r.rosterAt(at)
	serving := roster.serving
	home := roster.home(r.spreadOf().home(key, roster.strips()))
	if !roster.strays(home, at) {
		serving, home = serving[home:][:1], 0
	}
	for i := range min(reach, len(serving)) {
		if n := serving[(home+i)%len(serving)]; n.LatestBacklog() < remote.ShortQueue {
			if n == from {
				return nil
			}
			return n
		}
	}
	return from
}

// Divided reports whether the shard is hot, and each of a few holders is asked about a large part of its keys.
func (h *History) Divided() bool {
	roster := h.roster.Load()
	return h.spread.Load() != nil && (roster == nil || !roster.wide)
}

func (h *History) spreadOf() *spread {
	s := h.spread.Load()
	if s == nil {
		s = new(spread)
		h.spread.Store(s)
	}
	return s
}
