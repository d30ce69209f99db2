package keeper

import (
	"cmp"
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// A Fitness says how much a node is wanted as a keeper. The lower, the more.
type Fitness uint8

// The degrees of fitness.
const (
	Fit Fitness = iota
	// Leaving nodes answer, but are about to be removed.
	Leaving
	// Silent keepers stay unless another can take their place, since a site that is cut off usually returns.
	Silent
	// Absent keepers have been silent for long, and stay only in a committee that may shrink no further.
	Absent
)

// A Candidate is a node that is a keeper, or could become one.
type Candidate struct {
	*wire.PeerInfo
	Fitness Fitness
}

// Choose returns the committee that c should become, best first. It is as large as it can be, with no two
// keepers in one failure domain, and keeps its present members where it can. Lots, drawn by salt, decide the rest.
//
// If the sealers can outlive a site, so must the keepers. So a site gets at most a third of them, which leaves a
// Founding quorum. Failing that it gets less than half, which leaves a Keeping one.
func (c Committee) Choose(candidates []Candidate, sealers []wire.PeerInfo, salt uint64) []Candidate {
	rank := func(a Candidate) uint64 {
		_, present := slices.BinarySearch(c.Keepers, a.ID)
		if present {
			return uint64(a.Fitness) << 62
		}
		return uint64(a.Fitness)<<62 | 1<<61 | lot(a.ID, salt)>>3
	}
	compare := func(a, b Candidate) int { return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(a.ID, b.ID)) }
	best := map[place]Candidate{}
	for _, next := range candidates {
		if old, taken := best[domainOf(next.PeerInfo)]; !taken || compare(next, old) < 0 {
			best[domainOf(next.PeerInfo)] = next
		}
	}
	pool := make([]Candidate, 0, len(best))
	for _, candidate := range best {
		pool = append(pool, candidate)
	}
	slices.SortFunc(pool, compare)
	least := c.least(len(sealers))
	for len(pool) > least && pool[len(pool)-1].Fitness == Absent {
		pool = pool[:len(pool)-1]
	}
	seats := map[place]int{}
	for i := range sealers {
		seats[siteOf(&sealers[i])]++
	}
	outlived := func(site place) bool { return len(sealers)-seats[site] >= Majority(len(sealers)) }
	both := func(size int) int { return max(Founding(size), c.Keeping(size)) }
	for _, left := range []Quorum{both, c.Keeping} {
		for size := min(len(pool), MaxKeepers); size >= least; size-- {
			if chosen := take(pool, size, size-left(size), outlived); len(chosen) == size {
				return chosen
			}
		}
	}
	return pool[:min(len(pool), MaxKeepers)]
}

// take returns the first size of pool, but at most perSite from each site that is limited.
func take(pool []Candidate, size, perSite int, limited func(place) bool) (chosen []Candidate) {
	taken := map[place]int{}
	for _, next := range pool {
		if site := siteOf(next.PeerInfo); taken[site] < perSite || !limited(site) {
			taken[site]++
			if chosen = append(chosen, next); len(chosen) == size {
				break
			}
		}
	}
	return chosen
}

// Toward returns the change that brings c nearer to what Choose returned, or nil if it is there. The keepers that
// are known to answer stay a quorum where they can, so that newcomers which turn out mute stop nothing.
func (c Committee) Toward(chosen []Candidate, sealers int) *Committee {
	var next, newcomers []wire.Peer
	answering := 0
	for _, candidate := range chosen {
		if !slices.Contains(c.Keepers, candidate.ID) {
			newcomers = append(newcomers, candidate.ID)
		} else if next = append(next, candidate.ID); candidate.Fitness < Silent {
			answering++
		}
	}
	for i, p := range newcomers {
		if i == 0 || len(next) < c.least(sealers) || answering >= c.Keeping(len(next)+1) {
			next = append(next, p)
		}
	}
	if len(next) == 0 || len(newcomers) == 0 && len(next) == len(c.Keepers) {
		return nil
	}
	return c.Begin(next)
}

// TooFew reports whether c may not shrink to so many keepers.
func (c Committee) TooFew(keepers, sealers int) bool { return keepers < c.least(sealers) }

// Dwindling reports whether a committee lacks two keepers to spare for Keeping, and not because one site is away.
func (c Committee) Dwindling(committee []Candidate) bool {
	answering, silentSites := 0, map[place]bool{}
	for _, candidate := range committee {
		if candidate.Fitness < Silent {
			answering++
		} else {
			silentSites[siteOf(candidate.PeerInfo)] = true
		}
	}
	return answering < c.Keeping(len(committee))+2 && len(silentSites) > 1
}

// A place is a site or a failure domain. A process without a site is in a site of its domain alone, and one
// without a domain in a domain of its own.
type place struct {
	site, domain string
	alone        wire.Peer
}

func domainOf(p *wire.PeerInfo) place {
	if p.Domain == "" {
		return place{alone: p.ID}
	}
	return place{domain: p.Domain}
}

func siteOf(p *wire.PeerInfo) place {
	if p.Site == "" {
		return domainOf(p)
	}
	return place{site: p.Site}
}

// lot scatters the nodes by two rounds of multiplying and folding. It is part of the stored format, since every
// sealer must draw the same first committee.
func lot(p wire.Peer, salt uint64) uint64 {
	const golden = 0x9e3779b97f4a7c15
	x := (uint64(p) + salt<<32) * golden
	x = (x ^ x>>32) * golden
	return x ^ x>>32
}
