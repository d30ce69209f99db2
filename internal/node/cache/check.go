package cache

import (
	"crypto/sha256"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/internal/sys/spare"
)

// This file is the one way by which anything enters the cache.

var (
	errUnasked     = errors.New("it is not what was asked for")
	errWrongValue  = errors.New("a value does not have its hash")
	errBadOpenings = errors.New("its pages are not those of the shard's data")
)

var builders spare.List[builder]

// A reply is on its way through the check.
type reply struct {
	*ask
	supplies []wire.Supply

	entries [][]*entry // for each want
	slots   []commitment.OpenedSlot
	err     error
}

// startCheck has a job check the replies that wait, if there is a core for it. The busier the cache is, the more share a pairing.
func (c *Cache) startCheck() {
	if len(c.unchecked) == 0 || c.checking >= c.env.Cores() {
		return
	}
	count := 0
	for pages := 0; count < len(c.unchecked) && pages < maxFollowedPages; count++ {
		for _, s := range c.unchecked[count].supplies {
			pages += len(s.Pages)
		}
	}
	replies := slices.Clone(c.unchecked[:count])
	c.unchecked, c.checking = slices.Delete(c.unchecked, 0, count), c.checking+1
	c.env.Go(machine.Vital, func() { c.cfg.Gate.ForReads(func() { c.check(replies) }) }, func() {
		for _, r := range replies {
			if c.forget(r.ask); r.err == nil {
				r.err = c.take(r)
			}
			if r.err != nil {
				c.caughtLying(r)
			}
		}
		c.checking--
		c.startCheck()
		c.pass()
	})
}

func (c *Cache) caughtLying(r *reply) {
	c.counts.lies.Add(1)
	if src := c.source(r.to); c.env.Now() >= src.liarUntil {
		c.env.Log().Warn("a node sent a cache what fails its check", "from", r.to, "error", r.err)
		src.liarUntil = c.env.Now() + liarShun
	}
	c.requeue(r.ask, func(int) bool { return true })
}

// check gives each reply its entries, or an error if anything in it is false.
func (c *Cache) check(replies []*reply) {
	var slots []commitment.OpenedSlot
	for _, r := range replies {
		if r.err = c.build(r); r.err == nil {
			slots = append(slots, r.slots...)
		}
	}
	if c.cfg.Checker.CheckSlots(slots, &c.bases) {
		return
	}
	for _, r := range replies {
		if r.err == nil && !c.cfg.Checker.CheckSlots(r.slots, &c.bases) {
			r.err = errBadOpenings
		}
	}
}

// build makes a reply's pages, and lists what their openings claim.
func (c *Cache) build(r *reply) error {
	if len(r.supplies) != len(r.needs) {
		return errUnasked
	}
	b := builders.Get()
	defer builders.Put(b)
	defer func() { clear(b.values[:cap(b.values)]) }()
	b.params, r.entries = c.cfg.Params, make([][]*entry, len(r.needs))
	var data *commitment.Point
	for i := range r.supplies {
		supply, want, base := &r.supplies[i], &r.message.Wants[i], r.bases[i]
		if len(supply.Value) > 0 && (want.Kind != wire.WantsValue || sha256.Sum256(supply.Value) != r.needs[i].hash) {
			return errWrongValue
		}
		if !supply.Based {
			base = nil
		}
		if data == nil || *data != want.State.Data {
			data = &want.State.Data
		}
		for k := range supply.Pages {
			sent := &supply.Pages[k]
			if want.Kind != wire.WantsPages || !want.Keys.Overlaps(sent.Keys.Lo, sent.Keys.Hi) || len(r.slots) == maxReplyPages ||
				k > 0 && (len(sent.Keys.Lo) == 0 || !slices.Equal(sent.Keys.Lo, supply.Pages[k-1].Keys.Hi)) ||
				int64(sent.Slot) >= int64(c.cfg.Params.Slots()) || int64(want.State.Shard) >= int64(c.cfg.Params.Shards()) {
				return errUnasked
			}
			p, err := b.build(want.State.Shard, sent, base)
			if err != nil {
				return err
			}
			e := &entry{heldPage: p, lower: commitment.Opening{A: sent.A, B: sent.B}, read: c.inheritRead(r.bases[i], sent.Keys)}
			r.entries[i] = append(r.entries[i], e)
			r.slots = append(r.slots, commitment.OpenedSlot{Shard: p.shard, Slot: p.slot, Data: data, Value: p.digest, Lower: e.lower})
			c.counts.fetchedBytes.Add(uint64(len(sent.Records)))
		}
	}
	c.counts.fetchedPages.Add(uint64(len(r.slots)))
	return nil
}

// inheritRead returns the entry.read of a page, given the older pages that were at hand.
func (c *Cache) inheritRead(base pageList, keys wire.KeyRange) *atomic.Uint64 {
	base = overlapping(base, keys)
	if len(base) == 1 && slices.Equal(base[0].Lo, keys.Lo) {
		return base[0].read
	}
	read := new(atomic.Uint64)
	if len(base) == 0 {
		read.Store(c.age.Load())
	}
	for _, e := range base {
		read.Store(max(read.Load(), e.read.Load()))
	}
	return read
}

