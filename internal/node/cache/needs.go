package cache

import (
	"bytes"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file lists what the cache lacks, so that each thing is fetched once for all who want it.

// needLife is how long a need is tried. Its readers have long asked elsewhere by then.
const needLife = 2 * time.Second

// maxQueued bounds the needs that wait for a source.
const maxQueued = 1 << 13

// A need is something to fetch.
type need struct {
	kind  wire.WantKind
	state *state
	keys  wire.KeyRange // what is left of them
	hash  valueHash     // of the value that is needed
	named *keyNeed      // its place in state.keys, if it is for one key
	// direct says that another cache takes this one for the home, so only members are asked.
	direct bool
	// stray says that it is for a page that another cache owns, and that this one has never had. Clients ask that when
	// the owner is slow, so caches that are all slow would give each other more and more to fetch. A late cache refuses it.
	stray   bool
	whole   bool // it is for pages, of which no state has the first
	began   time.Duration
	since   time.Duration // when it came to its present source
	waiters []*waiter

	asked    *ask          // that it waits for, or nil
	behind   *ask          // for some of the same pages, until which it waits
	passed   []wire.Peer   // the sources that have failed it
	retryAt  time.Duration // before which it is not asked for again
	line     line          // in which it last found no room
	seen     *pageList     // its state's pages then
	early    bool          // it was made before anyone asked, and nobody has yet
	follows  bool          // it is for pages that an earlier state has
	timed    *suppliers    // that counts it as owed, or nil
	refusals int           // by caches
	refused  bool          // by all its sources
	ended    bool
}

type keyNeed struct {
	key    string
	kind   wire.WantKind
	direct bool
}

// A waiter is a reader that lacks a page or a value.
type waiter struct {
	name  wire.StateName
	state *state // of that name, once the loop has it
	key   []byte
	done  chan struct{}
	// outwaited, once it is done, says that its time ran out while the page was on its way.
	outwaited bool
}

func (c *Cache) release(w *waiter) {
	c.waiters.Add(-1)
	close(w.done)
}

// only returns the range of one key. That of the longest keys is no valid bound, and needs none: it is only compared.
func only(key []byte) wire.KeyRange { return wire.KeyRange{Lo: key, Hi: append(slices.Clip(key), 0)} }

// rangeWith returns an open need for a range that has key, or nil.
func (s *state) rangeWith(key []byte, direct bool) *need {
	for _, n := range s.ranges {
		if (n.direct || !direct) && n.keys.Has(key) {
			return n
		}
	}
	return nil
}

// hasten puts a need that someone now waits for ahead of those for which nobody does.
func (c *Cache) hasten(n *need) {
	if n.early {
		n.early, n.began, n.since = false, c.env.Now(), c.env.Now()
	}
}

func earlyLast(a, b *need) int {
	switch {
	case a.early == b.early:
		return 0
	case a.early:
		return 1
	}
	return -1
}

func (c *Cache) add(n *need) *need {
	n.began, n.since, c.queue = c.env.Now(), c.env.Now(), append(c.queue, n)
	if s := c.ShardOf(n.keys.Lo); s != nil && n.kind != wire.WantsStrips {
		n.direct = n.direct || s.home(s.homeOf(n.keys.Lo)) == c.cfg.Self && s.fences != nil
	}
	return n
}

func (c *Cache) needRange(s *state, keys wire.KeyRange, direct bool) *need {
	n := c.add(&need{state: s, keys: keys, direct: direct})
	s.ranges = append(s.ranges, n)
	return n
}

func (c *Cache) needKey(s *state, name keyNeed) *need {
	n := s.keys[name]
	if n == nil {
		n = c.add(&need{kind: name.kind, state: s, keys: only([]byte(name.key)), named: &name, direct: name.direct})
		s.keys[name] = n
	}
	return n
}

func (c *Cache) needStrips(s *Shard) {
	if (s.staleFences || s.fences == nil) && (s.stripsNeed == nil || s.stripsNeed.ended) {
		s.stripsNeed, s.staleFences = c.add(&need{kind: wire.WantsStrips, state: s.latest, keys: s.keys()}), false
	}
}

// demand returns the need for what s lacks to prove key, or nil if that is nothing or cannot be fetched.
func (c *Cache) demand(s *state, key []byte, direct bool) *need {
	sh := c.ShardOf(key)
	if sh == nil || c.full || len(c.queue) >= maxQueued {
		return nil
	}
	c.needStrips(sh)
	if e := s.list().find(key); e != nil {
		hash, lacked := c.lacksValue(e, key)
		if !lacked {
			return nil
		}
		n := c.needKey(s, keyNeed{string(key), wire.WantsValue, direct})
		n.hash = hash
		return n
	}
	if n := s.rangeWith(key, direct); n != nil {
		c.hasten(n)
		return n
	}
	base, _ := sh.baseFor(s, only(key))
	if base == nil && s != sh.latest && s.name.Epoch != wire.NoEpoch && s.name.Shard == sh.Shard && c.find(&sh.latest.name) == sh.latest {
		return c.demand(sh.latest, key, direct) // Readers of ten epochs would each have the page sent whole.
	}
	owned := sh.fences != nil && sh.owns(c.cfg.Self, sh.stripOf(key))
	var n *need
	if sh.fences != nil && !c.isOld(&s.name) && c.readsAhead(sh, s, key, base == nil && (owned || direct)) {
		if n = c.needRange(s, sh.strip(sh.stripOf(key)), direct); base == nil && owned {
			if sh.missedStrips++; sh.missedStrips == 1 || sh.missedStrips == homeMisses {
				c.fill(sh)
			}
		}
	} else {
		n = c.needKey(s, keyNeed{string(key), wire.WantsPages, direct})
	}
	n.stray = base == nil && sh.fences != nil && !owned && !direct
	return n
}

// A strip is fetched whole at its owner's first miss, and otherwise at the strayMisses'th in one state. Its
// pages then cost little more than one does alone, which takes a round trip and a pairing.
const strayMisses = 2

// readsAhead counts a miss, and reports whether key's whole strip is now to be fetched. first says that no state has the page, which is the cache's own.
func (c *Cache) readsAhead(sh *Shard, s *state, key []byte, first bool) bool {
	misses := &s.misses[sh.stripOf(key)]
	if *misses >= strayMisses || s.keys[keyNeed{key: string(key)}] != nil {
		return false
	}
	if *misses++; first {
		*misses = strayMisses
	}
	return *misses == strayMisses
}

// After homeMisses in different strips, the readers are not all after one key. A cache that owns at most fewStrips
// does not wait for that, since its first readers may all be waiting for one, and keep the others out.
const homeMisses, fewStrips = 3, 4

// fill fetches the strips that the cache owns before they are read: those that are sought, and all once some have been missed.
func (c *Cache) fill(sh *Shard) {
	if sh.missedStrips+len(sh.sought) == 0 || sh.filled || c.full || sh.fences == nil {
		return
	}
	lacked := c.lackedStrips(sh)
	sh.filled = len(lacked) == 0 && sh.missedStrips >= homeMisses && sh.namedAt == 0
	for _, keys := range lacked {
		if sh.latest.rangeWith(keys.Lo, false) == nil {
			c.needRange(sh.latest, keys, false).early = true
		}
	}
}

// lackedStrips returns those that fill is for, and that no state has.
func (c *Cache) lackedStrips(sh *Shard) (lacked []wire.KeyRange) {
	for i := range sh.fences {
		keys := sh.strip(i)
		if sh.owns(c.cfg.Self, i) && !slices.ContainsFunc(sh.states, func(s *state) bool { return s.list().find(keys.Lo) != nil }) {
			lacked = append(lacked, keys)
		}
	}
	if sh.missedStrips >= homeMisses || sh.missedStrips > 0 && len(lacked) <= fewStrips {
		return lacked
	}
	return slices.DeleteFunc(lacked, func(keys wire.KeyRange) bool {
		return !slices.ContainsFunc(sh.sought, func(r wire.KeyRange) bool { return r.Overlaps(keys.Lo, keys.Hi) })
	})
}

// noteFilled follows the coming of pages.
func (c *Cache) noteFilled(sh *Shard) {
	if sh.filled || sh.namedAt == 0 && sh.missedStrips < homeMisses || sh.missedStrips+len(sh.sought) == 0 || len(c.lackedStrips(sh)) > 0 {
		return
	}
	if sh.filled = sh.missedStrips >= homeMisses; sh.namedAt != 0 {
		c.env.Log().Info("a cache has its first pages", "shard", sh.Shard, "home", slices.Contains(sh.homeList, c.cfg.Self), "after_ms", (c.env.Now() - sh.namedAt).Milliseconds())
	}
	sh.namedAt = 0
}

// lacksValue reports whether key has a record in e whose value is nowhere at hand.
func (c *Cache) lacksValue(e *entry, key []byte) (_ valueHash, lacked bool) {
	i := e.search(key)
	if i == len(e.starts) || !bytes.Equal(e.record(i).key(), key) {
		return valueHash{}, false
	}
	_, held := c.valueOf(e.record(i))
	return valueHash(e.record(i)), !held
}

// takeInbox turns the readers' misses into needs.
func (c *Cache) takeInbox() {
	c.inboxMu.Lock()
	inbox := c.inbox
	c.inbox = nil
	c.inboxMu.Unlock()
	for _, w := range inbox {
		w.state = c.stateOf(w.name, true)
		c.await(w)
	}
	c.pass()
}

// await gives a waiter to the need for what it lacks, or else lets it go.
func (c *Cache) await(w *waiter) {
	if n := c.demand(w.state, w.key, false); n != nil {
		n.waiters = append(n.waiters, w)
	} else {
		c.release(w)
	}
}

// met narrows n to what is still missing, and reports whether that is nothing.
func (c *Cache) met(n *need) bool {
	switch n.kind {
	case wire.WantsValue:
		_, held := c.values.get(n.hash, c.age.Load())
		return held
	case wire.WantsPages:
		rest, lacked := n.state.list().lacks(n.keys)
		if lacked {
			n.keys = rest
		}
		return !lacked || len(rest.Lo) > page.MaxKeyBytes
	}
	return false
}

// end closes a need. If it was met, its readers may go on to need a value.
func (c *Cache) end(n *need, met bool) {
	if n.ended {
		return
	}
	if n.follows {
		n.state.coming.Add(-1)
	}
	if n.ended, n.asked = true, nil; n.named != nil {
		delete(n.state.keys, *n.named)
	} else {
		n.state.ranges = slices.DeleteFunc(n.state.ranges, func(other *need) bool { return other == n })
	}
	sh := c.ShardOf(n.keys.Lo)
	if !met && sh != nil && sh.fences != nil {
		n.state.misses[sh.stripOf(n.keys.Lo)] = 0
	}
	if n.timed != nil {
		if n.timed.owed--; sh != nil && sh.suppliers.owed == 0 {
			c.judgeSupplier(sh)
		}
	}
	for _, w := range n.waiters {
		if met && n.kind == wire.WantsPages {
			c.await(w)
		} else {
			now := c.env.Now()
			w.outwaited = !met && !n.refused && now >= n.began+needLife && now < c.fedUntil
			c.release(w)
		}
	}
}

// releaseServed follows a reply that had only the start of a range. The readers of that do not wait for the rest.
func (c *Cache) releaseServed(n *need) {
	waiters := n.waiters
	n.waiters = nil
	for _, w := range waiters {
		if n.state.list().find(w.key) != nil {
			c.await(w)
		} else {
			n.waiters = append(n.waiters, w)
		}
	}
}
