package cache

import (
	"math"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file asks sources for what the cache needs, and leaves those that are silent, slow or false.

const (
	never = time.Duration(math.MaxInt64)
	// A request has needs up to the weight of askWeight, where one for whole pages has that of wholeWeight. One for a range of
	// pages that the asker has an older version of weighs followWeight, and any other 1.
	askWeight, wholeWeight, followWeight = 128, 64, 64
	// A cache answers within holdTime, if only to say that it has nothing yet. A member may be overrun.
	cachePatience, memberPatience = 2 * holdTime, time.Second
	// A request is taken for lost after askLife. Its reply is still used until lapsedLife, since the work has been done.
	askLife, lapsedLife = 3 * time.Second, 30 * time.Second
	// A need that maxRefusals homes have refused is given up, since they have asked the members.
	maxRefusals = 2
	// A silent source is asked for a sign of life once in probeGap. One that has lied is asked last for liarShun.
	probeGap, liarShun = 500 * time.Millisecond, time.Minute
	// A source that goes on having nothing for emptyPatience is left, and if it is a home, for homeRest.
	emptyPatience, homeRest = 600 * time.Millisecond, 2 * time.Second
	// Its word that pages are coming is taken for comingPatience.
	comingPatience = 5 * time.Second
	// A source that has refused the newest cut, as a member does while it recovers, is not asked for refusalRest.
	refusalRest = 100 * time.Millisecond
	// No source is left before slowFactor times the usual time to a useful reply, in which each counts for one part in usualReplies.
	slowFactor, usualReplies = 8, 4
	// lateTime is several round trips to a source that keeps up.
	lateTime = 50 * time.Millisecond
	// retryGap is the pause after a source has had nothing yet.
	retryGap = 5 * time.Millisecond
)

// A lane is a kind of request. A source has only so many of each to answer, so a slow one gets no more.
type lane uint8

const (
	usualLane lane = iota
	// A member has one request for whole pages, and the next goes to whichever member is free.
	wholeLane
	// Old epochs cost a member many times as much, and get only what its cores have left.
	oldLane
	lanes
)

// A line is where a need waits for room.
type line struct {
	first wire.Peer
	lane  lane
}

var laneAsks = [lanes]int{usualLane: 3, wholeLane: 1, oldLane: 1}

const recentEpochs = 16

// isOld reports whether a state is of an epoch for which a member may have to derive terms.
func (c *Cache) isOld(name *wire.StateName) bool {
	return name.Epoch != wire.NoEpoch && name.Epoch+recentEpochs < c.epoch
}

// A source is what the cache knows of a node that it asks.
type source struct {
	asks         [lanes]int // that it has yet to answer
	silent       bool
	probedAt     time.Duration
	liarUntil    time.Duration
	refusesUntil time.Duration
	restUntil    time.Duration // its deputy is asked until then
	// Its replies have had nothing from emptyFrom to emptyAt.
	emptyFrom, emptyAt time.Duration
	workingUntil       time.Duration // it counts as being at work for this cache until then
}

// An ask is a request that has not been answered.
type ask struct {
	to      wire.Peer
	message wire.WantPages
	needs   []*need
	bases   []pageList // for each need
	weight  int
	lane    lane
	member  bool
	sentAt  time.Duration
	dueAt   time.Duration // never once it is overdue
	lostAt  time.Duration
	ended   bool // it no longer counts against its lane
}

func (a *ask) awaited() bool { return a != nil && !a.ended && a.dueAt != never }

// patience returns for how long a's source may answer nothing at all.
func (c *Cache) patience(a *ask) time.Duration {
	if a.lane == oldLane {
		return needLife
	} else if a.member {
		return c.stretched(memberPatience)
	}
	return c.stretched(cachePatience)
}

// stretched lengthens a patience while all sources are slow. To turn to another would then only add to their work.
func (c *Cache) stretched(patience time.Duration) time.Duration {
	return min(max(patience, slowFactor*c.usual), needLife)
}

func (c *Cache) source(p wire.Peer) *source {
	if c.sources[p] == nil {
		c.sources[p] = new(source)
	}
	return c.sources[p]
}

// Due returns when Tick is next needed.
func (c *Cache) Due() time.Duration { return c.due }

// Tick lets time pass.
func (c *Cache) Tick() {
	if c.env.Now() >= c.due {
		c.pass()
	}
}

// PeerDown hints that a node is dead.
func (c *Cache) PeerDown(p wire.Peer) {
	if c.sources[p] == nil {
		return
	}
	for _, a := range c.asks {
		if a.to == p {
			a.lostAt, a.dueAt = 0, 0
		}
	}
	c.source(p).silent = true
	c.pass()
}

// pass does all that is due.
func (c *Cache) pass() {
	now := c.env.Now()
	c.due = never
	c.asks = slices.DeleteFunc(c.asks, func(a *ask) bool {
		if a.dueAt != never && now >= min(a.dueAt, a.lostAt) {
			c.source(a.to).silent, a.dueAt = c.source(a.to).silent || a.lane != oldLane, never
			c.requeue(a, func(int) bool { return true })
		}
		if now >= a.lostAt {
			c.forget(a)
			c.lapsed = append(c.lapsed, a)
		}
		return a.ended
	})
	c.lapsed = slices.DeleteFunc(c.lapsed, func(a *ask) bool { return now >= a.sentAt+lapsedLife || len(c.shards()) == 0 })
	c.reviewHeld()
	c.askAll(now)
	for _, a := range c.asks {
		c.due = min(c.due, a.dueAt, a.lostAt)
	}
	if len(c.shards())+len(c.asks)+c.checking == 0 {
		clear(c.sources)
	}
}

func (c *Cache) forget(a *ask) {
	if !a.ended {
		a.ended, c.open = true, slices.DeleteFunc(c.open, func(other *ask) bool { return other == a })
		c.source(a.to).asks[a.lane]--
	}
}

// requeue has the needs that still wait for a asked for again, and of another source if this one has failed them.
func (c *Cache) requeue(a *ask, failed func(i int) bool) {
	for i, n := range a.needs {
		if n.asked != a {
			continue
		}
		if n.asked, c.queue = nil, append(c.queue, n); failed(i) {
			n.passed, n.since = append(n.passed, a.to), c.env.Now()
		}
	}
}

// askAll sends each source that has room one request, with as many needs as fit.
func (c *Cache) askAll(now time.Duration) {
	var drafts []*ask
	var waiting []*need
	var full []line
	if !slices.IsSortedFunc(c.queue, earlyLast) {
		slices.SortStableFunc(c.queue, earlyLast)
	}
	late := c.late()
	for i := 0; i < len(c.queue); i++ { // A need that ends may add another.
		n := c.queue[i]
		if n.seen == n.state.pages.Load() && slices.Contains(full, n.line) && now < n.began+needLife && !n.ended {
			waiting, c.due = append(waiting, n), min(c.due, n.began+needLife) // Under a flood nearly all are such.
			continue
		}
		s := c.ShardOf(n.keys.Lo)
		switch {
		case n.ended:
		case c.met(n):
			c.end(n, true)
		case s == nil || now >= n.began+needLife || c.find(&n.state.name) != n.state, n.early && !s.heads(n.state), n.stray && late:
			c.end(n, false)
		case s.fences == nil && s.stripsNeed.ended:
			n.refused = s.stripsNeed.refused
			c.end(n, false)
		case now < n.retryAt:
			waiting, c.due = append(waiting, n), min(c.due, n.retryAt)
		case s.fences == nil && n.kind != wire.WantsStrips, c.onItsWay(n):
			waiting, c.due = append(waiting, n), min(c.due, n.began+needLife)
		case n.seen != nil && slices.Contains(full, n.line) || !c.draft(s, n, &drafts, now):
			if n.seen = n.state.pages.Load(); !slices.Contains(full, n.line) {
				full = append(full, n.line)
			}
			waiting, c.due = append(waiting, n), min(c.due, n.began+needLife)
		}
	}
	c.queue = waiting
	for _, a := range drafts {
		c.env.Send(a.to, &a.message)
	}
	c.asks = append(c.asks, drafts...)
}

// late reports whether the cache has been fetching pages of its own for lateTime, which it has never had or for which readers wait.
func (c *Cache) late() bool {
	owed := func(n *need) bool {
		return !n.ended && !n.stray && n.kind == wire.WantsPages && (n.whole || len(n.waiters) > 0) && !c.isOld(&n.state.name)
	}
	if !slices.ContainsFunc(c.queue, owed) && !slices.ContainsFunc(c.open, func(a *ask) bool { return slices.ContainsFunc(a.needs, owed) }) {
		c.lateAt = never
	} else if c.lateAt == never {
		c.lateAt = c.env.Now() + lateTime
	}
	return c.env.Now() >= c.lateAt
}

// onItsWay reports whether some of a need's pages have been asked for already, in whichever state. The need
// waits for them and builds on them, so a slow source is never asked for one page twice.
func (c *Cache) onItsWay(n *need) bool {
	if n.kind != wire.WantsPages || n.behind.awaited() {
		return n.behind != nil
	}
	n.behind = nil
	for _, a := range c.open {
		if a.awaited() && a.lane != oldLane && slices.ContainsFunc(a.message.Wants, func(w wire.PageWant) bool {
			return w.Kind == wire.WantsPages && w.Keys.Overlaps(n.keys.Lo, n.keys.Hi) && (w.Base == nil || w.State.Data == n.state.name.Data)
		}) {
			n.behind = a
			break
		}
	}
	return n.behind != nil
}

// choices returns the sources among which the first with room gets a need, and whether those are members.
func (c *Cache) choices(s *Shard, n *need, now time.Duration) (peers []wire.Peer, members bool) {
	order, caches := s.sources(c.cfg.Self, n)
	var lastResort []wire.Peer
	for i, p := range order {
		src := c.source(p)
		if src.silent && now >= src.probedAt+probeGap {
			src.probedAt = now
			c.env.Send(p, &wire.WantPages{})
		}
		switch {
		case slices.Contains(n.passed, p), now < src.refusesUntil, i == 0 && caches > 0 && now < src.restUntil:
		case src.silent || now < src.liarUntil:
			if i >= caches {
				lastResort = append(lastResort, p)
			}
		case i < caches:
			return order[i : i+1], false
		default:
			peers = append(peers, p)
		}
	}
	if len(peers) == 0 {
		return lastResort, true
	}
	return peers, true
}

// draft puts a need into a request, or ends it if no source is left. It reports false if the need has to wait.
func (c *Cache) draft(s *Shard, n *need, drafts *[]*ask, now time.Duration) bool {
	want, weight := wire.PageWant{Kind: n.kind, State: n.state.name, Keys: n.keys}, 1
	var pages pageList
	if n.kind == wire.WantsPages {
		var base *state
		if base, pages = s.baseFor(n.state, n.keys); base != nil {
			want.Base, want.Held = new(base.name), wire.KeyRange{Lo: pages[0].Lo, Hi: pages[len(pages)-1].Hi}
			want.Keys.Hi, weight = page.MinBound(want.Keys.Hi, want.Held.Hi), min(len(pages), followWeight)
		} else if weight = wholeWeight; n.named != nil {
			weight = wholeWeight / 16
		}
	}
	n.whole = n.kind == wire.WantsPages && want.Base == nil
	peers, members := c.choices(s, n, now)
	if len(peers) == 0 || n.refusals >= maxRefusals {
		n.refused = true
		c.end(n, false)
		return true
	}
	in := usualLane
	if c.isOld(&want.State) {
		in = oldLane
	} else if members && n.whole {
		in = wholeLane
	}
	if in != wholeLane && n.kind != wire.WantsStrips {
		peers = peers[:1] // Each member that opens a state must make its leaves.
	}
	for _, p := range peers {
		src := c.source(p)
		i := slices.IndexFunc(*drafts, func(a *ask) bool { return a.to == p && a.lane == in && a.weight+weight <= askWeight })
		if i < 0 {
			if src.asks[in] >= laneAsks[in] {
				continue
			}
			i, *drafts = len(*drafts), append(*drafts, c.newAsk(p, members, in, now))
		}
		a := (*drafts)[i]
		a.message.Wants, a.needs, a.bases = append(a.message.Wants, want), append(a.needs, n), append(a.bases, pages)
		a.weight, n.asked, n.seen = a.weight+weight, a, nil
		return true
	}
	n.line = line{peers[0], in}
	return false
}

func (c *Cache) newAsk(to wire.Peer, member bool, in lane, now time.Duration) *ask {
	if c.lastID == 0 {
		c.lastID = c.env.Rand().Uint64() >> 32 // A reply to an earlier boot must not pass for a lie.
	}
	c.lastID++
	a := &ask{to: to, message: wire.WantPages{ID: c.lastID}, lane: in, member: member, sentAt: now}
	a.dueAt, a.lostAt = now+c.patience(a), now+max(askLife, slowFactor/2*c.usual)
	c.source(to).asks[in]++
	c.open = append(c.open, a)
	return a
}

// onSupplied queues a reply for its check.
func (c *Cache) onSupplied(from wire.Peer, m *wire.SuppliedPages) {
	if src := c.sources[from]; src != nil {
		if src.silent = false; m.ID == 0 {
			src.workingUntil = c.env.Now() + c.stretched(emptyPatience)
		}
	}
	for _, a := range c.asks {
		if a.to == from && a.dueAt != never { // It is only busy, and another source would double the work.
			a.dueAt = c.env.Now() + c.patience(a)
		}
	}
	for _, asks := range [...]*[]*ask{&c.asks, &c.lapsed} {
		if i := slices.IndexFunc(*asks, func(a *ask) bool { return a.to == from && a.message.ID == m.ID }); i >= 0 {
			c.unchecked = append(c.unchecked, &reply{ask: (*asks)[i], supplies: m.Supplies})
			*asks = slices.Delete(*asks, i, i+1)
			c.startCheck()
		}
	}
}
