package planner

import (
	"slices"

	"github.com/shardroot/shardroot/internal/wire"
)

// This file chooses the node that a replica moves to.

const (
	// maxSearches bounds the replicas for which one round looks for a node.
	maxSearches = 512
	// A search counts once more for every hostsPerSearch that it passes over.
	hostsPerSearch = 256
	// A search compares the members' peers with the lightest strangers that fit.
	strangers = 4
	// usualPeers is how many nodes one should share shards with. Each costs it a
	// connection and pulses, and is one more with which it must not fail.
	usualPeers = 24
	// maxPeers is exceeded only to save a replica from a node that has to go.
	maxPeers = usualPeers + 2
	// peerCost is the share of the mean weight that a new pair of peers must gain.
	peerCost = 0.05
	// crowdCost is the same for a pair that takes a node past usualPeers.
	crowdCost = 1
)

// fitsDomain reports whether R12 lets to take from's seat.
func (r *round) fitsDomain(s *shard, from, to *host) bool {
	return !slices.ContainsFunc(s.Members, func(p wire.Peer) bool {
		return p == to.ID || p != from.ID && to.Domain != "" && r.host(p).Domain == to.Domain
	})
}

// fitsSite reports whether to's site has room for from's seat.
func (r *round) fitsSite(s *shard, from, to *host) bool {
	others := 0
	for _, p := range s.Members {
		if p != from.ID && r.host(p).Site == to.Site {
			others++
		}
	}
	return others < r.perSite
}

// peersOf returns the nodes that h is or will soon be a member of a shard with.
func (r *round) peersOf(h *host) map[wire.Peer]bool {
	if h.peers != nil {
		return h.peers
	}
	h.peers = map[wire.Peer]bool{}
	for _, number := range h.Holds {
		s := &r.numbered[number]
		// A learner has no peers until it is known whom it replaces.
		learners := s.Learners
		if s.outgoing == 0 {
			learners = nil
		}
		if s.outgoing == h.ID || !slices.Contains(s.Members, h.ID) && !slices.Contains(learners, h.ID) {
			continue
		}
		for _, peers := range [...][]wire.Peer{s.Members, learners} {
			for _, p := range peers {
				if p != h.ID && p != s.outgoing && !r.host(p).unwanted() {
					h.peers[p] = true
				}
			}
		}
	}
	return h.peers
}

// newPeers returns how many pairs of peers a move makes, and how many of them
// take a node past usualPeers. A heavy node is let past, as it is about to shed
// shards, and their peers with them.
func (r *round) newPeers(s *shard, from, to *host) (pairs, crowding int) {
	for _, p := range s.Members {
		h := r.host(p)
		if h == from || h.unwanted() || r.peersOf(h)[to.ID] {
			continue
		}
		if pairs++; len(r.peersOf(to))+pairs > usualPeers || len(h.peers) >= usualPeers && h.weight <= r.meanWeight*(1+tolerance) {
			crowding++
		}
	}
	return pairs, crowding
}

// withinMaxPeers reports whether a move takes no node past maxPeers.
func (r *round) withinMaxPeers(s *shard, from, to *host) bool {
	pairs, _ := r.newPeers(s, from, to)
	return pairs == 0 || len(r.peersOf(to))+pairs <= maxPeers && !slices.ContainsFunc(s.Members, func(p wire.Peer) bool {
		peers := r.peersOf(r.host(p))
		return p != from.ID && !peers[to.ID] && len(peers) >= maxPeers
	})
}

// recipient returns the best usable host to take from's seat, among those that
// R12 and accept allow, or nil.
func (r *round) recipient(s *shard, from *host, accept func(*host) bool) (best *host) {
	r.searchesLeft--
	var bestCost float64
	consider := func(to *host) bool {
		if !to.usable || !r.fitsDomain(s, from, to) || !accept(to) {
			return false
		}
		pairs, crowding := r.newPeers(s, from, to)
		cost := to.weight + r.meanWeight*(peerCost*float64(pairs)+crowdCost*float64(crowding))
		// Ties go by number, so the order of a map decides nothing.
		if best == nil || cost < bestCost || cost == bestCost && to.ID < best.ID {
			best, bestCost = to, cost
		}
		return true
	}
	found := 0
	for i := 0; i < len(r.lightest) && found < strangers; i++ {
		if consider(r.lightest[i]) {
			found++
		}
		if i%hostsPerSearch == hostsPerSearch-1 {
			r.searchesLeft--
		}
	}
	for _, p := range s.Members {
		if p != from.ID {
			for peer := range r.peersOf(r.host(p)) {
				consider(r.host(peer))
			}
		}
	}
	return best
}
