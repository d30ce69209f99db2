package cache

import (
	"bytes"
	"maps"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file holds the pages that the cache has of each state of a shard.

// An entry is a page as it is in one state, where its opening has been checked.
type entry struct {
	*heldPage
	lower commitment.Opening
	// read is the cache's age when these keys were last asked for. A page's later versions inherit it.
	read   *atomic.Uint64
	joined atomic.Pointer[joinedB]
}

// A joinedB is the B of a whole opening, under one top opening.
type joinedB struct {
	topB commitment.Point
	b    proof.Point
}

// A pageList is entries in key order, perhaps with gaps between them. It is immutable.
type pageList []*entry

// from returns the entries that end after key.
func (l pageList) from(key []byte) pageList {
	return l[sort.Search(len(l), func(i int) bool { return page.Below(key, l[i].Hi) }):]
}

// find returns the entry that holds key, or nil.
func (l pageList) find(key []byte) *entry {
	if l = l.from(key); len(l) > 0 && bytes.Compare(l[0].Lo, key) <= 0 {
		return l[0]
	}
	return nil
}

func overlapping(l pageList, keys wire.KeyRange) pageList {
	l = l.from(keys.Lo)
	return l[:sort.Search(len(l), func(i int) bool { return !page.Below(l[i].Lo, keys.Hi) })]
}

// run returns the touching entries from the one that holds the start of keys on, as far as they overlap those.
func (l pageList) run(keys wire.KeyRange) pageList {
	if l.find(keys.Lo) == nil {
		return nil
	}
	l = overlapping(l, keys)
	n := 1
	for n < len(l) && bytes.Equal(l[n-1].Hi, l[n].Lo) {
		n++
	}
	return l[:n]
}

// lacks returns keys from the first one on that l has no page for, and whether there is one.
func (l pageList) lacks(keys wire.KeyRange) (rest wire.KeyRange, lacked bool) {
	if run := l.run(keys); len(run) > 0 {
		keys.Lo = run[len(run)-1].Hi
		return keys, len(keys.Lo) > 0 && page.Below(keys.Lo, keys.Hi)
	}
	return keys, true
}

// with returns l and those of more that overlap no other.
func (l pageList) with(more []*entry) pageList {
	more = slices.DeleteFunc(slices.Clone(more), func(e *entry) bool { return len(overlapping(l, e.KeyRange)) > 0 })
	slices.SortStableFunc(more, func(a, b *entry) int { return bytes.Compare(a.Lo, b.Lo) })
	all := make(pageList, 0, len(l)+len(more))
	for _, e := range more {
		before := len(l) - len(l.from(e.Lo))
		if all, l = append(all, l[:before]...), l[before:]; len(all) == 0 || !page.Below(e.Lo, all[len(all)-1].Hi) {
			all = append(all, e)
		}
	}
	return append(all, l...)
}

// A stateKey decides a state's pages, since the commitment is binding.
type stateKey struct {
	shard uint32
	data  commitment.Point
}

func keyOf(name *wire.StateName) stateKey { return stateKey{name.Shard, name.Data} }

// A state is what the cache has of one state of a shard. Only the first three fields are for readers.
type state struct {
	pages atomic.Pointer[pageList]
	read  atomic.Uint64 // the cache's age when it was last asked for
	// coming counts the open needs that follow pages into it.
	coming atomic.Int32

	name    wire.StateName
	trusted bool             // the name rests on the sealers
	misses  [maxStrips]uint8 // until the strip was asked for whole
	// The needs for it that are open.
	ranges []*need
	keys   map[keyNeed]*need
}

// list returns the pages of s, which may be nil.
func (s *state) list() pageList {
	if s == nil {
		return nil
	}
	return *s.pages.Load()
}

// touch notes a use at some age. Most uses write nothing, so the cores share the memory.
func touch(read *atomic.Uint64, age uint64) {
	if read.Load() != age {
		read.Store(age)
	}
}

// find returns a state or nil. Any goroutine may call it.
func (c *Cache) find(name *wire.StateName) *state { return (*c.byKey.Load())[keyOf(name)] }

// stateOf returns the named state, which it adds if need be. Only a name that rests on the
// sealers is trusted, and the state keeps the newest such. Another gets nil if there are too many.
func (c *Cache) stateOf(name wire.StateName, trusted bool) *state {
	s := c.find(&name)
	if s == nil && !trusted && len(c.states) >= maxStates {
		return nil
	} else if s == nil {
		s = &state{name: name, trusted: trusted, keys: map[keyNeed]*need{}}
		s.pages.Store(new(pageList))
		byKey := maps.Clone(*c.byKey.Load())
		byKey[keyOf(&name)], c.states = s, append(c.states, s)
		c.byKey.Store(&byKey)
	} else if trusted && (!s.trusted || name.Epoch > s.name.Epoch) {
		s.name, s.trusted = name, true
	}
	touch(&s.read, c.age.Load())
	return s
}

// listStates finds the states of sh. A node may cache many shards, and no search for a page goes through those of the others.
func (c *Cache) listStates(sh *Shard) {
	sh.states = slices.DeleteFunc(slices.Clone(c.states), func(s *state) bool { return len(overlapping(s.list(), sh.keys())) == 0 })
}

// baseFor returns the state nearest to s that has the page at the start of keys, with the pages of it to build on.
func (sh *Shard) baseFor(s *state, keys wire.KeyRange) (base *state, pages pageList) {
	distance := func(t *state) uint64 {
		d := max(s.name.Seq, t.name.Seq) - min(s.name.Seq, t.name.Seq)
		if t.name.Epoch == wire.NoEpoch && s.name.Epoch != wire.NoEpoch {
			d += maxStates // It may have been given up, and then nobody has it.
		}
		return d
	}
	for _, t := range slices.Backward(sh.states) { // Mostly s is new, and only the first is searched.
		if t != s && (base == nil || distance(t) < distance(base)) && t.list().find(keys.Lo) != nil {
			base = t
		}
	}
	return base, base.list().run(keys)
}
