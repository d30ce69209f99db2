package cache

import (
	"bytes"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file decides when other caches are answered. It remembers nothing of them: each request says what the asker has.
//
// A request is worked on soon after it came or not at all, so no reply is made for an asker that has given up. One that
// has waited is told whether its pages are coming. Its asker then waits on, for however long, and adds to nobody's work.

const (
	// A request that has waited for holdTime, for pages or for a job, is answered without them.
	holdTime = 150 * time.Millisecond
	// A home that has more to ask does so within about askGap.
	askGap = 20 * time.Millisecond
	// maxSupplying bounds the requests that are held or being answered. It is more than all the caches of a shard send one home.
	maxSupplying = 512
)

// behindTimes has for how long a lane may be busy without a break before the node is behind. Each state's openings come in one burst.
var behindTimes = [...]time.Duration{usualLane: 500 * time.Millisecond, wholeLane: 50 * time.Millisecond}

// A heldWant is a request that has not been answered.
type heldWant struct {
	from  wire.Peer
	m     *wire.WantPages
	until time.Duration
	needs []*need // for each want that the cache answers; nil if it had something, or can get nothing
}

// A desk has the requests of one lane that need only a job. It runs one for each core, so the node's batches keep their share.
type desk struct {
	waiting []*heldWant
	jobs    int
	busyAt  time.Duration // when it last had no job, or zero if it has none
}

func (c *Cache) onWant(from wire.Peer, m *wire.WantPages) {
	h := &heldWant{from: from, m: m, until: c.env.Now() + holdTime, needs: make([]*need, len(m.Wants))}
	if c.supplying++; c.supplying > maxSupplying {
		c.putOff(h)
		return
	}
	for i := range m.Wants {
		h.needs[i] = c.needFor(from, &m.Wants[i])
	}
	if len(m.Wants) == 0 {
		c.answer(h) // A sign of life takes the way of any reply.
	} else {
		c.held = append(c.held, h)
	}
}

// needFor has the cache fetch what it lacks for another, and returns the need for the first of that.
func (c *Cache) needFor(from wire.Peer, w *wire.PageWant) *need {
	sh := c.ShardOf(w.Keys.Lo)
	if sh == nil || len(w.Keys.Lo) > page.MaxKeyBytes || !page.Below(w.Keys.Lo, w.Keys.Hi) || !slices.Contains(sh.Caches, from) {
		return nil
	} else if w.Kind == wire.WantsStrips {
		if sh.stripsNeed == nil || sh.stripsNeed.ended {
			return nil
		}
		return sh.stripsNeed
	}
	s := c.stateOf(w.State, false)
	if s == nil || !slices.ContainsFunc(sh.Members, func(p wire.Peer) bool { return !c.source(p).silent }) {
		return nil
	} else if w.Kind == wire.WantsValue {
		return c.demand(s, w.Keys.Lo, true)
	}
	rest, lacked := s.list().lacks(wire.KeyRange{Lo: w.Keys.Lo, Hi: page.MinBound(w.Keys.Hi, sh.Hi)})
	if !lacked {
		return nil
	} else if base, _ := sh.baseFor(s, rest); base == nil || bytes.Equal(w.Keys.Hi, only(w.Keys.Lo).Hi) {
		return c.demand(s, rest.Lo, true)
	}
	n := s.rangeWith(rest.Lo, true)
	if n == nil && !c.full && len(c.queue) < maxQueued {
		n = c.needRange(s, rest, true)
	} else if n != nil {
		c.hasten(n)
	}
	return n
}

// reviewHeld answers the requests for which something has come or failed, or whose time is up.
func (c *Cache) reviewHeld() {
	c.held = slices.DeleteFunc(c.held, func(h *heldWant) bool {
		for i, n := range h.needs {
			w := &h.m.Wants[i]
			if n == nil || n.ended || c.env.Now() >= h.until || w.Kind == wire.WantsPages && n.state.list().find(w.Keys.Lo) != nil {
				c.answer(h)
				return true
			}
		}
		c.due = min(c.due, h.until)
		return false
	})
}

// answer queues a request for a job.
func (c *Cache) answer(h *heldWant) {
	in := usualLane
	if len(h.m.Wants) > 0 && !slices.ContainsFunc(h.m.Wants, func(w wire.PageWant) bool { return !c.isOld(&w.State) }) {
		in = oldLane
	} else if slices.ContainsFunc(h.m.Wants, func(w wire.PageWant) bool { return w.Kind == wire.WantsPages && w.Base == nil }) {
		in = wholeLane
	}
	if h.until = c.env.Now() + holdTime; c.desks[in].jobs >= c.env.Cores() {
		c.reassure(h)
	}
	d, place := &c.desks[in], len(c.desks[in].waiting)
	// Whole pages go in key order. Some caches are then ready early, and their readers' backlog is
	// cleared while the others wait. In turns, all would be ready only at the end.
	for in == wholeLane && place > 0 && bytes.Compare(h.m.Wants[0].Keys.Lo, d.waiting[place-1].m.Wants[0].Keys.Lo) < 0 {
		place--
	}
	d.waiting = slices.Insert(d.waiting, place, h)
	c.startSupply(in)
}

// reassure gives a sign of life to a home whose request has to wait, or has. It then needs patience for only one job.
func (c *Cache) reassure(h *heldWant) {
	if len(h.m.Wants) > 0 && c.ShardOf(h.m.Wants[0].Keys.Lo) == nil {
		c.env.Send(h.from, &wire.SuppliedPages{})
	}
}

func (c *Cache) startSupply(in lane) {
	d := &c.desks[in]
	for ; len(d.waiting) > 0 && d.jobs < c.env.Cores(); d.jobs++ {
		h := d.waiting[0]
		if d.waiting = slices.Delete(d.waiting, 0, 1); c.env.Now() >= h.until {
			c.reassure(h)
		}
		s, reply := c.supplierFor(h)
		c.env.Go(machine.UpkeepUnless(in != oldLane), func() { s.supplyAll(h.m.Wants, reply.Supplies) }, func() {
			c.supplying, d.jobs = c.supplying-1, d.jobs-1
			c.env.Send(h.from, reply)
			c.startSupply(in)
			// Only the end of a job shows that the others will have their turn.
			d.waiting = slices.DeleteFunc(d.waiting, func(h *heldWant) bool {
				due := c.env.Now() >= h.until
				if due {
					c.putOff(h)
				}
				return due
			})
		})
	}
	if d.jobs == 0 {
		d.busyAt = 0
	} else if d.busyAt == 0 {
		d.busyAt = c.env.Now()
	}
	behindAt := never
	for in, most := range behindTimes {
		if busyAt := c.desks[in].busyAt; busyAt != 0 {
			behindAt = min(behindAt, busyAt+most)
		}
	}
	if c.behindAt.Store(int64(behindAt)); behindAt != never {
		c.supplyingUntil.Store(int64(never))
	} else if c.supplyingUntil.Load() == int64(never) {
		c.supplyingUntil.Store(int64(c.env.Now() + askGap))
	}
}

// putOff has an asker come again.
func (c *Cache) putOff(h *heldWant) {
	reply := &wire.SuppliedPages{ID: h.m.ID, Supplies: make([]wire.Supply, len(h.m.Wants))}
	for i := range reply.Supplies {
		reply.Supplies[i].Coming = true
	}
	c.supplying--
	c.env.Send(h.from, reply)
}

func (c *Cache) supplierFor(h *heldWant) (*supplier, *wire.SuppliedPages) {
	s := &supplier{cache: c, told: c.told, cached: make([]*cacheOrigin, len(h.needs)), origins: map[stateKey]origin{}, sent: map[sentPage]bool{}}
	reply := &wire.SuppliedPages{ID: h.m.ID, Supplies: make([]wire.Supply, len(h.needs))}
	for i, n := range h.needs {
		sh := c.ShardOf(h.m.Wants[i].Keys.Lo)
		if sh == nil {
			continue
		}
		s.cached[i] = &cacheOrigin{cache: c, strips: sh.fences, sought: sh.sought}
		// A need that has only run out of time is made anew by the next request.
		reply.Supplies[i].Refused = n == nil || n.refused
		reply.Supplies[i].Coming = slices.ContainsFunc(sh.Members, func(p wire.Peer) bool { return c.env.Now() < c.source(p).workingUntil })
	}
	return s, reply
}

// Behind reports whether the node has long had no break from supplying caches. Any goroutine may call it, and on a nil Cache.
func (c *Cache) Behind() bool {
	return c != nil && c.behindAt.Load() != int64(never) && int64(c.env.Now()) >= c.behindAt.Load()
}

// Supplying reports whether the node is at work on recent states for caches, or has just been. Any goroutine may call it, and on a nil Cache.
func (c *Cache) Supplying() bool { return c != nil && int64(c.env.Now()) < c.supplyingUntil.Load() }

// Sleep is the node's, for its readers.
func (c *Cache) Sleep(d time.Duration) { c.env.Sleep(d) }
