package dial

import (
	"cmp"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// maxKept leaves a client connections for reads and for writes to each primary of 8,192 shards, and some to their backups.
	maxKept = 20_000
	// A quarter of the process's files is left for all else, but no more than spareFiles.
	spareFiles = 1536
	// To find room, the pool looks at up to maxLooks connections, and closes the longest idle of the first idleSample.
	maxLooks, idleSample = 64, 4
)

// PlainHandicap is how much longer idle a connection without TLS should say that it is. A new one costs a twelfth, and one round trip of three.
const PlainHandicap = 30 * time.Second

// A Kept is a connection that its owner keeps for later requests. Its methods are called with none of the pool's locks held.
type Kept interface {
	// IdleSince returns when it was last used, by any one clock, and false if it is in use.
	IdleSince() (time.Duration, bool)
	// CloseIfIdle reports whether it has begun to close it.
	CloseIfIdle() bool
}

// A Pool bounds the connections that a process keeps, such as a client's to all servers together (journal/wide-clients.md). Only those
// that are in use can take it past its bound. A nil Pool has none. It is safe for concurrent use.
type Pool struct {
	most int

	mu     sync.Mutex
	kept   []Kept
	places map[Kept]int
}

// NewPool returns a pool for so many connections, or if that is zero, for maxKept or as many as leave the process enough files.
func NewPool(most int) *Pool {
	return &Pool{most: cmp.Or(most, keptOf(fileLimit())), places: map[Kept]int{}}
}

func keptOf(files int) int { return min(files-min(files/4, spareFiles), maxKept) }

// Add counts a new connection until Remove is called, and closes idle ones to make room for it.
func (p *Pool) Add(c Kept) {
	if p == nil {
		return
	}
	p.MakeRoom()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.places[c], p.kept = len(p.kept), append(p.kept, c)
}

// MakeRoom closes idle connections if the pool is full.
func (p *Pool) MakeRoom() {
	// Two may go, so that the pool returns to its bound after a time in which all were in use.
	for range 2 {
		if victim := p.victim(); victim != nil && victim.CloseIfIdle() {
			p.Remove(victim)
		}
	}
}

// victim returns a connection that has long been idle, or nil if there is room or it finds none. A sample
// costs requests no lock, and unlike a strict order it keeps most connections of a client that visits its servers in turn.
func (p *Pool) victim() (victim Kept) {
	var oldest time.Duration
	for looks, found := 0, 0; looks < maxLooks && found < idleSample; looks++ {
		p.mu.Lock()
		if len(p.kept) < p.most {
			p.mu.Unlock()
			return nil
		}
		c := p.kept[rand.N(len(p.kept))]
		p.mu.Unlock()
		if since, idle := c.IdleSince(); idle {
			if found++; victim == nil || since < oldest {
				victim, oldest = c, since
			}
		}
	}
	return victim
}

// Remove ends the counting of a connection. It may be called again.
func (p *Pool) Remove(c Kept) {
	if p == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if place, ok := p.places[c]; ok {
		last := len(p.kept) - 1
		p.kept[place], p.places[p.kept[last]] = p.kept[last], place
		p.kept[last], p.kept = nil, p.kept[:last]
		delete(p.places, c)
	}
}