// take keeps what a checked reply has, and asks again for the rest.
func (c *Cache) take(r *reply) error {
	a, entries := r.ask, r.entries
	var states []*state
	added := map[*state][]*entry{}
	for i, n := range a.needs {
		supply := &r.supplies[i]
		if s := c.ShardOf(n.keys.Lo); n.kind == wire.WantsStrips && len(supply.Fences) > 0 && s != nil && s.stripsNeed == n {
			if s.sought = nil; s.fences == nil { // Later, the cache's own readers say more.
				s.sought = supply.Sought
			}
			if !s.setFences(supply.Fences) {
				return errUnasked
			}
			c.end(n, true)
			s.filled = false
			c.fill(s)
		} else if len(supply.Value) > 0 {
			c.values.put(n.hash, supply.Value, c.age.Load())
			c.usedBytes += int64(len(supply.Value))
		} else if len(entries[i]) > 0 {
			if added[n.state] == nil {
				states = append(states, n.state)
			}
			added[n.state] = append(added[n.state], entries[i]...)
		}
	}
	for _, s := range states {
		c.install(s, added[s])
	}
	now := c.env.Now()
	if len(states) > 0 && a.lane != oldLane {
		c.usual += (now - a.sentAt - c.usual) / usualReplies
	}
	working := c.noteWork(r, now)
	for i, n := range a.needs {
		if lo := n.keys.Lo; n.ended {
			continue
		} else if c.met(n) {
			c.end(n, true)
		} else if !slices.Equal(lo, n.keys.Lo) {
			n.began, n.since = now, now
			c.releaseServed(n)
		} else if len(entries[i]) == 0 && n.asked == a {
			if n.retryAt = a.sentAt + retryGap; working && r.supplies[i].Coming {
				n.since = now
			}
			if r.supplies[i].Refused && !a.member {
				n.refusals++
			}
		}
	}
	if s := c.ShardOf(a.needs[0].keys.Lo); a.member && s != nil && a.needs[0].state == s.latest &&
		!slices.ContainsFunc(r.supplies, func(s wire.Supply) bool { return !s.Refused }) {
		c.source(a.to).refusesUntil = now + refusalRest
	}
	c.requeue(a, func(i int) bool { return r.supplies[i].Refused || c.tiresOf(a, a.needs[i]) })
	if c.usedBytes > c.cfg.MemoryBytes() && !c.full {
		c.trim()
	}
	return nil
}

// noteWork reports whether a reply shows its source to be at work for this cache.
func (c *Cache) noteWork(r *reply, now time.Duration) bool {
	src := c.source(r.to)
	if now > src.emptyAt+needLife || slices.ContainsFunc(r.supplies, func(s wire.Supply) bool { return len(s.Pages)+len(s.Value)+len(s.Fences) > 0 }) {
		src.emptyFrom = now
	}
	src.emptyAt = now
	working := now < src.emptyFrom+comingPatience && slices.ContainsFunc(r.supplies, func(s wire.Supply) bool { return s.Coming || len(s.Pages) > 0 })
	if working {
		src.workingUntil = now + c.stretched(emptyPatience)
		c.fedUntil = src.workingUntil
	}
	return working
}

// tiresOf reports whether a need leaves a source that has had nothing for it, and has nothing coming. It never leaves a home's
// deputy for that. The members are then probably at fault, and each further home would only add to their work.
func (c *Cache) tiresOf(a *ask, n *need) bool {
	s, now := c.ShardOf(n.keys.Lo), c.env.Now()
	if s == nil || a.lane == oldLane || now < n.since+c.stretched(emptyPatience) {
		return false
	}
	order, _ := s.sources(c.cfg.Self, n)
	if !a.member && len(order) > 0 && order[0] == a.to {
		c.source(a.to).restUntil = now + homeRest
		return true
	}
	return a.member
}

// install shows checked pages to readers, and follows them into the later states that were fetched without them.
func (c *Cache) install(s *state, entries []*entry) {
	s.pages.Store(new(s.list().with(entries)))
	for _, e := range entries {
		if c.usedBytes += entryBytes; e.counted == 0 {
			c.usedBytes += e.ownBytes()
		}
		if e.body.counted == 0 {
			c.usedBytes += int64(cap(e.body.records))
		}
	}
	c.heldBytes.Store(c.usedBytes)
	added := pageList(nil).with(entries)
	for _, sh := range c.shards() {
		if len(overlapping(added, sh.keys())) == 0 {
			continue
		} else if !slices.Contains(sh.states, s) {
			c.listStates(sh)
		}
		if c.noteFilled(sh); slices.Contains(sh.earlier, s) {
			c.follow(sh, sh.latest, added)
		} else if s == sh.latest && sh.upcoming != nil {
			c.follow(sh, sh.upcoming, added)
		}
	}
}
