package cache

import (
	"slices"
	"sync"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file keeps readers that choose a cache at random from having every cache hold every page. Any goroutine may call what it has.

const (
	// A cache fetches the pages of those up to neighbourReach places from it, since clients turn to it when those are slow.
	neighbourReach = 4
	// It fetches those of another strip once that has had popularMisses of its last recentMisses. Random readers seldom bring that about.
	popularMisses, recentMisses = 4, 32
)

// farMisses has the strips of the last reads for which a cache was not the place.
type farMisses struct {
	mu     sync.Mutex
	strips [recentMisses]int // counted from one
	next   int
}

// note reports whether the strip has become popular.
func (f *farMisses) note(strip int) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.strips[f.next], f.next = strip+1, (f.next+1)%recentMisses
	count := 0
	for _, s := range f.strips {
		if s == strip+1 {
			count++
		}
	}
	return count >= popularMisses
}

// Refers is told that a reader of key alone has missed its page. It returns the nodes that the reader is to ask
// instead, the key's owner first, or nil if this one is to fetch the page. The members come last, in case those caches are dead.
func (c *Cache) Refers(key []byte) []wire.Peer {
	s := c.ShardOf(key)
	if s == nil || s.Strips() == nil {
		return nil
	}
	fences := s.Strips()
	strip := stripAmong(fences, key)
	owner, self := strip*len(s.Caches)/len(fences), slices.Index(s.Caches, c.cfg.Self)
	if self < 0 || max(owner-self, self-owner) <= neighbourReach || s.home(strip*s.homes()/len(fences)) == c.cfg.Self || s.far.note(strip) {
		return nil
	}
	near := slices.Clone(s.Caches[max(0, owner-1):min(owner+2, len(s.Caches))])
	i := slices.Index(near, s.Caches[owner])
	near[0], near[i] = near[i], near[0]
	return append(near, s.membersFor(owner)...)
}
