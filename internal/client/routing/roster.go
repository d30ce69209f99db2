package routing

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/client/asking"
	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file divides the reads of a shard that is hot, or has caches, among its nearest holders.

const (
	// A shard that this client reads hotReads times in hotWindow is hot, and
	// its keys are divided among its holders.
	hotReads  = 100
	hotWindow = 100 * time.Millisecond

	// rosterLife is how long a roster is used before it is drawn up again.
	rosterLife = 20 * time.Millisecond

	// reach is how many holders, from a key's own on, may be given its reads. A holder
	// is quick only while it is asked about few pages.
	reach = 4
	// For warmTime after a shard gets caches, those may be fetching their pages. While the members serve too, a read then goes
	// to no cache but its own, and stays with the primary if coldReads more wait for that.
	warmTime, coldReads = 4 * time.Second, 2
	// A cache that keeps a read for leaveTime is left for a member, unless another cache answers. While it is cold, that is for coldLeaveTime,
	// which is longer than a live one waits for a page.
	leaveTime, coldLeaveTime = 800 * time.Millisecond, 2500 * time.Millisecond
	// Reads that wait for a member when the caches come stay there for up to stripsPatience, until their owners are known.
	stripsPatience = 400 * time.Millisecond
	// A member gets no such read while memberReads wait for it.
	memberReads = 2
	// A cache keeps its reads through one stall that is shorter than longStall, since its neighbour would have to fetch their pages.
	longStall = 40 * time.Millisecond
	// Up to fewWaiting caches may be late at once by chance. One counts as answering for answeringTime after a reply.
	fewWaiting, answeringTime = 3, 100 * time.Millisecond
)

// A roster says which holders of a route share its reads. It never changes.
type roster struct {
	of      *Route
	until   int64
	serving []*remote.Node // in the map's order, so that all clients give each the same keys
	copying []*remote.Node
	members []*remote.Node // all of them, by distance
	far     []*remote.Node // the holders that are not among the nearest, by distance
	// shares divides the keys while only members serve. It is nil once caches do, and then each gets as many.
	shares *shares
	lagged int // see shares.follow
	// wide says that only caches serve. Each then has so few pages that it can fetch its neighbours' too. One that
	// fails keeps its place, so that only its own keys move, half of them to each side.
	wide   bool
	failed int // of those caches
	// jammed says that most of them are late together, as they are when they wait for the members, or may be. No other
	// would then be quicker than a key's own, and each read that strayed would give it more to fetch.
	jammed bool
	// fences cut the keys for the caches. If they are nil, the sample does.
	fences fences
	suited suitability
	// warmAt is when the caches that serve will have fetched their pages.
	warmAt int64
	// former, until then, is the last roster from before the shard split, or its caches changed.
	former *roster
}

// stripOf returns key's place among the parts of equal load in which the keys are cut. A cache has two.
func (r *roster) stripOf(key []byte) int {
	switch {
	case r.shares != nil:
		return r.of.spreadOf().home(key, memberStrips)
	case r.fences != nil:
		return r.fences.part(key, 2*len(r.serving))
	}
	return r.of.spreadOf().home(key, 2*len(r.serving))
}

// home returns which of the serving holders gets a strip.
func (r *roster) home(strip int) int {
	if r.shares != nil {
		return r.shares.home(strip)
	}
	return strip / 2
}

// nearby returns the i'th holder to ask about a strip: its own, and then those beside that on the strip's side.
func (r *roster) nearby(strip, i int) *remote.Node {
	n := len(r.serving)
	if r.wide && (strip%2 == 0 && strip > 0 || strip == 2*n-1) {
		i = n - i%n
	}
	return r.serving[(r.home(strip)+i)%n]
}

func failed(n *remote.Node) bool { return n.Shunned() || n.Copying() }

