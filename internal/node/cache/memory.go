package cache

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file bounds the cache's memory.

const (
	// A state stays for keptEpochs after it was last asked for, so that readers of a recent epoch wait for nothing.
	keptEpochs = 12
	// A page is followed into new states for followedEpochs after it was last asked for. That costs as much as one miss.
	followedEpochs = 32
	// maxStates is more than a window has, and bounds those that other nodes can make the cache add.
	maxStates  = 1024
	entryBytes = 512
)

// A longValue is one that came apart from its page.
type longValue struct {
	bytes []byte
	read  atomic.Uint64
}

type valueHash = [sha256.Size]byte

// longValues has a *longValue for each valueHash.
type longValues struct{ sync.Map }

func (v *longValues) get(hash valueHash, age uint64) ([]byte, bool) {
	found, ok := v.Load(hash)
	if !ok {
		return nil, false
	}
	touch(&found.(*longValue).read, age)
	return found.(*longValue).bytes, true
}

func (v *longValues) put(hash valueHash, value []byte, age uint64) {
	long := &longValue{bytes: value}
	long.read.Store(age)
	v.Store(hash, long)
}

// sweep drops those that nobody has read since some age, and returns the size of the rest.
func (v *longValues) sweep(since uint64) (sizeBytes int64) {
	for hash, found := range v.Range {
		if long := found.(*longValue); long.read.Load() < since {
			v.Delete(hash)
		} else {
			sizeBytes += int64(entryBytes + len(long.bytes))
		}
	}
	return sizeBytes
}

// weigh returns the memory of a state, beside what it shares with those that were weighed in the same round.
func weigh(s *state, round uint64) (sizeBytes int64) {
	for _, e := range s.list() {
		if sizeBytes += entryBytes; e.counted != round {
			e.counted, sizeBytes = round, sizeBytes+e.ownBytes()
		}
		if e.body.counted != round {
			e.body.counted, sizeBytes = round, sizeBytes+int64(cap(e.body.records))
		}
	}
	return sizeBytes
}

// ago returns the cache's age so many epochs ago.
func (c *Cache) ago(epochs uint64) uint64 { return c.age.Load() - min(c.age.Load(), epochs) }

// trim drops what has not been read for long, and then as much as the limit asks for: first the
// states that are not the newest, and then the pages and values that were not read in this epoch or the last.
func (c *Cache) trim() {
	limitBytes := c.cfg.MemoryBytes()
	if c.trimTo(limitBytes, followedEpochs); c.usedBytes > limitBytes {
		for _, s := range c.states {
			s.pages.Store(new(slices.DeleteFunc(slices.Clone(s.list()), func(e *entry) bool { return e.read.Load() < c.ago(1) })))
		}
		c.trimTo(limitBytes, 1)
	}
	c.full = c.usedBytes > limitBytes
	c.heldBytes.Store(c.usedBytes)
}

func (c *Cache) trimTo(limitBytes int64, valueEpochs uint64) {
	rank := func(s *state) uint64 {
		if slices.ContainsFunc(c.shards(), func(sh *Shard) bool { return sh.heads(s) }) {
			return 0
		}
		return 1 + c.age.Load() - min(c.age.Load(), s.read.Load())
	}
	// While an old epoch is being read, the states after it stay too. Their readers would each cost a member an opening.
	ranks, oldest := map[*state]uint64{}, wire.NoEpoch
	for _, s := range c.states {
		if ranks[s] = rank(s); ranks[s] <= keptEpochs && c.isOld(&s.name) {
			oldest = min(oldest, s.name.Epoch)
		}
	}
	c.round++
	c.usedBytes = c.values.sweep(c.ago(valueEpochs))
	byKey, fits := map[stateKey]*state{}, len(c.shards()) > 0
	order := slices.Clone(c.states)
	slices.Reverse(order)
	slices.SortStableFunc(order, func(a, b *state) int { return cmp.Compare(ranks[a], ranks[b]) })
	for _, s := range order {
		if ranks[s] > 0 && !fits {
			break
		} else if ranks[s] > keptEpochs && (s.name.Epoch < oldest || s.name.Epoch == wire.NoEpoch) {
			continue
		}
		// An eighth is left for the pages that come before the next look.
		sizeBytes := weigh(s, c.round)
		if fits = c.usedBytes+sizeBytes <= limitBytes-limitBytes/8; fits || ranks[s] == 0 {
			byKey[keyOf(&s.name)], c.usedBytes = s, c.usedBytes+sizeBytes
		}
	}
	dropped := func(s *state) bool { return byKey[keyOf(&s.name)] == nil }
	c.states = slices.DeleteFunc(c.states, dropped)
	for _, sh := range c.shards() {
		sh.states = slices.DeleteFunc(sh.states, dropped)
	}
	c.byKey.Store(&byKey)
}
