package cache

import (
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file says which member makes a home's openings.
//
// They cost the primary least, and it has them before the seal. A backup must first make the leaves. So a home
// turns to one only while that is clearly quicker, and when all members are slow it comes back to the primary.

const (
	// A member is slow if a state's openings take it slowSupply. Readers may use the epoch before for only a little longer.
	slowSupply = 300 * time.Millisecond
	// What a member took is forgotten after lagEpochs, and lagSpread more for each home before this one.
	// The homes thus come back to the primary one at a time.
	lagEpochs, lagSpread = 16, 2
)

// suppliers is what a home knows of how soon each member has brought the pages that it follows.
type suppliers struct {
	backup  wire.Peer // that stands in for the primary, or zero
	asked   wire.Peer // the member that owes some
	askedAt time.Duration
	owed    int // needs
	lags    map[wire.Peer]lag
}

type lag struct {
	mean time.Duration
	age  uint64 // the cache's, when it was last measured
}

// membersFor returns the members in the order in which a home tries them. The homes differ in their first backup.
func (s *Shard) membersFor(home int) (order []wire.Peer) {
	backups := slices.DeleteFunc(slices.Clone(s.Members), func(p wire.Peer) bool { return p == s.Primary })
	if s.Primary != 0 {
		order = append(order, s.Primary)
	}
	for i := range backups {
		order = append(order, backups[(home+i)%len(backups)])
	}
	return order
}

// supplier returns the member that is asked first for a sealed state.
func (s *Shard) supplier() wire.Peer {
	if slices.Contains(s.Members, s.suppliers.backup) {
		return s.suppliers.backup
	}
	return s.Primary
}

// awaitSupply starts the clock for a need that follows pages, unless that runs.
func (c *Cache) awaitSupply(s *Shard, n *need) {
	if u := &s.suppliers; n.direct {
		if n.timed, u.owed = u, u.owed+1; u.asked == 0 {
			u.asked, u.askedAt = s.supplier(), c.env.Now()
		}
	}
}

// judgeSupplier follows the end of the last such need, or a seal that has come before that.
func (c *Cache) judgeSupplier(s *Shard) {
	u, now := &s.suppliers, c.env.Now()
	if u.asked == 0 || u.owed > 0 && now < u.askedAt+2*slowSupply {
		return
	}
	s.noteLag(u.asked, now-u.askedAt, max(0, slices.Index(s.homeList, c.cfg.Self)), c.age.Load())
	u.asked = 0
}

// noteLag takes what a member took to supply a home, and chooses the member for the next cut.
func (s *Shard) noteLag(member wire.Peer, took time.Duration, home int, age uint64) {
	lags := map[wire.Peer]lag{}
	for _, p := range s.Members {
		if l := s.suppliers.lags[p]; age < l.age+lagEpochs+lagSpread*uint64(home) {
			lags[p] = l
		}
	}
	lags[member] = lag{(lags[member].mean + took) / 2, age}
	best := s.supplier()
	if lags[s.Primary].mean < slowSupply || lags[best].mean >= slowSupply {
		best = s.Primary
		for _, p := range s.membersFor(home) {
			if lags[best].mean >= slowSupply && 2*lags[p].mean < lags[best].mean {
				best = p
			}
		}
	}
	if best == s.Primary {
		best = 0
	}
	s.suppliers.backup, s.suppliers.lags = best, lags
}