// able returns the first two of the holders within reach of a strip that have not failed, or else that have.
// One that keeps stalling comes after those that do not, or two such neighbours would only get each other's hedges.
func (r *roster) able(strip int, at int64) (first, second *remote.Node) {
	var room [reach]*remote.Node
	near := room[:0]
	for i := 0; i < reach && r.wide; i++ {
		if n := r.nearby(strip, i); !failed(n) {
			near = append(near, n)
		}
	}
	switch len(near) {
	case 0:
		return r.nearby(strip, 0), r.nearby(strip, 1)
	case 1:
		return near[0], near[0]
	}
	i := r.steadiest(near, at, (*remote.Node).GivesWayTo)
	first = near[i]
	near = slices.Delete(near, i, i+1)
	return first, near[r.steadiest(near, at, (*remote.Node).StallsBeside)]
}

// steadiest returns the place of the first of some caches that is worse than none which has time for its reads.
func (r *roster) steadiest(near []*remote.Node, at int64, worse func(n, other *remote.Node) bool) int {
	if r.jammed {
		return 0
	}
	i := slices.IndexFunc(near, func(n *remote.Node) bool {
		return !slices.ContainsFunc(near, func(other *remote.Node) bool { return worse(n, other) && r.keepsUp(other, at) })
	})
	return max(0, i)
}

// areJammed reports whether more of some caches keep their readers waiting than answer them.
func areJammed(caches []*remote.Node, at time.Duration) bool {
	waiting, answering := 0, 0
	for _, n := range caches {
		if wait := n.Wait(at); wait > longStall || wait > 0 && n.Quiet() {
			waiting++
		} else if at-n.LastHeard() < answeringTime {
			answering++
		}
	}
	return waiting > max(answering, fewWaiting)
}

// pair is able for a key. While the caches fetch the pages that a change has given them, the key's former owner comes first.
func (r *roster) pair(key []byte, strip int, at int64) (first, second *remote.Node) {
	first, second = r.able(strip, at)
	if r.former != nil {
		if n, _ := r.former.able(r.former.stripOf(key), at); n != first && !failed(n) && slices.Contains(r.serving, n) {
			return n, first
		}
	}
	return first, second
}

// follow has r keep to the owners of an earlier roster for warmTime, if they were others.
func (r *roster) follow(old *roster, at int64) {
	switch {
	case old == nil || !old.wide || !r.wide:
	case old.former != nil && r.cold(at):
		r.former = old.former
	case old.of != r.of && old.fences != nil && at < old.until+int64(warmTime) && !slices.Equal(old.serving, r.serving):
		r.former, r.warmAt = &roster{serving: old.serving, wide: true, fences: old.fences}, at+int64(warmTime)
	}
}

// nearer returns a cache within reach of a strip that may take the reads of one that is far, or nil.
func (r *roster) nearer(strip int, than *remote.Node, at int64) *remote.Node {
	for i := 0; i < reach && r.wide && !r.jammed && slices.Contains(r.far, than); i++ {
		if n := r.nearby(strip, i); !failed(n) && !slices.Contains(r.far, n) && r.keepsUp(n, at) {
			return n
		}
	}
	return nil
}

// strays reports whether single reads may leave a serving holder that lags. A few stray reads have a holder
// ready all the pages that they touch, so each member would do that for the whole shard (journal/hot-shard.md).
func (r *roster) strays(home int, at int64) bool {
	if r.wide {
		return !r.jammed
	}
	return r.shares == nil && at >= r.warmAt || r.serving[home].SilentFor(time.Duration(at)) > asking.MaxHedgeDelay
}

// keepsUp reports whether a holder may be given another's reads. A cache has to fetch their pages, and if all
// were late and did that, they would only fall further behind.
func (r *roster) keepsUp(n *remote.Node, at int64) bool {
	return !r.wide || n.Backlog() < remote.ShortQueue && n.Load(time.Duration(at)) < 2*lagMargin
}

// cold reports whether the shard has only just got its caches, or has split.
func (r *roster) cold(at int64) bool { return r.shares == nil && at < r.warmAt }

// blind reports whether reads go to the caches at random, since neither strips nor a sample divide the keys yet.
func (r *roster) blind() bool {
	return r.wide && r.fences == nil && r.of.spreadOf().inUse.Load() == nil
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
		case n.Copying():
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
	// A busy cache seems far, or silent. If that moved the others' keys, they would all fetch more and become busy too.
	near, caches := sorted[:len(sorted)-len(fresh.far)], fresh.serving[members:]
	inNearSites := slices.DeleteFunc(slices.Clone(r.Holders[r.members:]), func(n *remote.Node) bool { return !slices.ContainsFunc(near, n.InSiteOf) })
	if fresh.wide = wire.SparesMembers(len(inNearSites)-len(fresh.copying), r.members); fresh.wide {
		fresh.serving, caches, fresh.jammed = inNearSites, inNearSites, areJammed(inNearSites, time.Duration(at))
		for _, n := range caches {
			if failed(n) {
				fresh.failed++
			}
		}
	}
	if len(fresh.serving) == 0 {
		fresh.serving = r.Holders[:max(1, r.members)]
	}
	if fresh.warmAt = at + int64(warmTime); old != nil && old.shares == nil {
		fresh.warmAt = old.warmAt
	}
	if len(caches) == 0 {
		if fresh.shares = new(shares); old != nil && old.shares != nil && at-old.until < int64(time.Second) {
			*fresh.shares, fresh.lagged = *old.shares, old.lagged
		}
		fresh.lagged = fresh.shares.follow(fresh.serving, time.Duration(at), fresh.lagged)
	} else if f := r.strips.fences.Load(); f != nil {
		if old != nil {
			fresh.suited = old.suited
		}
		if fresh.suited.judge(f, r.spreadOf().latest(), len(fresh.serving)) {
			fresh.fences = *f
		}
	}
	fresh.follow(old, at)
	fresh.jammed = fresh.jammed || fresh.cold(at) && fresh.blind()
	r.roster.Store(fresh)
	return fresh
}

// countRead counts a read, and reports whether the shard is hot. One with caches keeps its spread in any case.
func (h *History) countRead(at int64, cached bool) bool {
	if at > h.windowEnd.Load() {
		h.windowEnd.Store(at + int64(hotWindow))
		h.reads.Store(0)
	}
	if h.reads.Add(1) == hotReads {
		h.hotUntil.Store(at + int64(time.Second))
	}
	hot := at < h.hotUntil.Load()
	if !hot && !cached && h.spread.Load() != nil {
		h.spread.Store(nil)
	}
	return hot
}

// sharedOrder is readOrder for a shard that is hot or has caches.
func (r *Route) sharedOrder(key []byte, at int64) []*remote.Node {
	roster := r.rosterAt(at)
	strip := roster.stripOf(key)
	r.spreadOf().count(key)
	order := make([]*remote.Node, 0, 1+reach+r.members)
	if len(roster.copying) > 0 {
		if n := roster.copying[rand.N(len(roster.copying))]; n.Copying() && n.MayAsk(at) {
			order = append(order, n)
		}
	}
	first, second := roster.pair(key, strip, at)
	if n := roster.nearer(strip, first, at); n != nil {
		first, second = n, first
	}
	// Fixed shares would hold every holder to the pace of the slowest.
	lags := first.Lags(second, 2) || roster.wide && first.SilentFor(time.Duration(at)) > longStall
	if (lags && roster.strays(roster.home(strip), at) || !roster.wide && !roster.cold(at) && first.GivesWayTo(second)) && roster.keepsUp(second, at) {
		first, second = second, first
	}
	if roster.cold(at) && !roster.wide && len(roster.members) > 0 && !failed(roster.members[0]) && !roster.members[0].Refusing(time.Duration(at)) {
		if primary := roster.members[0]; first.Backlog() > primary.Backlog()+coldReads {
			first, second = primary, first
		}
	}
	// Members come early, since caches refer some questions to them. An
	// ask passes over the nodes that a list repeats.
	order = append(append(order, first, second), roster.members...)
	for i := 2; i < min(reach, len(roster.serving)); i++ {
		order = append(order, roster.nearby(strip, i))
	}
	if roster.wide {
		return order
	} else if n := r.sooner(first, roster.far, time.Duration(at)); n != nil && order[0] == first {
		return slices.Insert(order, 0, n)
	}
	return order
}

// sparingMembers returns the caches of a first round's order. While the two of a key answer, be it only to refuse,
// a read stays with the caches. The reads that busy caches shed would keep the members from supplying those.
func (r *Route) sparingMembers(order []*remote.Node) []*remote.Node {
	roster, at := r.roster.Load(), remote.Now()
	if !r.cached || roster == nil || roster.of != r || !roster.wide {
		return order
	}
	if slices.ContainsFunc(order[:2], func(n *remote.Node) bool {
		return failed(n) || n.Quiet() || n.SilentFor(at) > longStall || slices.Contains(roster.members, n)
	}) {
		return order
	}
	return slices.DeleteFunc(order, func(n *remote.Node) bool { return slices.Contains(roster.members, n) })
}

// Spares reports whether a read of key that a cache has kept for some time is not to go to n as well. Caches are mostly late together,
// because the members are. Each read that fell on those would make them later, and so bring more (journal/turning-hot.md).
func (r *Route) Spares(key []byte, n *remote.Node, kept time.Duration) bool {
	if !r.cached || len(r.Holders) == 0 {
		return false
	}
	at := int64(remote.Now())
	roster, patience := r.rosterAt(at), leaveTime
	if roster.cold(at) {
		patience = coldLeaveTime
	}
	switch {
	case !roster.wide || 2*roster.failed > len(roster.serving):
		return false
	case slices.Contains(roster.members, n):
		return kept < patience || n.Backlog() >= memberReads
	case kept == 0: // What two have refused for their load is not for a third.
		first, second := roster.pair(key, roster.stripOf(key), at)
		return n != first && n != second
	case kept >= 2*patience:
		return false
	case roster.jammed:
		return kept < leaveTime || !roster.keepsUp(n, at)
	}
	// On busy machines many caches are a little slow, and any that is answering is a second chance.
	return r.AheadOfCache(key) && kept < longStall || n.SilentFor(time.Duration(at)) > longStall || n.Backlog() >= remote.ShortQueue
}

func (r *Route) sparesMembers() bool {
	return r.cached && wire.SparesMembers(len(r.Holders)-r.members, r.members)
}

// Relief returns the holder for which a read of key should wait, if it is now in
// from's queue, or nil if the shard is not hot or that queue is short. The backlog
// that grew before the caches came thus reaches each as it has room.
func (r *Route) Relief(key []byte, epoch httpwire.Optional, from *remote.Node) *remote.Node {
	at := int64(remote.Now())
	if len(r.Holders) == 0 || !r.cached && at >= r.hotUntil.Load() {
		return nil
	}
	roster := r.rosterAt(at)
	strip, holders := roster.stripOf(key), min(reach, len(roster.serving))
	first, second := roster.pair(key, strip, at)
	if roster.wide && slices.Contains(roster.members, from) {
		if roster.blind() && at < roster.warmAt-int64(warmTime-stripsPatience) {
			return from
		}
		return first
	} else if epoch.Set || roster.wide && !roster.jammed && from == second && from.LatestBacklog() < remote.ShortQueue {
		return nil
	}
	if !roster.strays(roster.home(strip), at) {
		holders = 1
	} else if roster.wide {
		if holders = 2; !roster.keepsUp(second, at) {
			holders = 1
		}
	}
	for i := range holders {
		n := roster.nearby(strip, i)
		if roster.wide {
			n = [...]*remote.Node{first, second}[i]
		}
		if n.LatestBacklog() < remote.ShortQueue {
			if n == from {
				return nil
			}
			return n
		}
	}
	return from
}

// Divided reports whether the shard is hot, and each of a few holders is asked about a large part of its keys,
// or whether most of its caches are late.
func (h *History) Divided() bool {
	roster, at := h.roster.Load(), int64(remote.Now())
	if roster != nil && roster.wide {
		return roster.jammed && at < roster.until+int64(leaveTime)
	}
	return at < h.hotUntil.Load()
}

func (h *History) spreadOf() *spread {
	s := h.spread.Load()
	if s == nil {
		s = new(spread)
		h.spread.Store(s)
	}
	return s
}
